// Gives a pool more extents than its clients could write in a test's time.
#pragma once

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

struct PrefillOptions {
  uint64_t extent_count = 0;
  /// A power of two up to `kMaxFragmentBytes`.
  uint64_t extent_bytes = 4 * kKiB;
  /// From one extent's start to the next. A power of two, and at least `extent_bytes`.
  uint64_t stride_bytes = 8 * kKiB;
};

/// Stores confirmed extents of zeros from the start of `disk` directly in the store of each member.
/// The disk must be idle and unwritten there. Zeros take no memory on a simulated device.
void prefill_disk(SimCluster& cluster, const SimDisk& disk, const PrefillOptions& options);

}  // namespace flowdisk::sim
