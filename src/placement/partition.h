// Servers that cannot reach each other can both be up, if they share no group. See
// journal/FAIL-2-isolated-side-evicts.md.
#pragma once

#include "placement/cluster_map.h"

namespace flowdisk {

/// Returns true if one of the two has the other in `pb::ServerEntry::unreachable_servers`.
bool are_partitioned(const pb::ClusterMap& map, ServerId first, ServerId second);
bool is_partitioned_from_group(const pb::ClusterMap& map, const pb::Group& group, ServerId server);
bool share_group(const pb::ClusterMap& map, ServerId first, ServerId second);

}  // namespace flowdisk
