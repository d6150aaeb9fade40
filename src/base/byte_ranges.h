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

}  // namespace flowdisk
