// Extends an overwrite to 4 KiB boundaries with the present contents of the adjacent sectors. Each
// extent takes space, so smaller overwrites could use up the reserve of a full pool.
#pragma once

#include "replication/replicator.h"

namespace flowdisk {

/// Returns the smallest range with 4 KiB boundaries that contains `range`.
ByteRange align_range(ByteRange range);

/// Returns the part of `align_range(location.range)` that is contiguous data, or nothing if that
/// needs a query. Requires that `location` holds data.
std::optional<ByteRange> find_padded_range(const AllocationMap& allocation_map,
                                           const Striping::Location& location);

struct Padding {
  ByteRange range;
  /// The results of the reads, then the writes that were in flight at their start, in sequence
  /// order. Any other sector is zero.
  std::vector<RangeData> sources;
};

/// Returns the ends of `padding.range` that neither `write_range` nor one source covers.
std::vector<ByteRange> list_padding_reads(ByteRange write_range, const Padding& padding);

/// Returns the one or two fragments that replace `write` and cover `padding.range`.
std::vector<Fragment> pad_write(Fragment write, const Padding& padding);

}  // namespace flowdisk
