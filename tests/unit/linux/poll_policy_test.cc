#include "linux/loop/poll_policy.h"

#include <gtest/gtest.h>

namespace flowdisk {
namespace {

class PollPolicyTest : public testing::Test {
 protected:
  /// Returns the number of waits that polled.
  int run_iterations(int count, Duration work, Duration wait) {
    int poll_count = 0;
    for (int index = 0; index < count; ++index) {
      now += work;
      poll_count += policy.get_poll_duration(now) > 0s;
      policy.record_wait(now, now + wait);
      now += wait;
    }
    return poll_count;
  }

  PollPolicy policy{1ms};
  Time now{1s};
};

TEST_F(PollPolicyTest, PollsForFrequentShortWork) {
  run_iterations(1000, 20us, 300us);
  EXPECT_EQ(run_iterations(100, 20us, 300us), 100);
}

TEST_F(PollPolicyTest, IdleLoopWithBurstsOfHeartbeatsDoesNotPoll) {
  run_iterations(1000, 20us, 300us);
  EXPECT_LE(run_iterations(20, 20us, 100ms), 2);
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(run_iterations(30, 20us, 50us) + run_iterations(1, 20us, 50ms), 0);
  }
}

TEST_F(PollPolicyTest, LargeBatchesEndThePolling) {
  run_iterations(1000, 20us, 100us);
  EXPECT_LT(run_iterations(100, 500us, 100us), 10);
}

TEST_F(PollPolicyTest, MostlyBusyLoopDoesNotPoll) {
  run_iterations(1000, 80us, 40us);
  EXPECT_EQ(run_iterations(100, 80us, 40us), 0);
}

TEST_F(PollPolicyTest, PreemptionPausesThePolling) {
  run_iterations(1000, 20us, 80us);
  policy.record_poll_step(now - 50us, now);
  EXPECT_EQ(run_iterations(10, 20us, 80us), 10);
  policy.record_poll_step(now - 3ms, now);
  EXPECT_EQ(run_iterations(6000, 20us, 80us), 0);
  EXPECT_EQ(run_iterations(10, 20us, 80us), 10);
}

TEST_F(PollPolicyTest, ZeroDurationNeverPolls) {
  PollPolicy disabled(0s);
  disabled.record_wait(now, now);
  EXPECT_EQ(disabled.get_poll_duration(now), 0s);
}

}  // namespace
}  // namespace flowdisk
