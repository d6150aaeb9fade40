// Every missed reservation is reported with its cause, and nothing else is.
#include "check/reservations.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using testing::Each;
using testing::IsEmpty;
using testing::Not;

/// Four servers of 2,000 units per second.
class UnmetReport : public testing::Test {
 protected:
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
  EXPECT_THAT(list_event_causes(), IsEmpty());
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
  // A longer slowdown would end in an eviction, whose cause is "failover".
  cluster.run_for(2500ms);
  cluster.get_server(1).get_role().set_model_speed(1);
  expect_cause("slow_server", 4s);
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

TEST_F(UnmetReport, SlowForwarders) {
  start_flow(2000, 0, 8);
  cluster.cut_direct_paths(0);
  cluster.run_for(10s);
  cluster.get_network().get_options().latency = {2ms, 3ms};
  EXPECT_TRUE(
      cluster.wait_until([&] { return get_flow_state() == "unmet coordinator_capacity"; }, 7s))
      << get_flow_state();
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

/// The parameter is the seed.
class UnmetAgreement : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, UnmetAgreement, testing::Range(1, 7));
/// Brief full queues, and a shortfall between two evaluations.
INSTANTIATE_TEST_SUITE_P(Marginal, UnmetAgreement, testing::Values(45, 109, 153, 219, 353));

TEST_P(UnmetAgreement, EventsMatchTheClientsRecordOfOneDisturbance) {
  SimCluster cluster(
      {.seed = static_cast<uint64_t>(GetParam()), .network = {.unix_latency = {5us, 1ms}}});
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
  Random& random = cluster.get_simulation().get_random();
  const double speed = 0.1 + 0.01 * static_cast<double>(random.generate() % 70);
  for (const bool is_slow : {true, false}) {
    for (ServerNode* server : cluster.get_servers()) {
      server->get_role().set_model_speed(is_slow ? speed : 1);
    }
    cluster.run_for(is_slow ? random.generate_duration({20ms, 1500ms}) : 7s);
  }
  for (const auto& disk : cluster.get_disks()) {
    const auto result =
        check::check_reservation(cluster.get_plan(), disk->get_record().info,
                                 check::score_windows(cluster.get_plan(), disk->get_record()));
    const bool is_reported =
        !call_api_checked(cluster, "GET", "/v1/events?disk=" + disk->get_name())
             .at("items")
             .empty();
    EXPECT_TRUE(is_reported || result.missed_count == 0) << disk->get_name();
    const Duration max_latency = disk->measure_period({0, cluster.get_seconds()}).max_latency;
    EXPECT_TRUE(!is_reported || result.missed_count > 0 || max_latency > 100ms) << disk->get_name();
  }
}

}  // namespace
}  // namespace flowdisk::sim
