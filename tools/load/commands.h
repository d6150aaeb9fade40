// The subcommands of flowdisk-load. Each returns whether it passed, or throws `Failure`.
#pragma once

#include "load/scenario.h"

namespace flowdisk::load {

struct Options {
  /// A file for `generate_load`, otherwise a directory. May be empty for a directory.
  Path output;
  unsigned thread_count = 0;
  bool is_live = false;
  Path client_config;
  std::string host;
  /// The agent's socket directory, in which "{host}" is replaced.
  std::string socket_directory = "/run/flowdisk/{host}";
  double start_unix_time = 0;
  std::vector<std::string> summaries;
  Path faults_file;
  Path events_file;
};

/// Starts a local cluster, runs the workload and the faults, and judges the record.
bool run_locally(const Scenario& scenario, const Options& options);

/// These four make up a run on separate machines.
bool provision_cluster(const Scenario& scenario, const Options& options);
bool snapshot_disks(const Scenario& scenario, const Options& options);
bool generate_load(const Scenario& scenario, const Options& options);
bool judge_summaries(const Scenario& scenario, const Options& options);

}  // namespace flowdisk::load
