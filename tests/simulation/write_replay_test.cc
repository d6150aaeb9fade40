// A host that survives reveals the rollback of a store that no recorded position reveals.
#include "protocol/write_replay.h"

#include <gmock/gmock.h>

#include <set>

#include "manager/catalog/catalog_keys.h"
#include "placement/merge.h"
#include "protocol/channel.h"
#include "protocol/session_codec.h"
#include "server/requests/extent_merge.h"
#include "server/requests/tombstone_merge.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using enum check::RequestType;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr ByteRange kBlock = SingleGroupCluster::kBlock;
constexpr ByteRange kOtherBlock{kUnitBytes, kUnitBytes};
constexpr ByteRange kHole{2 * kUnitBytes, kUnitBytes};

class WriteReplay : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.disk.write_range(kOtherBlock));
    cluster.run_for(2s);
    image = server.device.get_durable_image();
    // Until the partner returns, the map does not name the only copy.
    cluster.get_holder_monitor().excuse_group(0);
  }

  /// Cuts the power of all servers. Server 1 starts from `image`, and server 0 stays down.
  void roll_back_without_partner() {
    cluster.crash_all_servers();
    server.device.restore_image(image);
    for (const ServerId index : {1, 2, 3}) {
      cluster.get_server(index).start();
    }
    cluster.wait_until_up(0, false);
    cluster.run_for(5s);
  }

  /// A read of `range` must wait for server 0, and then return the acknowledged contents.
  void expect_wait_for_partner(ByteRange range = kBlock) {
    EXPECT_FALSE(cluster.disk.read_range(range, 5s));
    EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
    EXPECT_TRUE(cluster.disk.read_range(range));
    expect_no_error();
  }

  void expect_no_error() {
    EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
    EXPECT_EQ(std::ranges::count(cluster.disk.get_record().requests, check::Outcome::kError,
                                 &check::Request::outcome),
              0);
  }

  /// Records the writes that the host replays to server 1 from now on.
  void record_replayed_writes() {
    SingleGroupCluster::delay_messages(server, [this](const Message& message) {
      for (const auto& write : message.client.open_request().replay().writes()) {
        replayed_sequences.insert(write.sequence());
      }
      return false;
    });
  }

  std::set<uint64_t> replayed_sequences;
  SingleGroupCluster cluster;
  ServerNode& server = cluster.get_server(1);
  HostNode& host = cluster.get_host(0);
  DeviceImage image;
};

TEST_F(WriteReplay, OnlyTheRemovedSectorsWaitAndStatusNamesTheDisk) {
  ASSERT_TRUE(cluster.write_block());
  roll_back_without_partner();
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 1s));
  EXPECT_TRUE(cluster.disk.write_range(kHole, 1s));
  EXPECT_THAT(cluster.call_api("GET", "/v1/status").body.dump(),
              HasSubstr("has lacked acknowledged writes of disk 'disk-0'"));
  expect_wait_for_partner();
}

TEST_F(WriteReplay, PassesThroughACoordinator) {
  cluster.cut_direct_paths(0);
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock));
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.write_block());
  roll_back_without_partner();
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 5s));
  expect_wait_for_partner();
}

TEST_F(WriteReplay, TakesSeveralRequestsAfterAnOutageOfEtcd) {
  cluster.get_metadata().set_available(false);
  for (size_t index = 0; index < 2 * kMaxReplayWriteCount; ++index) {
    ASSERT_TRUE(cluster.disk.write_range(kHole));
  }
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_all_servers();
  cluster.get_metadata().set_available(true);
  record_replayed_writes();
  roll_back_without_partner();
  EXPECT_GT(replayed_sequences.size(), 2 * kMaxReplayWriteCount);
  expect_wait_for_partner();
}

TEST_F(WriteReplay, SurvivesANewAttachmentOnTheSameHost) {
  cluster.get_network().heal_all();
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_all_servers();
  cluster.disk.get_client().close();
  cluster.run_for(1s);
  ASSERT_EQ(cluster.call_api("POST", "/v1/disks/disk-0/detach").status, 200);
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 0));
  roll_back_without_partner();
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 5s));
  expect_wait_for_partner();
}

TEST_F(WriteReplay, SurvivesRestartsOfTheAgent) {
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_all_servers();
  for (int restart = 0; restart < 2; ++restart) {
    host.restart();
    cluster.run_for(2s);
  }
  roll_back_without_partner();
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 5s));
  expect_wait_for_partner();
}

TEST_F(WriteReplay, SurvivesARestartOfTheAgentDuringTheReplay) {
  ASSERT_TRUE(cluster.write_block());
  SingleGroupCluster::delay_messages(
      server, [](const Message& message) { return message.client.open_request().has_replay(); });
  roll_back_without_partner();
  host.crash();
  server.frame_filter = nullptr;
  host.start();
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 5s));
  expect_wait_for_partner();
}

/// Host 0 reaches the manager.
class ReplayTransfer : public WriteReplay {
 protected:
  void SetUp() override {
    cluster.get_network().heal_all();
    cluster.run_for(3s);
    WriteReplay::SetUp();
  }

  void write_and_crash_servers() {
    ASSERT_TRUE(cluster.write_block());
    cluster.crash_all_servers();
  }

  void restart_leader() {
    cluster.find_leader()->restart();
    cluster.run_for(10s);
    ASSERT_NE(cluster.find_leader(), nullptr);
  }

  /// No position reaches etcd afterwards.
  void isolate_servers_from_etcd() {
    for (const ServerNode* node : cluster.get_servers()) {
      cluster.get_network().block_both_ways({node->get_name(), SimMetadata::kMachine});
    }
  }

  void isolate_host_from_servers() {
    for (const ServerNode* node : cluster.get_servers()) {
      cluster.get_network().block_both_ways({"host-0", node->get_name()});
    }
    for (const CoordinatorNode* node : cluster.get_coordinators()) {
      cluster.get_network().block_both_ways({"host-0", node->get_name()});
    }
  }

  size_t count_stored_batches() {
    const std::string prefix(kReleasedWritePrefix);
    return cluster.get_metadata().read_now({prefix, prefix + '~'}).size();
  }

  void migrate_disk() {
    const auto result = cluster.call_api("POST", "/v1/disks/disk-0/attach",
                                         {{"host", "host-1"}, {"migrate", true}});
    ASSERT_EQ(result.status, 200) << result.body;
    const std::string uri = result.body.at("nbd_uri");
    cluster.disk.connect_client("host-1", uri.substr(uri.find("socket=") + 7));
    cluster.disk.get_client().submit_request(kRead, kOtherBlock);
    cluster.run_for(5s);
  }

  void detach_disk() {
    cluster.disk.get_client().close();
    cluster.run_for(1s);
    ASSERT_EQ(cluster.call_api("POST", "/v1/disks/disk-0/detach").status, 200);
    cluster.run_for(1s);
  }

  /// Leaves the writes at risk only in etcd. Requires that host 0 cannot save its state file.
  void crash_host_and_managers() {
    cluster.run_for(1s);
    ASSERT_GT(count_stored_batches(), 0);
    host.crash(CrashKind::kPowerLoss);
    host.state_file.is_unwritable = false;
    for (ManagerNode* manager : cluster.get_managers()) {
      manager->crash();
    }
  }

  void expect_replay_by_next_owner() {
    roll_back_without_partner();
    EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 10s));
    expect_wait_for_partner();
  }
};

/// Host 0 has written just before the crash of all servers.
class ReplayHandover : public ReplayTransfer {
 protected:
  void SetUp() override {
    ReplayTransfer::SetUp();
    write_and_crash_servers();
  }
};

TEST_F(ReplayHandover, FollowsADetachment) {
  ASSERT_NO_FATAL_FAILURE(detach_disk());
  host.crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  expect_replay_by_next_owner();
}

TEST_F(ReplayHandover, SurvivesALeaderChangeWhileTheDiskIsDetached) {
  ASSERT_NO_FATAL_FAILURE(detach_disk());
  ASSERT_NO_FATAL_FAILURE(restart_leader());
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  expect_replay_by_next_owner();
}

TEST_F(ReplayHandover, SurvivesTheLossOfTheFormerOwnerAndOfTheLeader) {
  ASSERT_NO_FATAL_FAILURE(detach_disk());
  host.crash(CrashKind::kPowerLoss);
  ASSERT_NO_FATAL_FAILURE(restart_leader());
  EXPECT_EQ(count_stored_batches(), 1);
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  expect_replay_by_next_owner();
  EXPECT_EQ(count_stored_batches(), 0);
}

TEST_F(ReplayHandover, SurvivesADetachmentThatTheOwnerLearnsFromTheNextLeader) {
  host.set_paused(true);
  cluster.disk.get_client().close();
  // No server can confirm the revocation.
  ASSERT_THAT(cluster.call_api("POST", "/v1/disks/disk-0/detach", {{"force", true}}).body.dump(),
              HasSubstr("is stored"));
  cluster.get_network().reset_connections({"host-0", cluster.find_leader()->get_name()});
  ASSERT_NO_FATAL_FAILURE(restart_leader());
  host.set_paused(false);
  cluster.run_for(5s);
  host.crash(CrashKind::kPowerLoss);
  ASSERT_NO_FATAL_FAILURE(restart_leader());
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  expect_replay_by_next_owner();
}

TEST_F(ReplayHandover, SurvivesAPowerLossOfTheNextOwner) {
  ASSERT_NO_FATAL_FAILURE(detach_disk());
  host.crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  cluster.run_for(2s);
  cluster.get_host(1).restart(CrashKind::kPowerLoss);
  expect_replay_by_next_owner();
}

TEST_F(ReplayHandover, SurvivesALaterPowerLossOfTheHost) {
  cluster.run_for(1s);
  host.restart(CrashKind::kPowerLoss);
  expect_replay_by_next_owner();
}

TEST_F(ReplayHandover, SurvivesTheDeletionOfTheSocketDirectoryWhileTheAgentIsDown) {
  cluster.run_for(1s);
  host.crash();
  host.delete_replay_file();
  host.has_shared_memory = false;
  host.start();
  expect_replay_by_next_owner();
}

TEST_F(ReplayTransfer, SurvivesAnEarlierDeletionOfTheSocketDirectory) {
  host.delete_replay_file();
  cluster.run_for(1s);
  write_and_crash_servers();
  host.has_shared_memory = false;
  host.restart();
  expect_replay_by_next_owner();
}

TEST_F(ReplayTransfer, SurvivesARestartWithoutSharedMemory) {
  write_and_crash_servers();
  host.has_shared_memory = false;
  host.restart();
  expect_replay_by_next_owner();
}

/// The parameter is true for a state file whose saves hang, and false for one whose saves fail.
class UnsavedReplayLog : public ReplayTransfer, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ReplayTransfer::SetUp();
    if (GetParam()) {
      host.state_file.save_latency = {8s, 8s};
    } else {
      host.state_file.is_unwritable = true;
    }
    write_and_crash_servers();
    cluster.run_for(1s);
  }

  void repair_state_file() {
    host.state_file.save_latency = SimFile().save_latency;
    host.state_file.is_unwritable = false;
  }
};

TEST_P(UnsavedReplayLog, SurvivesAPowerLossOfTheHostAndOfTheLeader) {
  EXPECT_EQ(count_stored_batches(), 1);
  const std::string contents = host.state_file.contents;
  host.crash(CrashKind::kPowerLoss);
  host.state_file.contents = contents;
  ASSERT_NO_FATAL_FAILURE(restart_leader());
  repair_state_file();
  host.start();
  expect_replay_by_next_owner();
  EXPECT_EQ(count_stored_batches(), 0);
}

TEST_P(UnsavedReplayLog, LeavesEtcdOnceTheStateFileHasIt) {
  repair_state_file();
  cluster.run_for(10s);
  EXPECT_EQ(count_stored_batches(), 0);
  host.restart(CrashKind::kPowerLoss);
  expect_replay_by_next_owner();
}

TEST_P(UnsavedReplayLog, LeavesEtcdAfterItsReplay) {
  expect_replay_by_next_owner();
  EXPECT_EQ(count_stored_batches(), 0);
}

INSTANTIATE_TEST_SUITE_P(Hangs, UnsavedReplayLog, testing::Bool());

/// Only etcd has the write. Host 0 is down, and no manager runs.
class StoredLogReplay : public ReplayTransfer {
 protected:
  void SetUp() override {
    ReplayTransfer::SetUp();
    host.state_file.is_unwritable = true;
    write_and_crash_servers();
    crash_host_and_managers();
    ASSERT_EQ(count_stored_batches(), 1);
  }

  /// Adds a batch of `source_host` with `record_count` copies of the stored write, as changed by
  /// `change_record`. Its key precedes that of the stored batch.
  void add_batch(const std::string& source_host, Callback<void(ReplayRecord&)> change_record,
                 size_t record_count = 1) {
    const std::string prefix(kReleasedWritePrefix);
    const MetadataEntry entry = cluster.get_metadata().read_now({prefix, prefix + '~'}).back();
    pb::ReleasedWrites batch;
    ASSERT_TRUE(batch.ParseFromString(entry.value));
    ReplayRecord record = decode_records(batch.records()).back();
    change_record(record);
    batch.set_records(std::string(encode_records(std::vector(record_count, record))));
    batch.set_source_host(source_host);
    const std::string key =
        fmt::format("{}{}/{:08x}", prefix, format_disk_id(batch.disk()), count_stored_batches());
    ASSERT_TRUE(
        cluster.get_metadata().commit_now({.mutations = {{key, batch.SerializeAsString()}}}));
  }
};

TEST_F(StoredLogReplay, HostStartsBeforeTheServers) {
  host.start();
  expect_replay_by_next_owner();
}

TEST_F(StoredLogReplay, HostStartsAfterTheServers) {
  roll_back_without_partner();
  host.start();
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 10s));
  expect_wait_for_partner();
}

TEST_F(StoredLogReplay, ReadsSeveralPagesAndIgnoresRecordsThatTheSourceMayNotReplay) {
  for (int index = 0; index < 2; ++index) {
    add_batch("host-1", [](ReplayRecord& record) { record.range = kOtherBlock; });
    add_batch("host-0", [](ReplayRecord& record) {
      record.range = kOtherBlock;
      ++record.session.attach_epoch;
    });
    add_batch("host-0", [](ReplayRecord& record) { record.group = 1; });
  }
  host.start();
  expect_replay_by_next_owner();
}

TEST_F(StoredLogReplay, HostStartsDuringAnOutageOfEtcd) {
  roll_back_without_partner();
  isolate_servers_from_etcd();
  host.start();
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock, 10s));
  cluster.disk.read_range(kBlock, 5s);
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
  expect_wait_for_partner();
}

TEST_F(StoredLogReplay, TakesSeveralOpenReplies) {
  for (int index = 0; index < 8; ++index) {
    add_batch(
        fmt::format("other-host-{}", index),
        [](ReplayRecord& record) { record.range = kOtherBlock; },
        kMaxReleasedBatchBytes / sizeof(ReplayRecord));
  }
  host.start();
  expect_replay_by_next_owner();
}

TEST_F(StoredLogReplay, HostStartsAfterThePartnerHasReturnedWithTheWriteInDoubt) {
  roll_back_without_partner();
  cluster.get_server(0).start();
  cluster.run_for(20s);
  ASSERT_FALSE(cluster.get_map().groups(0).needs_tombstones());
  record_replayed_writes();
  host.start();
  EXPECT_TRUE(cluster.disk.read_range(kBlock, 10s));
  EXPECT_THAT(replayed_sequences, testing::Not(IsEmpty()));
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

/// The servers join while the manager has not stored the batch yet.
class LateStoredLog : public ReplayTransfer {
 protected:
  void SetUp() override {
    ReplayTransfer::SetUp();
    host.state_file.is_unwritable = true;
    write_and_crash_servers();
    host.set_paused(true);
    roll_back_without_partner();
    isolate_host_from_servers();
    host.set_paused(false);
    ASSERT_TRUE(cluster.wait_until([this] { return count_stored_batches() == 1; }));
  }
};

TEST_F(LateStoredLog, ReachesAHostThatRestartsAtOnce) {
  for (ManagerNode* manager : cluster.get_managers()) {
    manager->crash();
  }
  cluster.get_network().heal_all();
  host.restart(CrashKind::kPowerLoss);
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 10s));
  expect_wait_for_partner();
}

TEST_F(LateStoredLog, ReachesAHostThatRestartsDuringALaterOutageOfEtcd) {
  cluster.run_for(100ms);
  ASSERT_NO_FATAL_FAILURE(crash_host_and_managers());
  cluster.get_network().heal_all();
  isolate_servers_from_etcd();
  host.start();
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 10s));
  expect_wait_for_partner();
}

TEST_F(ReplayTransfer, StoredLogOutlastsAPartnerThatFailsAfterTheOpen) {
  host.state_file.is_unwritable = true;
  ASSERT_TRUE(cluster.write_block());
  // Its watermark confirms `kBlock`, so the next session does not repair that.
  ASSERT_TRUE(cluster.disk.write_range(kHole));
  cluster.crash_all_servers();
  ASSERT_NO_FATAL_FAILURE(crash_host_and_managers());
  server.device.restore_image(image);
  cluster.block_backfill(1);
  for (ServerNode* node : cluster.get_servers()) {
    node->start();
  }
  cluster.run_for(2s);
  ASSERT_EQ(cluster.get_map().groups(0).members(0).state(), pb::Member::COMPLETE);
  host.start();
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock, 10s));
  ASSERT_EQ(cluster.get_map().groups(0).members(1).state(), pb::Member::UNVERIFIED);
  cluster.crash_and_evict(0);
  cluster.disk.read_range(kBlock, 5s);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

class FullReplayLog : public ReplayTransfer {
 protected:
  static constexpr size_t kMaxWriteCount = 8;

  void SetUp() override {
    host.config.replay_log.max_write_count = kMaxWriteCount;
    host.restart();
    ReplayTransfer::SetUp();
  }

  /// Writes `range`, and then other sectors until the log has dropped that write.
  void drop_write_and_crash_servers(ByteRange range = kBlock) {
    isolate_servers_from_etcd();
    ASSERT_TRUE(cluster.disk.write_range(range, 5s));
    for (uint64_t index = 0; index < 2 * kMaxWriteCount; ++index) {
      ASSERT_TRUE(cluster.disk.write_range({kHole.end() + index * kSectorBytes, kSectorBytes}));
    }
    // The watermark confirms the writes.
    cluster.run_for(3s);
    cluster.crash_all_servers();
    cluster.get_network().heal_all();
  }

  /// Servers 1 and `substitute` acknowledge the dropped write.
  void drop_write_beside_substitute() {
    cluster.get_server(0).crash();
    cluster.run_for(30s);
    const pb::Group group = cluster.get_map().groups(0);
    ASSERT_EQ(count_live_copies(cluster.get_map(), group), 2);
    substitute = find_member(group, 2) != nullptr ? 2 : 3;
    image = server.device.get_durable_image();
    drop_write_and_crash_servers();
  }

  void start_servers_without_substitute() {
    server.device.restore_image(image);
    for (const ServerId index : {0U, 1U, 5 - substitute}) {
      cluster.get_server(index).start();
    }
    cluster.run_for(30s);
  }

  ServerId substitute = 0;
};

TEST_F(FullReplayLog, LosesNoWriteWhosePartnerWasASubstitute) {
  ASSERT_NO_FATAL_FAILURE(drop_write_beside_substitute());
  start_servers_without_substitute();
  ASSERT_FALSE(cluster.disk.read_range(kBlock, 5s));
  cluster.get_server(substitute).start();
  cluster.run_for(30s);
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
  EXPECT_TRUE(cluster.disk.read_range(kBlock, 1s));
  EXPECT_FALSE(cluster.get_map().groups(0).needs_tombstones());
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(FullReplayLog, LosesNoWriteOfASubstituteWhileTheHostIsPaused) {
  ASSERT_NO_FATAL_FAILURE(drop_write_beside_substitute());
  host.set_paused(true);
  start_servers_without_substitute();
  cluster.get_server(substitute).start();
  cluster.run_for(60s);
  EXPECT_FALSE(cluster.get_server(substitute).get_role().get_store()->has_extents(0));
  host.set_paused(false);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(FullReplayLog, KeepsTheCopyOfASubstituteUntilItsOfferHasEnded) {
  ASSERT_NO_FATAL_FAILURE(drop_write_beside_substitute());
  start_servers_without_substitute();
  SingleGroupCluster::drop_fetch_replies(server);
  cluster.get_server(substitute).start();
  EXPECT_FALSE(cluster.disk.read_range(kBlock, 60s));
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(FullReplayLog, LosesNoWriteAfterAnAcceptedLoss) {
  cluster.add_server();
  cluster.run_for(10s);
  cluster.get_server(0).crash();
  cluster.crash_and_evict(1);
  cluster.wait_until_up(0, false);
  for (const char* path : {"/v1/servers/server-0/abandon", "/v1/servers/server-1/abandon"}) {
    ASSERT_EQ(cluster.call_api("POST", path, {{"accept_data_loss", true}}).status, 200);
  }
  ASSERT_TRUE(cluster.write_block());
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.run_for(2s);
  const pb::Group group = cluster.get_map().groups(0);
  ASSERT_TRUE(group.has_accepted_loss());
  ServerNode& partner = cluster.get_server(group.members(0).server());
  ServerNode& rolled_back = cluster.get_server(group.members(1).server());
  image = rolled_back.device.get_durable_image();
  ASSERT_NO_FATAL_FAILURE(drop_write_and_crash_servers());
  rolled_back.device.restore_image(image);
  for (const ServerId index : {2, 3, 4}) {
    if (&cluster.get_server(index) != &partner) {
      cluster.get_server(index).start();
    }
  }
  ASSERT_FALSE(cluster.disk.read_range(kBlock, 30s));
  partner.start();
  EXPECT_TRUE(cluster.disk.read_range(kBlock, 30s));
  expect_no_error();
}

TEST_F(FullReplayLog, LosesNoWriteBetweenTheTombstonesOfAFullStore) {
  constexpr uint64_t kTrimCount = 30;
  const auto get_sector = [](uint64_t index) {
    return ByteRange{32 * kKiB + index * kSectorBytes, kSectorBytes};
  };
  // These tombstones take over 1% of the store.
  server.config.get_store_limits = [] { return StoreLimits{.memory_bytes = 64 * kKiB}; };
  ASSERT_NO_FATAL_FAILURE(drop_write_and_crash_servers(get_sector(1)));
  roll_back_without_partner();
  for (uint64_t index = 0; index < 2 * kTrimCount; index += 2) {
    ASSERT_TRUE(cluster.disk.get_client().execute_request(kTrim, get_sector(index)));
  }
  ASSERT_TRUE(has_excess_tombstones(*server.get_role().get_store()));
  cluster.run_for(10s);
  expect_wait_for_partner(get_sector(1));
}

TEST_F(FullReplayLog, BoundsTheWritesThatOvertakeAnUnacknowledgedOne) {
  constexpr size_t kWriteCount = 2000;
  isolate_servers_from_etcd();
  SingleGroupCluster::delay_messages(server, [is_first = true](const Message& message) mutable {
    return message.is_write && std::exchange(is_first, false);
  });
  cluster.start_write();
  size_t write_count = 0;
  while (write_count < kWriteCount &&
         cluster.disk.write_range({kHole.offset + write_count % 64 * kSectorBytes, kSectorBytes},
                                  10s)) {
    ++write_count;
  }
  EXPECT_EQ(write_count, 1023);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  EXPECT_TRUE(cluster.disk.get_client().is_idle());
}

class DroppedWrite : public FullReplayLog {
 protected:
  void SetUp() override {
    FullReplayLog::SetUp();
    drop_write_and_crash_servers();
  }

  void expect_wait_after_rollback() {
    roll_back_without_partner();
    expect_wait_for_partner();
  }
};

TEST_F(DroppedWrite, MakesReadsWaitForThePartnerAfterARollback) {
  record_replayed_writes();
  expect_wait_after_rollback();
  EXPECT_LE(replayed_sequences.size(), kMaxWriteCount);
}

TEST_F(DroppedWrite, DelaysNoReadWithoutARollback) {
  image = server.device.get_durable_image();
  roll_back_without_partner();
  EXPECT_TRUE(cluster.disk.read_range(kBlock, 1s));
  expect_no_error();
}

TEST_F(DroppedWrite, SurvivesARestartOfTheAgent) {
  host.restart();
  expect_wait_after_rollback();
}

TEST_F(DroppedWrite, SurvivesALaterPowerLossOfTheHost) {
  cluster.run_for(1s);
  host.restart(CrashKind::kPowerLoss);
  expect_wait_after_rollback();
}

TEST_F(DroppedWrite, SurvivesInTheStoredLogWithoutAManager) {
  host.state_file.is_unwritable = true;
  ASSERT_NO_FATAL_FAILURE(crash_host_and_managers());
  host.start();
  expect_wait_after_rollback();
}

TEST_F(DroppedWrite, FollowsADetachment) {
  ASSERT_NO_FATAL_FAILURE(detach_disk());
  host.crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  expect_wait_after_rollback();
}

TEST_F(DroppedWrite, MakesReadsWaitIfTheMapNoLongerListsTheRestart) {
  host.set_paused(true);
  roll_back_without_partner();
  for (int count = 0; count < 3; ++count) {
    server.restart();
    cluster.run_for(5s);
  }
  host.set_paused(false);
  expect_wait_for_partner();
}

/// The file of the replay log is empty and cannot grow.
class FullSocketDirectory : public ReplayTransfer {
 protected:
  void SetUp() override {
    host.crash();
    host.delete_replay_file();
    host.is_socket_directory_full = true;
    host.has_shared_memory = false;
    host.start();
    ReplayTransfer::SetUp();
    write_and_crash_servers();
  }
};

TEST_F(FullSocketDirectory, KeepsTheLogAtARestart) {
  cluster.run_for(1s);
  host.restart();
  expect_replay_by_next_owner();
}

TEST_F(FullSocketDirectory, KeepsTheLogInAMigration) {
  migrate_disk();
  expect_replay_by_next_owner();
}

TEST_F(ReplayTransfer, SlowHandoverOfALogAboveTheLimitsOfTheSendQueues) {
  constexpr size_t kQueueDepth = 100;
  constexpr size_t kWriteCount = 140'000;
  isolate_servers_from_etcd();
  // The only write of `kBlock` is the oldest one.
  ASSERT_TRUE(cluster.write_block());
  size_t completed_count = 0;
  while (completed_count < kWriteCount) {
    const size_t target_count = completed_count + kQueueDepth;
    for (size_t index = 0; index < kQueueDepth; ++index) {
      cluster.disk.get_client().submit_request(
          kWrite, {kHole.offset + index % 64 * kSectorBytes, kSectorBytes},
          [&](auto&&...) { ++completed_count; });
    }
    ASSERT_TRUE(cluster.wait_until([&] { return completed_count == target_count; }));
  }
  cluster.crash_all_servers();
  cluster.get_network().heal_all();
  migrate_disk();
  host.crash(CrashKind::kPowerLoss);
  expect_replay_by_next_owner();
}

TEST_F(ReplayHandover, FollowsAMigrationWhoseSourceNeverLearnsOfItsFence) {
  isolate_host_from_servers();
  cluster.disk.get_client().submit_request(kRead, kHole);
  cluster.run_for(100ms);
  migrate_disk();
  expect_replay_by_next_owner();
}

TEST_F(ReplayTransfer, WritesNothingToEtcdWhileTheServersAreUp) {
  ASSERT_TRUE(cluster.write_block());
  ASSERT_NO_FATAL_FAILURE(detach_disk());
  cluster.run_for(5s);
  EXPECT_EQ(count_stored_batches(), 0);
}

TEST_F(ReplayTransfer, StoresTheLogIfTheServersFailAfterTheDetachment) {
  isolate_servers_from_etcd();
  ASSERT_TRUE(cluster.write_block());
  ASSERT_NO_FATAL_FAILURE(detach_disk());
  cluster.crash_all_servers();
  cluster.get_network().heal_all();
  cluster.run_for(1s);
  host.crash(CrashKind::kPowerLoss);
  ASSERT_NO_FATAL_FAILURE(restart_leader());
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  expect_replay_by_next_owner();
}

TEST_F(ReplayHandover, FollowsAMigration) {
  migrate_disk();
  host.crash(CrashKind::kPowerLoss);
  expect_replay_by_next_owner();
}

TEST_F(ReplayHandover, FollowsAMigrationWhoseSourceCannotDrain) {
  cluster.disk.get_client().submit_request(kRead, kHole);
  cluster.run_for(100ms);
  migrate_disk();
  expect_replay_by_next_owner();
}

TEST_F(ReplayHandover, FollowsAForcedAttachmentIfTheOwnerAnswers) {
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  expect_replay_by_next_owner();
}

TEST_F(WriteReplay, FindsOutThatItsSessionIsRevoked) {
  ASSERT_TRUE(cluster.write_block());
  SingleGroupCluster::delay_messages(
      server, [](const Message& message) { return message.client.open_request().has_replay(); });
  roll_back_without_partner();
  cluster.disk.get_client().submit_request(kRead, kOtherBlock);
  cluster.call_api("POST", "/v1/disks/disk-0/detach", {{"force", true}});
  cluster.run_for(3s);
  int open_count = 0;
  int replay_count = 0;
  SingleGroupCluster::delay_messages(server, [&](const Message& message) {
    if (message.client.has_open_request()) {
      ++(message.client.open_request().has_replay() ? replay_count : open_count);
    }
    return false;
  });
  cluster.get_network().reset_connections({"host-0", "server-1"});
  cluster.run_for(5s);
  server.frame_filter = nullptr;
  EXPECT_EQ(open_count, 1);
  EXPECT_LT(replay_count, 5);
}

TEST_F(WriteReplay, AWriteIntoAHoleDoesNotReadAsZeros) {
  ASSERT_TRUE(cluster.disk.write_range(kHole));
  roll_back_without_partner();
  expect_wait_for_partner(kHole);
}

TEST_F(WriteReplay, AZeroingIsRestoredWithoutThePartner) {
  ASSERT_TRUE(cluster.write_block());
  ASSERT_TRUE(cluster.disk.get_client().execute_request(kZero, {0, 2 * kUnitBytes}));
  roll_back_without_partner();
  EXPECT_TRUE(cluster.disk.read_range({0, 2 * kUnitBytes}, 1s));
  expect_no_error();
}

TEST_F(WriteReplay, AnOverwriteEndsTheWait) {
  ASSERT_TRUE(cluster.write_block());
  roll_back_without_partner();
  ASSERT_TRUE(cluster.write_block());
  EXPECT_TRUE(cluster.read_block());
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

/// No server can answer a read of `kBlock`, so the read can only return the data of a later write.
class OvertakenRead : public WriteReplay {
 protected:
  /// Restarts the agent while the write that overtook the read is stored and has no reply.
  /// `reply_order` gets the types of both requests in the order of their replies.
  void restart_agent_before_write_reply() {
    ASSERT_TRUE(cluster.write_block());
    roll_back_without_partner();
    ASSERT_TRUE(cluster.disk.read_range(kOtherBlock, 5s));
    DiskClient& client = named_client ? *named_client : cluster.disk.get_client();
    client.submit_request(kRead, kBlock, [this](auto&&...) { reply_order.push_back(kRead); });
    cluster.run_for(2s);
    host.frame_filter = [](const Identity& /*peer*/, const Frame& frame) {
      return frame.type == MessageType::kIoReply ? kDropFrame : kDeliverFrame;
    };
    client.submit_request(kWrite, kBlock, [this](auto&&...) { reply_order.push_back(kWrite); });
    cluster.run_for(20ms);
    ASSERT_THAT(reply_order, IsEmpty());
    host.crash();
    host.frame_filter = nullptr;
    host.start();
    ASSERT_TRUE(cluster.wait_until([&] { return reply_order.size() == 2; }));
    expect_no_error();
  }

  std::vector<check::RequestType> reply_order;
  /// Unlike the cluster's clients, it has a process name, by which an agent knows its reconnection.
  std::unique_ptr<SimNetworkInterface> named_network;
  std::optional<DiskClient> named_client;
};

TEST_F(OvertakenRead, CompletesAfterItsWriteOverNbd) {
  // The next process of the agent has a socket holder.
  cluster.get_network().get_options().retains_streams = true;
  host.restart();
  ASSERT_NO_FATAL_FAILURE(restart_agent_before_write_reply());
  EXPECT_THAT(reply_order, ElementsAre(kWrite, kRead));
}

TEST_F(OvertakenRead, CompletesAfterItsWriteOverNbdWithoutASocketHolder) {
  host.config.is_process_running = [](const std::string& process) { return process == "vm"; };
  host.restart();
  ASSERT_TRUE(cluster.write_block());
  SimProcess& process = cluster.get_client_environment().process;
  named_network = cluster.get_network().attach(process, {.name = "vm"});
  named_client.emplace(ClientEnvironment{process, *named_network}, cluster.disk.get_history(),
                       cluster.disk.get_client().get_socket_path(), 0);
  ASSERT_NO_FATAL_FAILURE(restart_agent_before_write_reply());
  EXPECT_THAT(reply_order, ElementsAre(kWrite, kRead));
}

TEST_F(OvertakenRead, CompletesAfterItsWriteOverVhostUser) {
  cluster.disk.use_vhost_user();
  ASSERT_NO_FATAL_FAILURE(restart_agent_before_write_reply());
  EXPECT_THAT(reply_order, ElementsAre(kWrite, kRead));
}

TEST_F(WriteReplay, OutlastsTheAgentAndTheAttachment) {
  ASSERT_TRUE(cluster.write_block());
  roll_back_without_partner();
  cluster.crash_owner();
  cluster.move_disk();
  expect_wait_for_partner();
}

TEST_F(WriteReplay, ReachesASubstituteThatHasCopiedTheImage) {
  ASSERT_TRUE(cluster.write_block());
  host.set_paused(true);
  roll_back_without_partner();
  server.restart();
  ASSERT_TRUE(cluster.wait_until([&] { return server.is_serving(); }));
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.wait_until_replicated());
  host.set_paused(false);
  expect_wait_for_partner();
}

TEST_F(WriteReplay, ReachesASubstituteThatIsPromotedAfterItHasScannedTheImage) {
  ASSERT_TRUE(cluster.write_block());
  host.set_paused(true);
  cluster.crash_all_servers();
  server.device.restore_image(image);
  for (const ServerId index : {1, 2, 3}) {
    cluster.get_server(index).start();
  }
  const ServerNode& substitute = cluster.get_server(2);
  ASSERT_TRUE(cluster.wait_until([&] {
    return substitute.is_serving() &&
           substitute.get_role().get_store()->get_group_bytes(0) == 2 * kUnitBytes;
  }));
  // Any server that reaches etcd would commit the promotion.
  for (const ServerNode* node : cluster.get_servers()) {
    cluster.get_network().block_both_ways({node->get_name(), SimMetadata::kMachine});
  }
  host.set_paused(false);
  cluster.run_for(3s);
  ASSERT_FALSE(cluster.is_fully_replicated());
  cluster.get_network().heal_all();
  ASSERT_TRUE(cluster.wait_until_replicated());
  // The next agent has no replay log.
  host.restart(CrashKind::kPowerLoss);
  cluster.crash_and_evict(1);
  expect_wait_for_partner();
}

TEST_F(WriteReplay, RestoresAWriteThatThePartnerHasKeptInDoubt) {
  ASSERT_TRUE(cluster.write_block());
  host.set_paused(true);
  roll_back_without_partner();
  cluster.get_server(0).start();
  cluster.run_for(20s);
  ASSERT_TRUE(cluster.is_fully_replicated());
  host.set_paused(false);
  ASSERT_TRUE(cluster.read_block());
  cluster.run_for(3s);
  cluster.crash_and_evict(0);
  EXPECT_TRUE(cluster.read_block());
  expect_no_error();
}

TEST_F(WriteReplay, ReachesAMergeWhoseBaseWasRolledBack) {
  cluster.block_backfill(2);
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.disk.write_range(kHole));
  cluster.run_for(2s);
  cluster.crash_and_evict(0);
  server.device.restore_image(image);
  server.start();
  cluster.get_server(2).frame_filter = nullptr;
  // The merge may end between two evaluations of a predicate.
  bool has_merged = false;
  cluster.on_map_change = [&](const pb::ClusterMap&) {
    has_merged |= find_merge(cluster.get_map().groups(0)) != nullptr;
  };
  EXPECT_TRUE(cluster.wait_until([&] { return has_merged; }));
  cluster.on_map_change = nullptr;
  expect_wait_for_partner();
}

TEST_F(WriteReplay, IsRepeatedAfterASecondRollback) {
  ASSERT_TRUE(cluster.write_block());
  host.set_paused(true);
  roll_back_without_partner();
  ASSERT_TRUE(cluster.wait_until_replicated());
  const DeviceImage second_image = server.device.get_durable_image();
  const uint64_t position = server.get_role().get_store()->get_durable_position();
  // No position from after the replay reaches etcd.
  for (const ServerNode* node : cluster.get_servers()) {
    cluster.get_network().block_both_ways({node->get_name(), SimMetadata::kMachine});
  }
  host.set_paused(false);
  cluster.run_for(3s);
  ASSERT_GT(server.get_role().get_store()->get_durable_position(), position);
  cluster.crash_all_servers();
  cluster.get_network().heal_all();
  server.device.restore_image(second_image);
  server.start();
  cluster.get_server(3).start();
  cluster.wait_until_up(2, false);
  expect_wait_for_partner();
}

TEST_F(WriteReplay, DelaysNoReadAfterAPowerLossWithoutARollback) {
  ASSERT_TRUE(cluster.write_block());
  image = server.device.get_durable_image();
  record_replayed_writes();
  roll_back_without_partner();
  EXPECT_GT(replayed_sequences.size(), 0);
  EXPECT_TRUE(cluster.disk.read_range(kBlock, 100ms));
  EXPECT_THAT(cluster.call_api("GET", "/v1/status").body.dump(),
              testing::Not(HasSubstr("has lacked acknowledged writes")));
  expect_no_error();
}

TEST_F(WriteReplay, IsOmittedWhileThePartnerStaysComplete) {
  ASSERT_TRUE(cluster.write_block());
  record_replayed_writes();
  server.restart();
  cluster.run_for(10s);
  ASSERT_TRUE(server.is_serving());
  EXPECT_EQ(replayed_sequences.size(), 0);
}

TEST_F(WriteReplay, OmitsTheWritesThatRecordedPositionsCover) {
  cluster.disk.start_workload({.rate = 1000, .write_share = 1});
  cluster.run_for(5s);
  cluster.disk.stop_workloads();
  cluster.run_for(10ms);
  image = server.device.get_durable_image();
  record_replayed_writes();
  roll_back_without_partner();
  EXPECT_GT(replayed_sequences.size(), 0);
  // One interval of the records, and their commit.
  EXPECT_LT(replayed_sequences.size(), 300);
}

TEST_F(WriteReplay, EndsWithAnAcceptedLoss) {
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_all_servers();
  for (const ServerId index : {2, 3}) {
    cluster.get_server(index).start();
  }
  cluster.wait_until_up(0, false);
  cluster.wait_until_up(1, false);
  for (const char* name : {"server-0", "server-1"}) {
    ASSERT_EQ(cluster
                  .call_api("POST", fmt::format("/v1/servers/{}/abandon", name),
                            {{"accept_data_loss", true}})
                  .status,
              200);
  }
  EXPECT_TRUE(cluster.read_block());
}

/// Sends one replay to server 1, of a write that no server has.
class RawReplay : public WriteReplay {
 protected:
  RawReplay() {
    const Session session = get_store().get_fence(cluster.disk.get_id());
    request.set_disk(cluster.disk.get_id());
    encode_session(session, request.mutable_session());
    request.mutable_replay()->set_group_epoch(cluster.get_map().groups(0).epoch());
    write.set_offset(kHole.offset);
    write.set_length(kHole.length);
    encode_session(session, write.mutable_session());
    write.set_sequence(1000);
  }

  const BlockStore& get_store() { return *server.get_role().get_store(); }

  /// Returns the reply's status, or no value if the server closes the connection.
  std::optional<pb::OpenReply::Status> send_replay(const std::string& host_name = "host-0") {
    SimProcess process(cluster.get_simulation(), "raw-host");
    const auto network = cluster.get_network().attach(process, {Role::kHost, host_name});
    std::optional<pb::OpenReply::Status> status;
    bool is_closed = false;
    Channel channel(
        network->connect(server.config.listen_addresses[0], {.peer = {Role::kServer, "server-1"}}),
        {.on_frame = [&](Frame& frame) -> Result<> {
           if (pb::ClientMessage reply; frame.parse(reply) && reply.has_open_reply()) {
             status = reply.open_reply().status();
           }
           return {};
         },
         .on_closed = [&](const Error&) { is_closed = true; }});
    channel.send(MessageType::kClient, message);
    EXPECT_TRUE(cluster.wait_until([&] { return status || is_closed; }));
    return status;
  }

  std::vector<Extent> list_extents() {
    const RangePin pin = server.inspect_range(create_key_range(0, request.disk(), kHole));
    return list_versions(get_store(), 0, request.disk(), kHole);
  }
  void expect_unchanged_store() { EXPECT_THAT(list_extents(), IsEmpty()); }

  pb::ClientMessage message;
  pb::OpenRequest& request = *message.mutable_open_request();
  pb::WriteReplay::Write& write = *request.mutable_replay()->add_writes();
};

TEST_F(RawReplay, OfTheOwnerStoresAMarker) {
  EXPECT_EQ(send_replay(), pb::OpenReply::OK);
  EXPECT_THAT(list_extents(),
              testing::ElementsAre(testing::Field(&Extent::kind, ExtentKind::kLost)));
}

TEST_F(RawReplay, OfAnotherHostOrGroupEpochChangesNothing) {
  EXPECT_EQ(send_replay("host-1"), pb::OpenReply::RETRY_LATER);
  request.mutable_replay()->set_group_epoch(request.replay().group_epoch() + 1);
  EXPECT_EQ(send_replay(), pb::OpenReply::RETRY_LATER);
  request.mutable_replay()->set_group(1);
  EXPECT_EQ(send_replay(), pb::OpenReply::RETRY_LATER);
  expect_unchanged_store();
}

TEST_F(RawReplay, OfALaterSessionsWriteClosesTheConnection) {
  write.mutable_session()->set_attach_epoch(write.session().attach_epoch() + 1);
  EXPECT_EQ(send_replay(), std::nullopt);
  expect_unchanged_store();
}

TEST_F(RawReplay, OfAnInvalidRangeClosesTheConnection) {
  for (const uint64_t length : {uint64_t{0}, uint64_t{1}, 2 * kMaxFragmentBytes}) {
    write.set_length(length);
    EXPECT_EQ(send_replay(), std::nullopt) << length;
  }
  expect_unchanged_store();
}

TEST_F(RawReplay, OfTooManyWritesClosesTheConnection) {
  for (size_t index = 0; index < kMaxReplayWriteCount; ++index) {
    *request.mutable_replay()->add_writes() = write;
  }
  EXPECT_EQ(send_replay(), std::nullopt);
  expect_unchanged_store();
}

}  // namespace
}  // namespace flowdisk::sim
