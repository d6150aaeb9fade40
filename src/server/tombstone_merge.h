// Keeps scattered trims from filling a store with tombstones.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "protocol/cluster_map.pb.h"
#include "store/block_store.h"

namespace flowdisk {

class TombstoneMerger {
 public:
  /// Among a bounded number of extents around `stored`, a host's new tombstone, replaces each run
  /// of tombstones that no data separates with one tombstone of the run's newest version.
  ///
  /// The new tombstone also hides older writes to the gaps of the run. The caller guarantees that
  /// there are none: this store holds every acknowledged write to `group` below `watermark`, and no
  /// other write below it can be acknowledged later.
  ///
  /// With `needs_tombstones`, that holds only for the writes of the current group epoch. A run then
  /// has no gaps, and no tombstone of an earlier epoch or process.
  void merge_tombstones(BlockStore& store, const pb::ClusterMap& map, GroupId group,
                        const Extent& stored, Version watermark);

 private:
  struct MarkedGroup {
    uint64_t epoch = 0;
    absl::flat_hash_map<DiskId, Version> version_floors;
  };

  /// Returns a version that no tombstone of an earlier group epoch or process exceeds, or no value
  /// if `group` has no `needs_tombstones`.
  std::optional<Version> find_version_floor(const BlockStore& store, const pb::ClusterMap& map,
                                            GroupId group, const Extent& stored);

  std::map<GroupId, MarkedGroup> marked_groups_;
  /// The epoch of the map that `marked_groups_` agrees with.
  uint64_t map_epoch_ = 0;
};

}  // namespace flowdisk
