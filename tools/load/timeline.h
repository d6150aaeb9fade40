// Injects a scenario's faults into a local cluster.
#pragma once

#include "load/generator.h"
#include "load/test_cluster.h"

namespace flowdisk::load {

struct TimelineResult {
  /// With their actual times and resolved node names.
  std::vector<FaultStep> steps;
  std::map<std::string, double> figures;
};

/// Returns after the last step. A "wait-ready" step postpones the later ones by its duration.
TimelineResult run_timeline(const Scenario& scenario, const TestCluster& cluster,
                            Generator& generator);

}  // namespace flowdisk::load
