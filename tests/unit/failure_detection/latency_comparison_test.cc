#include "server/health/latency_comparison.h"

#include <gmock/gmock.h>

namespace flowdisk {
namespace {

using testing::HasSubstr;

void set_rates(pb::SpeedReport& report, double units, double written_units) {
  report.mutable_current()->set_units(units);
  report.mutable_current()->set_requests(units);
  report.mutable_current()->set_written_units(written_units);
  report.mutable_current()->set_transferred_units(units);
}

/// Starts with a server of a large pool that equals its peers, and whose event loop is saturated.
class LatencyComparisonTest : public testing::Test {
 protected:
  LatencyComparisonTest() {
    peers.set_device_capacity(75'000);
    peers.mutable_proved()->set_units(12'000);
    set_rates(peers, 4000, 2000);
    own = peers;
  }

  void record_rounds(const WriteLatency& latency, int round_count = 8) {
    for (int index = 0; index < round_count; ++index) {
      comparison.record_round({250ms, latency, peer_latency, cpu_share, is_leave_cheap}, own,
                              peers);
    }
  }

  /// Has an empty reason if a window of rounds with `latency` shows no slowness.
  Slowness diagnose(const WriteLatency& latency) {
    record_rounds(latency);
    return comparison.diagnose_latency(own, peers).value_or(Slowness{});
  }
  bool is_slow(const WriteLatency& latency) { return !diagnose(latency).reason.empty(); }

  LatencyComparison comparison;
  pb::SpeedReport own;
  pb::SpeedReport peers;
  WriteLatency peer_latency{.device_seconds = 0.001, .network_seconds = 0.005};
  double cpu_share = 1;
  bool is_leave_cheap = true;
};

// The rates and delays are those of journal/where-the-time-goes.md.
TEST_F(LatencyComparisonTest, InALargePoolALateServerLeavesUnlessItsWorkExplainsTheDelay) {
  const WriteLatency latency{.device_seconds = 0.2, .device_wait_seconds = 0.2};
  peer_latency.device_seconds = 0.015;
  set_rates(peers, 10'581, 4900);
  own = peers;
  EXPECT_FALSE(is_slow(latency));
  set_rates(own, 5760, 4900);
  EXPECT_DOUBLE_EQ(diagnose(latency).relative_speed, 0.48);
  EXPECT_FALSE(is_slow({.device_seconds = 0.039}));
  EXPECT_TRUE(is_slow({.device_seconds = 0.041}));
  own.mutable_current()->set_written_units(6500);
  EXPECT_FALSE(is_slow(latency));
}

TEST_F(LatencyComparisonTest, LongPausesCountUnlessThePeersShareThemOrTheServerIsHot) {
  const WriteLatency latency{.pause_seconds = 0.07};
  cpu_share = 0;
  own.set_late_time_share(0.4);
  EXPECT_THAT(diagnose(latency).reason, HasSubstr("its CPU"));
  EXPECT_FALSE(is_slow({.pause_seconds = 0.01}));
  own.mutable_current()->set_requests(6000);
  EXPECT_FALSE(is_slow(latency));
  own.mutable_current()->set_requests(4000);
  peers.set_late_time_share(0.25);
  EXPECT_FALSE(is_slow(latency));
}

TEST_F(LatencyComparisonTest, AQueueAtThePeersLoadCountsOnlyIfTheTimersAreLateToo) {
  for (const double seconds : {0.06, 0.2}) {
    own = peers;
    EXPECT_FALSE(is_slow({.device_wait_seconds = seconds}));
    EXPECT_FALSE(is_slow({.network_seconds = seconds}));
    own.set_late_time_share(0.7);
    EXPECT_TRUE(is_slow({.device_wait_seconds = seconds}));
    EXPECT_FALSE(is_slow({.device_wait_seconds = 0.03}));
    own.mutable_current()->set_requests(1.3 * peers.current().requests());
    EXPECT_FALSE(is_slow({.device_wait_seconds = seconds}));
  }
}

TEST_F(LatencyComparisonTest, InASmallPoolNeitherAQueueNorABusyLoopCounts) {
  is_leave_cheap = false;
  set_rates(own, 2500, 2000);
  EXPECT_FALSE(is_slow({.device_wait_seconds = 0.2, .network_seconds = 0.2}));
  EXPECT_FALSE(is_slow({.device_seconds = 0.2}));
  cpu_share = 0.5;
  own.set_late_time_share(0.9);
  EXPECT_FALSE(is_slow({.pause_seconds = 0.1, .device_seconds = 0.2}));
}

TEST_F(LatencyComparisonTest, ASlowWriteCountsAtAnyLoadThatThePeersDevicesWouldCarry) {
  const WriteLatency latency{.device_seconds = 0.06};
  is_leave_cheap = false;
  cpu_share = 0.5;
  set_rates(peers, 100, 50);
  set_rates(own, 500, 300);
  const Slowness slowness = diagnose(latency);
  EXPECT_EQ(slowness.reason, "its device is too slow: a write takes 60 ms or more, expected 6");
  EXPECT_TRUE(slowness.is_device);
  EXPECT_EQ(slowness.relative_speed, 0);
  set_rates(own, 700, 300);
  EXPECT_FALSE(is_slow(latency));
  set_rates(own, 0, 0);
  EXPECT_FALSE(is_slow(latency)) << "no request waits";
}

TEST_F(LatencyComparisonTest, NoServerIsSlowBesideLatePeers) {
  cpu_share = 0;
  peer_latency.network_seconds = 0.1;
  EXPECT_FALSE(is_slow({.device_seconds = 1}));
}

TEST_F(LatencyComparisonTest, OneLongPauseIsNoSlownessButOneInEverySecondIs) {
  cpu_share = 0;
  own.set_late_time_share(0.5);
  const auto record_pause = [&] {
    comparison.record_round(
        {600ms, {.pause_seconds = 0.3}, peer_latency, cpu_share, is_leave_cheap}, own, peers);
    record_rounds({}, 2);
  };
  record_rounds({});
  record_pause();
  EXPECT_FALSE(comparison.diagnose_latency(own, peers));
  record_pause();
  EXPECT_TRUE(comparison.diagnose_latency(own, peers));
}

TEST_F(LatencyComparisonTest, AHigherLatencyShortensTheConfirmationWhileItLasts) {
  const auto get_confirmation_seconds = [&] {
    return to_seconds(
        comparison.diagnose_latency(own, peers).value_or(Slowness{}).confirmation_time);
  };
  cpu_share = 0;
  record_rounds({.device_seconds = 0.064});
  EXPECT_NEAR(get_confirmation_seconds(), 2.5 / 2, 0.001);
  record_rounds({.device_seconds = 1});
  EXPECT_NEAR(get_confirmation_seconds(), 2.5 / 3, 0.001);
  record_rounds({}, 1);
  EXPECT_EQ(get_confirmation_seconds(), 2.5);
  is_leave_cheap = false;
  record_rounds({.device_seconds = 1});
  EXPECT_EQ(get_confirmation_seconds(), 2.5);
}

TEST_F(LatencyComparisonTest, TheTolerableShareFallsWithTheLatencyOfTwoRoundsInARow) {
  const auto get_share = [&] {
    return comparison.diagnose_latency(own, peers).value_or(Slowness{}).tolerable_share.value_or(1);
  };
  own.set_late_time_share(0.7);
  record_rounds({.device_wait_seconds = 0.04});
  EXPECT_NEAR(get_share(), 0.8, 0.001);
  record_rounds({.device_wait_seconds = 0.32}, 1);
  EXPECT_GT(get_share(), 0.6);
  record_rounds({.device_wait_seconds = 0.32}, 1);
  EXPECT_NEAR(get_share(), 0.1, 0.001);
  cpu_share = 0.1;
  record_rounds({.pause_seconds = 0.04});
  EXPECT_EQ(get_share(), 0) << "fewer groups shorten no pause";
}

TEST_F(LatencyComparisonTest, ARecoveryNeedsALatencyWellBelowTheLimit) {
  cpu_share = 0;
  EXPECT_FALSE(is_slow({.device_seconds = 0.03}));
  EXPECT_FALSE(comparison.has_recovered());
  record_rounds({.device_seconds = 0.02});
  EXPECT_TRUE(comparison.has_recovered());
  EXPECT_TRUE(comparison.is_congested());
  record_rounds({.device_seconds = 0.013});
  EXPECT_FALSE(comparison.is_congested());
}

TEST(PeerLatencyTable, TheMedianIsOfEachPeersMean) {
  PeerLatencyTable table;
  const std::array<ServerId, 3> peers{0, 1, 2};
  // In each round, only one peer has a late probe.
  for (ServerId round = 0; round < 30; ++round) {
    for (const ServerId peer : peers) {
      pb::SpeedReport report;
      report.set_device_seconds(round % 3 == peer ? 0.09 : 0);
      report.set_network_seconds(peer == 0 ? 1 : 0.005);
      table.record_report(peer, report, 250ms);
    }
  }
  EXPECT_NEAR(table.compute_median(peers).get_total_seconds(), 0.035, 0.002);
}

}  // namespace
}  // namespace flowdisk
