// The parts of an image that a transfer copies. No I/O.
#pragma once

#include <vector>

#include "base/types.h"

namespace flowdisk::backup {

/// Ascending, disjoint ranges that cover what was added. Its memory is bounded: a list that grows
/// too long doubles its alignment.
class RangeList {
 public:
  static constexpr size_t kDefaultMaxCount = 4 << 20;

  /// Each range is widened to multiples of `alignment`, but not beyond `image_bytes`.
  RangeList(uint64_t image_bytes, uint64_t alignment, size_t max_count = kDefaultMaxCount)
      : image_bytes_(image_bytes), alignment_(alignment), max_count_(max_count) {}

  /// `range` starts at or after every earlier one.
  void add_range(ByteRange range);
  /// Returns the same list with a larger `alignment`.
  RangeList widen_ranges(uint64_t alignment) const;
  const std::vector<ByteRange>& get_ranges() const { return ranges_; }
  uint64_t count_bytes() const;

 private:
  uint64_t image_bytes_;
  uint64_t alignment_;
  size_t max_count_;
  std::vector<ByteRange> ranges_;
};

}  // namespace flowdisk::backup
