// Reads and examines the layers in the servers' stores. It resolves them sector by sector,
// independently of the servers' code.
#pragma once

#include <set>
#include <string>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

/// Reads the layers of `disk` up to `layer`, and its ancestors, from the store of each complete
/// member. `visitor` gets the offset and the data of each fragment. Returns the number of fragments
/// that could not be read.
uint64_t visit_every_copy(SimCluster& cluster, const SimDisk& disk, LayerId layer,
                          absl::FunctionRef<void(uint64_t, ByteSpan)> visitor);

/// Describes a data extent of `disk` on a complete member that none of `read_layers` can read, or
/// returns an empty string. `kMaxLayer` stands for the disk itself. In a detached disk, or after an
/// accepted loss, a write in doubt in the top layer hides nothing: the next session may undo it.
std::string describe_garbage(SimCluster& cluster, DiskId disk, const std::set<LayerId>& read_layers,
                             bool is_detached = false);

}  // namespace flowdisk::sim
