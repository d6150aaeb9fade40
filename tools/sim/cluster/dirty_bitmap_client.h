#pragma once

#include <optional>
#include <vector>

#include "sim/cluster/disk.h"

namespace flowdisk::sim {

/// Runs the simulation until a new NBD connection has read the export's dirty bitmap `bitmap_name`,
/// in requests of 2 GiB, one at a time, as QEMU does. Returns the dirty ranges, or nothing on an
/// error or after `timeout`.
std::optional<std::vector<ByteRange>> read_dirty_bitmap(ClientEnvironment environment,
                                                        const SimDisk& reader,
                                                        const std::string& bitmap_name,
                                                        Duration timeout);

}  // namespace flowdisk::sim
