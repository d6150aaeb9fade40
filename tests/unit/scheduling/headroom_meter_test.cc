#include "qos/headroom_meter.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace flowdisk {
namespace {

class HeadroomMeterTest : public testing::Test {
 protected:
  static constexpr double kRate = 2000;
  static constexpr Duration kStep = 10us;

  /// Keeps 16 requests in flight, or sends `arrival_rate` per second at random. Returns the
  /// fraction of the requests that carry a signal.
  double run_flow(Duration latency, Duration duration, double arrival_rate = 0) {
    double request_count = 0;
    double signal_count = 0;
    std::bernoulli_distribution has_arrival(arrival_rate * to_seconds(kStep));
    for (const Time end = now + duration; now < end; now += kStep) {
      for (; !send_times.empty() && send_times.front() + latency <= now; send_times.pop_front()) {
        meter.record_fragment(now, 1, /*is_write=*/false, now - send_times.front(), host_delay);
        meter.remove_request(now, 1);
      }
      if (arrival_rate > 0 ? has_arrival(random) : send_times.size() < 16) {
        send_times.push_back(now);
        meter.add_request(now);
        headroom = meter.compute_headroom(now, kRate, 0s);
        ++request_count;
        signal_count += headroom.latency.has_value() ? 1 : 0;
      }
    }
    return signal_count / request_count;
  }

  static double get_milliseconds(ShortDuration duration) {
    return 1e3 * to_seconds(duration.get_value());
  }

  HeadroomMeter meter;
  Headroom headroom;
  Duration host_delay{};
  Time now{1h};
  std::deque<Time> send_times;
  std::mt19937_64 random{std::hash<std::string>()("arrivals")};
};

TEST_F(HeadroomMeterTest, BoundsTheLatencyByTheDepthOverTheRate) {
  run_flow(3ms, 500ms);
  EXPECT_NEAR(get_milliseconds(headroom.latency), 3, 0.2);
  EXPECT_NEAR(get_milliseconds(headroom.max_latency), 8, 0.5);
  EXPECT_GT(get_milliseconds(headroom.target_latency), 8);
}

TEST_F(HeadroomMeterTest, BlockedRequestsFillTheQueueButAbsorbNoLatency) {
  for (int index = 0; index < 16; ++index) {
    meter.add_request(now);
  }
  // For half of the time, 12 of the 16 requests wait for overlapping ones.
  for (int round = 0; round < 500; ++round) {
    now += 1ms;
    for (int blocked_count = 1; blocked_count <= 12; ++blocked_count) {
      meter.record_fragment(now, 1, /*is_write=*/true, 1ms, 0s);
      meter.remove_request(now, 1);
      meter.set_blocked_count(now, blocked_count);
    }
    now += 1ms;
    for (int blocked_count = 11; blocked_count >= 0; --blocked_count) {
      meter.set_blocked_count(now, blocked_count);
      meter.add_request(now);
    }
  }
  headroom = meter.compute_headroom(now, kRate, 0s);
  ASSERT_TRUE(headroom.max_latency.has_value());
  EXPECT_NEAR(get_milliseconds(headroom.max_latency), 5, 0.2);
}

TEST_F(HeadroomMeterTest, LowersTheTargetWhileLateAndRaisesItAfterCatchingUp) {
  run_flow(16ms, 400ms);
  EXPECT_LT(get_milliseconds(headroom.target_latency), 1);
  run_flow(4ms, 200ms);
  EXPECT_GT(get_milliseconds(headroom.target_latency), 8);
}

TEST_F(HeadroomMeterTest, IsBeyondReachOnlyIfTheShortestLatencyIsTooLong) {
  run_flow(16ms, 400ms);
  EXPECT_TRUE(meter.is_beyond_reach(now, headroom, false));
  run_flow(4ms, 100ms);
  run_flow(16ms, 3s);
  EXPECT_FALSE(meter.is_beyond_reach(now, headroom, true));
  host_delay = 6ms;
  run_flow(16ms, 400ms);
  EXPECT_TRUE(meter.is_beyond_reach(now, headroom, true));
  EXPECT_FALSE(meter.is_beyond_reach(now, headroom, false));
}

TEST_F(HeadroomMeterTest, SendsNoSignalWhileThePacedClientHasDepthLeft) {
  for (const double arrival_rate : {100, 1800}) {
    EXPECT_LT(run_flow(5ms, 3s, arrival_rate), 0.01);
  }
}

TEST_F(HeadroomMeterTest, SendsNoSignalWhileTheLimitHoldsRequestsBack) {
  run_flow(16ms, 400ms);
  meter.record_limit_wait(now);
  EXPECT_EQ(run_flow(16ms, 40ms), 0);
}

TEST(ShortDuration, RoundsDownByUnderASixteenthAndSaturates) {
  EXPECT_FALSE(ShortDuration().has_value());
  EXPECT_TRUE(ShortDuration(-1s).has_value());
  for (Duration duration = 64us; duration < 2s; duration += duration / 7) {
    EXPECT_LE(ShortDuration(duration).get_value(), duration);
    EXPECT_GT(ShortDuration(duration).get_value(), duration - duration / 16);
  }
  EXPECT_GT(ShortDuration(1h).get_value(), 2s);
}

}  // namespace
}  // namespace flowdisk
