#include "backup/range_list.h"

#include <algorithm>

namespace flowdisk::backup {

void RangeList::add_range(ByteRange range) {
  const uint64_t start = range.offset / alignment_ * alignment_;
  const uint64_t end =
      std::min(image_bytes_, (range.end() + alignment_ - 1) / alignment_ * alignment_);
  if (!ranges_.empty() && start <= ranges_.back().end()) {
    ranges_.back().length = std::max(end, ranges_.back().end()) - ranges_.back().offset;
    return;
  }
  ranges_.push_back({start, end - start});
  if (ranges_.size() > max_count_) {
    *this = widen_ranges(2 * alignment_);
  }
}

RangeList RangeList::widen_ranges(uint64_t alignment) const {
  RangeList widened(image_bytes_, std::max(alignment, alignment_), max_count_);
  for (const ByteRange& range : ranges_) {
    widened.add_range(range);
  }
  return widened;
}

uint64_t RangeList::count_bytes() const {
  uint64_t byte_count = 0;
  for (const ByteRange& range : ranges_) {
    byte_count += range.length;
  }
  return byte_count;
}

}  // namespace flowdisk::backup
