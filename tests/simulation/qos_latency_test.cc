// Latency depends on the time that a device needs for one fragment, so these pools have faster
// devices than the other qos_* tests.
#include "simulation/open_bug.h"
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

class SlowQosLatency : public testing::TestWithParam<ManagerMode> {
 protected:
  /// Returns the reserved disks whose p99 exceeds the goal: twice the p99 without the storm, plus
  /// 1 ms. `storm` and `latency_goals` describe that run afterwards.
  std::vector<std::string> list_disks_above_latency_goal() {
    pool.start_reserved_disks();
    pool.run_for(500ms);
    const check::Period idle = pool.run_period(2s);
    pool.start_greedy_disks();
    storm = pool.run_period(4s);
    std::vector<std::string> descriptions;
    for (SimDisk* disk : pool.reserved_disks) {
      const Duration goal = 2 * disk->measure_period(idle).p99_latency + 1ms;
      latency_goals.emplace_back(disk, goal);
      if (const Duration p99 = disk->measure_period(storm).p99_latency; p99 / 1us > goal / 1us) {
        descriptions.push_back(
            fmt::format("{}: {} us, goal {} us", disk->get_name(), p99 / 1us, goal / 1us));
      }
    }
    pool.measure_result(idle);
    pool.expect_promises(storm);
    return descriptions;
  }

  check::Period storm;
  std::vector<std::pair<SimDisk*, Duration>> latency_goals;
  QosPool pool{{.manager_mode = GetParam(), .server_count = 4, .server_capacity = 15'000}};
};

INSTANTIATE_TEST_SUITE_P(Modes, SlowQosLatency,
                         testing::Values(ManagerMode::kLive, ManagerMode::kDelayed,
                                         ManagerMode::kDead),
                         testing::PrintToStringParamName());

TEST_P(SlowQosLatency, OnePacedDisk) {
  pool.add_reserved_disks({.load = 0.04, .disk_count = 1, .demand = 0.9});
  pool.add_storm_disks();
  EXPECT_THAT(list_disks_above_latency_goal(), testing::IsEmpty());
}

// The storm's onset delays the requests of 20 to 45 ms, which are 0.3 to 1% of all. So the p99
// depends on the seed, and the p99.8 of the later requests must meet the goal in any case.
TEST_P(SlowQosLatency, FullyReservedPool) {
  pool.add_reserved_disks({.demand = 0.9});
  pool.add_storm_disks();
  const std::vector<std::string> slow_disks = list_disks_above_latency_goal();
  const check::Period after_onset{storm.start + 0.05, storm.end};
  for (const auto& [disk, goal] : latency_goals) {
    uint64_t request_count = 0;
    uint64_t slow_count = 0;
    for (const check::Request& request : disk->get_record().requests) {
      if (after_onset.contains(to_seconds(request.completed))) {
        ++request_count;
        slow_count += request.completed - request.scheduled > goal ? 1 : 0;
      }
    }
    EXPECT_LT(slow_count, request_count / 500) << disk->get_name();
  }
  expect_unless_open_bug("QOS-62", slow_disks, testing::IsEmpty());
}

TEST_P(SlowQosLatency, ShallowQueues) {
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
