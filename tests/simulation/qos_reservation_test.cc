// Every reservation window is met at 89% reserved device load under a storm, whatever the manager
// does.
#include "sim/qos/case_run.h"
#include "sim/qos/catalog.h"
#include "simulation/open_bug.h"
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

class SlowQosReservation : public testing::TestWithParam<ManagerMode> {
 protected:
  void add_disks(const ReservedDisks& disks) {
    pool.add_reserved_disks(disks);
    pool.add_storm_disks();
  }

  QosPool pool{{.manager_mode = GetParam()}};
};

INSTANTIATE_TEST_SUITE_P(Modes, SlowQosReservation,
                         testing::Values(ManagerMode::kLive, ManagerMode::kDelayed,
                                         ManagerMode::kDead),
                         testing::PrintToStringParamName());

TEST_P(SlowQosReservation, ReadHeavy) {
  add_disks({.demand = 1.2, .workload = {.queue_depth = 32, .write_share = 0.05}});
  pool.expect_promises(pool.run_storm());
}

TEST_P(SlowQosReservation, WriteHeavy) {
  add_disks({.workload = {.queue_depth = 32, .write_share = 0.95}});
  pool.expect_promises(pool.run_storm());
}

TEST_P(SlowQosReservation, MixChangesMidRun) {
  add_disks({.workload = {.queue_depth = 32, .write_share = 0.9}});
  const double start = pool.run_storm(6s).start;
  pool.start_reserved_disks([](WorkloadOptions& workload) { workload.write_share = 0.1; });
  pool.run_for(4s);
  pool.start_reserved_disks();
  pool.expect_promises({start, pool.run_period(4s).end});
}

TEST_P(SlowQosReservation, SmallHotRangesMove) {
  constexpr uint64_t kRangeBytes = 256 * kKiB;
  add_disks({.workload = {.queue_depth = 32, .range = {0, kRangeBytes}}});
  const double start = pool.run_storm(3s).start;
  for (int move = 0; move < 2; ++move) {
    pool.start_reserved_disks([&](WorkloadOptions& workload) {
      workload.range.offset = pool.get_simulation().get_random().generate_below(9999) * kUnitBytes;
    });
    pool.run_for(3s);
  }
  pool.expect_promises({start, pool.get_seconds()});
}

TEST_P(SlowQosReservation, DisksWakeTogether) {
  add_disks({.demand = 0, .workload = {.queue_depth = 64}});
  pool.start_greedy_disks();
  const double start = pool.run_period(3s).start;
  pool.start_reserved_disks();
  pool.expect_promises({start, pool.run_period(6s).end});
}

TEST_P(SlowQosReservation, LargeRequests) {
  add_disks({.demand = 0, .workload = {.queue_depth = 4, .sizes = {{256 * kKiB}, {kMiB}}}});
  pool.expect_promises(pool.run_storm());
}

TEST_P(SlowQosReservation, ReservationEqualsLimit) {
  add_disks({.demand = 0, .is_limited_to_reservation = true, .workload = {.queue_depth = 128}});
  pool.expect_promises(pool.run_storm());
}

TEST_P(SlowQosReservation, RedirectedHosts) {
  add_disks({});
  pool.start_reserved_disks();
  pool.cut_direct_paths(0);
  pool.cut_direct_paths(1);
  pool.record_failover("two hosts lose their direct paths");
  pool.run_for(9s);
  pool.expect_promises(pool.run_storm());
}

class SlowQosRebuild : public testing::TestWithParam<std::tuple<ManagerMode, uint64_t>> {};

INSTANTIATE_TEST_SUITE_P(Modes, SlowQosRebuild,
                         testing::Combine(testing::Values(ManagerMode::kLive, ManagerMode::kDelayed,
                                                          ManagerMode::kDead),
                                          testing::ValuesIn(kOpenBugSeeds)));

TEST_P(SlowQosRebuild, KeepsTheReservations) {
  QosPool pool({.manager_mode = std::get<0>(GetParam()), .seed = std::get<1>(GetParam())});
  pool.add_reserved_disks(
      {.load = 0.89 * 5 / 6, .workload = {.queue_depth = 32, .write_share = 0.5}});
  pool.add_storm_disks();
  pool.run_storm(10s);
  pool.get_server(2).crash();
  pool.record_failover("server-2 crashes");
  pool.run_for(10s);
  const check::Period period = pool.run_period(6s);
  EXPECT_FALSE(pool.is_fully_replicated());
  const double utilization = pool.measure_utilization(period);
  pool.expect_promises(period, 0);
  EXPECT_TRUE(pool.wait_until_replicated());
  // The rebuild takes half of the surplus, which does not count as utilization.
  EXPECT_GE(utilization, 0.91);
  expect_unless_open_bug("QOS-16", utilization, testing::Ge(0.93));
}

/// A window that ends in the pause cannot be met. All 50 that contain it would miss without the
/// catch-up class.
TEST(SlowQosPause, AHostMakesUpAShortPauseAndHarmsNoOtherReservation) {
  QosPool pool({.server_capacity = 2000, .host_count = 13});
  pool.add_reserved_disks({.load = 0.04, .disk_count = 1, .demand = 0});
  pool.add_reserved_disks({.load = 0.8, .demand = 0.98});
  pool.add_storm_disks(60);
  pool.run_storm(5s);
  pool.get_host(0).set_paused(true);
  const check::Period pause = pool.run_period(600ms);
  pool.get_host(0).set_paused(false);
  const check::Period period = pool.run_period(5s);

  const SimDisk& disk = *pool.reserved_disks.front();
  const uint64_t reservation = pool.reserved_disks.front()->get_record().info.reservation;
  for (const double delay : {0.7, 2.0, 4.0}) {
    const double end = pause.end + delay;
    EXPECT_GE(disk.measure_period({end - 5, end}).units_per_second, reservation);
  }
  pool.reserved_disks.erase(pool.reserved_disks.begin());
  EXPECT_EQ(pool.measure_result(period).missed_count, 0);
}

TEST(SlowReservationMargin, ClosedLoopsMeetEveryWindowThroughAPauseOf400Milliseconds) {
  const GroupResult result = run_case(list_cases().at("pause/server/r80"), 1).groups.at("closed");
  EXPECT_GT(result.window_count, 0U);
  EXPECT_EQ(result.missed_count, 0U);
}

}  // namespace
}  // namespace flowdisk::sim
