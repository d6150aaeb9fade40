// A catch-up costs what the server has missed.
#include <gmock/gmock.h>

#include "sim/cluster/prefill.h"
#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"
#include "store/index/run_node.h"

namespace flowdisk::sim {
namespace {

struct CatchUpCost {
  uint64_t scan_count = 0;
  double seconds = 0;
};

/// Starts server 1, and measures until it is complete in all of its home groups.
CatchUpCost measure_catch_up(SimCluster& cluster) {
  CatchUpCost cost;
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = [&](const Identity& peer, const Frame& frame) {
      cost.scan_count += peer.name == "server-1" && is_synchronization_scan(frame) ? 1 : 0;
      return kDeliverFrame;
    };
  }
  ServerNode& server = cluster.get_server(1);
  server.start();
  EXPECT_TRUE(cluster.wait_until([&] { return server.is_serving(); }, 600s));
  const double start = cluster.get_seconds();
  EXPECT_TRUE(cluster.wait_until(
      [&] {
        return std::ranges::all_of(cluster.get_map().groups(), [](const pb::Group& group) {
          const pb::Member* member = find_member(group, 1);
          return !is_home_server(group, 1) ||
                 (member != nullptr && member->state() == pb::Member::COMPLETE);
        });
      },
      600s));
  cost.seconds = cluster.get_seconds() - start;
  for (ServerNode* other : cluster.get_servers()) {
    other->frame_filter = nullptr;
  }
  return cost;
}

/// The parameter is the number of extents on each server.
class CatchUp : public testing::TestWithParam<uint64_t> {
 protected:
  CatchUp() {
    const uint64_t extent_count = GetParam() * 3 / 2;
    disk = &cluster.add_disk({.size_bytes = extent_count * 2 * kSectorBytes});
    prefill_disk(cluster, *disk, {extent_count, kSectorBytes, 2 * kSectorBytes});
    // The prefill counts as changes.
    cluster.run_for(10s);
    disk->start_workload({.rate = kWriteRate,
                          .write_share = 1,
                          .sizes = {{kSectorBytes}},
                          .alignment = kSectorBytes});
    cluster.run_for(5s);
  }

  void expect_cost(const CatchUpCost& cost, double missed_seconds) {
    fmt::print("{} extents per server, {} s away: {} scans in {:.2f} s\n", GetParam(),
               missed_seconds, cost.scan_count, cost.seconds);
    // A cursor is up to three seconds old, and the writes continue.
    EXPECT_LT(cost.scan_count, kWriteRate * (missed_seconds + 4));
    EXPECT_LT(cost.seconds, 1.5);
    EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
  }

  static constexpr double kWriteRate = 10;

  SimCluster cluster{{.server_count = 3,
                      .layout = {.group_count = 6},
                      .device_bytes = kGiB + GetParam() * 4 * kKiB,
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 20'000}}}};
  SimDisk* disk;
};

// A comparison of every page would take 586 scans.
INSTANTIATE_TEST_SUITE_P(Slow, CatchUp, testing::Values(300'000));
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, CatchUp, testing::Values(1'000'000, 10'000'000));

TEST_P(CatchUp, FollowsTheMissedWrites) {
  cluster.get_server(1).crash(CrashKind::kPowerLoss);
  cluster.record_failover("server-1 crashes");
  cluster.run_for(30s);
  expect_cost(measure_catch_up(cluster), 30);
}

TEST_P(CatchUp, IsShortAfterARestart) {
  cluster.get_server(1).crash();
  cluster.record_failover("server-1 restarts");
  expect_cost(measure_catch_up(cluster), 3);
}

TEST_P(CatchUp, IsShortRightAfterThePartnersRestart) {
  ServerNode& partner = cluster.get_server(0);
  partner.crash();
  cluster.record_failover("two servers restart in turn");
  partner.start();
  ASSERT_TRUE(
      cluster.wait_until([&] { return partner.is_serving() && cluster.is_fully_replicated(); }));
  cluster.run_for(100ms);
  cluster.get_server(1).crash();
  expect_cost(measure_catch_up(cluster), 3);
}

TEST(CatchUpJournal, APartnerThatHasRestartedRefusesTheCursor) {
  SingleGroupCluster cluster;
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.write_block());
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.get_server(0).crash();
  cluster.get_server(0).start();
  cluster.run_for(10s);
  EXPECT_THAT(cluster.heal_and_list_violations(), testing::IsEmpty());
}

TEST(CatchUpJournal, AnOldImageHasItsOwnCursor) {
  for (int write_count = 1; write_count <= 6; ++write_count) {
    SingleGroupCluster cluster;
    DeviceImage image = cluster.get_server(1).device.get_durable_image();
    for (int index = 1; index <= write_count; ++index) {
      ASSERT_TRUE(cluster.disk.write_range({index * kUnitBytes, kUnitBytes}));
      cluster.run_for(1500ms);
    }
    cluster.get_server(1).crash();
    cluster.get_server(1).device.restore_image(std::move(image));
    EXPECT_THAT(cluster.heal_and_list_violations(), testing::IsEmpty()) << write_count;
  }
}

/// Corrupts five adjacent pages, which no parity replaces, at some leaves of the index.
void corrupt_index_leaves(SimDevice& device) {
  int leaf_count = 0;
  for (const uint64_t offset : device.list_page_offsets()) {
    const auto header =
        store::load_value<store::NodeHeader>(device.read_now(offset, store::kPageBytes).span());
    if (header.is_leaf == 1 && header.page_count == 1 && header.limit > header.start &&
        ++leaf_count % 32 == 0) {
      for (uint64_t page = 0; page < 5; ++page) {
        device.flip_bit(offset + page * store::kPageBytes + 100 + page);
      }
    }
  }
}

TEST(CatchUpJournal, RestoresTheKeysOfLostIndexPages) {
  constexpr PrefillOptions kPrefill{30'000, kSectorBytes, kUnitBytes};
  SimCluster cluster({.server_count = 2,
                      .layout = {.group_count = 1},
                      .server = {.device_model = DeviceModelConfig{},
                                 .index = {.max_checkpoint_interval_bytes = 4 * kMiB}}});
  SimDisk& disk = cluster.add_disk({.size_bytes = kPrefill.extent_count * kPrefill.stride_bytes});
  prefill_disk(cluster, disk, kPrefill);
  cluster.run_for(10s);
  ServerNode& server = cluster.get_server(1);
  server.crash();
  corrupt_index_leaves(server.device);
  server.start();
  ASSERT_TRUE(
      cluster.wait_until([&] { return server.is_serving() && cluster.is_fully_replicated(); }));
  disk.start_workload({.write_share = 0});
  ASSERT_TRUE(cluster.wait_until([&] { return !server.is_running(); }));
  ASSERT_TRUE(cluster.stop_workloads());

  uint64_t fetch_count = 0;
  SingleGroupCluster::delay_messages(cluster.get_server(0), [&](const Message& message) {
    fetch_count += message.peer.sync_request().has_fetch() ? 1 : 0;
    return false;
  });
  server.start();
  ASSERT_TRUE(
      cluster.wait_until([&] { return server.is_serving() && cluster.is_fully_replicated(); }));
  EXPECT_EQ(server.get_role().get_store()->get_group_bytes(0),
            kPrefill.extent_count * kPrefill.extent_bytes);
  fmt::print("the repair fetched {} of {} extents\n", fetch_count, kPrefill.extent_count);
  EXPECT_GT(fetch_count, 0);
  EXPECT_LT(fetch_count, kPrefill.extent_count / 2);
  cluster.get_server(0).frame_filter = nullptr;
}

TEST(CopyComparison, RestoresAWriteThatACompleteCopyLacks) {
  SimCluster cluster({.server_count = 2,
                      .layout = {.group_count = 1},
                      .server = {.device_model = DeviceModelConfig{}, .scrub_period = 20s}});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range({0, kMiB}));
  cluster.run_for(3s);
  auto& store = *const_cast<BlockStore*>(cluster.get_server(1).get_role().get_store());
  const ByteRange range{kMaxFragmentBytes, kUnitBytes};
  store.load_range(create_key_range(0, disk.get_id(), range), 1,
                   [&](const Result<RangePin>&) { store.erase(0, disk.get_id(), range); });
  ASSERT_TRUE(cluster.wait_until([&] { return store.get_group_bytes(0) < kMiB; }));

  EXPECT_TRUE(cluster.wait_until([&] { return store.get_group_bytes(0) == kMiB; }, 25s));
  expect_intact_copies(cluster);
}

}  // namespace
}  // namespace flowdisk::sim
