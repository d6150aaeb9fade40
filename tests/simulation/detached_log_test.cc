// After a detachment, the replay log depends on neither the former host nor the leader (STALE-37,
// STALE-38).
#include "protocol/metadata_keys.h"
#include "simulation/snapshot_pool.h"
#include "simulation/write_replay_fixtures.h"

namespace flowdisk::sim {
namespace {

using testing::AnyOf;

bool is_sync_end(const Message& message) { return message.peer.sync_reply().has_end(); }

/// No position record covers the write of 'b', which `image` of server 1 lacks. No backfill passes.
class DetachedLog : public testing::Test {
 protected:
  DetachedLog() {
    pool.create_disk("vm", "a");
    pool.get_holder_monitor().excuse_group(0);
    CharacterClient client(pool, pool.attach_export("vm"));
    pool.run_for(2s);
    image = server.device.get_durable_image();
    for (ServerNode* node : pool.get_servers()) {
      SingleGroupCluster::delay_messages(*node, is_sync_end);
      pool.get_network().block_both_ways({node->get_name(), SimMetadata::kMachine});
    }
    client.write_text("b");
    // Its watermark confirms the first write, which the next session would otherwise rewrite.
    client.write_text("..c");
  }

  void crash_server_host_and_leader() {
    pool.get_host(0).crash();
    server.crash(CrashKind::kPowerLoss);
    server.device.restore_image(image);
    // A peer would otherwise record the position that it has heard.
    pool.get_server(2).restart();
    pool.get_server(3).restart();
    pool.get_server(0).crash();
    pool.get_network().heal_all();
    pool.get_server(0).start();
    pool.find_leader()->restart();
    pool.run_for(10s);
  }

  void detach_and_crash() {
    pool.detach_export("vm");
    crash_server_host_and_leader();
  }

  void expect_no_older_data(const std::string& name) {
    pool.get_server(0).crash();
    for (ServerNode* node : pool.get_servers()) {
      node->frame_filter = nullptr;
    }
    pool.get_network().reset_connections({});
    server.start();
    pool.run_for(10s);
    const std::string socket = pool.attach_export(name, "host-1");
    ASSERT_FALSE(CharacterClient(pool, socket).read_block(1).empty());
    EXPECT_THAT(CharacterClient(pool, socket).read_block(0).substr(0, 1), AnyOf("", "b"));
    pool.get_server(0).start();
    ASSERT_TRUE(pool.wait_until_replicated());
    pool.run_for(10s);
    EXPECT_EQ(CharacterClient(pool, socket).read_characters(1), "b");
  }

  size_t count_stored_batches() { return pool.count_keys(kReleasedWritePrefix); }

  SnapshotPool pool{{.layout = {.group_count = 1}}};
  ServerNode& server = pool.get_server(1);
  DeviceImage image;
};

TEST_F(DetachedLog, ProtectsASnapshotWhileTheFormerHostIsDown) {
  detach_and_crash();
  pool.take_snapshot("vm@b");
  expect_no_older_data("vm@b");
}

TEST_F(DetachedLog, ProtectsASnapshotByTheNextOwner) {
  detach_and_crash();
  pool.attach_export("vm", "host-1");
  pool.run_for(3s);
  pool.take_snapshot("vm@b");
  expect_no_older_data("vm@b");
}

TEST_F(DetachedLog, SurvivesASecondHandover) {
  detach_and_crash();
  pool.attach_export("vm", "host-1");
  pool.run_for(3s);
  pool.detach_export("vm", "host-1");
  pool.get_host(0).start();
  pool.run_for(3s);
  expect_no_older_data("vm");
}

TEST_F(DetachedLog, ProtectsTheNextOwnerWhileTheFormerHostIsDown) {
  detach_and_crash();
  expect_no_older_data("vm");
}

TEST_F(DetachedLog, IsStoredBeforeTheDetachmentCommits) {
  pool.get_host(0).frame_filter = [](const Identity&, const Frame& frame) {
    pb::ControlMessage message;
    return frame.type == MessageType::kControl && frame.parse(message) &&
                   !message.attachment_update().removed_disks().empty()
               ? kDropFrame
               : kDeliverFrame;
  };
  detach_and_crash();
  pool.take_snapshot("vm@b");
  expect_no_older_data("vm@b");
}

TEST_F(DetachedLog, ProtectsASnapshotAfterAForcedDetachmentThatTheHostAnswers) {
  pool.send_request("POST", "disks/vm/detach", {{"force", true}});
  crash_server_host_and_leader();
  pool.take_snapshot("vm@b");
  expect_no_older_data("vm@b");
}

// The seal precedes the replay, so the servers must still apply it in the sealed layer (STALE-36).
TEST_F(DetachedLog, OfASilentHostReachesTheLayerOfAnEarlierSnapshot) {
  pool.get_host(0).crash();
  // No server can confirm the revocation, so the reply would take seconds.
  pool.start_request("disks/vm/detach", {{"force", true}});
  ASSERT_TRUE(pool.wait_until([&] { return pool.get_json("disks/vm").at("host").is_null(); }));
  crash_server_host_and_leader();
  pool.take_snapshot("vm@b");
  pool.get_host(0).start();
  pool.run_for(3s);
  expect_no_older_data("vm");
}

TEST_F(DetachedLog, StaysInEtcdOnceItIsAtRisk) {
  pool.detach_export("vm");
  server.crash();
  pool.run_for(2s);
  pool.get_host(0).crash();
  for (ServerNode* node : pool.get_servers()) {
    node->frame_filter = nullptr;
  }
  pool.get_network().heal_all();
  pool.get_network().reset_connections({});
  pool.find_leader()->restart();
  pool.run_for(10s);
  ASSERT_TRUE(pool.wait_until_replicated());
  pool.run_for(20s);
  EXPECT_EQ(count_stored_batches(), 1);
}

TEST_F(DetachedLog, LeavesEtcdOnceThePoolHasBeenSettled) {
  pool.detach_export("vm");
  pool.get_host(0).crash();
  pool.find_leader()->restart();
  pool.run_for(30s);
  EXPECT_EQ(count_stored_batches(), 1);
  pool.get_network().heal_all();
  pool.run_for(15s);
  EXPECT_EQ(count_stored_batches(), 0);
}

TEST_F(DetachedLog, LeavesEtcdOnceItsHostHasHeardOfThePositionRecords) {
  pool.detach_export("vm");
  pool.run_for(1s);
  ASSERT_EQ(count_stored_batches(), 1);
  pool.get_network().heal_all();
  pool.run_for(3s);
  EXPECT_EQ(count_stored_batches(), 0);
}

TEST_F(DetachedLog, LeavesEtcdAfterTheNextAttachment) {
  pool.detach_export("vm");
  ASSERT_EQ(count_stored_batches(), 1);
  pool.attach_export("vm", "host-1");
  pool.run_for(2s);
  EXPECT_EQ(count_stored_batches(), 0);
}

TEST_F(DetachedLog, KeepsThePartnerFromBeingAbandoned) {
  pool.detach_export("vm");
  pool.get_host(0).crash();
  for (ServerNode* node : pool.get_servers()) {
    node->crash(CrashKind::kPowerLoss);
    node->frame_filter = nullptr;
  }
  server.device.restore_image(image);
  pool.get_network().heal_all();
  for (const ServerId index : {1, 2, 3}) {
    pool.get_server(index).start();
  }
  pool.run_for(30s);
  EXPECT_THAT(pool.get_refusal("POST", "servers/server-0/abandon"),
              testing::HasSubstr("the last writes of disk 'vm'"));
}

TEST(LogsOfManyDetachedDisks, ShareTheirTransactions) {
  constexpr size_t kDiskCount = 50;
  SnapshotPool pool({.metadata = {.latency = {15ms, 15ms}}});
  for (size_t index = 0; index < kDiskCount; ++index) {
    pool.add_disk({.name = fmt::format("vm-{}", index), .size_bytes = kMiB});
  }
  for (const ServerNode* node : pool.get_servers()) {
    pool.get_network().block_both_ways({node->get_name(), SimMetadata::kMachine});
  }
  for (const auto& disk : pool.get_disks()) {
    ASSERT_TRUE(disk->write_range(kBlock));
    disk->get_client().close();
  }
  for (size_t index = 0; index < kDiskCount; ++index) {
    pool.start_request(fmt::format("disks/vm-{}/detach", index), nlohmann::json::object());
  }
  ASSERT_TRUE(pool.wait_until([&] { return pool.count_keys(kReleasedWritePrefix) == kDiskCount; }));
  // The host reports all logs as at risk at once.
  pool.run_for(5s);
  for (ServerNode* node : pool.get_servers()) {
    node->crash();
  }
  pool.run_for(5s);
  std::set<int64_t> revisions;
  const std::string prefix(kReleasedWritePrefix);
  for (const MetadataEntry& entry : pool.get_metadata().read_now({prefix, prefix + '~'})) {
    revisions.insert(entry.revision);
  }
  EXPECT_LT(revisions.size(), kDiskCount / 2);
}

TEST(ConcurrentDetachments, ShareTheirQuorumChecks) {
  constexpr int kDiskCount = 50;
  SnapshotPool pool({.metadata = {.latency = {15ms, 15ms}}});
  for (int index = 0; index < kDiskCount; ++index) {
    pool.add_disk({.name = fmt::format("vm-{}", index), .size_bytes = kMiB}).get_client().close();
  }
  pool.run_for(3s);
  const auto get_revision = [&] {
    return pool.get_metadata().read_now({std::string(kLeaderKey)}).at(0).revision;
  };
  const int64_t first_revision = get_revision();
  for (int index = 0; index < kDiskCount; ++index) {
    pool.start_request(fmt::format("disks/vm-{}/detach", index), nlohmann::json::object());
  }
  ASSERT_TRUE(pool.wait_until([&] { return pool.count_keys(kRevocationPrefix) == kDiskCount; }));
  EXPECT_THAT(get_revision() - first_revision,
              testing::AllOf(testing::Gt(kDiskCount), testing::Lt(kDiskCount * 3 / 2)));
}

}  // namespace
}  // namespace flowdisk::sim
