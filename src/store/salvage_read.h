// Separates media errors, which cost single pages, from the failure of a whole device.
#pragma once

#include <vector>

#include "runtime/storage.h"

namespace flowdisk::store {

/// Ascending device offsets.
using UnreadablePages = std::vector<uint64_t>;

/// Repeats a failed read page by page, and fills the pages that fail again with zeros. Fails only
/// if the device does not return the superblocks or the probe area either.
void salvage_read(Storage& storage, uint64_t offset, Buffer destination,
                  Callback<void(Result<UnreadablePages>)> on_done);

/// Returns true if `device_range` overlaps one of `pages`.
bool has_unreadable_page(const UnreadablePages& pages, ByteRange device_range);

}  // namespace flowdisk::store
