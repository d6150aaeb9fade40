// Finds unreferenced pages in old segments, so that a full store can write without compacting.
// journal/store-layout.md compares this with pure logging and with pure copy-on-write allocation.
#pragma once

#include <optional>
#include <vector>

#include "store/segment_table.h"

namespace flowdisk::store {

/// Allocates from one segment at a time, in ascending order.
class PageAllocator {
 public:
  explicit PageAllocator(SegmentTable& segments) : segments_(segments) {}

  /// Returns the device offset of `byte_count` bytes, a multiple of `kPageBytes`, that the open
  /// commit may write. Returns nothing if a bounded search finds none.
  std::optional<uint64_t> allocate_pages(uint64_t byte_count);
  /// Unpins the current segment, and allocates no more of its pages.
  void release_segment();

 private:
  void select_segment();
  std::optional<uint64_t> take_pages(uint64_t byte_count);

  SegmentTable& segments_;
  std::optional<SegmentId> segment_;
  /// The unallocated part of what was unreferenced when `segment_` was selected. Descending.
  std::vector<ByteRange> free_ranges_;
  SegmentId search_cursor_ = 0;
  /// The last commit in which a search failed.
  uint64_t exhausted_sequence_ = 0;
};

}  // namespace flowdisk::store
