// A server that starts on an older image of its store, or beside another process of its name.
#include <gmock/gmock.h>

#include "placement/store_position.h"
#include "protocol/metadata_keys.h"
#include "sim/cluster/stored_data.h"
#include "simulation/open_bug.h"
#include "simulation/single_group_cluster.h"
#include "store/format.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

class StaleStore : public testing::Test {
 protected:
  explicit StaleStore(uint32_t store_format = store::kSecondFormat)
      : cluster(64 * kKiB, store_format) {}

  /// Ends a power loss of the pool without server 0.
  void start_without_partner(const DeviceImage& image) {
    cluster.crash_all_servers();
    server.device.restore_image(image);
    for (const ServerId index : {1, 2, 3}) {
      cluster.get_server(index).start();
    }
    cluster.wait_until_up(0, false);
    cluster.run_for(5s);
  }

  void expect_refusal_and_recovery() {
    EXPECT_FALSE(cluster.read_block());
    EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  }

  SingleGroupCluster cluster;
  ServerNode& server = cluster.get_server(1);
  const DeviceImage first_image = server.device.get_durable_image();
};

TEST_F(StaleStore, ARecentImageIsDetectedAfterAPowerLossOfThePool) {
  ASSERT_TRUE(cluster.write_block());
  cluster.run_for(300ms);
  start_without_partner(first_image);
  expect_refusal_and_recovery();
}

TEST_F(StaleStore, AnImageAtTheRecordedPositionServesNoStaleRead) {
  cluster.run_for(1s);
  const DeviceImage image = server.device.get_durable_image();
  // Until the partner returns, the map does not name the only copy.
  cluster.get_holder_monitor().excuse_group(0);
  ASSERT_TRUE(cluster.write_block());
  start_without_partner(image);
  ASSERT_THAT(cluster.list_safety_violations(), IsEmpty());
  expect_refusal_and_recovery();
}

TEST_F(StaleStore, AStopRecordsTheLastWrite) {
  ASSERT_TRUE(cluster.write_block());
  ASSERT_TRUE(
      cluster.get_metadata().commit_now(server.get_role().create_final_transaction().value()));
  start_without_partner(first_image);
  expect_refusal_and_recovery();
}

TEST_F(StaleStore, PeersRecordThePositionOfAServerWithoutEtcd) {
  for (const char* name : {"server-0", "server-1"}) {
    cluster.get_network().block_both_ways({name, SimMetadata::kMachine});
  }
  ASSERT_TRUE(cluster.write_block());
  cluster.run_for(1500ms);
  cluster.get_network().heal_all();
  start_without_partner(first_image);
  expect_refusal_and_recovery();
}

TEST_F(StaleStore, AnImageOfAnAbandonedHistoryIsDetectedWhateverItsCommitCount) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(cluster.write_block());
  }
  cluster.run_for(20s);
  const DeviceImage second_image = server.device.get_durable_image();
  server.crash();
  server.device.restore_image(first_image);
  server.start();
  cluster.run_for(15s);
  ASSERT_TRUE(cluster.write_block());
  cluster.run_for(20s);
  start_without_partner(second_image);
  expect_refusal_and_recovery();
}

TEST_F(StaleStore, ALateCommitDoesNotLowerTheRecord) {
  MetadataOptions& options = cluster.get_metadata().get_options();
  const MetadataOptions original = options;
  options.timeout_probability = 1;
  options.late_delay = {12s, 12s};
  for (int index = 0; index < 8; ++index) {
    ASSERT_TRUE(cluster.write_block());
    cluster.run_for(300ms);
  }
  options = original;
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.write_block());
  cluster.run_for(500ms);
  const MetadataRange range{std::string(kPositionPrefix), std::string(kPositionPrefix) + '~'};
  const std::vector<MetadataEntry> records = cluster.get_metadata().read_now(range);
  ASSERT_FALSE(records.empty());
  cluster.run_for(12s);
  EXPECT_TRUE(std::ranges::equal(cluster.get_metadata().read_now(range), records, {},
                                 &MetadataEntry::value, &MetadataEntry::value));
}

TEST_F(StaleStore, ARefusedImageCommitsNothing) {
  ASSERT_TRUE(cluster.add_disk({.name = "unused", .host = 1}).write_range({0, kUnitBytes}));
  const DeviceImage image = server.device.get_durable_image();
  ASSERT_TRUE(cluster.write_block());
  cluster.run_for(20s);
  cluster.block_backfill(2);
  cluster.crash_and_evict(0);
  start_without_partner(image);
  ASSERT_FALSE(server.is_serving());
  const uint64_t position = server.get_role().get_store()->get_durable_position();
  pb::Revocation revocation;
  revocation.set_disk(cluster.get_disks().back()->get_id());
  revocation.set_is_deleted(true);
  ASSERT_TRUE(cluster.get_metadata().commit_now(
      {.mutations = {{fmt::format("{}9", kRevocationPrefix), revocation.SerializeAsString()}}}));
  cluster.run_for(5s);
  EXPECT_EQ(server.get_role().get_store()->get_durable_position(), position);
}

/// Server 0 has the last full copy, and is evicted while it answers its peers.
class RollbackBeforeMerge : public StaleStore {
 protected:
  void SetUp() override { cluster.block_backfill(2); }

  void evict_last_copy() {
    cluster.get_network().set_connects_hanging("server-0", true);
    cluster.get_network().reset_connections({"server-0"});
    cluster.wait_until_up(0, false);
  }
};

TEST_F(RollbackBeforeMerge, WaitsForTheEvictedCopy) {
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_and_evict(1);
  cluster.get_network().block_both_ways({"server-0", SimMetadata::kMachine});
  evict_last_copy();
  server.device.restore_image(first_image);
  server.start();
  cluster.wait_until_up(1);
  cluster.get_server(2).frame_filter = nullptr;
  cluster.disk.get_client().submit_request(check::RequestType::kRead, SingleGroupCluster::kBlock);
  cluster.run_for(1s);
  cluster.get_network().set_connects_hanging("server-0", false);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(RollbackBeforeMerge, WaitsOnlyOnceForACopyThatFailsAgain) {
  cluster.crash_and_evict(1);
  evict_last_copy();
  server.start();
  EXPECT_TRUE(cluster.disk.read_range(SingleGroupCluster::kBlock, 6s));
  EXPECT_TRUE(cluster.write_block());
}

/// The parameter tells whether the host crashes too, so that the writes are of an earlier session.
class UndetectedRollback : public StaleStore, public testing::WithParamInterface<bool> {};

TEST_P(UndetectedRollback, IsUndoneByThePartnersConfirmedVersions) {
  constexpr ByteRange kFormerHole{kUnitBytes, kUnitBytes};
  // Confirms `kBlock` in the image, so that a later session does not rewrite it.
  ASSERT_TRUE(cluster.disk.write_range({2 * kUnitBytes, kUnitBytes}));
  cluster.run_for(1s);
  const DeviceImage image = server.device.get_durable_image();
  // Until the partner returns, the map does not name the only copy.
  cluster.get_holder_monitor().excuse_group(0);
  ASSERT_TRUE(cluster.disk.write_range(kFormerHole));
  ASSERT_TRUE(cluster.write_block());
  if (GetParam()) {
    // Confirms the previous write, which becomes a retained version.
    cluster.leave_write_in_doubt(0);
    server.frame_filter = nullptr;
  }
  start_without_partner(image);
  if (GetParam()) {
    cluster.move_disk();
  }
  ASSERT_TRUE(cluster.disk.write_range({4 * kUnitBytes, kUnitBytes}));
  ASSERT_TRUE(cluster.wait_until_replicated());

  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  for (const char* target : {"/v1/status", "/v1/events?disk=disk-0"}) {
    EXPECT_THAT(cluster.call_api("GET", target).body.dump(),
                testing::HasSubstr("has lacked acknowledged writes of disk 'disk-0'"));
  }
  EXPECT_NE(cluster.call_api("GET", "/v1/status").body["health"], "ok");
}

INSTANTIATE_TEST_SUITE_P(, UndetectedRollback, testing::Bool());

TEST(OverwriteInFullPool, KeepsAnAdjacentWriteThatThePartnerRestores) {
  constexpr ByteRange kFirstSector{0, kSectorBytes};
  constexpr ByteRange kLastBlock{kMiB - kUnitBytes, kUnitBytes};
  SimCluster cluster({.server_count = 3, .layout = {.group_count = 1}, .device_bytes = 32 * kMiB});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range({0, kMiB}));
  ASSERT_FALSE(cluster.add_disk({.host = 1, .size_bytes = kGiB}).write_range({0, 32 * kMiB}));
  cluster.run_for(2s);
  // It is in doubt in the image, so the next session rewrites it.
  ASSERT_TRUE(disk.write_range(kFirstSector));
  const DeviceImage image = cluster.get_server(1).device.get_durable_image();
  cluster.get_holder_monitor().excuse_group(0);
  ASSERT_TRUE(disk.write_range({kSectorBytes, kSectorBytes}));
  // Confirms the previous write.
  ASSERT_TRUE(disk.write_range(kLastBlock));
  for (ServerNode* server : cluster.get_servers()) {
    server->crash(CrashKind::kPowerLoss);
  }
  cluster.get_host(0).restart();
  cluster.get_server(1).device.restore_image(image);
  cluster.get_server(1).start();
  cluster.get_server(2).start();
  ASSERT_TRUE(disk.write_range(kLastBlock));
  ASSERT_TRUE(cluster.wait_until_replicated());
  ASSERT_TRUE(disk.write_range(kFirstSector));

  cluster.get_server(0).start();
  cluster.run_for(20s);
  ASSERT_TRUE(disk.read_range({0, kUnitBytes}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

/// The parameter is the length of the write-zeroes. The host skips the holes of a long one.
class ZeroingAfterRollback : public StaleStore, public testing::WithParamInterface<uint64_t> {};

TEST_P(ZeroingAfterRollback, IsNotReplacedByThePartnersOlderWrite) {
  SimDisk& disk = cluster.add_disk({.name = "zeroed", .host = 1, .size_bytes = kMiB});
  constexpr ByteRange kLastBlock{kMiB - kUnitBytes, kUnitBytes};
  ASSERT_TRUE(disk.write_range(kLastBlock));
  cluster.run_for(1s);
  const DeviceImage image = server.device.get_durable_image();
  cluster.get_holder_monitor().excuse_group(0);
  ASSERT_TRUE(disk.write_range({0, kUnitBytes}));
  // Confirms the previous write.
  ASSERT_TRUE(disk.write_range(kLastBlock));
  start_without_partner(image);
  ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kZero, {0, GetParam()}));
  ASSERT_TRUE(disk.write_range(kLastBlock));
  ASSERT_TRUE(cluster.wait_until_replicated());

  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  ASSERT_TRUE(disk.read_range({0, kUnitBytes}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
  EXPECT_FALSE(cluster.get_map().groups(0).needs_tombstones());
}

INSTANTIATE_TEST_SUITE_P(, ZeroingAfterRollback, testing::Values(kUnitBytes, kMiB / 2));

TEST_F(StaleStore, APartnerThatRejoinsItsGroupLateDoesNotReplaceZeros) {
  SimDisk& disk = cluster.add_disk({.name = "zeroed", .host = 1, .size_bytes = kMiB});
  constexpr ByteRange kFirstBlock{0, kUnitBytes};
  constexpr ByteRange kLastBlock{kMiB - kUnitBytes, kUnitBytes};
  ASSERT_TRUE(disk.write_range(kLastBlock));
  cluster.run_for(1s);
  const DeviceImage image = server.device.get_durable_image();
  cluster.get_holder_monitor().excuse_group(0);
  ASSERT_TRUE(disk.write_range(kFirstBlock) && disk.write_range(kLastBlock));
  start_without_partner(image);
  ASSERT_EQ(cluster.call_api("POST", "/v1/servers/server-0/drain").status, 200);
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.get_server(0).start();
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_map().groups(0).needs_tombstones(); }));
  cluster.run_for(1s);
  ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kZero, kFirstBlock));
  // Server 0 still has its copy, and is the only possible substitute.
  cluster.crash_and_evict(2);
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.crash_and_evict(3);
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.run_for(2s);

  ASSERT_TRUE(disk.read_range(kFirstBlock));
  read_every_copy(cluster, disk);
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(StaleStore, MergedTombstonesDoNotHideAWriteThatThePartnerRestores) {
  const auto get_block = [](uint64_t index) { return ByteRange{index * kUnitBytes, kUnitBytes}; };
  ASSERT_TRUE(cluster.disk.write_range({2 * kUnitBytes, 3 * kUnitBytes}));
  cluster.run_for(1s);
  const DeviceImage image = server.device.get_durable_image();
  cluster.get_holder_monitor().excuse_group(0);
  ASSERT_TRUE(cluster.disk.write_range(get_block(1)));
  // Confirms the previous write.
  ASSERT_TRUE(cluster.disk.write_range(get_block(3)));
  start_without_partner(image);
  for (const uint64_t index : {0, 2, 3, 4}) {
    ASSERT_TRUE(
        cluster.disk.get_client().execute_request(check::RequestType::kZero, get_block(index)));
    cluster.run_for(2s);
  }
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(StaleStore, ATombstoneOfTheImageIsNotMergedOverAWriteThatThePartnerRestores) {
  const auto get_block = [](uint64_t index) { return ByteRange{index * kUnitBytes, kUnitBytes}; };
  ASSERT_TRUE(cluster.disk.write_range({kUnitBytes, 4 * kUnitBytes}));
  ASSERT_TRUE(cluster.disk.get_client().execute_request(check::RequestType::kZero, get_block(1)));
  cluster.run_for(2s);
  const DeviceImage image = server.device.get_durable_image();
  cluster.get_holder_monitor().excuse_group(0);
  ASSERT_TRUE(cluster.disk.write_range(get_block(1)));
  // Confirms the previous write.
  ASSERT_TRUE(cluster.disk.write_range(get_block(3)));
  start_without_partner(image);
  for (const uint64_t index : {2, 3, 4}) {
    ASSERT_TRUE(
        cluster.disk.get_client().execute_request(check::RequestType::kZero, get_block(index)));
  }
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(StaleStore, AdjacentTrimsOfHolesAreMergedWhileThePartnerIsDown) {
  SimDisk& disk = cluster.add_disk({.name = "zeroed", .host = 1, .size_bytes = kMiB});
  ASSERT_TRUE(cluster.write_block());
  cluster.run_for(2s);
  start_without_partner(server.device.get_durable_image());
  ASSERT_TRUE(cluster.wait_until_replicated());
  ASSERT_TRUE(cluster.get_map().groups(0).needs_tombstones());
  for (uint64_t offset = 0; offset < kMiB; offset += kUnitBytes) {
    ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kZero, {offset, kUnitBytes}));
  }
  std::vector<ByteRange> ranges;
  const RangePin pin = server.inspect_range(create_key_range(0, disk.get_id(), {0, kMiB}));
  server.get_role().get_store()->visit_extents(0, {disk.get_id(), 0}, {disk.get_id(), kMiB},
                                               [&](const Extent& extent) {
                                                 ranges.push_back(extent.range);
                                                 return true;
                                               });
  // The last tombstone was still in doubt.
  EXPECT_THAT(ranges, testing::ElementsAre(ByteRange{0, kMiB - kUnitBytes},
                                           ByteRange{kMiB - kUnitBytes, kUnitBytes}));
}

class ScatteredTrims : public StaleStore {
 protected:
  using StaleStore::StaleStore;

  /// Trims `trim_count` holes that adjoin no other, after a restart without server 0.
  void trim_holes(uint64_t trim_count) {
    SimDisk& disk = cluster.add_disk({.name = "zeroed", .host = 1, .size_bytes = kGiB});
    cluster.run_for(2s);
    start_without_partner(server.device.get_durable_image());
    ASSERT_TRUE(cluster.wait_until_replicated());
    ASSERT_TRUE(cluster.get_map().groups(0).needs_tombstones());
    initial_usage = get_usage();
    for (uint64_t index = 0; index < trim_count; ++index) {
      ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kTrim,
                                                    {2 * index * kSectorBytes, kSectorBytes}));
    }
  }

  void restart_all_nodes() {
    cluster.run_for(3s);
    // Makes the watermark durable, so that the next session has nothing to rewrite.
    ASSERT_TRUE(cluster.write_block());
    cluster.get_disks().back()->get_client().close();
    cluster.crash_all_servers();
    cluster.get_host(1).restart();
    EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  }

  SpaceUsage get_usage() { return server.get_role().get_store()->get_space_usage(); }

  SpaceUsage initial_usage;
};

TEST_F(ScatteredTrims, TakeNoSpaceAfterThePartnersReturn) {
  trim_holes(1000);
  cluster.run_for(3s);
  ASSERT_GT(get_usage().used_bytes, initial_usage.used_bytes + 60 * kKiB);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  EXPECT_LT(get_usage().used_bytes, initial_usage.used_bytes + kKiB);
}

TEST_F(ScatteredTrims, TakeOnePercentOfTheCapacityWhileThePartnerIsDown) {
  server.config.get_store_limits = [] { return StoreLimits{.memory_bytes = kMiB}; };
  trim_holes(1000);
  EXPECT_LT(get_usage().get_used_share(), initial_usage.get_used_share() + 0.011);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(ScatteredTrims, TakeNoSpaceAfterARestartAndThePartnersReturn) {
  trim_holes(1000);
  server.restart();
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  cluster.run_for(30s);
  EXPECT_LT(get_usage().used_bytes, initial_usage.used_bytes + kKiB);
}

TEST_F(ScatteredTrims, TakeNoSpaceOnThePartnerThatCopiesThem) {
  trim_holes(3000);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  EXPECT_LT(cluster.get_server(0).get_role().get_store()->get_space_usage().tombstone_bytes, kKiB);
}

TEST_F(ScatteredTrims, TakeNoSpaceAfterARestartOfAllNodes) {
  trim_holes(1000);
  restart_all_nodes();
  cluster.run_for(30s);
  expect_unless_open_bug("SPACE-29", get_usage().tombstone_bytes, testing::Lt(kKiB));
}

TEST_F(ScatteredTrims, TakeNoSpaceAfterARestartOfAllNodesAndAWrite) {
  trim_holes(1000);
  restart_all_nodes();
  SimDisk& disk = *cluster.get_disks().back();
  ASSERT_GT(get_usage().tombstone_bytes, 60 * kKiB);
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  ASSERT_TRUE(disk.write_range({2 * kMiB, kSectorBytes}));
  cluster.run_for(10s);
  EXPECT_LT(get_usage().tombstone_bytes, kKiB);
}

/// In format 1, a limit on the memory lets few tombstones take 1% of the capacity.
class ScatteredTrimsInMemory : public ScatteredTrims {
 protected:
  ScatteredTrimsInMemory() : ScatteredTrims(store::kFirstFormat) {}
};

TEST_F(ScatteredTrimsInMemory, BeyondOnePercentHideNoRolledBackWriteOfAnAvailablePartner) {
  server.config.get_store_limits = [] { return StoreLimits{.memory_bytes = 256 * kKiB}; };
  SimDisk& disk = cluster.add_disk({.name = "zeroed", .host = 1, .size_bytes = kMiB});
  const auto trim_sectors = [&](uint64_t start) {
    for (uint64_t offset = start; offset < start + 128 * kKiB; offset += 2 * kSectorBytes) {
      ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kTrim,
                                                    {offset, kSectorBytes}, 10s));
    }
  };
  ASSERT_TRUE(disk.write_range({0, 128 * kKiB}));
  trim_sectors(0);
  cluster.run_for(1s);
  const DeviceImage image = server.device.get_durable_image();
  cluster.get_holder_monitor().excuse_group(0);
  ASSERT_TRUE(disk.write_range({512 * kKiB + kSectorBytes, kSectorBytes}));
  // Confirms the previous write.
  ASSERT_TRUE(disk.write_range({512 * kKiB, kSectorBytes}));
  cluster.crash_all_servers();
  server.device.restore_image(image);
  for (ServerNode* node : cluster.get_servers()) {
    node->start();
  }
  trim_sectors(512 * kKiB);
  ASSERT_GT(get_usage().tombstone_bytes, get_usage().capacity_bytes / 100);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  read_every_copy(cluster, disk);
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

/// The parameter is the length of the pause. The host closes its connections during a long one.
class HiddenPause : public StaleStore, public testing::WithParamInterface<Duration> {};

TEST_P(HiddenPause, DoesNotExtendAReadLease) {
  // Such a clock all but stands still during the pause.
  server.clock.drift = -0.9;
  server.restart();
  ASSERT_TRUE(cluster.wait_until([&] { return server.is_serving(); }));
  ASSERT_TRUE(cluster.wait_until_replicated());
  ASSERT_TRUE(cluster.write_block());
  cluster.disk.start_workload({.rate = 4, .write_share = 0, .range = SingleGroupCluster::kBlock});
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.is_fully_replicated());

  server.set_paused(true);
  cluster.isolate_machines({"host-0", "server-1"});
  cluster.run_for(GetParam());
  server.set_paused(false);
  cluster.move_disk();
  ASSERT_TRUE(cluster.disk.write_range(SingleGroupCluster::kBlock));
  cluster.run_for(8s);
  cluster.disk.stop_workloads();
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, HiddenPause, testing::Values(1500ms, 6s));

TEST_F(StaleStore, ASecondProcessWaitsWhileTheFirstAnswers) {
  ServerConfig config = server.config;
  config.listen_addresses = {"other-machine:7400"};
  ServerNode duplicate({cluster.get_simulation(), cluster.get_network(), cluster.get_metadata()},
                       config, cluster.get_options().device_bytes, {});
  duplicate.start();
  EXPECT_FALSE(cluster.wait_until([&] { return !server.is_serving(); }, 20s));
  EXPECT_FALSE(duplicate.is_serving());
  duplicate.crash();
}

TEST_F(StaleStore, ASecondProcessWritesNothingToASharedVolume) {
  ServerConfig config = server.config;
  config.listen_addresses = {"other-machine:7400"};
  ServerNode duplicate({cluster.get_simulation(), cluster.get_network(), cluster.get_metadata()},
                       config, cluster.get_options().device_bytes, {});
  duplicate.foreign_device = &server.device;
  cluster.disk.start_workload({.rate = 1000, .write_share = 1});
  for (int attempt = 0; attempt < 20; ++attempt) {
    duplicate.restart();
    cluster.run_for(100ms);
  }
  cluster.disk.stop_workloads();
  cluster.run_for(1s);
  duplicate.restart();
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.write_block());

  // The second process joins, and finds that its recovery is outdated.
  server.crash();
  ASSERT_TRUE(cluster.wait_until([&] { return !duplicate.get_fatal_errors().empty(); }));
  EXPECT_THAT(duplicate.get_fatal_errors()[0].message, testing::HasSubstr("another process"));
  duplicate.crash();
  server.start();
  EXPECT_TRUE(cluster.wait_until([&] { return server.is_serving(); }));
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(StaleStore, ASecondProcessDoesNotOutdateTheStoreOfAServerThatRejoins) {
  cluster.run_for(2s);
  server.set_paused(true);
  cluster.wait_until_up(1, false);
  ServerConfig config = server.config;
  config.addresses = config.listen_addresses = {"other-machine:7400"};
  ServerNode duplicate({cluster.get_simulation(), cluster.get_network(), cluster.get_metadata()},
                       config, cluster.get_options().device_bytes, {});
  // Only the second machine fails to read the seal and the sync mark.
  duplicate.device.restore_image(server.device.get_durable_image());
  duplicate.device.set_unreadable(list_log_tail(server.device).front().offset);
  duplicate.device.set_unreadable(store::kSyncMarkOffset);
  duplicate.start();
  ASSERT_TRUE(cluster.wait_until(
      [&] { return cluster.get_map().servers(1).durable_position() == kUnreachablePosition; }));
  duplicate.crash();
  server.set_paused(false);
  cluster.wait_until_up(1);
  cluster.run_for(10s);

  cluster.block_backfill(2);
  cluster.crash_and_evict(0);
  ASSERT_TRUE(cluster.write_block());
  server.restart();
  EXPECT_TRUE(cluster.disk.read_range(SingleGroupCluster::kBlock, 10s));
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(StaleStore, AnEvictionDoesNotReplaceARestoredMapOfTheSameRevision) {
  SimMetadata& metadata = cluster.get_metadata();
  metadata.get_options().latency = {400ms, 400ms};
  cluster.get_server(3).crash();
  // The other servers have read the map, and have not committed the eviction.
  cluster.run_for(900ms);
  pb::ClusterMap restored = cluster.get_map();
  ASSERT_TRUE(restored.servers(3).is_up());
  restored.set_epoch(restored.epoch() + 1000);
  const std::string key(kMapKey);
  metadata.set_revision(metadata.find_entry(key)->revision - 1);
  ASSERT_TRUE(metadata.commit_now({.mutations = {{key, restored.SerializeAsString()}}}));

  cluster.wait_until_up(3, false);
  EXPECT_GT(cluster.get_map().epoch(), restored.epoch());
}

TEST_F(StaleStore, AProcessAtAFormerAddressDoesNotJoin) {
  server.config.addresses = {"former-machine:7400"};
  server.restart();
  EXPECT_FALSE(cluster.wait_until([&] { return server.is_serving(); }, 20s));

  server.config.addresses.push_back(cluster.get_map().servers(1).addresses(0));
  server.restart();
  EXPECT_TRUE(cluster.wait_until([&] { return server.is_serving(); }, 20s));
}

}  // namespace
}  // namespace flowdisk::sim
