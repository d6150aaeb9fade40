// A live migration keeps one writer, applies each write once and never fails the running VM.
#include <cerrno>

#include "check/limits.h"
#include "simulation/host_support.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr ByteRange kSector{0, kSectorBytes};

class MigrationFault : public testing::Test {
 protected:
  void attach_both_hosts(uint64_t limit = 0) {
    disk = &cluster.add_disk({.name = "vm", .limit = limit});
    source = &disk->get_client();
    EXPECT_TRUE(write_sector(*source));
    attach_destination();
    cluster.run_for(6s);
  }

  /// Both clients count as one owner, because a read does not end the source's right to write.
  void attach_destination() {
    destination =
        std::make_unique<DiskClient>(cluster.get_client_environment(), disk->get_history(),
                                     start_migration(cluster, "vm", 1), 0);
  }

  static bool write_sector(DiskClient& client) {
    return client.execute_request(RequestType::kWrite, kSector, 10s);
  }
  static bool read_sector(DiskClient& client) {
    return client.execute_request(RequestType::kRead, kSector, 10s);
  }

  void submit_source_write(ByteRange range = kSector) {
    source->submit_request(RequestType::kWrite, range, [this](const check::Request& reply) {
      source_errno = reply.error_number;
    });
  }
  std::optional<int> wait_for_source_errno() {
    cluster.wait_until([&] { return source_errno.has_value(); }, 10s);
    return source_errno;
  }

  void overwrite_on_destination() {
    EXPECT_TRUE(read_sector(*destination));
    EXPECT_TRUE(write_sector(*destination));
    EXPECT_TRUE(read_sector(*destination));
  }

  void abort_migration() {
    destination->close();
    call_api_checked(cluster, "POST", "/v1/disks/vm/detach", {{"host", "host-1"}});
  }

  void block_manager_link(const std::string& host) {
    cluster.get_network().block_both_ways({host, "manager-0"});
  }

  nlohmann::json show_disk() { return call_api_checked(cluster, "GET", "/v1/disks/vm"); }

  void TearDown() override { EXPECT_THAT(cluster.list_safety_violations(), IsEmpty()); }

  SimCluster cluster;
  SimDisk* disk = nullptr;
  DiskClient* source = nullptr;
  std::unique_ptr<DiskClient> destination;
  std::optional<int> source_errno;
};

TEST_F(MigrationFault, SourceCannotWriteAfterTheDestinationAcrossRestarts) {
  attach_both_hosts();
  overwrite_on_destination();
  submit_source_write();
  EXPECT_EQ(wait_for_source_errno(), EPERM);
  EXPECT_TRUE(read_sector(*source));
  EXPECT_FALSE(write_sector(*source));

  cluster.get_manager(0).restart();
  cluster.get_host(0).crash();
  cluster.get_host(0).state_file.contents.clear();
  cluster.get_host(0).start();
  EXPECT_FALSE(source->execute_request(RequestType::kWrite, kSector));
  EXPECT_TRUE(write_sector(*destination));
  abort_migration();
  EXPECT_TRUE(read_sector(*source));
  EXPECT_TRUE(write_sector(*source));
}

TEST_F(MigrationFault, AnAbortDuringTheWaitOfALimitAddsNoSecondWait) {
  attach_both_hosts(/*limit=*/50);
  ASSERT_TRUE(read_sector(*destination));
  cluster.get_host(1).crash();
  submit_source_write();
  cluster.run_for(200ms);
  cluster.get_host(1).start();
  destination->submit_request(RequestType::kRead, kSector);
  cluster.run_for(700ms);
  destination->close();
  call_api_checked(cluster, "POST", "/v1/disks/vm/detach", {{"host", "host-1"}, {"force", true}});
  EXPECT_TRUE(write_sector(*source));
}

TEST_F(MigrationFault, OwnerWhoseSessionEndsBeforeItsFencesPassesTheReleaseOn) {
  attach_both_hosts(/*limit=*/50);
  ASSERT_TRUE(source->execute_request(RequestType::kRead, {0, kMiB}));
  cluster.cut_direct_paths(1);
  for (CoordinatorNode* coordinator : cluster.get_coordinators()) {
    cluster.get_network().block_both_ways({"host-1", coordinator->get_name()});
  }
  destination->submit_request(RequestType::kRead, kSector);
  cluster.run_for(100ms);
  ASSERT_EQ(call_api_checked(cluster, "GET", "/v1/disks/vm").at("host"), "host-1");
  destination->close();
  cluster.run_for(100ms);
  EXPECT_TRUE(source->execute_request(RequestType::kWrite, kSector, 3s));
  EXPECT_TRUE(source->execute_request(RequestType::kRead, {0, kMiB}));
  EXPECT_EQ(check::check_limits(disk->get_record()).exceeded_count, 0);
}

/// The parameter is the milliseconds from the destination's request to the abort.
class AbortedTransfer : public MigrationFault, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Cases, AbortedTransfer, testing::Values(100, 700, 1500, 2500, 4000, 6000));

TEST_P(AbortedTransfer, KeepsTheLimitAndTheBoundOnAStall) {
  attach_both_hosts(/*limit=*/50);
  ASSERT_TRUE(destination->execute_request(RequestType::kRead, {0, kMiB}));
  cluster.get_host(1).crash();
  submit_source_write();
  Workload workload(cluster.get_client_environment().process, *source,
                    {.queue_depth = 4, .write_share = 0, .range = {kMiB, kMiB}});
  cluster.run_for(200ms);
  cluster.get_host(1).start();
  destination->submit_request(RequestType::kRead, kSector);
  cluster.run_for(GetParam() * 1ms);
  destination->close();
  call_api_checked(cluster, "POST", "/v1/disks/vm/detach", {{"host", "host-1"}, {"force", true}});
  cluster.run_for(9700ms - GetParam() * 1ms);
  EXPECT_EQ(source_errno, 0);
  EXPECT_GT(measure_rate(cluster, *disk, 10s), 0);
  EXPECT_EQ(check::check_limits(disk->get_record()).exceeded_count, 0);
}

TEST_F(MigrationFault, AWriteOfAnEndedExportGivesItsSuccessorNoWriteAccess) {
  attach_both_hosts();
  cluster.get_host(1).frame_filter = [](const Identity& peer, const Frame&) {
    return peer.role == Role::kManager ? 800ms : kDeliverFrame;
  };
  cluster.call_api("POST", "/v1/disks/vm/detach", {{"host", "host-1"}, {"force", true}}, 100ms);
  cluster.call_api("POST", "/v1/disks/vm/attach", {{"host", "host-1"}, {"migrate", true}}, 100ms);
  destination->mark_deposed();
  destination->submit_request(RequestType::kWrite, kSector);
  cluster.run_for(100ms);
  destination->close();
  cluster.get_host(1).frame_filter = nullptr;
  cluster.run_for(3s);
  EXPECT_TRUE(write_sector(*source));
}

TEST_F(MigrationFault, SourceThatMissesTheWholeMigrationRepeatsNoWrite) {
  disk = &cluster.add_disk({.name = "vm"});
  source = &disk->get_client();
  EXPECT_TRUE(write_sector(*source));
  cluster.isolate_machines({"host-0"});
  submit_source_write();
  attach_destination();
  overwrite_on_destination();
  abort_migration();
  // The source hears from the manager before it hears from a server.
  cluster.get_network().heal_all();
  for (const auto& node : cluster.get_nodes()) {
    if (node->get_name().starts_with("server") || node->get_name().starts_with("coordinator")) {
      cluster.get_network().block_both_ways({"host-0", node->get_name()});
    }
  }
  cluster.run_for(5s);
  cluster.get_network().heal_all();
  EXPECT_EQ(wait_for_source_errno(), EIO);
  EXPECT_TRUE(read_sector(*source));
  EXPECT_TRUE(write_sector(*source));
}

/// The source has a write that waits for an overlapping one, and misses the revocation.
class BlockedSourceWrite : public MigrationFault {
 protected:
  BlockedSourceWrite() {
    attach_both_hosts();
    cluster.isolate_machines({"host-0"});
    // A smaller write would execute together with the next one.
    source->submit_request(RequestType::kWrite, {kSector.offset, 2 * kMaxFragmentBytes});
    submit_source_write();
    overwrite_on_destination();
  }
};

TEST_F(MigrationFault, RevokedWriteOfARunGetsAnIoErrorAndIsNotRepeated) {
  attach_both_hosts();
  cluster.isolate_machines({"host-0"});
  source->submit_request(RequestType::kWrite, kSector);
  submit_source_write();
  overwrite_on_destination();
  cluster.get_network().heal_all();
  EXPECT_EQ(wait_for_source_errno(), EIO);
  EXPECT_TRUE(read_sector(*destination));
}

TEST_F(MigrationFault, RevokedRunOfPartialOverlapsNeverRunsAfterAMigrationBack) {
  attach_both_hosts();
  cluster.isolate_machines({"host-0"});
  source->submit_request(RequestType::kWrite, {kSector.offset, 2 * kSector.length});
  submit_source_write();
  overwrite_on_destination();
  cluster.call_api("POST", "/v1/disks/vm/attach", {{"host", "host-0"}, {"migrate", true}}, 1s);
  cluster.get_network().heal_all();
  DiskClient returned(cluster.get_client_environment(), disk->get_history(),
                      start_migration(cluster, "vm", 0), 0);
  EXPECT_TRUE(read_sector(returned));
  EXPECT_TRUE(write_sector(returned));
  EXPECT_EQ(wait_for_source_errno(), EIO);
  EXPECT_TRUE(read_sector(returned));
}

TEST_F(BlockedSourceWrite, FailsWhileTheDestinationIsAttached) {
  cluster.get_network().heal_all();
  EXPECT_EQ(wait_for_source_errno(), EPERM);
  EXPECT_TRUE(read_sector(*destination));
}

TEST_F(BlockedSourceWrite, NeverRunsAfterAMigrationBack) {
  cluster.call_api("POST", "/v1/disks/vm/attach", {{"host", "host-0"}, {"migrate", true}}, 1s);
  cluster.get_network().heal_all();
  DiskClient returned(cluster.get_client_environment(), disk->get_history(),
                      start_migration(cluster, "vm", 0), 0);
  EXPECT_TRUE(read_sector(returned));
  EXPECT_TRUE(write_sector(returned));
  EXPECT_NE(wait_for_source_errno(), 0);
  EXPECT_TRUE(read_sector(returned));
}

TEST_F(MigrationFault, RevokedWriteThatMayHaveBeenAppliedGetsAnIoError) {
  attach_both_hosts();
  cluster.isolate_machines({"host-0"});
  submit_source_write();
  overwrite_on_destination();
  cluster.get_network().heal_all();
  block_manager_link("host-0");
  cluster.run_for(5s);
  cluster.get_network().heal_all();
  EXPECT_EQ(wait_for_source_errno(), EIO);
}

TEST_F(MigrationFault, ForcedAttachmentToTheOwnerFencesTheOtherHost) {
  attach_both_hosts();
  call_api_checked(cluster, "POST", "/v1/disks/vm/attach", {{"host", "host-0"}, {"force", true}});
  EXPECT_THAT(show_disk().at("fenced_hosts"), ElementsAre("host-1"));
  EXPECT_FALSE(write_sector(*destination));
  EXPECT_TRUE(write_sector(*source));
}

TEST_F(MigrationFault, MigrationBackToARevokedSourceGetsANewExport) {
  attach_both_hosts();
  overwrite_on_destination();
  EXPECT_TRUE(read_sector(*source));
  EXPECT_EQ(cluster.call_api("POST", "/v1/disks/vm/attach", {{"host", "host-0"}}).status, 409);
  DiskClient& returned = disk->connect_client("host-0", start_migration(cluster, "vm", 0));
  EXPECT_NE(returned.get_socket_path(), source->get_socket_path());
  EXPECT_TRUE(write_sector(*destination));
  EXPECT_TRUE(write_sector(returned));
  EXPECT_FALSE(write_sector(*destination));
  EXPECT_FALSE(write_sector(*source));
}

TEST_F(MigrationFault, MigrationBackBeforeTheFirstWriteGetsANewExport) {
  attach_both_hosts();
  EXPECT_TRUE(read_sector(*destination));
  EXPECT_THAT(
      cluster.call_api("POST", "/v1/disks/vm/attach", {{"host", "host-0"}, {"migrate", true}})
          .body.dump(),
      testing::HasSubstr("may still have a client"));
  EXPECT_TRUE(write_sector(*source));
  source->close();
  const std::string path = start_migration(cluster, "vm", 0);
  EXPECT_EQ(start_migration(cluster, "vm", 0), path);
  DiskClient& returned = disk->connect_client("host-0", path);
  EXPECT_TRUE(write_sector(*destination));
  EXPECT_TRUE(write_sector(returned));
  EXPECT_FALSE(write_sector(*destination));
}

TEST_F(MigrationFault, ForcedAttachmentToARevokedSourceEndsItsExport) {
  attach_both_hosts();
  overwrite_on_destination();
  const std::string path = get_socket_path(call_api_checked(cluster, "POST", "/v1/disks/vm/attach",
                                                            {{"host", "host-0"}, {"force", true}}));
  EXPECT_FALSE(write_sector(*source));
  EXPECT_TRUE(write_sector(disk->connect_client("host-0", path)));
}

TEST_F(MigrationFault, FencedWriteOfAClosedConnectionNeverRuns) {
  attach_both_hosts();
  cluster.isolate_machines({"host-0"});
  submit_source_write();
  cluster.run_for(1s);
  source->close();
  EXPECT_TRUE(read_sector(*destination));
  const nlohmann::json attach_epoch = show_disk().at("attach_epoch");
  for (ServerNode* server : cluster.get_servers()) {
    server->set_paused(true);
  }
  cluster.get_network().heal_all();
  cluster.run_for(5s);
  for (ServerNode* server : cluster.get_servers()) {
    server->set_paused(false);
  }
  cluster.run_for(15s);
  EXPECT_EQ(show_disk().at("attach_epoch"), attach_epoch);
  EXPECT_TRUE(read_sector(*destination));
}

/// The parameters are the disk's limit, and the microseconds from a write to the source's pause.
class PausedMigrationSource : public MigrationFault,
                              public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  PausedMigrationSource() {
    attach_both_hosts(std::get<0>(GetParam()));
    submit_source_write();
    cluster.run_for(std::get<1>(GetParam()) * 1us);
    cluster.get_host(0).set_paused(true);
  }
};

INSTANTIATE_TEST_SUITE_P(Cases, PausedMigrationSource,
                         testing::Combine(testing::Values(0, 500, 2000),
                                          testing::Values(100, 300, 600, 1000)));

TEST_P(PausedMigrationSource, AppliesItsWriteOnce) {
  overwrite_on_destination();
  cluster.get_host(0).set_paused(false);
  EXPECT_TRUE(wait_for_source_errno());
  EXPECT_TRUE(read_sector(*destination));
}

TEST_P(PausedMigrationSource, CompletesItsWriteIfTheDestinationOnlyReads) {
  destination->submit_request(RequestType::kRead, kSector);
  cluster.run_for(4s);
  cluster.get_host(0).set_paused(false);
  EXPECT_TRUE(write_sector(*source));
  EXPECT_EQ(source_errno, 0);
  EXPECT_TRUE(destination->is_idle());
  EXPECT_EQ(show_disk().at("attach_epoch"), 3);
}

TEST_F(MigrationFault, DrainThatWaitsForTheLimitIsNotFenced) {
  attach_both_hosts(/*limit=*/30);
  Workload workload(cluster.get_client_environment().process, *source,
                    {.queue_depth = 1, .write_share = 1, .sizes = {{kMiB}}, .range = {0, kMiB}});
  cluster.run_for(5s);
  EXPECT_TRUE(read_sector(*destination));
  EXPECT_GT(measure_rate(cluster, *disk, 10s), 0);
  EXPECT_EQ(show_disk().at("attach_epoch"), 3);
}

TEST_F(MigrationFault, LimitedDiskContinuesBetweenPausesOfBothAgents) {
  attach_both_hosts(/*limit=*/500);
  destination->submit_request(RequestType::kRead, kSector);
  submit_source_write();
  pause_node(cluster, cluster.get_host(0), 4s);
  cluster.run_for(2s);
  pause_node(cluster, cluster.get_host(1), 4s);
  EXPECT_TRUE(destination->is_idle());
  EXPECT_EQ(source_errno, 0);
}

TEST_F(MigrationFault, LateReleasePassesOnTheLeadOfTheLimit) {
  attach_both_hosts(/*limit=*/400);
  Workload workload(cluster.get_client_environment().process, *destination,
                    {.queue_depth = 16, .write_share = 0, .range = {0, kMiB}});
  cluster.get_host(0).set_paused(true);
  source->submit_request(RequestType::kRead, {0, 14 * kMiB});
  cluster.run_for(2900ms);
  cluster.get_host(1).set_paused(true);
  pause_node(cluster, cluster.get_host(0), 200ms);
  pause_node(cluster, cluster.get_host(1), 500ms);
  ASSERT_TRUE(source->is_idle());
  EXPECT_GT(measure_rate(cluster, *disk, 5s), 0);
  cluster.run_for(5s);
  EXPECT_EQ(check::check_limits(disk->get_record()).exceeded_count, 0);
}

TEST_F(MigrationFault, OwnershipReturnsWithoutAWaitAfterALateRelease) {
  attach_both_hosts(/*limit=*/400);
  destination->submit_request(RequestType::kRead, kSector);
  pause_node(cluster, cluster.get_host(0), 3300ms);
  cluster.run_for(10ms);
  EXPECT_TRUE(source->execute_request(RequestType::kRead, kSector, 1s));
  EXPECT_TRUE(cluster.wait_until([&] { return destination->is_idle(); }, 1s));
}

TEST_F(MigrationFault, HostsWithUnwritableStateStallNoLimitedDisk) {
  attach_both_hosts(/*limit=*/400);
  for (HostNode* host : cluster.get_hosts()) {
    host->state_file.is_unwritable = true;
  }
  destination->submit_request(RequestType::kRead, kSector);
  cluster.run_for(100ms);
  const bool is_completed = read_sector(*source);
  EXPECT_TRUE(cluster.wait_until([&] { return source->is_idle(); }, 5s));
  expect_unless_open_bug("MOVE-23", is_completed, testing::IsTrue());
}

// The wait for the limit takes 6 s, and the backlog 3.5 s. Each change of the owner adds to that.
TEST_F(MigrationFault, BacklogsOfBothHostsDrainAtTheLimitAfterItsWait) {
  constexpr uint64_t kLimit = 40;
  constexpr uint64_t kRequestsPerHost = 70;
  attach_both_hosts(kLimit);
  cluster.get_host(0).crash();
  cluster.get_host(0).state_file.contents.clear();
  for (DiskClient* client : {source, destination.get()}) {
    client->set_queue_depth(4);
    for (uint64_t index = 0; index < kRequestsPerHost; ++index) {
      client->submit_request(RequestType::kRead, {index * kUnitBytes, kUnitBytes});
    }
  }
  cluster.get_host(0).start();
  const double start_seconds = cluster.get_seconds();
  ASSERT_TRUE(cluster.wait_until([&] { return source->is_idle() && destination->is_idle(); }, 20s));
  expect_unless_open_bug("FAIL-33", cluster.get_seconds() - start_seconds, testing::Le(10));
}

TEST_F(MigrationFault, DelayedSessionOpensBeforeTheOwnershipMovesAgain) {
  attach_both_hosts();
  cluster.get_host(1).state_file.save_latency = {1s, 1001ms};
  cluster.get_host(1).state_file.is_unwritable = true;
  Workload workload(cluster.get_client_environment().process, *source,
                    {.rate = 100, .range = {0, kMiB}});
  for (int round = 0; round < 5; ++round) {
    EXPECT_TRUE(destination->execute_request(RequestType::kRead, kSector, 3s));
    cluster.run_for(5100ms);
  }
}

TEST_F(MigrationFault, FencedSourceWaitsForTheManagerAcrossARestart) {
  attach_both_hosts();
  block_manager_link("host-0");
  EXPECT_TRUE(read_sector(*destination));
  submit_source_write();
  cluster.run_for(1s);
  cluster.get_host(0).restart();
  cluster.run_for(3s);
  cluster.get_network().heal_all();
  EXPECT_EQ(wait_for_source_errno(), 0);
}

TEST_F(MigrationFault, SourceThatMissesAnAbortedMigrationContinues) {
  disk = &cluster.add_disk({.name = "vm"});
  source = &disk->get_client();
  block_manager_link("host-0");
  attach_destination();
  EXPECT_TRUE(read_sector(*destination));
  submit_source_write();
  cluster.run_for(1s);
  abort_migration();
  cluster.get_network().heal_all();
  EXPECT_EQ(wait_for_source_errno(), 0);
}

TEST_F(MigrationFault, HookStartsNoMigrationThatTheSourceHasNotSeen) {
  cluster.add_disk({.name = "vm"});
  const auto attach_as_hook = [this](const std::string& host) {
    cluster.find_leader()->get_role().handle_request({.method = "POST",
                                                      .path = "/v1/disks/vm/allow-migration",
                                                      .body = R"({"host": "host-0"})",
                                                      .role = Role::kHook,
                                                      .client_name = "host-0"},
                                                     [](const ApiResponse& /*response*/) {});
    std::optional<ApiResponse> response;
    cluster.find_leader()->get_role().handle_request(
        {.method = "POST",
         .path = "/v1/disks/vm/attach",
         .body = nlohmann::json{{"host", host},
                                {"migrate", host == "host-1"},
                                {"domain_uuid", "5d1c7a52-0f0e-4a55-9a0b-3f6d2f1b8c11"}}
                     .dump(),
         .role = Role::kHook,
         .client_name = host},
        [&](ApiResponse result) { response = std::move(result); });
    cluster.wait_until([&] { return response.has_value(); });
    return response.value();
  };
  ASSERT_EQ(attach_as_hook("host-0").status, 200);
  block_manager_link("host-0");
  EXPECT_THAT(attach_as_hook("host-1").body, testing::HasSubstr("has not confirmed the migration"));
  cluster.get_host(0).state_file.is_unwritable = true;
  cluster.get_network().heal_all();
  EXPECT_EQ(attach_as_hook("host-1").status, 200);
}

TEST_F(MigrationFault, DestinationServesWithoutAManager) {
  attach_both_hosts();
  crash_managers(cluster);
  const bool is_served = write_sector(*destination);
  cluster.get_manager(0).start();
  EXPECT_TRUE(cluster.wait_until([&] { return destination->is_idle(); }, 10s));
  expect_unless_open_bug("MOVE-7", is_served, testing::IsTrue());
}

TEST_F(MigrationFault, OnlyOneHostWritesAcrossAManagerOutage) {
  attach_both_hosts();
  crash_managers(cluster);
  const bool has_destination_written = write_sector(*destination);
  EXPECT_NE(write_sector(*source), has_destination_written);
  cluster.get_manager(0).start();
  EXPECT_TRUE(cluster.wait_until([&] { return destination->is_idle(); }, 10s));
  EXPECT_FALSE(write_sector(*source));
}

TEST_F(MigrationFault, DetachedSourceWithoutAManagerLeavesTheDiskToTheDestination) {
  attach_both_hosts();
  overwrite_on_destination();
  block_manager_link("host-0");
  call_api_checked(cluster, "POST", "/v1/disks/vm/detach", {{"host", "host-0"}, {"force", true}});
  EXPECT_FALSE(read_sector(*source));
  EXPECT_TRUE(write_sector(*destination));
}

TEST_F(MigrationFault, DestinationReadWithoutAManagerLeavesTheSourceWriting) {
  attach_both_hosts();
  block_manager_link("host-1");
  destination->submit_request(RequestType::kRead, kSector);
  cluster.run_for(10s);
  EXPECT_TRUE(write_sector(*source));
}

TEST(MigrationUnderLoad, TransferOvertakesABulkCreation) {
  SimCluster cluster({.metadata = {.latency = {20ms, 21ms}}});
  SimDisk& disk = cluster.add_disk({.name = "vm"});
  DiskClient& destination = disk.connect_client("host-1", start_migration(cluster, "vm", 1));
  nlohmann::json disks;
  for (int index = 0; index < 2000; ++index) {
    disks.push_back({{"name", fmt::format("bulk-{}", index)}, {"size_bytes", kMiB}});
  }
  cluster.call_api("POST", "/v1/bulk/create", {{"disks", disks}}, 100ms);
  EXPECT_TRUE(destination.execute_request(RequestType::kWrite, kSector));
  EXPECT_EQ(cluster.call_api("GET", "/v1/disks/bulk-1999").status, 404);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.call_api("GET", "/v1/disks/bulk-1999").status, 200);
}

// Each clone has a revocation, as each snapshot does.
TEST(MigrationUnderLoad, TransferOvertakesRevocations) {
  SimCluster cluster({.metadata = {.latency = {20ms, 21ms}}});
  SimDisk& disk = cluster.add_disk({.name = "vm"});
  call_api_checked(cluster, "POST", "/v1/snapshots", {{"snapshots", {"vm@a"}}});
  DiskClient& destination = disk.connect_client("host-1", start_migration(cluster, "vm", 1));
  nlohmann::json clones;
  for (int index = 0; index < 2000; ++index) {
    clones.push_back({{"name", fmt::format("clone-{}", index)}, {"from", "vm@a"}});
  }
  cluster.call_api("POST", "/v1/bulk/create", {{"disks", clones}}, 100ms);
  EXPECT_TRUE(destination.execute_request(RequestType::kWrite, kSector));
  EXPECT_EQ(cluster.call_api("GET", "/v1/disks/clone-1999").status, 404);
  EXPECT_TRUE(cluster.wait_until(
      [&] { return cluster.call_api("GET", "/v1/disks/clone-1999").status == 200; }));
}

TEST_F(MigrationFault, AttachmentNeverReturnsTheSocketOfAnEndedExport) {
  attach_both_hosts();
  cluster.get_host(1).state_file.save_latency = {300ms, 301ms};
  destination->close();
  cluster.run_for(2s);
  cluster.call_api("POST", "/v1/disks/vm/resize", {{"size_bytes", 32 * kMiB}});
  abort_migration();
  EXPECT_NE(start_migration(cluster, "vm", 1), destination->get_socket_path());
}

}  // namespace
}  // namespace flowdisk::sim
