// The servers restore the writes that a full replay log has dropped (STALE-23).
#include "server/requests/tombstone_merge.h"
#include "simulation/write_replay_fixtures.h"

namespace flowdisk::sim {
namespace {

using enum check::RequestType;
using testing::IsEmpty;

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

TEST_F(FullReplayLog, DelaysNoLargeZeroingAfterARollback) {
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  cluster.run_for(3s);
  image = server.device.get_durable_image();
  isolate_servers_from_etcd();
  for (uint64_t index = 0; index < 2 * kMaxWriteCount; ++index) {
    ASSERT_TRUE(disk.write_range({index * kSectorBytes, kSectorBytes}));
  }
  cluster.run_for(3s);
  cluster.crash_all_servers();
  cluster.get_network().heal_all();
  roll_back_without_partner();
  EXPECT_TRUE(disk.get_client().execute_request(kZero, {kMiB / 2, kMiB / 2}, 5s));
  EXPECT_FALSE(disk.read_range(kBlock, 5s));
  cluster.get_server(0).start();
  EXPECT_TRUE(disk.read_range({0, kMiB}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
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

enum class PartnerLoss : uint8_t { kWiped, kRemoved, kAbandoned };

/// Server 1 is rolled back, and the copy of server 0 is then lost. No call has `accept_data_loss`.
class LostPartner : public FullReplayLog, public testing::WithParamInterface<PartnerLoss> {
 protected:
  /// Reads `kBlock` before and after the loss. The API may refuse to remove server 0.
  void lose_partner() {
    cluster.run_for(30s);
    ASSERT_FALSE(cluster.read_block());
    ASSERT_THAT(cluster.list_safety_violations(), IsEmpty());
    if (GetParam() == PartnerLoss::kWiped) {
      cluster.get_server(0).device.wipe();
      cluster.get_server(0).start();
    } else {
      const auto result = GetParam() == PartnerLoss::kRemoved
                              ? cluster.call_api("DELETE", "/v1/servers/server-0")
                              : cluster.call_api("POST", "/v1/servers/server-0/abandon");
      ASSERT_THAT(result.status, testing::AnyOf(200, 409)) << result.body;
    }
    cluster.run_for(30s);
    cluster.read_block();
  }
};

TEST_P(LostPartner, CausesNoStaleReadOfALoggedWrite) {
  ASSERT_NO_FATAL_FAILURE(write_and_crash_servers());
  roll_back_without_partner();
  ASSERT_NO_FATAL_FAILURE(lose_partner());
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_P(LostPartner, CausesNoStaleReadOfADroppedWrite) {
  ASSERT_NO_FATAL_FAILURE(drop_write_and_crash_servers());
  roll_back_without_partner();
  // The lost markers of the writes that the log still has would make the API refuse the removal.
  ASSERT_TRUE(cluster.disk.write_range({kHole.end(), 2 * kMaxWriteCount * kSectorBytes}, 10s));
  ASSERT_NO_FATAL_FAILURE(lose_partner());
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
  host.restart(CrashKind::kPowerLoss);
  EXPECT_FALSE(cluster.disk.read_range(kBlock, 10s));

  if (GetParam() == PartnerLoss::kWiped) {
    cluster.crash_and_evict(0);
  }
  const auto result =
      cluster.call_api("POST", "/v1/servers/server-0/abandon", {{"accept_data_loss", true}});
  ASSERT_EQ(result.status, 200) << result.body;
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 30s));
}

TEST_F(DroppedWrite, DelaysNoReadAfterAWipeWithoutARollback) {
  image = server.device.get_durable_image();
  roll_back_without_partner();
  cluster.get_server(0).device.wipe();
  cluster.get_server(0).start();
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.disk.read_range(kBlock, 1s));
  expect_no_error();
}

TEST_F(FullReplayLog, DelaysASnapshotUntilTheFailedHolderOfADroppedWriteIsReplaced) {
  cluster.block_backfill(2);
  isolate_servers_from_etcd();
  for (uint64_t index = 0; index < 2 * kMaxWriteCount; ++index) {
    ASSERT_TRUE(cluster.disk.write_range({index * kSectorBytes, kSectorBytes}));
  }
  server.crash();
  cluster.get_network().heal_all();
  cluster.run_for(5s);
  const auto take_snapshot = [this] {
    return cluster.call_api("POST", "/v1/snapshots", {{"snapshots", {"disk-0@a"}}}).status;
  };
  EXPECT_NE(take_snapshot(), 201);
  cluster.get_server(2).frame_filter = nullptr;
  cluster.get_network().reset_connections({});
  cluster.run_for(20s);
  EXPECT_EQ(take_snapshot(), 201);
}

INSTANTIATE_TEST_SUITE_P(, LostPartner,
                         testing::Values(PartnerLoss::kWiped, PartnerLoss::kRemoved,
                                         PartnerLoss::kAbandoned));

}  // namespace
}  // namespace flowdisk::sim
