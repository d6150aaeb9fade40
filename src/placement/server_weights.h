// Gives each server a share of the groups that is proportional to its size, so that drives of
// unequal size fill evenly. Its share of the requests follows.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "placement/cluster_map.h"

namespace flowdisk {

/// Indexed by server. Each is positive.
std::vector<double> list_weights(const pb::ClusterMap& map);

/// Returns the next map, with new weights for the servers that are up, and the planned moves that
/// follow. Returns nothing if the weights fit `capacity_bytes`, which is indexed by server, while a
/// capacity is 0, during a planned restart, or before the upgrade is finalized.
std::optional<pb::ClusterMap> weigh_servers(const pb::ClusterMap& map,
                                            std::span<const uint64_t> capacity_bytes);

/// Lowers the servers' `rates` to what each delivers when the servers of one weight are saturated.
std::vector<double> limit_rates_to_weights(const pb::ClusterMap& map, std::vector<double> rates);

}  // namespace flowdisk
