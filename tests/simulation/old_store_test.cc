// A server that release 0.2.0 has stopped starts after the removal of another server. That release
// recorded no accepted loss, so the removal is the only trace of one.
#include <gmock/gmock.h>

#include "placement/map_transitions.h"
#include "placement/merge.h"
#include "protocol/metadata_keys.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

const BlockStore& get_store(ServerNode& server) { return *server.get_role().get_store(); }

/// Leaves a label without `saving_incarnation`.
void stop_as_old_release(SimCluster& cluster, ServerNode& server) {
  auto& store = const_cast<BlockStore&>(get_store(server));
  pb::ClusterMap label = parse_cluster_map(store.get_label()).value();
  label.clear_saving_incarnation();
  store.set_label(label.SerializeAsString());
  bool is_durable = false;
  store.wait_until_durable([&] { is_durable = true; });
  ASSERT_TRUE(cluster.wait_until([&] { return is_durable; }));
  ASSERT_EQ(store.get_label(), label.SerializeAsString());
  server.crash();
}

void commit_map(SimCluster& cluster, const pb::ClusterMap& map) {
  ASSERT_TRUE(cluster.get_metadata().commit_now(
      {.mutations = {{std::string(kMapKey), map.SerializeAsString()}}}));
  // Servers poll for it.
  cluster.run_for(3s);
}

void abandon_as_old_release(SimCluster& cluster, const std::vector<ServerId>& servers) {
  pb::ClusterMap map = cluster.get_map();
  for (const ServerId server : servers) {
    map = abandon_server(map, map.servers(static_cast<int>(server)).name(),
                         /*accepts_data_loss=*/true)
              .value();
  }
  for (pb::Group& group : *map.mutable_groups()) {
    group.clear_has_accepted_loss();
    group.clear_accepted_loss_epoch();
    group.clear_needs_tombstones();
  }
  commit_map(cluster, map);
}

/// Server 1 is down since before an accepted loss, and the disk has been zeroed since.
class OldStore : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(disk.write_range({0, kMiB}));
    ASSERT_EQ(cluster.call_api("POST", "/v1/servers/server-1/drain").status, 200);
    cluster.run_for(5s);
    const std::vector<ServerId> lost_servers = list_copies();
    stop_as_old_release(cluster, old_server);
    for (const ServerId server : lost_servers) {
      cluster.get_server(server).crash();
    }
    cluster.run_for(8s);
    abandon_as_old_release(cluster, lost_servers);
    ASSERT_TRUE(cluster.wait_until_replicated());
    // It stores no tombstone, because the loss has left a hole.
    ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kZero, {0, kMiB}));
    cluster.run_for(1s);
    ASSERT_TRUE(disk.write_range({0, kUnitBytes}));
    cluster.run_for(2s);
    members = list_copies();
    // The old server becomes a substitute that copies nothing.
    SingleGroupCluster::delay_messages(
        old_server, [](const Message& message) { return message.peer.sync_reply().has_end(); });
  }

  std::vector<ServerId> list_copies() { return list_merged_servers(cluster.get_map().groups(0)); }

  void start_old_server() {
    old_server.start();
    ASSERT_TRUE(cluster.wait_until([&] { return old_server.is_serving(); }));
  }

  /// Requires that the first member is down. The old server becomes a part of a merge.
  void expect_zeros_after_merge() {
    ASSERT_TRUE(disk.write_range({0, kUnitBytes}));
    cluster.get_server(members[1]).crash();
    cluster.get_server(members[0]).start();
    ASSERT_TRUE(disk.read_range({0, kMiB}));
    EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
  }

  SimCluster cluster{{.server_count = 5, .layout = {.group_count = 1}}};
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ServerNode& old_server = cluster.get_server(1);
  std::vector<ServerId> members;
};

TEST_F(OldStore, ACopyFromBeforeAnAcceptedLossDoesNotReplaceZeros) {
  start_old_server();
  cluster.get_server(members[0]).crash();
  expect_zeros_after_merge();
}

TEST_F(OldStore, CrashesBetweenTheJoinAndTheFirstCommitKeepNoOldCopy) {
  cluster.get_server(members[0]).crash();
  cluster.run_for(3s);
  cluster.on_map_change = [&](const pb::ClusterMap& previous) {
    if (previous.servers(1).incarnation() != cluster.get_map().servers(1).incarnation()) {
      old_server.set_paused(true);
    }
  };
  for (int crash_count = 0; crash_count < 2; ++crash_count) {
    old_server.start();
    ASSERT_TRUE(cluster.wait_until([&] { return old_server.is_paused(); }));
    ASSERT_NE(find_member(cluster.get_map().groups(0), 1), nullptr);
    ASSERT_EQ(get_store(old_server).get_group_bytes(0), kMiB);
    old_server.crash();
  }
  cluster.on_map_change = nullptr;
  start_old_server();
  expect_zeros_after_merge();
}

class OldStoreOfAGroup : public testing::Test {
 protected:
  void remove_unused_server() {
    cluster.crash_and_evict(3);
    abandon_as_old_release(cluster, {3});
  }

  void start_server(ServerId server) {
    cluster.get_server(server).start();
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_server(server).is_serving(); }));
  }

  SingleGroupCluster cluster;
};

TEST_F(OldStoreOfAGroup, KeepsTheCopyOfAFormerMember) {
  cluster.block_backfill(2);
  stop_as_old_release(cluster, cluster.get_server(1));
  cluster.wait_until_up(1, false);
  remove_unused_server();
  cluster.crash_and_evict(0);
  start_server(1);
  EXPECT_TRUE(cluster.read_block());
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(OldStoreOfAGroup, KeepsTheCopyOfAnArbiterThatHasNoHolding) {
  // Server 1 has a write in doubt that the next owner has read past, and is the base of a merge.
  cluster.block_backfill(2);
  cluster.leave_write_in_doubt(1);
  cluster.crash_and_evict(1);
  cluster.move_disk();
  ASSERT_TRUE(cluster.read_block());
  cluster.run_for(2s);
  stop_as_old_release(cluster, cluster.get_server(0));
  cluster.wait_until_up(0, false);
  start_server(1);
  ASSERT_TRUE(cluster.wait_until([&] { return is_arbiter(cluster.get_map().groups(0), 0); }));
  remove_unused_server();
  // As if other servers held each of its epochs.
  pb::ClusterMap map = advance_epoch(cluster.get_map());
  forget_holdings(*map.mutable_groups(0), 0);
  commit_map(cluster, map);

  start_server(0);
  EXPECT_TRUE(cluster.read_block());
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(OldStoreOfAGroup, KeepsAnUnusedCopyWithoutARemoval) {
  ServerNode& server = cluster.get_server(1);
  stop_as_old_release(cluster, server);
  cluster.wait_until_up(1, false);
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.block_backfill(1);
  start_server(1);
  EXPECT_EQ(get_store(server).get_group_bytes(0), kUnitBytes);
}

}  // namespace
}  // namespace flowdisk::sim
