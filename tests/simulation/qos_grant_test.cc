// Greedy disks get equal shares of the pool where equal shares at each server are not enough.
#include <gtest/gtest.h>

#include "sim/qos/case_run.h"
#include "sim/qos/catalog.h"

namespace flowdisk::sim {
namespace {

constexpr uint64_t kSeed = 1;

QosCase get_case(const std::string& name) { return list_cases().at("fairness/" + name); }

void expect_fair_shares(const CaseResult& result) {
  EXPECT_GT(result.lowest_deviation, -0.1);
  EXPECT_LT(result.highest_deviation, 0.1);
  EXPECT_EQ(result.missed_count, 0);
  EXPECT_LT(result.longest_stall_seconds, 2);
  EXPECT_TRUE(result.violations.empty());
}

class GrantFairness : public testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(Cases, GrantFairness,
                         testing::Values("sizes/server-network", "sizes/host-network",
                                         "redirected/server-network"));

TEST_P(GrantFairness, GivesEqualDisksEqualShares) {
  expect_fair_shares(run_case(get_case(GetParam()), kSeed));
}

TEST(Grants, EqualizeReadersAndWritersOnUnequalServersAtFullUtilization) {
  QosCase qos_case = get_case("unequal/device");
  const CaseResult result = run_case(qos_case, kSeed);
  expect_fair_shares(result);
  EXPECT_GT(result.utilization, 0.95);

  qos_case.are_managers_dead = true;
  const CaseResult baseline = run_case(qos_case, kSeed);
  EXPECT_LT(baseline.lowest_deviation, -0.2);
  EXPECT_GT(result.utilization, baseline.utilization - 0.01);
}

TEST(Grants, FollowTheWeightsOfDisksWithHotRanges) {
  QosCase qos_case = get_case("hot-ranges/device");
  qos_case.groups.at("backup").weight = 200;
  expect_fair_shares(run_case(qos_case, kSeed));
}

TEST(Grants, NarrowTheSpreadOfShallowAndDeepDisksAtABusyCpu) {
  // Without grants the deviations are about 70%.
  const CaseResult result = run_case(get_case("shallow/server-cpu"), kSeed);
  EXPECT_GT(result.lowest_deviation, -0.35);
  EXPECT_LT(result.highest_deviation, 0.35);
}

TEST(HostBudget, DoesNotStarveAHostWithoutReservationsBehindASaturatedCoordinator) {
  EXPECT_GT(run_case(get_case("sizes/coordinator"), kSeed).lowest_deviation, -0.5);
}

}  // namespace
}  // namespace flowdisk::sim
