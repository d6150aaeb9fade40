#include "server/health/speed_comparison.h"

#include <gmock/gmock.h>

namespace flowdisk {
namespace {

pb::Throughput make_throughput(double units, double requests, double written_units) {
  pb::Throughput throughput;
  throughput.set_units(units);
  throughput.set_requests(requests);
  throughput.set_written_units(written_units);
  throughput.set_transferred_units(units);
  return throughput;
}

/// Starts with a server that equals its peers, which have proved 20,000 units/s.
class SpeedComparison : public testing::Test {
 protected:
  SpeedComparison() {
    peers.set_network_seconds(0.005);
    peers.set_device_seconds(0.001);
    peers.set_device_capacity(75'000);
    *peers.mutable_proved() = make_throughput(20'000, 20'000, 9000);
    set_current_rates(4000, 4000, 2000);
  }

  void set_current_rates(double units, double requests, double written_units) {
    *peers.mutable_current() = make_throughput(units, requests, written_units);
    own = peers;
  }

  std::string get_reason() const {
    return diagnose_slowness(own, peers, peak_capacity).value_or(Slowness{}).reason;
  }

  pb::SpeedReport own;
  pb::SpeedReport peers;
  double peak_capacity = 75'000;
};

TEST_F(SpeedComparison, ALateServerWithAFifthOfTheThroughputIsTooSlow) {
  own.set_network_seconds(0.09);
  EXPECT_EQ(get_reason(), "");
  own.set_network_seconds(0.3);
  EXPECT_EQ(get_reason(), "its network is too slow: 4000 units/s, expected 20000");
  own.set_device_wait_seconds(0.5);
  EXPECT_EQ(get_reason(), "its device is too slow: 4000 units/s, expected 20000");
}

TEST_F(SpeedComparison, NoServerIsTooSlowWhileItsPeersAreLateOrHaveSlowedDown) {
  own.set_network_seconds(1);
  peers.set_network_seconds(0.11);
  EXPECT_EQ(get_reason(), "");
  peers.set_network_seconds(0.005);
  peers.set_device_capacity(5000);
  EXPECT_EQ(get_reason(), "");
}

TEST_F(SpeedComparison, AHotServerIsNotTooSlow) {
  set_current_rates(1000, 1000, 500);
  own.set_network_seconds(1);
  *own.mutable_current() = make_throughput(4000, 4000, 3500);
  EXPECT_EQ(get_reason(), "");
}

TEST_F(SpeedComparison, AMoreExpensiveWorkloadIsNoSlowdown) {
  *peers.mutable_proved() = make_throughput(60'000, 19'000, 60'000);
  set_current_rates(11'000, 11'000, 5000);
  own.set_network_seconds(1);
  EXPECT_EQ(get_reason(), "") << "smaller requests";

  *peers.mutable_proved() = make_throughput(20'000, 20'000, 5000);
  set_current_rates(4000, 4000, 4000);
  own.set_network_seconds(1);
  EXPECT_EQ(get_reason(), "") << "more writes";
}

TEST_F(SpeedComparison, ReadsOfUnwrittenSectorsProveNothingAboutALink) {
  set_current_rates(20'000, 20'000, 2000);
  *own.mutable_current() = make_throughput(4000, 4000, 2000);
  own.set_network_seconds(1);
  peers.mutable_current()->set_transferred_units(4000);
  peers.mutable_proved()->set_transferred_units(5000);
  EXPECT_EQ(get_reason(), "");
}

TEST_F(SpeedComparison, TheSlowestOfSaturatedMachinesIsTooSlowOnlyBelowHalfOfTheThroughput) {
  set_current_rates(19'000, 19'000, 7000);
  own.set_network_seconds(0.4);
  own.set_late_time_share(0.95);
  *own.mutable_current() = make_throughput(0.62 * 19'000, 0.62 * 19'000, 7000);
  EXPECT_EQ(get_reason(), "");
  *own.mutable_current() = make_throughput(0.4 * 19'000, 0.4 * 19'000, 7000);
  EXPECT_EQ(get_reason(), "its CPU is too slow: 7600 units/s, expected 20000");
}

TEST_F(SpeedComparison, AProcessIsStarvedIfItRunsForUnderThirtyPercentOfTheTime) {
  own.set_late_time_share(0.6);
  EXPECT_EQ(get_reason(), "");
  own.set_late_time_share(0.75);
  EXPECT_THAT(get_reason(), testing::HasSubstr("its CPU"));
  peers.set_late_time_share(0.5);
  EXPECT_EQ(get_reason(), "");
}

TEST_F(SpeedComparison, ALateProcessWithoutCpuTimeIsStarvedAtAnyThroughput) {
  *own.mutable_current() = make_throughput(19'000, 19'000, 9000);
  EXPECT_FALSE(diagnose_starvation(own, peers, 0.1)) << "idle";
  own.set_late_time_share(0.88);
  EXPECT_TRUE(diagnose_starvation(own, peers, 0.1));
  EXPECT_FALSE(diagnose_starvation(own, peers, 0.62)) << "saturated";
  peers.set_late_time_share(0.6);
  EXPECT_FALSE(diagnose_starvation(own, peers, 0.1)) << "all are starved";
}

TEST_F(SpeedComparison, ADeviceIsJudgedByItsCapacityOnlyIfItsProbesAgree) {
  own.set_device_capacity(7500);
  EXPECT_EQ(get_reason(), "");
  own.set_device_seconds(0.01);
  EXPECT_EQ(get_reason(), "its device is too slow: 7500 units/s, expected 75000");
  own.set_timer_delay_seconds(0.005);
  EXPECT_EQ(get_reason(), "") << "a busy event loop";
}

TEST_F(SpeedComparison, ASaturatedEventLoopIsNoSlowDevice) {
  own.set_device_seconds(1);
  own.set_device_capacity(6000);
  EXPECT_TRUE(diagnose_slowness(own, peers, peak_capacity).value_or(Slowness{}).is_device);
  own.set_timer_delay_seconds(0.2);
  own.set_late_time_share(0.98);
  EXPECT_EQ(get_reason(), "its CPU is too slow: 6000 units/s, expected 75000");
  EXPECT_FALSE(diagnose_slowness(own, peers, peak_capacity).value_or(Slowness{}).is_device);
}

// The figures are those of a virtual machine that lost half of its time to the hypervisor.
TEST_F(SpeedComparison, StolenTimeNamesTheCpuAndLeavesAPartOfTheSpeed) {
  set_current_rates(10'000, 9300, 4200);
  *peers.mutable_proved() = make_throughput(12'000, 12'000, 7000);
  *own.mutable_current() = make_throughput(4500, 4400, 3600);
  own.set_device_seconds(0.62);
  own.set_late_time_share(0.45);
  own.set_timer_delay_seconds(0.005);
  const Slowness slowness = diagnose_slowness(own, peers, peak_capacity).value_or(Slowness{});
  EXPECT_EQ(slowness.reason, "its CPU is too slow: 4500 units/s, expected 12000");
  EXPECT_DOUBLE_EQ(slowness.relative_speed, 0.375);
}

TEST_F(SpeedComparison, ASaturatedLoopsDeviceHasAtLeastTheCapacityOfItsThroughput) {
  peers.set_late_time_share(0.9);
  own = peers;
  own.set_device_capacity(11'000);
  own.set_device_seconds(0.01);
  EXPECT_EQ(get_reason(), "its device is too slow: 11000 units/s, expected 75000");
  set_current_rates(22'000, 4000, 2000);
  own.set_device_capacity(11'000);
  own.set_device_seconds(0.01);
  EXPECT_EQ(get_reason(), "");
}

TEST_F(SpeedComparison, ACpuIsSaturatedOnlyIfALateEventLoopRunsForMostOfTheTime) {
  EXPECT_FALSE(is_cpu_saturated(own, peers, 1));
  own.set_late_time_share(0.95);
  EXPECT_TRUE(is_cpu_saturated(own, peers, 1));
  EXPECT_FALSE(is_cpu_saturated(own, peers, 0.3));
}

TEST_F(SpeedComparison, AProcessWithoutCpuTimeIsStarvedIfItIsLateForOverHalfOfTheTime) {
  own.set_late_time_share(0.45);
  EXPECT_FALSE(diagnose_starvation(own, peers, 0.1));
  own.set_late_time_share(0.55);
  EXPECT_TRUE(diagnose_starvation(own, peers, 0.1));
}

TEST_F(SpeedComparison, ADeviceBelow85PercentOfItsCapacityIsTooSlowOnlyWhileItIsTheBottleneck) {
  set_current_rates(19'000, 19'000, 9000);
  *own.mutable_current() = make_throughput(12'000, 12'000, 9000);
  own.set_device_seconds(0.002);
  own.set_timer_delay_seconds(0.001);
  own.set_device_capacity(35'000);
  EXPECT_EQ(get_reason(), "");
  own.set_device_wait_seconds(0.12);
  EXPECT_EQ(get_reason(), "its device is too slow: 35000 units/s, expected 75000");
  own.set_device_capacity(63'000);
  EXPECT_EQ(get_reason(), "its device is too slow: 63000 units/s, expected 75000");
  own.set_device_capacity(64'000);
  EXPECT_EQ(get_reason(), "");
  own.set_device_capacity(35'000);
  *peers.mutable_current() = own.current();
  EXPECT_EQ(get_reason(), "") << "a workload that is expensive on every device";
}

TEST_F(SpeedComparison, ADeviceThatWasAlwaysSlowStaysUnlessItHasAThirtiethOfTheCapacity) {
  own.set_device_seconds(0.01);
  own.set_device_capacity(peak_capacity = 7500);
  EXPECT_EQ(get_reason(), "");
  own.set_device_capacity(peak_capacity = 2000);
  EXPECT_EQ(get_reason(), "its device is too slow: 2000 units/s, expected 15000");
}

TEST_F(SpeedComparison, ADeviceHasRecoveredAt85PercentOfItsCapacity) {
  own.set_device_capacity(63'000);
  EXPECT_TRUE(is_still_slow(own, peers, peak_capacity));
  own.set_device_capacity(64'000);
  EXPECT_FALSE(is_still_slow(own, peers, peak_capacity));
}

TEST_F(SpeedComparison, TheMedianIgnoresOneUnusualPeer) {
  own.set_network_seconds(9);
  *own.mutable_proved() = make_throughput(1e6, 1e6, 1e6);
  const std::array<const pb::SpeedReport*, 3> reports{&peers, &own, &peers};
  EXPECT_EQ(compute_median_speed(reports).DebugString(), peers.DebugString());
}

}  // namespace
}  // namespace flowdisk
