// The loss of etcd's data, and the commands "metadata backup" and "metadata restore".
#pragma once

#include <set>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

std::vector<MetadataEntry> read_metadata(SimCluster& cluster);
void erase_metadata(SimCluster& cluster);
/// `server_map` stands for the newest map of the servers. Fails, like the command, unless the store
/// is empty.
Result<> restore_metadata(SimCluster& cluster, std::vector<MetadataEntry> backup,
                          const pb::ClusterMap& server_map,
                          const std::set<std::string>& lost_servers = {});

}  // namespace flowdisk::sim
