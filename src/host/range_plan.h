// Turns one trim, write-zeroes or block status request into steps, each a fragment in one group,
// and omits what the session's `AllocationMap` already answers.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "protocol/cluster_map.pb.h"
#include "replication/allocation_map.h"

namespace flowdisk::host {

struct RangeStep {
  /// `kZero` or `kBlockStatus`.
  Operation operation;
  Striping::Location location;
  /// `kIoFlagPartialStatus` for a query.
  uint8_t flags = 0;
  /// For a query: the part of the request that waits for its answer.
  std::optional<Striping::Location> waiting_part;
};

class RangePlan {
 public:
  /// `operation` is `kZero` or `kBlockStatus`. `range` is in the disk's address space.
  RangePlan(const Striping& striping, Operation operation, ByteRange range);

  /// Returns false if the request is so small that a query could save nothing.
  bool uses_allocation_map() const { return uses_allocation_map_; }
  bool has_parts() const { return !parts_.empty(); }
  /// Returns nothing if no step is needed until an earlier one completes. `allocation_map` may be
  /// null unless `uses_allocation_map()`.
  std::optional<RangeStep> take_step(const pb::ClusterMap& map,
                                     const AllocationMap* allocation_map);
  /// Returns the next step if that is a query, which relies on no cached answer. `allocation_map`
  /// may be null.
  std::optional<RangeStep> take_query(const AllocationMap* allocation_map);
  void complete_step(const RangeStep& step);
  /// Requires `has_parts()`.
  Striping::Location get_next_sector() const;

 private:
  /// Removes the first part, and returns its query from `start`.
  RangeStep pop_query(uint64_t start);

  struct Part {
    Striping::Location location;
    bool is_queried = false;
  };

  Operation operation_;
  bool uses_allocation_map_;
  std::deque<Part> parts_;
};

struct BlockStatus {
  /// The length of the prefix of the requested range that `allocated_ranges` describes. Not 0.
  uint64_t length = 0;
  /// Ascending and disjoint, in the disk's address space.
  std::vector<ByteRange> allocated_ranges;
};

/// Describes a prefix of `range` in bounded time.
BlockStatus list_allocated_ranges(const Striping& striping, const AllocationMap& allocation_map,
                                  ByteRange range);

}  // namespace flowdisk::host
