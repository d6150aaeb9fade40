#include "linux/loop/event_batcher.h"

#include <gtest/gtest.h>

namespace flowdisk {
namespace {

class EventBatcherTest : public testing::Test {
 protected:
  /// The thread runs for a fifth of the time. The ratios are relative to that.
  void run_for(Duration duration, uint32_t events_per_ms, double queue_ratio,
               double stolen_ratio = 0) {
    for (const Time end_time = now + duration; now < end_time; now += 1ms) {
      counters.run_time += 200us;
      counters.run_queue_time += from_seconds(queue_ratio * to_seconds(200us));
      counters.used_ticks += 10;
      counters.idle_ticks += idle_ticks_per_ms;
      counters.stolen_ticks += static_cast<int64_t>(10 * stolen_ratio);
      batcher.record_events(now, events_per_ms);
      if (batcher.needs_counters(now)) {
        batcher.record_counters(now, counters);
        ++sample_count;
      }
    }
  }

  Time now{1h};
  CpuCounters counters;
  int idle_ticks_per_ms = 1;
  int sample_count = 0;
  EventBatcher batcher;
};

TEST_F(EventBatcherTest, DelaysNothingWithEnoughCpuTime) {
  run_for(5s, 5, /*queue_ratio=*/0.2);
  EXPECT_EQ(batcher.compute_interval(1s), 0ns);
}

TEST_F(EventBatcherTest, BatchesOnlyWhileTheThreadWaitsForACore) {
  run_for(1s, 5, /*queue_ratio=*/20);
  EXPECT_EQ(batcher.compute_interval(1s), EventBatcher::kMaxInterval);
  run_for(1s, 5, /*queue_ratio=*/0);
  EXPECT_EQ(batcher.compute_interval(1s), 0ns);
}

TEST_F(EventBatcherTest, IgnoresTheRunQueueBesideIdleProcessors) {
  idle_ticks_per_ms = 10;
  run_for(5s, 5, /*queue_ratio=*/2);
  EXPECT_EQ(batcher.compute_interval(1s), 0ns);
}

TEST_F(EventBatcherTest, CountsStolenTime) {
  idle_ticks_per_ms = 10;
  run_for(1s, 5, /*queue_ratio=*/0, /*stolen_ratio=*/1.5);
  EXPECT_EQ(batcher.compute_interval(1s), EventBatcher::kMaxInterval);
}

TEST_F(EventBatcherTest, StaysWithinTheTolerance) {
  run_for(1s, 5, /*queue_ratio=*/2);
  EXPECT_EQ(batcher.compute_interval(1ms), 1ms);
  // That would collect two events.
  EXPECT_EQ(batcher.compute_interval(400us), 0ns);
}

TEST_F(EventBatcherTest, WaitsForNoMoreThanSixteenEvents) {
  run_for(1s, 100, /*queue_ratio=*/2);
  EXPECT_NEAR(to_seconds(batcher.compute_interval(1s)), 160e-6, 1e-6);
}

TEST_F(EventBatcherTest, ReadsNoCountersForFewEvents) {
  run_for(5s, 1, /*queue_ratio=*/2);
  EXPECT_EQ(sample_count, 0);
  EXPECT_EQ(batcher.compute_interval(1s), 0ns);
}

TEST_F(EventBatcherTest, ForgetsTheShortageOfAnEarlierLoad) {
  run_for(1s, 5, /*queue_ratio=*/2);
  run_for(5s, 0, /*queue_ratio=*/2);
  run_for(100ms, 5, /*queue_ratio=*/0);
  EXPECT_EQ(batcher.compute_interval(1s), 0ns);
}

}  // namespace
}  // namespace flowdisk
