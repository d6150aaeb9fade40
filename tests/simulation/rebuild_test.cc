// Rebuild, catch-up, replaced devices and planned moves.
#include <gmock/gmock.h>

#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

SimDisk& add_filled_disk(SimCluster& cluster, uint64_t size_bytes = 6 * kMiB) {
  SimDisk& disk = cluster.add_disk({.size_bytes = size_bytes});
  EXPECT_TRUE(disk.write_range({0, size_bytes}));
  return disk;
}

bool wait_for_eviction(SimCluster& cluster, ServerId server) {
  return cluster.get_simulation().run_until(
      [&] { return !cluster.get_map().servers(server).is_up(); });
}

/// Waits until `server` is a complete member of all its home groups.
bool wait_for_return(SimCluster& cluster, ServerId server) {
  return cluster.wait_until(
      [&] {
        return cluster.get_map().servers(server).is_up() &&
               cluster.get_server(server).is_serving() && cluster.is_fully_replicated();
      },
      120s);
}

TEST(Rebuild, CatchUpCopiesOnlyWhatTheServerMissed) {
  SimCluster cluster({.server_count = 3});
  SimDisk& disk = add_filled_disk(cluster, 48 * kMiB);
  ServerNode& server = cluster.get_server(1);
  cluster.get_network().block_both_ways({"server-1"});
  server.crash();
  ASSERT_TRUE(disk.write_range({0, 16 * kUnitBytes}));
  ASSERT_TRUE(cluster.wait_until_replicated());

  const uint64_t sent_bytes = cluster.get_network().get_sent_bytes();
  cluster.get_network().heal_all();
  server.start();
  ASSERT_TRUE(wait_for_return(cluster, 1));
  const uint64_t catch_up_bytes = cluster.get_network().get_sent_bytes() - sent_bytes;
  fmt::print("the catch-up of a server with 32 MiB sent {} bytes\n", catch_up_bytes);
  EXPECT_LT(catch_up_bytes, kMiB);

  cluster.get_server(0).crash();
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));
  expect_intact_copies(cluster);
}

TEST(Rebuild, AServerWithAnOldImageCatchesUpBeforeItServesReads) {
  for (const Duration image_age : {0s, 60s}) {
    SimCluster cluster({.server_count = 3});
    SimDisk& disk = add_filled_disk(cluster, 3 * kMiB);
    ServerNode& server = cluster.get_server(1);
    DeviceImage image = server.device.get_durable_image();
    ASSERT_TRUE(disk.write_range({0, 2 * kMiB}));
    ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kTrim, {2 * kMiB, kMiB}));
    cluster.run_for(image_age);

    server.crash();
    server.device.restore_image(std::move(image));
    server.start();
    disk.start_workload({.write_share = 0});
    ASSERT_TRUE(wait_for_return(cluster, 1));
    EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
    expect_intact_copies(cluster);
  }
}

TEST(Rebuild, AnOldImageOfTheLastCopyIsNeverServed) {
  SimCluster cluster({.server_count = 3});
  SimDisk& disk = add_filled_disk(cluster, 3 * kMiB);
  DeviceImage image = cluster.get_server(1).device.get_durable_image();
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  cluster.run_for(120s);

  cluster.get_server(0).crash();
  cluster.get_server(1).crash();
  cluster.record_failover("two servers crash", 15s);
  cluster.get_server(1).device.restore_image(std::move(image));
  cluster.get_server(1).start();
  disk.start_workload({.rate = 200, .queue_depth = 128, .write_share = 0});
  cluster.run_for(15s);
  cluster.get_server(0).start();
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
  expect_intact_copies(cluster);
}

TEST(Rebuild, PeersRevealARollbackThatIsTooRecentForTheMap) {
  SingleGroupCluster cluster;
  DeviceImage image = cluster.get_server(1).device.get_durable_image();
  ASSERT_TRUE(cluster.write_block());
  cluster.run_for(300ms);
  cluster.get_server(0).crash(CrashKind::kPowerLoss);
  cluster.get_server(1).crash();
  cluster.get_server(1).device.restore_image(std::move(image));
  for (const char* peer : {"server-2", "server-3"}) {
    cluster.get_network().block_both_ways({peer, SimMetadata::kMachine});
  }
  cluster.get_server(1).start();
  cluster.wait_until_up(0, false);
  EXPECT_FALSE(cluster.read_block());
  EXPECT_THAT(cluster.heal_and_list_violations(), testing::IsEmpty());
}

TEST(Rebuild, KeepsWritesThatCrossTheCopyPositionOfAnInterruptedRebuild) {
  SimCluster cluster({.server_count = 3, .layout = {.group_count = 3}});
  SimDisk& disk = add_filled_disk(cluster, 12 * kMiB);
  disk.start_workload({.rate = 200,
                       .write_share = 0.8,
                       .trim_share = 0.1,
                       .sizes = {{1536}, {24 * kKiB}},
                       .alignment = kSectorBytes});
  cluster.get_server(1).crash();
  ASSERT_TRUE(wait_for_eviction(cluster, 1));
  cluster.run_for(150ms);
  ASSERT_FALSE(cluster.is_fully_replicated());
  cluster.get_server(2).restart(CrashKind::kPowerLoss);
  ASSERT_TRUE(wait_for_return(cluster, 2));
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());

  cluster.get_server(0).crash();
  cluster.get_server(1).device.wipe();
  cluster.get_server(1).start();
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));
  expect_intact_copies(cluster);
}

TEST(Rebuild, MergesTheFormerMemberWithItsSuccessorWhenTheSourceFails) {
  SimCluster cluster;
  SimDisk& disk = add_filled_disk(cluster, 48 * kMiB);
  disk.start_workload({.rate = 1000, .write_share = 0.7, .trim_share = 0.1});
  cluster.run_for(1s);
  cluster.get_server(1).crash();
  ASSERT_TRUE(wait_for_eviction(cluster, 1));
  cluster.run_for(100ms);
  cluster.get_server(0).crash(CrashKind::kPowerLoss);
  cluster.record_failover("the source of the rebuild fails", 5s);
  cluster.run_for(5s);
  ASSERT_GT(summarize_groups(cluster.get_map()).unavailable_count, 0);

  cluster.get_server(1).start();
  ASSERT_TRUE(wait_for_return(cluster, 1));
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
  expect_intact_copies(cluster);
}

TEST(Rebuild, LeavesRoomForSequencedWritesInAFullPool) {
  ClusterOptions options{.server_count = 3, .device_bytes = 32 * kMiB};
  options.server.has_rebuild_reserve = false;
  SimCluster cluster(options);
  SimDisk& disk = cluster.add_disk({.size_bytes = 96 * kMiB});
  ASSERT_FALSE(disk.write_range({0, disk.get_size()}));
  cluster.get_server(1).crash();
  ASSERT_TRUE(wait_for_eviction(cluster, 1));
  ASSERT_EQ(cluster.call_api("POST", "/v1/servers/server-1/drain").status, 409);
  ASSERT_EQ(
      cluster.call_api("POST", "/v1/servers/server-1/drain", {{"allow_overcommit", true}}).status,
      200);
  cluster.run_for(10s);
  for (const ServerId server : {0, 2}) {
    EXPECT_TRUE(cluster.get_server(server).get_role().get_store()->can_accept(ExtentKind::kData));
  }
  ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kTrim, {8 * kMiB, 88 * kMiB}));
  expect_intact_copies(cluster);
}

TEST(SlowRebuild, LosesNothingWhenEveryServerIsWipedInTurn) {
  StormCluster cluster({}, 500);
  add_filled_disk(cluster, 3 * kMiB);
  for (ServerId index = 0; index < cluster.get_servers().size(); ++index) {
    ServerNode& server = cluster.get_server(index);
    server.crash();
    cluster.record_failover(server.get_name() + " is wiped");
    server.device.wipe();
    cluster.run_for(index * 500ms);
    server.start();
    ASSERT_TRUE(wait_for_return(cluster, index));
  }
  cluster.expect_promises_held(2500ms);
}

TEST(SlowRebuild, KeepsReservationsThroughoutALongRebuildAndTheFailback) {
  StormCluster cluster({}, 500);
  add_filled_disk(cluster, 24 * kMiB);
  cluster.get_server(1).crash();
  cluster.record_failover("server-1 crashes");
  cluster.run_for(16s);
  ASSERT_FALSE(cluster.is_fully_replicated());
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.get_server(1).start();
  ASSERT_TRUE(wait_for_return(cluster, 1));
  cluster.expect_promises_held(2500ms);
}

TEST(SlowRebuild, WaitsWhileTwoServersAreDownAndContinuesWhenTheyReturn) {
  StormCluster cluster;
  cluster.get_server(0).crash(CrashKind::kPowerLoss);
  cluster.get_server(1).crash(CrashKind::kPowerLoss);
  cluster.record_failover("two servers lose power", 30s);
  cluster.run_for(30s);
  ASSERT_GT(summarize_groups(cluster.get_map()).unavailable_count, 0);
  cluster.get_server(0).start();
  cluster.get_server(1).start();
  cluster.run_for(17s);
  cluster.expect_promises_held(10s);
}

TEST(SlowRebuild, SurvivesAPowerLossOfEveryMachine) {
  StormCluster cluster;
  for (const auto& node : cluster.get_nodes()) {
    node->crash(CrashKind::kPowerLoss);
  }
  cluster.record_failover("every machine loses power");
  for (const auto& node : cluster.get_nodes()) {
    node->start();
  }
  cluster.run_for(17s);
  cluster.expect_promises_held(10s);
}

TEST(SlowRebuild, AddsDrainsAndRemovesServersWithoutReducingRedundancy) {
  StormCluster cluster;
  cluster.on_map_change = [&](const pb::ClusterMap&) {
    EXPECT_EQ(summarize_groups(cluster.get_map()).degraded_count, 0);
  };
  cluster.add_server();
  ASSERT_TRUE(wait_for_return(cluster, 4));
  EXPECT_NEAR(count_memberships(cluster.get_map(), 4), 2.0 * cluster.get_map().groups_size() / 5,
              1);

  ASSERT_EQ(cluster.call_api("POST", "/v1/servers/server-0/drain").status, 200);
  ASSERT_TRUE(cluster.wait_until([&] { return count_memberships(cluster.get_map(), 0) == 0; }));
  ASSERT_EQ(cluster.call_api("DELETE", "/v1/servers/server-0").status, 200);
  cluster.get_server(0).crash(CrashKind::kPowerLoss);
  cluster.run_for(6s);
  cluster.expect_promises_held(1s);
}

}  // namespace
}  // namespace flowdisk::sim
