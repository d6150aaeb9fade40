// A host's replay log must keep a write whose servers have failed (STALE-23, STALE-24).
#include <gmock/gmock.h>

#include "placement/striping.h"
#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

/// Only the two servers of `kBlock` fail. The other servers answer the host's pings.
class ReplayLogLoss : public testing::Test {
 protected:
  static constexpr ByteRange kBlock{0, kUnitBytes};
  /// In the group of `kBlock`, and written only before `image` is taken.
  static constexpr ByteRange kOtherBlock{kUnitBytes, kUnitBytes};

  void SetUp() override {
    write_and_take_image();
    // Until the partner returns, the map does not name the only copy.
    cluster.get_holder_monitor().excuse_group(get_group(kBlock));
  }

  void write_and_take_image() {
    ASSERT_TRUE(disk.write_range({0, 2 * kUnitBytes}));
    cluster.run_for(5s);
    image = cluster.get_server(servers[1]).device.get_durable_image();
  }

  GroupId get_group(ByteRange range) const {
    const PoolLayout& layout = cluster.get_options().layout;
    return Striping(disk.get_id(), layout.group_count, layout.stripe_bytes)
        .locate_fragment(range)
        .group;
  }

  std::array<ServerId, 2> get_servers(ByteRange range) const {
    const pb::Group& group = cluster.get_map().groups(static_cast<int>(get_group(range)));
    return {group.members(0).server(), group.members(1).server()};
  }

  /// Returns a block that has no server in common with `kBlock`.
  ByteRange find_disjoint_block() const {
    ByteRange range = kBlock;
    while (std::ranges::find_first_of(servers, get_servers(range)) != servers.end()) {
      range.offset += cluster.get_options().layout.stripe_bytes;
    }
    return range;
  }

  void crash_servers() {
    for (const ServerId server : servers) {
      cluster.get_server(server).crash(CrashKind::kPowerLoss);
    }
  }

  /// Leaves the servers of `kBlock` down. A running server would record its peers' positions.
  void restart_other_servers_and_etcd() {
    for (ServerNode* server : cluster.get_servers()) {
      server->crash(CrashKind::kPowerLoss);
    }
    cluster.get_metadata().set_available(true);
    for (ServerId server = 0; server < cluster.get_servers().size(); ++server) {
      if (std::ranges::count(servers, server) == 0) {
        cluster.get_server(server).start();
      }
    }
  }

  /// Starts one server of `kBlock` from `image`, and reads while its partner is down.
  void read_after_rollback() {
    ServerNode& server = cluster.get_server(servers[1]);
    server.device.restore_image(image);
    server.start();
    cluster.run_for(10s);
    ASSERT_TRUE(disk.read_range(kOtherBlock, 10s));
    ASSERT_THAT(cluster.list_safety_violations(), IsEmpty());
    disk.read_range(kBlock, 5s);
  }

  SimCluster cluster{{.server_count = 16, .host_count = 1}};
  SimDisk& disk = cluster.add_disk();
  HostNode& host = cluster.get_host(0);
  const std::array<ServerId, 2> servers = get_servers(kBlock);
  DeviceImage image;
};

TEST_F(ReplayLogLoss, AgentRestartsAtOnceWithAFullSocketDirectory) {
  host.crash();
  host.delete_replay_file();
  host.is_socket_directory_full = true;
  host.start();
  // The recorded positions would reveal an image that lacks the new session.
  write_and_take_image();
  ASSERT_TRUE(disk.write_range(kBlock));
  crash_servers();
  host.restart();
  read_after_rollback();
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(ReplayLogLoss, AgentLosesTheReplayFileWithAnUnwritableStateFile) {
  host.state_file.is_unwritable = true;
  ASSERT_TRUE(disk.write_range(kBlock));
  crash_servers();
  cluster.run_for(5s);
  host.crash();
  host.delete_replay_file();
  host.start();
  read_after_rollback();
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(ReplayLogLoss, SlowOverflowDuringAnOutageOfEtcd) {
  constexpr size_t kQueueDepth = 128;
  cluster.get_metadata().set_available(false);
  ASSERT_TRUE(disk.write_range(kBlock));
  const uint64_t stripe_bytes = cluster.get_options().layout.stripe_bytes;
  size_t completed_count = 0;
  while (completed_count < ReplayLogConfig().max_write_count) {
    const size_t target_count = completed_count + kQueueDepth;
    for (size_t index = 1; index <= kQueueDepth; ++index) {
      disk.get_client().submit_request(check::RequestType::kWrite,
                                       {index * stripe_bytes, kSectorBytes},
                                       [&](auto&&...) { ++completed_count; });
    }
    ASSERT_TRUE(cluster.wait_until([&] { return completed_count == target_count; }));
  }
  restart_other_servers_and_etcd();
  read_after_rollback();
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(ReplayLogLoss, OverflowKeepsAWriteThatItsPartnerHoldsInDoubt) {
  constexpr size_t kMaxWriteCount = 8;
  host.config.replay_log.max_write_count = kMaxWriteCount;
  host.restart();
  write_and_take_image();
  cluster.get_metadata().set_available(false);
  // No later commit of its servers makes its confirmation durable.
  ASSERT_TRUE(disk.write_range(kBlock));
  for (uint64_t index = 0; index < 2 * kMaxWriteCount; ++index) {
    ASSERT_TRUE(
        disk.write_range({find_disjoint_block().offset + index * kSectorBytes, kSectorBytes}));
  }
  restart_other_servers_and_etcd();
  // The partner discards a superseded session's write in doubt that its source lacks.
  host.restart();
  ServerNode& server = cluster.get_server(servers[1]);
  server.device.restore_image(image);
  server.start();
  cluster.run_for(15s);
  cluster.get_server(servers[0]).start();
  EXPECT_TRUE(disk.read_range(kBlock));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(ReplayLogLoss, SocketDirectoryIsDeletedTogetherWithTheAgent) {
  ASSERT_TRUE(disk.write_range(kBlock));
  crash_servers();
  host.crash();
  host.delete_replay_file();
  host.start();
  read_after_rollback();
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(ReplayLogLoss, HostRebootsAfterAStopOfTheAgentThatPrecedesTheFailure) {
  ASSERT_TRUE(disk.write_range(kBlock));
  host.terminate();
  crash_servers();
  cluster.run_for(5s);
  host.restart(CrashKind::kPowerLoss);
  // The state file has replaced the file of the stop.
  cluster.run_for(1s);
  host.restart(CrashKind::kPowerLoss);
  read_after_rollback();
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

/// The parameter shifts the writes against the host's tick of 250 ms, in milliseconds.
class EarlierWrite : public ReplayLogLoss, public testing::WithParamInterface<int> {};

TEST_P(EarlierWrite, SurvivesAPowerLossOfTheHostOneSecondAfterItsServers) {
  cluster.run_for(GetParam() * 1ms);
  ASSERT_TRUE(disk.write_range(kBlock));
  ASSERT_TRUE(disk.write_range(find_disjoint_block()));
  crash_servers();
  cluster.run_for(1s);
  host.restart(CrashKind::kPowerLoss);
  read_after_rollback();
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_P(EarlierWrite, SurvivesIfThePartnerFailsAfterItsPing) {
  cluster.run_for(GetParam() * 1ms);
  ASSERT_TRUE(disk.write_range(kBlock));
  ASSERT_TRUE(disk.write_range(find_disjoint_block()));
  cluster.get_server(servers[1]).crash(CrashKind::kPowerLoss);
  cluster.run_for(600ms);
  cluster.get_server(servers[0]).crash(CrashKind::kPowerLoss);
  cluster.run_for(1s);
  host.restart(CrashKind::kPowerLoss);
  read_after_rollback();
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_P(EarlierWrite, SurvivesIfItsServersFailLaterInAnOutageOfEtcd) {
  cluster.run_for(GetParam() * 1ms);
  cluster.get_metadata().set_available(false);
  ASSERT_TRUE(disk.write_range(kBlock));
  cluster.run_for(1s);
  crash_servers();
  cluster.run_for(1s);
  host.restart(CrashKind::kPowerLoss);
  restart_other_servers_and_etcd();
  read_after_rollback();
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(TickPhases, EarlierWrite, testing::Range(0, 250, 50));

}  // namespace
}  // namespace flowdisk::sim
