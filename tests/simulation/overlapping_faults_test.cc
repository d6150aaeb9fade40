// Overlapping faults under the audit's load.
#include <gmock/gmock.h>

#include "simulation/audit_cluster.h"
#include "simulation/open_bug.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

TEST(SlowOverlappingFaults, AServerThatResumesWithoutAnEvictionDoesNotReportAnOverload) {
  AuditCluster cluster;
  cluster.get_metadata().set_available(false);
  pause_node(cluster, cluster.get_server(4), 8500ms);
  cluster.expect_latency_below(1500ms, cluster.run_period(5s).start);
}

/// Without `kIoFlagAhead`, the reserved disks get twice their reservations and others wait for 5 s.
TEST(SlowOverlappingFaults, ReservedDisksThatAreAheadDoNotFillASlowDeviceDuringARebuild) {
  std::vector<double> latency_seconds;
  for (const uint64_t seed : kOpenBugSeeds) {
    SCOPED_TRACE(seed);
    AuditCluster cluster(seed);
    cluster.get_server(1).get_role().set_model_speed(0.5);
    const double start = cluster.run_period(3s).start;
    pause_node(cluster, cluster.get_server(3), 2500ms);
    cluster.run_for(20s);
    latency_seconds.push_back(cluster.expect_latency_below(10s, start));
  }
  EXPECT_THAT(latency_seconds, testing::Each(testing::Lt(6)));
  // The bug shows at about half of all seeds, so it can show at all of `kOpenBugSeeds`.
  expect_unless_open_bug("QOS-15", latency_seconds, testing::Each(testing::Lt(4)));
}

TEST(SlowOverlappingFaults, ASlowDeviceThatHoldsLastCopiesStallsNoDisk) {
  AuditCluster cluster;
  cluster.get_server(0).get_role().set_model_speed(0.25);
  const double start = cluster.run_period(1400ms).start;
  pause_node(cluster, cluster.get_server(4), 9600ms);
  cluster.run_for(20s);
  cluster.expect_latency_below(8s, start);
}

/// Due requests then wait for longer than an ownership lease lasts.
TEST(SlowOverlappingFaults, LimitedDisksRenewTheirLeasesInADeepOverload) {
  AuditCluster cluster;
  for (ServerNode* server : cluster.get_servers()) {
    server->get_role().set_model_speed(0.06);
  }
  cluster.run_for(30s);
  EXPECT_LT(cluster.get_longest_stall(), 10);
}

}  // namespace
}  // namespace flowdisk::sim
