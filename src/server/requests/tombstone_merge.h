// Keeps scattered trims from filling a store with tombstones.
//
// A merge replaces a run of tombstones that no data separates with one tombstone of the run's
// newest version. That also hides older writes to the gaps of the run. A complete member has all of
// them if the run is below the watermark of a request for that group: the host had the request's
// group epoch at its watermark, and no other write below it can be acknowledged later.
// Above a lower layer or an ancestor, data may show through a gap, so a gap ends the run.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>
#include <vector>

#include "server/requests/extent_merge.h"
#include "server/server_context.h"

namespace flowdisk {

/// Returns true if tombstones take over 1% of the store's capacity.
bool has_excess_tombstones(const BlockStore& store);
bool is_confirmed_tombstone(const Extent& extent);
/// Returns the merged tombstone for each run of two or more among the consecutive `extents`.
std::vector<Extent> list_tombstone_runs(const LayerRegistry& layers,
                                        std::span<const Extent> extents,
                                        ExtentPredicate is_mergeable,
                                        absl::FunctionRef<bool(DiskId, ByteRange)> can_cover_gap);
/// Pinned. Returns false if the log has no room for all `runs`.
bool store_tombstone_runs(BlockStore& store, GroupId group, std::span<const Extent> runs);

class TombstoneMerger {
 public:
  explicit TombstoneMerger(const ServerContext& context) : context_(context) {}

  /// Merges the runs among a bounded number of cached extents around `stored`, the new tombstone of
  /// a request with `watermark`. No other tombstone of the disk in `group` exceeds
  /// `earlier_version`. Returns false if it leaves the runs with gaps to `TombstoneSweeper`.
  bool merge_tombstones(GroupId group, const Extent& stored, Version watermark,
                        Version earlier_version);

 private:
  struct MarkedGroup {
    uint64_t epoch = 0;
    absl::flat_hash_map<DiskId, Version> version_floors;
  };

  /// Returns a version that no tombstone of an earlier group epoch or process exceeds.
  Version find_version_floor(GroupId group, DiskId disk, Version earlier_version);

  const ServerContext context_;
  std::map<GroupId, MarkedGroup> marked_groups_;
  /// The epoch of the map that `marked_groups_` agrees with.
  uint64_t map_epoch_ = 0;
};

}  // namespace flowdisk
