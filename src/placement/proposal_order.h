// Spreads the proposals of one eviction over time. In a large pool, nearly every server suspects
// part of a failed machine at once, and all their transactions together would overload etcd.
#pragma once

#include "placement/neighborhood.h"

namespace flowdisk {

/// Returns for how long `observer` must have suspected its neighbor `suspect` before it proposes
/// the eviction. It is 0 for one neighbor, and those that may have failed with `suspect` come last.
Duration compute_proposal_delay(const pb::ClusterMap& map, const Neighborhood& neighborhood,
                                ServerId observer, ServerId suspect);

}  // namespace flowdisk
