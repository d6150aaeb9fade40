// What limits one disk now, and what an operator can do about it.
#pragma once

#include "manager/leader_state.h"

namespace flowdisk {

struct DiskDiagnosis {
  /// One of the values that src/api/openapi.yaml lists.
  std::string_view bottleneck;
  /// These two are sentences.
  std::string finding;
  std::string remedy;
  /// The responsible node, if there is one.
  std::string node;
};

/// Returns the mean number of the disk's reads and writes that were in the agent or the pool.
double compute_mean_queue_depth(const DiskLatency& latency);
DiskDiagnosis diagnose_disk(const LeaderState& state, const pb::DiskRecord& disk);

}  // namespace flowdisk
