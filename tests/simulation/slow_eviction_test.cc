// A server that is much too slow is evicted, and no other server is.
#include <gmock/gmock.h>

#include "protocol/peer.pb.h"
#include "simulation/open_bug.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr ServerId kSlowServer = 1;

/// A server that stays slow is then rebuilt before the tests compare two copies of each group.
ClusterOptions limit_leave_timeout(ClusterOptions options) {
  options.server.leave_timeout = std::min<Duration>(options.server.leave_timeout, 60s);
  return options;
}

class EvictionTest : public testing::Test {
 protected:
  /// By default, four servers of 2,000 units/s with 24 groups each.
  explicit EvictionTest(ClusterOptions options = {})
      : cluster(limit_leave_timeout(std::move(options))) {
    cluster.on_map_change = [this](const pb::ClusterMap& previous) {
      unavailable_count += summarize_groups(cluster.get_map()).unavailable_count;
      for (int server = 0; server < previous.servers_size(); ++server) {
        if (previous.servers(server).is_up() && !cluster.get_map().servers(server).is_up()) {
          evicted_servers.push_back(server);
          degraded_count = summarize_groups(previous).degraded_count;
        }
      }
    };
  }

  SimDisk& start_writer(uint64_t reservation, ByteRange range = {}) {
    SimDisk& disk = cluster.add_disk({.host = cluster.get_disks().size() % 2,
                                      .size_bytes = 3 * kMiB,
                                      .reservation = reservation});
    disk.start_workload({.rate = static_cast<double>(reservation),
                         .write_share = 1,
                         .sizes = {{3 * kSectorBytes}},
                         .range = range,
                         .alignment = kSectorBytes});
    return disk;
  }

  void set_device_speed(double speed, ServerId server = kSlowServer) {
    cluster.get_server(server).get_role().set_model_speed(speed);
    cluster.record_failover("a device changes its speed");
  }

  void set_network_speed(uint64_t units_per_second) {
    cluster.get_network().set_machine_conditions(
        "server-1", {.bytes_per_second = units_per_second * kUnitBytes});
    cluster.record_failover("a network changes its speed");
  }

  void drop_large_packets(std::optional<uint32_t> path = {}) {
    cluster.get_network().block_both_ways(
        {.source = "server-1", .path = path, .min_packet_bytes = 1501});
    cluster.record_failover("server-1 drops large packets");
  }

  void throttle_process(Duration duration, Duration pause_time, Duration run_time) {
    for (Duration time{}; time < duration; time += pause_time + run_time) {
      pause_node(cluster, cluster.get_server(kSlowServer), pause_time);
      cluster.run_for(run_time);
    }
  }

  bool is_up(ServerId server = kSlowServer) { return cluster.get_map().servers(server).is_up(); }
  bool wait_until_evicted(Duration timeout) {
    return cluster.wait_until([this] { return !is_up(); }, timeout);
  }
  bool wait_until_up(Duration timeout) {
    return cluster.wait_until([this] { return is_up(); }, timeout);
  }
  std::string get_problem(ServerId server = kSlowServer) {
    return cluster.call_api("GET", fmt::format("/v1/servers/server-{}", server))
        .body.at("problem")
        .dump();
  }

  /// Expects one eviction, whose reason status and an event give.
  void expect_eviction(const std::string& reason) {
    EXPECT_THAT(evicted_servers, ElementsAre(kSlowServer));
    EXPECT_THAT(get_problem(), HasSubstr(reason));
    EXPECT_THAT(cluster.call_api("GET", "/v1/status").body.at("problems").dump(),
                testing::AllOf(HasSubstr("server-1"), HasSubstr(reason)));
    EXPECT_THAT(cluster.call_api("GET", "/v1/events?type=server_down").body.dump(),
                HasSubstr("server-1 is down: " + reason));
  }

  void expect_promises() {
    EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
    EXPECT_EQ(unavailable_count, 0);
    expect_intact_copies(cluster);
  }

  SimCluster cluster;
  std::vector<ServerId> evicted_servers;
  /// Just before the latest eviction.
  uint32_t degraded_count = 0;
  uint32_t unavailable_count = 0;
};

TEST_F(EvictionTest, ADeviceAtOnePercentLeavesAPoolWithoutReservations) {
  SimDisk& disk = cluster.add_disk({.size_bytes = 3 * kMiB, .limit = 600});
  disk.start_workload({.queue_depth = 16});
  cluster.run_for(2s);
  set_device_speed(0.01);
  EXPECT_TRUE(wait_until_evicted(4s));
  cluster.run_for(2s);
  EXPECT_GT(disk.measure_period(cluster.run_period(20s)).request_count, 0.95 * 600 * 20);
  expect_eviction("its device is too slow");
  set_device_speed(1);
  EXPECT_TRUE(wait_until_up(15s));
  expect_promises();
}

TEST_F(EvictionTest, ADeviceAtAQuarterLeavesOnlyWhenReservedWritesExceedIt) {
  cluster.add_disk().start_workload({.queue_depth = 32, .sizes = {{kSectorBytes}}});
  start_writer(400);
  set_device_speed(0.25);
  cluster.run_for(10s);
  EXPECT_THAT(evicted_servers, IsEmpty());

  for (int index = 0; index < 8; ++index) {
    start_writer(150);
  }
  cluster.record_failover("the demand exceeds the slow server's capacity");
  EXPECT_TRUE(wait_until_evicted(6s));
  cluster.run_for(15s);
  expect_eviction("its device is too slow");
  expect_promises();
}

TEST_F(EvictionTest, EndsWhenTheDeviceRecoversAndNotWhenTheDemandFalls) {
  SimDisk& disk = start_writer(1600);
  cluster.get_manager(0).crash();
  cluster.run_for(2s);
  set_device_speed(0.2);
  ASSERT_TRUE(wait_until_evicted(6s));
  cluster.run_for(10s);
  disk.stop_workloads();
  EXPECT_FALSE(wait_until_up(200s));

  set_device_speed(1);
  EXPECT_TRUE(wait_until_up(15s));
  expect_promises();
  EXPECT_THAT(evicted_servers, ElementsAre(kSlowServer));
  EXPECT_EQ(count_memberships(cluster.get_map(), kSlowServer), 24);
}

TEST_F(EvictionTest, AServerWithThrottledWritesStaysOutUntilTheyEnd) {
  cluster.add_disk({.reservation = 1000})
      .start_workload({.rate = 1000, .queue_depth = 128, .write_share = 1});
  cluster.run_for(1s);
  cluster.get_server(kSlowServer).device.throttle_writes(2 * kMiB, 2s);
  cluster.record_failover("server-1 throttles its writes");
  EXPECT_TRUE(wait_until_evicted(10s));
  EXPECT_FALSE(wait_until_up(40s));
  expect_eviction("its device is too slow");
  cluster.get_server(kSlowServer).device.throttle_writes(0);
  EXPECT_TRUE(wait_until_up(20s));
  expect_promises();
}

TEST_F(EvictionTest, PreventsStallsOfLargeWritesWithoutAnyReservation) {
  for (size_t index = 0; index < 8; ++index) {
    cluster.add_disk({.host = index % 2, .size_bytes = 3 * kMiB})
        .start_workload({.queue_depth = 2, .write_share = 1, .sizes = {{kMiB}}});
  }
  cluster.run_for(2s);
  set_device_speed(0.03);
  cluster.run_for(25s);
  expect_eviction("its device is too slow");
  expect_promises();
}

class StarvedProcess : public EvictionTest,
                       public testing::WithParamInterface<std::pair<Duration, Duration>> {};
INSTANTIATE_TEST_SUITE_P(, StarvedProcess,
                         testing::Values(std::pair(85ms, 5ms), std::pair(300ms, 100us),
                                         std::pair(800ms, 50ms)));

TEST_P(StarvedProcess, IsEvictedUntilItRunsAgain) {
  const auto [pause_time, run_time] = GetParam();
  start_writer(1000);
  cluster.run_for(2s);
  cluster.record_failover("server-1 is throttled");
  throttle_process(7s, pause_time, run_time);
  EXPECT_FALSE(is_up());
  throttle_process(20s, pause_time, run_time);
  expect_eviction("its CPU is too slow");
  EXPECT_TRUE(wait_until_up(10s));
  expect_promises();
}

TEST_F(EvictionTest, AProcessThatIsFrozenForTwoThirdsOfTheTimeIsEvicted) {
  SimDisk& disk = cluster.add_disk({.size_bytes = 3 * kMiB, .reservation = 1000, .limit = 1200});
  disk.start_workload({.queue_depth = 16, .write_share = 0.5});
  cluster.run_for(2s);
  cluster.record_failover("server-1 is throttled");
  throttle_process(7s, 800ms, 400ms);
  EXPECT_FALSE(is_up());
  throttle_process(40s, 800ms, 400ms);
  expect_eviction("its CPU is too slow");
  EXPECT_TRUE(wait_until_up(10s));
  expect_promises();
}

class FastDevices : public EvictionTest {
 protected:
  FastDevices()
      : EvictionTest({.server_count = 5,
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 75'000}},
                      .network = {.latency = {400us, 600us}}}) {}
};

// Deep queues let the process complete its whole load in its short turns.
TEST_F(FastDevices, AStarvedProcessThatKeepsUpIsEvictedAfterAnotherServersRebuild) {
  SimDisk& disk = cluster.add_disk({.size_bytes = 3 * kMiB, .reservation = 2000});
  disk.start_workload(
      {.rate = 2000, .queue_depth = 256, .write_share = 1, .sizes = {{kSectorBytes}}});
  cluster.run_for(2s);
  throttle_process(1s, 85ms, 5ms);
  cluster.get_server(0).crash();
  throttle_process(8s, 85ms, 5ms);
  EXPECT_THAT(evicted_servers, ElementsAre(0, kSlowServer));
  EXPECT_EQ(degraded_count, 0);
}

TEST_F(EvictionTest, ASlowNetworkIsTriedLessAndLessOftenAndReturnsWhenItRecovers) {
  for (int index = 0; index < 4; ++index) {
    start_writer(300);
  }
  cluster.run_for(2s);
  set_network_speed(40);
  ASSERT_TRUE(wait_until_evicted(6s));
  EXPECT_FALSE(wait_until_up(30s));
  expect_eviction("its network is too slow");
  ASSERT_TRUE(wait_until_up(15s));
  cluster.record_failover("server-1 returns for a trial");
  ASSERT_TRUE(wait_until_evicted(6s));
  EXPECT_FALSE(wait_until_up(60s));
  set_network_speed(0);
  EXPECT_TRUE(wait_until_up(10s));
  expect_promises();
}

TEST_F(EvictionTest, AServerThatDropsLargePacketsOnBothPathsIsOutUntilThatEnds) {
  cluster.add_disk({.reservation = 300}).start_workload({.rate = 300});
  cluster.run_for(2s);
  drop_large_packets();
  EXPECT_TRUE(wait_until_evicted(6s));
  cluster.run_for(60s);
  expect_eviction("its networks pass heartbeats but drop large packets");
  cluster.get_network().heal_all();
  EXPECT_TRUE(wait_until_up(15s));
  expect_promises();
}

TEST_F(EvictionTest, AServerThatDropsDataOnlyOnAcceptedConnectionsIsOutUntilThatEnds) {
  cluster.add_disk({.reservation = 300}).start_workload({.rate = 300});
  cluster.get_server(kSlowServer).frame_filter = [](const Identity&, const Frame& frame) {
    pb::PeerMessage message;
    const bool is_probe_request = frame.type == MessageType::kPeer && frame.parse(message) &&
                                  message.has_probe() &&
                                  message.connection_class() == pb::CLASS_PRIORITY;
    return is_probe_request ? kDropFrame : kDeliverFrame;
  };
  cluster.record_failover("server-1 drops large packets");
  EXPECT_TRUE(wait_until_evicted(7s));
  cluster.run_for(60s);
  expect_eviction("its networks pass heartbeats but drop large packets");
  cluster.get_server(kSlowServer).frame_filter = nullptr;
  EXPECT_TRUE(wait_until_up(15s));
  expect_promises();
}

TEST_F(EvictionTest, KeepsAServerThatDropsLargePacketsOnOnePath) {
  cluster.add_disk({.reservation = 300}).start_workload({.rate = 300});
  for (const uint32_t path : {0, 1}) {
    drop_large_packets(path);
    cluster.run_for(20s);
    cluster.get_network().heal_all();
    cluster.run_for(5s);
  }
  EXPECT_THAT(evicted_servers, IsEmpty());
  expect_promises();
}

TEST_F(EvictionTest, AnEvictedServerReturnsAtOnceWhenItsPartnerFails) {
  start_writer(1600);
  cluster.run_for(2s);
  set_device_speed(0.2);
  ASSERT_TRUE(wait_until_evicted(6s));
  cluster.run_for(100ms);
  cluster.get_server(0).crash();
  cluster.record_failover("a partner crashes");
  EXPECT_TRUE(wait_until_up(500ms));
  EXPECT_TRUE(cluster.wait_until(
      [this] { return summarize_groups(cluster.get_map()).unavailable_count == 0; }, 9s));
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.stop_workloads());
  EXPECT_LT(cluster.get_longest_stall(), 10);
  expect_intact_copies(cluster);
}

TEST_F(EvictionTest, KeepsEveryPromiseIfThePartnerFailsAsTheDeviceRecovers) {
  start_writer(1600);
  cluster.run_for(2s);
  set_device_speed(0.2);
  ASSERT_TRUE(wait_until_evicted(6s));
  cluster.run_for(100ms);
  cluster.get_server(0).crash();
  set_device_speed(1);
  cluster.run_for(15s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  expect_intact_copies(cluster);
}

TEST_F(EvictionTest, KeepsEveryPromiseIfOneWriterExceedsADeviceAtAQuarter) {
  cluster.add_disk().start_workload({.queue_depth = 32, .sizes = {{kSectorBytes}}});
  start_writer(400);
  set_device_speed(0.25);
  cluster.run_for(10s);
  start_writer(1200);
  cluster.record_failover("the demand exceeds the slow server's capacity");
  cluster.run_for(21s);
  expect_promises();
}

/// A round trip is seldom near the shortest one.
class JitteryNetwork : public EvictionTest {
 protected:
  JitteryNetwork() : EvictionTest({.network = {.latency = {20us, 3ms}}}) {}
};

TEST_F(JitteryNetwork, ARecoveredDeviceReturnsWithoutATrialDelay) {
  start_writer(300);
  cluster.run_for(120s);
  set_device_speed(0.1);
  ASSERT_TRUE(wait_until_evicted(10s));
  cluster.run_for(3s);
  set_device_speed(1);
  EXPECT_TRUE(wait_until_up(8s));
  expect_promises();
}

TEST_F(JitteryNetwork, AProcessWhosePausesHaveEndedReturnsWithoutATrialDelay) {
  start_writer(300);
  cluster.run_for(120s);
  cluster.record_failover("server-1 is throttled");
  throttle_process(10s, 85ms, 5ms);
  ASSERT_FALSE(is_up());
  EXPECT_TRUE(wait_until_up(8s));
  expect_promises();
}

/// A slow CPU adds under a third to a round trip.
class HighLatencyNetwork : public EvictionTest {
 protected:
  HighLatencyNetwork() : EvictionTest({.network = {.latency = {20ms, 20ms}}}) {}
};

TEST_F(HighLatencyNetwork, ASaturatedCpuReturnsOnlyAfterTheTrialDelay) {
  for (int index = 0; index < 4; ++index) {
    start_writer(300);
  }
  cluster.run_for(3s);
  cluster.get_simulation().set_cpu_options("server-1", {.speed = 0.002});
  ASSERT_TRUE(wait_until_evicted(10s));
  EXPECT_FALSE(wait_until_up(30s));
  expect_eviction("its CPU is too slow");
  cluster.get_simulation().set_cpu_options("server-1", {});
  EXPECT_TRUE(wait_until_up(15s));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(EvictionTest, ARestartGivesASlowDeviceOneTrialSlow) {
  start_writer(1600);
  cluster.run_for(2s);
  set_device_speed(0.12);
  ASSERT_TRUE(wait_until_evicted(6s));
  cluster.get_server(kSlowServer).crash();
  cluster.get_server(kSlowServer).start();
  set_device_speed(0.12);
  cluster.run_for(100s);
  EXPECT_THAT(evicted_servers, ElementsAre(kSlowServer, kSlowServer));
  set_device_speed(1);
  EXPECT_TRUE(wait_until_up(15s));
}

class SixServers : public EvictionTest {
 protected:
  SixServers() : EvictionTest({.server_count = 6}) {}
};

/// The rules for a server that has used up its leave time, and before an upgrade is finalized.
class SixServersWithoutLeaves : public EvictionTest {
 protected:
  SixServersWithoutLeaves() : EvictionTest(create_options()) {}

  static ClusterOptions create_options() {
    ClusterOptions options{.server_count = 6};
    options.server.leave_timeout = 0s;
    return options;
  }
};

TEST_F(SixServersWithoutLeaves, ASecondSlowServerIsReportedAndStaysUntilTheFirstIsBack) {
  start_writer(300);
  set_device_speed(0.1);
  ASSERT_TRUE(wait_until_evicted(15s));
  set_device_speed(0.1, 2);
  cluster.run_for(60s);
  EXPECT_THAT(evicted_servers, ElementsAre(kSlowServer));
  EXPECT_THAT(get_problem(2), HasSubstr("its device is too slow"));
  set_device_speed(1);
  EXPECT_TRUE(cluster.wait_until([this] { return !is_up(2); }));
  EXPECT_TRUE(is_up());
  expect_promises();
}

TEST_F(SixServersWithoutLeaves, ASlowServerStaysUntilAnotherServersGroupsAreRebuilt) {
  SimDisk& disk = cluster.add_disk({.size_bytes = 8 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  start_writer(300);
  cluster.get_server(0).crash();
  set_device_speed(0.03);
  ASSERT_TRUE(cluster.wait_until([this] { return get_problem().contains("too slow"); }));
  EXPECT_TRUE(is_up());
  EXPECT_TRUE(wait_until_evicted(600s));
  EXPECT_THAT(evicted_servers, ElementsAre(0, kSlowServer));
  EXPECT_EQ(degraded_count, 0);
}

/// The groups of the two failed servers are unavailable, so the departure ends in no eviction.
TEST_F(SixServersWithoutLeaves, ADepartingServerIsReportedAndTakesItsGroupsBackOnceItHasRecovered) {
  SimDisk& disk = cluster.add_disk({.size_bytes = 3 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  const auto home_servers = cluster.get_map().groups(3).home_servers();
  ASSERT_THAT(home_servers, testing::Not(testing::Contains(kSlowServer)));
  for (const ServerId server : home_servers) {
    cluster.get_server(server).crash();
  }
  cluster.run_for(3s);
  set_device_speed(0.1);
  cluster.run_for(60s);
  EXPECT_THAT(get_problem(), HasSubstr("is leaving its groups (its device is too slow"));
  EXPECT_EQ(count_memberships(cluster.get_map(), kSlowServer), 0);
  set_device_speed(1);
  cluster.run_for(45s);
  EXPECT_EQ(get_problem(), "null");
  EXPECT_GT(count_memberships(cluster.get_map(), kSlowServer), 0);
  EXPECT_THAT(evicted_servers, testing::Not(testing::Contains(kSlowServer)));
  for (const ServerId server : home_servers) {
    cluster.get_server(server).start();
  }
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  expect_intact_copies(cluster);
}

TEST_F(EvictionTest, KeepsEveryServerIfMostAreSlow) {
  cluster.run_for(2s);
  for (int index = 0; index < 8; ++index) {
    start_writer(800);
  }
  cluster.run_for(10s);
  for (const ServerId server : {0, 1, 2}) {
    set_device_speed(0.05, server);
  }
  cluster.run_for(20s);
  set_device_speed(0.05, 3);
  cluster.run_for(10s);
  EXPECT_THAT(evicted_servers, IsEmpty());
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

// A small write costs these CPUs five times as much per unit as the earlier large ones.
void run_hot_disk_after_backup(SimCluster& cluster) {
  for (ServerNode* server : cluster.get_servers()) {
    cluster.get_simulation().set_cpu_options(
        server->get_name(), {.speed = 0.002, .send_call_cost = 2us, .kibibyte_cost = 50ns});
  }
  SimDisk& backup = cluster.add_disk();
  backup.start_workload({.queue_depth = 8, .write_share = 0.5, .sizes = {{kMiB}}});
  cluster.run_for(5s);
  backup.stop_workloads();
  SimDisk& hot_disk = cluster.add_disk({.reservation = 5000});
  hot_disk.start_workload({.queue_depth = 128,
                           .write_share = 1,
                           .sizes = {{kSectorBytes}},
                           .range = {0, 64 * kKiB},
                           .alignment = kSectorBytes});
  const check::Period period = cluster.run_period(20s);
  EXPECT_GT(hot_disk.measure_period(period).max_latency, 200ms);
}

TEST_F(SixServers, NoTenantCanHaveAServerEvicted) {
  run_hot_disk_after_backup(cluster);
  EXPECT_THAT(evicted_servers, IsEmpty());
}

class SlowTenantEviction : public testing::WithParamInterface<uint64_t>, public EvictionTest {
 protected:
  SlowTenantEviction() : EvictionTest({.seed = GetParam(), .server_count = 6}) {}
};

TEST_P(SlowTenantEviction, EvictsNoIdleServer) {
  run_hot_disk_after_backup(cluster);
  expect_unless_open_bug("QOS-32", evicted_servers, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, SlowTenantEviction, testing::Range<uint64_t>(190, 214));

// The loops are saturated, and the machines lose 5 to 38% of their time in pauses of up to 50 ms.
TEST_F(SixServers, KeepsBusyAndUnequalMachinesWhileTheWorkloadChangesSlow) {
  for (size_t index = 0; index < cluster.get_servers().size(); ++index) {
    const std::string& name = cluster.get_server(index).get_name();
    cluster.get_simulation().set_cpu_options(
        name,
        {.speed = 0.005, .steal_fraction = index == 1 ? 0.38 : 0.05, .steal_pause = {5ms, 50ms}});
    cluster.get_network().get_link(name).options = {.bytes_per_second = 1500 * kUnitBytes,
                                                    .is_half_duplex = true};
  }
  for (size_t index = 0; index < 12; ++index) {
    cluster.add_disk({.host = index % 2, .size_bytes = 3 * kMiB, .reservation = index * 60});
  }
  for (const uint64_t size : {64 * kKiB, kSectorBytes, 8 * kKiB}) {
    for (const double write_share : {1.0, 0.0, 0.3}) {
      for (const auto& disk : cluster.get_disks()) {
        disk->start_workload({.queue_depth = 16, .write_share = write_share, .sizes = {{size}}});
      }
      cluster.run_for(10s);
      ASSERT_TRUE(cluster.stop_workloads());
      cluster.run_for(4s);
    }
  }
  EXPECT_THAT(evicted_servers, IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
