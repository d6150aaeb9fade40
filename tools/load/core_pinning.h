// Confines nodes of a local cluster to a few cores, so that their CPU is the bottleneck.
#pragma once

#include "load/cluster_shape.h"
#include "load/test_cluster.h"

namespace flowdisk::load {

/// Gives `pinning.nodes` the last `pinning.core_count` cores of the calling thread. The other
/// nodes, the calling thread and its later threads and processes get the rest. Throws `Failure`.
void pin_nodes(const TestCluster& cluster, const CorePinning& pinning);

}  // namespace flowdisk::load
