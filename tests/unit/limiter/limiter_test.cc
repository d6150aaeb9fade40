#include "qos/limiter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace flowdisk {
namespace {

constexpr Time kStartTime{1h};

struct Reply {
  Time time;
  uint64_t units;
};

/// A client with one request in flight, on a pool without latency.
struct LimitedFlow {
  explicit LimitedFlow(Limits limits, Time start_time = kStartTime) : now(start_time) {
    limiter.set_limits(limits, now);
  }

  Time get_release_time(Limiter::Stage stage, uint64_t units, Time arrival_time) {
    return std::max(
        now, limiter.get_release(stage, {units, units * kUnitBytes}, arrival_time, now).time);
  }

  void execute_request(uint64_t units) {
    const Time arrival_time = now;
    for (const auto stage : {Limiter::Stage::kDispatch, Limiter::Stage::kReply}) {
      now = get_release_time(stage, units, arrival_time);
      limiter.charge(stage, {units, units * kUnitBytes}, now);
    }
    replies.push_back({now, units});
  }

  /// Returns the units per second.
  double saturate_for(Duration duration, const std::vector<uint64_t>& sizes = {1}) {
    const Time start_time = now;
    uint64_t total_units = 0;
    while (now < start_time + duration) {
      execute_request(sizes[random() % sizes.size()]);
      total_units += replies.back().units;
    }
    return total_units / to_seconds(now - start_time);
  }

  Limiter limiter;
  Time now;
  std::vector<Reply> replies;
  std::minstd_rand random;
};

uint64_t find_peak_window(std::vector<Reply> replies,
                          const std::vector<Reply>& other_replies = {}) {
  replies.insert(replies.end(), other_replies.begin(), other_replies.end());
  std::ranges::sort(replies, {}, &Reply::time);
  uint64_t peak = 0;
  uint64_t total = 0;
  auto oldest = replies.begin();
  for (const Reply& reply : replies) {
    for (total += reply.units; oldest->time < reply.time - kPolicyWindow; ++oldest) {
      total -= oldest->units;
    }
    peak = std::max(peak, total);
  }
  return peak;
}

TEST(Limiter, StartsEmpty) {
  LimitedFlow flow({.units = 1000});
  EXPECT_LE(flow.saturate_for(50ms), 1000);
}

TEST(Limiter, DeliversTheLimitAfterIdleTimeAndNoMore) {
  for (const uint64_t limit : {7, 100, 2000, 3000, 50'000}) {
    LimitedFlow flow({.units = limit});
    flow.now += 30s;
    EXPECT_GE(flow.saturate_for(20s), 0.99 * limit);
    EXPECT_EQ(find_peak_window(flow.replies), 5 * limit);
  }
}

TEST(Limiter, LosesLessThanOneRequestPerWindowWithMixedSizes) {
  LimitedFlow flow({.units = 2000});
  EXPECT_GE(flow.saturate_for(300s, {1, 1, 1, 1, 2, 8, 8, 128}),
            (10'000 - 128) / to_seconds(kLedgerWindow));
  EXPECT_LE(find_peak_window(flow.replies), 10'000);
}

TEST(Limiter, AppliesTheLowerOfLimitAndBandwidthCap) {
  LimitedFlow flow({.units = 2000, .bytes = 500 * kUnitBytes});
  EXPECT_GE(flow.saturate_for(20s, {1, 2}), 495);
  EXPECT_LE(find_peak_window(flow.replies), 2500);
  EXPECT_TRUE(flow.limiter.get_release(Limiter::Stage::kReply, {1, kUnitBytes}, flow.now, flow.now)
                  .is_bandwidth_bound);
}

TEST(Limiter, DoesNotDelayALargeRequestOfAnIdleFlow) {
  LimitedFlow flow({.units = 2000});
  flow.now += 6s;
  flow.execute_request(4096);
  EXPECT_EQ(flow.now, kStartTime + 6s);
}

TEST(Limiter, MakesAnOversizedRequestWaitForItsWholeCostOnce) {
  LimitedFlow flow({.units = 10});
  flow.now += 1h;
  for (int index = 0; index < 2; ++index) {
    const Time arrival_time = flow.now;
    flow.execute_request(128);
    EXPECT_NEAR(to_seconds(flow.now - arrival_time), 12.87, 0.07);
  }
}

TEST(Limiter, ChangesTheRateWithoutPauseOrBurst) {
  LimitedFlow flow({.units = 2000});
  flow.saturate_for(8s);
  for (const uint64_t limit : {200, 5000, 1000}) {
    flow.limiter.set_limits({.units = limit}, flow.now);
    for (int second = 0; second < 7; ++second) {
      EXPECT_NEAR(flow.saturate_for(1s), limit, 0.02 * limit);
    }
  }
}

TEST(Limiter, RaiseShortensTheWaitAfterALargeRequest) {
  LimitedFlow flow({.units = 1});
  flow.execute_request(4);
  flow.limiter.set_limits({.units = 1000}, flow.now);
  EXPECT_GE(flow.saturate_for(1s), 980);
}

TEST(Limiter, HoldsTheLimitAcrossASuccessorThatWaitsForTheLead) {
  for (uint32_t seed = 1; seed <= 400; ++seed) {
    std::mt19937 random(seed);
    const uint64_t large_units = 1 + random() % 2500;
    const std::vector<uint64_t> sizes{1, 1, 8, large_units};
    LimitedFlow first({.units = 500});
    first.now += 1ms * (random() % 8000);
    first.saturate_for(1ms * (1 + random() % 12'000), sizes);
    const Duration lead = first.limiter.compute_lead(first.now);
    EXPECT_LE(lead, first.limiter.compute_max_lead({std::ranges::max(sizes)}) + 1ms);
    LimitedFlow second({.units = 500}, first.now);
    second.limiter.restart(lead, second.now);
    second.saturate_for(6s, seed % 2 == 0 ? sizes : std::vector<uint64_t>{1});
    ASSERT_LE(find_peak_window(first.replies, second.replies), 2500) << "seed " << seed;
  }
}

/// Executes the requests that the limiter releases before `end_time`.
void saturate_until(LimitedFlow& flow, uint64_t units, Time end_time) {
  while (flow.get_release_time(Limiter::Stage::kDispatch, units, flow.now) < end_time) {
    flow.execute_request(units);
  }
}

TEST(Limiter, HoldsAnAggregateLimitWhileSharesMove) {
  constexpr uint64_t kLimit = 1000;
  for (uint32_t seed = 1; seed <= 100; ++seed) {
    std::mt19937 random(seed);
    std::array<uint64_t, 2> shares{kLimit / 2, kLimit / 2};
    std::array flows{LimitedFlow({.units = shares[0]}), LimitedFlow({.units = shares[1]})};
    const auto run_flows = [&](Duration duration) {
      for (LimitedFlow& flow : flows) {
        const Time end_time = flow.now + duration;
        if (random() % 4 != 0) {
          saturate_until(flow, random() % 2 == 0 ? 1 : 128, end_time);
        }
        flow.now = end_time;
      }
    };
    for (int step = 0; step < 20; ++step) {
      run_flows(1ms * (random() % 4000));
      const size_t donor = random() % 2;
      const uint64_t moved_share = random() % (shares[donor] - 30);
      const Duration lead = flows[donor].limiter.compute_lead(flows[donor].now);
      flows[donor].limiter.set_limits({.units = shares[donor] -= moved_share}, flows[donor].now);
      run_flows(lead);
      flows[1 - donor].limiter.set_limits({.units = shares[1 - donor] += moved_share},
                                          flows[0].now);
    }
    ASSERT_LE(find_peak_window(flows[0].replies, flows[1].replies), 5 * kLimit) << "seed " << seed;
  }
}

TEST(Limiter, KeepsItsChargesWhenTheLimitIsLoweredAndRestored) {
  LimitedFlow flow({.units = 200});
  flow.now += 6s;
  flow.execute_request(512);
  for (const uint64_t limit : {10, 200}) {
    flow.limiter.set_limits({.units = limit}, flow.now += 200ms);
  }
  flow.saturate_for(10s);
  EXPECT_LE(find_peak_window(flow.replies), 1000);
}

TEST(Limiter, ReleasesALargeRequestWhileItsShareVaries) {
  // The request is above both window budgets, between them, and just within both.
  for (const auto& [low, high] : {std::pair{23U, 24U}, {24U, 28U}, {26U, 40U}, {2U, 24U}}) {
    for (const uint64_t units : {128, 4096}) {
      LimitedFlow flow({.units = low});
      const Time arrival_time = flow.now;
      const Time deadline = arrival_time + from_seconds(2.02 * units / (low + high)) + 6s;
      for (int step = 0;
           flow.get_release_time(Limiter::Stage::kReply, units, arrival_time) > flow.now; ++step) {
        flow.limiter.set_limits({.units = step % 2 == 0 ? high : low}, flow.now += 500ms);
        ASSERT_LT(flow.now, deadline) << units << " units at " << low << " to " << high;
      }
      EXPECT_GE(to_seconds(flow.now - arrival_time), 1.9 * units / (low + high));
    }
  }
}

}  // namespace
}  // namespace flowdisk
