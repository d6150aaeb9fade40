#pragma once

#include <algorithm>
#include <bitset>

#include "base/types.h"

namespace flowdisk {

/// One bit for each sector of a range of at most `kMaxFragmentBytes`, from its start.
using SectorMask = std::bitset<kMaxFragmentBytes / kSectorBytes>;

/// Returns the sectors of `range` that are also in `other`.
inline SectorMask compute_overlap_mask(ByteRange range, ByteRange other) {
  if (!range.overlaps(other)) {
    return {};
  }
  const uint64_t offset = std::max(range.offset, other.offset);
  const uint64_t sector_count = (std::min(range.end(), other.end()) - offset) / kSectorBytes;
  return ~(~SectorMask() << sector_count) << ((offset - range.offset) / kSectorBytes);
}

/// Calls `visitor` with each maximal part of `range` whose sectors are in `mask`.
template <typename Visitor>
void visit_masked_ranges(ByteRange range, const SectorMask& mask, Visitor visitor) {
  const size_t sector_count = range.length / kSectorBytes;
  for (size_t first = 0; first < sector_count; ++first) {
    size_t end = first;
    while (end < sector_count && mask[end]) {
      ++end;
    }
    if (end > first) {
      visitor(ByteRange{range.offset + first * kSectorBytes, (end - first) * kSectorBytes});
      first = end;
    }
  }
}

}  // namespace flowdisk
