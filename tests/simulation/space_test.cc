// Full and nearly full pools.
#include <gmock/gmock.h>

#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

uint64_t get_pool_capacity_bytes(SimCluster& cluster) {
  return cluster.get_server(0).get_role().get_store()->get_space_usage().capacity_bytes *
         cluster.get_servers().size() / 2;
}

class SlowSpace : public testing::TestWithParam<uint64_t> {};

// 8,000 device units/s, of which the writes of four disks reserve 85%.
TEST_P(SlowSpace, ReservationsHoldWhileAPool80PercentFullIsOverwritten) {
  constexpr uint64_t kReservation = 850;
  SimCluster cluster({.device_bytes = 128 * kMiB});
  const uint64_t size_bytes = get_pool_capacity_bytes(cluster) * 8 / 10 / 5 / kMiB * kMiB;
  for (int index = 0; index < 5; ++index) {
    SimDisk& disk = cluster.add_disk(
        {.host = index % 2, .size_bytes = size_bytes, .reservation = index < 4 ? kReservation : 0});
    ASSERT_TRUE(disk.write_range({0, size_bytes}));
  }
  for (int index = 0; index < 4; ++index) {
    cluster.get_disks()[index]->start_workload({.rate = kReservation, .write_share = 1});
  }
  cluster.get_disks()[4]->start_workload({.queue_depth = 64,
                                          .write_share = 1,
                                          .sizes = {{4 * kKiB}, {64 * kKiB}},
                                          .alignment = GetParam()});
  const check::Period period = cluster.run_period(30s);
  EXPECT_GT(cluster.get_server(0).device.get_counters().written_bytes,
            3 * cluster.get_options().device_bytes);
  fmt::print("utilization {:.3f}\n", cluster.measure_utilization(period));
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(StormAlignment, SlowSpace, testing::Values(kSectorBytes, 4 * kKiB));

/// The last 20% of the small device take about 5 s to fill. On a real one they take minutes.
constexpr DeviceModelConfig kSlowDevice{.units_per_second = 200};
constexpr uint64_t kSmallDeviceBytes = 64 * kMiB;

/// Gives server 0 a blank device, and waits until the pool has settled.
void replace_device(SimCluster& cluster, uint64_t device_bytes) {
  ServerNode& server = cluster.get_server(0);
  server.crash();
  server.device.wipe();
  server.device.set_size(device_bytes);
  server.start();
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.wait_until_replicated());
}

TEST(Space, ASmallServerMovesGroupsAwayBeforeItIsFull) {
  SimCluster cluster({.server = {.device_model = kSlowDevice}});
  const uint32_t even_group_count = count_memberships(cluster.get_map(), 0);
  replace_device(cluster, kSmallDeviceBytes);
  SimDisk& disk = cluster.add_disk({.size_bytes = 128 * kMiB});
  EXPECT_TRUE(disk.write_range({0, disk.get_size()}));

  cluster.get_server(1).crash();
  expect_intact_copies(cluster);
  EXPECT_TRUE(disk.write_range({0, 8 * kMiB}));
  cluster.get_server(1).start();
  cluster.run_for(10s);

  replace_device(cluster, cluster.get_options().device_bytes);
  EXPECT_EQ(count_memberships(cluster.get_map(), 0), even_group_count);
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

TEST(Space, AServerReturnsWithADeviceThatIsTooSmallForItsGroups) {
  SimCluster cluster({.server = {.device_model = kSlowDevice}});
  SimDisk& disk = cluster.add_disk({.size_bytes = 128 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  disk.start_workload({.rate = 200, .write_share = 1});
  replace_device(cluster, kSmallDeviceBytes);
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
  expect_intact_copies(cluster);
}

TEST(Space, WritesInFlightFitIntoTheReserve) {
  SimCluster cluster({.device_bytes = 32 * kMiB});
  for (int index = 0; index < 8; ++index) {
    cluster.add_disk({.host = index % 2, .size_bytes = kGiB});
  }
  for (const auto& disk : cluster.get_disks()) {
    disk->start_workload({.rate = 4, .batch_size = 4, .write_share = 1, .sizes = {{kMiB}}});
  }
  cluster.run_for(4s);
  EXPECT_TRUE(cluster.stop_workloads(10s));
  const nlohmann::json status = cluster.call_api("GET", "/v1/status").body;
  EXPECT_GT(status["used_bytes"].get<double>(), 0.9 * status["capacity_bytes"].get<double>());
}

}  // namespace
}  // namespace flowdisk::sim
