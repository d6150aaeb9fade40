// P3 for unreserved disks when reservations leave little surplus.
#include "check/stalls.h"
#include "simulation/open_bug.h"
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

double get_max_latency_seconds(const std::vector<SimDisk*>& disks) {
  Duration max_latency{};
  for (SimDisk* disk : disks) {
    max_latency = std::max(max_latency, disk->measure_period({0, 1e6}).max_latency);
  }
  return to_seconds(max_latency);
}

class SlowQosStall : public testing::TestWithParam<ManagerMode> {
 protected:
  /// Four closed loops reserve a third of five devices of 2,000 units/s. Returns the unreserved
  /// disks that queue at most 1 MiB.
  static std::vector<SimDisk*> add_shallow_disks(QosPool& pool) {
    pool.add_reserved_disks({.load = 0.2,
                             .disk_count = 1,
                             .demand = 0,
                             .workload = {.queue_depth = 32, .sizes = {{32 * kKiB}}}});
    pool.add_reserved_disks({.load = 0.12,
                             .disk_count = 3,
                             .demand = 0,
                             .workload = {.queue_depth = 32, .write_share = 0.5}});
    for (int index = 0; index < 2; ++index) {
      pool.add_greedy_disk({.write_share = 0.5, .sizes = {{16 * kKiB}}, .range = {0, 320 * kKiB}});
      pool.add_greedy_disk({.queue_depth = 8, .write_share = 0.5, .range = {0, 512 * kKiB}});
      pool.add_greedy_disk({.queue_depth = 8, .write_share = 0.5, .sizes = {{40 * kKiB}}});
      pool.add_greedy_disk({.queue_depth = 4, .write_share = 0.5, .sizes = {{96 * kKiB}}});
    }
    std::vector<SimDisk*> shallow_disks = pool.greedy_disks;
    pool.add_greedy_disk({.queue_depth = 8, .write_share = 0.1, .sizes = {{512 * kKiB}}});
    pool.add_greedy_disk({.write_share = 0.8, .sizes = {{256 * kKiB}}});
    return shallow_disks;
  }

  static void add_large_writers(QosPool& pool, int disk_count, uint32_t queue_depth) {
    for (int index = 0; index < disk_count; ++index) {
      pool.add_greedy_disk({.queue_depth = queue_depth,
                            .write_share = 1,
                            .sizes = {{kMiB}},
                            .range = {0, 8 * kMiB},
                            .is_sequential = true});
    }
  }

  static void slow_device(QosPool& pool, double speed) {
    pool.get_server(1).get_role().set_model_speed(speed);
    pool.record_failover("the device of server-1 slows down");
  }

  static QosResult expect_no_stall(QosPool& pool, check::Period period) {
    const QosResult result = pool.measure_result(period);
    EXPECT_LT(result.longest_stall_seconds, check::kMaxStallSeconds);
    return result;
  }

  static void expect_short_waits(QosPool& pool, const std::vector<SimDisk*>& shallow_disks,
                                 check::Period period) {
    ASSERT_TRUE(pool.stop_workloads());
    const double latency = get_max_latency_seconds(shallow_disks);
    fmt::print("longest latency {:.2f} s; ", latency);
    EXPECT_LT(pool.measure_result(period).longest_stall_seconds, check::kMaxStallSeconds);
    EXPECT_LT(latency, check::kMaxStallSeconds);
  }
};

INSTANTIATE_TEST_SUITE_P(Modes, SlowQosStall,
                         testing::Values(ManagerMode::kLive, ManagerMode::kDead),
                         testing::PrintToStringParamName());

/// The Dunvale mix. A backup's share is about 20 units/s, at which a write of 1 MiB takes 13 s.
TEST_P(SlowQosStall, ManyBackupsInASmallSurplusThroughARebuild) {
  QosPool pool(
      {.manager_mode = GetParam(), .server_count = 16, .server_capacity = 1000, .host_count = 16});
  pool.add_reserved_disks({.load = 0.83, .workload = {.queue_depth = 64, .zipf_exponent = 0.6}});
  for (int index = 0; index < 200; ++index) {
    pool.add_greedy_disk({.rate = 0.3,
                          .is_poisson = true,
                          .write_share = 0.5,
                          .sizes = {{4 * kKiB, 80}, {64 * kKiB, 15}, {256 * kKiB, 4}, {kMiB, 1}}});
  }
  const std::vector<SimDisk*> idle_disks = pool.greedy_disks;
  for (int index = 0; index < 60; ++index) {
    pool.add_greedy_disk({.queue_depth = 8,
                          .write_share = 0.5,
                          .sizes = {{64 * kKiB, 70}, {256 * kKiB, 25}, {kMiB, 5}},
                          .is_sequential = true});
  }
  const check::Period period = pool.run_storm(20s);
  EXPECT_GE(pool.measure_utilization({period.start + 5, period.end}), 0.95);
  pool.get_server(3).crash();
  pool.record_failover("server-3 crashes");
  const double crash_time = pool.get_seconds();
  pool.run_for(3s);
  EXPECT_TRUE(pool.wait_until_replicated(240s));
  fmt::print("rebuild {:.1f} s, nearly idle disks' longest latency {:.2f} s; ",
             pool.get_seconds() - crash_time, get_max_latency_seconds(idle_disks));
  const check::Period rebuild_period{crash_time, pool.get_seconds()};
  EXPECT_THAT(pool.finish_and_list_violations(),
              testing::Each(testing::HasSubstr("windows miss the reservation")));
  const QosResult result = pool.measure_result(rebuild_period);
  EXPECT_GT(result.window_count, 0);
  EXPECT_LE(result.missed_count, result.window_count / 100);
  EXPECT_GE(result.lowest_ratio, 0.98);
  expect_unless_open_bug("QOS-20", result.missed_count, testing::Eq(0U));
}

TEST_P(SlowQosStall, LargestRequestsAndLowestWeightInAFullPool) {
  QosPool pool({.manager_mode = GetParam(), .server_capacity = 2000});
  pool.add_reserved_disks({.load = 0.8});
  pool.add_storm_disks();
  pool.add_greedy_disk({.queue_depth = 1, .write_share = 0, .sizes = {{32 * kMiB}}});
  pool.add_greedy_disk({.queue_depth = 4, .write_share = 1, .sizes = {{4 * kMiB}}}, {.weight = 1});
  pool.expect_promises(pool.run_storm(15s));
}

TEST_P(SlowQosStall, OverloadByShallowReservedQueues) {
  QosPool pool(
      {.manager_mode = GetParam(), .server_count = 5, .server_capacity = 2000, .host_count = 3});
  const std::vector<SimDisk*> shallow_disks = add_shallow_disks(pool);
  pool.run_storm(10s);
  for (ServerNode* server : pool.get_servers()) {
    server->get_role().set_model_speed(0.2);
  }
  expect_short_waits(pool, shallow_disks, pool.run_period(40s));
}

TEST_P(SlowQosStall, SlowDeviceDuringARebuild) {
  QosPool pool(
      {.manager_mode = GetParam(), .server_count = 5, .server_capacity = 2000, .host_count = 3});
  const std::vector<SimDisk*> shallow_disks = add_shallow_disks(pool);
  pool.run_storm(30s);
  pool.get_server(0).crash();
  pool.run_for(2s);
  pool.get_server(1).get_role().set_model_speed(0.25);
  expect_short_waits(pool, shallow_disks, pool.run_period(40s));
}

/// One request of each writer needs 13 s of the surplus, so P3 and P5 conflict.
TEST_P(SlowQosStall, MoreLargeWritersThanTheSurplusCanServe) {
  QosPool pool({.manager_mode = GetParam(), .server_count = 4, .server_capacity = 2500});
  pool.add_reserved_disks({.load = 0.875,
                           .disk_count = 8,
                           .demand = 0,
                           .workload = {.queue_depth = 32, .write_share = 0.3}});
  add_large_writers(pool, 60, 1);
  const QosResult result = expect_no_stall(pool, pool.run_storm(30s));
  // One request of each writer in 6 s takes 26% of the capacity, and the first ones coincide.
  EXPECT_GT(result.lowest_ratio, 0.8);
  expect_unless_open_bug("QOS-20", result.missed_count, testing::Eq(0U));
}

/// The slow servers need 4 s for one request of each writer, and 16 s for all four.
TEST_P(SlowQosStall, ManyWritersOnUnequalServers) {
  QosPool pool({.manager_mode = GetParam(), .server_count = 9, .server_capacity = 1500});
  for (int index = 0; index < 600; ++index) {
    pool.add_greedy_disk({.queue_depth = 4,
                          .write_share = 1,
                          .sizes = {{64 * kKiB}},
                          .range = {0, 512 * kKiB},
                          .is_sequential = true});
  }
  for (size_t index = 0; index < 3; ++index) {
    pool.get_server(index).get_role().set_model_speed(0.35);
  }
  expect_no_stall(pool, pool.run_storm(25s));
}

TEST_P(SlowQosStall, LargeWritersBesideADeviceAt40Percent) {
  QosPool pool({.manager_mode = GetParam(), .server_count = 8, .server_capacity = 1000});
  pool.add_reserved_disks({.load = 0.76,
                           .disk_count = 8,
                           .demand = 0,
                           .workload = {.queue_depth = 32, .write_share = 0.3}});
  for (const uint32_t queue_depth : {1, 2, 4, 8}) {
    add_large_writers(pool, 6, queue_depth);
  }
  pool.run_storm(6s);
  slow_device(pool, 0.4);
  expect_no_stall(pool, pool.run_period(30s));
}

/// The queue drains, so no stall shows how long a request waits.
TEST_P(SlowQosStall, QueuedLargeWritesBesideTwoSlowDevices) {
  QosPool pool({.manager_mode = GetParam(), .server_count = 8, .server_capacity = 1000});
  pool.add_reserved_disks({.load = 0.88, .disk_count = 8, .demand = 0});
  add_large_writers(pool, 6, 4);
  pool.run_storm(2s);
  slow_device(pool, 0.25);
  pool.get_server(2).get_role().set_model_speed(0.25);
  expect_no_stall(pool, pool.run_period(16s));
  ASSERT_TRUE(pool.stop_workloads());
  expect_unless_open_bug("FAIL-41", get_max_latency_seconds(pool.greedy_disks),
                         testing::Lt(check::kMaxStallSeconds));
}

TEST_P(SlowQosStall, ManyWritersBesideADeviceAt30Percent) {
  QosPool pool({.manager_mode = GetParam(), .server_capacity = 1500});
  pool.add_reserved_disks({.load = 0.38,
                           .disk_count = 8,
                           .demand = 0.95,
                           .workload = {.queue_depth = 32, .write_share = 0.3}});
  for (int index = 0; index < 6; ++index) {
    pool.add_greedy_disk({.queue_depth = 4, .write_share = 0, .sizes = {{256 * kKiB}}});
  }
  for (int index = 0; index < 85; ++index) {
    pool.add_greedy_disk({.rate = 1.5,
                          .queue_depth = 16,
                          .write_share = 1,
                          .sizes = {{128 * kKiB}},
                          .range = {0, 512 * kKiB}});
  }
  pool.run_storm(4s);
  slow_device(pool, 0.3);
  expect_no_stall(pool, pool.run_period(40s));
}

TEST_P(SlowQosStall, ADeviceAt5PercentThatHoldsLastCopies) {
  QosPool pool({.manager_mode = GetParam(), .server_capacity = 2000, .host_count = 3});
  const ByteRange range{0, 8 * kMiB};
  pool.add_reserved_disks({.load = 0.4,
                           .disk_count = 6,
                           .demand = 0,
                           .workload = {.queue_depth = 32, .write_share = 0.3, .range = range}});
  for (int index = 0; index < 12; ++index) {
    pool.add_greedy_disk({.queue_depth = 2,
                          .write_share = 1,
                          .sizes = {{kMiB}},
                          .range = {0, 4 * kMiB},
                          .is_sequential = true});
  }
  for (SimDisk* disk : pool.reserved_disks) {
    ASSERT_TRUE(disk->write_range(range));
  }
  pool.run_storm(4s);
  pool.get_server(0).crash();
  pool.run_for(1s);
  slow_device(pool, 0.05);
  const double start = pool.get_seconds();
  EXPECT_TRUE(pool.wait_until([&] { return !pool.get_map().servers(1).is_up(); }, 60s));
  fmt::print("eviction after {:.1f} s; ", pool.get_seconds() - start);
  const QosResult result = expect_no_stall(pool, pool.run_period(10s));
  ASSERT_TRUE(pool.stop_workloads());
  EXPECT_THAT(pool.list_safety_violations(), testing::IsEmpty());
  expect_unless_open_bug("QOS-21", result.missed_count, testing::Eq(0U));
}

}  // namespace
}  // namespace flowdisk::sim
