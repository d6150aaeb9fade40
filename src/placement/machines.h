// Which servers fail together. Servers whose addresses have a host in common are on one machine, so
// the cluster map needs no field for it.
#pragma once

#include <string>
#include <vector>

#include "base/types.h"
#include "protocol/cluster_map.pb.h"

namespace flowdisk {

/// What two servers have in common, from the safest pair to the least safe.
enum class Overlap : uint8_t { kNone, kDomain, kMachine, kMachineAndDomain, kSameServer };

/// Returns true for the same server too.
bool share_machine(const pb::ClusterMap& map, ServerId first, ServerId second);
bool is_on_one_machine(const pb::ClusterMap& map, const pb::Group& group);
size_t count_groups_on_one_machine(const pb::ClusterMap& map);
/// Returns the server's failure domain in lower case and without surrounding white space. Another
/// spelling is more likely a mistake than another domain.
std::string get_normalized_domain(const pb::ServerEntry& server);
Overlap get_overlap(const pb::ClusterMap& map, ServerId first, ServerId second);

/// Returns the servers of each machine, without removed servers.
std::vector<std::vector<ServerId>> list_machines(const pb::ClusterMap& map);
/// The same, but in a pool on one machine each server counts as a machine.
std::vector<std::vector<ServerId>> list_machine_losses(const pb::ClusterMap& map);

/// Returns all servers in an order in which consecutive ones are in different failure domains, or
/// on different machines if they have none.
std::vector<ServerId> interleave_domains(const pb::ClusterMap& map);

/// Counts the groups that have two or more live complete copies, all on one machine or in one
/// failure domain. Servers with the same `boot_id` are on one machine, whatever their addresses.
uint32_t count_colocated_groups(const pb::ClusterMap& map);

}  // namespace flowdisk
