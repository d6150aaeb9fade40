#include "linux/loop/contention_meter.h"

#include <gtest/gtest.h>

namespace flowdisk {
namespace {

class ContentionMeterTest : public testing::Test {
 protected:
  /// Each sample covers 20 ms of busy time.
  bool is_contended_after(int sample_count, Duration run_time, Duration run_queue_time) {
    for (int index = 0; index < sample_count; ++index) {
      times = {times.busy_time + 20ms, times.run_time + run_time,
               times.run_queue_time + run_queue_time};
      meter.record_sample(times);
    }
    return meter.is_contended();
  }

  ThreadTimes times;
  ContentionMeter meter;
};

TEST_F(ContentionMeterTest, FollowsLastingPreemption) {
  EXPECT_FALSE(is_contended_after(1, 5ms, 15ms));
  EXPECT_TRUE(is_contended_after(20, 12ms, 8ms));
  EXPECT_FALSE(is_contended_after(20, 20ms, 0ms));
}

TEST_F(ContentionMeterTest, IgnoresStolenTime) { EXPECT_FALSE(is_contended_after(50, 10ms, 0ms)); }

TEST_F(ContentionMeterTest, IgnoresTheLatencyOfWakeUps) {
  EXPECT_FALSE(is_contended_after(50, 21ms, 10ms));
}

}  // namespace
}  // namespace flowdisk
