#include "qos/surplus_budget.h"

#include <gtest/gtest.h>

#include <cmath>

namespace flowdisk {
namespace {

/// A first-in first-out link that due jobs and an unbounded surplus share.
class SurplusBudgetTest : public testing::Test {
 protected:
  static constexpr Duration kStep = 250us;

  struct Period {
    double surplus_rate = 0;
    double mean_delay_ms = 0;
    double max_delay_ms = 0;
  };

  SurplusBudgetTest() { budget.set_nominal_rate(40'000); }

  Period run_link(Duration duration) {
    const double step_seconds = to_seconds(kStep);
    Period period;
    for (const Time end = now + duration; now < end; now += kStep) {
      budget.charge(now, due_rate * step_seconds, /*is_due=*/true);
      queued_units += due_rate * step_seconds;
      for (; budget.get_ready_time(now) <= now; ++queued_units) {
        budget.charge(now, 1, /*is_due=*/false);
        period.surplus_rate += 1 / to_seconds(duration);
      }
      queued_units = std::max(0.0, queued_units - link_rate * step_seconds);
      const Duration delay = from_seconds(queued_units / link_rate) + fixed_delay;
      budget.record_delay(delay, /*is_surplus=*/true);
      budget.record_delay(delay, /*is_surplus=*/true);
      budget.record_delay(does_priority_pass ? fixed_delay : delay, /*is_surplus=*/false);
      if (max_latency > 0s) {
        budget.record_headroom(now,
                               {.latency = ShortDuration(delay + other_latency),
                                .max_latency = ShortDuration(max_latency),
                                .target_latency = ShortDuration(is_late ? 0s : max_latency)},
                               is_beyond_reach);
      }
      period.mean_delay_ms += 1e3 * to_seconds(delay) * step_seconds / to_seconds(duration);
      period.max_delay_ms = std::max(period.max_delay_ms, 1e3 * to_seconds(delay));
    }
    return period;
  }

  SurplusBudget budget;
  Time now{1h};
  double link_rate = 50'000;
  double due_rate = 10'000;
  double queued_units = 0;
  /// At this node, whatever its load.
  Duration fixed_delay{};
  /// Priority requests do not wait in the queue, as in an event loop.
  bool does_priority_pass = false;
  /// These four describe the reserved flow. It sends no signal without `max_latency`.
  Duration max_latency{};
  Duration other_latency = 1ms;
  bool is_late = false;
  bool is_beyond_reach = false;
};

TEST_F(SurplusBudgetTest, FillsTheLinkAtTheDelayThatTheFlowAbsorbs) {
  for (const Duration latency : {8ms, 3ms}) {
    max_latency = latency;
    run_link(3s);
    const Period period = run_link(5s);
    EXPECT_GT(period.surplus_rate, 0.97 * (link_rate - due_rate));
    EXPECT_LT(period.mean_delay_ms, 1.1e3 * to_seconds(latency - other_latency));
    EXPECT_TRUE(budget.is_limiting(now));
  }
}

TEST_F(SurplusBudgetTest, BoundsTheDelayWithoutASignalFromTheOnsetOn) {
  const Period onset = run_link(1s);
  EXPECT_LT(onset.max_delay_ms, 30);
  EXPECT_GT(onset.surplus_rate, 0.7 * (link_rate - due_rate));
  EXPECT_NEAR(run_link(5s).mean_delay_ms, 10, 2);
}

TEST_F(SurplusBudgetTest, AllowsALongerQueueIfPriorityRequestsPassIt) {
  does_priority_pass = true;
  run_link(3s);
  EXPECT_NEAR(run_link(5s).mean_delay_ms, 50, 10);
}

TEST_F(SurplusBudgetTest, KeepsItsFloorWhateverTheFlowsReport) {
  run_link(5s);
  due_rate = 500;
  max_latency = 1ms;
  is_late = true;
  // The delay outruns what the budget learns as the delay without surplus.
  for (fixed_delay = 10ms; fixed_delay < 1s; fixed_delay += 50ms) {
    EXPECT_GE(run_link(1s).surplus_rate, 0.99 * kFloorFraction * link_rate);
  }
  EXPECT_LT(run_link(100ms).surplus_rate, 2 * kFloorFraction * link_rate);
}

TEST_F(SurplusBudgetTest, AFlowBeyondReachToleratesAQueueOfTwoFragments) {
  link_rate = 5000;
  due_rate = 1000;
  other_latency = 500us;
  run_link(5s);
  max_latency = 400us;
  is_late = is_beyond_reach = true;
  run_link(3s);
  EXPECT_NEAR(run_link(5s).mean_delay_ms, 1e3 * 16 / link_rate, 0.5);
}

TEST_F(SurplusBudgetTest, FollowsALinkThatSlowsDownAndRecovers) {
  max_latency = 8ms;
  run_link(3s);
  link_rate = 20'000;
  run_link(2s);
  EXPECT_LT(run_link(2s).mean_delay_ms, 8);
  link_rate = 50'000;
  run_link(2s);
  EXPECT_GT(run_link(2s).surplus_rate, 0.95 * (link_rate - due_rate));
}

TEST_F(SurplusBudgetTest, IgnoresAFlowWhoseTimeGoesElsewhere) {
  max_latency = 2ms;
  other_latency = 40ms;
  run_link(2s);
  EXPECT_GT(run_link(3s).surplus_rate, 0.97 * (link_rate - due_rate));
}

TEST_F(SurplusBudgetTest, RestoresTheSurplusIfItsFloorDoesNotLowerTheDelay) {
  max_latency = 2ms;
  fixed_delay = 4ms;
  is_late = is_beyond_reach = true;
  run_link(15s);
  const Period period = run_link(3s);
  EXPECT_GT(period.surplus_rate, 0.5 * (link_rate - due_rate));
  EXPECT_LT(period.mean_delay_ms, 5);
}

TEST_F(SurplusBudgetTest, ReportsAnOverloadOnlyForAQueueOfDueJobs) {
  max_latency = 8ms;
  run_link(3s);
  EXPECT_FALSE(budget.is_overloaded(now));
  due_rate = link_rate;
  queued_units = 0.05 * link_rate;
  is_late = true;
  run_link(1s);
  EXPECT_LT(run_link(1s).surplus_rate, 0.05 * link_rate);
  EXPECT_TRUE(budget.is_overloaded(now));
}

}  // namespace
}  // namespace flowdisk
