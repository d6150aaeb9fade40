// Slow servers go on leave: several at once, and without a rebuild.
#include <gmock/gmock.h>

#include "placement/voluntary_eviction.h"
#include "simulation/open_bug.h"
#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

/// Six servers of 2,000 units/s. The disk writes only to its first 3 MiB, which reach every group.
class LeaveForSlowness : public testing::Test {
 protected:
  static constexpr uint64_t kWrittenBytes = 3 * kMiB;

  LeaveForSlowness() {
    EXPECT_TRUE(disk.write_range({0, disk.get_size()}));
    disk.start_workload({.rate = 100, .write_share = 1, .range = {0, kWrittenBytes}});
    cluster.run_for(2s);
    count_copied_bytes(cluster, copied_bytes);
  }

  const pb::ServerEntry& get_entry(ServerId server) const {
    return cluster.get_map().servers(static_cast<int>(server));
  }
  void set_device_speed(ServerId server, double speed) {
    cluster.get_server(server).get_role().set_model_speed(speed);
    cluster.record_failover("a device changes its speed");
  }
  bool slow_down_until_on_leave(ServerId server) {
    set_device_speed(server, 0.1);
    return cluster.wait_until([&] { return is_on_leave(get_entry(server)); }, 10s);
  }
  std::string get_problem(ServerId server) {
    return cluster.call_api("GET", fmt::format("/v1/servers/server-{}", server))
        .body.at("problem")
        .dump();
  }
  void expect_promises() {
    EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
    expect_intact_copies(cluster);
  }

  uint64_t copied_bytes = 0;
  SimCluster cluster{{.server_count = 6}};
  SimDisk& disk = cluster.add_disk({.size_bytes = 24 * kMiB, .reservation = 100});
};

TEST_F(LeaveForSlowness, TwoServersLeaveAndOneStaysInTheirCommonGroups) {
  ASSERT_TRUE(slow_down_until_on_leave(1));
  ASSERT_TRUE(slow_down_until_on_leave(2));
  EXPECT_FALSE(slow_down_until_on_leave(3));
  set_device_speed(3, 1);
  EXPECT_FALSE(get_entry(1).is_up());
  EXPECT_THAT(get_problem(2), HasSubstr("is leaving its groups (its device is too slow"));
  for (const pb::Group& group : cluster.get_map().groups()) {
    EXPECT_EQ(find_member(group, 2) != nullptr,
              is_home_server(group, 1) && is_home_server(group, 2));
    EXPECT_GE(count_live_copies(cluster.get_map(), group), 1);
    EXPECT_EQ(group.members_size(), 2);
  }
  EXPECT_EQ(copied_bytes, 0);
  EXPECT_EQ(cluster.call_api("GET", "/v1/servers/server-2").body.at("capacity_device_iops"), 0);

  for (const ServerId server : {2, 1}) {
    set_device_speed(server, 1);
    EXPECT_TRUE(cluster.wait_until([&] { return !is_on_leave(get_entry(server)); }, 15s));
  }
  expect_promises();
  EXPECT_LE(copied_bytes, kWrittenBytes);
}

TEST_F(LeaveForSlowness, TheSecondServerLeavesAllGroupsOnceTheFirstIsBack) {
  ASSERT_TRUE(slow_down_until_on_leave(1));
  ASSERT_TRUE(slow_down_until_on_leave(2));
  set_device_speed(1, 1);
  EXPECT_TRUE(cluster.wait_until([&] { return is_out_on_leave(get_entry(2)); }, 30s));
  EXPECT_TRUE(get_entry(1).is_up());
  set_device_speed(2, 1);
  expect_promises();
}

TEST_F(LeaveForSlowness, ACrashStartsTheRebuildAtOnce) {
  ASSERT_TRUE(slow_down_until_on_leave(1));
  ASSERT_TRUE(slow_down_until_on_leave(2));
  cluster.get_server(1).crash(CrashKind::kPowerLoss);
  EXPECT_TRUE(cluster.wait_until([&] { return copied_bytes > 0; }, 6s));
  ASSERT_TRUE(cluster.wait_until([&] { return is_out_on_leave(get_entry(2)); }));
  cluster.get_server(2).crash();
  EXPECT_TRUE(cluster.wait_until([&] { return !is_on_leave(get_entry(2)); }, 1s));
  expect_promises();
}

TEST_F(LeaveForSlowness, IoContinuesWhenThePartnerOfBothFailsForGood) {
  ASSERT_TRUE(slow_down_until_on_leave(1));
  ASSERT_TRUE(slow_down_until_on_leave(2));
  cluster.run_for(3s);
  cluster.get_server(0).crash(CrashKind::kPowerLoss);
  cluster.record_failover("a partner fails");
  cluster.run_for(12s);
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));
  EXPECT_LT(cluster.get_longest_stall(), 10);
  set_device_speed(1, 1);
  set_device_speed(2, 1);
  EXPECT_TRUE(cluster.stop_workloads());
  expect_intact_copies(cluster);
}

TEST_F(LeaveForSlowness, StartsDuringTheRebuildOfAnotherServer) {
  for (ServerNode* server : cluster.get_servers()) {
    SingleGroupCluster::drop_fetch_replies(*server);
  }
  cluster.get_server(0).crash();
  ASSERT_TRUE(slow_down_until_on_leave(1));
  for (const pb::Group& group : cluster.get_map().groups()) {
    // It stays only as the source or the target of a rebuild.
    EXPECT_TRUE(find_member(group, 1) == nullptr || is_home_server(group, 0));
    EXPECT_FALSE(group.has_absent_server() && is_home_server(group, 0));
  }
}

TEST_F(LeaveForSlowness, IsReportedAndEndsWhileTwoFailedServersLeaveGroupsUnavailable) {
  ASSERT_TRUE(cluster.stop_workloads());
  const auto home_servers = cluster.get_map().groups(3).home_servers();
  ASSERT_THAT(home_servers, testing::Not(testing::Contains(1)));
  for (const ServerId server : home_servers) {
    cluster.get_server(server).crash();
  }
  cluster.run_for(3s);
  set_device_speed(1, 0.1);
  cluster.run_for(60s);
  ASSERT_GT(summarize_groups(cluster.get_map()).unavailable_count, 0);
  EXPECT_TRUE(is_on_leave(get_entry(1)));
  EXPECT_THAT(get_problem(1), HasSubstr("its device is too slow"));
  EXPECT_EQ(count_memberships(cluster.get_map(), 1), 0);
  set_device_speed(1, 1);
  cluster.run_for(45s);
  EXPECT_EQ(get_problem(1), "null");
  EXPECT_GT(count_memberships(cluster.get_map(), 1), 0);
  for (const ServerId server : home_servers) {
    cluster.get_server(server).start();
  }
  expect_promises();
}

// The rejoin delay grows with each leave. The seeds wait 120 s for the groups of a healed pool.
TEST(RepeatedLeave, EndsWithinTwoMinutesOfTheRecovery) {
  SimCluster cluster;
  cluster.add_disk().start_workload({.rate = 100, .sizes = {{kSectorBytes}}});
  cluster.run_for(3s);
  const auto is_absent = [&] { return is_on_leave(cluster.get_map().servers(1)); };
  double leave_seconds = 0;
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(cluster.wait_until_replicated());
    cluster.get_simulation().set_cpu_options(
        "server-1", {.speed = 1, .steal_fraction = 0.8, .steal_pause = {50ms, 100ms}});
    ASSERT_TRUE(cluster.wait_until(is_absent));
    cluster.get_simulation().set_cpu_options("server-1", {});
    const double recovery_seconds = cluster.get_seconds();
    ASSERT_TRUE(cluster.wait_until([&] { return !is_absent(); }, 900s));
    leave_seconds = cluster.get_seconds() - recovery_seconds;
  }
  expect_unless_open_bug("FAIL-33", leave_seconds, testing::Le(120));
}

// A third copy of the returning servers' writes would exceed the pool's capacity.
TEST(SlowRecovery, EveryWindowHoldsFromTenSecondsAfterTwoDevicesRecover) {
  constexpr uint32_t kServerCount = 12;
  constexpr double kServerUnits = 500;
  constexpr size_t kDiskCount = 12;
  SimCluster cluster(
      {.server_count = kServerCount,
       .layout = {.group_count = 22 * kServerCount},
       .server = {.device_model = DeviceModelConfig{.units_per_second = kServerUnits}}});
  const auto reservation =
      static_cast<uint64_t>(0.88 * kServerCount * kServerUnits / 1.7 / kDiskCount);
  for (size_t index = 0; index < kDiskCount; ++index) {
    cluster.add_disk({.host = index % 2, .size_bytes = 24 * kMiB, .reservation = reservation});
  }
  for (const auto& disk : cluster.get_disks()) {
    disk->start_workload({.queue_depth = 64, .write_share = 0.7, .sizes = {{kSectorBytes}}});
  }
  cluster.run_for(3s);
  for (const double speed : {0.25, 0.25, 1.0}) {
    for (const ServerId server : {1, 2}) {
      cluster.get_server(server).get_role().set_model_speed(speed);
    }
    cluster.record_failover("the reservations exceed the capacity until two devices recover");
    cluster.run_for(9s);
  }
  cluster.run_for(11s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

struct SlowMachines {
  const char* name;
  CpuOptions healthy_cpu;
  double steal_fraction;
  DurationRange steal_pause;
  uint32_t queue_depth;
};

constexpr SlowMachines kLongPauses{"LongPauses", {.speed = 1}, 0.5, {100ms, 400ms}, 8};

/// Expects that exactly the two slow servers go on leave, and returns the violations. The
/// reservations take 85% of the capacity, in which a slow machine counts with its running time.
std::vector<std::string> run_with_slow_machines(const SlowMachines& machines, uint64_t seed) {
  constexpr uint32_t kServerCount = 20;
  constexpr double kServerUnits = 1000;
  constexpr double kWriteShare = 0.5;
  const std::array<ServerId, 2> slow_servers{0, 7};
  SimCluster cluster(
      {.seed = seed,
       .server_count = kServerCount,
       .host_count = 4,
       .layout = {.group_count = 16 * kServerCount},
       .server = {.device_model = DeviceModelConfig{.units_per_second = kServerUnits}}});
  for (const ServerNode* server : cluster.get_servers()) {
    cluster.get_simulation().set_cpu_options(server->get_name(), machines.healthy_cpu);
  }
  const double capacity =
      kServerUnits * (kServerCount - slow_servers.size() * machines.steal_fraction);
  const auto reservation =
      static_cast<uint64_t>(0.85 * capacity / (1 + kWriteShare) / kServerCount);
  for (size_t index = 0; index < kServerCount; ++index) {
    cluster.add_disk({.host = index % 4, .size_bytes = 20 * kMiB, .reservation = reservation});
  }
  for (const auto& disk : cluster.get_disks()) {
    disk->start_workload({.rate = static_cast<double>(reservation),
                          .queue_depth = machines.queue_depth,
                          .write_share = kWriteShare,
                          .sizes = {{kSectorBytes}}});
  }
  cluster.run_for(2s);
  CpuOptions slow_cpu = machines.healthy_cpu;
  slow_cpu.steal_fraction = machines.steal_fraction;
  slow_cpu.steal_pause = machines.steal_pause;
  for (const ServerId server : slow_servers) {
    cluster.get_simulation().set_cpu_options(cluster.get_server(server).get_name(), slow_cpu);
  }
  cluster.record_failover("two machines lose time");
  cluster.run_for(22s);
  for (ServerId server = 0; server < kServerCount; ++server) {
    EXPECT_EQ(is_on_leave(cluster.get_map().servers(static_cast<int>(server))),
              std::ranges::count(slow_servers, server) > 0)
        << server;
  }
  return cluster.finish_and_list_violations();
}

class SlowTenthOfThePool : public testing::TestWithParam<SlowMachines> {};

INSTANTIATE_TEST_SUITE_P(
    , SlowTenthOfThePool,
    testing::Values(kLongPauses,
                    SlowMachines{"SaturatedLoops", {.speed = 0.022}, 0.6, {10ms, 40ms}, 16}),
    [](const auto& info) { return info.param.name; });

TEST_P(SlowTenthOfThePool, MissesNoWindowAfterTenSeconds) {
  EXPECT_THAT(run_with_slow_machines(GetParam(), 1), IsEmpty());
}

TEST(SlowLeave, FollowsIrregularPausesInTime) {
  EXPECT_THAT(run_with_slow_machines(kLongPauses, 18), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
