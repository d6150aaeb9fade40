#include "server/repair/redundancy_check.h"

#include <algorithm>

#include "server/device/index_access.h"
#include "server/requests/extent_merge.h"
#include "server/sync/range_copier.h"

namespace flowdisk {

RedundancyCheck::RedundancyCheck(const ServerContext& context, PeerLinks& links, GroupId group,
                                 Callback<void(bool)> on_done)
    : context_(context), links_(links), group_(group), on_done_(std::move(on_done)) {
  std::ranges::transform(get_group().members(), std::back_inserter(members_), &pb::Member::server);
  scan_page();
}

void RedundancyCheck::scan_page() {
  pb::SyncRequest request;
  pb::ScanRequest& scan = *request.mutable_scan();
  encode_group_epoch({group_, group_epoch_}, scan.mutable_group());
  encode_key(page_start_, scan.mutable_start());
  encode_key(kLastExtentKey, scan.mutable_end());
  links_.send_sync_request(
      members_.back(), std::move(request),
      lifetime_.guard([this](const pb::SyncReply& reply, const Buffer&) { handle_page(reply); }));
}

void RedundancyCheck::handle_page(const pb::SyncReply& reply) {
  const ExtentKey page_end = decode_key(reply.end());
  if (reply.status() == pb::SyncReply::UNAVAILABLE || page_end <= page_start_) {
    return finish_page(page_end, false);
  }
  std::vector<Extent> lost_extents;
  std::vector<StoredRange> ranges;
  for (const pb::Extent& message : reply.extents()) {
    if (const Extent extent = decode_extent(message);
        extent.kind == ExtentKind::kLost && is_valid_extent(message)) {
      lost_extents.push_back(extent);
      ranges.push_back({group_, extent.disk, extent.range});
    }
  }
  check_pinned_parts(
      context_, {.job_class = JobClass::kRebalance}, lifetime_.get_token(), std::move(ranges),
      [this, lost_extents](size_t index, ByteRange) { return !may_repair(lost_extents[index]); },
      std::bind_front(&RedundancyCheck::finish_page, this, page_end));
}

void RedundancyCheck::finish_page(ExtentKey page_end, bool is_redundant) {
  if (!is_redundant || is_outdated()) {
    return std::exchange(on_done_, nullptr)(false);
  }
  page_start_ = page_end;
  if (page_end == kLastExtentKey) {
    members_.pop_back();
    page_start_ = {};
  }
  if (members_.empty()) {
    return std::exchange(on_done_, nullptr)(true);
  }
  scan_page();
}

bool RedundancyCheck::may_repair(const Extent& lost) const {
  return std::ranges::any_of(
      list_versions(context_.store, group_, lost.disk, lost.range), [&](const Extent& local) {
        return local.version == lost.version &&
               (local.kind != ExtentKind::kLost || local.has_unreadable_block);
      });
}

}  // namespace flowdisk
