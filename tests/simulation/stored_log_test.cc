// The servers pass the replay log in etcd to a host that starts without a manager (STALE-27).
#include "manager/catalog/catalog_keys.h"
#include "protocol/channel.h"
#include "simulation/write_replay_fixtures.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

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

/// Host 0 reaches servers 2 and 3, which run throughout, but no manager.
class HostWithoutAManager : public WriteReplay {
 protected:
  /// Host 0 loses power 5 s after both servers of a write. Server 1 then starts from `image`.
  void crash_servers_and_then_host() {
    ASSERT_TRUE(cluster.write_block());
    cluster.get_server(0).crash(CrashKind::kPowerLoss);
    server.crash(CrashKind::kPowerLoss);
    cluster.run_for(5s);
    host.crash(CrashKind::kPowerLoss);
    host.state_file.is_unwritable = false;
    server.device.restore_image(image);
    server.start();
    cluster.run_for(5s);
    host.start();
    ASSERT_TRUE(cluster.disk.read_range(kOtherBlock, 10s));
    ASSERT_THAT(cluster.list_safety_violations(), IsEmpty());
  }
};

TEST_F(HostWithoutAManager, ReplaysItsStateFileAfterALaterPowerLoss) {
  ASSERT_NO_FATAL_FAILURE(crash_servers_and_then_host());
  expect_wait_for_partner();
}

TEST_F(HostWithoutAManager, ReadsNoOlderDataAfterALaterPowerLossWithAnUnwritableStateFile) {
  host.state_file.is_unwritable = true;
  ASSERT_NO_FATAL_FAILURE(crash_servers_and_then_host());
  expect_wait_for_partner();
  // The manager has taken the batch over.
  EXPECT_EQ(count_stored_batches(), 0);
}

TEST_F(HostWithoutAManager, LeavesItsLogWithAServerDuringAnOutageOfEtcd) {
  host.state_file.is_unwritable = true;
  cluster.get_metadata().set_available(false);
  cluster.get_simulation().schedule_after(7s,
                                          [this] { cluster.get_metadata().set_available(true); });
  ASSERT_NO_FATAL_FAILURE(crash_servers_and_then_host());
  expect_wait_for_partner();
}

TEST_F(HostWithoutAManager, ServerStoresOnlyTheOwnersWritesUpToItsLimit) {
  cluster.get_manager(0).crash();
  const auto send_batches = [this](const std::string& host_name, size_t batch_count) {
    SimProcess process(cluster.get_simulation(), "raw-host");
    const auto network = cluster.get_network().attach(process, {Role::kHost, host_name});
    Channel channel(
        network->connect(server.config.listen_addresses[0], {.peer = {Role::kServer, "server-1"}}),
        {.on_frame = [](Frame&) -> Result<> { return {}; }, .on_closed = [](const Error&) {}});
    pb::ClientMessage message;
    pb::UnsavedWrites& writes = *message.mutable_ping()->mutable_unsaved_writes();
    writes.set_disk(cluster.disk.get_id());
    for (size_t index = 0; index < batch_count; ++index) {
      writes.set_records(fmt::format("{:<{}}", index, kMaxReleasedBatchBytes));
      channel.send(MessageType::kClient, message);
      cluster.run_for(50ms);
    }
    cluster.run_for(2s);
  };
  send_batches("host-1", 1);
  EXPECT_EQ(count_stored_batches(), 0);
  constexpr size_t kMaxBatchCount = kMaxReleasedHostBytes / kMaxReleasedBatchBytes;
  send_batches("host-0", kMaxBatchCount + 1);
  EXPECT_EQ(count_stored_batches(), kMaxBatchCount);
}

TEST_F(HostWithoutAManager, StoresNothingThroughTheServersWithAWritableStateFile) {
  ASSERT_NO_FATAL_FAILURE(crash_servers_and_then_host());
  EXPECT_EQ(count_stored_batches(), 0);
}

}  // namespace
}  // namespace flowdisk::sim
