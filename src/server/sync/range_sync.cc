#include "server/sync/range_sync.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "base/safety_rule.h"
#include "server/device/store_jobs.h"

namespace flowdisk {
namespace {

constexpr Duration kPageRetryDelay = 100ms;
/// The source has this many attempts to repair a lost extent before the loss is copied.
constexpr int kRepairAttemptCount = 20;
constexpr int kMaxPageFailureCount = 30;

ExtentKey get_start_key(const Extent& extent) { return {extent.disk, extent.range.offset}; }
ExtentKey get_end_key(const Extent& extent) { return {extent.disk, extent.range.end()}; }

}  // namespace

RangeSync::RangeSync(const ServerContext& context, PeerLinks& links, SyncPlan plan,
                     std::shared_ptr<const FenceSnapshot> fences, const KeyRange& range,
                     Callbacks callbacks)
    : context_(context),
      links_(links),
      plan_(plan),
      fences_(std::move(fences)),
      callbacks_(std::move(callbacks)),
      copier_(context, links, plan.source, std::bind_front(&RangeSync::should_replace, this)),
      page_start_(range.start),
      end_(range.end) {
  scan_timer_.start_soon();
}

void RangeSync::load_page() {
  pin_range(context_, {.job_class = get_job_class(plan_.source)}, lifetime_.get_token(),
            {{plan_.source.group, page_start_, end_}, kPageExtentCount},
            std::bind_front(&RangeSync::scan_page, this));
}

void RangeSync::scan_page(Result<RangePin> pin) {
  if (!pin) {
    return finish(Outcome::kFailed);
  }
  pin_ = std::move(*pin);

  uint64_t digest = 0;
  uint64_t local_bytes = 0;
  context_.store.visit_layers(pin_.range, [&](const Extent& extent) {
    // The source may have the same torn write, which is no evidence of what it has replaced.
    digest += compute_extent_digest(extent) + (extent.is_torn ? 1 : 0);
    local_bytes += extent.kind == ExtentKind::kData ? extent.range.length : 0;
  });
  pb::SyncRequest request;
  pb::ScanRequest& scan = *request.mutable_scan();
  encode_group_epoch(plan_.source, scan.mutable_group());
  encode_key(page_start_, scan.mutable_start());
  encode_key(pin_.range.end, scan.mutable_end());
  scan.set_digest(digest);
  links_.send_sync_request(
      plan_.source.server, std::move(request),
      lifetime_.guard([this, local_bytes](const pb::SyncReply& reply, const Buffer&) {
        page_end_ = decode_key(reply.end());
        has_page_failed_ = reply.status() == pb::SyncReply::UNAVAILABLE ||
                           page_end_ <= page_start_ || page_end_ > pin_.range.end;
        if (!has_page_failed_ && page_end_ < end_ && callbacks_.on_remainder) {
          callbacks_.on_remainder({plan_.source.group, page_end_, std::exchange(end_, page_end_)});
        }
        if (reply.status() == pb::SyncReply::EQUAL) {
          callbacks_.on_progress(0, local_bytes);
        } else if (!has_page_failed_ && !compare_page(reply)) {
          finish(Outcome::kFailed);
          return;
        }
        continue_page();
      }));
}

bool RangeSync::compare_page(const pb::SyncReply& reply) {
  std::vector<Extent> extents;
  ExtentKey position;
  for (const pb::Extent& message : reply.extents()) {
    if (!is_valid_extent(message)) {
      return false;
    }
    const Extent& extent = extents.emplace_back(decode_extent(message));
    const KeyRange keys = create_key_range(plan_.source.group, extent.disk, extent.range);
    if (get_start_key(extent) < position || keys.start < page_start_ || keys.end > page_end_) {
      return false;
    }
    position = get_end_key(extent);
  }
  if (plan_.mode == SyncMode::kVerify) {
    std::ranges::for_each(extents, std::bind_front(&RangeSync::verify_extent, this));
  } else {
    compare_gaps(extents);
    std::ranges::for_each(extents, std::bind_front(&RangeSync::compare_extent, this));
  }
  return true;
}

void RangeSync::compare_gaps(const std::vector<Extent>& extents) {
  std::vector<Extent> gaps;
  auto next = extents.begin();
  context_.store.visit_layers(
      {plan_.source.group, page_start_, page_end_}, [&](const Extent& local) {
        for (ExtentKey key = get_start_key(local); key < get_end_key(local);) {
          next = std::ranges::find_if(
              next, extents.end(), [&](const Extent& extent) { return get_end_key(extent) > key; });
          if (next != extents.end() && get_start_key(*next) <= key) {
            key = get_end_key(*next);
            continue;
          }
          const ExtentKey end = next == extents.end()
                                    ? get_end_key(local)
                                    : std::min(get_end_key(local), get_start_key(*next));
          gaps.push_back({.disk = key.disk,
                          .range = {key.offset, end.offset - key.offset},
                          .kind = ExtentKind::kZero});
          key = end;
        }
      });
  for (const Extent& gap : gaps) {
    has_page_failed_ |= !copier_.store_extent(gap, {});
  }
}

void RangeSync::verify_extent(const Extent& incoming) {
  callbacks_.on_progress(0, incoming.kind == ExtentKind::kData ? incoming.range.length : 0);
  if (context_.access.is_deleted(incoming.disk) ||
      context_.access.get_layers().may_be_collected(incoming.disk, get_layer(incoming.range))) {
    return;
  }
  for (const ByteRange range :
       select_ranges(context_.store, plan_.source.group, incoming.disk, incoming.range,
                     std::bind_front(&RangeSync::should_replace, this, incoming))) {
    spdlog::error(
        "the complete copy of group {} lacks an acknowledged write to disk {:x}, offset {}, length "
        "{}; copying it",
        plan_.source.group, incoming.disk, range.offset, range.length);
    if (incoming.kind == ExtentKind::kData) {
      missing_ranges_.push_back({incoming.disk, range});
    } else {
      Extent part = incoming;
      part.range = range;
      has_page_failed_ |= !copier_.store_extent(part, {});
    }
  }
}

void RangeSync::compare_extent(Extent incoming) {
  if (context_.access.is_deleted(incoming.disk)) {
    return;
  }
  // A failing device may lose each repaired block again, so that no scan lists it as lost.
  const auto is_inside = [&](const DiskRange& corrupt) {
    return corrupt.disk == incoming.disk && corrupt.range.offset >= incoming.range.offset &&
           corrupt.range.end() <= incoming.range.end();
  };
  if (incoming.kind == ExtentKind::kData && page_failure_count_ >= kRepairAttemptCount &&
      std::ranges::any_of(corrupt_ranges_, is_inside)) {
    incoming.kind = ExtentKind::kLost;
  }
  const RangeList ranges =
      list_missing_ranges(context_.store, plan_.source.group, incoming,
                          [&](const Extent& local) { return should_replace(incoming, local); });
  has_page_failed_ |= !release_replaced_versions(
      context_.store, plan_.source.group, incoming,
      [&](const Extent& local) { return should_replace(incoming, local); });
  if (incoming.kind == ExtentKind::kLost && incoming.is_in_doubt && !ranges.empty() &&
      is_enforced(SafetyRule::kKeepIntactVersion) && defer_lost_write(incoming, ranges)) {
    return;
  }
  // A fetch of a lost extent makes the source read again after a media error.
  if (incoming.kind == ExtentKind::kZero ||
      (incoming.kind == ExtentKind::kLost && page_failure_count_ >= kRepairAttemptCount)) {
    if (!ranges.empty() && !copier_.store_extent(incoming, {})) {
      has_page_failed_ = true;
    }
    return;
  }
  uint64_t equal_bytes = incoming.range.length;
  for (const ByteRange range : ranges) {
    equal_bytes -= range.length;
    // A retry fetches each extent alone, so that a corrupt one does not block its neighbors.
    DiskRange* last =
        missing_ranges_.empty() || page_failure_count_ > 0 ? nullptr : &missing_ranges_.back();
    if (last != nullptr && last->disk == incoming.disk && last->range.end() == range.offset &&
        last->range.length + range.length <= kMaxFragmentBytes) {
      last->range.length += range.length;
    } else {
      missing_ranges_.push_back({incoming.disk, range});
    }
  }
  callbacks_.on_progress(0, equal_bytes);
}

bool RangeSync::defer_lost_write(const Extent& incoming, const RangeList& ranges) {
  // A full copy lacks a write only if it was never acknowledged. The range stays in doubt on the
  // source, so its owner or the next one makes the copies equal.
  if (is_full_copy(*context_.maps.find_own_member(plan_.source.group))) {
    return true;
  }
  if (!incoming.is_torn && list_witnesses(context_.maps.get_map(), plan_.source).empty()) {
    return false;
  }
  for (const ByteRange range : ranges) {
    lost_writes_.push_back(incoming);
    lost_writes_.back().range = range;
  }
  return true;
}

void RangeSync::continue_page() {
  while (!missing_ranges_.empty() && outstanding_units_ < callbacks_.get_max_units()) {
    const auto [disk, range] = missing_ranges_.front();
    if (!copier_.has_room(disk, range)) {
      finish(Outcome::kFailed);
      return;
    }
    missing_ranges_.pop_front();
    outstanding_units_ += count_units(range.length);
    copier_.copy_range(disk, range, [this, copied = DiskRange{disk, range}](CopyResult result) {
      const uint64_t length = copied.range.length;
      outstanding_units_ -= count_units(length);
      std::erase(corrupt_ranges_, copied);
      if (result == CopyResult::kCopied) {
        callbacks_.on_progress(length, length);
      } else {
        has_page_failed_ = true;
      }
      if (result == CopyResult::kCorrupt) {
        corrupt_ranges_.push_back(copied);
      }
      continue_page();
    });
  }
  if (outstanding_units_ == 0) {
    resolve_lost_writes();
  }
}

void RangeSync::resolve_lost_writes() {
  // The retry of a failed page lists the same writes, and each of their sectors takes round trips.
  if (lost_writes_.empty() || has_page_failed_) {
    lost_writes_.clear();
    return finish_page();
  }
  resolver_ = std::make_unique<LostWriteResolver>(
      context_, links_, plan_.source, std::bind_front(&RangeSync::should_replace, this),
      std::exchange(lost_writes_, {}), [this](bool is_resolved) {
        has_page_failed_ = !is_resolved && !wait_for_down_witness();
        finish_page();
      });
}

bool RangeSync::wait_for_down_witness() {
  const pb::ClusterMap& map = context_.maps.get_map();
  for (const ServerId witness : list_queried_servers(map, plan_.source)) {
    if (!map.servers(witness).is_up() && !std::exchange(is_waiting_for_witness_, true)) {
      spdlog::warn(
          "group {} waits for server '{}' to return or be abandoned: it may hold the only intact "
          "copy of a sector",
          plan_.source.group, map.servers(witness).name());
    }
  }
  return is_waiting_for_witness_;
}

void RangeSync::finish_page() {
  pin_ = {};
  page_failure_count_ = has_page_failed_ ? page_failure_count_ + 1 : 0;
  if (page_failure_count_ == kMaxPageFailureCount) {
    finish(Outcome::kFailed);
  } else if (has_page_failed_) {
    scan_timer_.start_after(kPageRetryDelay);
  } else if (page_end_ == end_) {
    finish(is_waiting_for_witness_ ? Outcome::kNeedsWitness : Outcome::kComplete);
  } else {
    page_start_ = page_end_;
    corrupt_ranges_.clear();
    scan_timer_.start_soon();
  }
}

bool RangeSync::should_replace(const Extent& incoming, const Extent& local) const {
  if (plan_.mode == SyncMode::kVerify) {
    // Each complete member omits and merges tombstones by itself.
    return incoming.version > local.version && !incoming.is_in_doubt && !local.is_in_doubt &&
           incoming.kind != ExtentKind::kLost &&
           (incoming.kind == ExtentKind::kData || local.kind != ExtentKind::kZero);
  }
  // A newer extent of the current session stays: its host retries it until every member has it, or
  // the next owner finds it in doubt here.
  return is_newer_extent(incoming, local) ||
         // A complete source has every acknowledged write, and the host resends any other.
         (plan_.mode == SyncMode::kAuthoritative && local.is_torn) ||
         (plan_.mode == SyncMode::kAuthoritative && local.version > incoming.version &&
          is_superseded(*fences_, local) && is_enforced(SafetyRule::kReplaceSuperseded));
}

}  // namespace flowdisk
