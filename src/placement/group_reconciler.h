#pragma once

#include "placement/cluster_map.h"

namespace flowdisk {

/// Completes a transition from `previous` to `next`, whose epoch is already raised: removes failed
/// and surplus members, adds home servers and substitutes, and raises the group epochs.
void reconcile_groups(const pb::ClusterMap& previous, pb::ClusterMap& next);

}  // namespace flowdisk
