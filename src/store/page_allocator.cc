#include "store/page_allocator.h"

namespace flowdisk::store {
namespace {

/// A search takes the emptiest of this many suitable segments.
constexpr size_t kCandidateCount = 16;
constexpr size_t kMaxSearchSegments = 4096;

}  // namespace

std::optional<uint64_t> PageAllocator::allocate_pages(uint64_t byte_count) {
  std::optional<uint64_t> offset = take_pages(byte_count);
  if (!offset && exhausted_sequence_ != segments_.get_open_sequence()) {
    release_segment();
    select_segment();
    offset = take_pages(byte_count);
  }
  if (offset) {
    segments_.mark_written(*segment_);
  } else {
    exhausted_sequence_ = segments_.get_open_sequence();
  }
  return offset;
}

void PageAllocator::release_segment() {
  free_ranges_.clear();
  if (segment_) {
    segments_.unpin(*std::exchange(segment_, std::nullopt));
  }
}

void PageAllocator::select_segment() {
  const uint64_t max_live_bytes = segments_.get_geometry().segment_bytes / 16 * 15;
  const size_t search_count = std::min<size_t>(kMaxSearchSegments, segments_.get_high_water_mark());
  for (size_t count = 0, candidate_count = 0;
       count < search_count && candidate_count < kCandidateCount; ++count) {
    search_cursor_ = (search_cursor_ + 1) % segments_.get_high_water_mark();
    const uint64_t live_bytes = segments_.get_live_bytes(search_cursor_);
    if (live_bytes > max_live_bytes || !segments_.can_reuse_pages(search_cursor_)) {
      continue;
    }
    ++candidate_count;
    if (!segment_ || live_bytes < segments_.get_live_bytes(*segment_)) {
      segment_ = search_cursor_;
    }
  }
  if (segment_) {
    segments_.pin(*segment_);
    free_ranges_ = segments_.list_unreferenced_pages(*segment_);
    std::ranges::reverse(free_ranges_);
  }
}

std::optional<uint64_t> PageAllocator::take_pages(uint64_t byte_count) {
  while (!free_ranges_.empty() && free_ranges_.back().length < byte_count) {
    free_ranges_.pop_back();
  }
  if (free_ranges_.empty()) {
    return std::nullopt;
  }
  ByteRange& range = free_ranges_.back();
  range.length -= byte_count;
  return std::exchange(range.offset, range.offset + byte_count);
}

}  // namespace flowdisk::store
