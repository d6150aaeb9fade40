// Copies ranges between two NBD exports. Everything throws `Failure`, after which the exports may
// only be destroyed.
#pragma once

#include "backup/nbd_image.h"
#include "backup/range_list.h"

namespace flowdisk::backup {

/// If `is_destination_zeroed`, a part that holds only zeros is not written.
void copy_ranges(const NbdImage& source, const NbdImage& destination, const RangeList& ranges,
                 bool is_destination_zeroed);
void zero_range(const NbdImage& destination, ByteRange range);

}  // namespace flowdisk::backup
