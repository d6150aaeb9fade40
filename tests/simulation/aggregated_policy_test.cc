// Aggregated policies, measured at the NBD clients.
#include <gmock/gmock.h>

#include "sim/cluster/metadata_backup.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;

/// Its disks have shares of an aggregated limit, instead of accounts in a ledger.
const ClusterOptions kUnfinalizedPool{.pool_version = kThirdPoolVersion};
const auto kPoolVersions = testing::Values(kThirdPoolVersion, kCurrentPoolVersion);

/// Returns the rate of all disks together.
double measure_total_rate(SimCluster& cluster, check::Period period) {
  double rate = 0;
  for (const auto& disk : cluster.get_disks()) {
    rate += disk->measure_period(period).units_per_second;
  }
  return rate;
}

/// Returns the lowest and highest total rate of the 5-second windows in `period`.
std::ranges::minmax_result<double> measure_window_range(SimCluster& cluster, check::Period period) {
  std::vector<double> rates;
  for (int step = 0; period.start + step * 0.1 + 5 <= period.end; ++step) {
    const double start = period.start + step * 0.1;
    // A window has whole units, but its length has a rounding error.
    rates.push_back(std::round(5 * measure_total_rate(cluster, {start, start + 5})) / 5);
  }
  return std::ranges::minmax(rates);
}

void create_aggregated_policy(SimCluster& cluster, const std::string& rate_name, uint64_t rate) {
  const Json policy = {{"name", "tenant"}, {"type", "aggregated"}, {rate_name, rate}};
  ASSERT_EQ(cluster.call_api("POST", "/v1/policies", policy).status, 201);
  for (size_t host = 0; host < cluster.get_hosts().size(); ++host) {
    cluster.add_disk({.host = host, .policy = "tenant"});
  }
}

class AggregatedLimit : public testing::TestWithParam<uint64_t> {};

TEST_P(AggregatedLimit, HoldsAcrossHostsWhileDemandMovesAndWithoutAManager) {
  SimCluster cluster({.host_count = 3});
  create_aggregated_policy(cluster, "limit", 1000);
  Duration on_time = 1100ms;
  for (const auto& disk : cluster.get_disks()) {
    on_time += 900ms;
    disk->start_workload(
        {.queue_depth = 4, .sizes = {{GetParam()}}, .on_time = on_time, .off_time = 3100ms});
  }
  const check::Period managed_period = cluster.run_period(40s);
  crash_managers(cluster);
  cluster.get_host(0).restart();
  cluster.run_for(10s);
  const double highest =
      measure_window_range(cluster, {managed_period.start, cluster.get_seconds()}).max;
  RecordProperty("highest_window", std::to_string(highest));
  RecordProperty("mean", std::to_string(measure_total_rate(cluster, managed_period)));
  EXPECT_LE(highest, 1000);
  EXPECT_GT(measure_total_rate(cluster, managed_period), 600);
}

TEST_P(AggregatedLimit, HoldsWhileTheShareOfASaturatingDiskIsLowered) {
  SimCluster cluster({.host_count = 2});
  create_aggregated_policy(cluster, "limit", 1000);
  cluster.get_disks()[0]->start_workload({.queue_depth = 2, .sizes = {{GetParam()}}});
  cluster.get_disks()[1]->start_workload({.on_time = 4300ms, .off_time = 6100ms});
  const double highest = measure_window_range(cluster, cluster.run_period(60s)).max;
  RecordProperty("highest_window", std::to_string(highest));
  EXPECT_LE(highest, 1000);
}

INSTANTIATE_TEST_SUITE_P(RequestSizes, AggregatedLimit, testing::Values(8 * kKiB, kMiB, 4 * kMiB));

TEST(AggregatedPolicy, DiskKeepsItsShareWhileALargeReplyWaits) {
  SimCluster cluster({.host_count = 2});
  create_aggregated_policy(cluster, "limit", 200);
  for (size_t index = 2; index < 20; ++index) {
    cluster.add_disk({.host = index % 2, .policy = "tenant"});
  }
  for (const auto& disk : cluster.get_disks()) {
    disk->start_workload({.queue_depth = 1, .sizes = {{kMiB}}});
  }
  // A request costs 12.9 s of an even share, and a stall may add 10 s.
  for (int period_index = 0; period_index < 8; ++period_index) {
    const check::Period period = cluster.run_period(23s);
    for (const auto& disk : cluster.get_disks()) {
      ASSERT_GT(disk->measure_period(period).units_per_second, 0) << "period " << period_index;
    }
  }
}

TEST(AggregatedPolicy, GivesOneDemandingDiskNearlyTheWholeLimit) {
  SimCluster cluster({.host_count = 3});
  create_aggregated_policy(cluster, "limit", 1000);
  cluster.get_disks()[0]->start_workload({});
  cluster.run_for(2s);
  const auto [lowest, highest] = measure_window_range(cluster, cluster.run_period(8s));
  RecordProperty("lowest_window", std::to_string(lowest));
  EXPECT_GE(lowest, 950);
  EXPECT_LE(highest, 1000);
}

TEST(AggregatedPolicy, GivesOneDemandingDiskTheWholeReservationInAStorm) {
  SimCluster cluster({.host_count = 3});
  create_aggregated_policy(cluster, "reservation", 4000);
  for (size_t index = 0; index < 12; ++index) {
    cluster.add_disk({.host = index % 3}).start_workload({.queue_depth = 32, .write_share = 0});
  }
  for (size_t index = 0; index < 2; ++index) {
    SimDisk& disk = *cluster.get_disks()[index];
    disk.start_workload({.queue_depth = 64, .write_share = 0});
    cluster.run_for(2s);
    EXPECT_GE(disk.measure_period(cluster.run_period(5s)).units_per_second, 4000);
    disk.stop_workloads();
  }
}

/// Three disks share a reservation of 4,000 in a storm, with every manager down. The parameter is
/// the number of hosts that they are on.
class AggregatedReservation : public testing::TestWithParam<size_t> {
 protected:
  static constexpr uint64_t kReservation = 4000;

  AggregatedReservation() {
    call_api_checked(
        cluster, "POST", "/v1/policies",
        {{"name", "tenant"}, {"type", "aggregated"}, {"reservation", kReservation}, {"weight", 1}});
    for (size_t index = 0; index < 3; ++index) {
      members.push_back(&cluster.add_disk({.host = index % GetParam(), .policy = "tenant"}));
    }
    for (size_t index = 0; index < 6; ++index) {
      start_reads(cluster.add_disk({.host = index % 3}));
    }
    start_reads(*members[0]);
    cluster.run_for(2s);
    crash_managers(cluster);
  }

  static void start_reads(SimDisk& disk, double rate = 0) {
    disk.start_workload(
        {.rate = rate, .queue_depth = 64, .write_share = 0, .sizes = {{kSectorBytes}}});
  }

  /// Expects the members' rates in the next window, and that they add up to the reservation.
  void expect_rates(const std::array<double, 3>& expected_rates) {
    const check::Period period = cluster.run_period(5s);
    double total_rate = 0;
    for (size_t index = 0; index < members.size(); ++index) {
      const double rate = members[index]->measure_period(period).units_per_second;
      EXPECT_NEAR(rate, expected_rates[index], 0.05 * kReservation) << "disk " << index;
      total_rate += rate;
    }
    EXPECT_GE(total_rate, kReservation);
  }

  SimCluster cluster{{.host_count = 3}};
  std::vector<SimDisk*> members;
};

INSTANTIATE_TEST_SUITE_P(HostCounts, AggregatedReservation, testing::Values(1, 3));

TEST_P(AggregatedReservation, FollowsDemandFromTheFirstWindowWithoutAManager) {
  members[0]->stop_workloads();
  cluster.run_for(1s);
  start_reads(*members[1]);
  expect_rates({0, 4000, 0});
  start_reads(*members[2], 600);
  expect_rates({0, 3400, 600});
  start_reads(*members[0]);
  expect_rates({1700, 1700, 600});
  members[1]->stop_workloads();
  expect_rates({3400, 0, 600});
}

TEST_P(AggregatedReservation, FollowsDemandWhicheverServerIsDown) {
  for (size_t index = 0; index < cluster.get_servers().size(); ++index) {
    cluster.get_server(index).crash();
    members[index % 3]->stop_workloads();
    SimDisk& disk = *members[(index + 1) % 3];
    start_reads(disk);
    cluster.run_for(2s);
    EXPECT_GE(measure_rate(cluster, disk, 1s), kReservation) << "server " << index;
    cluster.get_server(index).start();
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_map().servers(index).is_up(); }));
    ASSERT_TRUE(cluster.wait_until_replicated());
  }
}

TEST(AggregatedPolicy, ReportsAReservationThatAFrozenLimitShareWithholds) {
  SimCluster cluster(kUnfinalizedPool);
  create_aggregated_policy(cluster, "limit", 2000);
  call_api_checked(cluster, "PUT", "/v1/policies/tenant", {{"reservation", 1000}});
  const auto& disks = cluster.get_disks();
  disks[0]->start_workload(kSectorFlood);
  cluster.run_for(8s);
  crash_managers(cluster);
  // The first disk still gets the policy's whole reservation.
  disks[1]->start_workload(kSectorFlood);
  cluster.run_for(20s);
  disks[0]->stop_workloads();
  cluster.run_for(7s);
  cluster.get_manager(0).start();
  cluster.run_for(12s);
  double unmet_seconds = 0;
  const Json page = call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet");
  for (const Json& event : page.at("items")) {
    EXPECT_EQ(event.at("disk"), disks[1]->get_name());
    EXPECT_EQ(event.at("cause"), "manager_unavailable");
    unmet_seconds += event.at("duration_seconds").get<double>();
  }
  EXPECT_THAT(unmet_seconds, testing::AllOf(testing::Gt(1), testing::Lt(15)));
}

/// The first parameter tells whether the disk is also deleted.
class DetachedMember : public testing::TestWithParam<std::tuple<bool, PoolVersion>> {};

INSTANTIATE_TEST_SUITE_P(AggregatedPolicy, DetachedMember,
                         testing::Combine(testing::Bool(), kPoolVersions));

TEST_P(DetachedMember, KeepsItsShareForItsLead) {
  const auto [is_deleted, pool_version] = GetParam();
  SimCluster cluster({.pool_version = pool_version});
  create_aggregated_policy(cluster, "limit", 200);
  SimDisk& detached = *cluster.get_disks()[0];
  const double start = cluster.run_period(7s).start;
  ASSERT_TRUE(detached.get_client().execute_request(check::RequestType::kRead, {0, 3 * kMiB}));
  detached.get_client().close();
  cluster.run_for(100ms);
  call_api_checked(cluster, "POST", "/v1/disks/" + detached.get_name() + "/detach", Json::object());
  if (is_deleted) {
    call_api_checked(cluster, "DELETE", "/v1/disks/" + detached.get_name());
  }
  cluster.get_disks()[1]->start_workload(kSectorFlood);
  const double highest = measure_window_range(cluster, {start, cluster.run_period(13s).end}).max;
  EXPECT_THAT(highest, testing::AllOf(testing::Le(200), testing::Ge(195)));
}

/// The first parameter names what follows the departure of a disk from the policy.
class DepartedMember : public testing::TestWithParam<std::tuple<std::string, PoolVersion>> {};

INSTANTIATE_TEST_SUITE_P(
    AggregatedPolicy, DepartedMember,
    testing::Combine(testing::Values("nothing", "policy_change", "leader_change"), kPoolVersions));

TEST_P(DepartedMember, KeepsItsShareForAWindow) {
  const auto [next_event, pool_version] = GetParam();
  SimCluster cluster({.pool_version = pool_version});
  create_aggregated_policy(cluster, "limit", 200);
  SimDisk& departed = *cluster.get_disks()[0];
  const double start = cluster.run_period(7s).start;
  ASSERT_TRUE(departed.get_client().execute_request(check::RequestType::kRead, {0, 3840 * kKiB}));
  call_api_checked(cluster, "PUT", "/v1/disks/" + departed.get_name() + "/policy",
                   {{"limit", 0}, {"leave_policy", true}});
  if (next_event == "policy_change") {
    call_api_checked(cluster, "PUT", "/v1/policies/tenant", {{"weight", 2}});
  } else if (next_event == "leader_change") {
    cluster.find_leader()->restart();
  }
  cluster.get_disks()[1]->start_workload(kSectorFlood);
  const double highest = measure_window_range(cluster, {start, cluster.run_period(22s).end}).max;
  EXPECT_THAT(highest, testing::AllOf(testing::Le(200), testing::Ge(195)));
}

using MigratingMember = testing::TestWithParam<PoolVersion>;

INSTANTIATE_TEST_SUITE_P(AggregatedPolicy, MigratingMember, kPoolVersions);

TEST_P(MigratingMember, SourceKeepsDrainingUnderANewLeader) {
  SimCluster cluster({.pool_version = GetParam()});
  create_aggregated_policy(cluster, "limit", 200);
  SimDisk& disk = *cluster.get_disks()[0];
  cluster.get_disks()[1]->start_workload(kSectorFlood);
  DiskClient destination(cluster.get_client_environment(), disk.get_history(),
                         start_migration(cluster, disk.get_name(), 1), 0);
  const double start = cluster.run_period(7s).start;
  bool is_complete = false;
  disk.get_client().submit_request(check::RequestType::kRead, {0, 2 * kMiB},
                                   [&](const check::Request&) { is_complete = true; });
  cluster.run_for(500ms);
  destination.submit_request(check::RequestType::kRead, {0, kSectorBytes});
  cluster.run_for(200ms);
  ASSERT_FALSE(is_complete);
  cluster.find_leader()->restart();
  EXPECT_TRUE(cluster.wait_until([&] { return is_complete; }, 10s));
  EXPECT_LE(measure_window_range(cluster, {start, cluster.run_period(5s).end}).max, 200);
}

class RestoredShares : public testing::Test {
 protected:
  explicit RestoredShares(const ClusterOptions& options = kUnfinalizedPool) : cluster(options) {
    call_api_checked(cluster, "POST", "/v1/policies",
                     {{"name", "tenant"}, {"type", "aggregated"}, {"bandwidth", 200 * kUnitBytes}});
  }

  SimDisk& add_member(size_t host) { return cluster.add_disk({.host = host, .policy = "tenant"}); }
  static void start_reads(SimDisk& disk) {
    disk.start_workload({.write_share = 0, .sizes = {{kUnitBytes}}});
  }
  void restore_backup(const std::vector<MetadataEntry>& backup) {
    crash_managers(cluster);
    erase_metadata(cluster);
    ASSERT_TRUE(restore_metadata(cluster, backup, cluster.get_map()));
    cluster.get_manager(0).start();
  }
  /// The host keeps serving its disks.
  void disconnect_from_managers(size_t host) {
    cluster.get_network().block_both_ways({fmt::format("host-{}", host), "manager-0"});
  }

  SimCluster cluster;
};

TEST_F(RestoredShares, DiskKeepsWhatASilentHostGaveUpAfterTheBackup) {
  SimDisk& silent = add_member(0);
  SimDisk& reported = add_member(1);
  reported.get_client().close();
  call_api_checked(cluster, "POST", "/v1/disks/" + reported.get_name() + "/detach", Json::object());
  cluster.run_for(6s);
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  ASSERT_TRUE(cluster.attach_disk(reported, 1));
  start_reads(reported);
  cluster.run_for(5s);
  disconnect_from_managers(0);
  restore_backup(backup);
  start_reads(silent);
  EXPECT_LE(measure_window_range(cluster, cluster.run_period(20s)).max, 200);
  EXPECT_GE(measure_rate(cluster, reported, 5s), 190);
}

TEST_F(RestoredShares, SilentHostKeepsWhatItGainedAfterTheBackup) {
  SimDisk& silent = add_member(0);
  SimDisk& reported = add_member(1);
  cluster.run_for(1s);
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  start_reads(silent);
  cluster.run_for(5s);
  disconnect_from_managers(0);
  restore_backup(backup);
  start_reads(reported);
  EXPECT_LE(measure_window_range(cluster, cluster.run_period(20s)).max, 200);
  cluster.get_network().heal_all();
  EXPECT_LE(measure_window_range(cluster, cluster.run_period(15s)).max, 200);
  EXPECT_GE(measure_rate(cluster, reported, 5s), 95);
}

/// The parameter tells whether the detached disk is purged too.
class FreedEstimate : public RestoredShares, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(RestoredShares, FreedEstimate, testing::Bool());

TEST_P(FreedEstimate, StaysWithTheSilentHost) {
  SimDisk& silent = add_member(0);
  SimDisk& detached = add_member(1);
  cluster.run_for(1s);
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  detached.get_client().close();
  const std::string path = "/v1/disks/" + detached.get_name();
  call_api_checked(cluster, "POST", path + "/detach", Json::object());
  if (GetParam()) {
    call_api_checked(cluster, "DELETE", path, {{"purge", true}});
  }
  start_reads(silent);
  cluster.run_for(7s);
  disconnect_from_managers(0);
  restore_backup(backup);
  ASSERT_GE(measure_rate(cluster, silent, 20s), 195);
  SimDisk& added = cluster.add_disk({.host = std::nullopt, .policy = "tenant"});
  ASSERT_FALSE(cluster.attach_disk(added, 1));
  cluster.get_network().heal_all();
  ASSERT_TRUE(cluster.attach_disk(added, 1));
  start_reads(added);
  EXPECT_LE(measure_window_range(cluster, cluster.run_period(10s)).max, 200);
  EXPECT_GE(measure_rate(cluster, added, 5s), 95);
}

TEST_F(RestoredShares, SilentHostKeepsTheShareOfADiskThatTheBackupLacks) {
  SimDisk& reported = add_member(0);
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  start_reads(add_member(1));
  cluster.run_for(5s);
  disconnect_from_managers(1);
  restore_backup(backup);
  start_reads(reported);
  const double start = cluster.run_period(15s).start;
  EXPECT_THAT(call_api_checked(cluster, "GET", "/v1/events").dump(),
              testing::HasSubstr("not reported since the restore: host-1;"));
  cluster.get_manager(0).restart();
  cluster.run_for(20s);
  cluster.get_network().heal_all();
  EXPECT_LE(measure_window_range(cluster, {start, cluster.run_period(15s).end}).max, 200);
  EXPECT_GE(measure_rate(cluster, reported, 5s), 95);
}

TEST_F(RestoredShares, LateDiskKeepsAnIdleShareIfASilentHostHasTheTotal) {
  SimDisk& first = add_member(0);
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  SimDisk& late = add_member(1);
  start_reads(late);
  disconnect_from_managers(1);
  restore_backup(backup);
  start_reads(first);
  cluster.run_for(10s);
  call_api_checked(cluster, "PUT", "/v1/policies/tenant", Json::object());
  cluster.run_for(2s);
  ASSERT_GE(measure_rate(cluster, first, 5s), 195);
  cluster.get_host(0).crash();
  cluster.get_network().heal_all();
  cluster.run_for(20s);
  EXPECT_EQ(call_api_checked(cluster, "GET", "/v1/disks/" + late.get_name())["policy"], "tenant");
  EXPECT_GE(measure_rate(cluster, late, 5s), 4);
}

class RestoredLedger : public RestoredShares {
 protected:
  RestoredLedger() : RestoredShares({}) {}
};

TEST_F(RestoredLedger, CountsADiskOfASilentHostThatTheBackupLacks) {
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  start_reads(add_member(1));
  disconnect_from_managers(1);
  restore_backup(backup);
  cluster.run_for(10s);
  start_reads(add_member(0));
  EXPECT_LE(measure_window_range(cluster, cluster.run_period(8s)).max, 200);
  for (const auto& disk : cluster.get_disks()) {
    EXPECT_GE(measure_rate(cluster, *disk, 5s), 95);
  }
}

TEST(AggregatedPolicy, ShortBurstsOfOtherDisksLeaveABusyOneTheReservation) {
  SimCluster cluster;
  create_aggregated_policy(cluster, "limit", 2000);
  call_api_checked(cluster, "PUT", "/v1/policies/tenant", {{"reservation", 1500}});
  for (size_t index = 0; index < 20; ++index) {
    cluster.add_disk({.host = index % 2, .policy = "tenant"})
        .start_workload({.rate = 2, .is_poisson = true, .batch_size = 4, .write_share = 0});
  }
  cluster.get_disks()[0]->start_workload({.write_share = 0, .sizes = {{kSectorBytes}}});
  cluster.run_for(3s);
  const auto [lowest, highest] = measure_window_range(cluster, cluster.run_period(20s));
  RecordProperty("lowest_window", std::to_string(lowest));
  EXPECT_GE(lowest, 1500);
  EXPECT_LE(highest, 2000);
}

/// The parameter names the rate that the policy limits.
class WithheldReservation : public testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(AggregatedPolicy, WithheldReservation,
                         testing::Values("limit", "bandwidth"));

TEST_P(WithheldReservation, IsReportedWhileASilentHostHoldsTheShare) {
  SimCluster cluster(kUnfinalizedPool);
  create_aggregated_policy(cluster, GetParam(), GetParam() == "limit" ? 2000 : 2000 * kUnitBytes);
  call_api_checked(cluster, "PUT", "/v1/policies/tenant", {{"reservation", 1000}});
  const auto& disks = cluster.get_disks();
  disks[0]->start_workload({.write_share = 0});
  cluster.run_for(3s);
  cluster.get_host(0).crash();
  cluster.run_for(8s);
  disks[1]->start_workload({.write_share = 0});
  ASSERT_LT(measure_rate(cluster, *disks[1], 8s), 1000);
  const Json page = call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet");
  ASSERT_THAT(page.at("items"), testing::Not(testing::IsEmpty()));
  for (const Json& event : page.at("items")) {
    EXPECT_EQ(event.at("disk"), disks[1]->get_name());
    EXPECT_EQ(event.at("cause"), "limit");
  }
}

/// The parameter is the limit. Only the lower one leaves a disk that wakes up too small a share.
class AlternatingLoad : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(AggregatedPolicy, AlternatingLoad, testing::Values(1100, 100'000));

TEST_P(AlternatingLoad, HasEventsExactlyIfThePolicyMissesItsReservation) {
  SimCluster cluster;
  create_aggregated_policy(cluster, "limit", GetParam());
  call_api_checked(cluster, "PUT", "/v1/policies/tenant", {{"reservation", 1000}});
  const double start = cluster.run_period(6s).end;
  for (size_t turn = 0; turn < 6; ++turn) {
    SimDisk& disk = *cluster.get_disks()[turn % 2];
    disk.start_workload({.write_share = 0, .sizes = {{kSectorBytes}}});
    cluster.run_for(2s);
    disk.stop_workloads();
  }
  const bool is_missed = measure_window_range(cluster, {start, cluster.get_seconds()}).min < 1000;
  cluster.run_for(3s);
  const Json page = call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet");
  EXPECT_EQ(page.at("items").empty(), !is_missed) << page;
}

}  // namespace
}  // namespace flowdisk::sim
