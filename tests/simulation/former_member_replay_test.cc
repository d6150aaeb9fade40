// A write whose second copy is on a failed server regains two copies with recorded positions, so
// that it no longer depends on the replay log (STALE-30, STALE-31, STALE-36).
#include "base/safety_rule.h"
#include "simulation/snapshot_pool.h"
#include "simulation/write_replay_fixtures.h"

namespace flowdisk::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

void drop_replays(Node& node) {
  SingleGroupCluster::delay_messages(node, [](const Message& message) {
    return message.client.open_request().has_replay() || message.peer.sync_reply().has_end();
  });
}

/// Server 1 has acknowledged a write and crashed. Its substitute, server 2, copies no older data.
class FormerMemberRollback : public ReplayTransfer {
 protected:
  void write_and_evict_server() {
    cluster.block_backfill(2);
    ASSERT_TRUE(cluster.write_block());
    cluster.crash_and_evict(1);
  }

  void merge_image_and_read() {
    cluster.crash_and_evict(0);
    server.device.restore_image(image);
    server.start();
    cluster.get_server(2).frame_filter = nullptr;
    cluster.get_network().reset_connections({});
    ASSERT_TRUE(cluster.disk.read_range(kOtherBlock, 20s));
    cluster.read_block();
    EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
    expect_no_error();
  }
};

TEST_F(FormerMemberRollback, SurvivesAPowerLossOfTheHost) {
  ASSERT_NO_FATAL_FAILURE(write_and_evict_server());
  host.restart(CrashKind::kPowerLoss);
  cluster.run_for(3s);
  merge_image_and_read();
}

TEST_F(FormerMemberRollback, SurvivesAPowerLossOfTheHostBeforeTheReplay) {
  drop_replays(cluster.get_server(2));
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_and_evict(1);
  // The other copy serves the reads meanwhile.
  EXPECT_TRUE(cluster.disk.read_range(kBlock, 10ms));
  cluster.run_for(1s);
  host.restart(CrashKind::kPowerLoss);
  cluster.run_for(3s);
  merge_image_and_read();
}

TEST_F(FormerMemberRollback, SurvivesTheLossOfTheFormerOwnerAndOfTheLeader) {
  drop_replays(cluster.get_server(2));
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_and_evict(1);
  ASSERT_NO_FATAL_FAILURE(detach_disk());
  host.crash(CrashKind::kPowerLoss);
  ASSERT_NO_FATAL_FAILURE(restart_leader());
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  merge_image_and_read();
}

TEST_F(FormerMemberRollback, DelaysNoMergedReadWithoutARollback) {
  SingleGroupCluster::drop_fetch_replies(cluster.get_server(2));
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_and_evict(1);
  cluster.crash_and_evict(0);
  server.start();
  cluster.get_server(2).frame_filter = nullptr;
  cluster.get_network().reset_connections({});
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock, 20s));
  EXPECT_TRUE(cluster.disk.read_range(kBlock, 10ms));
  EXPECT_TRUE(cluster.wait_until_replicated());
  expect_no_error();
}

TEST_F(FormerMemberRollback, LeavesNoTraceInStatusWithoutARollback) {
  ASSERT_NO_FATAL_FAILURE(write_and_evict_server());
  cluster.run_for(5s);
  const auto substitute = cluster.call_api("GET", "/v1/servers/server-2").body;
  EXPECT_EQ(substitute.at("repaired_extents"), 0);
  EXPECT_EQ(substitute.at("corrupt_extents"), 0);
  EXPECT_THAT(cluster.call_api("GET", "/v1/status").body.dump(), testing::Not(HasSubstr("disk-0")));
}

/// Server 1 starts from `image`, which lacks the write of 'b'. No backfill passes at first.
class SealBesideFormerMember : public testing::Test {
 protected:
  SealBesideFormerMember() {
    pool.create_disk("vm", "a");
    pool.get_holder_monitor().excuse_group(0);
    client.emplace(pool, pool.attach_export("vm"));
    client->write_text("...x");
    // The seal records the positions, so the next periodic record is a whole interval away.
    pool.take_snapshot("vm@first");
    image = server.device.get_durable_image();
    for (ServerNode* node : pool.get_servers()) {
      SingleGroupCluster::delay_messages(
          *node, [](const Message& message) { return message.peer.sync_reply().has_end(); });
    }
    client->write_text("b");
  }

  void clear_filters() {
    for (ServerNode* node : pool.get_servers()) {
      node->frame_filter = nullptr;
    }
    pool.get_network().reset_connections({});
  }

  /// The host is down, so only the servers can know of the write.
  void expect_snapshot_without_partner() {
    pool.get_host(0).crash(CrashKind::kPowerLoss);
    pool.get_server(0).crash();
    clear_filters();
    server.start();
    pool.run_for(10s);
    const std::string socket = pool.attach_export("vm@b", "host-1");
    EXPECT_THAT(CharacterClient(pool, socket).read_block(0).substr(0, 1), testing::AnyOf("", "b"));
    pool.get_server(0).start();
    ASSERT_TRUE(pool.wait_until_replicated());
    EXPECT_EQ(CharacterClient(pool, socket).read_text(), "b..x");
  }

  void crash_server() {
    server.crash(CrashKind::kPowerLoss);
    server.device.restore_image(image);
  }

  SnapshotPool pool{{.layout = {.group_count = 1}}};
  ServerNode& server = pool.get_server(1);
  std::optional<CharacterClient> client;
  DeviceImage image;
};

TEST_F(SealBesideFormerMember, SnapshotSurvivesAMergeWithTheImage) {
  crash_server();
  pool.run_for(3s);
  pool.take_snapshot("vm@b");
  expect_snapshot_without_partner();
}

TEST_F(SealBesideFormerMember, SnapshotSurvivesAnUnverifiedImage) {
  crash_server();
  server.start();
  pool.run_for(3s);
  pool.take_snapshot("vm@b");
  expect_snapshot_without_partner();
}

TEST_F(SealBesideFormerMember, SealWaitsForTheReplayToTheSubstitute) {
  drop_replays(pool.get_server(2));
  crash_server();
  pool.run_for(3s);
  EXPECT_THAT(pool.get_refusal("POST", "snapshots", {{"snapshots", {"vm@b"}}}),
              HasSubstr("no snapshot was taken"));
}

TEST_F(SealBesideFormerMember, SealWaitsWhileTheGroupHasOneMember) {
  crash_server();
  pool.get_server(2).crash();
  pool.get_server(3).crash();
  pool.get_server(0).restart();
  pool.run_for(10s);
  ASSERT_EQ(pool.get_map().groups(0).members_size(), 1);
  EXPECT_THAT(pool.get_refusal("POST", "snapshots", {{"snapshots", {"vm@b"}}}),
              HasSubstr("no snapshot was taken"));
  pool.get_server(2).start();
  pool.run_for(10s);
  pool.take_snapshot("vm@b");
}

/// The host seals the write's layer without a replay, as release 0.3.0 does.
class ReplayAfterSeal : public SealBesideFormerMember {
 protected:
  ReplayAfterSeal() {
    removed_safety_rules = uint64_t{1} << std::to_underlying(SafetyRule::kReplayToSubstitutes);
    crash_server();
    pool.run_for(3s);
    pool.take_snapshot("vm@b");
    // The servers poll the seal.
    pool.run_for(2s);
  }
  ~ReplayAfterSeal() override { removed_safety_rules = 0; }

  void start_image_without_partner() {
    pool.get_server(0).crash();
    clear_filters();
    server.start();
    pool.run_for(10s);
  }
};

TEST_F(ReplayAfterSeal, DelaysAReadFromAMergeWithTheImage) {
  start_image_without_partner();
  EXPECT_EQ(client->read_block(0).substr(0, 1), "");
  pool.get_server(0).start();
  ASSERT_TRUE(pool.wait_until_replicated());
  pool.run_for(10s);
  EXPECT_EQ(client->read_text(), "b..x");
}

TEST_F(ReplayAfterSeal, ReachesAnUncheckedStoreAfterTheMerge) {
  pool.get_host(0).set_paused(true);
  start_image_without_partner();
  ASSERT_TRUE(pool.wait_until_replicated());
  pool.get_host(0).set_paused(false);
  pool.run_for(5s);
  EXPECT_EQ(client->read_block(0).substr(0, 1), "");
}

TEST_F(ReplayAfterSeal, ReachesTheSubstituteWhileThePartnerIsUp) {
  removed_safety_rules = 0;
  pool.get_host(0).restart();
  pool.run_for(5s);
  expect_snapshot_without_partner();
}

TEST_F(ReplayAfterSeal, FailsAReadAfterTheLossOfBothCopies) {
  pool.get_host(0).set_paused(true);
  start_image_without_partner();
  pool.get_server(0).device.wipe();
  pool.get_server(0).start();
  pool.run_for(30s);
  ASSERT_FALSE(pool.get_map().groups(0).needs_tombstones());
  pool.get_host(0).set_paused(false);
  pool.run_for(5s);
  EXPECT_EQ(client->read_characters(1), "!");
}

}  // namespace
}  // namespace flowdisk::sim
