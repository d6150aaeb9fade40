// One of 16 servers slows down in a storm, with 89% of the remaining capacity reserved and every
// manager dead. `flowdisk-sim-qos 'slow-server/*'` runs every speed for each resource.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "check/stalls.h"
#include "sim/qos/case_run.h"
#include "sim/qos/catalog.h"
#include "simulation/open_bug.h"
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

class SlowServerCase : public testing::TestWithParam<std::tuple<std::string, int>> {};

/// Expects an eviction and P1 to P4.
uint64_t count_missed_windows(const std::string& resource, int percent, uint64_t seed) {
  QosCase qos_case = list_cases().at(fmt::format("slow-server/{}/s{}", resource, percent));
  qos_case.are_managers_dead = true;
  const CaseResult result = run_case(qos_case, seed);
  EXPECT_GT(result.window_count, 0U);
  EXPECT_LT(result.longest_stall_seconds, check::kMaxStallSeconds);
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.map_change_count, 0U);
  return result.missed_count;
}

TEST_P(SlowServerCase, MeetsEveryWindowAfterTenSeconds) {
  const auto [resource, percent] = GetParam();
  EXPECT_EQ(count_missed_windows(resource, percent, 1), 0U);
}

TEST(SlowServerDevice, MeetsEveryWindowAfterTenSeconds) {
  std::vector<uint64_t> missed_counts(kOpenBugSeeds.size());
  std::ranges::transform(kOpenBugSeeds, missed_counts.begin(),
                         [](uint64_t seed) { return count_missed_windows("device", 20, seed); });
  EXPECT_THAT(missed_counts, testing::Each(0U));
}

TEST(SlowServerWithoutReservations, StallsNoWriter) {
  QosCase qos_case = list_cases().at("slow-server/device/s20");
  for (const char* assignment :
       {"slowdown.speed=0.1", "groups.paced.count=0", "groups.closed.count=0",
        "groups.backup.count=64", "groups.backup.write_share=1", "duration=30"}) {
    apply_override(qos_case, assignment);
  }
  EXPECT_LT(run_case(qos_case, 1).longest_stall_seconds, check::kMaxStallSeconds);
}

/// Reserves 89% of 11 of the 12 devices, and slows the other one down to `speed`.
uint64_t count_misses_beside_slow_device(double speed) {
  QosPool pool({.server_count = 12, .server_capacity = 1000, .host_count = 3});
  for (size_t index = 0; index < 8; ++index) {
    SimDisk& disk = pool.add_disk({.host = index % 3, .size_bytes = 64 * kMiB, .reservation = 820});
    disk.start_workload({.queue_depth = 16, .write_share = 0.5});
    pool.reserved_disks.push_back(&disk);
  }
  pool.add_storm_disks(4);
  pool.start_greedy_disks();
  pool.run_for(4s);
  pool.get_server(3).get_role().set_model_speed(speed);
  pool.record_failover("the device of server-3 slows down");
  const QosResult result = pool.measure_result(pool.run_period(18s));
  EXPECT_GT(result.window_count, 0U);
  EXPECT_LT(result.longest_stall_seconds, check::kMaxStallSeconds);
  EXPECT_GT(result.lowest_ratio, 0.8);
  return result.missed_count;
}

/// The reserved disks wait for the slow device, so its peers serve under twice its throughput.
TEST(SlowServerDevice, At42PercentIsEvictedAlthoughItThrottlesItsPeers) {
  EXPECT_EQ(count_misses_beside_slow_device(0.42), 0U);
}

TEST(SlowServerDevice, At55PercentKeepsReservationsThatFitTheOtherDevices) {
  EXPECT_EQ(count_misses_beside_slow_device(0.55), 0U);
}

std::string name_case(const testing::TestParamInfo<SlowServerCase::ParamType>& case_info) {
  return fmt::format("{}{}", std::get<0>(case_info.param), std::get<1>(case_info.param));
}

INSTANTIATE_TEST_SUITE_P(, SlowServerCase,
                         testing::Combine(testing::Values("cpu", "network"),
                                          testing::Values(20, 40)),
                         name_case);

}  // namespace
}  // namespace flowdisk::sim
