// More than a fifth of the machines are on leave for their slowness at once.
#include <gmock/gmock.h>

#include "placement/machines.h"
#include "placement/voluntary_eviction.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

/// Twelve servers of 1,000 units/s, and four disks that write to every group.
class ManyLeaves : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint32_t kServerCount = 12;

  /// Half of the requests are writes, so that the disks use 1.5 device units for each.
  void start_workloads(uint64_t reservation) {
    for (size_t index = 0; index < 4; ++index) {
      SimDisk& disk =
          cluster.add_disk({.host = index % 2, .size_bytes = 6 * kMiB, .reservation = reservation});
      EXPECT_TRUE(disk.write_range({0, disk.get_size()}));
    }
    for (const auto& disk : cluster.get_disks()) {
      disk->start_workload({.rate = static_cast<double>(reservation),
                            .queue_depth = 128,
                            .write_share = 0.5,
                            .sizes = {{kSectorBytes}}});
    }
    cluster.run_for(2s);
  }

  void starve_random_servers(size_t count) {
    while (slow_servers.size() < count) {
      const auto server = static_cast<ServerId>(random.generate_below(kServerCount));
      slow_servers.insert(server);
      cluster.get_simulation().set_cpu_options(
          cluster.get_server(server).get_name(),
          {.speed = 1, .steal_fraction = 0.6, .steal_pause = {50ms, 100ms}});
    }
    cluster.record_failover("machines lose their CPU time");
  }

  void heal_and_expect_intact_copies() {
    for (ServerNode* server : cluster.get_servers()) {
      cluster.get_simulation().set_cpu_options(server->get_name(), {});
      server->start();
    }
    EXPECT_TRUE(cluster.wait_until_replicated(300s));
    EXPECT_TRUE(cluster.stop_workloads());
    expect_intact_copies(cluster);
  }

  size_t count_leaves() const {
    return std::ranges::count_if(cluster.get_map().servers(), is_on_leave);
  }

  Random random{GetParam()};
  std::set<ServerId> slow_servers;
  SimCluster cluster{{.seed = GetParam(),
                      .server_count = kServerCount,
                      .layout = {.group_count = 8 * kServerCount},
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 1000}}}};
};

INSTANTIATE_TEST_SUITE_P(, ManyLeaves, testing::Range<uint64_t>(1, 4));

TEST_P(ManyLeaves, IoContinuesAfterTheLossOfAnyServer) {
  start_workloads(50);
  starve_random_servers(5);
  ASSERT_TRUE(cluster.wait_until([this] { return count_leaves() == 5; }, 20s));
  cluster.run_for(random.generate_duration({0s, 3s}));
  for (const pb::Group& group : cluster.get_map().groups()) {
    EXPECT_GE(count_live_copies(cluster.get_map(), group), 1);
    EXPECT_GE(group.members_size(), 2);
  }
  cluster.get_server(random.generate_below(kServerCount)).crash(CrashKind::kPowerLoss);
  cluster.run_for(15s);
  for (const auto& disk : cluster.get_disks()) {
    EXPECT_TRUE(disk->read_range({0, disk->get_size()}));
  }
  EXPECT_LT(cluster.get_longest_stall(), 10);
  heal_and_expect_intact_copies();
}

TEST_P(ManyLeaves, OverlappingCrashesLoseNoWrite) {
  start_workloads(50);
  starve_random_servers(5);
  ASSERT_TRUE(cluster.wait_until([this] { return count_leaves() >= 3; }, 20s));
  for (int step = 0; step < 6; ++step) {
    cluster.run_for(random.generate_duration({0s, 3s}));
    ServerNode& server = cluster.get_server(random.generate_below(kServerCount));
    random.generate_bool(0.5) ? server.crash(CrashKind::kPowerLoss) : server.restart();
  }
  cluster.run_for(3s);
  heal_and_expect_intact_copies();
}

TEST_P(ManyLeaves, EndWhereTheOthersWouldLackTheCapacity) {
  // 8,400 device units/s need 8.84 servers.
  start_workloads(1400);
  starve_random_servers(5);
  cluster.run_for(12s);
  uint32_t served_quarters = 0;
  for (const pb::ServerEntry& entry : cluster.get_map().servers()) {
    served_quarters += count_served_quarters(entry);
  }
  EXPECT_THAT(served_quarters / 4.0, testing::AllOf(testing::Gt(8), testing::Lt(9.6)));
}

}  // namespace
}  // namespace flowdisk::sim
