// What an NBD client may rely on: no errors from restarts or throttling, durability, and trim.
#include "simulation/host_support.h"
#include "unit/nbd/raw_client.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;
using testing::IsEmpty;

TEST(NbdSemantics, AgentRestartsWithWritesInFlightFailNoRequest) {
  SimCluster cluster;
  cluster.add_disk().start_workload({.write_share = 0.7, .range = {0, kMiB}});
  crash_managers(cluster);
  for (int index = 1; index <= 12; ++index) {
    cluster.run_for(index * index * 2ms);
    cluster.get_host(0).restart();
  }
  cluster.run_for(500ms);
  EXPECT_LT(cluster.get_longest_stall(), 1);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(NbdSemantics, WritesLeftInAnOldSocketNeverOverwriteNewerOnes) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.size_bytes = kMaxRequestBytes});
  // The older connection stops reading, so its write waits behind the replies to large reads.
  nbd::RawClient stalled(
      cluster.get_simulation(),
      cluster.get_client_environment().network.connect_unix(disk.get_client().get_socket_path()));
  stalled.negotiate_export();
  stalled.connection->set_reading(false);
  for (const uint64_t cookie : {1, 2, 3}) {
    stalled.send_request(nbd::Command::kRead, cookie, {0, kMaxRequestBytes});
  }
  stalled.send_request(nbd::Command::kWrite, 4, {0, kUnitBytes});
  disk.get_client().reconnect();
  cluster.run_for(10s);
  ASSERT_TRUE(disk.write_range({0, kUnitBytes}));
  stalled.connection->set_reading(true);
  cluster.run_for(10s);
  EXPECT_TRUE(disk.read_range({0, kUnitBytes}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(NbdSemantics, QueueThrottledForMinutesFailsNoRequest) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.limit = 10});
  disk.start_workload({.queue_depth = 1200});
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.stop_workloads(130s));
  EXPECT_GT(disk.measure_period({0, cluster.get_seconds()}).max_latency, 100s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(NbdSemantics, WritesSurviveAFailedSyncAndAPowerLossAcrossConnections) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk();
  ASSERT_TRUE(disk.write_range({0, 2 * kMiB}));
  cluster.get_server(0).device.fail_next_sync();
  ASSERT_TRUE(disk.write_range({0, 4 * kMiB}));
  EXPECT_EQ(cluster.get_server(0).get_fatal_errors().size(), 1);
  disk.get_client().reconnect();
  ASSERT_TRUE(disk.get_client().execute_request(RequestType::kFlush, {}));
  for (ServerNode* server : cluster.get_servers()) {
    server->restart(CrashKind::kPowerLoss);
  }
  disk.get_client().reconnect();
  EXPECT_TRUE(disk.read_range({0, 4 * kMiB}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(NbdSemantics, HugeTrimsSpareAReservedDiskAndSurviveAFailover) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.size_bytes = 64 * kGiB});
  cluster.add_disk({.reservation = 2000})
      .start_workload({.rate = 1900, .queue_depth = 64, .sizes = {{kSectorBytes}}});
  constexpr uint64_t kLength = 4 * kGiB - kSectorBytes;
  const double end_time = cluster.get_seconds() + 7;
  while (cluster.get_seconds() < end_time) {
    for (const RequestType type : {RequestType::kTrim, RequestType::kZero}) {
      ASSERT_TRUE(disk.write_range({0, 2 * kMiB}));
      ASSERT_TRUE(disk.get_client().execute_request(type, {32 * kGiB, kLength}));
      ASSERT_TRUE(disk.get_client().execute_request(type, {3 * kSectorBytes, kLength}));
    }
  }
  cluster.get_server(0).crash();
  cluster.record_failover("server-0 crashes");
  EXPECT_TRUE(disk.read_range({0, 2 * kMiB}));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
