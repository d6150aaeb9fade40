// Server lists that differ from the map, and routes that carry only some of the traffic.
#include <gmock/gmock.h>

#include "protocol/client.pb.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

void remove_server(SimCluster& cluster, size_t index) {
  const std::string path = "/v1/servers/" + cluster.get_server(index).get_name();
  ASSERT_LT(cluster.call_api("POST", path + "/drain").status, 300);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.call_api("DELETE", path).status < 300; }));
}

/// Runs a workload for 2 s, and returns whether it completes within 10 s.
bool run_short_workload(SimCluster& cluster, SimDisk& disk) {
  disk.start_workload({.rate = 100});
  cluster.run_for(2s);
  return cluster.stop_workloads(8s);
}

TEST(ServerLists, ACoordinatorWithoutTheMapRelaysToTheNamedServer) {
  SimCluster cluster({.host_count = 1, .coordinator_count = 1});
  SimDisk& disk = cluster.add_disk({.size_bytes = 4 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  CoordinatorNode& coordinator = cluster.get_coordinator(0);
  std::swap(coordinator.config.servers[0], coordinator.config.servers[1]);
  cluster.get_metadata().set_available(false);
  coordinator.restart();
  cluster.get_network().block_both_ways({"host-0", "server-0"});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  EXPECT_GT(coordinator.get_role().get_forwarded_units(), 0);
  cluster.get_metadata().set_available(true);
  cluster.get_network().heal_all();
  cluster.run_for(10s);
  expect_intact_copies(cluster);
}

TEST(ServerLists, AHostSurvivesAFailoverWhileItListsAServerThatIsNotAdded) {
  SimCluster cluster({.host_count = 1});
  SimDisk& disk = cluster.add_disk();
  for (const char* name : {"new-0", "new-1", "new-2"}) {
    cluster.get_host(0).config.servers.push_back({name, {std::string(name) + ":7000"}});
  }
  cluster.get_host(0).restart();
  cluster.run_for(3s);
  cluster.get_server(1).crash();
  EXPECT_TRUE(run_short_workload(cluster, disk));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(ServerLists, ARedirectedHostRestartsAfterTheOriginalServersWereReplaced) {
  SimCluster cluster({.server_count = 4, .host_count = 1});
  SimDisk& disk = cluster.add_disk();
  std::vector<ServerDescription>& servers = cluster.get_host(0).config.servers;
  for (const size_t index : {0, 1}) {
    remove_server(cluster, index);
    cluster.get_server(index).crash();
    servers.erase(servers.begin());
  }
  cluster.cut_direct_paths(0);
  cluster.get_host(0).restart();
  EXPECT_TRUE(run_short_workload(cluster, disk));
}

TEST(ServerLists, AHostDoesNotConnectToARemovedServer) {
  SimCluster cluster({.host_count = 1});
  remove_server(cluster, 0);
  cluster.run_for(5s);
  cluster.get_server(0).crash();
  SimProcess process(cluster.get_simulation(), "server-0");
  const auto network = cluster.get_network().attach(process, {Role::kServer, "server-0"});
  int connection_count = 0;
  const auto listener = network->listen(cluster.get_map().servers(0).addresses(0), LinkKind::kData,
                                        [&](std::unique_ptr<Connection> connection) {
                                          connection_count +=
                                              connection->get_peer().role == Role::kHost ? 1 : 0;
                                        });
  ASSERT_TRUE(listener);
  cluster.run_for(30s);
  EXPECT_EQ(connection_count, 0);
}

class PartialRoute : public testing::TestWithParam<uint64_t> {
 protected:
  void drop_large_packets(const std::string& source, const std::string& destination) {
    cluster.get_network().block_one_way(
        {.source = source, .destination = destination, .min_packet_bytes = 1500});
  }

  /// Returns the longest latency of a workload of 30 s.
  Duration measure_max_latency(double write_share) {
    disk.start_workload({.rate = 20, .queue_depth = 1, .write_share = write_share});
    const double start = cluster.run_period(30s).start;
    const bool is_idle = cluster.stop_workloads(10s);
    EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
    return is_idle ? disk.measure_period({start, cluster.get_seconds()}).max_latency
                   : Duration::max();
  }

  void SetUp() override { ASSERT_TRUE(disk.write_range({0, disk.get_size()})); }

  SimCluster cluster{{.seed = GetParam(), .host_count = 1}};
  SimDisk& disk = cluster.add_disk({.size_bytes = 2 * kMiB});
};

INSTANTIATE_TEST_SUITE_P(Seeds, PartialRoute, testing::Range<uint64_t>(1, 7));

TEST_P(PartialRoute, AHostLeavesPathsThatDropLargeReplies) {
  for (const ServerNode* server : cluster.get_servers()) {
    drop_large_packets(server->get_name(), "host-0");
  }
  EXPECT_LT(measure_max_latency(0), 10s);
  EXPECT_LT(measure_max_latency(0), 200ms);
}

TEST_P(PartialRoute, AHostLeavesCoordinatorsThatDropLargePackets) {
  for (const char* destination : {"host-0", "coordinator-0", "coordinator-1"}) {
    drop_large_packets("server-0", destination);
  }
  EXPECT_LT(measure_max_latency(0), 10s);
  EXPECT_LT(measure_max_latency(0), 200ms);
}

TEST_P(PartialRoute, ARelayUsesTheOtherNetworkInItsSecondAttempt) {
  cluster.get_coordinator(1).crash(CrashKind::kPowerLoss);
  cluster.get_network().block_both_ways({.source = "coordinator-0", .path = 0});
  cluster.cut_direct_paths(0);
  // A third attempt through the same coordinator would wait 3 s for a free route.
  EXPECT_LT(measure_max_latency(0.5), 3s);
}

}  // namespace
}  // namespace flowdisk::sim
