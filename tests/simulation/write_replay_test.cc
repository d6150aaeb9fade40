// A host that survives reveals the rollback of a store that no recorded position reveals.
#include "base/safety_rule.h"
#include "placement/merge.h"
#include "protocol/channel.h"
#include "protocol/session_codec.h"
#include "server/requests/extent_merge.h"
#include "simulation/open_bug.h"
#include "simulation/write_replay_fixtures.h"

namespace flowdisk::sim {
namespace {

using enum check::RequestType;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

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
  // The substitute copies nothing, not even the replayed write.
  SingleGroupCluster::delay_messages(cluster.get_server(2), [](const Message& message) {
    return message.peer.sync_reply().has_end() || !message.peer.sync_reply().extents().empty();
  });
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

TEST_F(WriteReplay, DelaysNoReadWhileThePartnerStaysComplete) {
  ASSERT_TRUE(cluster.write_block());
  for (ServerNode* node : cluster.get_servers()) {
    SingleGroupCluster::delay_messages(
        *node, [](const Message& message) { return message.client.open_request().has_replay(); });
  }
  server.restart();
  cluster.run_for(10s);
  ASSERT_TRUE(server.is_serving());
  EXPECT_TRUE(cluster.disk.read_range(kBlock, 10ms));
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

TEST_F(WriteReplay, LeavesNoLostMarkerAfterAnAcceptedLoss) {
  ASSERT_TRUE(cluster.write_block());
  roll_back_without_partner();
  ASSERT_EQ(
      cluster.call_api("POST", "/v1/servers/server-0/abandon", {{"accept_data_loss", true}}).status,
      200);
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock));
  cluster.disk.read_range(kBlock);
  const check::Request read = cluster.disk.get_record().requests.back();
  EXPECT_THAT(read.outcome, testing::AnyOf(check::Outcome::kSuccess, check::Outcome::kError));
  expect_unless_open_bug("FAIL-33", read.error_number, testing::Eq(0));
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

TEST_F(RawReplay, IntoASealedLayerChangesNothing) {
  cluster.get_network().heal_all();
  cluster.run_for(3s);
  ASSERT_EQ(cluster.call_api("POST", "/v1/snapshots", {{"snapshots", {"disk-0@a"}}}).status, 201);
  cluster.run_for(2s);
  EXPECT_EQ(send_replay(), pb::OpenReply::OK);
  expect_unchanged_store();
}

TEST_F(RawReplay, IntoALayerThatRelease030HasSealedChangesNothing) {
  cluster.get_network().heal_all();
  cluster.run_for(3s);
  removed_safety_rules = uint64_t{1} << std::to_underlying(SafetyRule::kReplayToSubstitutes);
  const ApiResult result = cluster.call_api("POST", "/v1/snapshots", {{"snapshots", {"disk-0@a"}}});
  removed_safety_rules = 0;
  ASSERT_EQ(result.status, 201);
  cluster.run_for(2s);
  EXPECT_EQ(send_replay(), pb::OpenReply::OK);
  expect_unless_open_bug("ACCESS-2", list_extents().size(), testing::Eq(0));
}

TEST_F(RawReplay, IntoTheLayerOfAnEarlierSnapshotChangesNothingAfterTheNextOne) {
  cluster.get_network().heal_all();
  cluster.run_for(3s);
  removed_safety_rules = uint64_t{1} << std::to_underlying(SafetyRule::kReplayToSubstitutes);
  const ApiResult result = cluster.call_api("POST", "/v1/snapshots", {{"snapshots", {"disk-0@a"}}});
  removed_safety_rules = 0;
  ASSERT_EQ(result.status, 201);
  ASSERT_EQ(cluster.call_api("POST", "/v1/snapshots", {{"snapshots", {"disk-0@b"}}}).status, 201);
  cluster.run_for(2s);
  EXPECT_EQ(send_replay(), pb::OpenReply::OK);
  expect_unchanged_store();
}

TEST_F(RawReplay, IntoASealedLayerOfAnUncheckedStoreChangesNothing) {
  cluster.get_network().heal_all();
  cluster.run_for(3s);
  ASSERT_EQ(cluster.call_api("POST", "/v1/snapshots", {{"snapshots", {"disk-0@a"}}}).status, 201);
  cluster.run_for(2s);
  image = server.device.get_durable_image();
  roll_back_without_partner();
  ASSERT_TRUE(cluster.disk.read_range(kOtherBlock, 10s));
  ASSERT_TRUE(cluster.get_map().groups(0).needs_tombstones());
  request.mutable_replay()->set_group_epoch(cluster.get_map().groups(0).epoch());
  ASSERT_EQ(send_replay(), pb::OpenReply::OK);
  expect_unchanged_store();
}

TEST_F(RawReplay, OfASnapshotsReaderIsRefused) {
  cluster.get_network().heal_all();
  cluster.run_for(3s);
  ASSERT_EQ(cluster.call_api("POST", "/v1/snapshots", {{"snapshots", {"disk-0@a"}}}).status, 201);
  SingleGroupCluster::delay_messages(server, [this](const Message& received) {
    if (const pb::OpenRequest& open = received.client.open_request(); open.view().is_read_only()) {
      request.set_disk(open.disk());
      *request.mutable_session() = *write.mutable_session() = open.session();
    }
    return false;
  });
  ASSERT_EQ(cluster.call_api("POST", "/v1/snapshots/disk-0@a/attach", {{"host", "host-1"}}).status,
            200);
  cluster.run_for(2s);
  server.frame_filter = nullptr;
  ASSERT_NE(request.disk(), cluster.disk.get_id());
  EXPECT_EQ(send_replay("host-1"), pb::OpenReply::FENCED);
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
