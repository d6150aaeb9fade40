#include "server/sync/range_copier.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "protocol/session_codec.h"
#include "server/device/index_access.h"
#include "server/repair/rollback_repair.h"
#include "server/requests/extent_merge.h"

namespace flowdisk {
namespace {

/// A substitute leaves the store's whole reserve to overwrites of what it has not copied. A home
/// server may need as much as it held before. It leaves half of that reserve to the writes that
/// already have a sequence and cannot be refused.
uint64_t get_copy_limit_bytes(const SpaceUsage& usage, bool is_home) {
  return usage.capacity_bytes + (is_home ? (usage.max_used_bytes - usage.capacity_bytes) / 2 : 0);
}

std::vector<ByteRange> list_intact_ranges(const pb::SyncReply& reply, ByteRange range) {
  std::vector<ByteRange> ranges;
  for (const pb::Extent& message : reply.extents()) {
    const Extent extent = decode_extent(message);
    if (is_valid_extent(message) && extent.kind != ExtentKind::kLost &&
        extent.range.length < range.length) {
      ranges.push_back(extent.range);
    }
  }
  return ranges;
}

}  // namespace

void encode_group_epoch(const CopySource& source, pb::GroupEpoch* message) {
  message->set_group(source.group);
  message->set_epoch(source.group_epoch);
}

pb::SyncRequest create_fetch_request(const CopySource& source, DiskId disk, ByteRange range) {
  pb::SyncRequest request;
  pb::FetchRequest& fetch = *request.mutable_fetch();
  encode_group_epoch(source, fetch.mutable_group());
  fetch.set_disk(disk);
  fetch.set_offset(range.offset);
  fetch.set_length(range.length);
  fetch.set_is_urgent(source.is_urgent);
  fetch.set_is_repair(source.is_repair);
  fetch.set_is_awaited(source.is_awaited);
  if (source.version) {
    encode_session(source.version->session, fetch.mutable_session());
    fetch.set_sequence(source.version->sequence);
  }
  return request;
}

RangeCopier::RangeCopier(const ServerContext& context, PeerLinks& links, CopySource source,
                         ReplacementRule should_replace)
    : context_(context),
      links_(links),
      source_(source),
      should_replace_(std::move(should_replace)) {}

void RangeCopier::copy_range(DiskId disk, ByteRange range, Callback<void(CopyResult)> on_done) {
  auto on_reply = [this, disk, range, on_done = std::move(on_done)](pb::SyncReply reply,
                                                                    Buffer data) mutable {
    if (reply.status() != pb::SyncReply::OK) {
      intact_ranges_ = list_intact_ranges(reply, range);
      has_unconfirmed_error_ = reply.has_unconfirmed_error();
      on_done(reply.status() == pb::SyncReply::CORRUPT ? CopyResult::kCorrupt
                                                       : CopyResult::kFailed);
      return;
    }
    auto store = [this, disk, range, reply = std::move(reply), data = std::move(data)](
                     const Result<RangePin>& pin, Callback<void(CopyResult)> on_stored) {
      const CopyResult result =
          pin && store_reply(disk, range, reply, data) ? CopyResult::kCopied : CopyResult::kFailed;
      context_.store.wait_until_durable(std::bind_front(std::move(on_stored), result));
    };
    context_.device.submit(
        {.job_class = source_.is_urgent ? JobClass::kRebuild : JobClass::kRebalance,
         .units = count_device_units(Operation::kWrite, range.length),
         .is_write = true},
        std::make_unique<PinnedCallbackJob<CopyResult>>(
            lifetime_.get_token(), context_.store, create_pin_request({source_.group, disk, range}),
            std::move(store), std::move(on_done)));
  };
  links_.send_sync_request(source_.server, create_fetch_request(source_, disk, range),
                           lifetime_.guard(std::move(on_reply)));
}

bool RangeCopier::store_reply(DiskId disk, ByteRange range, const pb::SyncReply& reply,
                              const Buffer& data) {
  return std::ranges::all_of(reply.extents(), [&](const pb::Extent& message) {
    const Extent extent = decode_extent(message);
    if (!is_valid_extent(message) || extent.disk != disk || extent.range.offset < range.offset ||
        extent.range.end() > range.end()) {
      return false;
    }
    if (extent.version != source_.version.value_or(extent.version)) {
      return true;
    }
    if (extent.kind != ExtentKind::kData) {
      return store_extent(extent, {});
    }
    return data.size() == range.length &&
           store_extent(extent,
                        data.slice(extent.range.offset - range.offset, extent.range.length));
  });
}

bool RangeCopier::has_room(DiskId disk, ByteRange range) const {
  const bool is_home =
      is_home_server(context_.maps.get_map().groups(source_.group), context_.maps.get_own_id());
  const SpaceUsage usage = context_.store.get_space_usage();
  const auto is_unallocated = [](const Extent& local) { return local.kind == ExtentKind::kZero; };
  return usage.used_bytes < get_copy_limit_bytes(usage, is_home) ||
         select_ranges(context_.store, source_.group, disk, range, is_unallocated).empty();
}

bool RangeCopier::store_extent(Extent extent, const Buffer& data) {
  if (context_.access.is_deleted(extent.disk)) {
    return true;
  }
  if (extent.kind == ExtentKind::kData && !has_room(extent.disk, extent.range)) {
    return false;
  }
  // The watermark may have overtaken the copy, and a repair's source may have missed it.
  const auto is_confirmed = [&](const Extent& local) {
    return local.version == extent.version && !local.is_in_doubt;
  };
  extent.is_in_doubt =
      extent.is_in_doubt &&
      !context_.access.get_history().is_acknowledged(extent.disk, extent.version) &&
      select_ranges(context_.store, source_.group, extent.disk, extent.range, is_confirmed)
          .empty() &&
      is_enforced(SafetyRule::kCopyInDoubt);
  if (is_enforced(SafetyRule::kCopyFences)) {
    context_.store.raise_fence(extent.disk, extent.version.session);
  }
  // Any other member may lack the version that this one has replaced.
  const pb::Member* member = context_.maps.find_own_member(source_.group);
  extent.has_history = member != nullptr && is_full_copy(*member);
  const auto should_replace = [&](const Extent& local) {
    const bool is_replaced = should_replace_(extent, local);
    if (is_replaced) {
      report_discarded_write(context_, source_.group, extent, local);
    }
    return is_replaced;
  };
  return release_replaced_versions(context_.store, source_.group, extent, should_replace) &&
         merge_extent(context_.store, source_.group, extent, data, should_replace);
}

}  // namespace flowdisk
