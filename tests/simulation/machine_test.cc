// Pools with several servers on each machine, and no `failure_domain`.
#include <gmock/gmock.h>

#include "placement/group_reconciler.h"
#include "placement/machines.h"
#include "placement/map_transitions.h"
#include "protocol/metadata_keys.h"
#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

SimDisk& add_busy_disk(SimCluster& cluster) {
  SimDisk& disk = cluster.add_disk({.size_bytes = 4 * kMiB, .reservation = 300});
  EXPECT_TRUE(disk.write_range({0, disk.get_size()}));
  disk.start_workload({.rate = 150, .alignment = kSectorBytes});
  return disk;
}

void crash_first_machine(SimCluster& cluster) {
  cluster.get_server(0).crash(CrashKind::kPowerLoss);
  cluster.get_server(1).crash(CrashKind::kPowerLoss);
  cluster.record_failover("machine-0 loses power");
}

nlohmann::json get_status(SimCluster& cluster) {
  return cluster.call_api("GET", "/v1/status").body;
}

TEST(Machines, LossOfOneKeepsAllDataAvailableAndStatusReportsTheSharedCopies) {
  SimCluster cluster({.server_count = 4, .servers_per_machine = 2});
  EXPECT_EQ(get_status(cluster)["colocated_groups"], 0);
  add_busy_disk(cluster);
  crash_first_machine(cluster);
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.wait_until([&] { return get_status(cluster)["colocated_groups"] == 48; }));
  EXPECT_THAT(get_status(cluster)["problems"],
              Contains("groups with both copies on one machine or in one failure domain: 48"));
  EXPECT_THAT(cluster.call_api("GET", "/metrics").body.get<std::string>(),
              HasSubstr("flowdisk_colocated_groups 48"));

  cluster.get_server(0).start();
  cluster.get_server(1).start();
  EXPECT_TRUE(cluster.wait_until([&] { return get_status(cluster)["health"] == "ok"; }));
  EXPECT_EQ(count_colocated_groups(cluster.get_map()), 0);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(Machines, CopiesThatAnEarlierReleasePlacedTogetherMoveApartUnderLoad) {
  SimCluster cluster({.server_count = 6, .servers_per_machine = 2});
  cluster.get_manager(0).crash();
  pb::ClusterMap map = advance_epoch(cluster.get_map());
  for (pb::Group& group : *map.mutable_groups()) {
    group.set_home_servers(1, group.home_servers(0) ^ 1);
  }
  reconcile_groups(cluster.get_map(), map);
  ASSERT_TRUE(cluster.get_metadata().commit_now(
      {.mutations = {{std::string(kMapKey), map.SerializeAsString()}}}));
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.get_manager(0).start();
  add_busy_disk(cluster);
  EXPECT_EQ(get_status(cluster)["health"], "degraded");
  EXPECT_EQ(get_status(cluster)["colocated_groups"], 48);

  cluster.on_map_change = [&](const pb::ClusterMap&) {
    EXPECT_EQ(summarize_groups(cluster.get_map()).degraded_count, 0);
  };
  ASSERT_TRUE(cluster.wait_until([&] { return get_status(cluster)["health"] == "ok"; }));
  cluster.on_map_change = nullptr;
  crash_first_machine(cluster);
  cluster.run_for(12s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
