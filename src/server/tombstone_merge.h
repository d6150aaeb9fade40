// Keeps scattered trims from filling a store with tombstones.
//
// A merge replaces a run of tombstones that no data separates with one tombstone of the run's
// newest version. That also hides older writes to the gaps of the run. A complete member has all of
// them if the run is below the watermark of a request for that group: the host had the request's
// group epoch at its watermark, and no other write below it can be acknowledged later.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "server/server_context.h"

namespace flowdisk {

class TombstoneMerger {
 public:
  explicit TombstoneMerger(const ServerContext& context) : context_(context) {}

  /// Merges the runs among a bounded number of extents around `stored`, the new tombstone of a
  /// request with `watermark`. Defers the runs with gaps until `can_merge_gaps(group)`.
  void merge_tombstones(GroupId group, const Extent& stored, Version watermark);
  bool has_deferred_merges() const { return !deferred_scopes_.empty(); }

 private:
  /// The tombstones below `watermark`, from `start` to the first extent at or after `end`.
  struct MergeScope {
    uint64_t start = kMaxDiskBytes;
    uint64_t end = 0;
    Version watermark;
  };
  struct MarkedGroup {
    uint64_t epoch = 0;
    absl::flat_hash_map<DiskId, Version> version_floors;
  };

  bool is_complete_member(GroupId group) const;
  /// With `needs_tombstones`, a gap may hold a write that an undetected rollback has removed. Such
  /// gaps stay while the store's tombstones take little space.
  bool can_merge_gaps(GroupId group) const;
  /// Returns a version that no tombstone of an earlier group epoch or process exceeds.
  Version find_version_floor(GroupId group, const Extent& stored);
  /// Visits at most `max_extent_count` extents, and returns the offset of the next one in `scope`.
  /// With `version_floor`, a run has no gaps and only newer versions.
  std::optional<uint64_t> merge_runs(GroupId group, DiskId disk, const MergeScope& scope,
                                     size_t max_extent_count,
                                     std::optional<Version> version_floor = std::nullopt);
  void continue_deferred_merges();

  const ServerContext context_;
  std::map<GroupId, MarkedGroup> marked_groups_;
  /// The epoch of the map that `marked_groups_` agrees with.
  uint64_t map_epoch_ = 0;
  std::map<GroupId, absl::btree_map<DiskId, MergeScope>> deferred_scopes_;
  Timer merge_timer_{context_.loop, [this] { continue_deferred_merges(); }};
};

}  // namespace flowdisk
