// Pools in which servers exchange heartbeats with their neighbors only, and etcd's work takes time.
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "placement/machines.h"
#include "placement/neighborhood.h"
#include "protocol/control.pb.h"
#include "protocol/metadata_keys.h"
#include "protocol/peer.pb.h"
#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

struct PoolShape {
  uint32_t machine_count = 0;
  uint32_t drive_count = 0;
  uint32_t group_count = 0;
};

class LargePool : public testing::Test {
 protected:
  explicit LargePool(PoolShape pool_shape = {12, 3, 144})
      : shape(pool_shape),
        cluster({.server_count = shape.machine_count * shape.drive_count,
                 .servers_per_machine = shape.drive_count,
                 .layout = {.group_count = shape.group_count},
                 .server = {.device_model = DeviceModelConfig{.units_per_second = 500}},
                 .network = {.handshake_cost = 1500us},
                 .metadata = {.call_cost = 300us, .kibibyte_cost = 50us}}) {
    cluster.on_map_change = [this](const pb::ClusterMap& previous) {
      ++map_count;
      for (int server = 0; server < previous.servers_size(); ++server) {
        if (previous.servers(server).is_up() && !cluster.get_map().servers(server).is_up()) {
          evicted_names.push_back(previous.servers(server).name());
        }
      }
    };
  }

  void start_disk() {
    SimDisk& disk =
        cluster.add_disk({.size_bytes = shape.group_count * 64 * kKiB, .reservation = 500});
    disk.start_workload({.rate = 400, .alignment = kSectorBytes});
    cluster.run_for(2s);
  }

  std::span<ServerNode* const> get_machines(size_t first, size_t count = 1) {
    return std::span(cluster.get_servers())
        .subspan(first * shape.drive_count, count * shape.drive_count);
  }

  static std::vector<std::string> list_names(std::span<ServerNode* const> servers) {
    std::vector<std::string> names;
    std::ranges::transform(servers, std::back_inserter(names), &ServerNode::get_name);
    return names;
  }

  void block_storage_networks(const std::vector<std::string>& names, size_t min_packet_bytes) {
    for (const std::string& name : names) {
      for (const auto& node : cluster.get_nodes()) {
        if (std::ranges::count(names, node->get_name()) == 0) {
          cluster.get_network().block_both_ways({.source = name,
                                                 .destination = node->get_name(),
                                                 .min_packet_bytes = min_packet_bytes});
        }
      }
    }
  }

  void expect_outcome(std::span<ServerNode* const> evicted_servers, double max_stall_seconds) {
    EXPECT_THAT(evicted_names, testing::UnorderedElementsAreArray(list_names(evicted_servers)));
    EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
    RecordProperty("longest_stall_seconds", fmt::format("{:.2f}", cluster.get_longest_stall()));
    EXPECT_LT(cluster.get_longest_stall(), max_stall_seconds);
  }

  const PoolShape shape;
  SimCluster cluster;
  int map_count = 0;
  std::vector<std::string> evicted_names;
};

TEST_F(LargePool, SendsMessagesToNeighborsOnlyAndKnowsTheSpaceOfAllServers) {
  std::set<std::string> senders;
  cluster.get_server(20).frame_filter = [&](const Identity& peer, const Frame& frame) {
    if (frame.type == MessageType::kPeer) {
      senders.insert(peer.name);
    }
    return kDeliverFrame;
  };
  cluster.run_for(5s);
  cluster.get_server(20).frame_filter = nullptr;
  EXPECT_EQ(senders.size(), Neighborhood(cluster.get_map()).list_neighbors(20).size());
  EXPECT_LE(senders.size(), 22);
  pb::ServerReport report;
  cluster.get_manager(0).frame_filter = [&](const Identity& peer, const Frame& frame) {
    if (pb::ControlMessage message; peer.name == "server-20" && frame.parse(message)) {
      report.MergeFrom(message.server_report());
    }
    return kDeliverFrame;
  };
  cluster.run_for(1s);
  cluster.get_manager(0).frame_filter = nullptr;
  // A server that lacks the size of another one reports its capacity as its limit.
  EXPECT_GT(report.data_limit_bytes(), 0);
  EXPECT_LT(report.data_limit_bytes(), report.capacity_bytes());
}

TEST_F(LargePool, ServersThatTakeEachOtherForTheirChildDoNotMultiplyTheStatuses) {
  cluster.run_for(1s);
  // Server 0 becomes a child, and does not learn that it has lost its own children.
  cluster.get_network().block_both_ways({"server-0", SimMetadata::kMachine});
  int table_count = 0;
  cluster.get_server(0).frame_filter = [&](const Identity&, const Frame& frame) {
    pb::PeerMessage message;
    if (frame.type != MessageType::kPeer || !frame.parse(message)) {
      return kDeliverFrame;
    }
    table_count += message.statuses().is_from_root() ? 1 : 0;
    return message.has_heartbeat() ? kDropFrame : kDeliverFrame;
  };
  cluster.run_for(8s);
  cluster.get_server(0).frame_filter = nullptr;
  EXPECT_GT(table_count, 0);
  EXPECT_LE(table_count, 16);
}

TEST_F(LargePool, EvictsACrashedCommitterWithinASecond) {
  start_disk();
  cluster.get_server(0).crash();
  cluster.run_for(3s);
  expect_outcome(get_machines(0).first(1), 1);
}

TEST_F(LargePool, EvictsAStuckDeviceOfAServerThatCannotReachEtcd) {
  start_disk();
  cluster.get_network().block_both_ways({"server-21", SimMetadata::kMachine});
  cluster.get_server(21).device.set_stuck(true);
  cluster.run_for(5s);
  expect_outcome(get_machines(7).first(1), 2.5);
}

TEST_F(LargePool, FailsOverWhileTheCommitterCannotReachEtcd) {
  start_disk();
  cluster.get_network().block_both_ways({"server-0", SimMetadata::kMachine});
  cluster.get_server(21).crash(CrashKind::kPowerLoss);
  cluster.run_for(5s);
  expect_outcome(get_machines(7).first(1), 2.5);
}

TEST_F(LargePool, EvictsAMachineThatDropsLargePackets) {
  start_disk();
  block_storage_networks(list_names(get_machines(0)), 1501);
  cluster.run_for(20s);
  expect_outcome(get_machines(0), 10);
}

TEST_F(LargePool, ServesBothHalvesOfAPartitionBetweenServers) {
  start_disk();
  for (const ServerNode* first : get_machines(0, 6)) {
    for (const ServerNode* second : get_machines(6, 6)) {
      cluster.get_network().block_both_ways({first->get_name(), second->get_name()});
    }
  }
  cluster.run_for(20s);
  cluster.get_network().heal_all();
  evicted_names.clear();
  EXPECT_TRUE(cluster.wait_until(
      [&] { return cluster.call_api("GET", "/v1/status").body["health"] == "ok"; }));
  expect_outcome({}, 10);
}

TEST_F(LargePool, RestartsAfterAPowerLossInFewMaps) {
  start_disk();
  for (ServerNode* server : cluster.get_servers()) {
    server->restart(CrashKind::kPowerLoss);
  }
  ASSERT_TRUE(cluster.wait_until_replicated(10s));
  EXPECT_LT(map_count, cluster.get_servers().size() / 2);
  expect_outcome({}, 5);
}

class SlowLargePool : public LargePool {
 protected:
  SlowLargePool() : LargePool({16, 12, 3072}) {}

  /// By incarnation.
  std::map<uint64_t, uint64_t> read_recorded_positions() {
    std::map<uint64_t, uint64_t> positions;
    const std::string prefix(kPositionPrefix);
    for (const MetadataEntry& stored : cluster.get_metadata().read_now({prefix, prefix + '~'})) {
      pb::PositionRecord record;
      EXPECT_TRUE(record.ParseFromString(stored.value));
      for (const pb::PositionRecord::Entry& entry : record.entries()) {
        uint64_t& position = positions[entry.incarnation()];
        position = std::max(position, entry.durable_position());
      }
    }
    return positions;
  }
};

TEST_F(SlowLargePool, StartsAndLosesTheCommittersMachineInFewMaps) {
  RecordProperty("start_seconds", fmt::format("{:.2f}", cluster.get_seconds()));
  RecordProperty("start_map_count", static_cast<int>(cluster.get_map().epoch()));
  EXPECT_LT(cluster.get_seconds(), 10);
  EXPECT_LT(cluster.get_map().epoch(), 16);
  EXPECT_FALSE(has_down_server(cluster.get_map()));
  start_disk();
  map_count = 0;
  for (ServerNode* server : get_machines(0)) {
    server->crash(CrashKind::kPowerLoss);
  }
  cluster.run_for(2500ms);
  ASSERT_TRUE(cluster.wait_until_replicated(10s));
  RecordProperty("rebuild_map_count", map_count);
  EXPECT_LT(map_count, 16);
  EXPECT_EQ(count_colocated_groups(cluster.get_map()), 0);
  expect_outcome(get_machines(0), 2.5);
}

TEST_F(SlowLargePool, RecordsEveryStorePositionWithinARoundOfHeartbeats) {
  start_disk();
  ASSERT_TRUE(cluster.stop_workloads());
  cluster.run_for(300ms);
  const auto positions = read_recorded_positions();
  EXPECT_EQ(positions.size(), cluster.get_servers().size());
  cluster.run_for(1s);
  EXPECT_EQ(read_recorded_positions(), positions);
}

}  // namespace
}  // namespace flowdisk::sim
