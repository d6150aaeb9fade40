// Faults after which the servers alone cannot tell which of them should be evicted.
#include <gmock/gmock.h>

#include <set>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

using Names = std::vector<std::string>;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

constexpr size_t kLargePacketBytes = 1501;

/// The parameter is the seed. It also selects the faulty side.
class Partition : public testing::TestWithParam<uint64_t> {
 protected:
  void start_cluster(ClusterOptions options) {
    options.seed = GetParam();
    options.layout.group_count = 12;
    cluster.emplace(options);
    SimDisk& disk = cluster->add_disk({.size_bytes = 2 * kMiB});
    ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
    disk.start_workload({.rate = 50});
    cluster->on_map_change = [this](const pb::ClusterMap&) {
      for (const pb::ServerEntry& server : cluster->get_map().servers()) {
        if (!server.is_up()) {
          evicted_names.insert(server.name());
        }
      }
    };
    cluster->run_for(3s + GetParam() * 70ms);
  }

  Names start_two_machines() {
    start_cluster({.server_count = 4, .servers_per_machine = 2});
    return GetParam() % 2 == 0 ? Names{"server-0", "server-1"} : Names{"server-2", "server-3"};
  }

  Names start_two_racks(uint32_t rack_size = GetParam() <= 3 ? 2 : 3, uint32_t host_count = 2) {
    start_cluster({.server_count = 2 * rack_size, .host_count = host_count});
    Names names;
    for (uint32_t index = 0; index < 2 * rack_size; ++index) {
      const std::string name = cluster->get_server(index).get_name();
      const std::string target = "/v1/servers/" + name;
      EXPECT_EQ(cluster
                    ->call_api("PUT", target,
                               {{"addresses", cluster->call_api("GET", target).body["addresses"]},
                                {"failure_domain", fmt::format("rack-{}", index / rack_size)}})
                    .status,
                200);
      if (index / rack_size == GetParam() % 2) {
        names.push_back(name);
      }
    }
    cluster->run_for(10s);
    return names;
  }

  std::string start_three_servers() {
    start_cluster({.server_count = 3});
    return fmt::format("server-{}", GetParam() % 3);
  }

  void cut_storage_networks(const Names& names, size_t min_packet_bytes = 0) {
    for (LinkFilter link : cluster->list_outgoing_links(names)) {
      if (link.destination != SimMetadata::kMachine) {
        link.min_packet_bytes = min_packet_bytes;
        cluster->get_network().block_both_ways(link);
      }
    }
  }

  /// The hosts in the rack of `servers` still reach the other rack through the coordinators.
  void drop_large_packets_between_racks(Names servers, const Names& hosts) {
    servers.insert(servers.end(), hosts.begin(), hosts.end());
    for (LinkFilter link : cluster->list_outgoing_links(servers)) {
      if (link.destination != SimMetadata::kMachine &&
          (link.source.starts_with("server-") || link.destination.starts_with("server-"))) {
        link.min_packet_bytes = kLargePacketBytes;
        cluster->get_network().block_both_ways(link);
      }
    }
  }

  void separate_first_two_servers() {
    for (const char* first : {"server-0", "server-1"}) {
      for (size_t second = 2; second < cluster->get_servers().size(); ++second) {
        cluster->get_network().block_both_ways({first, cluster->get_server(second).get_name()});
      }
    }
  }

  /// Blocks the links between `names` and each other server, one server per `interval`.
  void separate_from_peers(const Names& names, Duration interval = {}) {
    for (const ServerNode* peer : cluster->get_servers()) {
      if (std::ranges::count(names, peer->get_name()) == 0) {
        for (const std::string& name : names) {
          cluster->get_network().block_both_ways({name, peer->get_name()});
        }
        cluster->run_for(interval);
      }
    }
  }

  void expect_recovery() {
    evicted_names.clear();
    cluster->get_network().heal_all();
    cluster->run_for(20s);
    EXPECT_THAT(evicted_names, IsEmpty());
    EXPECT_EQ(cluster->call_api("GET", "/v1/status").body["health"], "ok");
    EXPECT_LT(cluster->get_longest_stall(), 10);
    EXPECT_THAT(cluster->list_safety_violations(), IsEmpty());
  }

  void expect_evictions(const Names& names) {
    cluster->run_for(45s);
    EXPECT_THAT(evicted_names, UnorderedElementsAreArray(names));
    EXPECT_LT(cluster->get_longest_stall(), 10);
    EXPECT_EQ(summarize_groups(cluster->get_map()).degraded_count, 0);
    EXPECT_THAT(cluster->list_safety_violations(), IsEmpty());
  }

  std::set<std::string> evicted_names;
  std::optional<SimCluster> cluster;
};

TEST_P(Partition, AnIsolatedMachineOfTwoEvictsNoServer) {
  const Names names = start_two_machines();
  cut_storage_networks(names);
  expect_evictions(names);
}

TEST_P(Partition, AnIsolatedServerEvictsNoServerAfterAnOutageOfEtcd) {
  const std::string name = start_three_servers();
  cluster->get_metadata().set_available(false);
  cut_storage_networks({name});
  cluster->run_for(4s);
  cluster->get_metadata().set_available(true);
  expect_evictions({name});
}

TEST_P(Partition, AServerThatIsIsolatedWithTheHostsWaitsForTheMajorityAfterAnOutageOfEtcd) {
  const std::string name = start_three_servers();
  cluster->get_metadata().set_available(false);
  for (const ServerNode* peer : cluster->get_servers()) {
    cluster->get_network().block_both_ways({name, peer->get_name()});
  }
  cluster->run_for(4s);
  cluster->get_metadata().set_available(true);
  expect_evictions({name});
}

TEST_P(Partition, AnOutageOfAllStorageNetworksEvictsNoServer) {
  start_three_servers();
  for (const ServerNode* server : cluster->get_servers()) {
    cut_storage_networks({server->get_name()});
  }
  cluster->run_for(5s + GetParam() * 1300ms);
  cluster->get_network().heal_all();
  cluster->run_for(10s);
  EXPECT_THAT(evicted_names, IsEmpty());
}

TEST_P(Partition, IoContinuesIfHostsReachTwoHalvesThatBothHoldLastCopies) {
  start_cluster({});
  separate_first_two_servers();
  cluster->run_for(90s);
  EXPECT_THAT(cluster->call_api("GET", "/v1/status").body["problems"].dump(),
              testing::HasSubstr(": cannot reach server-"));
  expect_recovery();
}

TEST_P(Partition, IoContinuesIfHostsReachAMinorityThatHoldsLastCopies) {
  start_cluster({.server_count = 5});
  separate_first_two_servers();
  cluster->run_for(20s);
  cluster->get_server(GetParam() % 5).restart();
  cluster->run_for(20s);
  expect_recovery();
}

TEST_P(Partition, ASideThatHostsNoLongerReachIsEvicted) {
  start_cluster({});
  separate_first_two_servers();
  cluster->run_for(20s);
  const Names names =
      GetParam() % 2 == 0 ? Names{"server-0", "server-1"} : Names{"server-2", "server-3"};
  evicted_names.clear();
  cut_storage_networks(names);
  cluster->run_for(10s);
  EXPECT_THAT(evicted_names, UnorderedElementsAreArray(names));
}

TEST_P(Partition, PeersEvictAServerThatReachesNeitherThemNorEtcd) {
  const std::string name = start_three_servers();
  cluster->get_network().set_connects_hanging(name, true);
  cluster->get_network().reset_connections({name});
  cluster->get_network().block_both_ways({name, SimMetadata::kMachine});
  expect_evictions({name});
}

TEST_P(Partition, AMachineOfTwoThatCannotOpenConnectionsEvictsOnlyItself) {
  start_cluster({.server_count = GetParam() % 2 == 0 ? 3U : 4U, .servers_per_machine = 2});
  cluster->get_network().set_connects_hanging("server-2", true);
  cluster->get_network().reset_connections({"server-2"});
  Names names{"server-2"};
  if (cluster->get_servers().size() == 4) {
    names.emplace_back("server-3");
    cluster->get_network().set_connects_hanging("server-3", true);
    cluster->get_network().reset_connections({"server-3"});
  }
  expect_evictions(names);
}

TEST_P(Partition, AMachineOfTwoThatReceivesNothingIsEvicted) {
  const Names names = start_two_machines();
  for (LinkFilter link : cluster->list_outgoing_links(names)) {
    if (link.destination != SimMetadata::kMachine) {
      std::swap(link.source, link.destination);
      cluster->get_network().block_one_way(link);
    }
  }
  expect_evictions(names);
}

TEST_P(Partition, AMachineOfTwoWithStuckDevicesIsEvicted) {
  const Names names = start_two_machines();
  for (ServerNode* server : cluster->get_servers()) {
    server->device.set_stuck(std::ranges::count(names, server->get_name()) > 0);
  }
  expect_evictions(names);
}

TEST_P(Partition, AMachineOfTwoThatDropsLargePacketsIsEvicted) {
  const Names names = start_two_machines();
  cut_storage_networks(names, kLargePacketBytes);
  expect_evictions(names);
}

TEST_P(Partition, ARackWhoseUplinkDropsLargePacketsIsEvicted) {
  const Names names = start_two_racks();
  cut_storage_networks(names, kLargePacketBytes);
  expect_evictions(names);
}

TEST_P(Partition, LargeRacksWhoseUplinksDropLargePacketsInTurnAreEvicted) {
  Names names = start_two_racks(GetParam() <= 4 ? 4 : 8);
  for (int fault_index = 0; fault_index < 3; ++fault_index) {
    cut_storage_networks(names, kLargePacketBytes);
    cluster->run_for(12s);
    ASSERT_THAT(evicted_names, UnorderedElementsAreArray(names));
    cluster->get_network().heal_all();
    cluster->run_for(30s);
    ASSERT_EQ(cluster->call_api("GET", "/v1/status").body["health"], "ok");
    names.clear();
    for (const ServerNode* server : cluster->get_servers()) {
      if (!evicted_names.contains(server->get_name())) {
        names.push_back(server->get_name());
      }
    }
    evicted_names.clear();
  }
  EXPECT_LT(cluster->get_longest_stall(), 10);
}

TEST_P(Partition, ARackThatDropsLargePacketsRightAfterTheOtherIsEvicted) {
  const Names first_names = start_two_racks(4);
  cut_storage_networks(first_names, kLargePacketBytes);
  cluster->run_for(12s);
  cluster->get_network().heal_all();
  cluster->run_for(7s + GetParam() * 300ms);
  ASSERT_EQ(summarize_groups(cluster->get_map()).degraded_count, 0);
  Names names;
  for (const pb::ServerEntry& server : cluster->get_map().servers()) {
    ASSERT_TRUE(server.is_up());
    if (std::ranges::count(first_names, server.name()) == 0) {
      names.push_back(server.name());
    }
  }
  evicted_names.clear();
  cut_storage_networks(names, kLargePacketBytes);
  expect_evictions(names);
}

TEST_P(Partition, ARackThatDropsLargePacketsIsEvictedAfterMostHostsHaveFailed) {
  const Names names = start_two_racks(GetParam() <= 3 ? 2 : 4, /*host_count=*/3);
  cluster->isolate_machines({"host-1", "host-2"});
  cluster->run_for(5s);
  cut_storage_networks(names, kLargePacketBytes);
  expect_evictions(names);
}

TEST_P(Partition, ARackThatExchangesLargePacketsWithHalfOfTheHostsIsEvicted) {
  const Names names = start_two_racks(GetParam() <= 3 ? 2 : 4);
  cluster->add_disk({.host = 1, .size_bytes = 2 * kMiB}).start_workload({.rate = 50});
  cluster->run_for(3s);
  drop_large_packets_between_racks(names, {"host-1"});
  expect_evictions(names);
}

TEST_P(Partition, ARackThatExchangesLargePacketsOnlyWithAnIdleHostIsEvicted) {
  const Names names = start_two_racks(GetParam() <= 3 ? 2 : 4);
  drop_large_packets_between_racks(names, {"host-1"});
  expect_evictions(names);
}

TEST_P(Partition, ARackThatDropsLargePacketsIsEvictedWithAMinorityOfTheHosts) {
  const Names names = start_two_racks(GetParam() <= 3 ? 2 : 4, /*host_count=*/5);
  Names machines = names;
  machines.insert(machines.end(), {"host-3", "host-4"});
  cut_storage_networks(machines, kLargePacketBytes);
  expect_evictions(names);
}

TEST_P(Partition, ARackThatExchangesLargePacketsWithMostHostsStallsNoOtherHost) {
  const Names names = start_two_racks(GetParam() <= 3 ? 2 : 4, /*host_count=*/3);
  drop_large_packets_between_racks(names, {"host-1", "host-2"});
  cluster->run_for(20s);
  EXPECT_THAT(cluster->list_safety_violations(), IsEmpty());
  EXPECT_LT(cluster->get_longest_stall(), 10);
}

// On a new connection, a host's first ping shares a packet with its test write.
TEST_P(Partition, ARackThatDropsLargePacketsIsEvictedAfterItsHostsHaveReconnected) {
  const Names names = start_two_racks(4);
  cut_storage_networks(names, kLargePacketBytes);
  for (ServerNode* server : cluster->get_servers()) {
    if (std::ranges::count(names, server->get_name()) > 0) {
      server->frame_filter = [](const Identity& peer, const Frame&) {
        return peer.role == Role::kHost ? kDropFrame : kDeliverFrame;
      };
      for (const char* host : {"host-0", "host-1"}) {
        cluster->get_network().reset_connections({host, server->get_name()});
      }
    }
  }
  expect_evictions(names);
}

// A large message blocks a connection, and a TLS handshake cannot replace it.
TEST_P(Partition, ARackThatDropsLargePacketsLosesAContest) {
  const Names names = start_two_racks();
  cut_storage_networks(names, kLargePacketBytes);
  separate_from_peers(names);
  expect_evictions(names);
}

// The map of the first eviction is such a message.
TEST_P(Partition, ARackThatDropsLargePacketsEvictsNoSilentServer) {
  const Names names = start_two_racks(4);
  cut_storage_networks(names, kLargePacketBytes);
  ASSERT_TRUE(cluster->wait_until([&] { return !evicted_names.empty(); }));
  separate_from_peers(names, (GetParam() - 1) * 600ms);
  expect_evictions(names);
}

// To that rack, the exits look like the resets of a firewall that isolates it.
TEST_P(Partition, ARackThatReachesNoHostEvictsNoServerForRefusedConnections) {
  const Names names = start_two_racks();
  for (ServerNode* server : cluster->get_servers()) {
    if (std::ranges::count(names, server->get_name()) == 0) {
      server->crash();
    }
  }
  for (const char* host : {"host-0", "host-1"}) {
    cluster->get_network().block_both_ways({host});
  }
  cluster->run_for(5s);
  EXPECT_THAT(evicted_names, IsEmpty());
}

TEST_P(Partition, AFailoverAvoidsANetworkThatDropsLargePackets) {
  start_cluster({});
  cluster->get_network().block_both_ways(
      {.path = GetParam() % kMaxPathCount, .min_packet_bytes = kLargePacketBytes});
  cluster->run_for(5s);
  cluster->get_server(3).crash();
  expect_evictions({"server-3"});
}

INSTANTIATE_TEST_SUITE_P(, Partition, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace flowdisk::sim
