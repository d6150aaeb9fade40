// Reservations hold, and the measured capacity is right, when the bottleneck moves.
#include "sim/qos/case_run.h"
#include "sim/qos/catalog.h"
#include "simulation/open_bug.h"
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

constexpr ByteRange kWorkingSet{0, 3 * kMiB};

TEST(SlowQosCapacity, ReadsAvoidADeviceThatSlowsDown) {
  QosPool pool;
  pool.add_reserved_disks({.load = 0.75, .workload = {.queue_depth = 32, .write_share = 0.1}});
  pool.add_storm_disks();
  pool.run_storm(2s);
  pool.get_server(1).get_role().set_model_speed(0.25);
  const check::Period period = pool.run_period(7s);
  EXPECT_NEAR(pool.get_measured_capacity(), 21'000, 400);
  pool.expect_promises(period, 0.95 * 21 / 24);
}

TEST(SlowQosCapacity, AdmissionOnAnIdlePoolCountsSlowWrites) {
  QosPool pool({.write_cost_factor = 4});
  const auto create_disk = [&](const std::string& name, int reservation) {
    return pool
        .call_api("POST", "/v1/disks",
                  {{"name", name}, {"size_bytes", kMiB}, {"reservation", reservation}})
        .status;
  };
  const auto get_capacity_iops = [&] {
    return pool.call_api("GET", "/v1/status").body.at("capacity_iops").get<double>();
  };
  // While the mix is unknown, half of the units count as writes: 24,000 / 2.5.
  EXPECT_EQ(create_disk("refused", 9000), 409);
  EXPECT_NEAR(get_capacity_iops(), 9600, 100);

  // With 30% writes, a request costs 0.7 + 0.3 x 2 x 4 reads.
  constexpr double kRequestCost = 3.1;
  pool.add_reserved_disks(
      {.load = 0.89 * 1.3 / kRequestCost, .workload = {.queue_depth = 32, .write_share = 0.3}});
  pool.expect_promises(pool.run_storm(), 0.88 * 1.3 / kRequestCost);
  pool.run_for(10s);
  EXPECT_NEAR(get_capacity_iops(), 24'000 / kRequestCost, 400);
}

TEST(SlowQosCapacity, SlowWritesOfBackupsLeaveTheReservationsOfReaders) {
  QosPool pool({.server_count = 4, .server_capacity = 2500, .write_cost_factor = 4});
  pool.add_reserved_disks({.load = 0.85,
                           .disk_count = 4,
                           .demand = 0,
                           .workload = {.queue_depth = 64, .write_share = 0}});
  for (int index = 0; index < 6; ++index) {
    pool.add_greedy_disk(
        {.queue_depth = 4, .write_share = 1, .sizes = {{64 * kKiB}}, .alignment = 64 * kKiB});
  }
  pool.expect_promises(pool.run_storm(12s), /*min_utilization=*/0.85);
}

/// The parameter is the bottleneck.
class SlowReportedCapacity : public testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(Bottlenecks, SlowReportedCapacity,
                         testing::Values("device", "server-cpu", "server-network", "host-cpu",
                                         "host-network", "coordinator"));

TEST_P(SlowReportedCapacity, IsWhatTheBottleneckDelivered) {
  const QosCase qos_case = list_cases().at(GetParam() + "/d16/r89/alive");
  const CaseResult result = run_case(qos_case, 1);
  EXPECT_NEAR(result.reported_capacity / result.delivered_units, 1, 0.15);
  // With 30% writes, of which some cross a stripe boundary, a unit costs about 1.43.
  const bool are_servers_saturated = GetParam().starts_with("server") || GetParam() == "device";
  const double pool_units = are_servers_saturated ? result.reported_capacity
                                                  : qos_case.server_count * qos_case.device_units;
  EXPECT_NEAR(result.planned_capacity * 1.43 / pool_units, 1, 0.15);
}

class SlowPlannedCapacity : public testing::Test {
 protected:
  double get_capacity_iops() {
    return cluster.call_api("GET", "/v1/status").body.at("capacity_iops");
  }

  void run_workload(SimDisk& disk, const WorkloadOptions& workload, Duration duration) {
    disk.start_workload(workload);
    cluster.run_for(duration);
    disk.stop_workloads();
  }

  void set_link_rates(double units_per_second) {
    for (const ServerNode* server : cluster.get_servers()) {
      cluster.get_network().get_link(server->get_name()).options.bytes_per_second =
          units_per_second * kUnitBytes;
    }
  }

  void set_cpu_speeds(double speed) {
    for (const ServerNode* server : cluster.get_servers()) {
      cluster.get_simulation().set_cpu_options(server->get_name(), {.speed = speed});
    }
  }

  void start_writers() {
    for (size_t index = 0; index < 6; ++index) {
      SimDisk& disk = cluster.add_disk({.host = index % 2});
      disk.get_client().disable_stamps();
      disk.start_workload({.queue_depth = 64, .write_share = 1, .sizes = {{64 * kKiB}}});
    }
  }

  static constexpr double kDeviceUnits = 4 * 10'000;

  SimCluster cluster{{.server = {.device_model = DeviceModelConfig{.units_per_second = 10'000}}}};
};

TEST_F(SlowPlannedCapacity, IsTheSameAfterAMinuteOfReadsAndARestartOfTheManager) {
  SimDisk& disk = cluster.add_disk({.reservation = 500});
  run_workload(disk, {.rate = 100, .write_share = 1}, 8s);
  const double capacity = get_capacity_iops();
  EXPECT_NEAR(capacity, kDeviceUnits / 2, 500);
  run_workload(disk, {.rate = 100, .write_share = 0}, 60s);
  EXPECT_EQ(get_capacity_iops(), capacity);
  cluster.get_manager(0).restart();
  cluster.run_for(5s);
  EXPECT_EQ(get_capacity_iops(), capacity);
}

TEST_F(SlowPlannedCapacity, CountsBothFragmentsOfAWriteThatCrossesAStripeBoundary) {
  SimDisk& disk = cluster.add_disk({.reservation = 500});
  const ByteRange range{cluster.get_map().stripe_bytes() - kUnitBytes / 2, kUnitBytes};
  run_workload(disk, {.rate = 100, .write_share = 1, .range = range}, 8s);
  EXPECT_NEAR(get_capacity_iops(), kDeviceUnits / 4, 250);
}

TEST_F(SlowPlannedCapacity, FindsALinkAtFortyPercentOfTheDevice) {
  set_link_rates(4000);
  start_writers();
  cluster.run_for(12s);
  expect_unless_open_bug("QOS-6", get_capacity_iops(),
                         testing::DoubleNear(4 * 4000, 0.15 * 4 * 4000));
}

TEST_F(SlowPlannedCapacity, KeepsANetworkLimitUntilItIsReset) {
  set_link_rates(2000);
  cluster.run_for(5s);
  start_writers();
  cluster.run_for(12s);
  EXPECT_NEAR(get_capacity_iops(), 4 * 2000, 0.15 * 4 * 2000);
  cluster.run_for(120s);
  cluster.stop_workloads();
  set_link_rates(100'000);
  cluster.get_manager(0).restart();
  cluster.get_server(0).restart();
  cluster.run_for(10s);
  EXPECT_NEAR(get_capacity_iops(), 4 * 2000, 0.15 * 4 * 2000);
  EXPECT_EQ(cluster.call_api("GET", "/v1/servers/server-0").body.at("bottleneck"), "network");
  EXPECT_EQ(cluster.call_api("POST", "/v1/capacity/reset").status, 200);
  cluster.get_manager(0).restart();
  cluster.run_for(5s);
  EXPECT_NEAR(get_capacity_iops(), kDeviceUnits, 1000);
}

TEST_F(SlowPlannedCapacity, ForgetsFifteenSecondsOfContentionForTheCpuOrTheNetwork) {
  cluster.run_for(6s);
  for (const bool is_cpu : {true, false}) {
    is_cpu ? set_cpu_speeds(0.02) : set_link_rates(2000);
    start_writers();
    cluster.run_for(15s);
    EXPECT_LT(get_capacity_iops(), kDeviceUnits / 2);
    EXPECT_EQ(cluster.call_api("GET", "/v1/servers/server-0").body.at("bottleneck"),
              is_cpu ? "cpu" : "network");
    is_cpu ? set_cpu_speeds(1) : set_link_rates(100'000);
    cluster.stop_workloads();
    cluster.run_for(15s);
    EXPECT_NEAR(get_capacity_iops(), kDeviceUnits, 1000);
  }
}

TEST_F(SlowPlannedCapacity, TakesNoThrottledRateOnAJitteryNetworkForALimit) {
  for (const auto& node : cluster.get_nodes()) {
    cluster.get_network().get_link(node->get_name()).options = {.bytes_per_second = 1e9,
                                                                .jitter = {0ns, 4ms}};
  }
  cluster.run_for(20s);
  cluster.add_disk({.reservation = 2000}).start_workload({.queue_depth = 16, .write_share = 0});
  start_writers();
  cluster.run_for(15s);
  EXPECT_NEAR(get_capacity_iops(), kDeviceUnits, 0.1 * kDeviceUnits);
}

TEST_F(SlowPlannedCapacity, IgnoresAShallowDiskAndPausesOfTheServers) {
  cluster.add_disk({.reservation = 5000}).start_workload({.queue_depth = 1, .write_share = 0});
  cluster.add_disk({.host = 1}).start_workload({.write_share = 0, .sizes = {{64 * kKiB}}});
  for (int index = 0; index < 4; ++index) {
    cluster.get_server(index).set_paused(true);
    cluster.run_for(400ms);
    cluster.get_server(index).set_paused(false);
    cluster.run_for(3s);
  }
  EXPECT_NEAR(get_capacity_iops(), kDeviceUnits, 1000);
}

class NewDeviceCapacity : public testing::Test {
 protected:
  void replace_device() {
    cluster.run_for(6s);
    server.crash();
    ASSERT_TRUE(cluster.wait_until([this] { return !cluster.get_map().servers(1).is_up(); }));
    ASSERT_TRUE(cluster.wait_until_replicated());
    server.device.wipe();
    server.start();
  }

  double get_planned_units() {
    return cluster.call_api("GET", "/v1/servers/server-1").body.at("planned_device_iops");
  }
  std::string get_problems() {
    return cluster.call_api("GET", "/v1/status").body.at("problems").dump();
  }

  static constexpr double kDeviceUnits = 10'000;

  SimCluster cluster{
      {.server = {.device_model = DeviceModelConfig{.units_per_second = kDeviceUnits}}}};
  ServerNode& server = cluster.get_server(1);
};

TEST_F(NewDeviceCapacity, ForgetsASlowStartAcrossARestartOfTheManager) {
  replace_device();
  server.get_role().set_model_speed(0.3);
  cluster.run_for(15s);
  ASSERT_NEAR(get_planned_units() / kDeviceUnits, 0.3, 0.03);
  cluster.get_manager(0).restart();
  cluster.run_for(5s);
  server.get_role().set_model_speed(1);
  cluster.run_for(15s);
  EXPECT_NEAR(get_planned_units() / kDeviceUnits, 1, 0.05);
  EXPECT_EQ(get_problems(), "[]");
}

TEST_F(NewDeviceCapacity, IsAProblemWhileItIsFarBelowTheOthers) {
  replace_device();
  server.get_role().set_model_speed(0.2);
  for (const Duration duration : {15s, 120s}) {
    cluster.run_for(duration);
    EXPECT_NEAR(get_planned_units() / kDeviceUnits, 0.2, 0.02);
    EXPECT_THAT(get_problems(), testing::ContainsRegex("server-1: its planned capacity is "
                                                       "[0-9]+ units/s, and the servers' median"));
  }
}

TEST(SlowQosCapacity, CoordinatorsAreTheBottleneck) {
  QosPool pool({.network = {.bytes_per_second = 6000 * kUnitBytes}});
  pool.add_reserved_disks({.load = 0.35, .workload = {.queue_depth = 32, .range = kWorkingSet}});
  for (int index = 0; index < 24; ++index) {
    pool.add_greedy_disk({.queue_depth = 4, .sizes = {{256 * kKiB}}, .range = kWorkingSet});
  }
  pool.prefill_disks(kWorkingSet);
  pool.start_reserved_disks();
  for (size_t host = 0; host < pool.get_hosts().size(); ++host) {
    pool.cut_direct_paths(host);
  }
  pool.record_failover("every host loses its direct paths");
  pool.run_for(9s);
  pool.expect_promises(pool.run_storm(), 0.42);
}

TEST(SlowQosCapacity, HostNetworkIsTheBottleneck) {
  QosPool pool({.host_count = 1, .network = {.bytes_per_second = 10'000 * kUnitBytes}});
  pool.add_reserved_disks({.load = 0.3, .disk_count = 3});
  for (int index = 0; index < 8; ++index) {
    pool.add_greedy_disk({.queue_depth = 4, .write_share = 1, .sizes = {{kMiB}}});
  }
  // The link and the reserved reads together allow a utilization of 0.578.
  pool.expect_promises(pool.run_storm(), 0.53);
}

TEST(SlowQosCapacity, CompactionOfANearlyFullPool) {
  QosPool pool({.device_bytes = 128 * kMiB, .has_rebuild_reserve = false});
  pool.add_reserved_disks({.load = 0.5, .size_bytes = 12 * kMiB});
  for (int index = 0; index < 6; ++index) {
    pool.add_greedy_disk({.queue_depth = 32,
                          .write_share = 1,
                          .sizes = {{512}, {6 * kKiB}},
                          .range = {0, 12 * kMiB},
                          .alignment = 512});
  }
  pool.run_storm(10s);
  pool.expect_promises(pool.run_period(6s), 0.6);
}

}  // namespace
}  // namespace flowdisk::sim
