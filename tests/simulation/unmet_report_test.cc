// Every missed reservation is reported with its cause, and nothing else is.
#include "check/reservations.h"
#include "sim/qos/case_run.h"
#include "sim/qos/catalog.h"
#include "simulation/host_support.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

using testing::Each;
using testing::IsEmpty;
using testing::Not;

/// Four servers of 2,000 units per second.
class UnmetReport : public testing::Test {
 protected:
  explicit UnmetReport(const ClusterOptions& options = {}) : cluster(options) {}

  SimDisk& start_flow(uint64_t reservation, double rate, uint32_t queue_depth = 64) {
    SimDisk& disk =
        cluster.add_disk({.host = cluster.get_disks().size() % 2, .reservation = reservation});
    disk.start_workload({.rate = rate, .queue_depth = queue_depth, .sizes = {{kSectorBytes}}});
    return disk;
  }

  /// Returns the status and reason of the first disk.
  std::string get_flow_state() {
    const nlohmann::json flow = call_api_checked(cluster, "GET", "/v1/flows").at("items").at(0);
    return fmt::format("{} {}", flow.at("status").get<std::string>(),
                       flow.at("reason").get<std::string>());
  }

  std::vector<std::string> list_event_causes() {
    std::vector<std::string> causes;
    const nlohmann::json page =
        call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet");
    for (const nlohmann::json& event : page.at("items")) {
      causes.push_back(event.at("cause"));
    }
    return causes;
  }

  void expect_cause(const std::string& cause, Duration timeout) {
    EXPECT_TRUE(cluster.wait_until([&] { return get_flow_state() == "unmet " + cause; }, timeout))
        << get_flow_state();
    cluster.run_for(8s);
    EXPECT_THAT(list_event_causes(), AllOf(Not(IsEmpty()), Each(cause)));
  }

  /// Stops the agent for 2 s. The client's process does not run until 500 ms after another one has
  /// connected.
  void restart_agent_before_late_requests(bool loses_state_file) {
    SimDisk& disk = start_flow(1000, 800, 8);
    cluster.run_for(8s);
    cluster.get_host(0).crash();
    if (loses_state_file) {
      cluster.get_host(0).state_file.contents.clear();
    }
    disk.stop_workloads();
    disk.get_client().close();
    cluster.run_for(2s);
    cluster.get_host(0).start();
    DiskClient& reader = disk.connect_reader(disk.get_client().get_socket_path());
    ASSERT_TRUE(cluster.wait_until([&] { return reader.is_connected(); }));
    cluster.run_for(500ms);
    for (uint64_t index = 0; index < 8; ++index) {
      reader.submit_request(check::RequestType::kRead, {index * kUnitBytes, kUnitBytes});
    }
  }

  SimCluster cluster;
};

TEST_F(UnmetReport, FlowsThatGetAllTheyAskForAreNeverUnmetInAStormSlow) {
  start_flow(1000, 100);
  start_flow(1000, 950);
  start_flow(500, 0);
  cluster.add_disk({.reservation = 500})
      .start_workload({.rate = 400, .is_poisson = true, .batch_size = 32, .queue_depth = 64});
  cluster.add_disk({.reservation = 500}).start_workload({.on_time = 300ms, .off_time = 1700ms});
  cluster.add_disk({.reservation = 300}).start_workload({.rate = 2, .sizes = {{kMiB}}});
  cluster.add_disk({.reservation = 300, .limit = 300}).start_workload(kSectorFlood);
  cluster.add_disk({.reservation = 7, .limit = 7}).start_workload(kSectorFlood);
  cluster.run_for(6s);
  for (int index = 0; index < 8; ++index) {
    start_flow(0, 0);
  }
  cluster.run_for(12s);
  EXPECT_THAT(call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet").at("items"),
              IsEmpty());
}

TEST_F(UnmetReport, QueueTooShallowForItsReservationIsNotUnmet) {
  const SimDisk& disk = start_flow(5000, 0, 1);
  EXPECT_LT(measure_rate(cluster, disk, 8s), 4000);
  EXPECT_THAT(list_event_causes(), IsEmpty());
}

TEST_F(UnmetReport, Overcommitted) {
  start_flow(3700, 0);
  start_flow(3700, 0);
  expect_cause("overcommitted", 7s);
}

TEST_F(UnmetReport, MissAtTheEndOfABurstIsReportedDuringTheIdleTime) {
  start_flow(3000, 0, 16);
  cluster.run_for(1500ms);
  for (ServerNode* server : cluster.get_servers()) {
    server->get_role().set_model_speed(0.25);
  }
  cluster.run_for(1500ms);
  cluster.stop_workloads();
  EXPECT_THAT(list_event_causes(), IsEmpty());
  cluster.run_for(7s);
  EXPECT_THAT(list_event_causes(), Not(IsEmpty()));
}

TEST_F(UnmetReport, ThrottledRepliesAreNotAFailover) {
  cluster.add_disk({.reservation = 2000, .limit = 2000})
      .start_workload({.queue_depth = 1024, .sizes = {{kSectorBytes}}});
  cluster.run_for(10s);
  for (ServerNode* server : cluster.get_servers()) {
    server->get_role().set_model_speed(0.2);
  }
  expect_cause("overcommitted", 4s);
}

TEST_F(UnmetReport, OvercommittedWhileTheManagerIsDown) {
  start_flow(6000, 0);
  start_flow(6000, 0);
  crash_managers(cluster);
  cluster.run_for(8s);
  cluster.stop_workloads();
  cluster.run_for(8s);
  cluster.get_host(0).restart();
  cluster.get_host(1).crash();
  cluster.get_manager(0).start();
  cluster.run_for(8s);
  EXPECT_THAT(list_event_causes(), AllOf(Not(IsEmpty()), Each("overcommitted")));
}

TEST_F(UnmetReport, SlowServer) {
  start_flow(3000, 2500);
  cluster.run_for(8s);
  cluster.get_server(1).get_role().set_model_speed(0.15);
  cluster.run_for(2500ms);
  cluster.get_server(1).get_role().set_model_speed(1);
  expect_cause("slow_server", 4s);
  const auto events = call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet");
  EXPECT_EQ(events.at("items").at(0).at("cause_node"), "server-1");
}

TEST_F(UnmetReport, TheLeaveOfASlowServerIsNoFailover) {
  start_flow(3000, 2500);
  cluster.run_for(8s);
  cluster.get_server(1).get_role().set_model_speed(0.15);
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_map().servers(1).is_up(); }, 5s));
  cluster.run_for(1s);
  EXPECT_THAT(get_flow_state(), testing::HasSubstr("slow_server"));
  cluster.run_for(8s);
  EXPECT_THAT(list_event_causes(), AllOf(Not(IsEmpty()), Not(testing::Contains("failover"))));
}

TEST_F(UnmetReport, ServerFailover) {
  start_flow(1000, 800);
  cluster.run_for(8s);
  cluster.get_server(1).set_paused(true);
  expect_cause("failover", 2s);
  EXPECT_TRUE(cluster.wait_until([&] { return get_flow_state().starts_with("ok"); }, 5s));
}

TEST_F(UnmetReport, AgentRestart) {
  start_flow(1000, 800, 8);
  cluster.run_for(8s);
  cluster.get_host(0).crash();
  cluster.run_for(2s);
  cluster.get_host(0).start();
  expect_cause("failover", 2s);
}

TEST_F(UnmetReport, AgentRestartBeforeALateRequest) {
  restart_agent_before_late_requests(/*loses_state_file=*/false);
  expect_cause("failover", 2s);
}

TEST_F(UnmetReport, AgentRestartWithoutItsStateFileBeforeALateRequest) {
  restart_agent_before_late_requests(/*loses_state_file=*/true);
  cluster.run_for(10s);
  EXPECT_THAT(call_api_checked(cluster, "GET", "/v1/events?type=reservation_unknown").at("items"),
              Not(IsEmpty()));
  expect_unless_open_bug("QOS-40", list_event_causes().size(), testing::Gt(0U));
}

/// As in scenarios/qos/zipf-slow-20.toml.
class BusyPoolUnmetReport : public UnmetReport {
 protected:
  BusyPoolUnmetReport()
      : UnmetReport({.server_count = 12,
                     .host_count = 4,
                     .layout = {.group_count = 480},
                     .server = {.device_model = DeviceModelConfig{.units_per_second = 1500}}}) {}

  void start_zipf_writers(uint64_t reservation) {
    for (size_t index = 0; index < 24; ++index) {
      cluster.add_disk({.host = index % 4, .size_bytes = 8 * kMiB, .reservation = reservation});
    }
    for (const auto& disk : cluster.get_disks()) {
      disk->get_client().disable_stamps();
      disk->start_workload({.write_share = 0.7, .zipf_exponent = 0.9});
    }
  }
};

TEST_F(BusyPoolUnmetReport, SlowDeviceBesideZipfWriters) {
  start_zipf_writers(350);
  cluster.run_for(2s);
  cluster.get_server(1).get_role().set_model_speed(0.2);
  cluster.run_for(3s);
  EXPECT_THAT(list_event_causes(), testing::AllOf(Not(IsEmpty()), Each("slow_server")));
}

TEST_F(BusyPoolUnmetReport, DevicesThatSkewOverloadsAreNoShallowQueue) {
  start_zipf_writers(420);
  cluster.run_for(5s);
  EXPECT_THAT(list_event_causes(), testing::AllOf(Not(IsEmpty()), Each(Not("queue_depth"))));
}

TEST_F(UnmetReport, SlowCoordinatorLinks) {
  start_flow(2000, 0, 8);
  cluster.cut_direct_paths(0);
  cluster.run_for(10s);
  for (const CoordinatorNode* coordinator : cluster.get_coordinators()) {
    cluster.get_network().get_link(coordinator->get_name()).options = {.bytes_per_second = 1e9,
                                                                       .jitter = {2ms, 3ms}};
  }
  EXPECT_TRUE(
      cluster.wait_until([&] { return get_flow_state() == "unmet coordinator_capacity"; }, 7s))
      << get_flow_state();
}

TEST_F(UnmetReport, SlowForwarders) {
  start_flow(2000, 0, 8);
  cluster.cut_direct_paths(0);
  cluster.run_for(10s);
  cluster.get_network().get_options().latency = {2ms, 3ms};
  EXPECT_TRUE(
      cluster.wait_until([&] { return get_flow_state() == "unmet coordinator_capacity"; }, 7s))
      << get_flow_state();
}

TEST_F(UnmetReport, ServerWhoseLinkIsSlowOnlyForTheHosts) {
  start_flow(1000, 900, 16);
  cluster.run_for(8s);
  cluster.get_server(1).frame_filter = [](const Identity& peer, const Frame&) -> Duration {
    return peer.name.starts_with("host") ? 45ms : kDeliverFrame;
  };
  cluster.add_disk({.reservation = 2000}).start_workload({.write_share = 1});
  cluster.run_for(6s);
  const auto events = call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet");
  EXPECT_THAT(list_event_causes(), AllOf(Not(IsEmpty()), Each("server_network")));
  EXPECT_EQ(events.at("items").at(0).at("cause_node"), "server-1");
}

TEST_F(UnmetReport, ServerThatIsStarvedOfCpuTime) {
  cluster.add_disk({.reservation = 2000}).start_workload({.rate = 1800, .write_share = 1});
  cluster.run_for(8s);
  for (int index = 0; index < 40; ++index) {
    pause_node(cluster, cluster.get_server(1), 40ms);
    cluster.run_for(1ms);
  }
  cluster.run_for(2s);
  const auto events = call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet");
  EXPECT_THAT(list_event_causes(), AllOf(Not(IsEmpty()), Each("server_cpu")));
  EXPECT_EQ(events.at("items").at(0).at("cause_node"), "server-1");
}

/// No single server of the slow ones accounts for a third of the latency.
class SlowLargePoolUnmetReport : public UnmetReport {
 protected:
  static constexpr size_t kSlowServerCount = 4;

  SlowLargePoolUnmetReport() : UnmetReport({.server_count = 40, .layout = {.group_count = 400}}) {
    cluster.add_disk({.size_bytes = 64 * kMiB, .reservation = 4000})
        .start_workload({.rate = 3900, .write_share = 1, .sizes = {{kSectorBytes}}});
    cluster.run_for(6s);
  }

  std::span<ServerNode* const> get_slow_servers() {
    return std::span(cluster.get_servers()).first(kSlowServerCount);
  }
};

TEST_F(SlowLargePoolUnmetReport, SeveralSlowDevices) {
  for (const double speed : {0.07, 1.0}) {
    for (ServerNode* server : get_slow_servers()) {
      server->get_role().set_model_speed(speed);
    }
    cluster.run_for(2s);
  }
  EXPECT_THAT(list_event_causes(), AllOf(Not(IsEmpty()), Each("slow_server")));
}

TEST_F(SlowLargePoolUnmetReport, SeveralServersThatRunInBursts) {
  for (const double steal_fraction : {0.7, 0.0}) {
    for (const ServerNode* server : get_slow_servers()) {
      cluster.get_simulation().set_cpu_options(
          server->get_name(),
          {.speed = 1, .steal_fraction = steal_fraction, .steal_pause = {40ms, 80ms}});
    }
    cluster.run_for(2s);
  }
  EXPECT_THAT(list_event_causes(), AllOf(Not(IsEmpty()), Each("server_cpu")));
}

TEST_F(UnmetReport, ShallowQueueOnBusyMachinesNamesTheRemedy) {
  for (const auto& node : cluster.get_nodes()) {
    cluster.get_simulation().set_cpu_options(
        node->get_name(), {.speed = 1, .steal_fraction = 0.35, .steal_pause = {2ms, 20ms}});
  }
  start_flow(4500, 0, 16);
  expect_cause("queue_depth", 7s);
  EXPECT_THAT(call_api_checked(cluster, "GET", "/v1/status").at("problems").dump(),
              AllOf(testing::HasSubstr("beyond their disks' queue depth: 1"),
                    testing::HasSubstr("vhost-user")));
}

TEST_F(UnmetReport, ShallowQueueOfAVhostUserGuestNamesAnotherRemedy) {
  for (const auto& node : cluster.get_nodes()) {
    cluster.get_simulation().set_cpu_options(
        node->get_name(), {.speed = 1, .steal_fraction = 0.35, .steal_pause = {2ms, 20ms}});
  }
  SimDisk& disk = cluster.add_disk({.name = "vm", .reservation = 4500});
  disk.use_vhost_user();
  disk.start_workload({.queue_depth = 16, .sizes = {{kSectorBytes}}});
  expect_cause("queue_depth", 7s);
  for (const char* target :
       {"/v1/status", "/v1/events?type=reservation_unmet", "/v1/disks/vm/diagnosis"}) {
    EXPECT_THAT(call_api_checked(cluster, "GET", target).dump(),
                AllOf(testing::HasSubstr("the guest's queue depth"),
                      Not(testing::HasSubstr("vhost-user"))));
  }
}

TEST_F(UnmetReport, WriteZeroesThatWaitInTheAgent) {
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB, .reservation = 7000});
  disk.get_client().disable_stamps();
  cluster.get_network().get_options().latency = {1ms, 2ms};
  disk.start_workload({.write_share = 0, .zero_share = 1, .sizes = {{kMiB}}});
  cluster.run_for(3s);
  ASSERT_LT(disk.measure_period({0, cluster.get_seconds()}).request_count, 3 * 1000);
  EXPECT_THAT(list_event_causes(), Not(IsEmpty()));
}

TEST_F(UnmetReport, IdleHostReportsItsFailback) {
  const auto has_path = [&](const std::string& path) {
    return call_api_checked(cluster, "GET", "/v1/flows").at("items").at(0).at("path") == path;
  };
  start_flow(0, 100);
  cluster.cut_direct_paths(0);
  ASSERT_TRUE(cluster.wait_until([&] { return has_path("redirected"); }));
  cluster.stop_workloads();
  cluster.run_for(2s);
  cluster.get_network().heal_all();
  EXPECT_TRUE(cluster.wait_until([&] { return has_path("direct"); }));
}

TEST_F(UnmetReport, PausedHostIsUnknownAndThenReportsItsStall) {
  start_flow(1000, 800);
  cluster.run_for(8s);
  cluster.get_host(0).set_paused(true);
  cluster.run_for(3s);
  EXPECT_EQ(get_flow_state(), "unknown host_silent");
  cluster.get_host(0).set_paused(false);
  cluster.run_for(8s);
  EXPECT_THAT(list_event_causes(), AllOf(Not(IsEmpty()), Each("host_stalled")));
}

TEST_F(UnmetReport, ClosedLoopOnAnAgentThatIsOftenPausedIsUnmet) {
  const SimDisk& disk = start_flow(4000, 0, 16);
  for (int index = 0; index < 140; ++index) {
    pause_node(cluster, cluster.get_host(0), 35ms);
    cluster.run_for(15ms);
  }
  ASSERT_LT(disk.measure_period({1, 7}).units_per_second, 3800);
  EXPECT_EQ(get_flow_state(), "unmet host_stalled");
}

// A payment disk of scenarios/dunvale.toml, on a virtual machine that loses 40% of its time.
TEST_F(UnmetReport, PacedDiskOnAStarvedHostMeetsItsWindowsOrIsReported) {
  cluster.get_network().get_options().latency = {1ms, 2ms};
  cluster.get_simulation().set_cpu_options(
      "host-0", {.speed = 1, .steal_fraction = 0.4, .steal_pause = {20ms, 150ms}});
  SimDisk& disk = start_flow(1000, 950, 128);
  cluster.run_for(15s);
  ASSERT_TRUE(cluster.stop_workloads());
  cluster.run_for(7s);
  const auto result =
      check::check_reservation(cluster.get_plan(), disk.get_record().info,
                               check::score_windows(cluster.get_plan(), disk.get_record()));
  EXPECT_TRUE(result.missed_count == 0 || !list_event_causes().empty());
  expect_unless_open_bug("QOS-60", result.missed_count, testing::Eq(0U));
}

TEST_F(UnmetReport, EventCoversTheWholeStallOfAHost) {
  start_flow(1000, 800);
  cluster.run_for(8s);
  cluster.get_host(0).set_paused(true);
  cluster.run_for(20s);
  cluster.get_host(0).set_paused(false);
  cluster.run_for(3s);
  const auto events = call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet");
  EXPECT_NEAR(events.at("items").at(0).at("duration_seconds").get<double>(), 20, 0.5);
}

TEST_F(UnmetReport, RepliesThatWaitForTheOwnershipLeaseCount) {
  SimDisk& disk = cluster.add_disk({.reservation = 300, .limit = 400});
  disk.start_workload({.queue_depth = 32, .write_share = 1, .sizes = {{8 * kKiB}, {32 * kKiB}}});
  cluster.run_for(8s);
  // Requests stall for longer than the lease, and then the probe is slow.
  const double end_seconds = cluster.get_seconds() + 1.22;
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = [&](const Identity&, const Frame& frame) -> Duration {
      if (frame.type != MessageType::kIoRequest) {
        return kDeliverFrame;
      }
      return frame.decode<IoRequest>()->operation == Operation::kBlockStatus ? 150ms
                                                                             : kDeliverFrame;
    };
    server->device.set_stuck(true);
  }
  cluster.run_for(1220ms);
  for (ServerNode* server : cluster.get_servers()) {
    server->device.set_stuck(false);
  }
  cluster.run_for(7s);
  ASSERT_LT(disk.measure_period({end_seconds - 4.85, end_seconds + 0.15}).units_per_second, 298);
  EXPECT_THAT(list_event_causes(), Not(IsEmpty()));
}

TEST_F(UnmetReport, ShortPauseOfADiskWhoseReservationEqualsItsLimit) {
  cluster.add_disk({.reservation = 500, .limit = 500}).start_workload(kSectorFlood);
  cluster.run_for(8s);
  pause_node(cluster, cluster.get_host(0), 80ms);
  cluster.run_for(7s);
  EXPECT_THAT(list_event_causes(), AllOf(Not(IsEmpty()), Each("limit")));
}

TEST_F(UnmetReport, IdleTimeBetweenTwoWorkloadsIsNotUnmet) {
  SimDisk& disk = cluster.add_disk({.reservation = 500, .limit = 500});
  for (int index = 0; index < 4; ++index) {
    disk.start_workload({.queue_depth = 32, .sizes = {{kSectorBytes}}});
    cluster.run_for(6s);
    disk.stop_workloads();
    cluster.run_for(270ms);
  }
  EXPECT_THAT(list_event_causes(), IsEmpty());
}

TEST_F(UnmetReport, DisksAtTheirOwnLimitsAreNotUnmet) {
  cluster.add_disk({.reservation = 1000, .bandwidth = kMiB})
      .start_workload({.sizes = {{4 * kKiB}, {64 * kKiB}}});
  cluster.add_disk({.reservation = 1000, .limit = 1000})
      .start_workload({.sizes = {{4 * kKiB}, {64 * kKiB}}});
  cluster.add_disk({.reservation = 10, .limit = 10})
      .start_workload({.queue_depth = 2, .sizes = {{kMiB}}});
  cluster.run_for(40s);
  EXPECT_THAT(call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet").at("items"),
              IsEmpty());
}

TEST_F(UnmetReport, StallOfAnUnreservedDiskShowsInStatusAndMetrics) {
  cluster.add_disk({.name = "stalled"}).start_workload({.rate = 10});
  cluster.add_disk({.name = "throttled", .host = 1, .limit = 1}).start_workload(kSectorFlood);
  cluster.run_for(1s);
  for (const auto& node : cluster.get_nodes()) {
    if (!node->get_name().starts_with("manager")) {
      cluster.get_network().block_both_ways({"host-0", node->get_name()});
    }
  }
  cluster.run_for(12s);
  const auto status = call_api_checked(cluster, "GET", "/v1/status");
  EXPECT_EQ(status.at("health"), "degraded");
  EXPECT_EQ(status.at("stalled_flows"), 1);
  EXPECT_NEAR(status.at("longest_wait_seconds").get<double>(), 11.6, 0.4);
  const auto flows = call_api_checked(cluster, "GET", "/v1/flows?order=attention").at("items");
  EXPECT_GT(flows.at(0).at("wait_seconds"), 11);
  EXPECT_LT(flows.at(1).at("wait_seconds"), 0.1);
  EXPECT_THAT(
      call_api_checked(cluster, "GET", "/metrics").get<std::string>(),
      testing::HasSubstr(R"(flowdisk_flow_wait_seconds{disk="stalled",host="host-0"} 11.)"));
  cluster.get_network().heal_all();
  cluster.run_for(4s);
  EXPECT_EQ(call_api_checked(cluster, "GET", "/v1/status").at("stalled_flows"), 0);
}

TEST_F(UnmetReport, ManagerStoresTheMissOfAHostThatLosesPower) {
  start_flow(1000, 800);
  cluster.run_for(8s);
  cluster.get_server(1).set_paused(true);
  ASSERT_TRUE(cluster.wait_until([&] { return get_flow_state().starts_with("unmet"); }, 1s));
  cluster.get_host(0).crash(CrashKind::kPowerLoss);
  cluster.run_for(3s);
  EXPECT_THAT(list_event_causes(), Not(IsEmpty()));
}

TEST_F(UnmetReport, MissInAPauseOfAllServersSurvivesAPowerLossOfItsHost) {
  start_flow(1000, 800);
  cluster.run_for(8s);
  crash_managers(cluster);
  for (ServerNode* server : cluster.get_servers()) {
    server->set_paused(true);
  }
  cluster.run_for(400ms);
  for (ServerNode* server : cluster.get_servers()) {
    server->set_paused(false);
  }
  cluster.get_host(0).crash(CrashKind::kPowerLoss);
  cluster.get_disks()[0]->close_clients(cluster.get_host(0).config.socket_directory);
  cluster.get_host(0).start();
  cluster.get_manager(0).start();
  cluster.run_for(8s);
  EXPECT_THAT(list_event_causes(), Not(IsEmpty()));
}

TEST_F(UnmetReport, MissSurvivesAPowerLossOfItsHostWhileTheManagerIsDown) {
  // Reads would avoid the paused server.
  cluster.add_disk({.reservation = 1000})
      .start_workload({.rate = 800, .queue_depth = 64, .write_share = 1});
  cluster.run_for(8s);
  crash_managers(cluster);
  pause_node(cluster, cluster.get_server(1), 400ms);
  cluster.get_host(0).crash(CrashKind::kPowerLoss);
  cluster.get_disks()[0]->close_clients(cluster.get_host(0).config.socket_directory);
  cluster.get_host(0).start();
  cluster.get_manager(0).start();
  cluster.run_for(8s);
  EXPECT_THAT(list_event_causes(), Not(IsEmpty()));
}

TEST_F(UnmetReport, EventAfterARestartCoversTheLastWindowsOfThePreviousProcess) {
  start_flow(1000, 800, 8);
  cluster.run_for(8s);
  crash_managers(cluster);
  cluster.get_host(0).set_paused(true);
  cluster.run_for(5s);
  cluster.get_host(0).crash();
  cluster.run_for(5s);
  cluster.get_host(0).start();
  cluster.get_manager(0).start();
  cluster.run_for(8s);
  const auto events = call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet");
  EXPECT_THAT(events.at("items").at(0).at("duration_seconds").get<double>(),
              testing::AllOf(testing::Gt(10), testing::Lt(13.5)));
}

TEST_F(UnmetReport, SilentHostLeavesAnUnknownEventForEachActiveReservation) {
  const SimDisk& disk = start_flow(1000, 800);
  cluster.add_disk({.reservation = 100});
  cluster.add_disk().start_workload({.rate = 100});
  cluster.run_for(2s);
  cluster.get_network().block_both_ways({"host-0", "manager-0"});
  cluster.run_for(3s);
  const auto page = call_api_checked(cluster, "GET", "/v1/events?type=reservation_unknown");
  ASSERT_EQ(page.at("items").size(), 1);
  EXPECT_EQ(page.at("items").at(0).at("disk"), disk.get_name());
  EXPECT_THAT(list_event_causes(), IsEmpty());
}

TEST_F(UnmetReport, EventOfAFormerHostIsStoredAfterTheDiskIsDeleted) {
  SimDisk& disk = start_flow(1000, 800);
  cluster.run_for(2s);
  cluster.get_network().block_both_ways({"host-0", "manager-0"});
  pause_node(cluster, cluster.get_server(1), 1s);
  cluster.stop_workloads();
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  call_api_checked(cluster, "POST", "/v1/disks/" + disk.get_name() + "/detach", {{"force", true}});
  call_api_checked(cluster, "DELETE", "/v1/disks/" + disk.get_name());
  ASSERT_THAT(list_event_causes(), IsEmpty());
  cluster.get_network().heal_all();
  cluster.run_for(6s);
  EXPECT_THAT(list_event_causes(), Not(IsEmpty()));
}

TEST(SlowUnmetReport, PacedDisksThatOftenFillTheirQueueAreNotReported) {
  const CaseResult result = run_case(list_cases().at("onset/coordinator"), 1);
  EXPECT_THAT(result.falsely_reported_disks, IsEmpty());
  EXPECT_THAT(result.unreported_misses, IsEmpty());
}

TEST(SlowUnmetReport, ClosedLoopOnAHostThatIsShortOfCpuIsReported) {
  const CaseResult result = run_case(list_cases().at("late-disk/slow-host"), 1);
  EXPECT_GT(result.missed_count, 0);
  EXPECT_THAT(result.unreported_misses, IsEmpty());
}

TEST(SlowUnmetReport, ManyClosedLoopsOnASaturatedHostAreReported) {
  QosCase qos_case = list_cases().at("host-cpu/d16/r89/alive");
  qos_case.reserved_share = 0.99;
  qos_case.groups.at("closed").count = 16;
  qos_case.groups.at("paced").count = 0;
  const CaseResult result = run_case(qos_case, 1);
  EXPECT_GT(result.window_count, 0);
  EXPECT_THAT(result.violations, IsEmpty());
  expect_unless_open_bug("QOS-28", result.unreported_misses.size(), testing::Eq(0U));
}

TEST(SlowUnmetReport, MarginalDisksInAStormOnBusyMachinesAreBeyondTheirQueueDepth) {
  QosCase qos_case = list_cases().at("noisy-fleet/marginal");
  qos_case.groups.at("settlement").reservation = 6000;
  qos_case.groups.at("settlement").idle_latency_ms = 1;
  qos_case.duration = 7;
  const CaseResult result = run_case(qos_case, 1);
  EXPECT_THAT(result.unreported_misses, IsEmpty());
  EXPECT_THAT(
      result.unmet_causes,
      AllOf(Not(IsEmpty()), Each(testing::Pair(testing::_, testing::Pair("queue_depth", "")))));
}

struct OverloadCase {
  std::string bottleneck;
  std::string cause;
  /// The start of the responsible node's name.
  std::string node;
};

void PrintTo(const OverloadCase& value, std::ostream* stream) { *stream << value.bottleneck; }

class SlowUnmetCause : public testing::TestWithParam<OverloadCase> {};

INSTANTIATE_TEST_SUITE_P(
    Bottlenecks, SlowUnmetCause,
    testing::Values(OverloadCase{"device", "overcommitted", ""},
                    OverloadCase{"server-cpu", "server_cpu", "server-"},
                    OverloadCase{"server-network", "server_network", "server-"},
                    OverloadCase{"host-cpu", "host_stalled", "host-0"},
                    OverloadCase{"host-network", "host_network", "host-0"},
                    OverloadCase{"coordinator", "coordinator_capacity", "coordinator-0"}));

TEST_P(SlowUnmetCause, NamesTheBottleneckOfAnOverload) {
  const auto& [bottleneck, cause, node] = GetParam();
  QosCase qos_case = list_cases().at(bottleneck + "/d16/r89/alive");
  qos_case.reserved_share = 1.5;
  qos_case.duration = 7;
  const CaseResult result = run_case(qos_case, 1);
  EXPECT_EQ(result.unmet_causes.size(), 4);
  EXPECT_THAT(result.unmet_causes,
              Each(testing::Pair(testing::_, testing::Pair(cause, testing::StartsWith(node)))));
  const bool is_pool_overloaded = node.empty() || node == "server-";
  EXPECT_NEAR(result.reservation_scale, is_pool_overloaded ? result.lowest_ratio : 1, 0.1);
  EXPECT_LT(result.lowest_ratio, 0.8);
}

/// Expects an event for each disk that missed a window. Returns, by name, the highest latency in ms
/// of each disk that has an event although it met every window and never waited over 100 ms.
std::map<std::string, int64_t> check_misses_and_list_false_events(SimCluster& cluster) {
  std::map<std::string, int64_t> false_events;
  for (const auto& disk : cluster.get_disks()) {
    const auto result =
        check::check_reservation(cluster.get_plan(), disk->get_record().info,
                                 check::score_windows(cluster.get_plan(), disk->get_record()));
    const bool is_reported =
        !call_api_checked(cluster, "GET",
                          "/v1/events?type=reservation_unmet&disk=" + disk->get_name())
             .at("items")
             .empty();
    EXPECT_TRUE(is_reported || result.missed_count == 0)
        << disk->get_name() << " got " << result.lowest_ratio;
    const Duration max_latency = disk->measure_period({0, cluster.get_seconds()}).max_latency;
    if (is_reported && result.missed_count == 0 && max_latency <= 100ms) {
      false_events[disk->get_name()] = max_latency / 1ms;
    }
  }
  return false_events;
}

/// The parameter is the seed.
class LimitedUnmetAgreement : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, LimitedUnmetAgreement, testing::Range(1, 5));

TEST_P(LimitedUnmetAgreement, EventsMatchTheClientsRecordOfTwoStalls) {
  SimCluster cluster({.seed = static_cast<uint64_t>(GetParam())});
  for (const uint64_t limit : {300, 320, 340, 360, 380, 400}) {
    cluster.add_disk({.reservation = 300, .limit = limit});
  }
  cluster.run_for(6s);
  for (const auto& disk : cluster.get_disks()) {
    disk->start_workload({.queue_depth = 32, .sizes = {{8 * kKiB}, {16 * kKiB}, {32 * kKiB}}});
  }
  cluster.run_for(6s);
  Random& random = cluster.get_simulation().get_random();
  for (int index = 0; index < 2; ++index) {
    pause_node(cluster, cluster.get_server(1), random.generate_duration({100ms, 900ms}));
    cluster.run_for(random.generate_duration({1s, 5s}));
  }
  cluster.run_for(7s);
  EXPECT_THAT(check_misses_and_list_false_events(cluster), IsEmpty());
}

/// Slows every device to a random speed for a random time, and waits for the events.
void slow_down_devices(SimCluster& cluster) {
  Random& random = cluster.get_simulation().get_random();
  const double speed = 0.1 + 0.01 * static_cast<double>(random.generate() % 70);
  for (const bool is_slow : {true, false}) {
    for (ServerNode* server : cluster.get_servers()) {
      server->get_role().set_model_speed(is_slow ? speed : 1);
    }
    cluster.run_for(is_slow ? random.generate_duration({20ms, 1500ms}) : 7s);
  }
}

/// Runs six kinds of client through one disturbance, and returns the latencies of the false events.
/// Any change of a message moves those of QOS-25 to other seeds. They never hit the evenly paced
/// client or the deep closed loop, whose demand the agent can infer.
std::vector<int64_t> check_agreement_after_disturbance(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  SimCluster cluster({.seed = seed, .network = {.unix_latency = {5us, 1ms}}});
  for (WorkloadOptions workload :
       std::initializer_list<WorkloadOptions>{{.rate = 980, .queue_depth = 32},
                                              {.rate = 500, .is_poisson = true, .queue_depth = 16},
                                              {.rate = 50, .is_poisson = true},
                                              {.rate = 500, .batch_size = 16, .queue_depth = 256},
                                              {.queue_depth = 16},
                                              {.queue_depth = 4}}) {
    workload.sizes = {{kSectorBytes}};
    cluster.add_disk({.reservation = 1000}).start_workload(workload);
  }
  cluster.add_disk().start_workload(kSectorFlood);
  cluster.run_for(6s);
  slow_down_devices(cluster);
  std::vector<int64_t> latencies_ms;
  for (const auto& [name, latency_ms] : check_misses_and_list_false_events(cluster)) {
    EXPECT_THAT(name, testing::AnyOf("disk-1", "disk-2", "disk-3", "disk-5"));
    latencies_ms.push_back(latency_ms);
  }
  return latencies_ms;
}

TEST(UnmetAgreement, EventsMatchTheClientsRecordOfOneDisturbance) {
  std::vector<int64_t> latencies_ms;
  // The seeds from 45 on had brief full queues, and a shortfall between two evaluations.
  for (const uint64_t seed : {1, 2, 3, 4, 5, 6, 45, 109, 153, 219, 353, 596, 617, 1520, 1543}) {
    std::ranges::copy(check_agreement_after_disturbance(seed), std::back_inserter(latencies_ms));
  }
  EXPECT_THAT(latencies_ms, testing::SizeIs(testing::Le(1)));
  expect_unless_open_bug("QOS-25", latencies_ms, IsEmpty());
}

// Release 0.3.0 has a false event at 2% of the seeds, after a latency of 52 to 98 ms.
TEST(SlowUnmetAgreement, AtMostOneInFifteenDisturbancesHasAFalseEvent) {
  constexpr uint64_t kFirstSeed = 7;
  constexpr uint64_t kSeedCount = 45;
  std::vector<int64_t> latencies_ms;
  for (uint64_t seed = kFirstSeed; seed < kFirstSeed + kSeedCount; ++seed) {
    std::ranges::copy(check_agreement_after_disturbance(seed), std::back_inserter(latencies_ms));
  }
  EXPECT_LE(latencies_ms.size(), kSeedCount / 15);
  EXPECT_THAT(latencies_ms, testing::Contains(testing::Lt(50)).Times(testing::Le(1)));
  expect_unless_open_bug("QOS-25", latencies_ms, IsEmpty());
}

/// The parameter is the seed.
class OverlapUnmetAgreement : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, OverlapUnmetAgreement, testing::Values(29, 42));

TEST_P(OverlapUnmetAgreement, WaitForOverlappingRequestsCountsTowardsAMiss) {
  SimCluster cluster(
      {.seed = static_cast<uint64_t>(GetParam()), .network = {.unix_latency = {5us, 1ms}}});
  for (const uint64_t block_count : {2, 8, 32, 256}) {
    for (WorkloadOptions workload : std::initializer_list<WorkloadOptions>{
             {.rate = 313},
             {.rate = 250, .is_poisson = true},
             {.rate = 160, .is_poisson = true},
             {.rate = 160, .is_poisson = true, .queue_depth = 128}}) {
      workload.sizes = {{kSectorBytes}};
      workload.range = {0, block_count * kUnitBytes};
      cluster.add_disk({.reservation = 320}).start_workload(workload);
    }
  }
  cluster.run_for(6s);
  slow_down_devices(cluster);
  EXPECT_THAT(check_misses_and_list_false_events(cluster), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
