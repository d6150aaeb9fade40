#include "server/health/failure_detection.h"

#include <gmock/gmock.h>

namespace flowdisk {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

TEST(FailureTimeout, GrowsWithTheTimerDelayUpToABound) {
  EXPECT_EQ(compute_failure_timeout(0s), 1100ms);
  EXPECT_EQ(compute_failure_timeout(3ms), 1400ms);
  EXPECT_EQ(compute_failure_timeout(1s), 1700ms);
}

TEST(DeviceDiagnosis, ASilentDeviceIsStuckAfterTheFailureTimeout) {
  EXPECT_FALSE(diagnose_device({.request_age = 1s, .silence_time = 60s}).is_stuck);
  const DeviceDiagnosis diagnosis = diagnose_device({.request_age = 1200ms, .silence_time = 60s});
  EXPECT_TRUE(diagnosis.is_stuck);
  EXPECT_THAT(diagnosis.problem, HasSubstr("1.2 s"));
  EXPECT_FALSE(
      diagnose_device({.request_age = 1200ms, .silence_time = 60s, .mean_timer_delay = 3ms})
          .is_stuck);
}

TEST(DeviceDiagnosis, ADeviceThatCompletesOtherJobsGetsTheLongestTimeout) {
  EXPECT_THAT(diagnose_device({.request_age = 1600ms}).problem, IsEmpty());
  EXPECT_TRUE(diagnose_device({.request_age = 1800ms}).is_stuck);
}

TEST(DeviceDiagnosis, ADroppedRequestCountsForAMinute) {
  const DeviceDiagnosis diagnosis = diagnose_device({.time_since_drop = 59s});
  EXPECT_THAT(diagnosis.problem, HasSubstr("dropped"));
  EXPECT_FALSE(diagnosis.is_stuck);
  EXPECT_THAT(diagnose_device({.time_since_drop = 61s}).problem, IsEmpty());
}

}  // namespace
}  // namespace flowdisk
