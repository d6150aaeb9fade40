// Extends an overwrite to 4 KiB boundaries with the present contents of the adjacent sectors. Each
// extent takes space, so smaller overwrites could use up the reserve of a full pool.
#pragma once

#include <span>

#include "replication/replicator.h"

namespace flowdisk {

/// Returns the smallest range with 4 KiB boundaries that contains `range`.
ByteRange align_range(ByteRange range);

/// Returns the part of `align_range(location.range)` that is contiguous data, or nothing if that
/// needs a query. Requires that `location` holds data.
std::optional<ByteRange> find_padded_range(const AllocationMap& allocation_map,
                                           const Striping::Location& location);

/// Returns the one or two fragments that replace `write` and cover `range`. `stored_data` is the
/// result of a read of `range`, at whose start `pending_writes` were in flight.
std::vector<Fragment> pad_write(Fragment write, ByteRange range, const Buffer& stored_data,
                                std::span<const PendingWrite> pending_writes);

}  // namespace flowdisk
