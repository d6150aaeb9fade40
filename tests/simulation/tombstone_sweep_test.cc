// The background merge of tombstones hides no write that its server has missed.
#include <gmock/gmock.h>

#include "sim/cluster/stored_data.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

class TombstoneSweep : public testing::Test {
 protected:
  static constexpr uint64_t kStart = kMiB;

  TombstoneSweep() {
    server.config.get_store_limits = [] { return StoreLimits{.memory_bytes = 256 * kKiB}; };
  }

  static ByteRange get_sector(uint64_t index) {
    return {kStart + index * kSectorBytes, kSectorBytes};
  }

  void trim_even_sectors(uint64_t start_index, uint64_t end_index) {
    for (uint64_t index = start_index; index < end_index; index += 2) {
      ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kTrim, get_sector(index)));
    }
  }

  /// Keeps `server` backfilling.
  void start_without_fetches() {
    SingleGroupCluster::drop_fetch_replies(server);
    server.start();
    cluster.wait_until_up(1);
  }

  /// Runs until a promotion has made a sweep due. Leaves a write that `server` has not received
  /// between two newer tombstones.
  void start_write_between_tombstones() {
    ASSERT_TRUE(disk.write_range(get_sector(0)));
    ASSERT_TRUE(disk.write_range(get_sector(2)));
    cluster.crash_and_evict(1);
    // Delays the sweep by seconds.
    server.clock.drift = -0.9;
    server.start();
    cluster.wait_until_up(1);
    ASSERT_TRUE(cluster.wait_until_replicated());
    SingleGroupCluster::delay_messages(server,
                                       [](const Message& message) { return message.is_write; });
    cluster.start_write(get_sector(1));
    trim_even_sectors(0, 4);
  }

  void expect_few_tombstones() {
    cluster.run_for(2s);
    ASSERT_NE(find_member(cluster.get_map().groups(0), 1)->state(), pb::Member::COMPLETE);
    const SpaceUsage usage = server.get_role().get_store()->get_space_usage();
    EXPECT_LE(usage.tombstone_bytes, usage.capacity_bytes / 100);
  }

  SingleGroupCluster cluster{4 * kMiB};
  SimDisk& disk = cluster.disk;
  ServerNode& server = cluster.get_server(1);
};

TEST_F(TombstoneSweep, KeepsAMissedWriteInAGap) {
  cluster.crash_and_evict(1);
  ASSERT_TRUE(disk.write_range(get_sector(101)));
  start_without_fetches();
  trim_even_sectors(0, 1000);
  expect_few_tombstones();
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(TombstoneSweep, KeepsAMissedWriteOverAnOutdatedTombstone) {
  ASSERT_TRUE(disk.write_range(get_sector(0)));
  trim_even_sectors(0, 2);
  cluster.run_for(2s);
  cluster.crash_and_evict(1);
  ASSERT_TRUE(disk.write_range(get_sector(0)));
  start_without_fetches();
  trim_even_sectors(2, 1000);
  expect_few_tombstones();
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(TombstoneSweep, KeepsAMissedWriteBeyondTheEndOfAScan) {
  cluster.crash_and_evict(1);
  // With `needs_tombstones`, the other members keep more tombstones than one scan lists.
  for (const ServerId index : {0, 2, 3}) {
    cluster.get_server(index).crash();
  }
  cluster.get_server(0).start();
  cluster.get_server(3).start();
  cluster.run_for(15s);
  ASSERT_TRUE(cluster.get_map().groups(0).needs_tombstones());
  ASSERT_TRUE(cluster.write_block());
  ASSERT_TRUE(disk.write_range(get_sector(3001)));
  start_without_fetches();
  trim_even_sectors(0, 4000);
  expect_few_tombstones();
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(TombstoneSweep, KeepsTheWritesOfTheOtherServerOfAMerge) {
  cluster.block_backfill(2);
  cluster.crash_and_evict(1);
  ASSERT_TRUE(disk.write_range(get_sector(101)));
  cluster.run_for(2s);
  cluster.get_server(0).crash();
  start_without_fetches();
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.get_map().groups(0).has_merge());
  trim_even_sectors(0, 1000);
  expect_few_tombstones();
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(TombstoneSweep, KeepsAWriteThatIsStillPending) {
  start_write_between_tombstones();
  cluster.run_for(40s);
  ASSERT_FALSE(disk.get_client().is_idle());
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST_F(TombstoneSweep, KeepsAWriteThatAnEvictedServerHasMissed) {
  start_write_between_tombstones();
  for (const std::string name : {"server-0", "server-2", "server-3", "manager-0"}) {
    cluster.get_network().block_both_ways({"server-1", name});
  }
  cluster.get_network().block_both_ways({"server-1", SimMetadata::kMachine});
  ASSERT_TRUE(cluster.wait_until([&] { return disk.get_client().is_idle(); }));
  cluster.run_for(40s);
  server.crash();
  server.clock.drift = 0;
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
