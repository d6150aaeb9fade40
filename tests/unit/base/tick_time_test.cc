#include "runtime/tick_time.h"

#include <gtest/gtest.h>

namespace flowdisk {
namespace {

TEST(TickTime, AlignsTheTimersOfOneNodeOnly) {
  const Time tick = compute_next_tick(Time(7s), 1s, "host-0");
  EXPECT_EQ(compute_next_tick(tick - 240ms, 250ms, "host-0"), tick);
  EXPECT_NE(compute_next_tick(tick - 240ms, 250ms, "host-1"), tick);
}

TEST(TickTime, LeavesHalfOfAnIntervalAfterALateTick) {
  const Time tick = compute_next_tick(Time(7s), 1s, "host-0");
  EXPECT_EQ(compute_next_tick(tick + 400ms, 1s, "host-0"), tick + 1s);
  EXPECT_EQ(compute_next_tick(tick + 600ms, 1s, "host-0"), tick + 2s);
}

}  // namespace
}  // namespace flowdisk
