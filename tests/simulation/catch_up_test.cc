// A catch-up costs what the server has missed.
#include <gmock/gmock.h>

#include "server/sync/change_journal.h"
#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

JournalCursor read_stored_cursor(SimCluster& cluster, ServerId server) {
  return read_cursor(*cluster.get_server(server).get_role().get_store(), 0);
}

/// Each server has about 100,000 extents, so a comparison of every page takes about 200 scans.
class SlowCatchUp : public testing::Test {
 protected:
  static constexpr double kWriteRate = 3;

  SlowCatchUp() {
    WorkloadOptions workload{
        .queue_depth = 64, .write_share = 1, .sizes = {{kSectorBytes}}, .alignment = kSectorBytes};
    disk.start_workload(workload);
    EXPECT_TRUE(cluster.wait_until([&] { return disk.get_record().requests.size() > 150'000; }));
    EXPECT_TRUE(cluster.stop_workloads());
    workload.rate = kWriteRate;
    disk.start_workload(workload);
    cluster.run_for(5s);
  }

  /// Starts server 1, and returns its scans until it is complete in all of its home groups.
  uint64_t count_scans_of_catch_up() {
    uint64_t scan_count = 0;
    for (ServerNode* server : cluster.get_servers()) {
      server->frame_filter = [&](const Identity& peer, const Frame& frame) {
        scan_count += peer.name == "server-1" && is_synchronization_scan(frame) ? 1 : 0;
        return kDeliverFrame;
      };
    }
    cluster.get_server(1).start();
    const auto has_caught_up = [](const pb::Group& group) {
      const pb::Member* member = find_member(group, 1);
      return !is_home_server(group, 1) ||
             (member != nullptr && member->state() == pb::Member::COMPLETE);
    };
    EXPECT_TRUE(cluster.wait_until([&] {
      return cluster.get_server(1).is_serving() &&
             std::ranges::all_of(cluster.get_map().groups(), has_caught_up);
    }));
    for (ServerNode* server : cluster.get_servers()) {
      server->frame_filter = nullptr;
    }
    fmt::print("{} scans\n", scan_count);
    EXPECT_TRUE(cluster.stop_workloads());
    expect_intact_copies(cluster);
    return scan_count;
  }

  SimCluster cluster{{.server_count = 3,
                      .layout = {.group_count = 6},
                      .device_bytes = kGiB,
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 20'000}}}};
  SimDisk& disk = cluster.add_disk({.size_bytes = 256 * kMiB});
};

TEST_F(SlowCatchUp, FollowsTheMissedWritesAlsoAfterARebuild) {
  cluster.get_server(1).crash(CrashKind::kPowerLoss);
  cluster.run_for(2s);
  const double start = cluster.get_seconds();
  ASSERT_TRUE(cluster.wait_until_replicated());
  // The eviction and the return take a few seconds, and a cursor is up to three seconds old.
  const double missed_seconds = cluster.get_seconds() - start + 10;
  ASSERT_LT(kWriteRate * missed_seconds, 100);
  EXPECT_LT(count_scans_of_catch_up(), kWriteRate * missed_seconds);
}

TEST_F(SlowCatchUp, IsShortRightAfterThePartnersRestart) {
  ServerNode& partner = cluster.get_server(0);
  partner.restart();
  ASSERT_TRUE(
      cluster.wait_until([&] { return partner.is_serving() && cluster.is_fully_replicated(); }));
  cluster.run_for(100ms);
  cluster.get_server(1).crash();
  EXPECT_LT(count_scans_of_catch_up(), kWriteRate * 8);
}

TEST(CatchUpJournal, APartnerThatHasRestartedRefusesTheCursor) {
  SingleGroupCluster cluster;
  cluster.run_for(3s);
  ASSERT_NE(read_stored_cursor(cluster, 1), JournalCursor{});
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.write_block());
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.get_server(0).restart();
  cluster.run_for(10s);
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

TEST(CatchUpJournal, AnOldImageHasItsOwnCursor) {
  for (int write_count = 1; write_count <= 6; ++write_count) {
    SingleGroupCluster cluster;
    cluster.run_for(3s);
    DeviceImage image = cluster.get_server(1).device.get_durable_image();
    for (int index = 1; index <= write_count; ++index) {
      ASSERT_TRUE(cluster.disk.write_range({index * kUnitBytes, kUnitBytes}));
      cluster.run_for(1500ms);
    }
    cluster.get_server(1).crash();
    cluster.get_server(1).device.restore_image(std::move(image));
    EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty()) << write_count;
  }
}

/// Expects that a returning server's cursor is refused after it has missed `range_count` changes.
void expect_full_journal(const ServerConfig& config, uint64_t range_count) {
  SimCluster cluster({.server_count = 3, .layout = {.group_count = 1}, .server = config});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range({0, kMiB}));
  cluster.run_for(5s);
  cluster.get_server(1).terminate();
  cluster.run_for(1s);
  ASSERT_TRUE(disk.write_range({0, kUnitBytes}));
  // Erasures of holes are the cheapest changes.
  auto& store = *const_cast<BlockStore*>(cluster.get_server(0).get_role().get_store());
  for (uint64_t index = 0; index < range_count; ++index) {
    if (index % 1024 == 0) {
      cluster.run_for(10ms);
    }
    const ByteRange range{kMiB + 2 * index * kSectorBytes, kSectorBytes};
    const RangePin pin =
        cluster.get_server(0).inspect_range(create_key_range(0, disk.get_id(), range));
    store.erase(0, disk.get_id(), range);
  }
  bool is_refused = false;
  SingleGroupCluster::delay_messages(cluster.get_server(1), [&](const Message& message) {
    is_refused |= message.peer.sync_reply().status() == pb::SyncReply::UNKNOWN_CURSOR;
    return false;
  });
  cluster.get_server(1).start();
  expect_intact_copies(cluster);
  EXPECT_TRUE(is_refused);
  cluster.get_server(1).frame_filter = nullptr;
}

TEST(CatchUpJournal, AFullJournalRefusesTheCursor) {
  expect_full_journal(ClusterOptions().server, ChangeJournal::kMaxGroupRangeCount);
}

TEST(CatchUpJournal, AMemoryLimitBoundsTheJournal) {
  constexpr uint64_t kMemoryBytes = 2 * kMiB;
  ServerConfig config = ClusterOptions().server;
  config.get_store_limits = [] { return StoreLimits{.memory_bytes = kMemoryBytes}; };
  // These ranges would take a quarter of the memory.
  expect_full_journal(config, kMemoryBytes / 4 / 32);
}

TEST(CatchUpJournal, AServerDropsTheCursorWithItsGroup) {
  SimCluster cluster({.server_count = 3, .layout = {.group_count = 1}});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range({0, kMiB}));
  cluster.run_for(5s);
  ASSERT_NE(read_stored_cursor(cluster, 1), JournalCursor{});
  ASSERT_EQ(cluster.call_api("POST", "/v1/servers/server-1/drain").status, 200);
  ASSERT_TRUE(cluster.wait_until(
      [&] { return !cluster.get_server(1).get_role().get_store()->has_extents(0); }));
  EXPECT_EQ(read_stored_cursor(cluster, 1), JournalCursor{});
}

TEST(CatchUpJournal, AnEmptyGroupHasNoCursor) {
  SimCluster cluster({.server_count = 3, .layout = {.group_count = 1}});
  cluster.run_for(5s);
  EXPECT_EQ(read_stored_cursor(cluster, 1), JournalCursor{});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range({0, kMiB}));
  cluster.run_for(5s);
  ASSERT_NE(read_stored_cursor(cluster, 1), JournalCursor{});
  const_cast<BlockStore*>(cluster.get_server(1).get_role().get_store())->drop_disk(disk.get_id());
  cluster.run_for(2s);
  EXPECT_EQ(read_stored_cursor(cluster, 1), JournalCursor{});
}

TEST(CatchUpJournal, AnIdleGroupSendsNoRequestForACursor) {
  SingleGroupCluster cluster;
  int request_count = 0;
  SingleGroupCluster::delay_messages(cluster.get_server(0), [&](const Message& message) {
    request_count += message.peer.sync_request().has_cursors() ? 1 : 0;
    return false;
  });
  ASSERT_TRUE(cluster.write_block());
  cluster.run_for(6s);
  EXPECT_GT(std::exchange(request_count, 0), 0);
  cluster.run_for(20s);
  EXPECT_EQ(request_count, 0);
  cluster.get_server(0).frame_filter = nullptr;
}

}  // namespace
}  // namespace flowdisk::sim
