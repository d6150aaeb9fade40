// Latency depends on the time that a device needs for one fragment, so these pools have faster
// devices than the other qos_* tests.
#include "simulation/open_bug.h"
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

struct StormLatency {
  /// The highest ratio of a reserved disk's p99 to its goal: twice its p99 without the storm, plus
  /// 1 ms.
  double goal_ratio = 0;
  /// The highest share of a reserved disk's requests that exceed that goal, from 50 ms after the
  /// storm's onset.
  double late_share = 0;
};

StormLatency measure_storm_latency(QosPool& pool) {
  pool.start_reserved_disks();
  pool.run_for(500ms);
  const check::Period idle = pool.run_period(2s);
  pool.start_greedy_disks();
  const check::Period storm = pool.run_period(4s);
  const check::Period after_onset{storm.start + 0.05, storm.end};
  StormLatency result;
  for (SimDisk* disk : pool.reserved_disks) {
    const Duration goal = 2 * disk->measure_period(idle).p99_latency + 1ms;
    result.goal_ratio = std::max(
        result.goal_ratio, to_seconds(disk->measure_period(storm).p99_latency) / to_seconds(goal));
    double request_count = 0;
    double late_count = 0;
    for (const check::Request& request : disk->get_record().requests) {
      if (after_onset.contains(to_seconds(request.completed))) {
        ++request_count;
        late_count += request.completed - request.scheduled > goal ? 1 : 0;
      }
    }
    EXPECT_GT(request_count, 0) << disk->get_name();
    result.late_share = std::max(result.late_share, late_count / request_count);
  }
  pool.measure_result(idle);
  pool.expect_promises(storm);
  fmt::print("p99 at {:.3f} of its goal, {:.5f} of the requests late after the onset\n",
             result.goal_ratio, result.late_share);
  return result;
}

class SlowQosLatency : public testing::TestWithParam<ManagerMode> {
 protected:
  static QosPool create_pool(uint64_t seed = 1) {
    return QosPool(
        {.manager_mode = GetParam(), .server_count = 4, .server_capacity = 15'000, .seed = seed});
  }
};

INSTANTIATE_TEST_SUITE_P(Modes, SlowQosLatency,
                         testing::Values(ManagerMode::kLive, ManagerMode::kDelayed,
                                         ManagerMode::kDead),
                         testing::PrintToStringParamName());

TEST_P(SlowQosLatency, OnePacedDisk) {
  QosPool pool = create_pool();
  pool.add_reserved_disks({.load = 0.04, .disk_count = 1, .demand = 0.9});
  pool.add_storm_disks();
  EXPECT_LE(measure_storm_latency(pool).goal_ratio, 1);
}

// The storm's onset delays the requests of 20 to 45 ms, which are 0.3 to 1% of all. So the p99
// depends on the seed, and the p99.8 of the later requests must meet the goal in any case.
TEST_P(SlowQosLatency, FullyReservedPool) {
  std::vector<double> goal_ratios;
  for (const uint64_t seed : kOpenBugSeeds) {
    SCOPED_TRACE(seed);
    QosPool pool = create_pool(seed);
    pool.add_reserved_disks({.demand = 0.9});
    pool.add_storm_disks();
    const StormLatency latency = measure_storm_latency(pool);
    EXPECT_LT(latency.late_share, 0.002);
    goal_ratios.push_back(latency.goal_ratio);
  }
  EXPECT_THAT(goal_ratios, testing::Contains(testing::Le(1)).Times(testing::Ge(2)));
  expect_seeds_unless_open_bug("QOS-62", goal_ratios, testing::Le(1), testing::Le(1.25));
}

TEST_P(SlowQosLatency, ShallowQueues) {
  QosPool pool = create_pool();
  for (const uint32_t queue_depth : {1, 2, 4}) {
    pool.add_reserved_disks({.load = 0.89 * queue_depth / 7,
                             .disk_count = 10,
                             .demand = 0,
                             .workload = {.queue_depth = queue_depth}});
  }
  pool.add_storm_disks();
  pool.expect_promises(pool.run_storm(5s));
}

TEST_P(SlowQosLatency, ShallowQueuesBesideDeepOnes) {
  QosPool pool = create_pool();
  pool.add_reserved_disks(
      {.load = 0.07, .disk_count = 6, .demand = 0, .workload = {.queue_depth = 1}});
  pool.add_reserved_disks({.load = 0.82, .demand = 0, .workload = {.queue_depth = 128}});
  pool.add_storm_disks();
  pool.expect_promises(pool.run_storm(5s));
}

TEST(SlowQosStarvation, SmallReadsPassDeepLargeWritesOfTheSameDisk) {
  QosPool pool({.host_count = 1});
  pool.add_reserved_disks({.load = 0.11, .disk_count = 1});
  // The ranges are disjoint, because a read must wait for an earlier write that it overlaps.
  constexpr uint64_t kWrittenBytes = kGiB - kMiB;
  SimDisk& disk = pool.add_greedy_disk(
      {.queue_depth = 256, .write_share = 1, .sizes = {{kMiB}}, .range = {0, kWrittenBytes}});
  disk.start_workload(
      {.queue_depth = 1, .write_share = 0, .sizes = {{4 * kKiB}}, .range = {kWrittenBytes, kMiB}});
  pool.expect_promises(pool.run_storm());
  Duration max_latency{};
  for (const check::Request& request : disk.get_record().requests) {
    if (request.type == check::RequestType::kRead && request.outcome == check::Outcome::kSuccess) {
      max_latency = std::max(max_latency, request.completed - request.scheduled);
    }
  }
  // 256 MiB take 3.1 s at this disk's share. A read overtakes those that the agent has received.
  EXPECT_LT(to_seconds(max_latency), 2.9);
}

}  // namespace
}  // namespace flowdisk::sim
