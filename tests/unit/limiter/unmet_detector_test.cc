#include "qos/unmet_detector.h"

#include <gtest/gtest.h>

#include "sim/runtime/simulation.h"
#include "simulation/open_bug.h"

namespace flowdisk {
namespace {

/// A flow that reserves 2,000 units per second, on a pool with an idle latency of 0.25 ms.
class UnmetDetectorTest : public testing::Test {
 protected:
  UnmetDetectorTest() { detector.set_reservation(2000); }

  void submit_request(Task on_done) {
    detector.record_arrival({.units = 1}, 0ns, simulation.now());
    pool_free_time = std::max(pool_free_time, simulation.now()) + service_time;
    const Duration jitter =
        latency * static_cast<int>(simulation.get_random().generate() % 50) / 100;
    simulation.schedule_at(pool_free_time + latency + jitter,
                           [this, on_done = std::move(on_done)]() mutable {
                             detector.set_loop_lag(0ns, 0ns);
                             detector.record_completion({.units = 1}, 1ms, simulation.now());
                             on_done();
                           });
  }

  void start_closed_loop(int depth) {
    for (int index = 0; index < depth; ++index) {
      submit_request([this] {
        const Duration phase = simulation.now().time_since_epoch() % 100ms;
        simulation.schedule_after(std::max<Duration>(50us, client_pause - phase),
                                  [this] { start_closed_loop(1); });
      });
    }
  }

  void start_open_loop(double rate) {
    submit_request([] {});
    simulation.schedule_after(from_seconds(1 / rate), [this, rate] { start_open_loop(rate); });
  }

  /// Evaluates four windows per second.
  int count_missed_windows(std::chrono::seconds duration) {
    int missed_count = 0;
    for (int index = 0; index < duration / 250ms; ++index) {
      simulation.run_for(250ms);
      unmet_rate = detector.evaluate_window(simulation.now());
      missed_count += unmet_rate ? 1 : 0;
    }
    return missed_count;
  }

  sim::Simulation simulation;
  UnmetDetector detector{simulation.now()};
  Duration latency = 250us;
  Duration service_time{};
  /// Of a closed loop, in each 100 ms.
  Duration client_pause{};
  Time pool_free_time;
  std::optional<double> unmet_rate;
};

TEST_F(UnmetDetectorTest, PacedFlowThatGetsItsRateIsMetAtAnyLatency) {
  start_open_loop(1700);
  for (const Duration value : {1ms, 3ms, 10ms, 30ms, 60ms}) {
    latency = value;
    EXPECT_EQ(count_missed_windows(10s), 0) << "latency " << value / 1ms << " ms";
  }
}

TEST_F(UnmetDetectorTest, ShallowQueueOnAnIdlePoolIsMet) {
  latency = 700us;
  start_closed_loop(1);
  EXPECT_EQ(count_missed_windows(10s), 0);
}

TEST_F(UnmetDetectorTest, DeepQueueAtItsReservationIsMet) {
  service_time = 500us;
  start_closed_loop(1024);
  EXPECT_EQ(count_missed_windows(30s), 0);
}

TEST_F(UnmetDetectorTest, ShallowQueueOnASlowPoolIsUnmet) {
  latency = 2ms;
  start_closed_loop(4);
  EXPECT_GE(count_missed_windows(10s), 20);
  EXPECT_NEAR(unmet_rate.value_or(0), 1570, 30);
}

class ClosedLoopBesideAnotherTask : public UnmetDetectorTest,
                                    public testing::WithParamInterface<double> {};

INSTANTIATE_TEST_SUITE_P(RequestsPerSecond, ClosedLoopBesideAnotherTask,
                         testing::Values(0.5, 2.3, 9.0));

TEST_P(ClosedLoopBesideAnotherTask, IsUnmetOnlyBelowItsReservation) {
  start_open_loop(GetParam());
  start_closed_loop(12);
  service_time = 480us;
  EXPECT_EQ(count_missed_windows(10s), 0);
  for (const Duration value : {560us, 1600us}) {
    service_time = value;
    count_missed_windows(6s);
    EXPECT_EQ(count_missed_windows(10s), 40) << "service time " << value / 1us << " us";
  }
}

TEST_F(UnmetDetectorTest, DeepQueueTwoPercentShortIsUnmet) {
  service_time = 510us;
  start_closed_loop(64);
  EXPECT_GE(count_missed_windows(10s), 20);
}

TEST_F(UnmetDetectorTest, ClosedLoopThatPausesIsOwedItsReservationWhileItRuns) {
  client_pause = 30ms;
  latency = 5ms;
  start_closed_loop(16);
  EXPECT_EQ(count_missed_windows(10s), 0);
  latency = 9ms;
  count_missed_windows(10s);
  EXPECT_EQ(count_missed_windows(10s), 40);
}

TEST_F(UnmetDetectorTest, PacedFlowThatFallsBehindIsUnmetWithinTwoSeconds) {
  service_time = 1100us;
  start_open_loop(1000);
  EXPECT_GT(count_missed_windows(2s), 0);
}

TEST_F(UnmetDetectorTest, StallIsUnmetWhileTheWindowContainsIt) {
  start_open_loop(1000);
  EXPECT_EQ(count_missed_windows(6s), 0);
  pool_free_time = simulation.now() + 900ms;
  // From 100 ms after its start until 5 s after its end.
  EXPECT_NEAR(count_missed_windows(10s), 23, 1);
  EXPECT_EQ(unmet_rate, std::nullopt);
}

TEST_F(UnmetDetectorTest, StallIsMetIfTheWindowStillDeliversTheReservation) {
  service_time = 200us;
  start_closed_loop(16);
  count_missed_windows(6s);
  pool_free_time = simulation.now() + 1s;
  EXPECT_EQ(count_missed_windows(10s), 0);
}

TEST_F(UnmetDetectorTest, StallOfASlowClientIsUnmetOnceItsEarlierSurplusHasLeftTheWindow) {
  client_pause = 30ms;
  service_time = 150us;
  start_closed_loop(16);
  count_missed_windows(6s);
  service_time = 320us;
  pool_free_time = simulation.now() + 800ms;
  EXPECT_EQ(count_missed_windows(3s), 0);
  EXPECT_GT(count_missed_windows(3s), 0);
}

TEST_F(UnmetDetectorTest, FlowThatStopsAfterADelayIsMet) {
  service_time = 480us;
  for (int index = 0; index < 16'700; ++index) {
    submit_request([] {});
  }
  count_missed_windows(6s);
  EXPECT_EQ(count_missed_windows(4s), 0);
}

/// A client of depth 16 that asks for 500 units per second, and whose pool is slow for 400 ms.
/// No request is in the pool for 100 ms.
class FullClientQueue : public UnmetDetectorTest {
 protected:
  /// `demand` and `pool_rate` apply while the pool is slow.
  int count_reported_windows(double demand, double pool_rate) {
    generate_request();
    count_missed_windows(6s);
    rate_ = demand;
    service_time = from_seconds(1 / pool_rate);
    simulation.schedule_after(400ms, [this] {
      rate_ = 500;
      service_time = 200us;
    });
    return count_missed_windows(2s);
  }

  Duration max_latency{};

 private:
  void generate_request() {
    arrival_times_.push_back(simulation.now());
    fill_queue();
    simulation.schedule_after(from_seconds(1 / rate_), [this] { generate_request(); });
  }

  void fill_queue() {
    for (; depth_ < 16 && !arrival_times_.empty(); ++depth_, arrival_times_.pop_front()) {
      submit_request([this, arrival_time = arrival_times_.front()] {
        max_latency = std::max(max_latency, simulation.now() - arrival_time);
        --depth_;
        fill_queue();
      });
    }
  }

  double rate_ = 500;
  int depth_ = 0;
  std::deque<Time> arrival_times_;
};

TEST_F(FullClientQueue, DemandAboveItsMeanIsUnmetIfARequestWaitsTooLong) {
  EXPECT_GT(count_reported_windows(600, 420), 0);
  EXPECT_GT(max_latency, kOverdueTolerance);
}

TEST_F(FullClientQueue, DemandBelowItsMeanIsMetIfNoRequestWaitsTooLong) {
  EXPECT_EQ(count_reported_windows(400, 325), 0);
  EXPECT_LT(max_latency, kOverdueTolerance);
}

// Each batch takes the queue to its highest depth so far, as the refill of a full queue does.
TEST_F(UnmetDetectorTest, PacedBatchesThatNeverWaitTooLongAreMet) {
  constexpr int kBatchSize = 8;
  constexpr Duration kBatchInterval = 32ms;
  Duration max_latency{};
  for (Duration delay{}; delay < 9s; delay += kBatchInterval) {
    for (int index = 0; index < kBatchSize; ++index) {
      simulation.schedule_after(delay, [&] {
        submit_request([&, arrival_time = simulation.now()] {
          max_latency = std::max(max_latency, simulation.now() - arrival_time);
        });
      });
    }
  }
  EXPECT_EQ(count_missed_windows(6s), 0);
  service_time = kBatchInterval * 103 / 100 / kBatchSize;
  simulation.schedule_after(1500ms, [this] { service_time = 0ns; });
  const int reported_count = count_missed_windows(3s);
  ASSERT_LT(max_latency, kOverdueTolerance);
  sim::expect_unless_open_bug("QOS-25", reported_count, testing::Eq(0));
}

TEST_F(UnmetDetectorTest, OneSlowRequestOfAPacedFlowIsMet) {
  start_open_loop(1700);
  count_missed_windows(6s);
  latency = 200ms;
  submit_request([] {});
  latency = 250us;
  EXPECT_EQ(count_missed_windows(2s), 0);
}

TEST(CompletionHistory, SumsTheCostBeforeATime) {
  CompletionHistory history;
  const Time start_time(100s);
  history.record_completion({7, 70}, start_time);
  history.record_completion({3, 30}, start_time + 1s);
  history.record_completion({9, 90}, start_time + 5100ms);
  EXPECT_EQ(history.sum_before(start_time).units, 0);
  history.erase_before(start_time + 250ms);
  EXPECT_EQ(history.sum_before(start_time + 250ms).units, 7);
  EXPECT_EQ(history.sum_before(start_time + 5100ms).bytes, 100);
  EXPECT_EQ(history.sum_before(start_time + 5110ms).units, 19);
}

TEST_F(UnmetDetectorTest, RaisedReservationDoesNotApplyToThePast) {
  service_time = 490us;
  start_closed_loop(64);
  count_missed_windows(6s);
  detector.set_reservation(4000);
  service_time = 245us;
  EXPECT_EQ(count_missed_windows(10s), 0);
}

}  // namespace
}  // namespace flowdisk
