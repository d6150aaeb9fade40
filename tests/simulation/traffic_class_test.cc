// The separate connections for priority and surplus traffic, and their order in the event loop.
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "protocol/peer.pb.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

/// Bounds the latency of a disk that a fault does not affect.
constexpr Duration kUndisturbedLatency = 20ms;

/// A reserved disk whose requests are all due, and a disk without a reservation, on one host.
class TrafficClasses : public testing::Test {
 protected:
  TrafficClasses() {
    reserved.start_workload({.rate = 200, .alignment = kSectorBytes});
    // Above the rate of a light disk, which would use the priority connections.
    unreserved.start_workload({.rate = 400, .alignment = kSectorBytes});
    cluster.run_for(1s);
  }

  void TearDown() override {
    EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
  }

  void block_class(TrafficClass traffic_class, std::optional<uint32_t> path = {}) {
    cluster.get_network().block_both_ways(
        {.source = "host-0", .path = path, .traffic_class = traffic_class});
  }

  void expect_max_latencies(Duration reserved_bound, Duration unreserved_bound) {
    const check::Period period = cluster.run_period(8s);
    EXPECT_LT(reserved.measure_period(period).max_latency, reserved_bound);
    EXPECT_LT(unreserved.measure_period(period).max_latency, unreserved_bound);
  }

  SimCluster cluster{{.host_count = 1}};
  SimDisk& reserved = cluster.add_disk({.reservation = 1000});
  SimDisk& unreserved = cluster.add_disk();
};

TEST_F(TrafficClasses, ASilentSurplusConnectionFailsOverToTheOtherPath) {
  block_class(TrafficClass::kSurplus, 0);
  expect_max_latencies(kUndisturbedLatency, 600ms);
}

TEST_F(TrafficClasses, SurplusUsesThePriorityConnectionsOnlyWhileItsOwnAreDown) {
  block_class(TrafficClass::kSurplus);
  expect_max_latencies(kUndisturbedLatency, 2500ms);
  cluster.get_network().heal_all();
  expect_max_latencies(kUndisturbedLatency, kUndisturbedLatency);

  block_class(TrafficClass::kSurplus);
  const check::Period period = cluster.run_period(3s);
  EXPECT_GT(unreserved.measure_period(period).max_latency, 500ms);
}

TEST_F(TrafficClasses, AResetOfTheSurplusConnectionsCostsNoTimeout) {
  cluster.get_network().reset_connections({.traffic_class = TrafficClass::kSurplus});
  expect_max_latencies(kUndisturbedLatency, kUndisturbedLatency);
}

TEST_F(TrafficClasses, AResetOfThePriorityConnectionsCostsNoTimeout) {
  cluster.get_network().reset_connections(
      {.source = "host-0", .traffic_class = TrafficClass::kPriority});
  expect_max_latencies(kUndisturbedLatency, kUndisturbedLatency);
}

TEST_F(TrafficClasses, ASilentPriorityConnectionFailsOverToTheOtherPath) {
  block_class(TrafficClass::kPriority, 0);
  expect_max_latencies(600ms, 100ms);
}

TEST_F(TrafficClasses, SilentPriorityConnectionsFailOverToForwarders) {
  block_class(TrafficClass::kPriority, 0);
  block_class(TrafficClass::kPriority, 1);
  expect_max_latencies(600ms, 600ms);
}

TEST_F(TrafficClasses, AForwarderKeepsTheClassesApartTowardsTheServers) {
  cluster.cut_direct_paths(0);
  cluster.run_for(2s);
  for (const CoordinatorNode* coordinator : cluster.get_coordinators()) {
    cluster.get_network().block_both_ways(
        {.source = coordinator->get_name(), .traffic_class = TrafficClass::kSurplus});
  }
  const check::Period period = cluster.run_period(8s);
  EXPECT_LT(reserved.measure_period(period).max_latency, kUndisturbedLatency);
  EXPECT_THAT(unreserved.measure_period(period).max_latency,
              testing::AllOf(testing::Gt(500ms), testing::Lt(2500ms)));
}

TEST(TrafficClass, IdleSurplusConnectionsStayOpenAndAddFewPings) {
  SimCluster cluster({.server_count = 2, .host_count = 10});
  cluster.run_for(2s);
  int ping_count = 0;
  int connection_count = 0;
  cluster.get_server(0).frame_filter = [&](const Identity& peer, const Frame& frame) {
    if (pb::ClientMessage message; peer.role == Role::kHost && frame.parse(message)) {
      ping_count += message.has_ping();
      connection_count += message.ping().connection_class() != pb::CLASS_UNCHANGED;
    }
    return kDeliverFrame;
  };
  cluster.run_for(60s);
  cluster.get_server(0).frame_filter = nullptr;
  EXPECT_EQ(connection_count, 0);
  // Per host and path: one ping in 2 s, and one in 10 s.
  EXPECT_LE(ping_count, 10 * 2 * (30 + 6));
}

/// The backups of 20 hosts wait at two slow servers.
class ThrottledSurplus : public testing::Test {
 protected:
  static constexpr int kHostCount = 20;

  ThrottledSurplus() {
    for (size_t host = 0; host < kHostCount; ++host) {
      cluster.add_disk({.host = host, .size_bytes = 2 * kMiB})
          .start_workload({.write_share = 0, .sizes = {{64 * kKiB}}});
    }
  }

  SimCluster cluster{{.server_count = 2,
                      .host_count = kHostCount,
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 1000}}}};
};

TEST_F(ThrottledSurplus, CausesFewPingsAndAudits) {
  cluster.run_for(3s);
  int message_count = 0;
  cluster.get_server(0).frame_filter = [&](const Identity& peer, const Frame& frame) {
    message_count += peer.role == Role::kHost && frame.type == MessageType::kClient;
    return kDeliverFrame;
  };
  cluster.run_for(10s);
  cluster.get_server(0).frame_filter = nullptr;
  EXPECT_LT(message_count / (10.0 * kHostCount), 5);
}

TEST_F(ThrottledSurplus, IsRedirectedWithinASecondOfAPathFailure) {
  // The offsets of host 0's unanswered direct requests, by server and request id.
  std::map<std::pair<std::string, uint64_t>, uint64_t> stalled_offsets;
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = [&stalled_offsets, server](const Identity& peer, const Frame& frame) {
      if (frame.type != MessageType::kIoRequest) {
        return kDeliverFrame;
      }
      const IoRequest request = *frame.decode<IoRequest>();
      if (peer.name == "host-0") {
        stalled_offsets[{server->get_name(), request.request_id}] = request.offset;
      } else if (peer.role == Role::kCoordinator) {
        // A read may move to its other member.
        const auto entry = std::ranges::find(stalled_offsets, request.offset,
                                             [](const auto& pair) { return pair.second; });
        if (entry != stalled_offsets.end()) {
          stalled_offsets.erase(entry);
        }
      }
      return kDeliverFrame;
    };
  }
  cluster.get_host(0).frame_filter = [&stalled_offsets](const Identity& peer, const Frame& frame) {
    if (frame.type == MessageType::kIoReply && peer.role == Role::kServer) {
      stalled_offsets.erase({peer.name, frame.decode<IoReply>()->request_id});
    }
    return kDeliverFrame;
  };
  cluster.run_for(3s);
  std::set<std::string> server_names;
  for (const auto& [key, offset] : stalled_offsets) {
    server_names.insert(key.first);
  }
  EXPECT_EQ(server_names.size(), 2);
  cluster.cut_direct_paths(0);
  EXPECT_TRUE(cluster.wait_until([&] { return stalled_offsets.empty(); }, 1s));
  cluster.get_host(0).frame_filter = nullptr;
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = nullptr;
  }
}

/// Runs a paced and a greedy disk with reservations beside four backups on one host, and returns
/// the paced disk's p99 latency and the backups' share of the completed units.
std::pair<Duration, double> measure_storm(SimCluster& cluster) {
  SimDisk& paced = cluster.add_disk({.reservation = 1000});
  paced.start_workload({.rate = 500, .is_poisson = true, .alignment = kSectorBytes});
  cluster.add_disk({.reservation = 1000}).start_workload({});
  for (int index = 0; index < 4; ++index) {
    cluster.add_disk({.size_bytes = 4 * kMiB}).start_workload({.sizes = {{64 * kKiB}}});
  }
  cluster.run_for(2s);
  const check::Period period = cluster.run_period(2s);
  double backup_rate = 0;
  double total_rate = 0;
  for (const auto& disk : cluster.get_disks()) {
    const double rate = disk->measure_period(period).units_per_second;
    backup_rate += disk->get_record().info.reservation == 0 ? rate : 0;
    total_rate += rate;
  }
  return {paced.measure_period(period).p99_latency, backup_rate / total_rate};
}

TEST(TrafficClass, ABusyHostServesReservedDisksFirst) {
  SimCluster cluster(
      {.host_count = 1, .server = {.device_model = DeviceModelConfig{.units_per_second = 20'000}}});
  cluster.get_simulation().set_cpu_options("host-0", {.speed = 0.2});
  const auto [p99_latency, backup_share] = measure_storm(cluster);
  fmt::print("p99 {:.1f} ms, backups' share {:.2f}\n", to_seconds(p99_latency) * 1000,
             backup_share);
  EXPECT_LT(p99_latency, 6ms);
  EXPECT_GT(backup_share, 0.5);
}

TEST(TrafficClass, ABusyHostServesLightDisksLikeReservedOnes) {
  SimCluster cluster(
      {.host_count = 1, .server = {.device_model = DeviceModelConfig{.units_per_second = 20'000}}});
  cluster.get_simulation().set_cpu_options("host-0", {.speed = 0.2});
  SimDisk& light = cluster.add_disk();
  light.start_workload({.rate = 50, .is_poisson = true});
  const Duration reserved_latency = measure_storm(cluster).first;
  const double end = cluster.get_seconds();
  EXPECT_LT(light.measure_period({end - 2, end}).p50_latency, reserved_latency);
}

TEST(TrafficClass, AGreedyReservedDiskDoesNotTakeTheNetworksPriorityQueue) {
  SimCluster cluster(
      {.host_count = 1, .server = {.device_model = DeviceModelConfig{.units_per_second = 20'000}}});
  cluster.get_network().get_link("host-0").options = {.bytes_per_second = 10'000 * kUnitBytes,
                                                      .honors_dscp = true};
  const auto [p99_latency, backup_share] = measure_storm(cluster);
  fmt::print("p99 {:.1f} ms, backups' share {:.2f}\n", to_seconds(p99_latency) * 1000,
             backup_share);
  EXPECT_LT(p99_latency, 3ms);
  EXPECT_GT(backup_share, 0.5);
}

/// Starts a rebuild that takes several seconds.
class RebuildConnections : public testing::Test {
 protected:
  RebuildConnections() {
    EXPECT_TRUE(disk.write_range({0, disk.get_size()}));
    disk.start_workload({.rate = 100, .write_share = 0});
    cluster.get_server(3).crash();
    cluster.record_failover("a server crashes");
    cluster.run_for(700ms);
  }

  SimCluster cluster{{.server = {.device_model = DeviceModelConfig{.units_per_second = 1000}}}};
  SimDisk& disk = cluster.add_disk({.size_bytes = 48 * kMiB, .reservation = 200});
};

TEST_F(RebuildConnections, HeartbeatsAndReadsContinueWhileTheCopyIsBlocked) {
  for (const ServerNode* server : cluster.get_servers()) {
    cluster.get_network().block_one_way(
        {.source = server->get_name(), .traffic_class = TrafficClass::kSurplus});
  }
  const auto count_fetch_replies = [this](Duration duration) {
    int count = 0;
    cluster.get_server(0).frame_filter = [&count](const Identity&, const Frame& frame) {
      pb::PeerMessage message;
      count += frame.type == MessageType::kPeer && frame.parse(message) &&
               message.has_sync_reply() && message.sync_reply().cursors().empty();
      return kDeliverFrame;
    };
    cluster.run_for(duration);
    cluster.get_server(0).frame_filter = nullptr;
    return count;
  };
  const double start_seconds = cluster.get_seconds();
  EXPECT_EQ(count_fetch_replies(1500ms), 0);
  // The copy then continues on the connections of the heartbeats.
  EXPECT_GT(count_fetch_replies(3s), 0);
  EXPECT_TRUE(cluster.wait_until_replicated());
  EXPECT_EQ(count_down_servers(cluster.get_map()), 1);
  EXPECT_LT(disk.measure_period({start_seconds, cluster.get_seconds()}).max_latency, 100ms);
}

}  // namespace
}  // namespace flowdisk::sim
