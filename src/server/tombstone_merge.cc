#include "server/tombstone_merge.h"

#include <algorithm>
#include <vector>

namespace flowdisk {
namespace {

/// On each side. Above a VM's queue depth, because the latest tombstones are still in doubt.
constexpr size_t kNeighborCount = 40;

}  // namespace

std::optional<Version> TombstoneMerger::find_version_floor(const BlockStore& store,
                                                           const pb::ClusterMap& map, GroupId group,
                                                           const Extent& stored) {
  if (std::exchange(map_epoch_, map.epoch()) != map.epoch()) {
    std::erase_if(marked_groups_, [&](const auto& marked) {
      const pb::Group& entry = map.groups(marked.first);
      return !entry.needs_tombstones() || entry.epoch() != marked.second.epoch;
    });
  }
  if (!map.groups(group).needs_tombstones()) {
    return std::nullopt;
  }
  MarkedGroup& marked = marked_groups_[group];
  marked.epoch = map.groups(group).epoch();
  const auto [position, is_new] = marked.version_floors.try_emplace(stored.disk);
  Version& version_floor = position->second;
  if (is_new) {
    store.visit_extents(
        group, {stored.disk, 0}, {stored.disk, kMaxDiskBytes}, [&](const Extent& extent) {
          if (extent.kind == ExtentKind::kZero && extent.version != stored.version) {
            version_floor = std::max(version_floor, extent.version);
          }
          return true;
        });
  }
  return version_floor;
}

void TombstoneMerger::merge_tombstones(BlockStore& store, const pb::ClusterMap& map, GroupId group,
                                       const Extent& stored, Version watermark) {
  const ExtentKey key{stored.disk, stored.range.offset};
  const std::optional<Version> version_floor = find_version_floor(store, map, group, stored);
  std::vector<Extent> merged;
  Extent run;
  size_t run_length = 0;
  const auto finish_run = [&] {
    if (std::exchange(run_length, 0) > 1) {
      merged.push_back(run);
    }
  };
  size_t visit_count = 0;
  store.visit_extents(group, {key.disk, store.find_earlier_offset(group, key, kNeighborCount)},
                      {key.disk, kMaxDiskBytes}, [&](const Extent& extent) {
                        if (version_floor && extent.range.offset != run.range.end()) {
                          finish_run();
                        }
                        if (extent.kind != ExtentKind::kZero || extent.is_in_doubt ||
                            extent.version >= watermark ||
                            (version_floor && extent.version <= *version_floor)) {
                          finish_run();
                        } else if (run_length++ == 0) {
                          run = extent;
                        } else {
                          run.range.length = extent.range.end() - run.range.offset;
                          run.version = std::max(run.version, extent.version);
                        }
                        return ++visit_count <= 2 * kNeighborCount;
                      });
  finish_run();
  for (const Extent& extent : merged) {
    if (store.can_accept(ExtentKind::kZero)) {
      store.put(group, extent, {});
    }
  }
}

}  // namespace flowdisk
