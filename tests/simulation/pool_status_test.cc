// Status and history must not show a pool as safer, or a disk as slower, than it is.
#include <gmock/gmock.h>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

Json get_status(SimCluster& cluster) { return cluster.call_api("GET", "/v1/status").body; }

std::vector<std::string> list_problems(SimCluster& cluster) {
  return get_status(cluster)["problems"];
}

void block_routes(SimCluster& cluster, size_t host) {
  cluster.cut_direct_paths(host);
  const std::string name = cluster.get_host(host).get_name();
  for (const CoordinatorNode* coordinator : cluster.get_coordinators()) {
    cluster.get_network().block_both_ways({name, coordinator->get_name()});
  }
  // Servers forward too.
  for (const ServerNode* server : cluster.get_servers()) {
    cluster.get_network().block_both_ways({name, server->get_name()});
  }
}

TEST(PoolStatusTest, IdleHostWithoutARouteIsAProblemAfterItsRestartToo) {
  SimCluster cluster;
  block_routes(cluster, 1);
  cluster.run_for(8s);
  EXPECT_THAT(list_problems(cluster), ElementsAre("hosts without a route to a live server: 1"));
  cluster.get_host(1).crash();
  cluster.get_host(1).start();
  cluster.run_for(8s);
  EXPECT_THAT(list_problems(cluster), ElementsAre("hosts without a route to a live server: 1"));
  EXPECT_EQ(cluster.call_api("GET", "/v1/hosts").body["items"][1]["has_routes"], false);
  cluster.get_network().heal_all();
  EXPECT_TRUE(cluster.wait_until([&] { return get_status(cluster)["health"] == "ok"; }));
}

TEST(PoolStatusTest, DeadHostWithoutDisksIsAProblem) {
  SimCluster cluster;
  cluster.get_host(1).crash();
  cluster.run_for(3s);
  EXPECT_THAT(list_problems(cluster), ElementsAre("disconnected hosts: 1"));
}

TEST(PoolStatusTest, PoolIsUnavailableAlthoughNoServerRemainsToRecordTheFailures) {
  SimCluster cluster;
  cluster.add_disk({});
  for (ServerNode* server : cluster.get_servers()) {
    server->crash(CrashKind::kPowerLoss);
  }
  cluster.run_for(10s);
  const Json status = get_status(cluster);
  EXPECT_EQ(status["health"], "unavailable");
  EXPECT_EQ(status["servers_up"], 0);
  EXPECT_EQ(status["survives_server_loss"], false);
}

TEST(PoolStatusTest, ServersThatOnlyTheManagersCannotReachAreUp) {
  SimCluster cluster;
  cluster.add_disk({});
  for (const ServerNode* server : cluster.get_servers()) {
    for (const ManagerNode* manager : cluster.get_managers()) {
      cluster.get_network().block_both_ways({server->get_name(), manager->get_name()});
    }
  }
  cluster.run_for(10s);
  EXPECT_EQ(get_status(cluster)["health"], "degraded");
  EXPECT_EQ(get_status(cluster)["servers_up"], cluster.get_servers().size());
}

TEST(PoolStatusTest, ServerInItsRejoinDelayDiffersFromACrashedOne) {
  SimCluster cluster;
  const auto get_problem = [&] {
    return cluster.call_api("GET", "/v1/servers/server-1").body.at("problem").dump();
  };
  cluster.get_server(1).crash();
  cluster.run_for(3s);
  EXPECT_THAT(get_problem(), AllOf(HasSubstr("is down"), Not(HasSubstr("rejoin delay"))));
  cluster.get_server(1).start();
  EXPECT_TRUE(cluster.wait_until([&] { return get_problem().contains("rejoin delay"); }, 2s));
  EXPECT_TRUE(cluster.wait_until([&] { return get_problem() == "null"; }));
}

TEST(PoolStatusTest, RebuildCountsAsLoadAndRisk) {
  SimCluster cluster({.server_count = 5});
  ASSERT_TRUE(cluster.add_disk({.size_bytes = 256 * kMiB}).write_range({0, 256 * kMiB}));
  cluster.run_for(10s);
  EXPECT_EQ(get_status(cluster)["survives_server_loss"], true);
  cluster.get_server(0).crash(CrashKind::kPowerLoss);
  double highest_utilization = 0;
  ASSERT_TRUE(cluster.wait_until([&] { return get_status(cluster)["degraded_groups"] > 0; }));
  ASSERT_TRUE(cluster.wait_until([&] {
    const Json status = get_status(cluster);
    EXPECT_EQ(status["survives_server_loss"], status["degraded_groups"] == 0);
    EXPECT_THAT(list_problems(cluster), testing::Not(Contains(HasSubstr("route"))));
    highest_utilization = std::max<double>(highest_utilization, status["utilization"]);
    return status["degraded_groups"] == 0;
  }));
  EXPECT_GT(highest_utilization, 0.3);
}

TEST(PoolStatusTest, RebuildWithoutSpaceHasNoTimeLeft) {
  ClusterOptions options{.server_count = 3};
  options.server.has_rebuild_reserve = false;
  SimCluster cluster(options);
  const uint64_t size_bytes =
      get_status(cluster)["free_bytes"].get<uint64_t>() * 42 / 100 / kMiB * kMiB;
  ASSERT_TRUE(cluster.add_disk({.size_bytes = size_bytes}).write_range({0, size_bytes}));
  cluster.get_server(0).crash();
  cluster.run_for(4s);
  for (int second = 0; second < 30; ++second) {
    const Json rebuild = get_status(cluster)["rebuild"];
    ASSERT_NE(rebuild, nullptr);
    EXPECT_EQ(rebuild["seconds_left"], nullptr) << second;
    cluster.run_for(1s);
  }
  EXPECT_THAT(list_problems(cluster), Contains(HasSubstr("the rebuild cannot finish")));
}

TEST(PoolStatusTest, RebuildWithoutASourceHasNoTimeLeft) {
  SimCluster cluster({.server_count = 5});
  ASSERT_TRUE(cluster.add_disk({.size_bytes = 256 * kMiB}).write_range({0, 256 * kMiB}));
  cluster.get_server(0).crash();
  ASSERT_TRUE(cluster.wait_until([&] {
    const Json rebuild = get_status(cluster)["rebuild"];
    return !rebuild.is_null() && !rebuild["seconds_left"].is_null();
  }));
  cluster.get_server(1).crash();
  ASSERT_TRUE(cluster.wait_until([&] { return get_status(cluster)["unavailable_groups"] > 0; }));
  for (int second = 0; second < 20; ++second) {
    const Json rebuild = get_status(cluster)["rebuild"];
    EXPECT_TRUE(rebuild.is_null() || rebuild["seconds_left"].is_null()) << rebuild;
    cluster.run_for(1s);
  }
}

TEST(PoolStatusTest, HistoryKeepsThePolicyOfEachSample) {
  SimCluster cluster;
  cluster.run_for(5s);
  cluster.add_disk({.name = "vm", .reservation = 100, .limit = 200}).start_workload({});
  cluster.run_for(10s);
  ASSERT_EQ(
      cluster.call_api("PUT", "/v1/disks/vm/policy", {{"reservation", 500}, {"limit", 0}}).status,
      200);
  cluster.run_for(10s);
  const auto list_distinct_samples = [&](const char* target, const char* key) {
    std::vector<Json> samples = cluster.call_api("GET", target).body[key];
    samples.erase(std::ranges::unique(samples).begin(), samples.end());
    return samples;
  };
  EXPECT_THAT(list_distinct_samples("/v1/flows/vm/history", "reservation"),
              ElementsAre(0, 100, 500));
  EXPECT_THAT(list_distinct_samples("/v1/flows/vm/history", "limit"), ElementsAre(0, 200, 0));
  EXPECT_THAT(list_distinct_samples("/v1/flows/vm/history", "unmet"), ElementsAre(false));
  EXPECT_EQ(list_distinct_samples("/v1/status/history", "reserved_device_iops").front(), 0);

  cluster.get_disks()[0]->stop_workloads();
  cluster.run_for(310s);
  EXPECT_THAT(list_distinct_samples("/v1/flows/vm/history", "reservation"), ElementsAre(500));
}

TEST(UnevictedServer, CountsAsDownInTheListAndForAnAbandonment) {
  SimCluster cluster({.layout = {.group_count = 1}});
  ASSERT_TRUE(cluster.add_disk({}).write_range({0, kUnitBytes}));
  const auto members = cluster.get_map().groups(0).members();
  for (ServerId server = 0; server < cluster.get_servers().size(); ++server) {
    if (server != members[1].server()) {
      cluster.get_server(server).crash();
    }
  }
  cluster.run_for(20s);
  cluster.get_server(members[1].server()).crash();
  cluster.run_for(10s);
  ASSERT_FALSE(cluster.get_map().servers(members[0].server()).is_up());
  ASSERT_TRUE(cluster.get_map().servers(members[1].server()).is_up());

  const auto get_target = [&](int index) {
    return "/v1/servers/" + cluster.get_server(members[index].server()).get_name();
  };
  EXPECT_EQ(cluster.call_api("GET", get_target(1)).body.at("state"), "down");
  EXPECT_THAT(cluster.call_api("POST", get_target(0) + "/abandon").body.dump(),
              testing::HasSubstr("has the other copy"));
}

}  // namespace
}  // namespace flowdisk::sim
