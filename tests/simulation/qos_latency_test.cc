// Latency depends on the time that a device needs for one fragment, so these pools have faster
// devices than the other qos_* tests.
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

class SlowQosLatency : public testing::TestWithParam<ManagerMode> {
 protected:
  /// Expects at most twice the p99 without the storm, plus 1 ms.
  void expect_latency_goal() {
    pool.start_reserved_disks();
    pool.run_for(500ms);
    const check::Period idle = pool.run_period(2s);
    pool.start_greedy_disks();
    const check::Period storm = pool.run_period(4s);
    for (const SimDisk* disk : pool.reserved_disks) {
      EXPECT_LE(disk->measure_period(storm).p99_latency / 1us,
                (2 * disk->measure_period(idle).p99_latency + 1ms) / 1us);
    }
    pool.measure_result(idle);
    pool.expect_promises(storm);
  }

  QosPool pool{{.manager_mode = GetParam(), .server_count = 4, .server_capacity = 15'000}};
};

INSTANTIATE_TEST_SUITE_P(Modes, SlowQosLatency,
                         testing::Values(ManagerMode::kLive, ManagerMode::kDelayed,
                                         ManagerMode::kDead),
                         testing::PrintToStringParamName());

TEST_P(SlowQosLatency, OnePacedDisk) {
  pool.add_reserved_disks({.load = 0.04, .disk_count = 1, .demand = 0.9});
  pool.add_storm_disks();
  expect_latency_goal();
}

TEST_P(SlowQosLatency, FullyReservedPool) {
  pool.add_reserved_disks({.demand = 0.9});
  pool.add_storm_disks();
  expect_latency_goal();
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
  SimDisk& disk = pool.add_greedy_disk({.queue_depth = 256, .write_share = 1, .sizes = {{kMiB}}});
  disk.start_workload({.queue_depth = 1, .write_share = 0, .sizes = {{4 * kKiB}}});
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
