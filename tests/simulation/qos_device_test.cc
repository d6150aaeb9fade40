// Utilization and latency in storms whose bottleneck is the devices.
#include <gmock/gmock.h>

#include "sim/qos/case_run.h"
#include "sim/qos/catalog.h"

namespace flowdisk::sim {
namespace {

constexpr double kUtilizationGoal = 0.95;

/// Aligns a case's reserved requests, so that none straddles a stripe.
QosCase align_requests(QosCase qos_case) {
  for (const char* group : {"paced", "closed"}) {
    qos_case.groups.at(group).alignment = kUnitBytes;
  }
  return qos_case;
}

/// Uses four payment disks, which need no first run to size their reservations.
QosCase make_short_case(const std::string& name) {
  QosCase qos_case = list_cases().at(name);
  qos_case.duration = 6;
  for (DiskGroup* group : {&qos_case.groups.at("paced"), &qos_case.groups.at("closed")}) {
    group->count = 2;
    group->shares_reservation = false;
    group->reservation = 2000;
  }
  return qos_case;
}

CaseResult run_and_expect_windows(const QosCase& qos_case) {
  CaseResult result = run_case(qos_case, 1);
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_LT(result.longest_stall_seconds, 10);
  for (const char* group : {"paced", "closed"}) {
    EXPECT_GT(result.groups.at(group).window_count, 0U) << group;
    EXPECT_EQ(result.groups.at(group).missed_count, 0U) << group;
  }
  return result;
}

void expect_latency_goal(const CaseResult& result) {
  EXPECT_GT(result.idle_p99, 0);
  EXPECT_LE(result.storm_p99, 2 * result.idle_p99 + 0.001);
}

TEST(SlowQosDevice, AFullyReservedPoolMeetsTheUtilizationGoalWithAlignedRequests) {
  const CaseResult result =
      run_and_expect_windows(align_requests(list_cases().at("device/d16/r89/alive")));
  EXPECT_EQ(result.split_load, 0);
  EXPECT_GE(result.utilization, kUtilizationGoal);
}

TEST(SlowQosDevice, UnalignedRequestsSaturateTheDevices) {
  const CaseResult result = run_and_expect_windows(list_cases().at("device/d16/r89/alive"));
  EXPECT_GE(result.utilization, 0.98);
  expect_latency_goal(result);
}

TEST(SlowQosDevice, FastDevicesMeetBothGoalsAndADiskOfDepthOneCostsLittle) {
  const CaseResult alone = run_and_expect_windows(make_short_case("fast/late-disk/none"));
  EXPECT_GE(alone.utilization, kUtilizationGoal);
  expect_latency_goal(alone);

  const CaseResult result = run_and_expect_windows(make_short_case("fast/late-disk/depth-1"));
  const GroupResult& late = result.groups.at("late");
  EXPECT_EQ(late.missed_count, 0U);
  EXPECT_GE(result.delivered_units - late.device_units, 0.95 * alone.delivered_units);
  expect_latency_goal(result);
}

TEST(SlowQosDevice, ADiskThatIsLateForItsOwnReasonCostsTheOthersLittleUtilization) {
  const std::map<std::string, QosCase> cases = list_cases();
  const double utilization = run_and_expect_windows(cases.at("late-disk/none")).utilization;
  for (const char* name : {"late-disk/depth-1", "late-disk/slow-host", "late-disk/distant-host"}) {
    SCOPED_TRACE(name);
    EXPECT_GE(run_and_expect_windows(cases.at(name)).utilization,
              std::max(kUtilizationGoal, 0.95 * utilization));
  }
}

}  // namespace
}  // namespace flowdisk::sim
