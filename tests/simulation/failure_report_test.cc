// Status, metrics, events and the diagnosis show the requests whose clients got an error
// (ADMIN-60).
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using check::RequestType;
using testing::HasSubstr;
using testing::SizeIs;

constexpr ByteRange kRange{0, kUnitBytes};

class FailureReport : public testing::Test {
 protected:
  Json get_json(const std::string& target) { return call_api_checked(cluster, "GET", target); }
  Json get_flow() { return get_json("/v1/flows").at("items").at(0); }
  Json list_events() { return get_json("/v1/events?type=requests_failed").at("items"); }

  /// An NBD client writes once, and ends.
  void take_write_access() {
    DiskClient tool(cluster.get_client_environment(), disk.get_history(), nbd_path, 0);
    ASSERT_TRUE(tool.execute_request(RequestType::kWrite, kRange));
    tool.close();
  }

  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.name = "vm"});
  const std::string nbd_path = disk.get_client().get_socket_path();
};

TEST_F(FailureReport, GuestWithoutWriteAccessIsFailingUntilItEnds) {
  disk.use_vhost_user();
  ASSERT_TRUE(disk.write_range(kRange));
  take_write_access();
  for (int index = 0; index < 3; ++index) {
    ASSERT_FALSE(disk.write_range(kRange));
  }
  // The guest has made its file system read-only.
  disk.start_workload({.rate = 20, .write_share = 0});
  for (const Duration duration : {1200ms, 15'000ms}) {
    cluster.run_for(duration);
    EXPECT_EQ(get_flow()["status"], "failing");
    EXPECT_EQ(get_flow()["reason"], "write_access_lost");
    EXPECT_EQ(get_flow()["failed_requests"], 3);
    EXPECT_EQ(get_json("/v1/status")["health"], "degraded");
    EXPECT_THAT(get_json("/v1/disks/vm/diagnosis")["finding"], HasSubstr("newer NBD connection"));
    EXPECT_THAT(list_events(), SizeIs(1));
  }
  EXPECT_NEAR(get_flow()["iops"], 20, 2);
  disk.stop_workloads();
  disk.get_client().close();
  cluster.run_for(2s);
  EXPECT_EQ(get_flow()["status"], "idle");
  EXPECT_EQ(get_flow()["failed_requests"], 3);
  EXPECT_EQ(get_json("/v1/status")["health"], "ok");
}

TEST_F(FailureReport, GivesOneEventAMinuteAcrossAnOutageAndAChangeOfTheLeader) {
  ASSERT_TRUE(disk.write_range(kRange));
  crash_managers(cluster);
  take_write_access();
  ASSERT_FALSE(disk.write_range(kRange));
  for (const size_t expected_count : {1, 1}) {
    for (ManagerNode* manager : cluster.get_managers()) {
      manager->restart();
    }
    cluster.run_for(15s);
    EXPECT_THAT(list_events(), SizeIs(expected_count));
    ASSERT_FALSE(disk.write_range(kRange));
  }
  cluster.run_for(60s);
  EXPECT_THAT(list_events(), SizeIs(1));
  ASSERT_FALSE(disk.write_range(kRange));
  cluster.run_for(2s);
  EXPECT_THAT(list_events(), SizeIs(2));
}

TEST_F(FailureReport, IncludesTheSourceOfAMigrationThatStandsBy) {
  ASSERT_TRUE(disk.write_range(kRange));
  DiskClient destination(cluster.get_client_environment(), disk.get_history(),
                         start_migration(cluster, "vm", 1), 1);
  ASSERT_TRUE(destination.execute_request(RequestType::kWrite, kRange));
  ASSERT_FALSE(disk.write_range(kRange));
  cluster.run_for(2s);
  EXPECT_EQ(get_flow()["host"], "host-1");
  EXPECT_EQ(get_flow()["reason"], "migrated");
  EXPECT_THAT(list_events(), SizeIs(1));
}

TEST_F(FailureReport, InvalidRequestIsShownBrieflyAndIsNoProblemOfThePool) {
  disk.get_client().disable_stamps();
  ASSERT_FALSE(disk.read_range({256 * kTiB, kSectorBytes}));
  cluster.run_for(2s);
  EXPECT_EQ(get_flow()["reason"], "invalid_request");
  EXPECT_EQ(get_json("/v1/disks/vm/diagnosis")["bottleneck"], "invalid_request");
  EXPECT_EQ(get_json("/v1/status")["health"], "ok");
  cluster.run_for(10s);
  EXPECT_EQ(get_flow()["status"], "idle");
  EXPECT_EQ(get_flow()["failed_requests"], 1);
}

TEST_F(FailureReport, OmitsTheRequestsOfClosedConnectionsAndPausedGuests) {
  call_api_checked(cluster, "PUT", "/v1/disks/vm/policy", {{"limit", 20}});
  disk.use_vhost_user();
  disk.start_workload({.queue_depth = 8, .sizes = {{kMiB}}});
  cluster.run_for(2s);
  disk.get_client().get_front_end().stop_queues();
  cluster.run_for(3s);
  disk.get_client().get_front_end().start_queues();
  cluster.run_for(1s);
  disk.get_client().reconnect();
  cluster.run_for(2s);
  EXPECT_EQ(get_flow()["failed_requests"], 0);
  EXPECT_THAT(list_events(), SizeIs(0));
}

}  // namespace
}  // namespace flowdisk::sim
