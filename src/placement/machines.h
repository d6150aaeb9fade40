// Which servers fail together. Servers whose addresses have a host in common are on one machine, so
// the cluster map needs no field for it.
#pragma once

#include <optional>
#include <vector>

#include "base/types.h"
#include "protocol/cluster_map.pb.h"

namespace flowdisk {

/// What two servers have in common, from the safest pair to the least safe.
enum class Overlap : uint8_t { kNone, kDomain, kMachine, kMachineAndDomain, kSameServer };

/// Returns true for the same server too.
bool share_machine(const pb::ClusterMap& map, ServerId first, ServerId second);

/// The machine and failure domain of each server, for many queries.
class Topology {
 public:
  explicit Topology(const pb::ClusterMap& map);

  /// Returns the lowest server of the machine. A removed server is a machine of its own.
  ServerId get_machine(ServerId server) const { return machines_[server]; }
  Overlap get_overlap(ServerId first, ServerId second) const;
  /// Returns all servers in an order in which consecutive ones are in different failure domains, or
  /// on different machines if they have none.
  std::vector<ServerId> interleave_servers() const;

 private:
  std::vector<ServerId> machines_;
  /// The lowest server of each server's failure domain, if it has one.
  std::vector<std::optional<ServerId>> domains_;
};

/// Returns the servers of each machine, without removed servers.
std::vector<std::vector<ServerId>> list_machines(const pb::ClusterMap& map);

/// Counts the groups that have two or more live complete copies, all on one machine.
uint32_t count_colocated_groups(const pb::ClusterMap& map);

}  // namespace flowdisk
