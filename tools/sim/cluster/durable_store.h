// Shows what a server would recover after a power loss, without affecting its simulation.
#pragma once

#include <vector>

#include "sim/runtime/device.h"
#include "store/block_store.h"

namespace flowdisk::sim {

/// `range` lies within one fragment. Returns nothing if the store or its index is damaged.
std::vector<Extent> list_durable_extents(const SimDevice& device, const KeyRange& range);

}  // namespace flowdisk::sim
