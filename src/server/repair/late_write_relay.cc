#include "server/repair/late_write_relay.h"

#include "protocol/client.pb.h"
#include "protocol/session_codec.h"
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
