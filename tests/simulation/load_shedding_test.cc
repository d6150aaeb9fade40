// A server that cannot carry its reserved writes sheds groups, and no other server does.
#include <gmock/gmock.h>

#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

constexpr ServerId kSlowServer = 1;

/// Four servers of 2,000 units/s, each with 24 groups.
class LoadShedding : public testing::Test {
 protected:
  explicit LoadShedding(ClusterOptions options = {}) : cluster(std::move(options)) {
    cluster.on_map_change = [this](const pb::ClusterMap& previous) {
      const pb::ClusterMap& map = cluster.get_map();
      for (ServerId server = 0; server < cluster.get_servers().size(); ++server) {
        const auto change = count_shed_groups(map, server) <=> count_shed_groups(previous, server);
        shedding_count += change > 0;
        trial_count += change < 0 && !is_restoring;
        is_restoring = change == 0 ? is_restoring : change < 0;
      }
      eviction_count += count_down_servers(map) > count_down_servers(previous);
      unavailable_count += summarize_groups(map).unavailable_count;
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

  void set_speed(double speed) {
    cluster.get_server(kSlowServer).get_role().set_model_speed(speed);
    cluster.record_failover("server-1 changes its speed");
  }

  uint32_t get_shed_count() { return count_shed_groups(cluster.get_map(), kSlowServer); }
  bool wait_until_shed(Duration timeout) {
    return cluster.wait_until([this] { return get_shed_count() > 0; }, timeout);
  }
  bool wait_until_restored(Duration timeout) {
    return cluster.wait_until([this] { return get_shed_count() == 0; }, timeout);
  }

  void expect_promises() {
    EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
    EXPECT_EQ(unavailable_count, 0);
    expect_intact_copies(cluster);
  }

  SimCluster cluster;
  int shedding_count = 0;
  int trial_count = 0;
  bool is_restoring = false;
  int eviction_count = 0;
  uint32_t unavailable_count = 0;
};

TEST_F(LoadShedding, StartsOnlyWhenReservedWritesExceedTheCapacity) {
  cluster.add_disk().start_workload({.queue_depth = 32, .sizes = {{kSectorBytes}}});
  start_writer(400);
  set_speed(0.25);
  cluster.run_for(10s);
  EXPECT_EQ(shedding_count, 0);

  start_writer(1200);
  cluster.record_failover("the demand exceeds the slow server's capacity");
  EXPECT_TRUE(wait_until_shed(3s));
  cluster.run_for(18s);
  // The server can carry 15 groups.
  EXPECT_THAT(get_shed_count(), testing::AllOf(testing::Ge(9), testing::Le(18)));
  EXPECT_EQ(eviction_count, 0);
  const nlohmann::json server = cluster.call_api("GET", "/v1/servers/server-1").body;
  EXPECT_EQ(server.at("shed_group_count"), get_shed_count());
  EXPECT_THAT(server.at("problem").get<std::string>(), testing::HasSubstr("has shed"));
  expect_promises();
}

TEST_F(LoadShedding, EndsWhenTheDeviceRecoversAndNotWhenTheDemandFalls) {
  SimDisk& disk = start_writer(1600);
  cluster.get_manager(0).crash();
  cluster.run_for(2s);
  set_speed(0.2);
  cluster.run_for(10s);
  const uint32_t shed_count = get_shed_count();
  const int initial_shedding_count = shedding_count;
  ASSERT_GT(shed_count, 0);
  cluster.run_for(35s);
  disk.stop_workloads();
  cluster.run_for(70s);
  EXPECT_EQ(get_shed_count(), shed_count);

  cluster.get_server(kSlowServer).get_role().set_model_speed(1);
  EXPECT_TRUE(wait_until_restored(8s));
  EXPECT_EQ(shedding_count, initial_shedding_count);
  expect_promises();
  EXPECT_EQ(count_memberships(cluster.get_map(), kSlowServer), 24);
}

// The probes show no such cap, so each restoration is a trial.
TEST_F(LoadShedding, AServerWithThrottledWritesRetriesLessAndLessOftenSlow) {
  cluster.add_disk({.reservation = 1000})
      .start_workload({.rate = 1000, .queue_depth = 128, .write_share = 1});
  cluster.run_for(1s);
  cluster.get_server(kSlowServer).device.throttle_writes(2 * kMiB, 2s);
  cluster.record_failover("server-1 throttles its writes");
  EXPECT_TRUE(wait_until_shed(10s));
  cluster.run_for(10s);
  // The trials start after 30, 60 and 120 s.
  EXPECT_FALSE(wait_until_restored(240s));
  EXPECT_EQ(trial_count, 2);
  cluster.get_server(kSlowServer).device.throttle_writes(0);
  EXPECT_TRUE(wait_until_restored(200s));
  expect_promises();
}

TEST_F(LoadShedding, TheOldCopyAndTheSubstituteSurviveTheLossOfThePartner) {
  start_writer(1600);
  cluster.run_for(2s);
  set_speed(0.2);
  ASSERT_TRUE(wait_until_shed(3s));
  const pb::Group group = *std::ranges::find_if(
      cluster.get_map().groups(), [](const auto& entry) { return !entry.shed_homes().empty(); });
  ASSERT_EQ(count_live_copies(cluster.get_map(), group), 1);
  cluster.run_for(100ms);
  cluster.get_server(group.members(0).server()).crash();
  cluster.get_server(kSlowServer).get_role().set_model_speed(1);
  cluster.record_failover("the partner crashes");
  cluster.run_for(15s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  expect_intact_copies(cluster);
}

TEST_F(LoadShedding, PreventsStallsWithoutAnyReservation) {
  for (size_t index = 0; index < 8; ++index) {
    cluster.add_disk({.host = index % 2, .size_bytes = 3 * kMiB})
        .start_workload({.queue_depth = 2, .write_share = 1, .sizes = {{kMiB}}});
  }
  cluster.run_for(2s);
  set_speed(0.03);
  cluster.run_for(25s);
  EXPECT_GT(get_shed_count(), 12);
  expect_promises();
}

TEST_F(LoadShedding, AServerThatFailsAgainAfterItsReturnRejoinsWithoutGroups) {
  start_writer(1000);
  for (int round = 0; round < 2; ++round) {
    cluster.record_failover("server-1 pauses");
    pause_node(cluster, cluster.get_server(kSlowServer), 2s);
    ASSERT_TRUE(cluster.wait_until([this] { return count_down_servers(cluster.get_map()) == 0; }));
    cluster.run_for(1s);
    EXPECT_EQ(get_shed_count(), 24 * round);
  }
  EXPECT_TRUE(wait_until_restored(160s));
  expect_promises();
}

TEST_F(LoadShedding, MovesNothingInAPoolWideOverload) {
  cluster.run_for(2s);
  for (int index = 0; index < 8; ++index) {
    start_writer(800);
  }
  cluster.run_for(20s);
  for (ServerNode* server : cluster.get_servers()) {
    server->get_role().set_model_speed(0.3);
  }
  cluster.run_for(20s);
  EXPECT_EQ(shedding_count, 0);
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
