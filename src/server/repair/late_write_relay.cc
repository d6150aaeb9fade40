#include "server/repair/late_write_relay.h"

#include "base/byte_ranges.h"
#include "protocol/client.pb.h"
#include "protocol/session_codec.h"
#include "server/layers/lacked_write.h"
#include "server/requests/extent_merge.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxFetchCount = 64;
/// From the latest offer. Far above the delay of its repetition.
constexpr Duration kExpiryDelay = 60s;

/// Returns false if the source has discarded or lost a part of `write` since its offer.
bool has_whole_write(const pb::SyncReply& reply, const Buffer& data, const Extent& write) {
  uint64_t byte_count = 0;
  for (const pb::Extent& message : reply.extents()) {
    const Extent extent = decode_extent(message);
    byte_count += extent.kind == ExtentKind::kData && extent.version == write.version
                      ? extent.range.length
                      : 0;
  }
  return reply.status() == pb::SyncReply::OK && byte_count == write.range.length &&
         data.size() == write.range.length;
}

}  // namespace

void LateWriteRelay::handle_map() {
  const auto& groups = context_.maps.get_map().groups();
  for (GroupId group = 0; std::cmp_less(group, groups.size()); ++group) {
    const pb::Member* member = groups[static_cast<int>(group)].uncompared_servers().empty()
                                   ? nullptr
                                   : context_.maps.find_own_member(group);
    if (member == nullptr || member->state() != pb::Member::COMPLETE) {
      initial_doubts_.erase(group);
    } else if (const auto [entry, is_new] = initial_doubts_.try_emplace(group); is_new) {
      context_.store.visit_in_doubt_extents({group, {}, kLastExtentKey}, [&](const Extent& extent) {
        entry->second.push_back(extent);
        return true;
      });
    }
  }
}

void LateWriteRelay::forget_doubts(GroupId group, const Extent& write) {
  if (const auto entry = initial_doubts_.find(group); entry != initial_doubts_.end()) {
    std::erase_if(entry->second, [&](const Extent& doubt) {
      return doubt.disk == write.disk && doubt.range.overlaps(write.range);
    });
  }
}

bool LateWriteRelay::handle_offer(const CopySource& source, Extent offered) {
  if (!initial_doubts_.contains(source.group) ||
      context_.access.get_owner_name(offered.disk).empty()) {
    return false;
  }
  std::vector<ByteRange> ranges = list_lacked_ranges(context_, source.group, offered);
  std::ranges::copy(list_repaired_ranges(source.group, offered), std::back_inserter(ranges));
  bool needs_offer = false;
  for (const ByteRange range : merge_ranges(std::move(ranges))) {
    offered.range = range;
    needs_offer |= relay_write(source, offered);
  }
  return needs_offer;
}

std::vector<ByteRange> LateWriteRelay::list_repaired_ranges(GroupId group,
                                                            const Extent& write) const {
  // The session of `write` could otherwise have sent a later one since `handle_map`.
  if (!context_.access.is_first_session(write.disk, context_.store.get_fence(write.disk))) {
    return {};
  }
  std::vector<ByteRange> ranges;
  for (const Extent& doubt : initial_doubts_.at(group)) {
    if (doubt.disk == write.disk && doubt.version < write.version) {
      ranges.push_back(doubt.range);
    }
  }
  return intersect_ranges(merge_ranges(std::move(ranges)), {write.range});
}

bool LateWriteRelay::relay_write(const CopySource& source, const Extent& write) {
  expiry_timer_.start_after(kExpiryDelay);
  const Key key{{source.group, write.disk, write.range}, write.version};
  if (const auto entry = writes_.find(key); entry != writes_.end()) {
    return entry->second;
  }
  if (write.kind == ExtentKind::kZero) {
    writes_[key] = false;
    send_write(source.group, write, {});
  } else if (fetch_count_ < kMaxFetchCount) {
    writes_[key] = true;
    ++fetch_count_;
    links_.send_sync_request(
        source.server, create_fetch_request(source, write.disk, write.range),
        lifetime_.guard([this, key, write](const pb::SyncReply& reply, const Buffer& data) {
          writes_[key] = false;
          --fetch_count_;
          if (has_whole_write(reply, data, write)) {
            send_write(key.first.group, write, data);
          }
        }));
  }
  return true;
}

void LateWriteRelay::send_write(GroupId group, const Extent& write, const Buffer& data) {
  pb::ClientMessage message;
  pb::LateWrite& late_write = *message.mutable_late_write();
  late_write.set_disk(write.disk);
  late_write.set_group(group);
  late_write.set_offset(write.range.offset);
  late_write.set_length(write.range.length);
  encode_session(write.version.session, late_write.mutable_session());
  late_write.set_data(data.span().data(), data.size());
  context_.rollbacks.send_to_host(context_.access.get_owner_name(write.disk), message);
}

void LateWriteRelay::forget_finished_writes() {
  std::erase_if(writes_, [](const auto& entry) { return !entry.second; });
}

}  // namespace flowdisk
