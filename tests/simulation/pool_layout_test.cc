// More groups for a pool that grows, and weights for drives of unequal size.
#include <gmock/gmock.h>

#include "placement/group_sets.h"
#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

uint64_t count_stored_bytes(SimCluster& cluster, GroupSet set) {
  uint64_t byte_count = 0;
  for (const ServerNode* server : cluster.get_servers()) {
    for (const GroupId group : set.list_groups()) {
      byte_count += server->get_role().get_store()->get_group_bytes(group);
    }
  }
  return byte_count;
}

void replace_device(SimCluster& cluster, ServerId index, uint64_t device_bytes) {
  ServerNode& server = cluster.get_server(index);
  server.crash();
  server.device.wipe();
  server.device.set_size(device_bytes);
  server.start();
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.wait_until_replicated());
}

double get_used_share(SimCluster& cluster, ServerId server) {
  return cluster.get_server(server).get_role().get_store()->get_space_usage().get_used_share();
}

double get_capacity_iops(SimCluster& cluster) {
  return cluster.call_api("GET", "/v1/status").body["capacity_iops"];
}

TEST(GroupSets, ALargerCountServesNewDisksAndMovesNoData) {
  SimCluster cluster({.layout = {.group_count = 8}});
  SimDisk& old_disk = cluster.add_disk({.size_bytes = 2 * kMiB, .reservation = 300});
  ASSERT_TRUE(old_disk.write_range({0, old_disk.get_size()}));
  old_disk.start_workload({.rate = 200, .alignment = kSectorBytes});
  const pb::ClusterMap before = cluster.get_map();

  cluster.get_manager(0).config.layout.group_count = 24;
  cluster.get_manager(0).restart();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_map().groups_size() == 32; }));
  // Neither the host nor the servers have the new map yet.
  SimDisk& new_disk = cluster.add_disk({.host = 1, .size_bytes = 4 * kMiB});
  new_disk.start_workload({.rate = 5, .write_share = 0, .trim_share = 1, .sizes = {{kMiB}}});
  cluster.run_for(3s);
  new_disk.stop_workloads();
  ASSERT_TRUE(new_disk.write_range({0, new_disk.get_size()}));
  EXPECT_EQ(count_stored_bytes(cluster, {0, 8}), 2 * old_disk.get_size());
  EXPECT_EQ(count_stored_bytes(cluster, {8, 24}), 2 * new_disk.get_size());
  for (int group = 0; group < before.groups_size(); ++group) {
    EXPECT_EQ(cluster.get_map().groups(group).epoch(), before.groups(group).epoch());
  }

  cluster.get_server(0).crash();
  cluster.record_failover("a server crashes");
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.wait_until_replicated());
  ASSERT_TRUE(cluster.attach_disk(new_disk, 0));
  EXPECT_TRUE(new_disk.read_range({0, new_disk.get_size()}));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(ServerWeights, DrivesOfUnequalSizeFillEvenly) {
  SimCluster cluster({.device_bytes = 64 * kMiB});
  const double equal_iops = get_capacity_iops(cluster);
  replace_device(cluster, 2, 112 * kMiB);
  replace_device(cluster, 3, 112 * kMiB);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.wait_until_replicated());
  SimDisk& disk = cluster.add_disk({.size_bytes = 24 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  for (const ServerId server : {1, 2, 3}) {
    EXPECT_NEAR(get_used_share(cluster, server) / get_used_share(cluster, 0), 1, 0.1);
  }
  // The larger drives are no faster, and saturate first.
  const double mean_share = 24.0 / count_memberships(cluster.get_map(), 3);
  EXPECT_NEAR(get_capacity_iops(cluster) / equal_iops, mean_share, 0.05);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(ServerWeights, EnlargedDevicesHoldMoreThanThePoolDidBefore) {
  SimCluster cluster({.device_bytes = 24 * kMiB});
  SimDisk& disk = cluster.add_disk({.size_bytes = 56 * kMiB});
  ASSERT_TRUE(disk.write_range({0, 8 * kMiB}));
  disk.start_workload({.rate = 100, .range = {0, 8 * kMiB}});
  for (ServerNode* server : cluster.get_servers()) {
    server->terminate();
    ASSERT_TRUE(cluster.wait_until([&] { return !server->is_running(); }));
    server->device.set_size(72 * kMiB);
    server->start();
    ASSERT_TRUE(cluster.wait_until([&] { return server->is_serving(); }));
    ASSERT_TRUE(cluster.wait_until_replicated());
  }
  cluster.run_for(6s);
  EXPECT_TRUE(disk.write_range({8 * kMiB, 48 * kMiB}));
  for (ServerNode* server : cluster.get_servers()) {
    server->restart(CrashKind::kPowerLoss);
  }
  cluster.record_failover("the pool loses power");
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(ServerWeights, WithoutAManagerASmallServerMovesGroupsAwayItself) {
  SimCluster cluster({.server = {.device_model = DeviceModelConfig{.units_per_second = 200}}});
  SimDisk& disk = cluster.add_disk({.size_bytes = 128 * kMiB});
  cluster.get_manager(0).crash();
  replace_device(cluster, 0, 64 * kMiB);
  EXPECT_EQ(count_memberships(cluster.get_map(), 0), 24);
  EXPECT_TRUE(disk.write_range({0, disk.get_size()}));
  replace_device(cluster, 0, cluster.get_options().device_bytes);
  EXPECT_EQ(count_memberships(cluster.get_map(), 0), 24);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(ServerWeights, OneLargeDriveGetsMoreGroupsOnceTheSpaceIsNeededAndTheReservationsFit) {
  SimCluster cluster({.server_count = 6, .device_bytes = 32 * kMiB});
  replace_device(cluster, 0, 64 * kMiB);
  const auto count_groups_later = [&] {
    cluster.run_for(11s);
    return count_memberships(cluster.get_map(), 0);
  };
  EXPECT_EQ(count_groups_later(), 16);

  const auto reservation = static_cast<uint64_t>(0.7 * get_capacity_iops(cluster));
  const uint64_t capacity_bytes =
      cluster.get_server(1).get_role().get_store()->get_space_usage().capacity_bytes;
  SimDisk& disk = cluster.add_disk(
      {.size_bytes = 3 * capacity_bytes / 2 / kMiB * kMiB, .reservation = reservation});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  EXPECT_EQ(count_groups_later(), 16);

  cluster.on_map_change = [&](const pb::ClusterMap&) {
    EXPECT_EQ(summarize_groups(cluster.get_map()).degraded_count, 0);
  };
  ASSERT_EQ(cluster.call_api("PUT", "/v1/disks/disk-0/policy", {{"reservation", 0}}).status, 200);
  EXPECT_GE(count_groups_later(), 26);
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
