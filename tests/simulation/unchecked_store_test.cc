// What remains of a write that a rolled-back store lacks, while no session replays it.
#include "simulation/open_bug.h"
#include "simulation/write_replay_fixtures.h"

namespace flowdisk::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr const char* kDiscardEvent = "has discarded an unconfirmed write of disk 'disk-0'";

/// The host has lost its power together with the servers. Server 0 holds the last write in doubt,
/// and server 1 serves without it.
class WriteInDoubtOnLatePartner : public ReplayTransfer {
 protected:
  void SetUp() override {
    ReplayTransfer::SetUp();
    ASSERT_TRUE(cluster.disk.write_range(kHole));
    ASSERT_NO_FATAL_FAILURE(write_and_crash_servers());
    host.crash(CrashKind::kPowerLoss);
    roll_back_without_partner();
  }

  void start_partner() {
    cluster.get_server(0).start();
    cluster.run_for(20s);
    ASSERT_TRUE(cluster.is_fully_replicated());
  }

  std::string list_events() { return cluster.call_api("GET", "/v1/events").body.dump(); }
};

TEST_F(WriteInDoubtOnLatePartner, IsRestoredBeforeTheNextSession) {
  ASSERT_NO_FATAL_FAILURE(start_partner());
  cluster.crash_and_evict(0);
  host.start();
  EXPECT_TRUE(cluster.disk.read_range({0, kHole.end()}));
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  EXPECT_THAT(list_events(), Not(HasSubstr(kDiscardEvent)));
}

TEST_F(WriteInDoubtOnLatePartner, SurvivesASessionThatHasNotReadIt) {
  host.start();
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock));
  ASSERT_NO_FATAL_FAILURE(start_partner());
  cluster.crash_and_evict(0);
  EXPECT_TRUE(cluster.disk.read_range({0, kHole.end()}));
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  EXPECT_THAT(list_events(), Not(HasSubstr(kDiscardEvent)));
}

TEST_F(WriteInDoubtOnLatePartner, SurvivesInTheSectorsThatTheSessionHasNotOverwritten) {
  host.start();
  ASSERT_TRUE(cluster.disk.write_range({2 * kSectorBytes, kSectorBytes}));
  ASSERT_NO_FATAL_FAILURE(start_partner());
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

// The servers already have the new fence when they answer, as after a copy of the fences.
TEST_F(WriteInDoubtOnLatePartner, SurvivesARepeatedOpenRequest) {
  SingleGroupCluster::delay_messages(
      host, [](const Message& message) { return message.client.has_open_reply(); });
  host.start();
  cluster.run_for(3s);
  host.frame_filter = nullptr;
  cluster.get_network().reset_connections({});
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock));
  ASSERT_NO_FATAL_FAILURE(start_partner());
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(WriteInDoubtOnLatePartner, SurvivesAForcedAttachment) {
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock));
  ASSERT_NO_FATAL_FAILURE(start_partner());
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(WriteInDoubtOnLatePartner, SurvivesTwoSessionsThatHaveNotReadIt) {
  host.start();
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock));
  host.restart();
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock));
  ASSERT_NO_FATAL_FAILURE(start_partner());
  EXPECT_THAT(list_events(), HasSubstr(kDiscardEvent));
  ASSERT_TRUE(cluster.read_block());
  expect_unless_open_bug("STALE-32", cluster.list_safety_violations(), IsEmpty());
}

TEST_F(WriteInDoubtOnLatePartner, IsNeverReadAsOlderData) {
  host.start();
  ASSERT_TRUE(cluster.read_block());
  ASSERT_NO_FATAL_FAILURE(start_partner());
  EXPECT_THAT(list_events(), HasSubstr(kDiscardEvent));
  expect_unless_open_bug("STALE-33", cluster.list_safety_violations(), IsEmpty());
}

// The image has the previous write of `kOtherBlock` in doubt, so the next session rewrites that.
TEST_F(ReplayTransfer, WriteInDoubtOnALatePartnerSurvivesTheRepairOfItsSectors) {
  ASSERT_TRUE(cluster.disk.write_range(kOtherBlock));
  host.crash(CrashKind::kPowerLoss);
  roll_back_without_partner();
  host.start();
  ASSERT_TRUE(cluster.read_block());
  cluster.get_server(0).start();
  cluster.run_for(20s);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

// Server 0 has only the first write in doubt. The other members have acknowledged the second one.
TEST_F(ReplayTransfer, WriteInDoubtOnALatePartnerReplacesNoLaterWriteOfItsSession) {
  ASSERT_TRUE(cluster.disk.write_range(kOtherBlock));
  roll_back_without_partner();
  ASSERT_TRUE(cluster.disk.write_range(kOtherBlock));
  host.restart(CrashKind::kPowerLoss);
  ASSERT_TRUE(cluster.read_block());
  cluster.get_server(0).start();
  cluster.run_for(20s);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(ReplayTransfer, TrimInDoubtOnALatePartnerSurvivesASessionThatHasNotReadIt) {
  ASSERT_TRUE(cluster.disk.get_client().execute_request(check::RequestType::kZero, kBlock));
  host.crash(CrashKind::kPowerLoss);
  roll_back_without_partner();
  host.start();
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock));
  cluster.get_server(0).start();
  cluster.run_for(20s);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

/// After a plain power loss, only server 0 has a write that was never acknowledged. Host 1 owns the
/// disk. The write must not take effect in a sector that has been read without it.
class UnacknowledgedWriteOnLatePartner : public ReplayTransfer {
 protected:
  void SetUp() override {
    ReplayTransfer::SetUp();
    cluster.leave_write_in_doubt(0);
    image = server.device.get_durable_image();
    roll_back_without_partner();
    ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
    ASSERT_TRUE(cluster.disk.read_range(kOtherBlock));
  }

  void expect_consistent_reads_with_partner() {
    cluster.get_server(0).start();
    cluster.run_for(20s);
    EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  }
};

TEST_F(UnacknowledgedWriteOnLatePartner, DoesNotFollowAReadOfSomeSectors) {
  ASSERT_TRUE(cluster.disk.read_range({kSectorBytes, kSectorBytes}));
  ASSERT_TRUE(cluster.disk.read_range({4 * kSectorBytes, 2 * kSectorBytes}));
  expect_consistent_reads_with_partner();
}

TEST_F(UnacknowledgedWriteOnLatePartner, DoesNotFollowAReadOfAnEarlierSession) {
  ASSERT_TRUE(cluster.read_block());
  cluster.get_host(1).restart();
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock));
  expect_consistent_reads_with_partner();
}

TEST_F(UnacknowledgedWriteOnLatePartner, DoesNotFollowAReadOfASessionBeforeARepeatedOpenRequest) {
  ASSERT_TRUE(cluster.read_block());
  HostNode& owner = cluster.get_host(1);
  SingleGroupCluster::delay_messages(
      owner, [](const Message& message) { return message.client.has_open_reply(); });
  owner.restart();
  cluster.run_for(3s);
  owner.frame_filter = nullptr;
  cluster.get_network().reset_connections({});
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock));
  expect_consistent_reads_with_partner();
}

TEST_F(UnacknowledgedWriteOnLatePartner, DoesNotFollowAReadDuringItsRewrite) {
  bool is_rewriting = false;
  for (const ServerId index : {1, 2}) {
    SingleGroupCluster::delay_messages(
        cluster.get_server(index),
        [&](const Message& message) {
          is_rewriting |= message.is_write;
          return message.is_write;
        },
        100ms);
  }
  cluster.get_server(0).start();
  ASSERT_TRUE(cluster.wait_until([&] { return is_rewriting; }));
  EXPECT_FALSE(cluster.disk.read_range(kBlock, 50ms));
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 10ms));
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

// Only server 0 learns of the interrupted snapshot and of a write in its new top layer. The next
// session's own snapshot makes that layer the top layer again (STALE-39).
TEST_F(ReplayTransfer, UnacknowledgedWriteOnALatePartnerDoesNotFollowASnapshot) {
  ASSERT_TRUE(cluster.read_block());
  const auto& observations = cluster.disk.get_record().observations;
  const check::SectorValue expected_value = observations.back().value;
  for (const ServerId index : {1, 2, 3}) {
    SingleGroupCluster::delay_messages(cluster.get_server(index), [](const Message& message) {
      return message.is_write || message.client.has_open_request();
    });
  }
  cluster.call_api("POST", "/v1/snapshots", {{"snapshots", {"disk-0@interrupted"}}}, 100ms);
  cluster.start_write();
  cluster.crash_owner();
  cluster.find_leader()->restart();
  for (ServerNode* node : cluster.get_servers()) {
    node->frame_filter = nullptr;
  }
  image = server.device.get_durable_image();
  roll_back_without_partner();
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock));
  ASSERT_EQ(cluster.call_api("POST", "/v1/snapshots", {{"snapshots", {"disk-0@a"}}}).status, 201);
  cluster.get_server(0).start();
  cluster.run_for(20s);
  ASSERT_TRUE(cluster.read_block());
  EXPECT_EQ(observations.back().value, expected_value);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(ReplayTransfer, DiscardOfAWriteInDoubtIsNoEventBesideAContinuousCopy) {
  cluster.leave_write_in_doubt(1);
  cluster.crash_and_evict(1);
  cluster.move_disk();
  cluster.run_for(5s);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  EXPECT_THAT(cluster.call_api("GET", "/v1/events").body.dump(), Not(HasSubstr(kDiscardEvent)));
}

TEST_F(ReplayTransfer, RefusesToAbandonThePartnerWhileTheHostIsDown) {
  ASSERT_NO_FATAL_FAILURE(write_and_crash_servers());
  host.crash();
  roll_back_without_partner();
  ASSERT_TRUE(cluster.wait_until_replicated());
  for (const ApiResult& result : {cluster.call_api("POST", "/v1/servers/server-0/abandon"),
                                  cluster.call_api("DELETE", "/v1/servers/server-0")}) {
    EXPECT_EQ(result.status, 409);
    EXPECT_THAT(result.body.dump(), HasSubstr("host 'host-0' is not connected"));
  }
  host.start();
  expect_wait_for_partner();
}

TEST_F(ReplayTransfer, AbandonsThePartnerOnceTheHostHasFoundNoRollback) {
  ASSERT_NO_FATAL_FAILURE(write_and_crash_servers());
  host.crash();
  image = server.device.get_durable_image();
  roll_back_without_partner();
  ASSERT_TRUE(cluster.wait_until_replicated());
  ASSERT_EQ(cluster.call_api("POST", "/v1/servers/server-0/abandon").status, 409);
  host.start();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.call_api("POST", "/v1/servers/server-0/abandon").status, 200);
  EXPECT_TRUE(cluster.read_block());
  expect_no_error();
}

/// The disk is detached, and only etcd knows that server 1 may lack its last write.
class StoredLogOfDetachedDisk : public ReplayTransfer {
 protected:
  void SetUp() override {
    ReplayTransfer::SetUp();
    ASSERT_NO_FATAL_FAILURE(write_and_crash_servers());
    ASSERT_NO_FATAL_FAILURE(detach_disk());
    host.crash(CrashKind::kPowerLoss);
  }

  ApiResult abandon_partner(bool accepts_data_loss) {
    return cluster.call_api("POST", "/v1/servers/server-0/abandon",
                            {{"accept_data_loss", accepts_data_loss}});
  }
};

TEST_F(StoredLogOfDetachedDisk, KeepsThePartnerUntilItsLossIsAccepted) {
  roll_back_without_partner();
  ASSERT_TRUE(cluster.wait_until_replicated());
  for (const ApiResult& result :
       {abandon_partner(false), cluster.call_api("DELETE", "/v1/servers/server-0")}) {
    EXPECT_EQ(result.status, 409);
    EXPECT_THAT(result.body.dump(), HasSubstr("the last writes of disk 'disk-0'"));
  }
  EXPECT_EQ(abandon_partner(true).status, 200);
}

TEST_F(StoredLogOfDetachedDisk, ReleasesThePartnerAfterAReplayThatFindsNoRollback) {
  image = server.device.get_durable_image();
  roll_back_without_partner();
  ASSERT_TRUE(cluster.wait_until_replicated());
  ASSERT_EQ(abandon_partner(false).status, 409);
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  cluster.run_for(5s);
  EXPECT_EQ(abandon_partner(false).status, 200);
  EXPECT_TRUE(cluster.read_block());
  expect_no_error();
}

}  // namespace
}  // namespace flowdisk::sim
