// Pools in which servers exchange heartbeats with their neighbors only.
#include <gmock/gmock.h>

#include <set>

#include "placement/machines.h"
#include "placement/neighborhood.h"
#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

struct PoolShape {
  uint32_t machine_count = 0;
  uint32_t drive_count = 0;
  uint32_t group_count = 0;
  size_t max_neighbor_count = 0;
};

class SlowLargePool : public testing::TestWithParam<PoolShape> {
 protected:
  SlowLargePool()
      : cluster({.server_count = GetParam().machine_count * GetParam().drive_count,
                 .servers_per_machine = GetParam().drive_count,
                 .layout = {.group_count = GetParam().group_count},
                 .server = {.device_model = DeviceModelConfig{.units_per_second = 1000}}}) {
    cluster.on_map_change = [this](const pb::ClusterMap&) { ++map_change_count; };
  }

  void start_disks() {
    for (size_t index = 0; index < 4; ++index) {
      SimDisk& disk =
          cluster.add_disk({.host = index % 2, .size_bytes = 16 * kMiB, .reservation = 500});
      EXPECT_TRUE(disk.write_range({0, disk.get_size()}));
    }
    for (const auto& disk : cluster.get_disks()) {
      disk->start_workload({.rate = 450, .alignment = kSectorBytes});
    }
    cluster.run_for(1s);
  }

  std::span<ServerNode* const> get_machine(size_t index) {
    return std::span(cluster.get_servers())
        .subspan(index * GetParam().drive_count, GetParam().drive_count);
  }

  size_t count_down_servers() const {
    return std::ranges::count(cluster.get_map().servers(), false, &pb::ServerEntry::is_up);
  }

  /// Returns the bytes per second that all nodes send.
  double measure_traffic(Duration duration) {
    const uint64_t sent_bytes = cluster.get_network().get_sent_bytes();
    cluster.run_for(duration);
    return static_cast<double>(cluster.get_network().get_sent_bytes() - sent_bytes) /
           to_seconds(duration);
  }

  SimCluster cluster;
  int map_change_count = 0;
};

TEST_P(SlowLargePool, KeepsThePromisesThroughTheLossOfAMachine) {
  EXPECT_LT(cluster.get_map().epoch(), cluster.get_servers().size() / 2);
  RecordProperty("start_map_count", static_cast<int>(cluster.get_map().epoch()));
  RecordProperty("start_seconds", fmt::format("{:.1f}", cluster.get_seconds()));
  std::set<std::string> senders;
  cluster.get_server(0).frame_filter = [&](const Identity& peer, const Frame& frame) {
    if (frame.type == MessageType::kPeer) {
      senders.insert(peer.name);
    }
    return kDeliverFrame;
  };
  RecordProperty("idle_bytes_per_second", fmt::format("{:.0f}", measure_traffic(3s)));
  cluster.get_server(0).frame_filter = nullptr;
  RecordProperty("neighbor_count", static_cast<int>(senders.size()));
  EXPECT_LE(senders.size(), GetParam().max_neighbor_count);

  start_disks();
  map_change_count = 0;
  for (ServerNode* server : get_machine(3)) {
    server->crash(CrashKind::kPowerLoss);
  }
  cluster.record_failover("a machine loses power");
  EXPECT_TRUE(
      cluster.wait_until([&] { return count_down_servers() == GetParam().drive_count; }, 2500ms));
  RecordProperty("eviction_map_count", map_change_count);
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_EQ(count_down_servers(), GetParam().drive_count);
  EXPECT_EQ(count_colocated_groups(cluster.get_map()), 0);
  cluster.run_for(12s);

  for (ServerNode* server : get_machine(3)) {
    server->start();
  }
  ASSERT_TRUE(cluster.wait_until([&] { return count_down_servers() == 0; }));
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  RecordProperty("longest_stall_seconds", fmt::format("{:.2f}", cluster.get_longest_stall()));
  EXPECT_LT(cluster.get_longest_stall(), 2.5);
}

TEST_P(SlowLargePool, RestartsAMachineWithoutAStallOrARebuild) {
  start_disks();
  std::ranges::for_each(get_machine(3), &ServerNode::terminate);
  cluster.run_for(8s);
  EXPECT_EQ(count_down_servers(), GetParam().drive_count);
  EXPECT_EQ(cluster.call_api("GET", "/v1/status").body["rebuild"], nullptr);
  for (ServerNode* server : get_machine(3)) {
    EXPECT_FALSE(server->is_running());
    server->start();
  }
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_EQ(count_down_servers(), 0);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  RecordProperty("longest_stall_seconds", fmt::format("{:.2f}", cluster.get_longest_stall()));
  EXPECT_LT(cluster.get_longest_stall(), 0.5);
}

TEST_P(SlowLargePool, RecordsEveryPositionAndSurvivesAPowerLossOfThePool) {
  start_disks();
  std::vector<uint64_t> positions;
  for (const pb::ServerEntry& entry : cluster.get_map().servers()) {
    positions.push_back(entry.durable_position());
  }
  cluster.run_for(20s);
  for (int server = 0; server < cluster.get_map().servers_size(); ++server) {
    EXPECT_GT(cluster.get_map().servers(server).durable_position(), positions[server]) << server;
  }
  for (ServerNode* server : cluster.get_servers()) {
    server->restart(CrashKind::kPowerLoss);
  }
  cluster.record_failover("the pool loses power", 30s);
  const double start = cluster.get_seconds();
  map_change_count = 0;
  ASSERT_TRUE(cluster.wait_until(
      [&] { return cluster.is_fully_replicated() && count_down_servers() == 0; }));
  RecordProperty("recovery_seconds", fmt::format("{:.1f}", cluster.get_seconds() - start));
  RecordProperty("recovery_map_count", map_change_count);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  RecordProperty("longest_stall_seconds", fmt::format("{:.2f}", cluster.get_longest_stall()));
}

TEST_P(SlowLargePool, OneBrokenLinkEvictsOneServerAndNotAtOnce) {
  const pb::Group& group = cluster.get_map().groups(0);
  cluster.get_network().block_both_ways({cluster.get_server(group.home_servers(0)).get_name(),
                                         cluster.get_server(group.home_servers(1)).get_name()});
  cluster.run_for(2500ms);
  EXPECT_EQ(count_down_servers(), 0);
  cluster.run_for(5s);
  EXPECT_EQ(count_down_servers(), 1);
}

TEST_P(SlowLargePool, AHostIsRedirectedForAllServersAndRestartsWithoutAForwarder) {
  start_disks();
  cluster.cut_direct_paths(0);
  cluster.record_failover("a host loses its paths");
  cluster.run_for(5s);
  cluster.get_network().heal_all();
  cluster.run_for(2s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  RecordProperty("longest_stall_seconds", fmt::format("{:.2f}", cluster.get_longest_stall()));
  EXPECT_LT(cluster.get_longest_stall(), 1);

  // Each connection takes 0.6 s, so the last ones start long after the first.
  cluster.get_network().set_machine_conditions("host-1", {.latency = {150ms, 150ms}});
  int forwarded_count = 0;
  for (CoordinatorNode* coordinator : cluster.get_coordinators()) {
    coordinator->frame_filter = [&](const Identity& peer, const Frame&) {
      forwarded_count += peer.name == "host-1" ? 1 : 0;
      return kDeliverFrame;
    };
  }
  cluster.get_host(1).restart();
  cluster.run_for(5s);
  EXPECT_EQ(forwarded_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Small, SlowLargePool, testing::Values(PoolShape{12, 3, 144, 20}));
// Takes minutes. docs/scale.md has the command.
INSTANTIATE_TEST_SUITE_P(DISABLED_Target, SlowLargePool, testing::Values(PoolShape{16, 12, 0, 36}));

}  // namespace
}  // namespace flowdisk::sim
