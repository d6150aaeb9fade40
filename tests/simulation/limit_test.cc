// P4, measured at the NBD clients.
#include "check/limits.h"
#include "check/reservations.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;
using testing::IsEmpty;

TEST(LimitSlow, OversizedRequestsCompleteAfterTheirWholeCost) {
  SimCluster cluster({.server_count = 3, .host_count = 1, .coordinator_count = 0});
  for (DiskOptions options : std::initializer_list<DiskOptions>{
           {.limit = 1}, {.limit = 10}, {.limit = 100}, {.bandwidth = 64 * kKiB}}) {
    options.size_bytes = kMaxRequestBytes;
    DiskClient& client = cluster.add_disk(options).get_client();
    client.submit_request(RequestType::kWrite, {0, kMiB});
    client.submit_request(RequestType::kRead, {0, kMaxRequestBytes});
  }
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.stop_workloads(1010ms * count_units(kMiB + kMaxRequestBytes)));
  for (const auto& disk : cluster.get_disks()) {
    EXPECT_EQ(disk->measure_period({0, cluster.get_seconds() + 1}).request_count, 2);
    EXPECT_EQ(check::check_limits(disk->get_record()).exceeded_count, 0) << disk->get_name();
  }
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(LimitSlow, ReservationEqualToTheLimitHoldsBothBounds) {
  SimCluster cluster({.server = {.device_model = DeviceModelConfig{.units_per_second = 4000}}});
  for (const uint64_t rate : {7, 100, 2000, 3000}) {
    cluster.add_disk({.reservation = rate, .limit = rate});
  }
  cluster.run_for(6s);
  for (const auto& disk : cluster.get_disks()) {
    disk->start_workload(kSectorFlood);
  }
  const check::Period period = cluster.run_period(60s);
  for (const auto& disk : cluster.get_disks()) {
    EXPECT_GE(disk->measure_period(period).units_per_second, 0.99 * disk->get_record().info.limit);
  }
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(LimitSlow, ReservationAboveTheBandwidthHoldsBothBounds) {
  SimCluster cluster({.server = {.device_model = DeviceModelConfig{.units_per_second = 4000}}});
  // The phases move the first bursts across the 100 ms steps of the check.
  for (int index = 0; index < 4; ++index) {
    cluster.add_disk({.reservation = 1000, .bandwidth = 4 * kMiB});
  }
  cluster.run_for(6s);
  for (const auto& disk : cluster.get_disks()) {
    disk->start_workload({.queue_depth = 8, .write_share = 0, .sizes = {{32 * kKiB}}});
    cluster.run_for(25ms);
  }
  cluster.run_for(35s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

/// Disks whose reservation equals their limit. The parameter tells whether a pause hits their
/// clients or their agent.
class ReservationAtTheLimit : public testing::TestWithParam<bool> {
 protected:
  ReservationAtTheLimit() {
    for (const uint64_t rate : {500, 2000}) {
      cluster.add_disk({.reservation = rate, .limit = rate});
    }
    cluster.run_for(6s);
    for (const auto& disk : cluster.get_disks()) {
      disk->start_workload({.queue_depth = 32, .sizes = {{kSectorBytes}}});
    }
    cluster.run_for(6s);
  }

  void pause_process(Duration duration) {
    if (GetParam()) {
      pause_node(cluster, cluster.get_client_environment().process, duration);
    } else {
      pause_node(cluster, cluster.get_host(0), duration);
    }
  }

  SimCluster cluster;
};

INSTANTIATE_TEST_SUITE_P(Limit, ReservationAtTheLimit, testing::Bool());

TEST_P(ReservationAtTheLimit, MissesNoWindowAfterPausesOf35Milliseconds) {
  // The period moves the pauses across the 100 ms steps of the check.
  for (int index = 0; index < 5; ++index) {
    pause_process(35ms);
    cluster.run_for(1785ms);
  }
  cluster.run_for(11s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST_P(ReservationAtTheLimit, MakesUpForALongerPause) {
  pause_process(80ms);
  cluster.run_for(11s);
  for (const auto& disk : cluster.get_disks()) {
    const check::DiskRecord& record = disk->get_record();
    const check::WindowScores scores = check::score_windows(cluster.get_plan(), record);
    EXPECT_LE(check::check_reservation(cluster.get_plan(), record.info, scores).missed_count, 5);
    EXPECT_EQ(check::check_limits(record).exceeded_count, 0);
  }
}

TEST(Limit, NoBurstFollowsIdleTimeAnAgentPauseOrAPathStall) {
  SimCluster cluster;
  SimDisk& limited = cluster.add_disk({.limit = 500});
  SimDisk& capped = cluster.add_disk({.bandwidth = 2 * kMiB});
  cluster.run_for(30s);
  limited.start_workload(kSectorFlood);
  capped.start_workload({.queue_depth = 128, .sizes = {{4 * kKiB}, {16 * kKiB}}});
  cluster.run_for(7s);
  cluster.get_host(0).set_paused(true);
  cluster.run_for(3s);
  cluster.get_host(0).set_paused(false);
  cluster.run_for(7s);
  cluster.get_network().block_both_ways({.source = "host-0"});
  cluster.run_for(3s);
  cluster.get_network().heal_all();
  cluster.run_for(7s);
  const check::Period period = cluster.run_period(10s);
  EXPECT_GE(limited.measure_period(period).units_per_second, 0.99 * 500);
  EXPECT_GE(capped.measure_period(period).bytes_per_second, 0.99 * 2 * kMiB);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(Limit, RepliesThatAPausedClientReadsTogetherStayWithinTheLimit) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.limit = 500});
  disk.start_workload(kSectorFlood);
  SimProcess& client = cluster.get_client_environment().process;
  for (const Duration pause : {20ms, 34ms, 50ms, 300ms, 6000ms}) {
    cluster.run_for(6s);
    client.set_paused(true);
    cluster.run_for(pause);
    client.set_paused(false);
  }
  cluster.run_for(6s);
  EXPECT_GE(measure_rate(cluster, disk, 20s), 0.99 * 500);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(Limit, RepliesThatABusyClientReadsLateStayWithinTheLimit) {
  SimCluster cluster;
  cluster.add_disk({.limit = 500}).start_workload(kSectorFlood);
  cluster.run_for(6s);
  // The client keeps sending requests while it falls 80 ms behind, and then catches up.
  for (int step = 0; step <= 160; ++step) {
    const Duration latency = 1ms * (step < 160 ? std::min(step, 80) : 0);
    cluster.get_network().get_options().unix_latency = {latency + 5us, latency + 10us};
    cluster.run_for(100ms);
  }
  cluster.run_for(6s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(Limit, ReplyDoesNotWaitForASlowWriteToTheSameSector) {
  SimCluster cluster({.server = {.device_model = DeviceModelConfig{.units_per_second = 20}}});
  SimDisk& disk = cluster.add_disk({.limit = 5000});
  cluster.run_for(6s);
  // Each write outlasts the ownership lease, so each reply needs a probe.
  disk.start_workload({.queue_depth = 64, .write_share = 1, .range = {0, kUnitBytes}});
  cluster.run_for(5s);
  for (int index = 0; index < 10; ++index) {
    EXPECT_GT(disk.measure_period(cluster.run_period(500ms)).request_count, 0) << index;
  }
}

TEST(Limit, ReconnectsGainNothing) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.limit = 500});
  disk.start_workload(kSectorFlood);
  for (int index = 0; index < 40; ++index) {
    cluster.run_for(200ms);
    disk.get_client().reconnect();
  }
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

/// The parameter is the size of one request in 50.
class LimitAcrossOwners : public testing::TestWithParam<uint64_t> {
 protected:
  LimitAcrossOwners() {
    cluster.run_for(6s);
    saturate_disk();
  }

  /// Ends just after the reply to a large request, when the flow is furthest ahead of its limit.
  void saturate_disk() {
    disk.start_workload({.queue_depth = 32, .sizes = {{kSectorBytes, 49}, {GetParam()}}});
    cluster.run_for(7s);
    EXPECT_TRUE(disk.get_client().execute_request(RequestType::kRead, {0, GetParam()}));
  }

  void TearDown() override {
    saturate_disk();
    EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  }

  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.limit = 500});
};

INSTANTIATE_TEST_SUITE_P(Sizes, LimitAcrossOwners, testing::Values(kSectorBytes, kMiB, 8 * kMiB));

TEST_P(LimitAcrossOwners, AgentRestart) { cluster.get_host(0).restart(); }

TEST_P(LimitAcrossOwners, AgentRestartWithoutAManager) {
  crash_managers(cluster);
  cluster.get_host(0).restart();
}

TEST_P(LimitAcrossOwners, Move) { ASSERT_TRUE(cluster.attach_disk(disk, 1)); }

TEST_P(LimitAcrossOwners, MoveThenRestartWithoutAManager) {
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  crash_managers(cluster);
  cluster.get_host(1).restart();
}

TEST_P(LimitAcrossOwners, MoveFromAHostThatTheManagerCannotReach) {
  cluster.get_network().block_both_ways({"host-0", "manager-0"});
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
}

TEST_P(LimitAcrossOwners, AgentRestartWithAnEmptyStateFile) {
  cluster.get_host(0).crash();
  cluster.get_host(0).state_file.contents.clear();
  cluster.get_host(0).start();
}

TEST_P(LimitAcrossOwners, RestartsDuringTheWaitDoNotRepeatIt) {
  cluster.get_host(0).crash();
  cluster.get_host(0).state_file.contents.clear();
  cluster.get_host(0).start();
  for (int index = 0; index < 3; ++index) {
    cluster.run_for(1500ms);
    cluster.get_host(0).restart();
  }
  EXPECT_GT(disk.measure_period(cluster.run_period(2500ms)).request_count, 0);
}

/// The parameter tells whether the host is paused while it loses the disk.
class DeposedHost : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(Limit, DeposedHost, testing::Bool());

TEST_P(DeposedHost, QueuedRepliesDoNotUseTheBudgetOfTheNextOwner) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.limit = 10});
  disk.start_workload(kSectorFlood);
  cluster.run_for(6s);
  // The whole queue completes together after this outage, and its replies take 13 s.
  cluster.get_network().block_both_ways({.source = "host-0"});
  cluster.run_for(14s);
  cluster.get_network().heal_all();
  const double heal_time = cluster.get_seconds();
  ASSERT_TRUE(cluster.wait_until(
      [&] { return disk.measure_period({heal_time, cluster.get_seconds()}).request_count > 5; }));
  cluster.get_network().block_both_ways({.source = "host-0"});
  cluster.get_host(0).set_paused(GetParam());
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  disk.start_workload(kSectorFlood);
  cluster.run_for(15s);
  cluster.get_host(0).set_paused(false);
  cluster.run_for(15s);
  const check::LimitResult result = check::check_limits(disk.get_record());
  EXPECT_EQ(result.exceeded_count, 0) << result.peak_ratio << " at " << result.peak_time;
  EXPECT_GE(result.peak_ratio, 0.98);
}

TEST(Limit, ForcedAttachFromAPausedHostStallsLessThanSevenSeconds) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.limit = 500});
  disk.start_workload(kSectorFlood);
  cluster.run_for(6s);
  cluster.get_host(0).set_paused(true);
  const double pause_time = cluster.get_seconds();
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  ASSERT_TRUE(disk.get_client().execute_request(RequestType::kRead, {0, kSectorBytes}));
  fmt::print("stall: {:.2f} s\n", cluster.get_seconds() - pause_time);
  EXPECT_LT(cluster.get_seconds() - pause_time, 7);
}

TEST(Limit, PolicyChangeTakesEffectWithinASecond) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.name = "disk"});
  disk.start_workload(kSectorFlood);
  for (const double limit : {2000, 200, 3000, 1000}) {
    const double request_time = cluster.run_period(2s).end;
    call_api_checked(cluster, "PUT", "/v1/disks/disk/policy", {{"limit", int(limit)}});
    cluster.run_for(2s);
    EXPECT_NEAR(disk.measure_period({request_time + 0.25, request_time + 1.25}).units_per_second,
                limit, 0.02 * limit);
  }
}

TEST(Limit, AggregatedLimitFollowsDemandAndHoldsWithoutAManager) {
  constexpr uint64_t kLimit = 900;
  SimCluster cluster({.host_count = 3});
  call_api_checked(cluster, "POST", "/v1/policies",
                   {{"name", "tenant"}, {"type", "aggregated"}, {"limit", kLimit}});
  for (size_t host = 0; host < 3; ++host) {
    cluster.add_disk({.host = host, .policy = "tenant"});
  }
  const auto& disks = cluster.get_disks();
  for (const auto& disk : disks) {
    disk->start_workload(kSectorFlood);
    cluster.run_for(6s);
    EXPECT_GE(measure_rate(cluster, *disk, 2s), 0.8 * kLimit);
    disk->stop_workloads();
  }
  // The host with the largest share cannot give it back, and then restarts with it.
  cluster.get_network().block_both_ways({"host-2", "manager-0"});
  for (const auto& disk : disks) {
    disk->start_workload({.queue_depth = 16, .sizes = {{kSectorBytes, 9}, {128 * kKiB}}});
  }
  cluster.run_for(8s);
  crash_managers(cluster);
  cluster.get_host(2).restart();
  cluster.run_for(8s);
  cluster.get_network().heal_all();
  cluster.get_manager(0).start();
  cluster.run_for(12s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());

  check::DiskRecord total{.info = {.limit = kLimit}};
  for (const auto& disk : disks) {
    std::ranges::copy(disk->get_record().requests, std::back_inserter(total.requests));
  }
  const check::LimitResult result = check::check_limits(total);
  EXPECT_EQ(result.exceeded_count, 0) << result.peak_ratio << " at " << result.peak_time;
  EXPECT_GE(result.peak_ratio, 0.98);
}

}  // namespace
}  // namespace flowdisk::sim
