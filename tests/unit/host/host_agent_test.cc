#include "host/host_agent.h"

#include <gmock/gmock.h>

#include <cerrno>
#include <map>

#include "base/checksum.h"
#include "host/export_address.h"
#include "host/work_pacer.h"
#include "protocol/channel.h"
#include "protocol/host_state.pb.h"
#include "protocol/manager_link.h"
#include "sim/runtime/file.h"
#include "unit/host/fake_pool.h"
#include "unit/nbd/raw_client.h"

namespace flowdisk::host {
namespace {

using nbd::Command;
using nbd::RawClient;
using nbd::SimpleReply;
using testing::HasSubstr;

/// Accepts one host and records what it sends.
struct FakeManager {
  FakeManager(EventLoop& loop, Network& network)
      : listener(*network.listen("manager:1", LinkKind::kControl,
                                 [this](auto connection) { accept_host(std::move(connection)); })),
        heartbeat_timer(loop, [this] {
          pb::ControlMessage message;
          message.mutable_heartbeat();
          send_message(message);
        }) {}

  void accept_host(std::unique_ptr<Connection> connection) {
    channel = std::make_unique<Channel>(
        std::move(connection),
        Channel::Callbacks{.on_frame = [this](Frame& frame) { return record_frame(frame); },
                           .on_closed = [](const Error&) {}});
    pb::ControlMessage message;
    message.mutable_greeting()->set_is_leader(true);
    send_message(message);
  }

  void send_message(const pb::ControlMessage& message) {
    channel->send(MessageType::kControl, message);
    heartbeat_timer.start_after(kHeartbeatInterval);
  }

  Result<> record_frame(const Frame& frame) {
    pb::ControlMessage message;
    EXPECT_TRUE(frame.parse(message));
    for (const pb::AttachmentStatus& entry : message.attachment_status_report().statuses()) {
      status = entry;
      statuses[entry.disk()] = entry;
    }
    for (const pb::UnmetEvent& event : message.event_report().events()) {
      events[event.id()] = event;
    }
    if (message.has_demand_report()) {
      reports.push_back(message.demand_report());
    }
    inventory_size += message.inventory().attachments_size();
    is_ownership_requested |= message.has_ownership_request();
    return {};
  }

  std::unique_ptr<Listener> listener;
  std::unique_ptr<Channel> channel;
  Timer heartbeat_timer;
  pb::AttachmentStatus status;
  std::map<DiskId, pb::AttachmentStatus> statuses;
  int inventory_size = 0;
  std::map<uint64_t, pb::UnmetEvent> events;
  std::vector<pb::DemandReport> reports;
  bool is_ownership_requested = false;
};

class HostAgentTest : public testing::Test {
 protected:
  HostAgentTest() {
    attachment.set_disk(7);
    attachment.set_name("disk");
    attachment.set_size_bytes(kGiB);
    attachment.set_attach_epoch(1);
    attachment.set_is_predecessor_released(true);
    manager.emplace(peer_process, *peer_network);
    restart_agent();
    // In its first second, a process delays an attachment that it may have forgotten.
    simulation.run_for(2s);
    manager->reports.clear();
  }

  void restart_agent() {
    if (process) {
      process->crash();
    }
    agent.reset();
    open_file.reset();
    interface.reset();
    interface = network.attach(process.emplace(simulation, "host"), {Role::kHost, "host"});
    open_file = file.open(*process);
    agent = start_host_agent(*process, *interface, *open_file, config,
                             std::make_unique<FakePool>(*process, pool),
                             [this](const Error& error) { fatal_error = error.message; });
    simulation.run_for(20ms);
  }

  /// Sends a complete update with `attachment`, or with no disk.
  void send_update(bool is_attached = true) {
    pb::ControlMessage message;
    message.mutable_attachment_update()->set_is_complete(true);
    attachment.set_revision(attachment.revision() + 1);
    if (is_attached) {
      *message.mutable_attachment_update()->add_attachments() = attachment;
    }
    manager->send_message(message);
    simulation.run_for(20ms);
  }

  void move_ownership(bool is_standby) {
    attachment.set_attach_epoch(attachment.attach_epoch() + 1);
    attachment.set_is_standby(is_standby);
    send_update();
  }

  RawClient& connect_client() {
    RawClient& client =
        clients.emplace_back(simulation, peer_network->connect_unix("/run/disk.sock"));
    EXPECT_EQ(client.negotiate_export(), attachment.size_bytes());
    return client;
  }

  RawClient& connect_and_write(ByteRange range = {0, 512}) {
    RawClient& client = connect_client();
    client.send_request(Command::kWrite, 1, range);
    simulation.run_for(10ms);
    return client;
  }

  sim::Simulation simulation;
  sim::SimNetwork network{simulation};
  sim::SimProcess peer_process{simulation, "manager"};
  std::unique_ptr<sim::SimNetworkInterface> peer_network =
      network.attach(peer_process, {Role::kManager, "manager"});
  std::optional<FakeManager> manager;
  std::deque<RawClient> clients;
  FakePoolState pool;
  sim::SimFile file;
  HostConfig config{"host", "/run", {{"manager", "manager:1"}}};
  std::optional<sim::SimProcess> process;
  std::unique_ptr<Network> interface;
  std::unique_ptr<StateFile> open_file;
  std::unique_ptr<HostAgent> agent;
  std::string fatal_error;
  pb::Attachment attachment;
};

TEST_F(HostAgentTest, SocketOfGenerationZeroReturnsOnlyIfItEndedWithoutAClient) {
  send_update();
  send_update(/*is_attached=*/false);
  move_ownership(/*is_standby=*/false);
  EXPECT_EQ(manager->status.export_generation(), 0);
  connect_client();
  send_update(/*is_attached=*/false);
  restart_agent();
  simulation.run_for(2s);
  move_ownership(/*is_standby=*/false);
  EXPECT_EQ(manager->status.export_generation(), attachment.revision());
}

TEST_F(HostAgentTest, SocketOfGenerationZeroDoesNotReturnAfterAMissedOwner) {
  send_update();
  connect_client();
  move_ownership(/*is_standby=*/false);
  EXPECT_EQ(manager->status.export_generation(), attachment.revision());
}

TEST_F(HostAgentTest, OlderManagerRepeatsNoRevocationOfAnAbortedMigration) {
  attachment.mutable_policy()->set_limit(100);
  attachment.set_writer_export_generation(5);
  send_update();
  simulation.run_for(6s);
  RawClient& client = connect_and_write({0, 2 * kMiB});
  EXPECT_EQ(client.receive_reply(10ms), (SimpleReply{1, 0}));
  client.send_request(Command::kWrite, 2, {0, 512});
  // A manager of release 88abd4d omits the field.
  for (const uint64_t generation : {0, 5}) {
    attachment.set_writer_export_generation(generation);
    send_update();
  }
  EXPECT_EQ(client.receive_reply(10s), (SimpleReply{2, 0}));
}

TEST_F(HostAgentTest, RestartsWithoutAManagerUnderTheNextSessionCounter) {
  attachment.set_is_predecessor_released(false);
  send_update();
  EXPECT_EQ(manager->status.nbd_uri(), "nbd+unix:///disk?socket=/run/disk.sock");
  EXPECT_FALSE(pool.is_predecessor_released);
  const uint32_t first_counter = pool.session.counter;
  manager.reset();
  restart_agent();
  EXPECT_EQ(pool.session, (Session{1, first_counter + 1}));
  EXPECT_TRUE(pool.is_predecessor_released);
  EXPECT_EQ(connect_and_write().receive_reply(), (SimpleReply{1, 0}));
}

TEST_F(HostAgentTest, OpensNoSessionAndSendsNoStatusBeforeTheStateIsDurable) {
  file.save_latency = {1s, 1001ms};
  send_update();
  EXPECT_FALSE(pool.has_session);
  EXPECT_EQ(manager->status.revision(), 0);
  simulation.run_for(3s);
  EXPECT_TRUE(pool.has_session);
  EXPECT_EQ(manager->status.revision(), 1);
}

TEST_F(HostAgentTest, ChargesALargeRequestAcrossTwoRestarts) {
  attachment.mutable_policy()->set_limit(100);
  send_update();
  simulation.run_for(6s);
  EXPECT_EQ(connect_and_write({0, 2 * kMiB}).receive_reply(10ms), (SimpleReply{1, 0}));
  restart_agent();
  restart_agent();
  RawClient& client = connect_and_write();
  EXPECT_EQ(client.receive_reply(2500ms), std::nullopt);
  EXPECT_EQ(client.receive_reply(2s), (SimpleReply{1, 0}));
  simulation.run_for(15s);
  restart_agent();
  EXPECT_EQ(connect_and_write().receive_reply(200ms), (SimpleReply{1, 0}));
}

TEST_F(HostAgentTest, SendsNoBurstOfQueuedRepliesAfterALongPause) {
  constexpr size_t kReplyBytes = 16;
  attachment.mutable_policy()->set_limit(500);
  send_update();
  simulation.run_for(6s);
  pool.is_stalled = true;
  const RawClient& client = connect_client();
  for (uint64_t cookie = 0; cookie < 200; ++cookie) {
    client.send_request(Command::kWrite, cookie, {0, 512});
  }
  simulation.run_for(1s);
  pool.is_stalled = false;
  simulation.run_for(50ms);
  process->set_paused(true);
  simulation.run_for(10s);
  const size_t earlier_bytes = client.received.size();
  process->set_paused(false);
  simulation.run_for(21ms);
  EXPECT_NEAR(client.received.size() - earlier_bytes, 9 * kReplyBytes, 2 * kReplyBytes);
}

TEST_F(HostAgentTest, FencedDiskHoldsRequestsAndStaysFencedAfterARestart) {
  send_update();
  pool.is_fencing = true;
  const RawClient& first_client = connect_and_write();
  EXPECT_EQ(manager->status.state(), pb::AttachmentStatus::FENCED);
  simulation.run_for(60s);
  EXPECT_THAT(first_client.received, testing::IsEmpty());
  pool.is_fencing = false;
  restart_agent();
  send_update();
  EXPECT_FALSE(pool.has_session);
  const RawClient& client = connect_and_write();
  simulation.run_for(60s);
  EXPECT_THAT(client.received, testing::IsEmpty());
  EXPECT_FALSE(client.is_closed);
  send_update(/*is_attached=*/false);
  EXPECT_TRUE(client.is_closed);
  EXPECT_THAT(client.received, testing::IsEmpty());
}

TEST_F(HostAgentTest, ReleasesADiskThatACompleteUpdateOmits) {
  send_update();
  const RawClient& client = connect_client();
  send_update(/*is_attached=*/false);
  EXPECT_EQ(manager->status.state(), pb::AttachmentStatus::RELEASED);
  EXPECT_EQ(manager->status.released_attach_epoch(), 1);
  EXPECT_TRUE(client.is_closed);
  restart_agent();
  EXPECT_FALSE(agent->is_exporting("disk"));
}

TEST_F(HostAgentTest, DropsTheQueuedWritesOfAnEarlierAttachment) {
  attachment.mutable_policy()->set_limit(1);
  send_update();
  const RawClient& client = connect_and_write();
  move_ownership(/*is_standby=*/false);
  simulation.run_for(10s);
  EXPECT_TRUE(client.is_closed);
  EXPECT_EQ(pool.submitted_fragment_count, 0);
}

TEST_F(HostAgentTest, DiscardsAThrottledWriteOfAnOlderConnection) {
  attachment.mutable_policy()->set_limit(1);
  send_update();
  RawClient& old_client = connect_and_write();
  EXPECT_EQ(connect_and_write().receive_reply(), (SimpleReply{1, 0}));
  EXPECT_EQ(old_client.receive_reply(), (SimpleReply{1, EPERM}));
  EXPECT_EQ(pool.submitted_fragment_count, 1);
}

TEST_F(HostAgentTest, GrowsTheExportUnderAnOpenConnection) {
  send_update();
  RawClient& client = connect_and_write({kGiB, 512});
  EXPECT_EQ(client.receive_reply(), (SimpleReply{1, ENOSPC}));
  attachment.set_size_bytes(2 * kGiB);
  send_update();
  client.send_request(Command::kWrite, 2, {kGiB, 512});
  EXPECT_EQ(client.receive_reply(), (SimpleReply{2, 0}));
  connect_client();
}

TEST_F(HostAgentTest, StandbyExportHoldsARequestUntilItOwnsTheDisk) {
  move_ownership(/*is_standby=*/true);
  connect_client();
  EXPECT_FALSE(manager->is_ownership_requested);
  RawClient& client = connect_and_write();
  EXPECT_EQ(client.receive_reply(1s), std::nullopt);
  EXPECT_TRUE(manager->is_ownership_requested);
  EXPECT_FALSE(pool.has_session);
  move_ownership(/*is_standby=*/false);
  EXPECT_EQ(client.receive_reply(), (SimpleReply{1, 0}));
}

TEST_F(HostAgentTest, OwnerCompletesItsRequestsBeforeItStandsBy) {
  send_update();
  pool.is_stalled = true;
  RawClient& client = connect_and_write();
  move_ownership(/*is_standby=*/true);
  EXPECT_EQ(manager->status.state(), pb::AttachmentStatus::SERVING);
  pool.is_stalled = false;
  simulation.run_for(20ms);
  EXPECT_EQ(client.receive_reply(), (SimpleReply{1, 0}));
  EXPECT_EQ(manager->status.state(), pb::AttachmentStatus::STANDBY);
  EXPECT_EQ(manager->status.released_attach_epoch(), 1);
  EXPECT_FALSE(pool.has_session);
}

TEST_F(HostAgentTest, HandoverDoesNotRetryTheWriteOfASupersededConnection) {
  send_update();
  pool.is_stalled = true;
  RawClient& old_client = connect_and_write();
  RawClient& new_client = connect_and_write();
  move_ownership(/*is_standby=*/true);
  pool.is_fencing = true;
  simulation.run_for(20ms);
  pool = {};
  move_ownership(/*is_standby=*/false);
  EXPECT_EQ(old_client.receive_reply(), (SimpleReply{1, EPERM}));
  EXPECT_EQ(new_client.receive_reply(), (SimpleReply{1, 0}));
  EXPECT_EQ(pool.submitted_fragment_count, 1);
}

TEST_F(HostAgentTest, LimitedDiskConfirmsItsOwnershipBeforeALateReply) {
  attachment.mutable_policy()->set_limit(100);
  send_update();
  pool.is_stalled = true;
  RawClient& client = connect_and_write();
  simulation.run_for(2s);
  pool.is_stalled = false;
  EXPECT_EQ(client.receive_reply(), (SimpleReply{1, 0}));
  EXPECT_EQ(pool.submitted_fragment_count, 2);
}

TEST_F(HostAgentTest, RetriesARequestThatIsFencedDuringAHandover) {
  send_update();
  pool.is_stalled = true;
  RawClient& client = connect_and_write();
  move_ownership(/*is_standby=*/true);
  pool.is_fencing = true;
  EXPECT_EQ(client.receive_reply(1s), std::nullopt);
  EXPECT_TRUE(manager->is_ownership_requested);
  pool.is_fencing = pool.is_stalled = false;
  move_ownership(/*is_standby=*/false);
  EXPECT_EQ(client.receive_reply(), (SimpleReply{1, 0}));
}

/// A write is in flight when the servers fence the session. The next attach epoch of this host
/// arrives afterwards, and its session does not become exclusive yet.
class RenewalAfterFence : public HostAgentTest {
 protected:
  void SetUp() override {
    attachment.set_export_generation(1);
    attachment.set_is_migrating(true);
    send_update();
    pool.is_stalled = true;
    client = &clients.emplace_back(
        simulation,
        peer_network->connect_unix(make_export_address("/run", "disk", 7, 1).socket_path));
    ASSERT_EQ(client->negotiate_export(), attachment.size_bytes());
    client->send_request(Command::kWrite, 1, {0, 512});
    simulation.run_for(10ms);
    set_fenced();
    pool.is_stalled = false;
    pool.is_opening = true;
    move_ownership(/*is_standby=*/false);
    ASSERT_EQ(pool.session.attach_epoch, 2);
    ASSERT_EQ(client->receive_reply(100ms), std::nullopt);
  }

  void set_fenced() {
    pool.is_fencing = true;
    simulation.run_for(10ms);
    pool.is_fencing = false;
  }

  void return_ownership() {
    pool.is_opening = false;
    move_ownership(/*is_standby=*/false);
  }

  void expect_failure_without_repetition() {
    const std::optional<SimpleReply> reply = client->receive_reply();
    ASSERT_TRUE(reply);
    EXPECT_NE(*reply, (SimpleReply{1, 0}));
    EXPECT_EQ(pool.submitted_fragment_count, 1);
  }

  RawClient* client = nullptr;
};

TEST_F(RenewalAfterFence, RepeatsTheWriteIfALaterOwnerRefusesTheRenewal) {
  set_fenced();
  move_ownership(/*is_standby=*/true);
  return_ownership();
  EXPECT_EQ(client->receive_reply(), (SimpleReply{1, 0}));
}

TEST_F(RenewalAfterFence, RepeatsTheWriteIfTheOrderToStandByPrecedesTheRefusal) {
  move_ownership(/*is_standby=*/true);
  return_ownership();
  EXPECT_EQ(client->receive_reply(), (SimpleReply{1, 0}));
}

TEST_F(RenewalAfterFence, FailsTheWriteIfTheLaterOwnerHasWritten) {
  attachment.set_writer_export_generation(2);
  move_ownership(/*is_standby=*/true);
  return_ownership();
  expect_failure_without_repetition();
}

TEST_F(RenewalAfterFence, FailsTheWriteIfAnotherProcessOfTheHostHasFencedIt) {
  pool.is_opening = false;
  expect_failure_without_repetition();
}

TEST_F(RenewalAfterFence, FailsTheWriteIfThatProcessFencesTheRenewalToo) {
  set_fenced();
  return_ownership();
  expect_failure_without_repetition();
}

/// The host's second connection to a manager follows a fence of its write.
class ReconnectionAfterFence : public RenewalAfterFence {
 protected:
  void send_connection(uint64_t number, uint64_t confirmed_number) {
    pb::ControlMessage message;
    message.mutable_host_connection()->set_number(number);
    message.mutable_host_connection()->set_confirmed_number(confirmed_number);
    manager->send_message(message);
  }

  void migrate_and_return() {
    move_ownership(/*is_standby=*/true);
    return_ownership();
  }
};

TEST_F(ReconnectionAfterFence, RepeatsTheWriteIfOnlyEarlierProcessesHaveConnected) {
  send_connection(5, 4);
  // The manager has missed the first confirmation.
  send_connection(6, 4);
  send_connection(8, 6);
  send_connection(uint64_t{1} << 32, 8);
  migrate_and_return();
  EXPECT_EQ(client->receive_reply(), (SimpleReply{1, 0}));
}

TEST_F(ReconnectionAfterFence, FailsTheWriteIfAnotherProcessHasConnected) {
  send_connection(5, 4);
  send_connection(7, 6);
  migrate_and_return();
  expect_failure_without_repetition();
}

TEST_F(ReconnectionAfterFence, FailsTheWriteIfAnotherProcessHasConnectedToTheNextLeader) {
  send_connection(5, 4);
  send_connection((uint64_t{1} << 32) + 1, uint64_t{1} << 32);
  migrate_and_return();
  expect_failure_without_repetition();
}

TEST_F(HostAgentTest, ReportsDemandOnlyWhileAFlowIsActive) {
  send_update();
  connect_and_write({0, 64 * kKiB});
  simulation.run_for(5s);
  ASSERT_EQ(manager->reports.size(), 2);
  EXPECT_EQ(manager->reports[0].flows().at(0).write_units(), 8);
  EXPECT_EQ(manager->reports[0].flows().at(0).completed_device_units(), 16);
  EXPECT_TRUE(manager->reports[1].flows().empty());
}

TEST_F(HostAgentTest, KeepsUnmetEventsThroughARestartUntilTheyAreAcknowledged) {
  attachment.mutable_policy()->set_reservation(100);
  send_update();
  manager.reset();
  pool.is_stalled = true;
  connect_and_write();
  simulation.run_for(2s);
  restart_agent();
  manager.emplace(peer_process, *peer_network);
  simulation.run_for(2s);
  // The run's first event, and the windows from that until the restart.
  ASSERT_EQ(manager->events.size(), 2);
  const auto events = std::exchange(manager->events, {});
  simulation.run_for(3s);
  pb::ControlMessage message;
  for (const auto& [id, event] : events) {
    EXPECT_EQ(event.disk(), 7);
    EXPECT_EQ(event.reservation(), 100);
    EXPECT_EQ(manager->events.erase(id), 1);
    message.mutable_event_acknowledgement()->add_ids(id);
  }
  manager->send_message(message);
  simulation.run_for(5s);
  EXPECT_TRUE(manager->events.empty());
}

TEST_F(HostAgentTest, LeavesACorruptStateFileUnchangedUntilAManagerReplacesIt) {
  send_update();
  file.contents[file.contents.size() / 2] ^= 1;
  const std::string expected_contents = file.contents;
  restart_agent();
  simulation.run_for(3s);
  EXPECT_FALSE(agent->is_exporting("disk"));
  EXPECT_EQ(file.contents, expected_contents);
  send_update();
  restart_agent();
  EXPECT_EQ(connect_and_write().receive_reply(), (SimpleReply{1, 0}));
  EXPECT_EQ(fatal_error, "");
}

TEST_F(HostAgentTest, LoadsAStateFileThatWasUnreadableAtItsStart) {
  send_update();
  manager.reset();
  file.is_unreadable = true;
  restart_agent();
  simulation.run_for(3s);
  file.is_unreadable = false;
  simulation.run_for(2s);
  EXPECT_EQ(connect_and_write().receive_reply(), (SimpleReply{1, 0}));
}

TEST_F(HostAgentTest, RefusesAStateFileOfALaterVersionAndLeavesItUnchanged) {
  pb::HostStateFile envelope;
  envelope.set_format_version(99);
  file.contents = envelope.SerializeAsString();
  restart_agent();
  send_update();
  EXPECT_THAT(fatal_error, HasSubstr("format version 99"));
  EXPECT_EQ(file.contents, envelope.SerializeAsString());
}

TEST_F(HostAgentTest, OpensNoSessionUntilItCanCreateTheSocket) {
  send_update();
  process->crash();
  agent.reset();
  auto other_listener = peer_network->listen_unix("/run/disk.sock", [](auto) {});
  restart_agent();
  send_update();
  EXPECT_EQ(fatal_error, "");
  EXPECT_FALSE(pool.has_session);
  EXPECT_EQ(manager->status.state(), pb::AttachmentStatus::FAILED);
  other_listener->reset();
  simulation.run_for(2s);
  EXPECT_EQ(manager->status.state(), pb::AttachmentStatus::SERVING);
  EXPECT_EQ(connect_and_write().receive_reply(), (SimpleReply{1, 0}));
}

TEST_F(HostAgentTest, ConfirmsNeitherARevisionNorAReleaseThatItCannotSave) {
  send_update();
  file.is_unwritable = true;
  move_ownership(/*is_standby=*/true);
  EXPECT_EQ(manager->status.state(), pb::AttachmentStatus::STANDBY);
  EXPECT_EQ(manager->status.revision(), 1);
  EXPECT_EQ(manager->status.released_attach_epoch(), 0);
  file.is_unwritable = false;
  simulation.run_for(2s);
  EXPECT_EQ(manager->status.revision(), 2);
  EXPECT_EQ(manager->status.released_attach_epoch(), 1);
}

TEST_F(HostAgentTest, NeverRepeatsASessionCounterThatItCannotSave) {
  send_update();
  file.is_unwritable = true;
  for (int restart_count = 0; restart_count < 4; ++restart_count) {
    const uint32_t previous_counter = pool.session.counter;
    restart_agent();
    ASSERT_TRUE(simulation.run_until([this] { return pool.has_session; }, 2100ms));
    EXPECT_GT(pool.session.counter, previous_counter);
  }
}

TEST_F(HostAgentTest, RepeatsNoSessionCounterAfterQuickRestartsAndALostStateFile) {
  send_update();
  for (const bool is_state_lost : {false, true, true}) {
    const uint32_t previous_counter = pool.session.counter;
    if (is_state_lost) {
      file.contents.clear();
    }
    restart_agent();
    send_update();
    ASSERT_TRUE(simulation.run_until([this] { return pool.has_session; }, 1100ms));
    EXPECT_GT(pool.session.counter, previous_counter);
  }
}

TEST_F(HostAgentTest, KeepsItsSocketUnderAManagerThatSendsNoGeneration) {
  attachment.set_export_generation(1);
  send_update();
  attachment.clear_export_generation();
  send_update();
  restart_agent();
  send_update();
  EXPECT_THAT(manager->status.nbd_uri(), testing::EndsWith("/disk.0000000000000007-1.sock"));
}

TEST_F(HostAgentTest, KeepsTheSocketThatThePreviousVersionCreatedUnderANewManager) {
  // Version 0.1.0 stores the generation as an unknown field of the attachment, and ignores it.
  attachment.set_export_generation(1);
  attachment.set_revision(1);
  pb::HostState state;
  *state.add_disks()->mutable_attachment() = attachment;
  pb::HostStateFile envelope;
  envelope.set_format_version(1);
  envelope.set_state(state.SerializeAsString());
  envelope.set_checksum(compute_crc32c(std::as_bytes(std::span(envelope.state()))));
  file.contents = envelope.SerializeAsString();
  restart_agent();
  RawClient& client = connect_and_write();
  send_update();
  EXPECT_EQ(client.receive_reply(), (SimpleReply{1, 0}));
  EXPECT_EQ(manager->status.nbd_uri(), "nbd+unix:///disk?socket=/run/disk.sock");
  EXPECT_EQ(manager->status.export_generation(), 0);

  attachment.set_export_generation(attachment.revision() + 1);
  move_ownership(/*is_standby=*/true);
  EXPECT_TRUE(client.is_closed);
  EXPECT_THAT(manager->status.nbd_uri(), testing::EndsWith("/disk.0000000000000007-3.sock"));
}

TEST_F(HostAgentTest, RefusesTheStateFileOfAnotherHost) {
  send_update();
  config.name = "clone";
  restart_agent();
  EXPECT_THAT(fatal_error, HasSubstr("belongs to host host, expected clone"));
  EXPECT_FALSE(agent->is_exporting("disk"));
}

TEST(ExportAddress, KeepsTheSocketInItsDirectoryAndEncodesTheUri) {
  const ExportAddress address = make_export_address("/a b&c", "../x", 0xab, 0);
  EXPECT_EQ(address.socket_path, "/a b&c/_00000000000000ab.sock");
  EXPECT_THAT(address.nbd_uri, testing::EndsWith("?socket=/a%20b%26c/_00000000000000ab.sock"));
  EXPECT_EQ(make_export_address("/run", std::string(100, 'x'), 1, 0).socket_path,
            "/run/_0000000000000001.sock");
  EXPECT_EQ(make_export_address("/run", std::string(100, 'x'), 1, 4).socket_path,
            "/run/_0000000000000005.sock");
}

class BulkWork : public HostAgentTest {
 protected:
  static constexpr int kDiskCount = 200;

  /// Does not run the simulation. The last disk is named "disk".
  void send_attachments(int disk_count, uint64_t revision) {
    pb::ControlMessage message;
    message.mutable_attachment_update()->set_is_complete(true);
    for (int id = 1; id <= disk_count; ++id) {
      pb::Attachment& entry = *message.mutable_attachment_update()->add_attachments() = attachment;
      entry.set_disk(id);
      entry.set_name(get_name(id));
      entry.set_revision(revision);
    }
    manager->send_message(message);
  }

  static std::string get_name(int id) { return id == kDiskCount ? "disk" : std::to_string(id); }

  int count_exports() const {
    int count = 0;
    for (int id = 1; id <= kDiskCount; ++id) {
      count += agent->is_exporting(get_name(id)) ? 1 : 0;
    }
    return count;
  }

  /// Returns the most exports or sessions that opened or closed within one millisecond.
  int measure_largest_batch() {
    int largest = 0;
    for (int step = 0; step < 300; ++step) {
      const int export_count = count_exports();
      const int session_count = pool.session_count;
      simulation.run_for(1ms);
      largest = std::max({largest, std::abs(count_exports() - export_count),
                          std::abs(pool.session_count - session_count)});
    }
    return largest;
  }

  int count_statuses(pb::AttachmentStatus::State state, uint64_t revision) const {
    return std::ranges::count_if(manager->statuses, [=](const auto& entry) {
      return entry.second.state() == state && entry.second.revision() == revision;
    });
  }
};

TEST_F(BulkWork, AttachmentAndDetachmentRunInBatches) {
  simulation.run_for(2s);
  send_attachments(kDiskCount, 1);
  pb::ControlMessage request;
  request.mutable_inventory_request();
  manager->send_message(request);
  EXPECT_EQ(measure_largest_batch(), kMaxPacedBatchSize);
  EXPECT_EQ(pool.session_count, kDiskCount);
  EXPECT_EQ(count_statuses(pb::AttachmentStatus::SERVING, 1), kDiskCount);
  EXPECT_EQ(manager->inventory_size, kDiskCount);

  send_attachments(kDiskCount, 2);
  simulation.run_for(20ms);
  EXPECT_LE(count_statuses(pb::AttachmentStatus::SERVING, 2), 10 * kMaxPacedBatchSize);
  simulation.run_for(200ms);
  EXPECT_EQ(count_statuses(pb::AttachmentStatus::SERVING, 2), kDiskCount);

  send_attachments(0, 3);
  EXPECT_EQ(measure_largest_batch(), kMaxPacedBatchSize);
  EXPECT_EQ(count_exports(), 0);
}

TEST_F(BulkWork, LargeStateIsSavedLessOften) {
  file.save_latency = {10us, 20us};
  attachment.set_token(std::string(5 * kKiB, 't'));
  send_attachments(kDiskCount, 1);
  simulation.run_for(1s);
  // Each batch asks for a save of 1 MB.
  send_attachments(kDiskCount, 2);
  int save_count = 0;
  for (int step = 0; step < 300; ++step) {
    const std::string previous_contents = file.contents;
    simulation.run_for(1ms);
    save_count += file.contents != previous_contents ? 1 : 0;
  }
  EXPECT_EQ(save_count, 2);
  EXPECT_EQ(count_statuses(pb::AttachmentStatus::SERVING, 2), kDiskCount);
}

TEST_F(BulkWork, CompleteUpdateReplacesTheRestOfAnEarlierOne) {
  send_attachments(kDiskCount, 1);
  simulation.run_for(10ms);
  send_attachments(1, 2);
  simulation.run_for(300ms);
  EXPECT_EQ(count_exports(), 1);
}

TEST_F(BulkWork, RestartServesDisksWithClientsFirstAndForgetsNone) {
  send_attachments(kDiskCount, 1);
  simulation.run_for(300ms);
  connect_client();
  simulation.run_for(1s);
  manager.reset();
  // The second process starts from what the first saved during its start.
  for (int restart = 0; restart < 2; ++restart) {
    restart_agent();
    EXPECT_TRUE(agent->is_exporting("disk"));
    EXPECT_GT(pool.session_count, 0);
    EXPECT_LT(count_exports(), kDiskCount);
    connect_client();
    simulation.run_for(10ms);
  }
  EXPECT_EQ(measure_largest_batch(), kMaxPacedBatchSize);
  EXPECT_EQ(pool.session_count, kDiskCount);
}

}  // namespace
}  // namespace flowdisk::host
