// The measurements of flowdisk-sim-qos, on cases whose outcome does not depend on rate control.
#include <gmock/gmock.h>

#include "sim/qos/case_run.h"
#include "sim/qos/catalog.h"

namespace flowdisk::sim {
namespace {

using testing::HasSubstr;

QosCase make_small_case(const std::string& name) {
  QosCase qos_case = list_cases().at(name);
  for (const char* assignment : {"groups.backup.count=2", "storm_start=3", "duration=7"}) {
    apply_override(qos_case, assignment);
  }
  return qos_case;
}

TEST(QosCaseTest, OverrideChangesEveryMatchingParameter) {
  QosCase qos_case = list_cases().at("device/d16/r20/alive");
  apply_override(qos_case, "groups.*.depth=3");
  apply_override(qos_case, "slowdown.resource=cpu");
  EXPECT_EQ(qos_case.groups.at("paced").depth, 3U);
  EXPECT_EQ(qos_case.groups.at("backup").depth, 3U);
  EXPECT_THAT(describe_case(qos_case), HasSubstr("\nslowdown.resource=cpu\n"));
  for (const auto& [assignment, expected] :
       {std::pair("servers=3", "'servers'"), std::pair("host_count=-1", "host_count"),
        std::pair("duration=long", "'long'"), std::pair("groups.paced.sizes=[1]", "sizes")}) {
    EXPECT_THAT([&] { apply_override(qos_case, assignment); },
                testing::ThrowsMessage<std::invalid_argument>(HasSubstr(expected)));
  }
}

TEST(QosCaseTest, LimitedBackupsGetTheirLimitAndEveryWindowIsMet) {
  QosCase qos_case = make_small_case("server-network/d16/r20/dead");
  for (const char* assignment : {"groups.closed.demand=0.95", "groups.backup.limit=500",
                                 "groups.backup.write_share=0", "verifies_data=true"}) {
    apply_override(qos_case, assignment);
  }
  const CaseResult result = run_case(qos_case, 1);
  EXPECT_GT(result.window_count, 0U);
  EXPECT_EQ(result.missed_count, 0U);
  EXPECT_NEAR(result.greedy_units, 1000, 150);
  // A split costs a device unit, and adds no bytes.
  const double split_units = result.split_load * qos_case.server_count * qos_case.device_units;
  EXPECT_NEAR(result.utilization, (result.delivered_units - split_units) / 20'000, 0.03);
  EXPECT_THAT(result.violations, testing::IsEmpty());
}

TEST(QosCaseTest, ReservingTwiceTheReachMissesWindowsFromTheStart) {
  QosCase qos_case = make_small_case("device/d16/r20/alive");
  for (const char* assignment :
       {"device_units=1000", "reserved_share=2", "groups.closed.start=0"}) {
    apply_override(qos_case, assignment);
  }
  const CaseResult result = run_case(qos_case, 1);
  // Each of the four disks has one window for each 100 ms of the run. The first few owe nothing.
  EXPECT_NEAR(result.window_count, 4 * 70, 4 * 2);
  EXPECT_NEAR(result.missed_count, 4 * 70, 4 * 4);
  EXPECT_LT(result.lowest_ratio, 0.55);
}

}  // namespace
}  // namespace flowdisk::sim
