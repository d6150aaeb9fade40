// Every node of the pool, with its version.
#pragma once

#include "manager/leader_state.h"

namespace flowdisk {

/// Ordered by role. Omits the nodes that were removed.
std::vector<NodeStatus> collect_nodes(const LeaderState& state);
/// Returns the names of the nodes of each known version.
NameMap<std::vector<std::string>> group_by_version(const std::vector<NodeStatus>& nodes);
/// Returns the first few of `names` and the number of the others, for a message.
std::string abbreviate_names(std::span<const std::string> names);
/// Appends what is wrong with the nodes' versions, and the failed managers and etcd members.
void add_node_problems(const LeaderState& state, const std::vector<NodeStatus>& nodes,
                       std::vector<std::string>& problems);

}  // namespace flowdisk
