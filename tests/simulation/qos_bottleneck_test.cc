// A storm takes nothing from reservations, and the rest from the bottleneck, whatever that is.
#include <gmock/gmock.h>

#include "sim/qos/case_run.h"
#include "sim/qos/catalog.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

struct BottleneckCase {
  std::string name;
  double min_utilization = 0;
};

void PrintTo(const BottleneckCase& bottleneck, std::ostream* stream) { *stream << bottleneck.name; }

std::string format_test_name(const testing::TestParamInfo<BottleneckCase>& info) {
  std::string name = info.param.name;
  std::ranges::replace_if(name, [](char letter) { return letter == '/' || letter == '-'; }, '_');
  return name;
}

std::vector<BottleneckCase> list_bottleneck_cases() {
  std::vector<BottleneckCase> cases;
  for (const std::string bottleneck :
       {"server-cpu", "server-network", "host-cpu", "host-network", "coordinator"}) {
    // Four requests in flight need a nearly empty queue, which a busy link does not have.
    cases.push_back({bottleneck + "/d4/r89/dead", 0.75});
    cases.push_back({bottleneck + "/d16/r20/dead", 0.9});
    cases.push_back({bottleneck + "/d16/r89/alive", 0.95});
    cases.push_back({"onset/" + bottleneck, 0.95});
  }
  cases.push_back({"400-hosts/server-network", 0.9});
  cases.push_back({"large-writers/server-network", 0.95});
  cases.push_back({"network-bound", 0.9});
  return cases;
}

class SlowQosBottleneck : public testing::TestWithParam<BottleneckCase> {};
INSTANTIATE_TEST_SUITE_P(Cases, SlowQosBottleneck, testing::ValuesIn(list_bottleneck_cases()),
                         format_test_name);

TEST_P(SlowQosBottleneck, MeetsEveryWindowAndUsesTheRest) {
  const CaseResult result = run_case(list_cases().at(GetParam().name), 1);
  EXPECT_GT(result.window_count, 0U);
  EXPECT_EQ(result.missed_count, 0U);
  EXPECT_LT(result.longest_stall_seconds, 10);
  EXPECT_GE(result.utilization, GetParam().min_utilization);
  EXPECT_THAT(result.violations, testing::IsEmpty());
}

class SlowQosOverlap : public testing::TestWithParam<BottleneckCase> {};
INSTANTIATE_TEST_SUITE_P(Cases, SlowQosOverlap,
                         testing::Values(BottleneckCase{"server-network/d16/r20/alive", 0.9},
                                         BottleneckCase{"host-cpu/d16/r89/alive", 0.95}),
                         format_test_name);

/// Runs the case with reserved disks whose requests often overlap.
CaseResult run_zipf_case(const std::string& name) {
  QosCase qos_case = list_cases().at(name);
  for (const char* group : {"paced", "closed"}) {
    qos_case.groups.at(group).zipf_exponent = 0.9;
  }
  return run_case(qos_case, 1);
}

TEST_P(SlowQosOverlap, DisksWithOverlappingRequestsMeetEveryWindow) {
  const CaseResult result = run_zipf_case(GetParam().name);
  EXPECT_GT(result.window_count, 0U);
  EXPECT_EQ(result.missed_count, 0U);
  EXPECT_LT(result.longest_stall_seconds, 10);
  EXPECT_GE(result.utilization, GetParam().min_utilization);
}

TEST(SlowQosOverlapLimit, DisksWithOverlappingRequestsMeetEveryWindowOnBusyServers) {
  const CaseResult result = run_zipf_case("server-cpu/d16/r89/alive");
  EXPECT_GT(result.lowest_ratio, 0.8);
  expect_unless_open_bug("QOS-27", result.missed_count, testing::Eq(0U));
}

}  // namespace
}  // namespace flowdisk::sim
