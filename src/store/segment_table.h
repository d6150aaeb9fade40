// Tracks what keeps each segment from being reused.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <vector>

#include "store/format.h"

namespace flowdisk::store {

/// A segment is free while no index entry refers to it and it is not pinned.
class SegmentTable {
 public:
  explicit SegmentTable(Geometry geometry) : geometry_(geometry) {}

  const Geometry& get_geometry() const { return geometry_; }

  /// These do nothing for an entry without data.
  void add_entry(const Entry& entry);
  void remove_entry(const Entry& entry);

  /// Device reads and the part of the log that recovery would replay pin their segments.
  void pin(SegmentId segment) { ++acquire(segment).pin_count; }
  void unpin(SegmentId segment);

  /// Returns the lowest free segment, which keeps a sparse file small.
  std::optional<SegmentId> find_free() const;
  uint64_t get_free_count() const {
    return geometry_.segment_count - segments_.size() + free_segments_.size();
  }
  uint64_t get_occupied_count() const { return segments_.size() - 1 - free_segments_.size(); }
  /// No segment at or above the result has been used since the store was opened.
  SegmentId get_high_water_mark() const { return segments_.size(); }
  /// Returns the log bytes that moving the segment's entries would write at most.
  uint64_t get_live_bytes(SegmentId segment) const { return segments_[segment].live_bytes; }
  /// Returns the cumulative live bytes that `remove_entry` has released.
  uint64_t get_released_bytes() const { return released_bytes_; }

 private:
  struct Segment {
    uint64_t live_bytes = 0;
    uint64_t pin_count = 0;

    bool is_free() const { return live_bytes == 0 && pin_count == 0; }
  };

  Segment& acquire(SegmentId segment);
  void release_if_free(SegmentId segment);

  Geometry geometry_;
  std::vector<Segment> segments_{Segment{.pin_count = 1}};
  absl::btree_set<SegmentId> free_segments_;
  uint64_t released_bytes_ = 0;
};

}  // namespace flowdisk::store
