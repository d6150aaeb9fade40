#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "simulation/open_bug.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

/// Runs the cluster and returns the units that each coordinator forwarded meanwhile.
std::vector<double> measure_forwarded_units(SimCluster& cluster, Duration duration) {
  const auto read_counters = [&] {
    std::vector<double> units;
    for (const CoordinatorNode* node : cluster.get_coordinators()) {
      units.push_back(node->is_running() ? node->get_role().get_forwarded_units() : 0);
    }
    return units;
  };
  std::vector<double> units = read_counters();
  cluster.run_for(duration);
  std::ranges::transform(read_counters(), units, units.begin(), std::minus());
  return units;
}

double sum_units(const std::vector<double>& units) {
  return std::reduce(units.begin(), units.end());
}

void redirect_hosts(SimCluster& cluster, size_t host_count) {
  for (size_t host = 1; host <= host_count; ++host) {
    cluster.cut_direct_paths(host);
  }
  cluster.record_failover("hosts lose their direct paths");
}

TEST(Redirection, ADiskWithOneRequestInFlightWaitsForOneTimeoutOnly) {
  SimCluster cluster({.server_count = 8});
  SimDisk& disk = cluster.add_disk();
  disk.start_workload({.rate = 100, .queue_depth = 1, .write_share = 0});
  cluster.run_for(1s);
  cluster.cut_direct_paths(0);
  EXPECT_LT(disk.measure_period(cluster.run_period(5s)).max_latency, 600ms);
}

/// One host without direct paths, whose disks use all servers at queue depth 16.
class CoordinatorFailback : public testing::TestWithParam<CrashKind> {
 protected:
  CoordinatorFailback() {
    cluster.add_disk({.reservation = 500}).start_workload({.rate = 400, .alignment = kSectorBytes});
    cluster.add_disk().start_workload({.rate = 400, .alignment = kSectorBytes});
    cluster.cut_direct_paths(0);
    cluster.record_failover("the host loses its direct paths");
    cluster.run_for(2s);
  }

  /// Returns each coordinator's share of the forwarded units of one second.
  std::vector<double> measure_shares() {
    std::vector<double> shares = measure_forwarded_units(cluster, 1s);
    std::ranges::transform(shares, shares.begin(),
                           [sum = sum_units(shares)](double units) { return units / sum; });
    return shares;
  }

  void expect_max_latency_below(check::Period period, Duration bound) {
    for (const auto& disk : cluster.get_disks()) {
      EXPECT_LT(disk->measure_period(period).max_latency, bound) << disk->get_name();
    }
  }

  SimCluster cluster{{.server_count = 6, .host_count = 1, .coordinator_count = 3}};
};

TEST_P(CoordinatorFailback, ARestartedCoordinatorGetsItsShareBackWithoutAStall) {
  cluster.get_coordinator(0).crash(GetParam());
  cluster.record_failover("a coordinator crashes");
  cluster.run_for(2s);
  expect_max_latency_below(cluster.run_period(10s), 30ms);
  cluster.get_coordinator(0).start();
  expect_max_latency_below(cluster.run_period(10s), 30ms);
  EXPECT_THAT(measure_shares(), testing::Each(testing::DoubleNear(1.0 / 3, 0.08)));
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

TEST_P(CoordinatorFailback, TrafficLeavesForwardingServersForAnyCoordinator) {
  cluster.get_network().heal_all();
  cluster.get_network().block_both_ways({"host-0", "server-0"});
  for (CoordinatorNode* coordinator : cluster.get_coordinators()) {
    coordinator->crash(GetParam());
  }
  cluster.record_failover("all coordinators crash");
  cluster.run_for(10s);
  cluster.get_coordinator(1).start();
  expect_max_latency_below(cluster.run_period(30s), 30ms);
  // A third of the 240 writes per second has a copy on server-0.
  EXPECT_GT(measure_forwarded_units(cluster, 2s)[1], 2 * 80 * 0.8);
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

TEST_F(CoordinatorFailback, ACoordinatorThatDropsRequestsGetsNoTrafficBack) {
  cluster.get_coordinator(0).frame_filter = drop_io_request;
  cluster.record_failover("a coordinator drops requests");
  cluster.run_for(3s);
  expect_max_latency_below(cluster.run_period(20s), 30ms);
}

INSTANTIATE_TEST_SUITE_P(Crashes, CoordinatorFailback,
                         testing::Values(CrashKind::kProcessExit, CrashKind::kPowerLoss));

/// Two hosts without direct paths, each with a paced reserved disk that has hot blocks.
class StarvedCoordinator : public testing::Test {
 protected:
  StarvedCoordinator() {
    for (size_t host = 0; host < 2; ++host) {
      cluster.add_disk({.host = host, .size_bytes = 8 * kMiB, .reservation = 1000})
          .get_history()
          .record.info.idle_latency_seconds = 0.001;
      cluster.cut_direct_paths(host);
    }
    cluster.run_for(3s);
    for (const auto& disk : cluster.get_disks()) {
      disk->start_workload(
          {.rate = 980, .queue_depth = 8, .write_share = 0.3, .zipf_exponent = 0.6});
    }
    cluster.run_for(2s);
  }

  /// The node runs for 40% of the time, like the slowest machines of docs/scale.md.
  void starve_node(const std::string& name) {
    cluster.get_simulation().set_cpu_options(
        name, {.speed = 1, .steal_fraction = 0.6, .steal_pause = {8ms, 40ms}});
  }

  double measure_share(size_t coordinator) {
    const std::vector<double> units = measure_forwarded_units(cluster, 1s);
    return units[coordinator] / sum_units(units);
  }

  /// Expects that the disks have no backlog in the next `duration`.
  void expect_low_latency(Duration duration) {
    const check::Period period = cluster.run_period(duration);
    for (const auto& disk : cluster.get_disks()) {
      EXPECT_LT(disk->measure_period(period).max_latency, 10ms) << disk->get_name();
    }
  }

  SimCluster cluster{{.server_count = 8, .host_count = 2, .coordinator_count = 4}};
};

TEST_F(StarvedCoordinator, LosesItsTrafficUntilItRecovers) {
  starve_node("coordinator-1");
  cluster.run_for(4s);
  expect_low_latency(5s);
  EXPECT_EQ(measure_share(1), 0);
  cluster.get_simulation().set_cpu_options("coordinator-1", {});
  cluster.run_for(26s);
  EXPECT_NEAR(measure_share(1), 0.25, 0.1);
}

TEST_F(StarvedCoordinator, IsLeftAlthoughTheNextChoiceIsDead) {
  cluster.get_coordinator(2).crash();
  cluster.run_for(1s);
  starve_node("coordinator-1");
  cluster.run_for(4s);
  expect_low_latency(2s);
}

TEST_F(StarvedCoordinator, CarriesTheTrafficWhenTheOthersAreDead) {
  starve_node("coordinator-1");
  cluster.run_for(4s);
  for (const size_t coordinator : {0, 2, 3}) {
    cluster.get_coordinator(coordinator).crash();
  }
  cluster.run_for(1s);
  EXPECT_EQ(measure_share(1), 1);
}

TEST_F(StarvedCoordinator, IsNotConfusedWithAStarvedServer) {
  starve_node("server-1");
  cluster.run_for(3s);
  EXPECT_THAT(measure_forwarded_units(cluster, 1s), testing::Each(testing::Gt(0)));
}

/// Starves three of 14 coordinators beneath paced disks with hot blocks. Returns the violations.
std::vector<std::string> run_with_starved_coordinators(double cpu_speed, double steal_fraction) {
  SimCluster cluster{{.server_count = 28, .host_count = 4, .coordinator_count = 14}};
  for (const CoordinatorNode* node : cluster.get_coordinators()) {
    cluster.get_network().get_link(node->get_name()).options.jitter = {1ms, 3ms};
    cluster.get_simulation().set_cpu_options(
        node->get_name(), {.speed = cpu_speed, .steal_fraction = 0.05, .steal_pause = {2ms, 10ms}});
  }
  for (size_t host = 0; host < 4; ++host) {
    cluster.add_disk({.host = host, .size_bytes = 8 * kMiB, .reservation = 2000})
        .get_history()
        .record.info.idle_latency_seconds = 0.0025;
    cluster.cut_direct_paths(host);
  }
  cluster.run_for(3s);
  for (const auto& disk : cluster.get_disks()) {
    disk->start_workload({.rate = 1960,
                          .queue_depth = 128,
                          .write_share = 0.3,
                          .alignment = 2 * kKiB,
                          .zipf_exponent = 0.6});
  }
  cluster.run_for(3s);
  for (const char* name : {"coordinator-1", "coordinator-4", "coordinator-9"}) {
    cluster.get_simulation().set_cpu_options(
        name, {.speed = cpu_speed, .steal_fraction = steal_fraction, .steal_pause = {8ms, 40ms}});
  }
  cluster.run_for(15s);
  return cluster.finish_and_list_violations();
}

TEST(SlowRedirection, MeetsEveryWindowBesideStarvedCoordinators) {
  EXPECT_THAT(run_with_starved_coordinators(0.05, 0.8), testing::IsEmpty());
}

TEST(SlowRedirection, DoesNotOverloadTheOtherCoordinatorsOneAfterAnother) {
  EXPECT_THAT(run_with_starved_coordinators(0.03, 0.5), testing::IsEmpty());
}

TEST(SlowRedirection, SpreadsOverCoordinatorsSurvivesTheBusiestAndFailsBack) {
  StormCluster cluster({.server_count = 8, .host_count = 40, .coordinator_count = 4}, 500);
  redirect_hosts(cluster, 4);
  cluster.run_for(2s);
  const std::vector<double> units = measure_forwarded_units(cluster, 4s);
  const auto busiest = std::ranges::max_element(units);
  const double ratio = *busiest / (sum_units(units) / 4);
  fmt::print("the busiest coordinator carries {:.3f} times the mean\n", ratio);
  EXPECT_LE(ratio, 1.25);

  cluster.get_coordinator(busiest - units.begin()).crash();
  cluster.record_failover("the busiest coordinator crashes");
  cluster.run_for(11s);
  cluster.get_network().heal_all();
  cluster.run_for(15s);
  EXPECT_EQ(sum_units(measure_forwarded_units(cluster, 1s)), 0);
  cluster.expect_promises_held(1s);
}

TEST(SlowRedirection, SurvivesTheLossOfAServerACoordinatorAndTheLeaderAtOnce) {
  std::vector<double> stall_seconds;
  for (const uint64_t seed : kOpenBugSeeds) {
    SCOPED_TRACE(seed);
    StormCluster cluster({.seed = seed,
                          .server_count = 6,
                          .host_count = 41,
                          .coordinator_count = 3,
                          .manager_count = 3},
                         700);
    redirect_hosts(cluster, 40);
    cluster.run_for(3s);
    cluster.get_server(0).crash(CrashKind::kPowerLoss);
    cluster.get_coordinator(0).crash(CrashKind::kPowerLoss);
    cluster.find_leader()->crash(CrashKind::kPowerLoss);
    cluster.record_failover("one machine with three roles loses power");
    cluster.run_for(18s);
    stall_seconds.push_back(cluster.expect_promises_held(10s));
  }
  expect_seeds_unless_open_bug("QOS-14", stall_seconds, testing::Lt(2.5), testing::Lt(4.5));
}

}  // namespace
}  // namespace flowdisk::sim
