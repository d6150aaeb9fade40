// Live migration: the disk is exported on two hosts, and ownership follows the requests.
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;
using testing::IsEmpty;

/// A small range, so that the two clients read each other's writes.
const WorkloadOptions kGuestWorkload{.write_share = 0.5, .range = {0, kMiB}};

/// The parameter is the seed.
class Migration : public testing::TestWithParam<int> {
 protected:
  Migration() {
    disk.start_workload(kGuestWorkload);
    cluster.run_for(6s);
    destination.emplace(cluster.get_client_environment(), disk.get_history(),
                        start_migration(cluster, "vm", 1), 0);
    cluster.run_for(1s);
  }

  void start_destination() {
    destination_workload.emplace(cluster.get_client_environment().process, *destination,
                                 kGuestWorkload);
  }

  /// Like QEMU, drains the source before it starts the destination.
  void switch_to_destination() {
    EXPECT_TRUE(cluster.stop_workloads());
    start_destination();
  }

  void TearDown() override {
    destination_workload.reset();
    EXPECT_TRUE(cluster.wait_until([&] { return destination->is_idle(); }));
    EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  }

  SimCluster cluster{{.seed = static_cast<uint64_t>(GetParam()), .manager_count = 2}};
  SimDisk& disk = cluster.add_disk({.name = "vm", .limit = 500});
  std::optional<DiskClient> destination;
  std::optional<Workload> destination_workload;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Migration, testing::Range(1, 4));

TEST_P(Migration, MovesOwnershipWithAShortStall) {
  EXPECT_TRUE(destination->execute_request(RequestType::kRead, {0, kSectorBytes}));
  cluster.run_for(1s);
  switch_to_destination();
  cluster.run_for(1s);
  disk.get_client().close();
  call_api_checked(cluster, "POST", "/v1/disks/vm/detach", {{"host", "host-0"}});
  EXPECT_GE(measure_rate(cluster, disk, 6s), 0.99 * 500);
  EXPECT_LT(cluster.get_longest_stall(), 0.3);
}

TEST_P(Migration, AbortLeavesTheSourceRunning) {
  EXPECT_TRUE(destination->execute_request(RequestType::kRead, {0, kSectorBytes}));
  destination->close();
  call_api_checked(cluster, "POST", "/v1/disks/vm/detach", {{"host", "host-1"}});
  EXPECT_GE(measure_rate(cluster, disk, 6s), 0.95 * 500);
}

TEST_P(Migration, ReaderAndWriterTakeTurnsAndStayLinearizable) {
  const WorkloadOptions reads{.write_share = 0, .range = kGuestWorkload.range};
  destination_workload.emplace(cluster.get_client_environment().process, *destination, reads);
  cluster.run_for(8s);
  disk.stop_workloads();
  EXPECT_TRUE(cluster.wait_until([&] { return disk.get_client().is_idle(); }));
  disk.start_workload(reads);
  start_destination();
  cluster.run_for(8s);
  EXPECT_TRUE(destination->execute_request(RequestType::kWrite, {0, kSectorBytes}, 1s));
  EXPECT_TRUE(disk.get_client().execute_request(RequestType::kRead, {0, kSectorBytes}, 1s));
}

TEST_P(Migration, SurvivesALeaderCrashAtTheSwitch) {
  switch_to_destination();
  cluster.run_for(2ms * (GetParam() - 1));
  cluster.find_leader()->crash();
  cluster.run_for(15s);
}

TEST_P(Migration, SurvivesASourcePowerLossAtTheSwitch) {
  switch_to_destination();
  cluster.get_host(0).crash(CrashKind::kPowerLoss);
  cluster.run_for(15s);
}

TEST_P(Migration, SurvivesRestartsOfBothAgentsAtTheSwitch) {
  switch_to_destination();
  cluster.run_for(2ms * (GetParam() - 1));
  cluster.get_host(0).restart();
  cluster.get_host(1).restart();
  cluster.run_for(10s);
}

}  // namespace
}  // namespace flowdisk::sim
