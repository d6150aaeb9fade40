// A slow server returns from its leave to a quarter of its groups at a time.
#include <gmock/gmock.h>

#include "placement/voluntary_eviction.h"
#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

// The simulator's stolen time does not depend on the load, so the test applies it only while the
// server is in service. Only the first leave can be mistaken for a recovery.
TEST(SlowUnderLoad, SecondLeaveLastsTwentySeconds) {
  constexpr uint32_t kServerCount = 10;
  constexpr uint64_t kReservation = 100;
  constexpr ServerId kSlowServer = 3;
  SimCluster cluster({.server_count = kServerCount});
  for (size_t index = 0; index < kServerCount; ++index) {
    cluster.add_disk({.host = index % 2, .size_bytes = 20 * kMiB, .reservation = kReservation});
  }
  for (const auto& disk : cluster.get_disks()) {
    disk->start_workload({.rate = kReservation, .write_share = 0.5, .sizes = {{kSectorBytes}}});
  }
  cluster.run_for(2s);

  const std::string name = cluster.get_server(kSlowServer).get_name();
  const auto is_absent = [&] { return is_on_leave(cluster.get_map().servers(kSlowServer)); };
  const auto steal_time_until_leave = [&] {
    cluster.get_simulation().set_cpu_options(
        name, {.speed = 1, .steal_fraction = 0.5, .steal_pause = {100ms, 400ms}});
    cluster.record_failover("a machine loses time under load");
    const bool has_left = cluster.wait_until(is_absent, 15s);
    cluster.get_simulation().set_cpu_options(name, {});
    return has_left;
  };
  ASSERT_TRUE(steal_time_until_leave());
  ASSERT_TRUE(cluster.wait_until([&] { return !is_absent(); }, 60s));
  ASSERT_TRUE(steal_time_until_leave());

  Duration leave_time{};
  for (; leave_time < 20s && is_absent(); leave_time += 500ms) {
    cluster.run_for(500ms);
  }
  EXPECT_GE(to_seconds(leave_time), 20);
}

// Three servers could not all leave a pool of twelve.
TEST(SlowUnderLoad, ThreeDevicesAtFortyPercentEachKeepAPartOfTheirGroups) {
  constexpr uint32_t kServerCount = 12;
  constexpr uint64_t kReservation = 300;
  constexpr std::array<ServerId, 3> kSlowServers{1, 5, 9};
  SimCluster cluster({.server_count = kServerCount,
                      .layout = {.group_count = 16 * kServerCount},
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 400}}});
  for (size_t index = 0; index < 6; ++index) {
    cluster.add_disk({.host = index % 2, .size_bytes = 48 * kMiB, .reservation = kReservation})
        .start_workload({.queue_depth = 64, .write_share = 0.7, .sizes = {{kSectorBytes}}});
  }
  cluster.run_for(2s);
  for (const ServerId server : kSlowServers) {
    cluster.get_server(server).get_role().set_model_speed(0.4);
  }
  cluster.record_failover("three devices slow down");
  cluster.run_for(20s);
  for (const ServerId server : kSlowServers) {
    const pb::ServerEntry& entry = cluster.get_map().servers(static_cast<int>(server));
    EXPECT_TRUE(is_on_trial(entry)) << server;
  }
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

/// Ten servers. One loses half of its time while it serves over `max_quarters` of its groups.
class GradualReturn : public testing::Test {
 protected:
  static constexpr uint32_t kServerCount = 10;
  static constexpr uint64_t kReservation = 100;
  static constexpr ServerId kSlowServer = 3;

  GradualReturn() {
    for (size_t index = 0; index < 4; ++index) {
      cluster.add_disk({.host = index % 2, .size_bytes = 20 * kMiB, .reservation = kReservation})
          .start_workload({.rate = kReservation, .write_share = 0.5, .sizes = {{kSectorBytes}}});
    }
    cluster.run_for(2s);
    cluster.on_map_change = [this](const pb::ClusterMap& previous) {
      if (get_quarters() != count_served_quarters(previous.servers(kSlowServer))) {
        quarter_history.push_back(get_quarters());
        set_max_quarters(max_quarters);
      }
    };
  }

  uint32_t get_quarters() const {
    return count_served_quarters(cluster.get_map().servers(kSlowServer));
  }

  void set_max_quarters(uint32_t quarters) {
    max_quarters = quarters;
    cluster.get_simulation().set_cpu_options(
        cluster.get_server(kSlowServer).get_name(),
        get_quarters() > max_quarters
            ? CpuOptions{.speed = 1, .steal_fraction = 0.5, .steal_pause = {100ms, 400ms}}
            : CpuOptions{});
  }

  bool slow_down_until_out(uint32_t quarters) {
    set_max_quarters(quarters);
    cluster.record_failover("a machine loses time under load");
    return cluster.wait_until([this] { return get_quarters() == 0; }, 10s);
  }

  SimCluster cluster{{.server_count = kServerCount, .layout = {.group_count = 16 * kServerCount}}};
  uint32_t max_quarters = kAllQuarters;
  std::vector<uint32_t> quarter_history;
};

TEST_F(GradualReturn, ARecoveredServerHasAllOfItsGroupsWithinFifteenSeconds) {
  ASSERT_TRUE(slow_down_until_out(0));
  set_max_quarters(kAllQuarters);
  cluster.run_for(15s);
  EXPECT_THAT(quarter_history, testing::ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
  EXPECT_TRUE(cluster.wait_until_replicated(10s));
}

TEST_F(GradualReturn, AServerKeepsTheGroupsThatItCanServeAndTriesMoreLessAndLessOften) {
  ASSERT_TRUE(slow_down_until_out(2));
  cluster.run_for(80s);
  EXPECT_THAT(quarter_history, testing::ElementsAre(0, 1, 2, 3, 2, 3, 2, 3, 2));
  EXPECT_EQ(count_memberships(cluster.get_map(), kSlowServer), 16);
  EXPECT_EQ(summarize_groups(cluster.get_map()).degraded_count, 16);
  const nlohmann::json server = cluster.call_api("GET", "/v1/servers/server-3").body;
  EXPECT_THAT(server.at("problem").dump(), testing::HasSubstr("serves only 50% of its groups"));
  EXPECT_NEAR(server.at("capacity_device_iops").get<double>(), 1000, 100);
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

TEST_F(GradualReturn, ADeviceThatCollapsesOnTrialIsRebuiltAtOnce) {
  ASSERT_TRUE(slow_down_until_out(kAllQuarters - 1));
  ASSERT_TRUE(cluster.wait_until([this] { return get_quarters() == 1; }, 10s));
  cluster.get_server(kSlowServer).get_role().set_model_speed(0.01);
  const auto is_rebuilt = [this] {
    const pb::ServerEntry& entry = cluster.get_map().servers(kSlowServer);
    return !entry.is_up() && !is_on_leave(entry);
  };
  EXPECT_TRUE(cluster.wait_until(is_rebuilt, 8s));
}

TEST_F(GradualReturn, ACrashReturnsTheServerOnlyToTheGroupsThatNeedIt) {
  ASSERT_TRUE(slow_down_until_out(0));
  const auto& groups = cluster.get_map().groups();
  const pb::Group group = *std::ranges::find_if(groups, &pb::Group::has_absent_server);
  const ServerId partner = group.home_servers(group.home_servers(0) == kSlowServer ? 1 : 0);
  cluster.get_server(partner).crash();
  cluster.record_failover("a partner crashes");
  ASSERT_TRUE(
      cluster.wait_until([this] { return cluster.get_map().servers(kSlowServer).is_up(); }, 1s));
  for (const pb::Group& other : cluster.get_map().groups()) {
    EXPECT_EQ(find_member(other, kSlowServer) != nullptr,
              is_home_server(other, kSlowServer) && is_home_server(other, partner));
  }
  cluster.run_for(15s);
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
