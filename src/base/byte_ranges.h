#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace flowdisk {

/// Sorts `ranges` and joins those that overlap or are adjacent.
inline std::vector<ByteRange> merge_ranges(std::vector<ByteRange> ranges) {
  std::ranges::sort(ranges);
  std::vector<ByteRange> merged;
  for (const ByteRange range : ranges) {
    if (!merged.empty() && range.offset <= merged.back().end()) {
      merged.back().length = std::max(merged.back().end(), range.end()) - merged.back().offset;
    } else {
      merged.push_back(range);
    }
  }
  return merged;
}

/// Both inputs, and the result, are ascending and disjoint.
inline std::vector<ByteRange> intersect_ranges(const std::vector<ByteRange>& first,
                                               const std::vector<ByteRange>& second) {
  std::vector<ByteRange> common;
  for (auto left = first.begin(), right = second.begin();
       left != first.end() && right != second.end();
       ++(left->end() < right->end() ? left : right)) {
    if (left->overlaps(*right)) {
      const uint64_t offset = std::max(left->offset, right->offset);
      common.push_back({offset, std::min(left->end(), right->end()) - offset});
    }
  }
  return common;
}

}  // namespace flowdisk
