// The steps of a fault timeline, and what each means for the promises.
#pragma once

#include <string>
#include <vector>

#include "check/record.h"
#include "load/cluster_shape.h"

namespace flowdisk::load {

struct FaultStep {
  double time = 0;
  /// When the action returned; 0 if unknown.
  double end_time = 0;
  /// A subcommand of `flowdisk cluster`, or "starve", "move", "wait-ready" or "command".
  std::string action;
  std::vector<std::string> nodes;
  /// Of "cut-path".
  std::string path;
  std::string mode;
  /// Of "slow" and "starve".
  double speed = 1;
  /// Of "starve".
  double mean_pause_seconds = 0;
  /// Of "move": the host that takes over the disks of `nodes` with a forced attach.
  std::string destination;
  /// Of "command": the arguments of `flowdisk`.
  std::vector<std::string> arguments;
  /// Of "stop": as in a reboot, which is no failover.
  bool is_planned = false;
  /// The step leaves some data without a path or replica until the next node is restored.
  bool is_outage = false;
  /// A slowdown after which the server has to be evicted.
  bool is_failover = false;
};

/// Reads the [[fault]] tables of `root`. A `unix_time` key is converted with `start_unix_time`.
std::vector<FaultStep> read_fault_steps(TableReader& root, const ClusterShape& cluster,
                                        double start_unix_time);

std::string describe_step(const FaultStep& step);

/// Returns one fault for each step other than "wait-ready", with its exemption, outage, change of
/// capacity and stall goal.
std::vector<check::Fault> derive_faults(const ClusterShape& cluster,
                                        const std::vector<FaultStep>& steps);

}  // namespace flowdisk::load
