// A host agent whose state file cannot be written keeps its disks and its promises.
#include "simulation/host_support.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;
using testing::IsEmpty;

enum class Failure : uint8_t { kError, kErrorAfterWrite, kHang };

class UnwritableState : public testing::TestWithParam<Failure> {
 protected:
  void fail_writes() {
    file.is_unwritable = true;
    file.failed_save_effect_probability = GetParam() == Failure::kErrorAfterWrite ? 1 : 0;
    if (GetParam() == Failure::kHang) {
      file.save_latency = {30s, 31s};
    }
  }

  void restore_writes() { file = {.contents = file.contents}; }

  void TearDown() override {
    EXPECT_THAT(host.get_fatal_errors(), IsEmpty());
    EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  }

  SimCluster cluster;
  HostNode& host = cluster.get_host(0);
  SimFile& file = host.state_file;
};

INSTANTIATE_TEST_SUITE_P(Failures, UnwritableState,
                         testing::Values(Failure::kError, Failure::kErrorAfterWrite,
                                         Failure::kHang));

TEST_P(UnwritableState, AgentServesAttachesAndRestarts) {
  SimDisk& disk = cluster.add_disk({.reservation = 50, .limit = 400});
  disk.start_workload({.rate = 50, .write_share = 0.5});
  fail_writes();
  cluster.add_disk().start_workload({.rate = 50, .write_share = 0.5});
  cluster.run_for(6s);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    host.restart();
    cluster.record_failover("host-0 restarts");
    cluster.run_for(12s);
  }
  EXPECT_GE(measure_rate(cluster, disk, 2s), 49);
}

TEST_P(UnwritableState, StatusNamesTheHostUntilASaveSucceeds) {
  const auto list_problems = [&] {
    return cluster.call_api("GET", "/v1/status").body["problems"].dump();
  };
  fail_writes();
  cluster.add_disk();
  EXPECT_THAT(list_problems(), testing::HasSubstr("host-0: "));
  cluster.get_manager(0).restart();
  cluster.run_for(3s);
  EXPECT_THAT(list_problems(), testing::HasSubstr("host-0: "));
  restore_writes();
  EXPECT_TRUE(cluster.wait_until([&] { return list_problems() == "[]"; }));
}

TEST_P(UnwritableState, NextProcessChargesALargeRequestThatTheFileDoesNotRecord) {
  SimDisk& disk = cluster.add_disk({.limit = 100});
  // The stored bound on the limiter's lead returns to its minimum after 10 s.
  cluster.run_for(12s);
  fail_writes();
  ASSERT_TRUE(disk.get_client().execute_request(RequestType::kWrite, {0, 3 * kMiB}, 3s));
  host.crash();
  restore_writes();
  host.start();
  disk.start_workload(kSectorFlood);
  cluster.run_for(10s);
}

TEST_P(UnwritableState, LargeRequestsOfALimitedDiskKeepCompleting) {
  SimDisk& disk = cluster.add_disk({.limit = 200});
  cluster.run_for(12s);
  fail_writes();
  disk.start_workload({.queue_depth = 16,
                       .write_share = 0.5,
                       .sizes = {{kSectorBytes, 20}, {512 * kKiB, 1}},
                       .alignment = kSectorBytes});
  cluster.run_for(5s);
  EXPECT_GE(measure_rate(cluster, disk, 10s), 0.85 * 200);
}

TEST_P(UnwritableState, ALargeRequestCompletesAfterTheWaitOfARestart) {
  // The waits end at different times within a step of the countdown.
  for (uint64_t length = 2 * kMiB; length < 2368 * kKiB; length += 32 * kKiB) {
    ASSERT_TRUE(cluster.add_disk({.limit = 100})
                    .get_client()
                    .execute_request(RequestType::kWrite, {0, length}));
  }
  fail_writes();
  host.restart();
  cluster.record_failover("host-0 restarts");
  for (const auto& disk : cluster.get_disks()) {
    disk->get_client().submit_request(RequestType::kWrite, {0, 64 * kKiB});
  }
  cluster.run_for(10s);
  for (const auto& disk : cluster.get_disks()) {
    EXPECT_TRUE(disk->get_client().is_idle());
  }
}

TEST_P(UnwritableState, SourceOfAMigrationRestartsWithItsOldOwnership) {
  SimDisk& disk = cluster.add_disk({.name = "vm", .limit = 500});
  DiskClient destination(cluster.get_client_environment(), disk.get_history(),
                         start_migration(cluster, "vm", 1), 0);
  disk.start_workload({.write_share = 0.5, .range = {0, kMiB}});
  cluster.run_for(1s);
  fail_writes();
  disk.stop_workloads();
  cluster.run_for(1s);
  disk.get_client().close();
  {
    const Workload workload(cluster.get_client_environment().process, destination,
                            {.write_share = 0.5, .range = {0, kMiB}});
    cluster.run_for(3s);
    host.restart();
    cluster.run_for(7s);
  }
  EXPECT_TRUE(destination.execute_request(RequestType::kRead, {0, kMiB}, 5s));
  // The read may overtake a write that waits for an overlapping one.
  EXPECT_TRUE(cluster.wait_until([&] { return destination.is_idle(); }, 1s));
}

// The second process finds a session counter on the servers that its state file lacks.
TEST_P(UnwritableState, LimitedDiskServesAfterTwoRestartsWithoutAManager) {
  SimDisk& disk = cluster.add_disk({.limit = 400});
  disk.start_workload({.rate = 50, .write_share = 0.5});
  cluster.run_for(2s);
  fail_writes();
  crash_managers(cluster);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    host.restart();
    cluster.record_failover("host-0 restarts");
    cluster.run_for(12s);
  }
  EXPECT_GE(measure_rate(cluster, disk, 2s), 49);
}

/// Returns the rate after a restart of an agent that could not save a limit of 200.
double measure_rate_with_unsaved_limit(bool restarts_servers) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.name = "vm", .limit = 1000});
  cluster.run_for(2s);
  HostNode& host = cluster.get_host(0);
  host.state_file.is_unwritable = true;
  host.state_file.failed_save_effect_probability = 0;
  EXPECT_EQ(cluster.call_api("PUT", "/v1/disks/vm/policy", {{"limit", 200}}).status, 200);
  cluster.run_for(5s);
  crash_managers(cluster);
  host.crash();
  if (restarts_servers) {
    for (ServerNode* server : cluster.get_servers()) {
      server->restart();
    }
  }
  host.start();
  disk.start_workload(kSectorFlood);
  cluster.run_for(10s);
  return measure_rate(cluster, disk, 5s);
}

TEST(UnsavedLimit, HoldsAfterARestartWithoutAManager) {
  EXPECT_THAT(measure_rate_with_unsaved_limit(/*restarts_servers=*/false),
              testing::AllOf(testing::Le(200), testing::Ge(195)));
}

TEST(UnsavedLimit, HoldsAfterARestartOfAllServersWithoutAManager) {
  const double rate = measure_rate_with_unsaved_limit(/*restarts_servers=*/true);
  EXPECT_THAT(rate, testing::AllOf(testing::Le(1000), testing::Ge(195)));
  expect_unless_open_bug("AGENT-4", rate, testing::Le(200));
}

/// Returns the number of events for a miss without a manager, which precedes the agent's restart.
size_t count_events_of_earlier_miss(bool is_state_unwritable) {
  SimCluster cluster;
  cluster.add_disk({.reservation = 1000})
      .start_workload({.rate = 800, .queue_depth = 64, .write_share = 1});
  cluster.run_for(3s);
  cluster.get_host(0).state_file.is_unwritable = is_state_unwritable;
  crash_managers(cluster);
  pause_node(cluster, cluster.get_server(1), 400ms);
  EXPECT_TRUE(cluster.stop_workloads());
  cluster.run_for(8s);
  cluster.get_host(0).restart();
  cluster.get_manager(0).start();
  cluster.run_for(8s);
  return call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet").at("items").size();
}

TEST(UnsavedMiss, IsReportedAfterARestart) {
  EXPECT_GT(count_events_of_earlier_miss(/*is_state_unwritable=*/false), 0);
  expect_unless_open_bug("AGENT-4", count_events_of_earlier_miss(/*is_state_unwritable=*/true),
                         testing::Gt(0U));
}

TEST(SparseDeviceFile, StatusListsTheWarningOfAServerThatServes) {
  SimCluster cluster({.server = {.device_model = DeviceModelConfig{.units_per_second = 2000},
                                 .device_warning = "it is sparse"}});
  const nlohmann::json status = cluster.call_api("GET", "/v1/status").body;
  EXPECT_EQ(status["ready"], true);
  EXPECT_THAT(status["problems"].dump(), testing::HasSubstr("server-0: it is sparse"));
}

}  // namespace
}  // namespace flowdisk::sim
