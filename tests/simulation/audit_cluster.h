#pragma once

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

/// The pool and the disks of `audit/disks.py`: five saturated servers, a third reserved. Three of
/// the reserved disks have weight 1, so they depend on their deadlines alone.
class AuditCluster : public SimCluster {
 public:
  /// Returns after five seconds of load.
  explicit AuditCluster(uint64_t seed = 1);

  /// Ends the workloads and expects P1 and P2. On each disk that queues at most 1 MiB, no request
  /// may spend `max_latency` or more in the pool after `start_seconds`. Returns the longest
  /// such time, in seconds.
  double expect_latency_below(Duration max_latency, double start_seconds);
};

}  // namespace flowdisk::sim
