// Overlapping faults under the audit's load.
#include <gmock/gmock.h>

#include "simulation/audit_cluster.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

TEST(SlowOverlappingFaults, AServerThatResumesWithoutAnEvictionDoesNotReportAnOverload) {
  AuditCluster cluster;
  cluster.get_metadata().set_available(false);
  pause_node(cluster, cluster.get_server(4), 8500ms);
  cluster.expect_latency_below(1500ms, cluster.run_period(5s).start);
}

}  // namespace
}  // namespace flowdisk::sim
