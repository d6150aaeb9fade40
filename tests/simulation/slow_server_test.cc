// One of 16 servers slows down in a storm, with 89% of the remaining capacity reserved and every
// manager dead. `flowdisk-sim-qos 'slow-server/*'` runs every speed for each resource.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "check/stalls.h"
#include "sim/qos/case_run.h"
#include "sim/qos/catalog.h"

namespace flowdisk::sim {
namespace {

class SlowServerCase : public testing::TestWithParam<std::tuple<std::string, int>> {};

TEST_P(SlowServerCase, MeetsEveryWindowAfterTenSeconds) {
  const auto [resource, percent] = GetParam();
  QosCase qos_case = list_cases().at(fmt::format("slow-server/{}/s{}", resource, percent));
  qos_case.are_managers_dead = true;
  const CaseResult result = run_case(qos_case, 1);
  EXPECT_GT(result.window_count, 0U);
  EXPECT_EQ(result.missed_count, 0U);
  EXPECT_LT(result.longest_stall_seconds, check::kMaxStallSeconds);
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.map_change_count, 0U);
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

std::string name_case(const testing::TestParamInfo<SlowServerCase::ParamType>& case_info) {
  return fmt::format("{}{}", std::get<0>(case_info.param), std::get<1>(case_info.param));
}

INSTANTIATE_TEST_SUITE_P(, SlowServerCase,
                         testing::Combine(testing::Values("cpu", "network"),
                                          testing::Values(20, 40)),
                         name_case);
INSTANTIATE_TEST_SUITE_P(Device, SlowServerCase, testing::Values(std::tuple("device", 20)),
                         name_case);

}  // namespace
}  // namespace flowdisk::sim
