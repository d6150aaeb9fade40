#include "placement/planned_restart.h"

#include <gmock/gmock.h>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

/// Three machines of two drives. The disk writes only to its first 256 KiB.
class PlannedRestart : public testing::Test {
 protected:
  static constexpr Duration kTimeout = 30s;

  PlannedRestart() {
    EXPECT_TRUE(disk.write_range({0, disk.get_size()}));
    disk.start_workload({.rate = 200, .range = {0, 256 * kKiB}, .alignment = kSectorBytes});
    disk.start_workload({.rate = 50, .write_share = 0});
    cluster.run_for(1s);
  }

  static ClusterOptions create_options() {
    ClusterOptions options{.server_count = 6, .servers_per_machine = 2};
    options.server.restart_timeout = kTimeout;
    return options;
  }

  const pb::ServerEntry& get_entry(int server) const { return cluster.get_map().servers(server); }

  /// Returns the data that the running servers hold outside their home groups.
  uint64_t count_substitute_bytes() {
    uint64_t byte_count = 0;
    for (ServerId server = 0; server < cluster.get_servers().size(); ++server) {
      for (int group = 0; group < cluster.get_map().groups_size(); ++group) {
        if (cluster.get_server(server).is_running() &&
            !is_home_server(cluster.get_map().groups(group), server)) {
          byte_count += cluster.get_server(server).get_role().get_store()->get_group_bytes(group);
        }
      }
    }
    return byte_count;
  }

  ApiResult call_server(const std::string& target, const nlohmann::json& body = {}) {
    return cluster.call_api("POST", "/v1/servers/" + target, body);
  }

  SimCluster cluster{create_options()};
  SimDisk& disk = cluster.add_disk({.size_bytes = 12 * kMiB, .reservation = 300});
};

TEST_F(PlannedRestart, OfAMachineCopiesNoOldDataAndStallsNothing) {
  cluster.get_server(0).terminate();
  cluster.get_server(1).terminate();
  cluster.run_for(20s);
  for (const int server : {0, 1}) {
    EXPECT_FALSE(cluster.get_server(server).is_running());
    EXPECT_EQ(get_entry(server).down_reason(), "planned restart");
    EXPECT_EQ(get_entry(server).eviction_count(), 0);
  }
  EXPECT_EQ(cluster.call_api("GET", "/v1/status").body["rebuild"], nullptr);
  EXPECT_GT(count_substitute_bytes(), 0);
  cluster.get_server(0).start();
  cluster.get_server(1).start();
  ASSERT_TRUE(cluster.wait_until_replicated(10s));
  EXPECT_LE(count_substitute_bytes(), 2 * 256 * kKiB);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  EXPECT_LT(cluster.get_longest_stall(), 0.2);
}

TEST_F(PlannedRestart, BecomesAFailureAfterItsTimeoutWithoutAManager) {
  cluster.get_manager(0).crash();
  cluster.get_server(0).terminate();
  cluster.run_for(kTimeout - 1s);
  EXPECT_LE(count_substitute_bytes(), 256 * kKiB);
  ASSERT_TRUE(cluster.wait_until_replicated(15s));
  EXPECT_THAT(get_entry(0).down_reason(), HasSubstr("has not returned"));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST_F(PlannedRestart, KeepsTheNewWritesWhenThePartnersAreDestroyed) {
  cluster.get_server(0).terminate();
  cluster.run_for(5s);
  const pb::Group group = *std::ranges::find_if(
      cluster.get_map().groups(), [](const pb::Group& other) { return is_home_server(other, 0); });
  cluster.get_server(group.members(0).server()).crash(CrashKind::kPowerLoss);
  cluster.record_failover("the partner fails for good");
  cluster.get_server(0).start();
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST_F(PlannedRestart, ByCommandHoldsRunningServersUntilTheyRestart) {
  EXPECT_EQ(call_server("server-1/plan-restart", {{"machine", true}}).body["state"], "down");
  cluster.run_for(kTimeout + 10s);
  EXPECT_TRUE(is_restarting(get_entry(0)) && is_restarting(get_entry(1)));
  EXPECT_LE(count_substitute_bytes(), 256 * kKiB);

  const ApiResult refusal = call_server("server-2/plan-restart", {{"machine", true}});
  EXPECT_EQ(refusal.status, 409);
  EXPECT_THAT(refusal.body.dump(), HasSubstr("would have no complete copy"));

  cluster.get_server(0).restart(CrashKind::kPowerLoss);
  EXPECT_TRUE(cluster.wait_until([&] { return get_entry(0).is_up(); }, 10s));
  EXPECT_FALSE(get_entry(1).is_up());
  EXPECT_EQ(call_server("server-0/cancel-restart").status, 409);
  EXPECT_EQ(call_server("server-1/cancel-restart").status, 200);
  ASSERT_TRUE(cluster.wait_until([&] { return get_entry(1).is_up(); }, 10s));
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  EXPECT_LT(cluster.get_longest_stall(), 0.5);
}

TEST_F(PlannedRestart, ReturnsARunningServerThatAGroupNeeds) {
  EXPECT_EQ(call_server("server-0/plan-restart").status, 200);
  cluster.run_for(3s);
  cluster.get_server(2).crash(CrashKind::kPowerLoss);
  cluster.record_failover("a partner fails");
  ASSERT_TRUE(cluster.wait_until([&] { return get_entry(0).is_up(); }, 5s));
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST_F(PlannedRestart, AServerStopsWithinThreeSecondsWithoutEtcd) {
  cluster.get_network().block_both_ways({"server-0", SimMetadata::kMachine});
  cluster.get_server(0).terminate();
  cluster.record_failover("a server stops without etcd");
  cluster.run_for(3100ms);
  EXPECT_FALSE(cluster.get_server(0).is_running());
  ASSERT_TRUE(cluster.wait_until_replicated(15s));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
