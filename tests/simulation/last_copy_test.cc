// A group whose last full copy never returns.
#include <gmock/gmock.h>

#include "placement/merge.h"
#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

int abandon_server(SimCluster& cluster, ServerId server, bool accepts_data_loss = false) {
  return cluster
      .call_api("POST", fmt::format("/v1/servers/server-{}/abandon", server),
                {{"accept_data_loss", accepts_data_loss}})
      .status;
}

TEST(LastCopy, AbandoningTheSourceOfARebuildEndsItsDisputesAndLosesNoAcknowledgedWrite) {
  SingleGroupCluster cluster;
  SimDisk& other_disk = cluster.add_disk({.host = 1, .size_bytes = kMiB});
  ASSERT_TRUE(other_disk.write_range({0, kMiB}));
  cluster.block_backfill(2);
  cluster.leave_write_in_doubt(1);
  cluster.crash_and_evict(1);
  cluster.move_disk();
  ASSERT_TRUE(cluster.disk.read_range({kUnitBytes, kUnitBytes}));
  ASSERT_TRUE(other_disk.write_range({0, kMiB / 2}));
  EXPECT_EQ(abandon_server(cluster, 0), 409);
  cluster.crash_and_evict(0);
  EXPECT_EQ(abandon_server(cluster, 0), 409);
  cluster.get_server(1).start();
  cluster.get_server(2).frame_filter = nullptr;
  ASSERT_TRUE(other_disk.read_range({0, kMiB}));
  ASSERT_FALSE(cluster.read_block());

  ASSERT_EQ(abandon_server(cluster, 0), 409);
  ASSERT_FALSE(cluster.read_block());
  ASSERT_EQ(abandon_server(cluster, 0, true), 200);
  EXPECT_TRUE(other_disk.read_range({0, kMiB}));
  EXPECT_TRUE(cluster.read_block());
  expect_intact_copies(cluster);
}

TEST(LastCopy, AbandoningBothMembersNeedsConsentAndRestoresService) {
  SingleGroupCluster cluster;
  cluster.get_server(0).crash();
  cluster.crash_and_evict(1);
  cluster.wait_until_up(0, false);
  ASSERT_EQ(abandon_server(cluster, 0), 409);
  ASSERT_EQ(abandon_server(cluster, 1), 409);
  ASSERT_FALSE(cluster.write_block());

  ASSERT_EQ(abandon_server(cluster, 0, true), 200);
  ASSERT_EQ(abandon_server(cluster, 1), 409);
  ASSERT_EQ(abandon_server(cluster, 1, true), 200);
  EXPECT_TRUE(cluster.write_block());
  expect_intact_copies(cluster);
}

TEST(LastCopy, AZeroingAfterAnAbandonmentDoesNotSkipAFormerHole) {
  SimCluster cluster({.layout = {.group_count = 1}});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  const auto zero_disk = [&] {
    return disk.get_client().execute_request(check::RequestType::kZero, {0, kMiB});
  };
  ASSERT_TRUE(disk.write_range({0, kMiB}));
  cluster.run_for(2s);
  SingleGroupCluster::delay_messages(cluster.get_server(2), [](const Message& message) {
    return message.peer.sync_reply().has_end();
  });
  cluster.get_server(1).crash();
  ASSERT_TRUE(zero_disk());
  cluster.get_server(0).crash();
  cluster.get_server(2).crash();
  cluster.run_for(3s);
  cluster.get_server(1).start();
  for (const ServerId server : {0, 2}) {
    ASSERT_EQ(abandon_server(cluster, server, true), 200);
  }
  ASSERT_TRUE(cluster.wait_until_replicated());
  const auto get_stored_bytes = [&] {
    return cluster.get_server(1).get_role().get_store()->get_group_bytes(0);
  };
  ASSERT_EQ(get_stored_bytes(), kMiB);

  ASSERT_TRUE(zero_disk());
  EXPECT_EQ(get_stored_bytes(), 0);
}

TEST(LastCopy, AnImageFromBeforeAnAcceptedLossDoesNotReplaceZeros) {
  SimCluster cluster({.layout = {.group_count = 1}});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range({0, kMiB}));
  cluster.run_for(2s);
  ASSERT_TRUE(disk.write_range({0, kUnitBytes}));
  ServerNode& server = cluster.get_server(1);
  const DeviceImage image = server.device.get_durable_image();
  cluster.get_server(0).crash();
  server.crash();
  server.device.wipe();
  server.start();
  cluster.run_for(8s);
  ASSERT_EQ(abandon_server(cluster, 0, true), 200);
  ASSERT_TRUE(cluster.wait_until_replicated());
  ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kZero, {0, kMiB}));

  server.crash();
  server.device.restore_image(image);
  server.start();
  cluster.run_for(20s);
  ASSERT_TRUE(cluster.is_fully_replicated());
  ASSERT_NE(find_member(cluster.get_map().groups(0), 1), nullptr);
  for (const pb::Member& member : cluster.get_map().groups(0).members()) {
    EXPECT_EQ(cluster.get_server(member.server()).get_role().get_store()->get_group_bytes(0), 0);
  }
}

void check_merge_after_accepted_loss(bool zeroes_disk, bool restarts_old_server) {
  SimCluster cluster({.server_count = 5, .layout = {.group_count = 1}});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range({0, kMiB}));
  ASSERT_EQ(cluster.call_api("POST", "/v1/servers/server-1/drain").status, 200);
  cluster.run_for(5s);
  const auto list_copies = [&] { return list_merged_servers(cluster.get_map().groups(0)); };
  const std::vector<ServerId> lost_servers = list_copies();
  ServerNode& old_server = cluster.get_server(1);
  old_server.crash();
  for (const ServerId server : lost_servers) {
    cluster.get_server(server).crash();
  }
  cluster.run_for(8s);
  for (const ServerId server : lost_servers) {
    ASSERT_EQ(abandon_server(cluster, server, true), 200);
  }
  ASSERT_TRUE(cluster.wait_until_replicated());
  SingleGroupCluster::delay_messages(
      old_server, [](const Message& message) { return message.peer.sync_reply().has_end(); });
  old_server.start();
  ASSERT_TRUE(cluster.wait_until([&] { return old_server.is_serving(); }));
  cluster.run_for(1s);
  // A server of an earlier release keeps its old copy.
  EXPECT_TRUE(cluster.get_map().groups(0).needs_tombstones());
  if (zeroes_disk) {
    ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kZero, {0, kMiB}));
  }

  const std::vector<ServerId> members = list_copies();
  cluster.get_server(members[0]).crash();
  ASSERT_TRUE(disk.write_range({0, kUnitBytes}));
  cluster.get_server(members[1]).crash();
  if (restarts_old_server) {
    old_server.restart();
  }
  cluster.get_server(members[0]).start();
  // The history's check does not excuse the zeros that the loss has left.
  ASSERT_TRUE(disk.read_range({0, zeroes_disk ? kMiB : kUnitBytes}));
  EXPECT_EQ(old_server.get_role().get_store()->get_group_bytes(0), kUnitBytes);
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
}

TEST(LastCopy, AMergeWithACopyFromBeforeAnAcceptedLossDoesNotReplaceZeros) {
  check_merge_after_accepted_loss(/*zeroes_disk=*/true, /*restarts_old_server=*/false);
}

TEST(LastCopy, AMergeWithACopyFromBeforeAnAcceptedLossDoesNotFillHoles) {
  check_merge_after_accepted_loss(/*zeroes_disk=*/false, /*restarts_old_server=*/false);
}

TEST(LastCopy, ARestartDropsNoWriteFromAfterAnAcceptedLoss) {
  check_merge_after_accepted_loss(/*zeroes_disk=*/false, /*restarts_old_server=*/true);
}

/// The parameter tells whether the lost servers run again, with empty devices.
class LossOfEveryUpServer : public testing::TestWithParam<bool> {};

TEST_P(LossOfEveryUpServer, EndsWithTheirAbandonment) {
  SimCluster cluster({.server_count = 3, .layout = {.group_count = 6}});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range({0, kMiB}));
  for (const ServerId server : {1, 2}) {
    SingleGroupCluster::delay_messages(cluster.get_server(server), [](const Message& message) {
      return message.peer.sync_reply().has_end();
    });
  }
  cluster.get_server(0).crash();
  cluster.run_for(12s);
  EXPECT_EQ(abandon_server(cluster, 1, true), 409);
  for (const ServerId server : {1, 2}) {
    cluster.get_server(server).crash();
    cluster.get_server(server).frame_filter = nullptr;
    cluster.get_server(server).device.wipe();
    if (GetParam()) {
      cluster.get_server(server).start();
    }
  }
  cluster.get_server(0).start();
  cluster.add_server();
  cluster.run_for(10s);

  EXPECT_EQ(abandon_server(cluster, 1), 409);
  ASSERT_EQ(abandon_server(cluster, 1, true), 200);
  ASSERT_TRUE(cluster.wait_until([&] { return abandon_server(cluster, 2, true) == 200; }));
  EXPECT_TRUE(cluster.wait_until_replicated());
  EXPECT_TRUE(disk.write_range({0, kMiB}));
}

INSTANTIATE_TEST_SUITE_P(, LossOfEveryUpServer, testing::Bool());

TEST(LastCopy, TwoLostServersWithPartsOfEachOthersGroupsCanBeAbandoned) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.size_bytes = 3 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  for (const ServerId server : {1, 2}) {
    SingleGroupCluster::delay_messages(cluster.get_server(server), [](const Message& message) {
      return message.peer.sync_reply().has_end();
    });
  }
  for (const ServerId server : {0, 1, 2}) {
    cluster.get_server(server).crash();
    ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_map().servers(server).is_up(); }));
  }
  cluster.get_server(0).start();
  cluster.run_for(10s);

  for (const ServerId server : {1, 2}) {
    EXPECT_EQ(abandon_server(cluster, server), 409);
    ASSERT_EQ(abandon_server(cluster, server, true), 200);
  }
  EXPECT_TRUE(cluster.wait_until_replicated());
  EXPECT_TRUE(disk.write_range({0, disk.get_size()}));
  expect_intact_copies(cluster);
}

}  // namespace
}  // namespace flowdisk::sim
