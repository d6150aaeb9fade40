#include "server/requests/tombstone_merge.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// On each side. Above a VM's queue depth, because the latest tombstones are still in doubt.
constexpr size_t kNeighborCount = 40;
/// Of the store's capacity. Beyond it, `needs_tombstones` no longer defers a merge.
constexpr double kMaxTombstoneShare = 0.01;

}  // namespace

bool has_excess_tombstones(const BlockStore& store) {
  const SpaceUsage usage = store.get_space_usage();
  return usage.tombstone_bytes > kMaxTombstoneShare * usage.capacity_bytes;
}

bool is_confirmed_tombstone(const Extent& extent) {
  return extent.kind == ExtentKind::kZero && !extent.is_in_doubt;
}

std::vector<Extent> list_tombstone_runs(const LayerRegistry& layers,
                                        std::span<const Extent> extents,
                                        ExtentPredicate is_mergeable,
                                        absl::FunctionRef<bool(DiskId, ByteRange)> can_cover_gap) {
  std::vector<Extent> runs;
  Extent run;
  size_t run_length = 0;
  const auto finish_run = [&] {
    if (std::exchange(run_length, 0) > 1) {
      runs.push_back(run);
    }
  };
  const auto extends_run = [&](const Extent& extent) {
    const ByteRange gap{run.range.end(), extent.range.offset - run.range.end()};
    return run_length > 0 && extent.disk == run.disk &&
           get_layer(extent.range) == get_layer(run.range) &&
           (gap.length == 0 ||
            (!layers.has_lower_layers(extent.disk, gap) && can_cover_gap(extent.disk, gap)));
  };
  for (const Extent& extent : extents) {
    if (!is_confirmed_tombstone(extent) || !is_mergeable(extent)) {
      finish_run();
    } else if (extends_run(extent)) {
      run.range.length = extent.range.end() - run.range.offset;
      run.version = std::max(run.version, extent.version);
      ++run_length;
    } else {
      finish_run();
      run = extent;
      run_length = 1;
    }
  }
  finish_run();
  return runs;
}

bool store_tombstone_runs(BlockStore& store, GroupId group, std::span<const Extent> runs) {
  for (const Extent& run : runs) {
    if (!store.can_accept(ExtentKind::kZero)) {
      return false;
    }
    store.put(group, run, {});
  }
  return true;
}

Version TombstoneMerger::find_version_floor(GroupId group, DiskId disk, Version earlier_version) {
  const pb::ClusterMap& map = context_.maps.get_map();
  if (std::exchange(map_epoch_, map.epoch()) != map.epoch()) {
    std::erase_if(marked_groups_, [&](const auto& marked) {
      const pb::Group& entry = map.groups(marked.first);
      return !entry.needs_tombstones() || entry.epoch() != marked.second.epoch;
    });
  }
  MarkedGroup& marked = marked_groups_[group];
  marked.epoch = map.groups(group).epoch();
  return marked.version_floors.try_emplace(disk, earlier_version).first->second;
}

bool TombstoneMerger::merge_tombstones(GroupId group, const Extent& stored, Version watermark,
                                       Version earlier_version) {
  const pb::Member* member = context_.maps.find_own_member(group);
  if (member == nullptr || member->state() != pb::Member::COMPLETE) {
    return false;
  }
  // With `needs_tombstones`, a gap may hold a write that an undetected rollback has removed. Such
  // gaps stay while the store's tombstones take little space.
  const bool can_merge_gaps = !context_.maps.get_map().groups(group).needs_tombstones() ||
                              has_excess_tombstones(context_.store);
  const Version version_floor =
      can_merge_gaps ? Version{} : find_version_floor(group, stored.disk, earlier_version);
  const RangePin pin =
      context_.store.pin_neighbors(group, {stored.disk, stored.range.offset}, kNeighborCount);
  const ByteRange range = get_layered_range(pin.range);
  std::vector<Extent> extents;
  context_.store.visit_extents(group, {stored.disk, range.offset}, {stored.disk, range.end()},
                               [&](const Extent& extent) {
                                 extents.push_back(extent);
                                 return extents.size() <= 2 * kNeighborCount;
                               });
  const std::vector<Extent> runs = list_tombstone_runs(
      context_.access.get_layers(), extents,
      [&](const Extent& tombstone) {
        return tombstone.version > version_floor && tombstone.version < watermark;
      },
      [&](DiskId, ByteRange) { return can_merge_gaps; });
  store_tombstone_runs(context_.store, group, runs);
  return can_merge_gaps;
}

}  // namespace flowdisk
