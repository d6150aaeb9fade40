#include "server/space/tombstone_sweeper.h"

#include <algorithm>

#include "base/byte_ranges.h"
#include "placement/merge.h"
#include "server/device/index_access.h"
#include "server/layers/extent_page.h"
#include "server/requests/extent_merge.h"
#include "server/requests/tombstone_merge.h"
#include "server/sync/range_copier.h"

namespace flowdisk {
namespace {

constexpr Duration kPollInterval = 1s;
/// The batches bypass the device queue.
constexpr Duration kBatchInterval = 10ms;
constexpr size_t kBatchExtentCount = 1024;
/// Bounds the reads of the map in etcd.
constexpr Duration kMinRoundInterval = 100ms;
/// What the sweeps after trims may read of the index, which is a twentieth of a leaf per trim.
constexpr uint64_t kMaxEntriesPerTrim = 16;

}  // namespace

void TombstoneSweeper::request_sweep(GroupId group) {
  swept_memberships_.erase(group);
  if (round_.empty() && has_excess_tombstones(context_.store)) {
    timer_.start_no_later_than(context_.loop.now() + kMinRoundInterval);
  }
}

void TombstoneSweeper::record_trim(GroupId group) {
  if (context_.store.get_index_status().run_count > 0) {
    trimmed_groups_.insert(group);
    ++trim_count_;
  }
}

void TombstoneSweeper::permit_gaps(GroupId group, DiskId disk) {
  const pb::Group& entry = context_.maps.get_map().groups(group);
  if (!entry.uncompared_servers().empty() &&
      std::exchange(gap_permits_[{group, disk}], entry.epoch()) != entry.epoch()) {
    swept_memberships_.erase(group);
  }
}

bool TombstoneSweeper::has_unswept_groups() const {
  for (int group = 0; group < context_.maps.get_map().groups_size(); ++group) {
    if (find_membership(group) && !is_swept(group)) {
      return true;
    }
  }
  return !round_.empty();
}

std::optional<TombstoneSweeper::Membership> TombstoneSweeper::find_membership(GroupId group) const {
  const pb::Member* member = context_.maps.find_own_member(group);
  if (member == nullptr) {
    return std::nullopt;
  }
  const pb::Group& entry = context_.maps.get_map().groups(group);
  return Membership{entry.epoch(), member->state() == pb::Member::COMPLETE,
                    entry.needs_tombstones(), !entry.uncompared_servers().empty()};
}

bool TombstoneSweeper::can_sweep(GroupId group) const {
  const pb::ClusterMap& map = context_.maps.get_map();
  const std::optional<Membership> membership = find_membership(group);
  return membership &&
         (!membership->needs_other_members() ||
          (has_excess_tombstones(context_.store) && has_live_data(map, map.groups(group))));
}

bool TombstoneSweeper::is_swept(GroupId group) const {
  const auto swept = swept_memberships_.find(group);
  return swept != swept_memberships_.end() && swept->second == find_membership(group);
}

Version TombstoneSweeper::get_watermark(DiskId disk) const {
  const auto watermark = watermarks_.find(disk);
  return watermark == watermarks_.end() ? Version{} : watermark->second;
}

void TombstoneSweeper::run_step() {
  if (round_.empty()) {
    start_round();
  } else if (context_.maps.get_confirmation_time() > snapshot_time_) {
    load_batch();
  } else {
    timer_.start_after(kPollInterval);
    // Otherwise, the next poll of the map is early enough.
    if (has_excess_tombstones(context_.store) && !std::exchange(is_confirming_map_, true)) {
      context_.maps.propose([] { return std::optional<pb::ClusterMap>(); }, lifetime_.guard([this] {
        is_confirming_map_ = false;
        if (timer_.is_pending()) {
          timer_.start_after(kBatchInterval);
        }
      }));
    }
  }
}

void TombstoneSweeper::start_round() {
  if (!round_.empty()) {
    return;
  }
  absl::erase_if(gap_permits_, [this](const auto& permit) {
    const pb::Group& entry = context_.maps.get_map().groups(permit.first.first);
    return entry.uncompared_servers().empty() || entry.epoch() != permit.second;
  });
  const SessionHistory& history = context_.access.get_history();
  absl::erase_if(groups_without_watermark_, [&](const auto& entry) {
    if (!history.has_watermark(entry.first)) {
      return context_.access.is_deleted(entry.first);
    }
    for (const GroupId group : entry.second) {
      swept_memberships_.erase(group);
    }
    return true;
  });
  if (has_excess_tombstones(context_.store) ||
      trim_count_ * kMaxEntriesPerTrim > context_.store.get_index_status().entry_count) {
    trim_count_ = 0;
    for (const GroupId group : std::exchange(trimmed_groups_, {})) {
      swept_memberships_.erase(group);
    }
  }
  const bool has_tombstones = context_.store.get_space_usage().tombstone_bytes > 0;
  for (int group = 0; group < context_.maps.get_map().groups_size(); ++group) {
    if (can_sweep(group) && !is_swept(group)) {
      swept_memberships_[group] = *find_membership(group);
      if (has_tombstones) {
        round_.emplace_back(group, swept_memberships_[group]);
      }
    }
  }
  if (!round_.empty()) {
    watermarks_ = history.list_latest_watermarks();
    snapshot_time_ = context_.loop.now();
    timer_.start_after(kBatchInterval);
  }
}

void TombstoneSweeper::load_batch() {
  pin_range(context_, {.job_class = JobClass::kRebalance}, lifetime_.get_token(),
            {{round_.front().first, batch_.start, kLastExtentKey}, kBatchExtentCount},
            std::bind_front(&TombstoneSweeper::start_batch, this));
}

void TombstoneSweeper::start_batch(const Result<RangePin>& pin) {
  const auto [group, membership] = round_.front();
  if (!pin || find_membership(group) != membership || !can_sweep(group)) {
    return finish_group(false);
  }
  const ExtentPage page = list_extent_page(context_.store, pin->range, kBatchExtentCount);
  if (page.end <= batch_.previous_end) {
    batch_.start = batch_.previous_end;
    return load_batch();
  }
  batch_.pin = *pin;
  batch_.end = local_end_ = page.end;
  const auto lacks_watermark = [this](const Extent& tombstone) {
    return !watermarks_.contains(tombstone.disk);
  };
  for (const Extent& run :
       list_tombstone_runs(context_.access.get_layers(), page.extents, lacks_watermark,
                           [](DiskId, ByteRange) { return true; })) {
    groups_without_watermark_[run.disk].insert(group);
  }
  if (membership.needs_other_members() && !list_mergeable_runs(page.extents).empty()) {
    for (const pb::Member& member : context_.maps.get_map().groups(group).members()) {
      if (member.server() != context_.maps.get_own_id()) {
        batch_.unscanned_members.push_back(member.server());
      }
    }
  }
  scan_next_member();
}

void TombstoneSweeper::scan_next_member() {
  if (batch_.unscanned_members.empty()) {
    return finish_batch();
  }
  const auto [group, membership] = round_.front();
  pb::SyncRequest request;
  pb::ScanRequest& scan = *request.mutable_scan();
  encode_group_epoch({group, membership.group_epoch}, scan.mutable_group());
  encode_key(batch_.start, scan.mutable_start());
  encode_key(batch_.end, scan.mutable_end());
  links_.send_sync_request(batch_.unscanned_members.back(), std::move(request),
                           lifetime_.guard([this](const pb::SyncReply& reply, const Buffer&) {
                             handle_scan_reply(reply);
                           }));
}

// The request has the digest of an empty page, so `EQUAL` means that the member has no extent.
void TombstoneSweeper::handle_scan_reply(const pb::SyncReply& reply) {
  const auto [group, membership] = round_.front();
  batch_.end = std::min(batch_.end, decode_key(reply.end()));
  if (reply.status() == pb::SyncReply::UNAVAILABLE || batch_.end <= batch_.start ||
      find_membership(group) != membership ||
      !std::ranges::all_of(reply.extents(), is_valid_extent)) {
    return finish_group(false);
  }
  for (const pb::Extent& message : reply.extents()) {
    if (const Extent extent = decode_extent(message); !is_confirmed_tombstone(extent)) {
      batch_.excluded_ranges[extent.disk].push_back(extent.range);
    }
  }
  for (auto& [disk, ranges] : batch_.excluded_ranges) {
    ranges = merge_ranges(std::move(ranges));
  }
  batch_.unscanned_members.pop_back();
  scan_next_member();
}

std::vector<Extent> TombstoneSweeper::list_mergeable_runs(std::span<const Extent> extents) const {
  const auto can_cover = [this](DiskId disk, ByteRange range) {
    const auto excluded = batch_.excluded_ranges.find(disk);
    if (excluded == batch_.excluded_ranges.end()) {
      return true;
    }
    const auto next = std::ranges::upper_bound(excluded->second, range.offset, {}, &ByteRange::end);
    return next == excluded->second.end() || !next->overlaps(range);
  };
  const auto is_mergeable = [&](const Extent& tombstone) {
    return tombstone.version < get_watermark(tombstone.disk) &&
           can_cover(tombstone.disk, tombstone.range);
  };
  const auto can_cover_gap = [&](DiskId disk, ByteRange gap) {
    const auto& [group, membership] = round_.front();
    const auto permit = gap_permits_.find({group, disk});
    return can_cover(disk, gap) &&
           (!membership.has_uncompared_servers ||
            (permit != gap_permits_.end() && permit->second == membership.group_epoch));
  };
  return list_tombstone_runs(context_.access.get_layers(), extents, is_mergeable, can_cover_gap);
}

void TombstoneSweeper::finish_batch() {
  const GroupId group = round_.front().first;
  // Writes may have arrived during the scans.
  std::vector<Extent> extents =
      list_extent_page(context_.store, {group, batch_.start, batch_.end}, SIZE_MAX).extents;
  std::vector<Extent> runs = list_mergeable_runs(extents);
  if (!store_tombstone_runs(context_.store, group, runs)) {
    return finish_group(false);
  }
  if (batch_.end == kLastExtentKey) {
    return finish_group(true);
  }
  ExtentKey start = batch_.end;
  // Only a run of layer 0 can be long.
  const auto is_above_layer_0 = [](const Extent& extent) { return get_layer(extent.range) > 0; };
  std::erase_if(extents, is_above_layer_0);
  std::erase_if(runs, is_above_layer_0);
  // The batch may have ended inside a run. After a shorter scan, this could undo all progress.
  if (batch_.end == local_end_ && !extents.empty() && extents.back().disk == start.disk) {
    start.offset = !runs.empty() && runs.back().disk == start.disk &&
                           runs.back().range.end() == extents.back().range.end()
                       ? runs.back().range.offset
                       : extents.back().range.offset;
  }
  batch_ = {.start = start, .previous_end = batch_.end};
  timer_.start_after(kBatchInterval);
}

void TombstoneSweeper::finish_group(bool is_complete) {
  if (!is_complete) {
    swept_memberships_.erase(round_.front().first);
  }
  round_.pop_front();
  batch_ = {};
  timer_.start_after(round_.empty() ? kMinRoundInterval : kBatchInterval);
}

}  // namespace flowdisk
