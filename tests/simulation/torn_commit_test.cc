// The sync mark tells a last commit that a power loss has torn from an acknowledged one that is
// damaged. The first needs no other server, and the second never reads as older data.
#include <gmock/gmock.h>

#include "sim/cluster/last_commit.h"
#include "sim/cluster/stored_data.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class LastCommitFixture : public testing::Test {
 protected:
  /// Cuts the power before the logs are sealed, and flips a bit in each server's last write.
  void damage_last_write(std::initializer_list<ServerId> servers) {
    cluster.crash_owner();
    cluster.crash_all_servers();
    corrupt_last_sectors(servers);
  }

  void corrupt_last_sectors(std::initializer_list<ServerId> servers) {
    for (const ServerId server : servers) {
      SimDevice& device = cluster.get_server(server).device;
      corrupt_sector(device, list_stored_sectors(device).back());
    }
  }

  void restart_pool(std::initializer_list<ServerId> servers) {
    for (const ServerId server : servers) {
      cluster.get_server(server).start();
    }
    cluster.move_disk();
  }

  void TearDown() override { EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty()); }

  SingleGroupCluster cluster;
};

class TornCommit : public LastCommitFixture {
 protected:
  void tear_write(std::initializer_list<ServerId> servers) {
    interrupt_write(servers);
    corrupt_last_sectors(servers);
  }

  /// Leaves an intact last commit that no sync mark covers.
  void interrupt_write(std::initializer_list<ServerId> servers) {
    SingleGroupCluster::delay_messages(cluster.get_host(0), [](const Message&) { return true; });
    // A commit that a peer or etcd has heard of was durable, and cannot be torn.
    std::vector<SimNetwork::PartitionId> partitions;
    for (const ServerId server : servers) {
      for (const LinkFilter& link :
           cluster.list_outgoing_links({cluster.get_server(server).get_name()})) {
        partitions.push_back(cluster.get_network().block_one_way(link));
      }
    }
    cluster.start_write();
    damage_last_write({});
    for (const auto partition : partitions) {
      cluster.get_network().heal(partition);
    }
    for (const ServerId server : servers) {
      rewind_sync_mark(cluster.get_server(server).device);
    }
  }

  void expect_io_without_stall() {
    EXPECT_TRUE(cluster.disk.read_range(SingleGroupCluster::kBlock, 10s));
    EXPECT_TRUE(cluster.write_block());
  }
};

TEST_F(TornCommit, DoesNotWaitForADeadPartner) {
  tear_write({0});
  restart_pool({0, 2, 3});
  expect_io_without_stall();
}

// The first recovery applies the commit, but its process ends before it writes the sync mark.
TEST_F(TornCommit, IsNoRollbackIfItIsDamagedAfterAJoin) {
  interrupt_write({0});
  const uint64_t incarnation = cluster.get_map().servers(0).incarnation();
  for (const ServerId server : {0, 2, 3}) {
    cluster.get_server(server).start();
  }
  ASSERT_TRUE(cluster.get_simulation().run_until(
      [&] { return cluster.get_map().servers(0).incarnation() != incarnation; }, 10s));
  cluster.get_server(0).crash(CrashKind::kPowerLoss);
  corrupt_last_sectors({0});
  restart_pool({0});
  expect_io_without_stall();
}

TEST_F(TornCommit, CostsNoSectorIfThePartnerIsWiped) {
  tear_write({0});
  cluster.get_server(1).device.wipe();
  restart_pool({0, 1, 2, 3});
  expect_io_without_stall();
}

TEST_F(TornCommit, CostsNoSectorOnBothServers) {
  tear_write({0, 1});
  restart_pool({0, 1, 2, 3});
  expect_io_without_stall();
}

TEST_F(TornCommit, CostsNoSectorOnASubstituteAndItsSource) {
  cluster.block_backfill(2);
  cluster.crash_and_evict(1);
  tear_write({0, 2});
  cluster.get_server(2).frame_filter = nullptr;
  for (const ServerId server : {0, 2, 3}) {
    cluster.get_server(server).start();
  }
  cluster.run_for(20s);
  read_every_copy(cluster, cluster.disk);
  cluster.move_disk();
  expect_io_without_stall();
}

/// The parameter is the number of starts of the server before the host's retry.
class UnreadableTornCommit : public TornCommit, public testing::WithParamInterface<int> {};

TEST_P(UnreadableTornCommit, IsStoredAgainBeforeTheRetryIsAcknowledged) {
  ServerNode& server = cluster.get_server(0);
  cluster.start_partial_write(0);
  cluster.get_host(0).set_paused(true);
  cluster.crash_all_servers();
  cluster.get_server(1).frame_filter = nullptr;
  const StoredSector sector = list_stored_sectors(server.device).back();
  corrupt_sector(server.device, sector);
  clear_sync_mark_flag(server.device);
  rewind_sync_mark(server.device);
  server.device.set_unreadable(sector.device_offset);
  for (int count = 0; count < GetParam(); ++count) {
    server.restart(CrashKind::kPowerLoss);
    ASSERT_TRUE(cluster.wait_until([&] { return server.is_serving(); }));
    cluster.run_for(100ms);
  }
  server.device.set_unreadable(sector.device_offset, false);
  for (const ServerId other : {1, 2, 3}) {
    cluster.get_server(other).start();
  }
  // The comparison of the copies would read the block.
  cluster.block_backfill(1);
  cluster.get_host(0).set_paused(false);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.disk.get_client().is_idle(); }));
  cluster.crash_and_evict(1);
  EXPECT_TRUE(cluster.read_block());
}

INSTANTIATE_TEST_SUITE_P(, UnreadableTornCommit, testing::Values(1, 2));

/// Whether an earlier release has written the commits, and the fate of the former member.
class TornMergeCommit : public TornCommit,
                        public testing::WithParamInterface<std::tuple<bool, std::string>> {};

TEST_P(TornMergeCommit, CostsNoSectorOnEveryServerOfTheMerge) {
  const auto [is_earlier_release, partner_fate] = GetParam();
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = [](const Identity&, const Frame& frame) {
      return is_synchronization_scan(frame) ? kDropFrame : kDeliverFrame;
    };
  }
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.write_block());
  cluster.get_server(1).start();
  cluster.get_server(0).crash();
  ASSERT_TRUE(cluster.disk.write_range({kUnitBytes, kUnitBytes}, 10s));
  tear_write({1, 2});
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = nullptr;
    if (is_earlier_release) {
      clear_sync_mark_flag(server->device);
    }
  }
  if (partner_fate == "wiped") {
    cluster.get_server(0).device.wipe();
  }
  if (partner_fate != "late") {
    cluster.get_server(0).start();
  }
  restart_pool({1, 2, 3});
  cluster.run_for(20s);
  cluster.get_server(0).start();
  EXPECT_TRUE(cluster.disk.read_range(SingleGroupCluster::kBlock, 10s));
}

INSTANTIATE_TEST_SUITE_P(, TornMergeCommit,
                         testing::Combine(testing::Bool(), testing::Values("up", "late", "wiped")));

class DamagedLastCommit : public LastCommitFixture {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster.write_block()); }

  std::string get_problems() {
    return cluster.call_api("GET", "/v1/status").body["problems"].dump();
  }

  void expect_error_until_rewrite() {
    cluster.run_for(15s);
    EXPECT_FALSE(cluster.read_block());
    EXPECT_EQ(cluster.disk.get_record().requests.back().error_number, EIO);
    EXPECT_THAT(get_problems(), HasSubstr("no server has an intact copy"));
    EXPECT_TRUE(cluster.write_block());
  }

  void expect_wait_for_partner() {
    restart_pool({0, 2, 3});
    cluster.run_for(10s);
    EXPECT_FALSE(cluster.read_block());
    EXPECT_THAT(get_problems(), HasSubstr("their repair waits for server-1"));
  }
};

TEST_F(DamagedLastCommit, FailsItsReadsIfThePartnerIsWiped) {
  damage_last_write({0});
  cluster.get_server(1).device.wipe();
  restart_pool({0, 1, 2, 3});
  expect_error_until_rewrite();
}

TEST_F(DamagedLastCommit, FailsItsReadsIfBothCopiesAreDamaged) {
  damage_last_write({0, 1});
  restart_pool({0, 1, 2, 3});
  expect_error_until_rewrite();
}

TEST_F(DamagedLastCommit, WaitsForThePartnerThatStatusNames) {
  damage_last_write({0});
  expect_wait_for_partner();
}

TEST_F(DamagedLastCommit, WaitsForALateSubstituteThatHoldsTheWrite) {
  cluster.block_backfill(2);
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.write_block());
  damage_last_write({0});
  restart_pool({0, 1, 3});
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.read_block());
}

TEST_F(DamagedLastCommit, WaitsForThePartnerIfTheSyncMarkIsDamagedToo) {
  damage_last_write({0});
  cluster.get_server(0).device.flip_bit(store::kSyncMarkOffset);
  expect_wait_for_partner();
}

TEST_F(DamagedLastCommit, WaitsForThePartnerIfAnEarlierReleaseHasWrittenIt) {
  damage_last_write({0});
  clear_sync_mark_flag(cluster.get_server(0).device);
  rewind_sync_mark(cluster.get_server(0).device);
  expect_wait_for_partner();
}

TEST_F(DamagedLastCommit, IsMissedEvenIfAllItsPagesAreLost) {
  damage_last_write({});
  SimDevice& device = cluster.get_server(0).device;
  const ByteRange commit = list_log_tail(device).at(1);
  patch_device(device, commit.offset, Buffer::allocate_zeroed(commit.length));
  restart_pool({0, 2, 3});
  cluster.run_for(15s);
  EXPECT_FALSE(cluster.read_block());
}

}  // namespace
}  // namespace flowdisk::sim
