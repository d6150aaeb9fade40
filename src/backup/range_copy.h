// Reads and copies ranges of an NBD export. Everything throws `Failure`, after which the exports
// may only be destroyed.
#pragma once

#include <span>

#include "backup/nbd_image.h"
#include "backup/range_list.h"

namespace flowdisk::backup {

/// Visits the data in ascending order. A range is split only at multiples of 1 MiB from its start.
void read_ranges(const NbdImage& source, const RangeList& ranges,
                 absl::FunctionRef<void(uint64_t offset, std::span<const char> data)> visitor);
/// `destination` reads as zeros, so a part that holds only zeros is not written.
void copy_ranges(const NbdImage& source, const NbdImage& destination, const RangeList& ranges);

}  // namespace flowdisk::backup
