// Unreadable sectors: the server keeps running, and the other copy repairs them.
#include <gmock/gmock.h>

#include "sim/cluster/stored_data.h"
#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"
#include "store/format.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

constexpr ByteRange kWholeDisk{0, 3 * kMiB};

uint64_t get_store_id(SimCluster& cluster, ServerId server) {
  return cluster.get_map().servers(server).store_id();
}

class MediaError : public testing::Test {
 protected:
  void start_cluster(uint32_t server_count, Duration scrub_period = 1000h) {
    ClusterOptions options{.server_count = server_count};
    options.server.scrub_period = scrub_period;
    cluster.emplace(options);
    disk = &cluster->add_disk({.size_bytes = kWholeDisk.length});
    ASSERT_TRUE(disk->write_range(kWholeDisk));
    cluster->run_for(2s);
  }

  void damage_data(ServerId server) {
    SimDevice& device = cluster->get_server(server).device;
    for (const StoredSector& sector : list_stored_sectors(device)) {
      if (sector.disk_offset % (50 * kKiB) == 0) {
        device.set_unreadable(sector.device_offset);
      }
    }
  }

  void TearDown() override {
    expect_intact_copies(*cluster);
    EXPECT_GT(cluster->get_server(0).device.get_counters().failed_read_count, 0U);
    EXPECT_THAT(cluster->get_server(0).get_fatal_errors(), IsEmpty());
  }

  std::optional<SimCluster> cluster;
  SimDisk* disk = nullptr;
};

TEST_F(MediaError, AReadReturnsTheOtherCopy) {
  start_cluster(3);
  damage_data(0);
  EXPECT_TRUE(disk->read_range(kWholeDisk));
  EXPECT_GT(read_every_copy(*cluster, *disk), 0);
  cluster->run_for(5s);
}

TEST_F(MediaError, ARestartedServerRepairsItsDataInTheScrub) {
  start_cluster(3, 30s);
  const uint64_t store_id = get_store_id(*cluster, 0);
  damage_data(0);
  cluster->get_server(0).restart();
  cluster->run_for(90s);
  EXPECT_EQ(get_store_id(*cluster, 0), store_id);
}

TEST_F(MediaError, ARebuildEndsAndTheReturningServerRepairsItsSource) {
  start_cluster(4);
  damage_data(0);
  cluster->get_server(1).crash();
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->wait_until_replicated());
  cluster->get_server(1).start();
  cluster->run_for(60s);
  EXPECT_TRUE(disk->read_range(kWholeDisk));
  read_every_copy(*cluster, *disk);
  cluster->run_for(5s);
}

TEST_F(MediaError, AServerWithADamagedLogChangesNothingUntilItIsWiped) {
  for (const uint32_t server_count : {2, 4}) {
    start_cluster(server_count);
    const uint64_t store_id = get_store_id(*cluster, 0);
    ServerNode& server = cluster->get_server(0);
    server.crash();
    set_commit_unreadable(server.device, find_first_commit(server.device));
    const uint64_t write_count = server.device.get_counters().write_count;
    server.start();
    cluster->run_for(60s);
    EXPECT_EQ(server.device.get_counters().write_count, write_count);
    EXPECT_EQ(cluster->is_fully_replicated(), server_count > 2);
    EXPECT_TRUE(disk->read_range(kWholeDisk));

    server.crash();
    server.device.wipe();
    server.start();
    ASSERT_TRUE(cluster->wait_until([&] { return server.is_serving(); }));
    EXPECT_NE(get_store_id(*cluster, 0), store_id);
    ASSERT_TRUE(cluster->wait_until_replicated());
    EXPECT_TRUE(disk->read_range(kWholeDisk));
  }
}

/// One block of server 0 takes 7 s to fail, and its partner is server 1.
class DelayedMediaError : public testing::Test {
 protected:
  static constexpr ByteRange kBlock{0, kUnitBytes};

  void start_cluster(uint32_t server_count) {
    cluster.emplace(ClusterOptions{.server_count = server_count, .layout = {.group_count = 1}});
    cold_disk = &cluster->add_disk();
    ASSERT_TRUE(cold_disk->write_range(kBlock));
    cluster->run_for(2s);
    SimDevice& device = cluster->get_server(0).device;
    device.get_options().media_error_delay = 7s;
    unreadable_offset = list_stored_sectors(device).front().device_offset;
    device.set_unreadable(unreadable_offset);
  }

  uint64_t unreadable_offset = 0;
  std::optional<SimCluster> cluster;
  SimDisk* cold_disk = nullptr;
};

TEST_F(DelayedMediaError, OfALastCopyStallsNoOtherDisk) {
  start_cluster(4);
  cluster->add_disk({.size_bytes = kMiB}).start_workload({.rate = 100});
  cluster->get_server(1).crash();
  cluster->record_failover("server-1 crashes");
  cluster->run_for(60s);
  EXPECT_LT(cluster->get_longest_stall(), 2);
  EXPECT_TRUE(cluster->is_fully_replicated());
}

TEST_F(DelayedMediaError, MovesTheReadToTheOtherCopyInAPoolOfTwoServers) {
  start_cluster(2);
  const auto& counters = cluster->get_server(0).device.get_counters();
  for (int count = 0; count < 100 && counters.failed_read_count == 0; ++count) {
    for (int index = 0; index < 8; ++index) {
      cold_disk->get_client().submit_request(check::RequestType::kRead, kBlock);
    }
    cluster->run_for(1s);
  }
  cluster->run_for(15s);
  EXPECT_GT(counters.failed_read_count, 0U);
  for (const check::Request& request : cold_disk->get_record().requests) {
    ASSERT_EQ(request.outcome, check::Outcome::kSuccess);
    ASSERT_LT(to_seconds(request.completed - request.issued), 5);
  }
}

/// The parameter tells whether the server with the unreadable block leaves the group.
class DelayedErrorOfALastCopy : public DelayedMediaError, public testing::WithParamInterface<bool> {
 protected:
  /// The rebuild copies the block as lost.
  void SetUp() override {
    start_cluster(GetParam() ? 4 : 2);
    get_device().get_options().media_error_delay = 1s;
    cluster->get_server(1).crash();
    cluster->get_server(1).device.wipe();
    cluster->run_for(3s);
    cluster->get_server(1).start();
    ASSERT_TRUE(cluster->wait_until_replicated());
    if (GetParam()) {
      ASSERT_EQ(cluster->call_api("POST", "/v1/servers/server-0/drain").status / 100, 2);
      ASSERT_TRUE(cluster->wait_until(
          [&] { return find_member(cluster->get_map().groups(0), 0) == nullptr; }));
    }
    cluster->run_for(10s);
    ASSERT_GT(get_device().get_counters().failed_read_count, 0U);
  }

  SimDevice& get_device() { return cluster->get_server(0).device; }
};

TEST_P(DelayedErrorOfALastCopy, FailsNoReadOnceItHasEnded) {
  get_device().set_unreadable(unreadable_offset, false);
  EXPECT_TRUE(cold_disk->read_range(kBlock, 2s));
}

TEST_P(DelayedErrorOfALastCopy, FailsAReadWithinSecondsAndEvictsNoServerWhileItLasts) {
  const Epoch epoch = cluster->get_map().epoch();
  get_device().get_options().media_error_delay = 3s;
  for (int count = 0; count < 5; ++count) {
    cold_disk->get_client().submit_request(check::RequestType::kRead, kBlock);
    ASSERT_TRUE(cluster->wait_until([&] { return cold_disk->get_client().is_idle(); }, 10s));
    EXPECT_NE(cold_disk->get_record().requests.back().outcome, check::Outcome::kSuccess);
  }
  EXPECT_EQ(cluster->get_map().epoch(), epoch);
}

INSTANTIATE_TEST_SUITE_P(IsDrained, DelayedErrorOfALastCopy, testing::Bool());

TEST(DamagedLog, IsKeptWhileItMayBeTheLastCopy) {
  SingleGroupCluster cluster;
  ServerNode& server = cluster.get_server(0);
  const uint64_t offset = find_first_commit(server.device);
  cluster.block_backfill(2);
  cluster.crash_and_evict(1);
  cluster.get_server(1).device.wipe();
  server.crash();
  set_commit_unreadable(server.device, offset);
  const uint64_t write_count = server.device.get_counters().write_count;
  server.start();
  cluster.run_for(60s);
  EXPECT_EQ(server.device.get_counters().write_count, write_count);

  set_commit_unreadable(server.device, offset, false);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
  EXPECT_THAT(server.get_fatal_errors(), IsEmpty());
}

TEST(DamagedLog, IsKeptAfterARebuildFromACorruptPartner) {
  for (const uint32_t server_count : {2, 4}) {
    SimCluster cluster({.server_count = server_count, .layout = {.group_count = 1}});
    SimDisk& disk = cluster.add_disk();
    ASSERT_TRUE(disk.write_range({0, kUnitBytes}) && disk.write_range({kMiB, kUnitBytes}));
    cluster.run_for(2s);
    SimDevice& partner_device = cluster.get_server(1).device;
    corrupt_sector(partner_device, list_stored_sectors(partner_device).front());
    ServerNode& server = cluster.get_server(0);
    const uint64_t offset = find_first_commit(server.device);
    set_commit_unreadable(server.device, offset);
    server.restart();
    cluster.run_for(60s);

    set_commit_unreadable(server.device, offset, false);
    cluster.run_for(30s);
    EXPECT_TRUE(disk.read_range({0, kUnitBytes})) << server_count << " servers";
    EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
  }
}

TEST(DamagedLog, ATransientErrorAtItsEndErasesNoCommit) {
  SingleGroupCluster cluster;
  ServerNode& server = cluster.get_server(0);
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_all_servers();
  const uint64_t offset = list_stored_sectors(server.device).back().device_offset /
                              kStorageAlignment * kStorageAlignment -
                          kUnitBytes;
  set_commit_unreadable(server.device, offset);
  cluster.get_server(1).device.wipe();
  server.start();
  cluster.run_for(5s);
  set_commit_unreadable(server.device, offset, false);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST(DamagedLog, ATransientErrorOfItsSealErasesNoCommitWithACorruptBlock) {
  SingleGroupCluster cluster;
  ServerNode& server = cluster.get_server(0);
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_owner();
  cluster.run_for(200ms);
  const uint64_t seal_offset = list_log_tail(server.device).front().offset;
  cluster.corrupt_last_write(0);
  cluster.crash_all_servers();
  server.device.set_unreadable(seal_offset);
  const uint64_t write_count = server.device.get_counters().write_count;
  server.start();
  cluster.run_for(5s);
  EXPECT_EQ(server.device.get_counters().write_count, write_count);
  server.device.set_unreadable(seal_offset, false);
  cluster.run_for(5s);
  EXPECT_TRUE(server.is_serving());
  cluster.move_disk();
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST(DamagedLog, AnUnreadableSealDoesNotHoldBackALastCopy) {
  SingleGroupCluster cluster;
  cluster.run_for(1s);
  cluster.crash_all_servers();
  cluster.get_server(1).device.wipe();
  SimDevice& device = cluster.get_server(0).device;
  device.set_unreadable(list_log_tail(device).front().offset);
  std::ranges::for_each(cluster.get_servers(), &ServerNode::start);
  EXPECT_TRUE(cluster.disk.read_range(SingleGroupCluster::kBlock, 20s));
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST(DamagedLog, AnOutdatedStoreDoesNotWaitForTheGroupsOfOtherServers) {
  SingleGroupCluster cluster;
  cluster.run_for(1s);
  cluster.crash_and_evict(3);
  cluster.get_server(1).crash();
  cluster.crash_and_evict(0);
  cluster.wait_until_up(1, false);
  ServerNode& server = cluster.get_server(3);
  server.device.set_unreadable(list_log_tail(server.device).front().offset);
  server.device.set_unreadable(store::kSyncMarkOffset);
  server.start();
  EXPECT_TRUE(cluster.wait_until([&] { return server.is_serving(); }, 30s));
}

// The procedure of docs/operations.md.
TEST(DamagedLog, AnUnreadableLastCommitOnBothPartnersCostsOnlyThatCommit) {
  SimCluster cluster({.layout = {.group_count = 1}});
  SimDisk& intact_disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(intact_disk.write_range({0, kMiB}));
  cluster.run_for(2s);
  cluster.get_holder_monitor().excuse_group(0);
  ASSERT_TRUE(cluster.add_disk({.host = 1}).write_range({0, kUnitBytes}));
  const std::array servers{&cluster.get_server(0), &cluster.get_server(1)};
  for (ServerNode* server : servers) {
    ASSERT_TRUE(
        cluster.get_metadata().commit_now(server->get_role().create_final_transaction().value()));
    server->crash();
    // The operator has zeroed each page that the server has named.
    const ByteRange commit = list_log_tail(server->device)[1];
    DeviceImage image = server->device.get_durable_image();
    for (const uint64_t offset :
         {commit.offset, commit.end() - kStorageAlignment, store::kSyncMarkOffset}) {
      ASSERT_EQ(image.erase(offset / kStorageAlignment), 1);
    }
    server->device.restore_image(image);
  }
  for (ServerNode* server : servers) {
    server->start();
    cluster.run_for(15s);
  }
  ASSERT_FALSE(servers[1]->is_serving());
  EXPECT_FALSE(intact_disk.read_range({0, kUnitBytes}, 5s));
  const ApiResult reply =
      cluster.call_api("POST", "/v1/servers/server-1/abandon", {{"accept_data_loss", true}});
  ASSERT_EQ(reply.status / 100, 2) << reply.body;
  EXPECT_TRUE(intact_disk.read_range({0, kMiB}));
  EXPECT_TRUE(cluster.wait_until_replicated());
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(TransientMediaError, OnTheLastCopyLosesNothing) {
  SingleGroupCluster cluster;
  SimDevice& device = cluster.get_server(0).device;
  const uint64_t offset = list_stored_sectors(device).front().device_offset;
  device.set_unreadable(offset);
  cluster.crash_and_evict(1);
  cluster.get_server(1).device.wipe();
  ASSERT_TRUE(cluster.wait_until_replicated());
  device.set_unreadable(offset, false);
  cluster.run_for(15s);
  // The substitute has repaired its marker without a client's read.
  cluster.crash_and_evict(0);
  device.wipe();
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST(TransientMediaError, OnTheOnlyAcknowledgedCopyOfALostWriteLosesNothing) {
  SingleGroupCluster cluster;
  cluster.leave_write_in_doubt(0);
  cluster.corrupt_last_write(0);
  // Otherwise server 0 would still have the acknowledged version.
  SimDevice& holder_device = cluster.get_server(0).device;
  corrupt_sector(holder_device, list_stored_sectors(holder_device).front());
  cluster.crash_and_evict(1);
  SimDevice& device = cluster.get_server(1).device;
  const uint64_t offset = list_stored_sectors(device).back().device_offset;
  device.set_unreadable(offset);
  bool has_read_failed = false;
  SingleGroupCluster::delay_messages(cluster.get_server(2), [&](const Message& message) {
    has_read_failed |= message.sender == "server-1" &&
                       message.peer.sync_reply().status() == pb::SyncReply::CORRUPT;
    return false;
  });
  // Server 1 answers fetches, but cannot rejoin while it does not reach every server.
  cluster.get_network().block_both_ways({"server-1", "server-3"});
  cluster.get_server(1).start();
  ASSERT_TRUE(cluster.wait_until([&] { return has_read_failed; }));
  cluster.run_for(300ms);
  device.set_unreadable(offset, false);
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.move_disk();
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST(PersistentMediaError, InEveryRepairedBlockDoesNotBlockARebuild) {
  SingleGroupCluster cluster;
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.wait_until_replicated());
  // Server 1 keeps the copy from which server 0 repairs, but cannot rejoin.
  cluster.get_network().block_both_ways({"server-1", SimMetadata::kMachine});
  cluster.get_server(1).start();
  cluster.run_for(5s);
  SimDevice& device = cluster.get_server(0).device;
  const auto damage_all_blocks = [&] {
    for (const StoredSector& sector : list_stored_sectors(device)) {
      device.set_unreadable(sector.device_offset);
    }
  };
  damage_all_blocks();
  cluster.get_server(2).crash();
  EXPECT_TRUE(cluster.wait_until(
      [&] {
        damage_all_blocks();
        return cluster.is_fully_replicated();
      },
      10s));
  cluster.run_for(5s);
  EXPECT_GT(cluster.get_server(3).get_role().get_store()->get_group_bytes(0), 0);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST(LostMarker, IsRepairedFromANearlyFullServerBeforeItDropsTheGroup) {
  SimCluster cluster({.layout = {.group_count = 1}});
  SimDisk& disk = cluster.add_disk({.size_bytes = 7 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  ServerNode& substitute = cluster.get_server(2);
  substitute.crash();
  substitute.device.wipe();
  substitute.device.set_size(16 * kMiB);
  substitute.start();
  ASSERT_TRUE(cluster.wait_until([&] { return substitute.is_serving(); }));
  cluster.get_server(3).crash();
  cluster.get_server(1).crash();
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.wait_until_replicated());
  ASSERT_GT(substitute.get_role().get_store()->get_space_usage().get_used_share(), 0.8);
  SimDevice& device = cluster.get_server(0).device;
  corrupt_sector(device, list_stored_sectors(device).front());
  substitute.crash();
  cluster.get_server(3).start();
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.wait_until_replicated());

  // The members' repairs reach the substitute only some seconds after it has joined.
  SingleGroupCluster::delay_messages(
      substitute, [](const Message& message) { return message.peer.has_sync_request(); }, 6s);
  substitute.start();
  ASSERT_TRUE(cluster.wait_until([&] { return substitute.is_serving(); }));
  cluster.run_for(3s);
  substitute.frame_filter = nullptr;
  cluster.run_for(20s);
  EXPECT_EQ(substitute.get_role().get_store()->get_group_bytes(0), 0);
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));
}

TEST(LostMarker, CountsAsACopyOfAWriteThatIsAcknowledgedLater) {
  SingleGroupCluster cluster(8 * kMiB);
  // Only the first of the write's two fragments is delivered, so the client gets no reply.
  for (const ServerId server : {0, 1}) {
    SingleGroupCluster::delay_messages(cluster.get_server(server),
                                       [write_count = 0](const Message& message) mutable {
                                         return message.is_write && ++write_count > 1;
                                       });
  }
  cluster.start_write({cluster.get_map().stripe_bytes() - kUnitBytes, 2 * kUnitBytes});
  const auto get_write_outcome = [&] { return cluster.disk.get_record().requests.back().outcome; };
  cluster.run_for(2s);
  cluster.corrupt_last_write(0);
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.wait_until_replicated());
  ASSERT_NE(get_write_outcome(), check::Outcome::kSuccess);

  cluster.get_server(0).frame_filter = nullptr;
  cluster.get_network().reset_connections({});
  ASSERT_TRUE(cluster.wait_until([&] { return get_write_outcome() == check::Outcome::kSuccess; }));
  // The eviction changes the group, which makes `HolderMonitor` count its copies.
  cluster.crash_and_evict(2);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST(LostMarker, IsRepairedAfterARestartBeforeTheIntactCopyIsDropped) {
  SingleGroupCluster cluster;
  cluster.leave_intact_copy_on_down_substitute();
  cluster.run_for(2s);
  cluster.crash_all_servers();
  for (const ServerId server : {0, 2, 3}) {
    cluster.get_server(server).start();
  }
  cluster.run_for(90s);
  EXPECT_EQ(cluster.get_server(2).get_role().get_store()->get_group_bytes(0), 0);
  EXPECT_TRUE(cluster.read_block());
  expect_intact_copies(cluster);
}

}  // namespace
}  // namespace flowdisk::sim
