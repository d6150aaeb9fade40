// Keeps scattered trims from filling a store with tombstones.
#pragma once

#include "store/block_store.h"

namespace flowdisk {

/// Among a bounded number of extents around `key`, replaces each run of tombstones that no data
/// separates with one tombstone of the run's newest version.
///
/// The new tombstone also hides older writes to the gaps of the run. The caller guarantees that
/// there are none: this store holds every acknowledged write to `group` below `watermark`, and no
/// other write below it can be acknowledged later.
void merge_tombstones(BlockStore& store, GroupId group, ExtentKey key, Version watermark);

}  // namespace flowdisk
