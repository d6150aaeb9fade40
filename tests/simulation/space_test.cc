// Full and nearly full pools.
#include <gmock/gmock.h>

#include <ranges>

#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

uint64_t get_pool_capacity_bytes(SimCluster& cluster) {
  return cluster.get_server(0).get_role().get_store()->get_space_usage().capacity_bytes *
         cluster.get_servers().size() / 2;
}

/// Lets new data fill the stores to their capacity.
ClusterOptions omit_rebuild_reserve(ClusterOptions options) {
  options.server.has_rebuild_reserve = false;
  return options;
}

class SlowSpace : public testing::TestWithParam<uint64_t> {};

// 8,000 device units/s, of which the writes of four disks reserve 85%.
TEST_P(SlowSpace, ReservationsHoldWhileAPool80PercentFullIsOverwritten) {
  constexpr uint64_t kReservation = 850;
  SimCluster cluster(omit_rebuild_reserve({.device_bytes = 128 * kMiB}));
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
  SimCluster cluster(omit_rebuild_reserve({.device_bytes = 32 * kMiB}));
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

/// Writes from offset 0 until the pool refuses. Returns the range that was written.
ByteRange fill_disk(SimDisk& disk) {
  constexpr uint64_t kStepBytes = 256 * kKiB;
  ByteRange range;
  while (disk.write_range({range.end(), kStepBytes})) {
    range.length += kStepBytes;
  }
  return range;
}

nlohmann::json get_status(SimCluster& cluster) {
  cluster.run_for(1s);
  return cluster.call_api("GET", "/v1/status").body;
}

/// Overwrites `range` at depth 16 with unaligned requests, and expects no error.
void expect_overwrites_succeed(SimCluster& cluster, SimDisk& disk, ByteRange range) {
  const size_t first_index = disk.get_record().requests.size();
  disk.start_workload({.write_share = 1,
                       .sizes = {{1536}, {4 * kKiB}, {100 * kKiB}},
                       .range = range,
                       .alignment = kSectorBytes});
  cluster.run_for(4s);
  EXPECT_TRUE(cluster.stop_workloads(10s));
  const auto requests = disk.get_record().requests | std::views::drop(first_index);
  EXPECT_GT(std::ranges::count(requests, check::Outcome::kSuccess, &check::Request::outcome), 100);
  EXPECT_EQ(std::ranges::count(requests, check::Outcome::kError, &check::Request::outcome), 0);
}

/// The number of servers, and the servers on each machine.
class FullPool : public testing::TestWithParam<std::pair<uint32_t, uint32_t>> {};

TEST_P(FullPool, IsOverwrittenAndRebuiltAfterTheLossOfAMachine) {
  const auto [server_count, servers_per_machine] = GetParam();
  SimCluster cluster({.server_count = server_count,
                      .servers_per_machine = servers_per_machine,
                      .device_bytes = 32 * kMiB});
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  const ByteRange range = fill_disk(disk);
  EXPECT_GT(range.length, 0.85 * get_pool_capacity_bytes(cluster) *
                              (server_count - servers_per_machine) / server_count);
  const nlohmann::json status = get_status(cluster);
  EXPECT_TRUE(status["has_rebuild_space"]);
  EXPECT_THAT(status["problems"].dump(), testing::HasSubstr("refuses new data"));

  for (uint32_t server = 0; server < servers_per_machine; ++server) {
    cluster.get_server(server).crash();
  }
  expect_overwrites_succeed(cluster, disk, range);
  expect_intact_copies(cluster);
}

INSTANTIATE_TEST_SUITE_P(, FullPool,
                         testing::Values(std::pair(3, 1), std::pair(4, 2), std::pair(6, 2)));

TEST(Space, AFailoverDoesNotLowerTheFreeSpace) {
  SimCluster cluster({.server_count = 3, .device_bytes = 32 * kMiB});
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  const uint64_t half_bytes = get_pool_capacity_bytes(cluster) / 2 / kMiB * kMiB;
  ASSERT_TRUE(disk.write_range({0, half_bytes}));
  cluster.get_server(0).crash();
  expect_intact_copies(cluster);
  EXPECT_TRUE(disk.write_range({half_bytes, 2 * kMiB}));
}

TEST(Space, WithoutTheReserveStatusWarnsAndOverwritesSucceed) {
  SimCluster cluster(omit_rebuild_reserve({.server_count = 3, .device_bytes = 32 * kMiB}));
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  EXPECT_TRUE(get_status(cluster)["has_rebuild_space"]);
  ASSERT_TRUE(disk.write_range({0, get_pool_capacity_bytes(cluster) * 7 / 10 / kMiB * kMiB}));
  const nlohmann::json status = get_status(cluster);
  EXPECT_FALSE(status["has_rebuild_space"]);
  EXPECT_THAT(status["problems"].dump(), testing::HasSubstr("no room to rebuild"));
  expect_overwrites_succeed(cluster, disk, fill_disk(disk));
}

TEST(Space, TwoServersReportThatTheyCannotRebuild) {
  SimCluster cluster({.server_count = 2});
  EXPECT_FALSE(get_status(cluster)["has_rebuild_space"]);
}

TEST(Space, OverwritesSucceedAfterNewDataHasUsedTheWholeReserve) {
  SimCluster cluster({.server_count = 2, .device_bytes = 32 * kMiB});
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  constexpr ByteRange kRange{0, 4 * kMiB};
  ASSERT_TRUE(disk.write_range(kRange));
  // Host 1 does not learn that the servers are full before it has sent too much.
  cluster.get_host(1).frame_filter = [](const Identity&, const Frame& frame) {
    return frame.type == MessageType::kIoReply ? 200ms : kDeliverFrame;
  };
  for (int index = 0; index < 64; ++index) {
    cluster.add_disk({.host = 1, .size_bytes = kGiB, .reservation = 10'000});
  }
  for (const auto& flood : cluster.get_disks() | std::views::drop(1)) {
    flood->get_client().submit_request(check::RequestType::kWrite, {0, kMiB});
  }
  ASSERT_TRUE(cluster.wait_until([&] {
    return cluster.get_server(0).get_role().get_store()->get_space_usage().get_used_share() > 1.09;
  }));
  cluster.run_for(3s);
  EXPECT_TRUE(disk.write_range(kRange));
}

/// The parameter keeps server-0 out for a minute or more, and then ends its fault.
class FullSubstitute : public testing::TestWithParam<void (*)(SimCluster&)> {};

void drop_requests_until_evicted(SimCluster& cluster) {
  cluster.get_server(0).frame_filter = drop_io_request;
  EXPECT_TRUE(cluster.wait_until([&] { return !cluster.get_map().servers(0).is_up(); }));
  cluster.get_server(0).frame_filter = nullptr;
}

void pause_until_evicted_six_times(SimCluster& cluster) {
  EXPECT_TRUE(cluster.wait_until(
      [&] {
        if (cluster.get_map().servers(0).is_up()) {
          pause_node(cluster, cluster.get_server(0), 2s);
        }
        return cluster.get_map().servers(0).eviction_count() >= 6;
      },
      120s));
}

INSTANTIATE_TEST_SUITE_P(, FullSubstitute,
                         testing::Values(drop_requests_until_evicted,
                                         pause_until_evicted_six_times));

TEST_P(FullSubstitute, EndsTheRejoinDelayOfTheHomeServer) {
  SimCluster cluster(omit_rebuild_reserve({.server_count = 3, .device_bytes = 32 * kMiB}));
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  const ByteRange range = fill_disk(disk);
  disk.start_workload({.rate = 50, .write_share = 1, .range = range});
  GetParam()(cluster);
  const check::Period period = cluster.run_period(10s);
  EXPECT_TRUE(cluster.get_server(0).is_serving());
  EXPECT_TRUE(cluster.stop_workloads(1s));
  EXPECT_GT(disk.measure_period(period).request_count, 450);
  expect_intact_copies(cluster);
}

TEST(Space, TrimsOfEmptyRangesTakeNoSpaceOnAFullSubstitute) {
  SimCluster cluster(omit_rebuild_reserve({.server_count = 3, .device_bytes = 32 * kMiB}));
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  fill_disk(disk);
  cluster.get_server(0).crash();
  cluster.run_for(10s);
  ASSERT_FALSE(cluster.is_fully_replicated());
  const BlockStore& store = *cluster.get_server(1).get_role().get_store();
  const uint64_t used_bytes = store.get_space_usage().used_bytes;
  disk.start_workload({.write_share = 0,
                       .trim_share = 1,
                       .sizes = {{kSectorBytes}},
                       .range = {kGiB / 2, kGiB / 2}});
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.stop_workloads(10s));
  EXPECT_EQ(store.get_space_usage().used_bytes, used_bytes);
}

}  // namespace
}  // namespace flowdisk::sim
