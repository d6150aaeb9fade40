// Reservations hold, and the measured capacity is right, when the bottleneck is outside the
// devices.
#include "simulation/open_bug.h"
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

constexpr ByteRange kWorkingSet{0, 3 * kMiB};
constexpr DurationRange kNetworkLatency{500us, 900us};

void add_backup_disks(QosPool& pool, int disk_count, double write_share,
                      ByteRange range = kWorkingSet) {
  for (int index = 0; index < disk_count; ++index) {
    pool.add_greedy_disk(
        {.queue_depth = 4, .write_share = write_share, .sizes = {{256 * kKiB}}, .range = range});
  }
}

/// Returns after the failover exemption has ended.
void redirect_hosts(QosPool& pool, size_t host_count) {
  for (size_t host = 0; host < host_count; ++host) {
    pool.cut_direct_paths(host);
  }
  pool.record_failover("hosts lose their direct paths");
  pool.run_for(10s);
}

double get_coordinator_capacity(QosPool& pool) {
  return pool.call_api("GET", "/v1/coordinators").body.at("items").at(0).at("capacity_device_iops");
}

std::vector<std::string> list_unmet_causes(QosPool& pool) {
  std::vector<std::string> causes;
  const ApiResult flows = pool.call_api("GET", "/v1/flows");
  for (const nlohmann::json& flow : flows.body.at("items")) {
    if (flow.at("status") == "unmet") {
      causes.push_back(flow.at("reason"));
    }
  }
  return causes;
}

TEST(SlowQosNetwork, ServerNetworkIsTheBottleneck) {
  QosPool pool({.server_capacity = 12'000,
                .host_count = 24,
                .network = {.latency = kNetworkLatency, .bytes_per_second = 4000 * kUnitBytes}});
  pool.add_reserved_disks(
      {.load = 0.85 / 3, .workload = {.queue_depth = 32, .write_share = 0, .range = kWorkingSet}});
  add_backup_disks(pool, 48, 0);
  pool.prefill_disks(kWorkingSet);
  pool.run_for(7s);
  const check::Period period = pool.run_storm(14s);
  EXPECT_NEAR(pool.get_measured_capacity(), 24'000, 0.06 * 24'000);
  pool.expect_promises(period, 0.95 / 3);
}

TEST(SlowQosNetwork, FourHundredHostsStartAStormAtOnce) {
  constexpr ByteRange kRange{0, kMiB};
  QosPool pool({.server_count = 16,
                .server_capacity = 39'000,
                .host_count = 400,
                .network = {.latency = kNetworkLatency}});
  pool.add_reserved_disks({.load = 0.85 / 3,
                           .disk_count = 24,
                           .workload = {.queue_depth = 32,
                                        .write_share = 0.3,
                                        .sizes = {{32 * kKiB}},
                                        .range = kRange,
                                        .alignment = 32 * kKiB}});
  add_backup_disks(pool, 400, 0.5, kRange);
  pool.prefill_disks(kRange);
  for (const ServerNode* server : pool.get_servers()) {
    pool.get_network().set_machine_conditions(server->config.name,
                                              {.bytes_per_second = 13'000 * kUnitBytes});
  }
  pool.run_for(3s);
  pool.expect_promises(pool.run_storm(2s), 0.9 / 3);
}

class SlowQosCoordinator : public testing::Test {
 protected:
  static constexpr uint64_t kCapacity = 6000;

  /// `load` is the reserved fraction of the coordinator's capacity.
  void add_disks(double load) {
    pool.add_reserved_disks(
        {.load = load / 4, .disk_count = 3, .workload = {.queue_depth = 32, .range = kWorkingSet}});
    // Hosts 0 to 2 are redirected, with 1, 2 and 9 greedy disks. The others keep their paths.
    for (const size_t host : {0, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2}) {
      pool.add_greedy_disk({.queue_depth = 4, .sizes = {{256 * kKiB}}, .range = kWorkingSet}, {},
                           host);
    }
    pool.prefill_disks(kWorkingSet);
    for (const size_t host : {3, 4, 5}) {
      pool.add_disk({.host = host}).start_workload({.rate = 1000, .write_share = 0});
    }
    // Each forwarded byte is received and sent.
    pool.get_network().set_machine_conditions("coordinator-0",
                                              {.bytes_per_second = 2 * kCapacity * kUnitBytes});
    redirect_hosts(pool, 3);
  }

  QosPool pool{{.coordinator_count = 1}};
};

TEST_F(SlowQosCoordinator, IsMeasuredAndSharedAndKeepsReservations) {
  add_disks(0.7);
  pool.run_storm(4s);
  const check::Period period = pool.run_period(10s);
  EXPECT_NEAR(get_coordinator_capacity(pool), kCapacity, 0.06 * kCapacity);
  EXPECT_THAT(
      pool.call_api("GET", "/metrics").body.get<std::string>(),
      testing::ContainsRegex("coordinator_capacity_device_iops.*coordinator-0\"} [56][0-9]{3}"));
  const double fair_share = 0.3 * kCapacity / 12;
  for (SimDisk* disk : pool.greedy_disks) {
    EXPECT_NEAR(disk->measure_period(period).device_units_per_second, fair_share, 0.3 * fair_share);
  }
  pool.expect_promises(period, (0.93 * kCapacity + 3000) / 24'000);
}

TEST_F(SlowQosCoordinator, KeepsReservationsOf85Percent) {
  add_disks(0.85);
  pool.expect_promises(pool.run_storm(14s), (0.93 * kCapacity + 3000) / 24'000);
}

TEST(SlowQosNetwork, ManyHostsShareOneCoordinatorWithoutAManager) {
  QosPool pool({.manager_mode = ManagerMode::kDead,
                .server_capacity = 40'000,
                .host_count = 24,
                .coordinator_count = 1});
  pool.add_reserved_disks(
      {.load = 0.76 / 24, .disk_count = 3, .workload = {.queue_depth = 32, .range = kWorkingSet}});
  add_backup_disks(pool, 24, 0.3);
  pool.prefill_disks(kWorkingSet);
  pool.get_network().set_machine_conditions("coordinator-0",
                                            {.bytes_per_second = 20'000 * kUnitBytes});
  redirect_hosts(pool, 24);
  pool.expect_promises(pool.run_storm(14s), 0.93 / 24);
}

TEST_F(SlowQosCoordinator, IsTheReportedCauseWhenReservationsExceedIt) {
  add_disks(1.5);
  pool.run_storm();
  EXPECT_NEAR(get_coordinator_capacity(pool), kCapacity, 0.06 * kCapacity);
  EXPECT_THAT(list_unmet_causes(pool), testing::AllOf(testing::Not(testing::IsEmpty()),
                                                      testing::Each("coordinator_capacity")));
}

TEST_F(SlowQosCoordinator, IsNotMeasuredByTheBottleneckOfOtherMachines) {
  add_disks(0.2);
  for (const ServerNode* server : pool.get_servers()) {
    pool.get_network().set_machine_conditions(server->config.name,
                                              {.bytes_per_second = 500 * kUnitBytes});
  }
  pool.run_storm(4s);
  EXPECT_EQ(get_coordinator_capacity(pool), 0);
}

/// One of eight servers has a slow network stack, as under CPU steal, and a healthy device.
class SlowQosSlowMachine : public testing::Test {
 protected:
  void add_disks(double load) {
    pool.add_reserved_disks(
        {.load = load,
         .disk_count = 8,
         .workload = {.queue_depth = 32, .write_share = 0.3, .range = kWorkingSet}});
    add_backup_disks(pool, 24, 0.3);
    pool.prefill_disks(kWorkingSet);
  }

  void slow_down_machine(MachineConditions conditions) {
    pool.get_network().set_machine_conditions("server-1", conditions);
  }

  QosPool pool{{.server_count = 8, .host_count = 16, .network = {.latency = kNetworkLatency}}};
};

TEST_F(SlowQosSlowMachine, WithALongRoundTripAndHalfOfTheThroughputKeepsReservations) {
  add_disks(0.8);
  slow_down_machine({.latency = {12ms, 20ms}, .bytes_per_second = 2000 * kUnitBytes});
  pool.expect_promises(pool.run_storm(), 0.85);
  EXPECT_TRUE(pool.get_map().servers(1).is_up());
}

TEST_F(SlowQosSlowMachine, ThatLosesHalfOfItsThroughputInAStormKeepsReservations) {
  add_disks(0.8);
  pool.run_storm(2s);
  slow_down_machine({.bytes_per_second = 2000 * kUnitBytes});
  const QosResult result = pool.measure_result(pool.run_period(6s));
  EXPECT_GT(result.window_count, 0);
  EXPECT_GE(result.utilization, 0.95 * 30 / 32);
  const std::vector<std::string> violations = pool.finish_and_list_violations();
  EXPECT_THAT(violations, testing::Each(testing::HasSubstr("windows miss the reservation")));
  EXPECT_LE(result.missed_count, result.window_count / 20);
  EXPECT_GE(result.lowest_ratio, 0.95);
  expect_unless_open_bug("QOS-18", violations, testing::IsEmpty());
}

TEST_F(SlowQosSlowMachine, ThatOnlyPausedRejoinsSoon) {
  add_disks(0.8);
  pool.run_storm(1s);
  pool.get_server(1).set_paused(true);
  pool.run_for(3s);
  pool.get_server(1).set_paused(false);
  EXPECT_FALSE(pool.get_map().servers(1).is_up());
  EXPECT_TRUE(pool.wait_until([&] { return pool.get_map().servers(1).is_up(); }, 10s));
}

/// The parameter is the machine's units per second. The reserved writes need 1,300.
class SlowQosTooSlowMachine : public SlowQosSlowMachine,
                              public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Rates, SlowQosTooSlowMachine, testing::Values(600, 1000));

TEST_P(SlowQosTooSlowMachine, IsReportedAndEvicted) {
  add_disks(0.7);
  pool.run_storm(2s);
  slow_down_machine({.bytes_per_second = GetParam() * kUnitBytes});
  pool.record_failover("a machine slows down");
  pool.run_for(2s);
  EXPECT_THAT(list_unmet_causes(pool),
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each("server_network")));
  pool.run_for(8s);
  const check::Period period = pool.run_period(7s);
  EXPECT_FALSE(pool.get_map().servers(1).is_up());
  EXPECT_EQ(pool.get_map().servers(1).eviction_count(), 1);
  pool.expect_promises(period, 0.95 * 7 / 8);
  slow_down_machine({});
  EXPECT_TRUE(pool.wait_until([&] { return pool.get_map().servers(1).is_up(); }, 40s));
}

}  // namespace
}  // namespace flowdisk::sim
