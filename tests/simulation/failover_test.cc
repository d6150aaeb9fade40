// One fault under a storm: every promise holds, and the longest stall meets its goal.
#include <gmock/gmock.h>

#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

struct FailoverCase {
  const char* name;
  Duration max_stall;
  void (*inject_fault)(SimCluster&);
};

void PrintTo(const FailoverCase& value, std::ostream* stream) { *stream << value.name; }

void kill_managers(SimCluster& cluster) {
  for (ManagerNode* manager : cluster.get_managers()) {
    manager->crash();
  }
}

constexpr FailoverCase kCases[] = {
    {"ServerCrash", 1s, [](SimCluster& cluster) { cluster.get_server(1).crash(); }},
    {"ServerRestart", 1s, [](SimCluster& cluster) { cluster.get_server(1).restart(); }},
    {"FailedSync", 1s, [](SimCluster& cluster) { cluster.get_server(1).device.fail_next_sync(); }},
    {"SilentPath", 1s, [](SimCluster& cluster) { cluster.cut_direct_paths(0, 0); }},
    {"ResetPath", 1s,
     [](SimCluster& cluster) {
       cluster.cut_direct_paths(0, 1);
       cluster.get_network().reset_connections({"host-0", "", 1});
     }},
    {"BothPaths", 1s, [](SimCluster& cluster) { cluster.cut_direct_paths(0); }},
    {"WholeNetwork", 1s,
     [](SimCluster& cluster) { cluster.get_network().block_both_ways({.path = 0}); }},
    {"ServerPowerLoss", 2500ms,
     [](SimCluster& cluster) { cluster.get_server(1).crash(CrashKind::kPowerLoss); }},
    {"ServerPause", 2500ms, [](SimCluster& cluster) { cluster.get_server(1).set_paused(true); }},
    {"ServerPartition", 2500ms,
     [](SimCluster& cluster) { cluster.get_network().block_both_ways({"server-1"}); }},
    {"ServerCannotSend", 2500ms,
     [](SimCluster& cluster) { cluster.get_network().block_one_way({"server-1"}); }},
    {"ServerCannotReceive", 2500ms,
     [](SimCluster& cluster) { cluster.get_network().block_one_way({"", "server-1"}); }},
    {"StuckDevice", 2500ms,
     [](SimCluster& cluster) { cluster.get_server(1).device.set_stuck(true); }},
    {"HundredfoldSlowerDevice", 10s,
     [](SimCluster& cluster) { cluster.get_server(1).get_role().set_model_speed(0.01); }},
    {"ServerDropsRequests", 10s,
     [](SimCluster& cluster) { cluster.get_server(1).frame_filter = drop_io_request; }},
    {"ServerDropsDirectRequestsOfOneHost", 10s,
     [](SimCluster& cluster) {
       cluster.get_server(1).frame_filter = [](const Identity& peer, const Frame& frame) {
         return peer.name == "host-0" ? drop_io_request(peer, frame) : kDeliverFrame;
       };
     }},
    {"OnlyOtherServersReachTheServer", 10s,
     [](SimCluster& cluster) {
       for (const char* machine : {"host-0", "coordinator-0", "coordinator-1"}) {
         cluster.get_network().block_both_ways({machine, "server-1"});
       }
     }},
};

class SlowFailover : public testing::TestWithParam<std::tuple<FailoverCase, bool>> {};

TEST_P(SlowFailover, KeepsEveryPromise) {
  const auto& [failover, has_manager] = GetParam();
  StormCluster cluster;
  if (!has_manager) {
    kill_managers(cluster);
  }
  cluster.run_for(1s);
  failover.inject_fault(cluster);
  cluster.record_failover(failover.name);
  cluster.run_for(18s);
  cluster.expect_promises_held(failover.max_stall);
}

INSTANTIATE_TEST_SUITE_P(, SlowFailover,
                         testing::Combine(testing::ValuesIn(kCases), testing::Bool()),
                         [](const auto& case_info) {
                           return std::string(std::get<0>(case_info.param).name) +
                                  (std::get<1>(case_info.param) ? "" : "WithoutManager");
                         });

TEST(SlowFailureDetection, EvictsNoServerInTenSaturatedMinutesWithSchedulingDelays) {
  StormCluster cluster({}, 150);
  Random random(1);
  int eviction_count = 0;
  cluster.on_map_change = [&](const pb::ClusterMap&) {
    EXPECT_EQ(summarize_groups(cluster.get_map()).degraded_count, 0);
    eviction_count += count_down_servers(cluster.get_map());
  };
  while (cluster.get_seconds() < 600) {
    Node& node = *random.choose_element(cluster.get_nodes());
    pause_node(cluster, node, random.generate_duration({1ms, 400ms}));
    cluster.run_for(random.generate_duration({50ms, 1s}));
  }
  EXPECT_EQ(eviction_count, 0);
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
}

TEST(FailureDetection, EvictsASilentServerSoonerWhileTimersArePunctual) {
  SimCluster cluster;
  for (int round = 0; round < 30; ++round) {
    for (ServerNode* server : cluster.get_servers()) {
      pause_node(cluster, *server, 70ms);
    }
  }
  pause_node(cluster, cluster.get_server(1), 1300ms);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_map().servers(1).eviction_count(), 0);
  pause_node(cluster, cluster.get_server(1), 1300ms);
  EXPECT_EQ(cluster.get_map().servers(1).eviction_count(), 1);
}

TEST(FailureDetection, AServerReturnsFromAPowerLossOnlyAfterTheHostsHaveReconnected) {
  for (const Duration downtime : {4s, 5s, 6s, 7s}) {
    SimCluster cluster;
    SimDisk& disk = cluster.add_disk({.reservation = 200});
    disk.start_workload({.rate = 200});
    cluster.get_server(1).crash(CrashKind::kPowerLoss);
    cluster.run_for(downtime);
    // Stands for a host whose handshakes wait behind those of hundreds of others.
    cluster.get_network().set_connects_hanging("host-0", true);
    cluster.get_server(1).start();
    const double start = cluster.run_period(3s).start;
    cluster.get_network().set_connects_hanging("host-0", false);
    const double end = cluster.run_period(5s).end;
    EXPECT_TRUE(cluster.get_server(1).is_serving());
    EXPECT_LT(disk.measure_period({start, end}).max_latency, 100ms);
  }
}

TEST(FailureDetection, AServerThatCannotOpenConnectionsEvictsOnlyItself) {
  StormCluster cluster({}, 300);
  cluster.get_network().set_connects_hanging("server-1", true);
  cluster.get_network().reset_connections({"server-1"});
  cluster.record_failover("server-1 cannot open connections");
  cluster.run_for(18s);
  for (const pb::ServerEntry& server : cluster.get_map().servers()) {
    EXPECT_EQ(server.eviction_count(), server.name() == "server-1" ? 1 : 0) << server.name();
  }
  cluster.expect_promises_held(10s);
}

TEST(FailureDetection, EvictsAStuckDeviceOnWhichOnlyAFenceWaits) {
  SingleGroupCluster cluster;
  // Without data, no scrub read reveals the stuck device.
  ASSERT_TRUE(cluster.disk.get_client().execute_request(check::RequestType::kTrim,
                                                        SingleGroupCluster::kBlock));
  cluster.get_server(1).device.set_stuck(true);
  cluster.move_disk();
  EXPECT_TRUE(cluster.write_block());
}

TEST(FailureDetection, KeepsEveryServerIfAllDevicesHaveSlowWrites) {
  SimCluster cluster;
  cluster.add_disk({.reservation = 1000})
      .start_workload({.rate = 1000, .queue_depth = 128, .write_share = 1});
  for (ServerNode* server : cluster.get_servers()) {
    server->device.get_options().write_latency = {200ms, 300ms};
    cluster.run_for(500ms);
  }
  EXPECT_FALSE(cluster.wait_until([&] { return count_down_servers(cluster.get_map()) > 0; }, 20s));
}

bool set_server_addresses(SimCluster& cluster, const std::vector<std::string>& addresses) {
  return cluster.call_api("PUT", "/v1/servers/server-1", {{"addresses", addresses}}).status == 200;
}

TEST(ServerAddresses, AnotherSpellingOfAPeersAddressIsRefused) {
  SimCluster cluster;
  ASSERT_LT(cluster.call_api("POST", "/v1/servers", {{"name", "new"}, {"addresses", {"new:7400"}}})
                .status,
            300);
  for (const char* address : {"new:07400", "new:+7400", "new: 7400", "new:7400 ", "NEW:7400"}) {
    EXPECT_FALSE(set_server_addresses(cluster, {address})) << address;
  }
  EXPECT_TRUE(set_server_addresses(cluster, {"new:7401"}));
}

TEST(FailureDetection, PeersSurviveTheRemovalOfAServersSecondAddress) {
  SimCluster cluster;
  cluster.add_disk().start_workload({.rate = 100});
  ASSERT_TRUE(set_server_addresses(cluster, {cluster.get_map().servers(1).addresses(0)}));
  cluster.run_for(3s);
  cluster.get_server(1).restart();
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.wait_until_replicated());
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

TEST(FailureDetection, HostsUseAnAddressThatIsAddedToARunningServer) {
  SimCluster cluster;
  cluster.add_disk().start_workload({.rate = 100});
  const std::vector<std::string> addresses = describe_servers(cluster.get_map())[1].addresses;
  ASSERT_TRUE(set_server_addresses(cluster, {addresses[0]}));
  cluster.get_server(1).restart();
  cluster.run_for(5s);
  ASSERT_TRUE(set_server_addresses(cluster, addresses));
  cluster.run_for(5s);
  cluster.cut_direct_paths(0, 0);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.call_api("GET", "/v1/flows").body.at("items").at(0).at("path"), "direct");
}

TEST(FailureDetection, ServersStartWithoutTheAddressOfOneNetworkAndUseItLater) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk();
  const auto assign_addresses = [&](bool is_assigned) {
    for (const pb::ServerEntry& server : cluster.get_map().servers()) {
      cluster.get_network().set_address_assigned(server.addresses(1), is_assigned);
    }
  };
  assign_addresses(false);
  for (ServerNode* server : cluster.get_servers()) {
    server->restart();
  }
  cluster.run_for(5s);
  EXPECT_TRUE(disk.write_range({0, kMiB}));
  EXPECT_THAT(cluster.call_api("GET", "/v1/servers/server-1").body.at("problem").dump(),
              testing::HasSubstr(cluster.get_map().servers(1).addresses(1)));

  assign_addresses(true);
  cluster.run_for(5s);
  cluster.cut_direct_paths(0, 0);
  disk.start_workload({.rate = 100});
  cluster.run_for(5s);
  EXPECT_EQ(cluster.call_api("GET", "/v1/flows").body.at("items").at(0).at("path"), "direct");
  EXPECT_EQ(cluster.call_api("GET", "/v1/servers/server-1").body.at("problem"), nullptr);
}

TEST(FailureDetection, AServerWithoutAnyOfItsAddressesEnds) {
  SimCluster cluster;
  for (const std::string& address : cluster.get_map().servers(1).addresses()) {
    cluster.get_network().set_address_assigned(address, false);
  }
  cluster.get_server(1).restart();
  cluster.run_for(5s);
  ASSERT_EQ(cluster.get_server(1).get_fatal_errors().size(), 1);
  EXPECT_THAT(cluster.get_server(1).get_fatal_errors()[0].message,
              testing::HasSubstr("is not assigned"));
}

TEST(SlowFailureDetection, ReadmitsAFlappingServerLessAndLessOften) {
  constexpr int kFlapCount = 40;
  StormCluster cluster({}, 300);
  int eviction_count = 0;
  cluster.on_map_change = [&](const pb::ClusterMap& previous) {
    eviction_count += count_down_servers(cluster.get_map()) > count_down_servers(previous) ? 1 : 0;
  };
  for (int flap = 0; flap < kFlapCount; ++flap) {
    cluster.get_server(1).set_paused(true);
    cluster.record_failover("server-1 pauses");
    cluster.run_for(2500ms);
    cluster.get_server(1).set_paused(false);
    cluster.run_for(2500ms);
  }
  fmt::print("{} evictions in {} pauses\n", eviction_count, kFlapCount);
  EXPECT_LE(eviction_count, kFlapCount / 4);
  cluster.expect_promises_held(2500ms);
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_server(1).is_serving(); }, 600s));
}

TEST(FailureDetection, RestartedServersJoinAlthoughTheyHaveDroppedRequests) {
  SingleGroupCluster cluster;
  cluster.get_metadata().set_available(false);
  cluster.crash_all_servers();
  for (const ServerId server : {0, 1}) {
    cluster.get_server(server).frame_filter = drop_io_request;
    cluster.get_server(server).start();
  }
  ASSERT_FALSE(cluster.write_block());
  cluster.run_for(5s);
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = nullptr;
  }
  cluster.get_metadata().set_available(true);
  EXPECT_TRUE(cluster.write_block());
}

TEST(FailureDetection, KeepsAServerThatDroppedRequestsWhileAGroupNeedsIt) {
  SingleGroupCluster cluster;
  cluster.crash_and_evict(2);
  cluster.crash_and_evict(1);
  cluster.block_backfill(3);
  cluster.get_server(3).restart();
  // Server 1 stays down, so no merge can replace server 0.
  cluster.wait_until_up(3);
  cluster.get_server(0).frame_filter = drop_io_request;
  ASSERT_FALSE(cluster.write_block());
  EXPECT_EQ(cluster.get_map().servers(0).eviction_count(), 0);
  EXPECT_THAT(cluster.heal_and_list_violations(), testing::IsEmpty());
  EXPECT_EQ(cluster.get_map().servers(0).eviction_count(), 1);
}

}  // namespace
}  // namespace flowdisk::sim
