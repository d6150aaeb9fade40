// The steps of a fault timeline, and what each means for the promises.
#pragma once

#include <string>
#include <vector>

#include "check/record.h"

namespace flowdisk {
class TableReader;
}

namespace flowdisk::load {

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

  /// Returns "ROLE-0", "ROLE-1" and so on; every node for the role "all"; nothing for other values.
  std::vector<std::string> list_nodes(std::string_view role) const;
};

/// Node selectors that are resolved when the step runs.
inline constexpr std::string_view kLeadingManager = "manager-leader";
inline constexpr std::string_view kBusiestCoordinator = "coordinator-busiest";

struct FaultStep {
  double time = 0;
  /// When the action returned; 0 if unknown.
  double end_time = 0;
  /// A subcommand of `flowdisk cluster`, or "move", "wait-ready" or "command".
  std::string action;
  std::vector<std::string> nodes;
  /// Of "cut-path".
  std::string path;
  std::string mode;
  /// Of "slow".
  double speed = 1;
  /// Of "move": the host that takes over the disks of `nodes` with a forced attach.
  std::string destination;
  /// Of "command": the arguments of `flowdisk`.
  std::vector<std::string> arguments;
  /// The step leaves some data without a path or replica until the next node is restored.
  bool is_outage = false;
};

/// Expands patterns ("server-{0..2}") and roles ("manager", "all"). Throws `Failure`.
std::vector<std::string> read_node_names(TableReader& table, const std::string& key,
                                         const ClusterShape& cluster);

/// Reads the [[fault]] tables of `root`. A `unix_time` key is converted with `start_unix_time`.
std::vector<FaultStep> read_fault_steps(TableReader& root, const ClusterShape& cluster,
                                        double start_unix_time);

std::string describe_step(const FaultStep& step);

/// Returns one fault for each step other than "wait-ready", with its exemption, outage, change of
/// capacity and stall goal.
std::vector<check::Fault> derive_faults(const ClusterShape& cluster,
                                        const std::vector<FaultStep>& steps);

}  // namespace flowdisk::load
