// The ledger of an aggregated limit, measured at the clients with every manager down.
#include <gmock/gmock.h>

#include "base/checksum.h"
#include "check/limits.h"
#include "placement/ledger_group.h"
#include "protocol/attachment_token.h"
#include "protocol/host_state.pb.h"
#include "simulation/host_support.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

const WorkloadOptions kSectorReads{.write_share = 0, .sizes = {{kSectorBytes}}};

class LedgerPool : public SimCluster {
 public:
  /// Each disk is on the next host.
  LedgerPool(uint64_t limit, size_t disk_count, const ClusterOptions& options = {.host_count = 3},
             uint64_t disk_bytes = 16 * kMiB)
      : SimCluster(options), limit_(limit) {
    call_api_checked(*this, "POST", "/v1/policies",
                     {{"name", "tenant"}, {"type", "aggregated"}, {"limit", limit}});
    for (size_t index = 0; index < disk_count; ++index) {
      add_disk({.host = index % options.host_count, .size_bytes = disk_bytes, .policy = "tenant"});
    }
  }

  SimDisk& get_disk(size_t index) { return *get_disks().at(index); }
  void start_all_disks(const WorkloadOptions& workload) {
    for (const auto& disk : get_disks()) {
      disk->start_workload(workload);
    }
  }
  const pb::Group& get_ledger_group() const {
    const std::string token = compute_policy_token(std::string(32, 's'), "tenant");
    return get_map().groups(static_cast<int>(select_ledger_group(get_map(), token)));
  }
  ServerNode& get_primary() {
    return get_server(select_ledger_primary(get_ledger_group()).server());
  }

  double measure_total_rate(check::Period period) {
    double rate = 0;
    for (const auto& disk : get_disks()) {
      rate += disk->measure_period(period).units_per_second;
    }
    return rate;
  }
  /// Returns the longest time in `period` without a completion of `disk`, in steps of 100 ms.
  static double measure_stall(const SimDisk& disk, check::Period period) {
    int longest_count = 0;
    for (int step = 0, count = 0; period.start + 0.1 * (step + 1) <= period.end; ++step) {
      const double start = period.start + 0.1 * step;
      count = disk.measure_period({start, start + 0.1}).units_per_second > 0 ? 0 : count + 1;
      longest_count = std::max(longest_count, count);
    }
    return 0.1 * longest_count;
  }
  /// Checks the window that ends at each completion. Returns the highest part of the budget.
  double expect_limit() {
    check::DiskRecord total{.info = {.limit = limit_}};
    for (const auto& disk : get_disks()) {
      std::ranges::copy(disk->get_record().requests, std::back_inserter(total.requests));
    }
    const check::LimitResult result = check::check_limits(total);
    EXPECT_GT(result.window_count, 0);
    EXPECT_EQ(result.exceeded_count, 0) << result.peak_ratio << " at " << result.peak_time;
    return result.peak_ratio;
  }

 private:
  uint64_t limit_;
};

TEST(LimitLedger, DividesTheLimitEquallyWhateverTheRequestSizes) {
  LedgerPool pool(1000, 3);
  crash_managers(pool);
  pool.get_disk(0).start_workload(kSectorReads);
  pool.run_for(1s);
  const double lone_rate = pool.measure_total_rate(pool.run_period(10s));
  RecordProperty("lone_rate", std::to_string(lone_rate));
  EXPECT_GE(lone_rate, 990);
  pool.get_disk(1).start_workload({.queue_depth = 1, .write_share = 0, .sizes = {{kSectorBytes}}});
  pool.get_disk(2).start_workload({.queue_depth = 4, .write_share = 0, .sizes = {{256 * kKiB}}});
  const check::Period period = pool.run_period(15s);
  for (const auto& disk : pool.get_disks()) {
    EXPECT_NEAR(disk->measure_period(period).units_per_second, 333, 33) << disk->get_name();
  }
  RecordProperty("shared_rate", std::to_string(pool.measure_total_rate(period)));
  EXPECT_GE(pool.measure_total_rate(period), 985);
  pool.expect_limit();
}

TEST(LimitLedger, HoldsWithLargeRequestsOfManyDisks) {
  LedgerPool pool(200, 20);
  crash_managers(pool);
  pool.start_all_disks({.queue_depth = 1, .write_share = 0, .sizes = {{kMiB}}});
  const check::Period period = pool.run_period(60s);
  // Seven requests fit into a window.
  RecordProperty("rate", std::to_string(pool.measure_total_rate(period)));
  EXPECT_GE(pool.measure_total_rate(period), 0.95 * 7 * 128 / 5);
  // One request of each disk takes 14.4 s, and the disks keep their order.
  for (const auto& disk : pool.get_disks()) {
    EXPECT_LT(LedgerPool::measure_stall(*disk, period), 15) << disk->get_name();
  }
  pool.expect_limit();
}

TEST(LimitLedger, RequestsKeepTheirOrderWhenTheAccountsExpire) {
  LedgerPool pool(200, 20);
  crash_managers(pool);
  pool.start_all_disks({.queue_depth = 1, .write_share = 0, .sizes = {{kMiB}}});
  const double start = pool.get_seconds();
  for (int round = 0; round < 5; ++round) {
    pool.run_for(10s);
    for (const bool is_paused : {true, false}) {
      for (ServerNode* server : pool.get_servers()) {
        server->set_paused(is_paused);
      }
      pool.run_for(1500ms);
    }
  }
  // A request costs 12.9 s of an even share, and a stall may add 10 s.
  for (const auto& disk : pool.get_disks()) {
    EXPECT_LT(LedgerPool::measure_stall(*disk, {start, pool.get_seconds()}), 23)
        << disk->get_name();
  }
  pool.expect_limit();
}

/// The parameter is the limit. A request of 32 MiB costs 82% of a window at the first, and two
/// windows at the second.
class LargestRequests : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(LimitLedger, LargestRequests, testing::Values(1000, 400));

TEST_P(LargestRequests, KeepTheLimitAndStallNoOtherDisk) {
  LedgerPool pool(GetParam(), 3, {.host_count = 3}, kMaxRequestBytes);
  crash_managers(pool);
  for (size_t index = 0; index < 2; ++index) {
    pool.get_disk(index).start_workload(
        {.queue_depth = 1, .write_share = 0, .sizes = {{kMaxRequestBytes}}});
  }
  pool.get_disk(2).start_workload(kSectorReads);
  const check::Period period = pool.run_period(70s);
  for (const auto& disk : pool.get_disks()) {
    RecordProperty(disk->get_name(), std::to_string(disk->measure_period(period).units_per_second));
    EXPECT_GT(disk->measure_period(period).units_per_second, 0.2 * GetParam()) << disk->get_name();
  }
  RecordProperty("stall", std::to_string(LedgerPool::measure_stall(pool.get_disk(2), period)));
  EXPECT_LT(LedgerPool::measure_stall(pool.get_disk(2), period), 6);
  EXPECT_LE(pool.measure_total_rate(period), GetParam());
  pool.expect_limit();
}

TEST(LimitLedger, MeetsAReservationWhileLoadMovesAndAHostDies) {
  LedgerPool pool(1100, 3);
  call_api_checked(pool, "PUT", "/v1/policies/tenant", {{"reservation", 1000}});
  pool.run_for(1s);
  crash_managers(pool);
  const double start = pool.get_seconds();
  for (size_t turn = 0; turn < 8; ++turn) {
    SimDisk& disk = pool.get_disk(turn < 6 ? turn % 3 : turn % 2);
    disk.start_workload(kSectorReads);
    pool.run_for(2s);
    if (turn == 5) {
      pool.get_host(2).set_paused(true);
    }
    disk.stop_workloads();
  }
  double lowest_rate = 1100;
  for (int step = 0; step <= 110; ++step) {
    const double window_start = start + 0.1 * step;
    lowest_rate = std::min(lowest_rate, pool.measure_total_rate({window_start, window_start + 5}));
  }
  RecordProperty("lowest_rate", std::to_string(lowest_rate));
  EXPECT_GE(lowest_rate, 1000);
  pool.expect_limit();
}

/// The parameter names the fault of the ledger's primary, and has the longest stall in seconds.
class PrimaryFault : public testing::TestWithParam<std::pair<std::string, double>> {};

INSTANTIATE_TEST_SUITE_P(LimitLedger, PrimaryFault,
                         testing::Values(std::pair("crash", 1), std::pair("restart", 1),
                                         std::pair("reboot", 1), std::pair("pause", 2.5),
                                         std::pair("pool_restart", 8)),
                         [](const auto& info) { return info.param.first; });

TEST_P(PrimaryFault, KeepsTheLimitAndStallsBriefly) {
  const auto& [fault, max_stall_seconds] = GetParam();
  LedgerPool pool(500, 2);
  crash_managers(pool);
  // Returns the longest stall.
  const auto run_fault = [&] {
    ServerNode& primary = pool.get_primary();
    if (fault == "crash") {
      primary.crash();
    } else if (fault == "restart") {
      primary.restart();
    } else if (fault == "reboot") {
      primary.terminate();
    } else if (fault == "pause") {
      primary.set_paused(true);
    } else {
      for (ServerNode* server : pool.get_servers()) {
        server->restart();
      }
    }
    const double stall = LedgerPool::measure_stall(pool.get_disk(0), pool.run_period(8s));
    if (primary.is_running()) {
      primary.set_paused(false);
    } else {
      primary.start();
    }
    return std::max(stall, LedgerPool::measure_stall(pool.get_disk(0), pool.run_period(10s)));
  };
  // A successor that did not know this request would allow 160% in its window.
  ASSERT_TRUE(
      pool.get_disk(1).get_client().execute_request(check::RequestType::kRead, {0, 12 * kMiB}));
  pool.get_disk(0).start_workload(kSectorReads);
  run_fault();
  const double stall = run_fault();
  RecordProperty("stall", std::to_string(stall));
  EXPECT_LT(stall, max_stall_seconds);
  EXPECT_GE(pool.measure_total_rate(pool.run_period(5s)), 490);
  pool.expect_limit();
}

/// The parameter tells whether the whole pool restarts first, so that no member knows the window.
class RestartsInTurn : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(LimitLedger, RestartsInTurn, testing::Bool());

TEST_P(RestartsInTurn, PassTheWindowOn) {
  LedgerPool pool(500, 2);
  crash_managers(pool);
  pool.get_disk(0).start_workload(kSectorReads);
  pool.run_for(2s);
  const double start = pool.get_seconds();
  for (ServerNode* server : GetParam() ? pool.get_servers() : std::vector<ServerNode*>()) {
    server->restart();
  }
  for (int round = 0; round < 12; ++round) {
    pool.run_for(1s);
    ASSERT_TRUE(pool.wait_until_replicated());
    ServerNode& primary = pool.get_primary();
    primary.terminate();
    ASSERT_TRUE(pool.wait_until([&] { return !primary.is_running(); }));
    primary.start();
  }
  const double stall = LedgerPool::measure_stall(pool.get_disk(0), {start, pool.get_seconds()});
  RecordProperty("stall", std::to_string(stall));
  EXPECT_LT(stall, GetParam() ? 8 : 1);
  pool.expect_limit();
}

TEST(LimitLedger, NewMemberWaitsUntilThePreviousMembersHaveStoppedGranting) {
  LedgerPool pool(500, 2, {.server_count = 6, .host_count = 1, .layout = {.group_count = 1}});
  crash_managers(pool);
  const ServerId first = pool.get_ledger_group().members(0).server();
  const ServerId second = pool.get_ledger_group().members(1).server();
  const std::vector<std::string> side{"host-0", pool.get_server(first).get_name(),
                                      pool.get_server(second).get_name()};
  const auto isolate_from_other_side = [&](const std::string& machine) {
    for (const LinkFilter& link : pool.list_outgoing_links(side)) {
      if (link.source == machine) {
        pool.get_network().block_both_ways(link);
      }
    }
  };
  // Neither member nor the host learns of the map that replaces the second member.
  pool.get_network().block_both_ways({side[1], SimMetadata::kMachine});
  isolate_from_other_side(side[0]);
  isolate_from_other_side(side[2]);
  ASSERT_TRUE(pool.get_simulation().run_until(
      [&] { return !pool.get_map().servers(static_cast<int>(second)).is_up(); }, 10s));
  isolate_from_other_side(side[1]);
  pool.run_for(8s);
  ASSERT_TRUE(
      pool.get_disk(1).get_client().execute_request(check::RequestType::kRead, {0, 12 * kMiB}));
  pool.get_server(second).crash();
  pool.get_server(first).restart();
  pool.get_network().heal_all();
  pool.get_disk(0).start_workload(kSectorReads);
  EXPECT_LT(LedgerPool::measure_stall(pool.get_disk(0), pool.run_period(12s)), 8);
  pool.expect_limit();
}

// The second restart ends the first wait just before its first grant.
TEST(LimitLedger, TwoRestartsOfAllMembersStallForOneWait) {
  LedgerPool pool(500, 2);
  crash_managers(pool);
  pool.get_disk(0).start_workload(kSectorReads);
  pool.run_for(2s);
  const double start = pool.get_seconds();
  for (const Duration delay : {5500ms, 10'000ms}) {
    for (ServerNode* server : pool.get_servers()) {
      server->restart();
    }
    pool.run_for(delay);
  }
  pool.expect_limit();
  const double stall = LedgerPool::measure_stall(pool.get_disk(0), {start, pool.get_seconds()});
  EXPECT_LT(stall, 13);
  expect_unless_open_bug("FAIL-31", stall, testing::Lt(10));
}

nlohmann::json diagnose_first_disk(SimCluster& cluster) {
  return call_api_checked(cluster, "GET", "/v1/disks/disk-0/diagnosis");
}

TEST(LimitLedger, ReportsAnOutageAsAWaitForTheServers) {
  LedgerPool pool(5000, 1);
  pool.get_disk(0).start_workload({.rate = 5, .write_share = 0});
  pool.run_for(6s);
  EXPECT_NE(diagnose_first_disk(pool).at("bottleneck"), "limit");
  for (ServerNode* server : pool.get_servers()) {
    server->frame_filter = [](const Identity&, const Frame& frame) {
      pb::ClientMessage message;
      return frame.type == MessageType::kClient && frame.parse(message) && message.has_ledger()
                 ? kDropFrame
                 : kDeliverFrame;
    };
  }
  pool.run_for(12s);
  const nlohmann::json diagnosis = diagnose_first_disk(pool);
  EXPECT_EQ(diagnosis.at("bottleneck"), "stalled");
  EXPECT_NE(diagnosis.at("flow").at("reason"), "limit");
  EXPECT_NEAR(diagnosis.at("flow").at("wait_seconds"), 11.5, 0.6);
  EXPECT_EQ(call_api_checked(pool, "GET", "/v1/status").at("stalled_flows"), 1);
  for (ServerNode* server : pool.get_servers()) {
    server->frame_filter = nullptr;
  }
  pool.run_for(4s);
  EXPECT_NE(diagnose_first_disk(pool).at("bottleneck"), "limit");
}

TEST(LimitLedger, ReportsTheWaitOfANewLedgerAsOneForTheServers) {
  LedgerPool pool(5000, 1);
  pool.get_disk(0).start_workload({.rate = 5, .write_share = 0});
  pool.run_for(2s);
  for (ServerNode* server : pool.get_servers()) {
    server->restart();
  }
  pool.run_for(5s);
  const nlohmann::json flow = diagnose_first_disk(pool).at("flow");
  EXPECT_NE(flow.at("reason"), "limit");
  EXPECT_GT(flow.at("wait_seconds"), 4);
}

TEST(LimitLedger, ReportsAnExhaustedLimitAsNoWaitForTheServers) {
  for (const uint64_t bytes : {kSectorBytes, kMiB}) {
    LedgerPool pool(200, 4);
    pool.start_all_disks({.queue_depth = 1, .write_share = 0, .sizes = {{bytes}}});
    pool.run_for(10s);
    for (int sample = 0; sample < 10; ++sample) {
      pool.run_for(700ms);
      const nlohmann::json diagnosis = diagnose_first_disk(pool);
      EXPECT_EQ(diagnosis.at("bottleneck"), "limit");
      EXPECT_EQ(diagnosis.at("flow").at("reason"), "limit");
      EXPECT_LT(diagnosis.at("flow").at("wait_seconds"), 0.1);
    }
  }
}

/// The parameters are the limit that host-0 states, and whether it keeps the manager's signature.
class ForgedRates : public testing::TestWithParam<std::tuple<uint64_t, bool>> {};

INSTANTIATE_TEST_SUITE_P(LimitLedger, ForgedRates,
                         testing::Combine(testing::Values(1, 100'000), testing::Bool()));

TEST_P(ForgedRates, ChangeNoLimitOfAnotherHost) {
  const auto [limit, keeps_signature] = GetParam();
  LedgerPool pool(500, 3, {.host_count = 2});
  SimDisk& other = pool.add_disk({.host = 1, .policy = "tenant"});
  pool.get_disk(1).start_workload(kSectorReads);
  other.start_workload(kSectorReads);
  pool.run_for(1s);
  HostNode& host = pool.get_host(0);
  host.crash();
  pool.get_network().block_both_ways({"host-0", "manager-0"});
  pb::HostStateFile file;
  pb::HostState state;
  ASSERT_TRUE(file.ParseFromString(host.state_file.contents) &&
              state.ParseFromString(file.state()));
  pb::Attachment& attachment = *state.mutable_disks(0)->mutable_attachment();
  attachment.set_revision(UINT64_MAX);
  attachment.mutable_policy()->set_limit(limit);
  attachment.mutable_signed_rates()->set_revision(UINT64_MAX);
  attachment.mutable_signed_rates()->mutable_rates()->set_units(limit);
  if (!keeps_signature) {
    attachment.clear_signed_rates();
  }
  file.set_state(state.SerializeAsString());
  file.set_checksum(compute_crc32c(std::as_bytes(std::span(file.state()))));
  host.state_file.contents = file.SerializeAsString();
  host.start();
  for (const size_t index : {0, 2}) {
    pool.get_disk(index).get_client().submit_request(check::RequestType::kRead, {0, kSectorBytes});
  }
  pool.run_for(2s);
  EXPECT_NEAR(pool.measure_total_rate(pool.run_period(5s)), 495, 5);
  call_api_checked(pool, "PUT", "/v1/policies/tenant", {{"limit", 300}});
  pool.run_for(1s);
  EXPECT_NEAR(pool.measure_total_rate(pool.run_period(5s)), 296, 4);
}

/// The parameter says whether the leader changes after the disk of host-0 has left the policy.
class FormerMember : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(LimitLedger, FormerMember, testing::Bool());

// The host misses the command, and so keeps drawing with the policy's token.
TEST_P(FormerMember, TakesNoTokensOfThePolicy) {
  LedgerPool pool(500, 2, {.host_count = 2});
  pool.start_all_disks(kSectorReads);
  pool.run_for(7s);
  EXPECT_NEAR(pool.get_disk(1).measure_period(pool.run_period(5s)).units_per_second, 248, 10);
  pool.get_network().block_both_ways({"host-0", "manager-0"});
  call_api_checked(pool, "PUT", "/v1/disks/disk-0/policy", {{"leave_policy", true}});
  if (GetParam()) {
    pool.get_manager(0).restart();
  }
  pool.run_for(15s);
  const check::Period period = pool.run_period(5s);
  EXPECT_NEAR(pool.get_disk(1).measure_period(period).units_per_second, 495, 5);
  EXPECT_NEAR(pool.get_disk(0).measure_period(period).units_per_second, 495, 5);
}

TEST(LimitLedger, SharesTheLimitWithAHostThatJoinsThePolicyLater) {
  LedgerPool pool(500, 1, {.host_count = 2});
  pool.start_all_disks(kSectorReads);
  pool.run_for(7s);
  SimDisk& disk = pool.add_disk({.host = 1, .policy = "tenant"});
  const double start = pool.get_seconds();
  disk.start_workload(kSectorReads);
  EXPECT_NEAR(pool.measure_total_rate(pool.run_period(10s)), 495, 5);
  EXPECT_EQ(pool.measure_stall(disk, {start, start + 10}), 0);
  pool.expect_limit();
}

class RandomLedgerFaults : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(LimitLedger, RandomLedgerFaults, testing::Range<uint64_t>(1, 5));

TEST_P(RandomLedgerFaults, NeverExceedTheLimit) {
  const auto seed = GetParam() + static_cast<uint64_t>(4 * GTEST_FLAG_GET(random_seed));
  LedgerPool pool(300, 4, {.seed = seed, .host_count = 3, .max_clock_drift = 1e-3});
  crash_managers(pool);
  pool.start_all_disks({.queue_depth = 2,
                        .write_share = 0.1,
                        .sizes = {{kSectorBytes, 400}, {kMiB, 2}, {6 * kMiB, 1}},
                        .on_time = 3s,
                        .off_time = 1s});
  Random& random = pool.get_simulation().get_random();
  for (int round = 0; round < 12; ++round) {
    const pb::Group& group = pool.get_ledger_group();
    ServerNode& server = pool.get_server(
        group.members(static_cast<int>(random.generate_below(group.members_size()))).server());
    HostNode& host = pool.get_host(random.generate_below(3));
    const Duration duration = random.generate_duration({100ms, 5s});
    switch (random.generate_below(6)) {
      case 0:
        server.crash();
        pool.run_for(duration);
        server.start();
        break;
      case 1:
        pause_node(pool, server, duration);
        break;
      case 2:
        pause_node(pool, host, duration);
        break;
      case 3:
        host.restart();
        break;
      case 4:
        pool.isolate_machines({server.get_name(), host.get_name()});
        pool.run_for(duration);
        break;
      default:
        pool.cut_direct_paths(random.generate_below(3), random.generate_below(2));
        pool.run_for(duration);
    }
    pool.get_network().heal_all();
    pool.run_for(random.generate_duration({100ms, 5s}));
  }
  pool.run_for(10s);
  EXPECT_GT(pool.measure_total_rate(pool.run_period(10s)), 100);
  EXPECT_GT(pool.expect_limit(), 0.9);
}

TEST(LimitLedger, CountsTheRepliesOfAPausedClientFromWhenItReadsThem) {
  LedgerPool pool(100, 2);
  crash_managers(pool);
  SimProcess process(pool.get_simulation(), "paused-client");
  const auto network = pool.get_network().attach(process, {});
  SimDisk& paused_disk = pool.get_disk(0);
  DiskClient client({process, *network}, paused_disk.get_history(),
                    paused_disk.get_client().get_socket_path(), 0);
  ASSERT_TRUE(client.execute_request(check::RequestType::kRead, {0, kSectorBytes}));
  for (uint64_t index = 0; index < 16; ++index) {
    client.submit_request(check::RequestType::kRead, {index * 32 * kKiB, 32 * kKiB});
  }
  pool.run_for(1ms);
  process.set_paused(true);
  pool.get_disk(1).start_workload(kSectorReads);
  pool.run_for(7s);
  EXPECT_GE(measure_rate(pool, pool.get_disk(1), 5s), 80);
  process.set_paused(false);
  pool.run_for(7s);
  EXPECT_GE(measure_rate(pool, pool.get_disk(1), 5s), 98);
  pool.expect_limit();
}

TEST(LimitLedger, TakesOverFromTheSharesWithoutAStall) {
  LedgerPool pool(500, 2, {.host_count = 3, .pool_version = kThirdPoolVersion});
  pool.run_for(8s);
  ASSERT_TRUE(
      pool.get_disk(0).get_client().execute_request(check::RequestType::kRead, {0, 8 * kMiB}));
  pool.get_disk(1).start_workload(kSectorReads);
  call_api_checked(pool, "POST", "/v1/upgrade/finalize", {{"force", true}});
  EXPECT_LT(LedgerPool::measure_stall(pool.get_disk(1), pool.run_period(10s)), 1);
  crash_managers(pool);
  EXPECT_GE(pool.measure_total_rate(pool.run_period(5s)), 490);
  pool.expect_limit();
}

TEST(LimitLedger, AppliesEachChangedLimitWithinASecond) {
  LedgerPool pool(1000, 3);
  pool.start_all_disks(kSectorReads);
  pool.run_for(2s);
  for (const double limit : {300, 900, 100}) {
    call_api_checked(pool, "PUT", "/v1/policies/tenant", {{"limit", static_cast<int>(limit)}});
    pool.run_for(1s);
    EXPECT_THAT(pool.measure_total_rate(pool.run_period(5s)),
                testing::AllOf(testing::Ge(0.97 * limit), testing::Le(limit)));
  }
}

TEST(LimitLedger, CountsADiskFromWhenItJoinsUntilItLeaves) {
  LedgerPool pool(600, 1);
  SimDisk& other = pool.add_disk({.name = "other", .host = 1, .limit = 1000});
  pool.start_all_disks(kSectorReads);
  pool.run_for(2s);
  const auto expect_rates = [&](double member_rate, double other_rate) {
    pool.run_for(1s);
    const check::Period period = pool.run_period(5s);
    EXPECT_NEAR(pool.get_disk(0).measure_period(period).units_per_second, member_rate, 15);
    EXPECT_NEAR(other.measure_period(period).units_per_second, other_rate, 15);
    EXPECT_LE(pool.measure_total_rate(period), member_rate + other_rate);
  };
  call_api_checked(pool, "PUT", "/v1/disks/other/policy", {{"policy", "tenant"}});
  expect_rates(300, 300);
  call_api_checked(pool, "PUT", "/v1/disks/other/policy", {{"leave_policy", true}, {"limit", 200}});
  expect_rates(600, 200);
}

TEST(LimitLedger, AppliesALowerLimitToAHostThatMissedIt) {
  LedgerPool pool(1000, 2);
  pool.start_all_disks(kSectorReads);
  pool.get_network().block_both_ways({"host-1", "manager-0"});
  call_api_checked(pool, "PUT", "/v1/policies/tenant", {{"limit", 200}});
  pool.run_for(1s);
  EXPECT_LE(pool.measure_total_rate(pool.run_period(5s)), 200);
  EXPECT_NEAR(pool.measure_total_rate(pool.run_period(5s)), 198, 2);
}

}  // namespace
}  // namespace flowdisk::sim
