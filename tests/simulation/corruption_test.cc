// Bit rot: reads use the other copy, and reads and the scrub repair the damaged one.
#include <gmock/gmock.h>

#include "sim/cluster/stored_data.h"
#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

constexpr ByteRange kWholeDisk{0, 3 * kMiB};

class Corruption : public testing::Test {
 protected:
  void start_cluster(Duration scrub_period) {
    ClusterOptions options{.server_count = 3};
    options.server.scrub_period = scrub_period;
    cluster.emplace(options);
    disk = &cluster->add_disk({.size_bytes = kWholeDisk.length});
    ASSERT_TRUE(disk->write_range(kWholeDisk));
  }

  /// Corrupts the server's copy of each sector whose offset is a multiple of `interval_bytes`.
  void corrupt_server(ServerId server, uint64_t interval_bytes = 50 * kKiB) {
    SimDevice& device = cluster->get_server(server).device;
    for (const StoredSector& sector : list_stored_sectors(device)) {
      if (sector.disk_offset % interval_bytes == 0) {
        corrupt_sector(device, sector);
      }
    }
  }

  std::optional<SimCluster> cluster;
  SimDisk* disk = nullptr;
};

TEST_F(Corruption, AReadReturnsTheOtherCopyAndTheDamagedCopyIsRepaired) {
  start_cluster(1000h);
  corrupt_server(0);
  EXPECT_TRUE(disk->read_range(kWholeDisk));
  EXPECT_GT(read_every_copy(*cluster, *disk), 0);
  cluster->run_for(5s);
  expect_intact_copies(*cluster);
}

TEST_F(Corruption, TheScrubRepairsDataThatNobodyReads) {
  start_cluster(30s);
  for (ServerId server = 0; server < 3; ++server) {
    corrupt_server(server);
    cluster->run_for(90s);
  }
  expect_intact_copies(*cluster);
}

TEST_F(Corruption, AReadFailsIfBothCopiesAreDamagedUntilTheRangeIsRewritten) {
  start_cluster(1000h);
  for (ServerId server = 0; server < 3; ++server) {
    corrupt_server(server, kWholeDisk.length);
  }
  EXPECT_FALSE(disk->read_range({0, kUnitBytes}));
  EXPECT_EQ(disk->get_record().requests.back().error_number, EIO);
  EXPECT_TRUE(disk->read_range({kUnitBytes, kWholeDisk.length - kUnitBytes}));
  EXPECT_TRUE(disk->write_range({0, kUnitBytes}));
  expect_intact_copies(*cluster);
}

TEST_F(Corruption, AReturningServerRepairsWhatWasDamagedOnTheOnlyOtherCopy) {
  start_cluster(30s);
  cluster->get_server(1).crash();
  corrupt_server(0);
  ASSERT_TRUE(cluster->wait_until_replicated());
  cluster->get_server(1).start();
  cluster->run_for(90s);
  EXPECT_TRUE(disk->read_range(kWholeDisk));
  expect_intact_copies(*cluster);
}

TEST(Repair, UsesTheCopyOfAFormerSubstitute) {
  SingleGroupCluster cluster;
  cluster.leave_intact_copy_on_down_substitute();
  ASSERT_FALSE(cluster.read_block());
  const size_t waiting_read_index = cluster.disk.get_record().requests.size() - 1;

  cluster.get_server(2).start();
  cluster.run_for(60s);
  EXPECT_EQ(cluster.disk.get_record().requests[waiting_read_index].outcome,
            check::Outcome::kSuccess);
  EXPECT_TRUE(cluster.read_block());
  expect_intact_copies(cluster);
  EXPECT_EQ(cluster.get_server(2).get_role().get_store()->get_group_bytes(0), 0);
}

TEST(Repair, ResolvesALostWriteOnceWhileAnotherExtentOfItsPageIsRetried) {
  constexpr ByteRange kInDoubtBlock{4 * kUnitBytes, kUnitBytes};
  SingleGroupCluster cluster;
  cluster.block_backfill(2);
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.write_block());
  cluster.run_for(3s);
  cluster.corrupt_last_write(0);
  cluster.corrupt_last_write(2);
  SingleGroupCluster::delay_messages(cluster.get_server(2), [](const Message& message) {
    return message.is_write || message.peer.sync_reply().has_end();
  });
  cluster.start_write(kInDoubtBlock);
  cluster.crash_owner();
  cluster.corrupt_last_write(0);
  int query_count = 0;
  SingleGroupCluster::delay_messages(cluster.get_server(2), [&](const Message& message) {
    const uint64_t offset = message.peer.sync_request().fetch().offset();
    query_count += message.sender == "server-1" && offset == kInDoubtBlock.offset ? 1 : 0;
    return message.peer.sync_reply().has_end();
  });
  cluster.get_server(1).start();
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_EQ(query_count, 1);
}

/// Afterwards, server 0 has only a corrupt repair of the block, and server 1 is down.
void corrupt_unacknowledged_repair(SingleGroupCluster& cluster, bool splits_block = false) {
  // The write is acknowledged, and its owner crashes before it sends a watermark.
  if (splits_block) {
    cluster.disk.get_client().submit_request(check::RequestType::kWrite, {0, kSectorBytes});
    ASSERT_TRUE(cluster.disk.write_range({kSectorBytes, kUnitBytes - kSectorBytes}));
  } else {
    ASSERT_TRUE(cluster.write_block());
  }
  cluster.crash_owner();
  SingleGroupCluster::delay_messages(cluster.get_server(1), &Message::is_write);
  cluster.move_disk();
  cluster.run_for(3s);
  cluster.get_host(1).crash();
  cluster.corrupt_last_write(0);
  cluster.crash_and_evict(1);
  cluster.run_for(30s);
}

TEST(Repair, UsesTheDataThatAnUnacknowledgedInDoubtRepairHasRewritten) {
  SingleGroupCluster cluster;
  corrupt_unacknowledged_repair(cluster);
  cluster.get_server(1).start();
  cluster.run_for(30s);
  cluster.get_host(1).start();
  EXPECT_THAT(cluster.heal_and_list_violations(), testing::IsEmpty());
}

TEST(Repair, KeepsARewrittenBlockOfWhichASubstituteHasCopiedOneSector) {
  SingleGroupCluster cluster;
  // Two versions in the block make the substitute copy it in two steps.
  corrupt_unacknowledged_repair(cluster, /*splits_block=*/true);
  SingleGroupCluster::delay_messages(cluster.get_server(1), [](const Message& message) {
    return message.sender == "server-2" && message.peer.sync_request().fetch().offset() > 0;
  });
  // Server 1 answers fetches, but cannot rejoin while it does not reach every server.
  cluster.get_network().block_both_ways({"server-1", "server-3"});
  cluster.get_server(1).start();
  const BlockStore& substitute = *cluster.get_server(2).get_role().get_store();
  ASSERT_TRUE(cluster.wait_until([&] { return substitute.get_group_bytes(0) == kSectorBytes; }));
  cluster.get_network().heal_all();
  cluster.run_for(30s);
  cluster.get_host(1).start();
  EXPECT_THAT(cluster.heal_and_list_violations(), testing::IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
