#include "server/tombstone_merge.h"

#include <algorithm>
#include <vector>

#include "server/extent_merge.h"

namespace flowdisk {
namespace {

/// On each side. Above a VM's queue depth, because the latest tombstones are still in doubt.
constexpr size_t kNeighborCount = 40;
/// Of the store's capacity. Beyond it, `needs_tombstones` no longer defers a merge.
constexpr double kMaxTombstoneShare = 0.01;
constexpr Duration kPollInterval = 1s;
/// One step of the deferred merges visits at most 4,096 extents.
constexpr Duration kStepInterval = 20ms;
constexpr size_t kBatchesPerStep = 16;
constexpr size_t kBatchExtentCount = 256;

}  // namespace

bool TombstoneMerger::is_complete_member(GroupId group) const {
  const pb::Member* member = context_.maps.find_own_member(group);
  return member != nullptr && member->state() == pb::Member::COMPLETE;
}

bool TombstoneMerger::can_merge_gaps(GroupId group) const {
  const SpaceUsage usage = context_.store.get_space_usage();
  return is_complete_member(group) &&
         (!context_.maps.get_map().groups(group).needs_tombstones() ||
          usage.tombstone_bytes > kMaxTombstoneShare * usage.capacity_bytes);
}

Version TombstoneMerger::find_version_floor(GroupId group, const Extent& stored) {
  const pb::ClusterMap& map = context_.maps.get_map();
  if (std::exchange(map_epoch_, map.epoch()) != map.epoch()) {
    std::erase_if(marked_groups_, [&](const auto& marked) {
      const pb::Group& entry = map.groups(marked.first);
      return !entry.needs_tombstones() || entry.epoch() != marked.second.epoch;
    });
  }
  MarkedGroup& marked = marked_groups_[group];
  marked.epoch = map.groups(group).epoch();
  const auto [position, is_new] = marked.version_floors.try_emplace(stored.disk);
  Version& version_floor = position->second;
  if (is_new) {
    context_.store.visit_extents(
        group, {stored.disk, 0}, {stored.disk, kMaxDiskBytes}, [&](const Extent& extent) {
          if (extent.kind == ExtentKind::kZero && extent.version != stored.version) {
            version_floor = std::max(version_floor, extent.version);
          }
          return true;
        });
  }
  return version_floor;
}

void TombstoneMerger::merge_tombstones(GroupId group, const Extent& stored, Version watermark) {
  const uint64_t start =
      context_.store.find_earlier_offset(group, {stored.disk, stored.range.offset}, kNeighborCount);
  const bool is_deferred = !can_merge_gaps(group);
  if (is_deferred) {
    MergeScope& scope = deferred_scopes_[group][stored.disk];
    scope = {std::min(scope.start, start), std::max(scope.end, stored.range.end()),
             std::max(scope.watermark, watermark)};
    merge_timer_.start_no_later_than(context_.loop.now() + kPollInterval);
  }
  if (is_complete_member(group)) {
    merge_runs(group, stored.disk, {start, kMaxDiskBytes, watermark}, 2 * kNeighborCount + 1,
               is_deferred ? std::optional(find_version_floor(group, stored)) : std::nullopt);
  }
}

std::optional<uint64_t> TombstoneMerger::merge_runs(GroupId group, DiskId disk,
                                                    const MergeScope& scope,
                                                    size_t max_extent_count,
                                                    std::optional<Version> version_floor) {
  std::vector<Extent> merged;
  Extent run;
  size_t run_length = 0;
  const auto finish_run = [&] {
    if (std::exchange(run_length, 0) > 1) {
      merged.push_back(run);
    }
  };
  size_t visit_count = 0;
  std::optional<uint64_t> next_offset;
  context_.store.visit_extents(group, {disk, scope.start}, {disk, kMaxDiskBytes},
                               [&](const Extent& extent) {
                                 if (visit_count++ == max_extent_count) {
                                   next_offset = extent.range.offset;
                                   return false;
                                 }
                                 if (version_floor && extent.range.offset != run.range.end()) {
                                   finish_run();
                                 }
                                 if (extent.kind != ExtentKind::kZero || extent.is_in_doubt ||
                                     extent.version >= scope.watermark ||
                                     (version_floor && extent.version <= *version_floor)) {
                                   finish_run();
                                 } else if (run_length++ == 0) {
                                   run = extent;
                                 } else {
                                   run.range.length = extent.range.end() - run.range.offset;
                                   run.version = std::max(run.version, extent.version);
                                 }
                                 return extent.range.offset < scope.end;
                               });
  finish_run();
  for (const Extent& extent : merged) {
    if (!context_.store.can_accept(ExtentKind::kZero)) {
      return extent.range.offset;
    }
    context_.store.put(group, extent, {});
  }
  return next_offset;
}

void TombstoneMerger::continue_deferred_merges() {
  size_t batch_count = 0;
  for (auto& [group, scopes] : deferred_scopes_) {
    for (; batch_count < kBatchesPerStep && !scopes.empty() && can_merge_gaps(group);
         ++batch_count) {
      auto& [disk, scope] = *scopes.begin();
      // The previous batch may have ended inside a run.
      MergeScope batch = scope;
      batch.start = context_.store.find_earlier_offset(group, {disk, scope.start}, 1);
      if (const auto next_offset = merge_runs(group, disk, batch, kBatchExtentCount)) {
        scope.start = *next_offset;
      } else {
        scopes.erase(scopes.begin());
      }
    }
  }
  std::erase_if(deferred_scopes_, [this](const auto& entry) {
    return entry.second.empty() || !has_extents(context_.store, entry.first);
  });
  if (has_deferred_merges()) {
    merge_timer_.start_after(batch_count == kBatchesPerStep ? kStepInterval : kPollInterval);
  }
}

}  // namespace flowdisk
