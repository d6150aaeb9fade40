#include <gtest/gtest.h>

#include "forwarding/capacity_meter.h"
#include "qos/capacity_estimator.h"

namespace flowdisk {
namespace {

TEST(CapacityMeter, ExtrapolatesTheBusyTimeUntilAQueueShowsTheLimit) {
  CapacityMeter meter;
  int period_count = 0;
  // 4,000 units/s keep the event loop busy for a tenth of the time.
  const auto run_periods = [&](int count, bool is_limiting) {
    for (const int end = period_count + count; period_count < end;) {
      ++period_count;
      meter.end_period(Time(period_count * 250ms), period_count * uint64_t{1000},
                       period_count * 25ms, is_limiting);
    }
    return meter.get_capacity();
  };
  EXPECT_EQ(meter.get_capacity(), 0);
  EXPECT_NEAR(run_periods(8, false), 40'000, 1);
  EXPECT_NEAR(run_periods(8, true), 4000, 1);
  EXPECT_NEAR(run_periods(200, false), 4000, 1);
  EXPECT_NEAR(run_periods(50, false), 40'000, 1);
}

TEST(CapacityEstimator, RarelyProbesADeviceWhoseSamplesVary) {
  CapacityEstimator estimator;
  estimator.start_probe();
  int probe_step_count = 0;
  constexpr int kStepCount = 50'000;
  for (int step = 0; step < kStepCount; ++step) {
    const bool is_probing = estimator.is_probing();
    probe_step_count += is_probing ? 1 : 0;
    const uint64_t units = 800 + 100 * (probe_step_count * 2 % 5);
    estimator.record_progress(Time(step * 20ms), {units, estimator.is_probing_writes() ? units : 0},
                              is_probing);
  }
  EXPECT_NEAR(estimator.get_capacity(), 50'000, 5000);
  EXPECT_LT(probe_step_count, kStepCount / 100);
}

TEST(CapacityEstimator, AProbeEndsBesideAnyShareOfOtherReads) {
  // 10,000 reads per second, and a write costs four.
  for (const uint64_t write_percent : {100, 85, 20}) {
    CapacityEstimator estimator;
    estimator.start_probe();
    Time now;
    while (estimator.is_probing() && now < Time(5s)) {
      const uint64_t write_units = estimator.is_probing_writes() ? write_percent : 0;
      now += 100us * (100 + 3 * write_units);
      estimator.record_progress(now, {100, write_units}, /*is_saturated=*/true);
    }
    EXPECT_FALSE(estimator.is_probing()) << write_percent;
    EXPECT_NEAR(estimator.get_write_capacity(), write_percent > 50 ? 2500 : 10'000, 10);
  }
}

/// A device with 10,000 reads per second, whose probes fill the time that the clients leave.
class WriteCostProbe : public testing::Test {
 protected:
  WriteCostProbe() { estimator.start_probe(); }

  /// Returns the time in which the device served probe writes.
  Duration run_device(Duration duration, double write_cost, uint64_t client_write_percent = 0) {
    Duration write_time{};
    for (const Time end = now + duration; now < end;) {
      const uint64_t write_units = estimator.is_probing_writes() ? 100 : client_write_percent;
      const Duration step = from_seconds((100 + (write_cost - 1) * write_units) / 10'000);
      write_time += estimator.is_probing_writes() ? step : 0s;
      now += step;
      estimator.record_progress(now, {100, write_units}, estimator.is_probing());
    }
    return write_time;
  }

  CapacityEstimator estimator;
  Time now;
};

TEST_F(WriteCostProbe, ForgetsContentionAtTheStart) {
  run_device(3s, 50);
  ASSERT_NEAR(estimator.get_write_capacity(), 200, 1);
  run_device(10s, 2);
  EXPECT_NEAR(estimator.get_write_capacity(), 5000, 10);
}

TEST_F(WriteCostProbe, ForgetsContentionBesideTheClientsWrites) {
  run_device(3s, 50);
  run_device(20s, 2, /*client_write_percent=*/30);
  EXPECT_NEAR(estimator.get_write_capacity(), 5000, 10);
  EXPECT_NEAR(estimator.get_read_capacity(), 10'000, 10);
}

TEST_F(WriteCostProbe, RaisesTheCostOnlyAfterThreeProbes) {
  run_device(1s, 2);
  run_device(25s, 4);
  EXPECT_NEAR(estimator.get_write_cost(), 2, 0.01);
  run_device(25s, 4);
  EXPECT_NEAR(estimator.get_write_cost(), 4, 0.01);
}

TEST_F(WriteCostProbe, RarelyWrites) {
  run_device(10min, 4);
  EXPECT_LT(run_device(1h, 4), 2s);
}

}  // namespace
}  // namespace flowdisk
