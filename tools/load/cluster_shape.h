// The cluster of a scenario, and the names of its nodes.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace flowdisk {
class TableReader;
}

namespace flowdisk::load {

/// Nodes that share `core_count` cores, which nothing else of the run uses.
struct CorePinning {
  std::vector<std::string> nodes;
  int64_t core_count = 1;
};

struct ClusterShape {
  int64_t server_count = 0;
  int64_t host_count = 0;
  int64_t coordinator_count = 0;
  int64_t manager_count = 0;
  int64_t etcd_count = 0;
  int64_t server_iops = 0;
  uint64_t server_size_bytes = 0;
  /// Further arguments of `flowdisk cluster up`.
  std::vector<std::string> options;
  /// Gives each server an address of its own, so that the pool counts it as a machine.
  bool has_separate_machines = false;
  CorePinning pinning;

  /// Returns "ROLE-0", "ROLE-1" and so on; every node for the role "all"; nothing for other values.
  std::vector<std::string> list_nodes(std::string_view role) const;
};

/// Node selectors that are resolved when the step runs.
inline constexpr std::string_view kLeadingManager = "manager-leader";
inline constexpr std::string_view kBusiestCoordinator = "coordinator-busiest";

/// Reads the table [cluster] of `root`. Throws `Failure`.
ClusterShape read_cluster(TableReader& root);

/// Expands patterns ("server-{0..2}") and roles ("manager", "all"). Throws `Failure`, also for a
/// node that does not have `required_role`, unless that is empty.
std::vector<std::string> read_node_names(TableReader& table, const std::string& key,
                                         const ClusterShape& cluster,
                                         std::string_view required_role);

}  // namespace flowdisk::load
