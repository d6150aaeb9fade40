// Turns the summary of a run into the printed report, result files and exit status.
#pragma once

#include <optional>

#include "check/summary.h"
#include "load/flowdisk_command.h"

namespace flowdisk::load {

struct RunResult {
  check::Summary summary;
  /// The faults as they were injected.
  std::vector<FaultStep> steps;
  /// The output of `flowdisk event list --json`.
  std::optional<Json> events;
  /// Measurements that do not come from the clients' records.
  std::map<std::string, double> figures;
};

/// Prints the report, and writes report.txt and result.json unless `output_directory` is empty.
/// Returns whether exactly the scenario's `broken_promises` were broken and its expectations hold.
bool judge_run(const Scenario& scenario, RunResult run, const Path& output_directory);

}  // namespace flowdisk::load
