// What a host's connections cost while it is idle, and when many hosts connect at once (GROW-1).
#include <gmock/gmock.h>

#include <numeric>

#include "protocol/client.pb.h"
#include "simulation/open_bug.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

/// Returns the frames per second that the servers and the first host exchange, in both directions.
double measure_frame_rate(SimCluster& cluster, Duration duration) {
  int frame_count = 0;
  const auto count_frames = [&frame_count](Role sender) {
    return [&frame_count, sender](const Identity& peer, const Frame&) {
      frame_count += peer.role == sender ? 1 : 0;
      return kDeliverFrame;
    };
  };
  cluster.get_host(0).frame_filter = count_frames(Role::kServer);
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = count_frames(Role::kHost);
  }
  cluster.run_for(duration);
  for (const auto& node : cluster.get_nodes()) {
    node->frame_filter = nullptr;
  }
  return frame_count / to_seconds(duration);
}

/// Returns the handshakes that start while `run` runs.
uint64_t count_handshakes(SimCluster& cluster, absl::FunctionRef<void()> run) {
  const uint64_t start_count = cluster.get_network().get_handshake_count();
  run();
  return cluster.get_network().get_handshake_count() - start_count;
}

void restart_hosts(SimCluster& cluster) {
  for (HostNode* host : cluster.get_hosts()) {
    host->restart();
  }
}

class IdleHost : public testing::TestWithParam<uint32_t> {};

TEST_P(IdleHost, ExchangesEightFramesPerSecondWithAnyNumberOfServers) {
  SimCluster cluster({.server_count = GetParam(), .host_count = 1});
  SimDisk& disk = cluster.add_disk({.size_bytes = 4 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  // The standby routes open at four per second.
  cluster.run_for(2s + GetParam() * 250ms);
  // The servers record their positions in the map every 15 s, which adds one request and reply.
  EXPECT_THAT(measure_frame_rate(cluster, 5s), testing::AllOf(testing::Ge(8), testing::Lt(8.5)));
}

TEST_P(IdleHost, PingsTheServersOfAWriteOnlyUntilEtcdHasTheirPositions) {
  SimCluster cluster({.server_count = GetParam(), .host_count = 1});
  SimDisk& disk = cluster.add_disk();
  ASSERT_TRUE(disk.write_range({0, kUnitBytes}));
  cluster.run_for(2s);
  cluster.get_metadata().set_available(false);
  ASSERT_TRUE(disk.write_range({0, kUnitBytes}));
  cluster.run_for(2s);
  // Each of the two servers gets two pings per second.
  EXPECT_NEAR(measure_frame_rate(cluster, 5s), 8 + 2 * 2 * 2, 0.5);
  cluster.get_metadata().set_available(true);
  cluster.run_for(5s);
  EXPECT_LT(measure_frame_rate(cluster, 5s), 8.5);
}

INSTANTIATE_TEST_SUITE_P(Servers, IdleHost, testing::Values(8, 32));

TEST(IdleConnections, SurviveTheServersSweepWithoutAFrame) {
  SimCluster cluster({.host_count = 1});
  SimDisk& disk = cluster.add_disk({.size_bytes = 4 * kMiB});
  disk.start_workload({});
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.stop_workloads());
  cluster.run_for(5s);
  // The surplus connections get no ping.
  EXPECT_EQ(count_handshakes(cluster, [&] { cluster.run_for(50s); }), 0);
}

TEST(IdleConnections, CarryFewNoticesOfAMapChange) {
  SimCluster cluster({.server_count = 24, .host_count = 1});
  cluster.run_for(5s);
  cluster.get_server(0).crash();
  // Four pings and their answers, a notice for each ping of the last 2 s, and two map requests.
  EXPECT_LE(measure_frame_rate(cluster, 1s), 2 * 4 + 8 + 2 * 2);
  EXPECT_EQ(count_down_servers(cluster.get_map()), 1);
}

TEST(IdleConnections, MoveToTheOtherNetworkWithinTwoSeconds) {
  SimCluster cluster({.server_count = 24, .host_count = 1});
  SimDisk& disk = cluster.add_disk();
  cluster.run_for(2s);
  cluster.cut_direct_paths(0, 0);
  cluster.run_for(2s);
  disk.start_workload({.rate = 200, .queue_depth = 1});
  EXPECT_LT(disk.measure_period(cluster.run_period(2s)).max_latency, 50ms);
}

/// Each server needs 4 s for the handshakes of all hosts.
class CostlyHandshakes : public testing::Test {
 protected:
  static constexpr uint32_t kHostCount = 40;
  static constexpr uint32_t kServerCount = 4;
  /// Each host also connects to the manager.
  static constexpr uint64_t kNeededCount = kHostCount * (kServerCount + 1);

  /// The pool's own start opens connections for over 1 s, which must not count as the hosts'.
  CostlyHandshakes() { cluster.run_for(4s); }
  void raise_handshake_cost() { cluster.get_network().get_options().handshake_cost = 100ms; }

  SimCluster cluster{{.server_count = kServerCount, .host_count = kHostCount}};
};

TEST_F(CostlyHandshakes, IdleHostsThatStartTogetherOpenEachConnectionOnce) {
  raise_handshake_cost();
  restart_hosts(cluster);
  EXPECT_EQ(count_handshakes(cluster, [&] { cluster.run_for(20s); }), kNeededCount);
}

TEST_F(CostlyHandshakes, BusyHostsThatStartTogetherConverge) {
  for (size_t host = 0; host < kHostCount; ++host) {
    cluster.add_disk({.host = host, .size_bytes = kMiB}).start_workload({.rate = 10});
  }
  raise_handshake_cost();
  restart_hosts(cluster);
  // Each pair may open both classes on both paths, once.
  EXPECT_LE(count_handshakes(cluster, [&] { cluster.run_for(20s); }),
            kHostCount * (4 * kServerCount + 1));
  EXPECT_EQ(count_handshakes(cluster, [&] { cluster.run_for(5s); }), 0);
  EXPECT_LT(cluster.get_longest_stall(), 10);
}

TEST_F(CostlyHandshakes, HostsThatStartBeforeTheServersTryFewForwarders) {
  for (ServerNode* server : cluster.get_servers()) {
    server->crash();
  }
  restart_hosts(cluster);
  // Two per host and second, and the manager.
  EXPECT_LE(count_handshakes(cluster, [&] { cluster.run_for(5s); }), kHostCount * (2 * 5 + 1));
}

/// The parameter is the lost path, or none for both.
class RestoredNetwork : public testing::TestWithParam<std::optional<uint32_t>> {};

TEST_P(RestoredNetwork, SpreadsTheHandshakesOfAllHostsOverSeconds) {
  constexpr uint32_t kHostCount = 20;
  SimCluster cluster({.server_count = 8, .host_count = kHostCount});
  for (size_t host = 0; host < kHostCount; ++host) {
    cluster.add_disk({.host = host, .size_bytes = 4 * kMiB}).start_workload({.rate = 50});
  }
  cluster.run_for(4s);
  for (size_t host = 0; host < kHostCount; ++host) {
    cluster.cut_direct_paths(host, GetParam());
  }
  cluster.run_for(13s);
  cluster.get_network().heal_all();
  // The simulated network also delivers abandoned connection requests, but those send no greeting.
  std::vector<uint64_t> counts;
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = [&counts](const Identity& peer, const Frame& frame) {
      pb::ClientMessage message;
      counts.back() += peer.role == Role::kHost && frame.type == MessageType::kClient &&
                       frame.parse(message) && message.ping().supports_echo();
      return kDeliverFrame;
    };
  }
  while (counts.size() < 10) {
    counts.push_back(0);
    cluster.run_for(500ms);
  }
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = nullptr;
  }
  const uint64_t total_count = std::reduce(counts.begin(), counts.end());
  EXPECT_GE(total_count, kHostCount * 8);
  // Attempts are at least 1.5 s apart, so 500 ms have a third of them, and the pending ones.
  EXPECT_THAT(counts, testing::Each(testing::Lt(total_count / 2)));
}

INSTANTIATE_TEST_SUITE_P(Paths, RestoredNetwork, testing::Values(0, std::nullopt));

TEST(PoolRestart, ASessionBacksOffWhileTheServersRefuseIt) {
  SimCluster cluster({.host_count = 1});
  SimDisk& disk = cluster.add_disk();
  cluster.get_host(0).crash();
  for (ServerNode* server : cluster.get_servers()) {
    server->restart();
  }
  ServerNode& server = cluster.get_server(0);
  bool is_listening = false;
  int open_count = 0;
  server.frame_filter = [&](const Identity&, const Frame& frame) {
    is_listening = true;
    pb::ClientMessage message;
    open_count +=
        frame.type == MessageType::kClient && frame.parse(message) && message.has_open_request();
    return kDeliverFrame;
  };
  ASSERT_TRUE(cluster.wait_until([&] { return is_listening; }));
  // The servers have the map, and cannot join.
  cluster.get_metadata().set_available(false);
  cluster.get_host(0).start();
  cluster.run_for(4s);
  server.frame_filter = nullptr;
  ASSERT_FALSE(server.is_serving());
  EXPECT_THAT(open_count, testing::AllOf(testing::Gt(3), testing::Lt(12)));

  cluster.get_metadata().set_available(true);
  EXPECT_TRUE(disk.write_range({0, kMiB}));
}

// A handshake takes 100 ms of each process, as if they all shared a few cores.
TEST(SlowPoolRestart, ResumesWithinTenSecondsAlthoughHandshakesAreCostly) {
  constexpr uint32_t kHostCount = 16;
  SimCluster cluster({.server_count = 36,
                      .host_count = kHostCount,
                      .layout = {.group_count = 144},
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 500}}});
  for (size_t host = 0; host < kHostCount; ++host) {
    cluster.add_disk({.host = host}).start_workload({.rate = 20});
  }
  cluster.run_for(2s);
  cluster.get_network().get_options().handshake_cost = 100ms;
  for (const auto& node : cluster.get_nodes()) {
    node->crash();
  }
  for (const auto& node : cluster.get_nodes()) {
    node->start();
  }
  cluster.run_for(12s);
  ASSERT_TRUE(cluster.stop_workloads(120s));
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
  expect_unless_open_bug("FAIL-32", cluster.get_longest_stall(), testing::Le(10));
}

TEST(NetworkLoss, StallsNoHostForASecondAlthoughAllHandshakesWouldTakeLonger) {
  constexpr uint32_t kHostCount = 40;
  SimCluster cluster({.server_count = 8, .host_count = kHostCount});
  cluster.get_network().get_options().handshake_cost = 50ms;
  for (size_t host = 0; host < kHostCount; ++host) {
    cluster.add_disk({.host = host, .size_bytes = 4 * kMiB, .reservation = 50})
        .start_workload({.rate = 40, .queue_depth = 1});
  }
  cluster.run_for(8s);
  for (size_t host = 0; host < kHostCount; ++host) {
    cluster.cut_direct_paths(host, 0);
  }
  const check::Period period = cluster.run_period(3s);
  for (const auto& disk : cluster.get_disks()) {
    EXPECT_LT(disk->measure_period(period).max_latency, 1s);
  }
}

}  // namespace
}  // namespace flowdisk::sim
