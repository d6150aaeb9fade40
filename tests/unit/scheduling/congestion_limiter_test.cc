#include "qos/congestion_limiter.h"

#include <gtest/gtest.h>

#include <deque>

namespace flowdisk {
namespace {

/// A sender of up to 100,000 units per second and 2,000 in flight, in front of a FIFO link.
class CongestionLimiterTest : public testing::Test {
 protected:
  struct LinkResult {
    double rate = 0;
    Duration max_delay{};
  };

  LinkResult run_link(double link_rate, Duration duration) {
    LinkResult result;
    for (const Time end = now + duration; now < end; now += 10us) {
      for (; !in_flight.empty() && in_flight.front().first <= now; in_flight.pop_front()) {
        limiter.record_delivery(1);
        limiter.record_delay(now, in_flight.front().second);
        result.max_delay = std::max(result.max_delay, in_flight.front().second);
        result.rate += 1 / to_seconds(duration);
      }
      if (in_flight.size() < 2000 && limiter.get_ready_time(now) <= now) {
        limiter.charge(1);
        if (is_at_risk) {
          limiter.tighten_target(now);
        }
        link_end = std::max(link_end, now) + from_seconds(1 / link_rate);
        in_flight.emplace_back(link_end + 2ms, link_end - now);
      }
    }
    return result;
  }

  Time now{1h};
  Time link_end;
  bool is_at_risk = true;
  /// The time of the feedback, and the queueing delay.
  std::deque<std::pair<Time, Duration>> in_flight;
  CongestionLimiter limiter{{.target_delay = 1ms}};
};

TEST_F(CongestionLimiterTest, LimitsNothingWithoutAQueue) {
  EXPECT_GT(run_link(200'000, 1s).rate, 99'000);
  EXPECT_FALSE(limiter.get_capacity(now));
}

TEST_F(CongestionLimiterTest, IgnoresJitterAndShortPauses) {
  for (int step = 0; step < 50'000; ++step) {
    now += 100us;
    limiter.tighten_target(now);
    limiter.record_delivery(1);
    limiter.record_delay(now, step % 5000 < 1000 ? 100ms : 4ms);
    ASSERT_EQ(limiter.get_ready_time(now), now);
    limiter.charge(1);
  }
  EXPECT_FALSE(limiter.get_capacity(now));
}

TEST_F(CongestionLimiterTest, DrainsAGrowingQueueWithoutWaitingForItToLast) {
  run_link(200'000, 5s);
  run_link(30'000, 300ms);
  EXPECT_LT(run_link(30'000, 200ms).max_delay, 10ms);
}

TEST_F(CongestionLimiterTest, AllowsALongerQueueWhileNoReservationIsAtRisk) {
  is_at_risk = false;
  run_link(30'000, 2s);
  EXPECT_NEAR(run_link(30'000, 2s).max_delay / 1ms, 21, 2);
}

TEST_F(CongestionLimiterTest, FillsASlowLinkWithAShortQueueAndFollowsItsRecovery) {
  run_link(200'000, 1s);
  run_link(30'000, 2s);
  const LinkResult result = run_link(30'000, 2s);
  EXPECT_GT(result.rate, 29'500);
  EXPECT_LT(result.max_delay, 2ms);
  EXPECT_NEAR(limiter.get_capacity(now).value(), 30'000, 600);
  run_link(200'000, 1s);
  EXPECT_GT(run_link(200'000, 1s).rate, 99'000);
}

}  // namespace
}  // namespace flowdisk
