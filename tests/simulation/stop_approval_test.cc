// What status approves, and drains and restarts beside a failed server.
#include <gmock/gmock.h>

#include "placement/machines.h"
#include "simulation/host_support.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

void crash_and_rebuild(SimCluster& cluster, const std::vector<size_t>& servers) {
  for (const size_t server : servers) {
    cluster.get_server(server).crash();
  }
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.wait_until_replicated());
}

TEST(StopApproval, WaitsUntilAReturnedMachineHasACopyOfEveryGroup) {
  SimCluster cluster({.server_count = 6, .servers_per_machine = 3});
  SimDisk& disk = cluster.add_disk({.size_bytes = 64 * kMiB});
  crash_and_rebuild(cluster, {0, 1, 2});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  for (const size_t server : {0, 1, 2}) {
    cluster.get_server(server).start();
  }
  ASSERT_TRUE(cluster.wait_until([&] {
    const auto status = call_api_checked(cluster, "GET", "/v1/status");
    return status["ready"] == true || status["survives_server_loss"] == true;
  }));
  EXPECT_EQ(count_colocated_groups(cluster.get_map()), 0);
}

TEST(StopApproval, ADrainEndsBesideAFailedServerOrIsRefused) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk();
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  disk.start_workload({.rate = 100});
  crash_and_rebuild(cluster, {3});
  call_api_checked(cluster, "POST", "/v1/servers/server-1/drain");
  EXPECT_TRUE(cluster.wait_until([&] { return count_memberships(cluster.get_map(), 1) == 0; }));
  EXPECT_THAT(cluster.call_api("POST", "/v1/servers/server-0/drain").body.dump(),
              testing::HasSubstr("these are down: server-3"));
  ASSERT_TRUE(cluster.stop_workloads());
  expect_intact_copies(cluster);
}

TEST(StopApproval, ARestartBesideAFailedServerCopiesNoOlderData) {
  SimCluster cluster({.server_count = 5});
  SimDisk& disk = cluster.add_disk();
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  crash_and_rebuild(cluster, {4});
  const auto sum_used_bytes = [&] {
    uint64_t byte_count = 0;
    for (const size_t server : {0, 2, 3}) {
      byte_count += cluster.get_server(server).get_role().get_store()->get_space_usage().used_bytes;
    }
    return byte_count;
  };
  const uint64_t used_bytes = sum_used_bytes();
  cluster.get_server(1).terminate();
  cluster.run_for(8s);
  EXPECT_LT(sum_used_bytes(), used_bytes + 256 * kKiB);
  ASSERT_TRUE(disk.write_range({0, 4 * kMiB}));
  cluster.get_server(1).start();
  expect_intact_copies(cluster);
}

}  // namespace
}  // namespace flowdisk::sim
