// Light disks and the surplus stay healthy whatever a reserved disk does, and skew costs only its
// own disk.
#include <gmock/gmock.h>

#include "qos/reservation_clock.h"
#include "sim/qos/case_run.h"
#include "sim/qos/catalog.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

CaseResult run_without_storm(QosCase qos_case) {
  qos_case.groups.erase("backup");
  return run_case(qos_case, 1);
}

class SlowLightDisks : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Cases, SlowLightDisks,
                         testing::Values("noisy-fleet/marginal", "noisy-fleet/reachable"));

TEST_P(SlowLightDisks, KeepTheirLatencyInAStormBesideTheFloor) {
  const QosCase qos_case = list_cases().at(GetParam());
  const CaseResult result = run_case(qos_case, 1);
  const GroupResult& light = result.groups.at("light");
  EXPECT_LE(light.p99_latency,
            2 * run_without_storm(qos_case).groups.at("light").p99_latency + 0.001);
  // A collapse would slow them without the storm too.
  EXPECT_LE(light.p99_latency, 2 * result.storm_p99);
  EXPECT_GE(result.greedy_units + light.device_units, kFloorFraction * result.delivered_units);
  EXPECT_EQ(result.groups.at("payment").missed_count, 0U);
  EXPECT_LT(result.longest_stall_seconds, 10);
}

TEST(SlowLateDisk, OneThatPausesCostsThePoolNoUtilization) {
  const CaseResult result = run_case(list_cases().at("late-disk/pausing"), 1);
  EXPECT_GE(result.utilization, 0.95);
  EXPECT_EQ(result.groups.at("paced").missed_count + result.groups.at("closed").missed_count, 0U);
}

TEST(SlowSkew, UnevenReservationsOutrankTheSurplusOfEvenOnes) {
  const CaseResult result = run_case(list_cases().at("skew/zipf"), 1);
  EXPECT_GT(result.window_count, 0U);
  EXPECT_EQ(result.missed_count, 0U);
}

TEST(SlowSkew, AHotStripeCostsOnlyItsOwnDisk) {
  std::vector<double> missed_shares;
  for (const uint64_t seed : kOpenBugSeeds) {
    SCOPED_TRACE(seed);
    const CaseResult result = run_case(list_cases().at("skew/hot-stripe"), seed);
    EXPECT_GT(result.groups.at("hot").missed_count, 0U);
    const auto& paced = result.groups.at("paced");
    const auto& closed = result.groups.at("closed");
    missed_shares.push_back(static_cast<double>(paced.missed_count + closed.missed_count) /
                            static_cast<double>(paced.window_count + closed.window_count));
    EXPECT_THAT(result.unreported_misses, testing::IsEmpty());
    EXPECT_LT(result.longest_stall_seconds, 10);
  }
  EXPECT_THAT(missed_shares, testing::Each(0));
}

}  // namespace
}  // namespace flowdisk::sim
