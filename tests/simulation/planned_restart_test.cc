// SIGTERM puts a server on leave: it starts no rebuild, and stalls nothing.
#include <gmock/gmock.h>

#include "placement/leave.h"
#include "placement/striping.h"
#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

void terminate_and_wait(SimCluster& cluster, const std::vector<ServerNode*>& servers) {
  std::ranges::for_each(servers, &ServerNode::terminate);
  ASSERT_TRUE(
      cluster.wait_until([&] { return std::ranges::none_of(servers, &Node::is_running); }, 3100ms));
}

/// Three machines of two drives. The disk writes only to its first 256 KiB.
class PlannedRestart : public testing::Test {
 protected:
  static constexpr Duration kTimeout = 30s;
  static constexpr uint64_t kWrittenBytes = 256 * kKiB;

  PlannedRestart() {
    EXPECT_TRUE(disk.write_range({0, disk.get_size()}));
    disk.start_workload({.rate = 100, .range = {0, kWrittenBytes}, .alignment = kSectorBytes});
    disk.start_workload({.rate = 25, .write_share = 0});
    cluster.run_for(1s);
    count_copied_bytes(cluster, copied_bytes);
  }

  static ClusterOptions create_options() {
    ClusterOptions options{.server_count = 6, .servers_per_machine = 2};
    options.server.leave_timeout = kTimeout;
    return options;
  }

  const pb::ServerEntry& get_entry(int server) const { return cluster.get_map().servers(server); }
  void terminate_server(ServerId server) {
    terminate_and_wait(cluster, {&cluster.get_server(server)});
  }
  pb::Group find_home_group(ServerId server) const {
    return *std::ranges::find_if(cluster.get_map().groups(), [server](const pb::Group& group) {
      return is_home_server(group, server);
    });
  }

  uint64_t copied_bytes = 0;
  SimCluster cluster{create_options()};
  SimDisk& disk = cluster.add_disk({.size_bytes = 12 * kMiB, .reservation = 300});
};

TEST_F(PlannedRestart, OfAMachineCopiesNoOldDataAndStallsNothing) {
  terminate_server(0);
  terminate_server(1);
  cluster.run_for(20s);
  for (const int server : {0, 1}) {
    EXPECT_EQ(get_entry(server).down_reason(), "planned restart");
    EXPECT_EQ(get_entry(server).eviction_count(), 0);
  }
  EXPECT_EQ(cluster.call_api("GET", "/v1/servers/server-0").body["on_leave"], true);
  EXPECT_EQ(cluster.call_api("GET", "/v1/servers/server-2").body["on_leave"], false);
  EXPECT_EQ(cluster.call_api("GET", "/v1/status").body["rebuild"], nullptr);
  EXPECT_EQ(copied_bytes, 0);
  cluster.get_server(0).start();
  cluster.get_server(1).start();
  ASSERT_TRUE(cluster.wait_until_replicated(10s));
  EXPECT_GT(copied_bytes, 0);
  EXPECT_LE(copied_bytes, kWrittenBytes);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  EXPECT_LT(cluster.get_longest_stall(), 0.2);
}

TEST_F(PlannedRestart, BecomesAFailureAfterItsTimeoutWithoutAManager) {
  cluster.get_manager(0).crash();
  terminate_server(0);
  cluster.run_for(kTimeout - 1s);
  EXPECT_EQ(copied_bytes, 0);
  ASSERT_TRUE(cluster.wait_until([&] { return copied_bytes > 0; }, 2s));
  ASSERT_TRUE(cluster.wait_until_replicated(15s));
  EXPECT_THAT(get_entry(0).down_reason(), HasSubstr("exceeded the timeout of 30 s"));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST_F(PlannedRestart, TheTimeoutOutlastsTheRestartsOfEveryCommitter) {
  terminate_server(5);
  for (int count = 0; count < 3; ++count) {
    cluster.run_for(17s);
    for (ServerId server = 0; server < 5; ++server) {
      cluster.get_server(server).restart();
    }
    cluster.record_failover("the other servers restart");
  }
  EXPECT_FALSE(is_on_leave(get_entry(5)));
}

TEST_F(PlannedRestart, RepeatedLeavesAddUpUntilTheServerHasServedAsLong) {
  const auto leave_for = [this](Duration duration) {
    terminate_server(0);
    cluster.run_for(duration);
    const bool has_lasted = is_on_leave(get_entry(0));
    cluster.get_server(0).start();
    EXPECT_TRUE(cluster.wait_until(
        [&] { return cluster.get_server(0).is_serving() && cluster.is_fully_replicated(); }));
    return has_lasted;
  };
  EXPECT_TRUE(leave_for(20s));
  EXPECT_FALSE(leave_for(20s));
  cluster.run_for(kTimeout);
  EXPECT_TRUE(leave_for(20s));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST_F(PlannedRestart, KeepsTheNewWritesWhenAPartnerIsDestroyed) {
  terminate_server(0);
  cluster.run_for(5s);
  cluster.get_server(find_home_group(0).members(0).server()).crash(CrashKind::kPowerLoss);
  cluster.record_failover("the partner fails for good");
  cluster.get_server(0).start();
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST_F(PlannedRestart, AServerThatIsALastCopyStopsAtOnceAndStaysAMember) {
  terminate_server(0);
  const ServerId partner = find_home_group(0).members(0).server();
  cluster.get_server(partner).terminate();
  cluster.record_failover("the partner restarts");
  cluster.run_for(10ms);
  EXPECT_FALSE(cluster.get_server(partner).is_running());
  EXPECT_FALSE(is_on_leave(get_entry(partner)));
  cluster.get_server(partner).start();
  cluster.run_for(5s);
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST_F(PlannedRestart, OfEveryServerAtOnceEndsEachProcessAndLosesNothing) {
  terminate_and_wait(cluster, cluster.get_servers());
  cluster.record_failover("the whole pool restarts", 3s);
  std::ranges::for_each(cluster.get_servers(), &Node::start);
  ASSERT_TRUE(cluster.wait_until([&] { return count_down_servers(cluster.get_map()) == 0; }, 5s));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  expect_intact_copies(cluster);
}

TEST_F(PlannedRestart, AServerStopsWithinThreeSecondsWithoutEtcd) {
  cluster.get_metadata().set_available(false);
  terminate_server(0);
  cluster.get_metadata().set_available(true);
  cluster.record_failover("a server stops without etcd");
  cluster.run_for(5s);
  cluster.get_server(0).start();
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  expect_intact_copies(cluster);
}

TEST(GroupOnLeave, IsRebuiltAtOnceAfterItsSubstituteHasFailed) {
  SingleGroupCluster cluster;
  terminate_and_wait(cluster, {&cluster.get_server(1)});
  ASSERT_TRUE(cluster.write_block());
  EXPECT_FALSE(cluster.wait_until_replicated(5s));
  cluster.crash_and_evict(2);
  EXPECT_TRUE(cluster.wait_until_replicated(5s));
  EXPECT_TRUE(is_on_leave(cluster.get_map().servers(1)));
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

/// Returns the bytes that `servers` have missed of the writes that completed during `period`.
uint64_t count_missed_bytes(SimCluster& cluster, std::span<const ServerId> servers,
                            check::Period period) {
  const pb::ClusterMap& map = cluster.get_map();
  uint64_t byte_count = 0;
  for (const auto& disk : cluster.get_disks()) {
    const Striping striping(disk->get_id(), map.groups_size(), map.stripe_bytes());
    for (const check::Request& request : disk->get_record().requests) {
      const GroupId group = striping.locate_fragment({request.offset, request.length}).group;
      if (request.is_mutation() && to_seconds(request.completed) >= period.start &&
          to_seconds(request.completed) < period.end &&
          std::ranges::any_of(servers, std::bind_front(is_home_server, map.groups(group)))) {
        byte_count += request.length;
      }
    }
  }
  return byte_count;
}

// The reservations take 88% of what three of the four machines deliver, beside a backup storm.
TEST(SlowRollingReboot, MissesNoWindowAndCopiesOnlyTheMissedWrites) {
  constexpr uint32_t kServersPerMachine = 2;
  constexpr double kWriteShare = 0.3;
  constexpr uint64_t kDiskBytes = 48 * kMiB;
  SimCluster cluster({.server_count = 4 * kServersPerMachine,
                      .servers_per_machine = kServersPerMachine,
                      .host_count = 4,
                      .device_bytes = 512 * kMiB,
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 1000}}});
  const auto reservation = static_cast<uint64_t>(0.88 * 0.75 * cluster.get_plan().capacity /
                                                 (1 + kWriteShare) / cluster.get_hosts().size());
  for (size_t host = 0; host < cluster.get_hosts().size(); ++host) {
    cluster.add_disk({.host = host, .size_bytes = kDiskBytes, .reservation = reservation});
    cluster.add_disk({.host = host, .size_bytes = kDiskBytes});
  }
  for (const auto& disk : cluster.get_disks()) {
    ASSERT_TRUE(disk->write_range({0, kDiskBytes}));
  }
  for (const auto& disk : cluster.get_disks()) {
    const auto rate = static_cast<double>(disk->get_record().info.reservation);
    disk->start_workload({.rate = rate, .queue_depth = 64, .write_share = kWriteShare});
  }
  cluster.run_for(5s);
  uint64_t copied_bytes = 0;
  count_copied_bytes(cluster, copied_bytes);

  for (ServerId first = 0; first < cluster.get_servers().size(); first += kServersPerMachine) {
    const std::array ids{first, first + 1};
    const std::vector servers{&cluster.get_server(ids[0]), &cluster.get_server(ids[1])};
    const double start = cluster.get_seconds();
    copied_bytes = 0;
    terminate_and_wait(cluster, servers);
    cluster.run_for(8s);
    for (ServerNode* server : servers) {
      server->restart(CrashKind::kPowerLoss);
    }
    ASSERT_TRUE(
        cluster.wait_until([&] { return std::ranges::all_of(servers, &ServerNode::is_serving); }));
    const double return_time = cluster.get_seconds();
    ASSERT_TRUE(cluster.wait_until_replicated());
    const uint64_t missed_bytes = count_missed_bytes(cluster, ids, {start, return_time});
    fmt::print("out for {:.1f} s, catch-up of {:.1f} s: {} KiB missed, {} KiB copied\n",
               return_time - start, cluster.get_seconds() - return_time, missed_bytes / kKiB,
               copied_bytes / kKiB);
    EXPECT_GT(copied_bytes, missed_bytes / 2);
    EXPECT_LE(copied_bytes, 2 * missed_bytes);
  }

  // No failover is recorded, so every window counts.
  expect_promises_held(cluster, 1s);
}

}  // namespace
}  // namespace flowdisk::sim
