// A restart of an agent, with a damaged or lost state file too, costs a running VM time only.
#include <ranges>

#include "sim/cluster/metadata_backup.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;
using testing::IsEmpty;

class AgentRestart : public testing::Test {
 protected:
  AgentRestart() {
    EXPECT_TRUE(write_sector());
    cluster.run_for(1s);
  }

  bool write_sector() {
    return disk.get_client().execute_request(RequestType::kWrite, {0, kSectorBytes});
  }

  /// The VM is then between two attempts to reconnect.
  void crash_agent_under_client() {
    host.crash();
    disk.get_client().close();
  }

  int try_detachment() { return cluster.call_api("POST", "/v1/disks/vm/detach").status; }

  void expect_delayed_detachment() {
    EXPECT_EQ(try_detachment(), 409);
    cluster.run_for(20s);
    EXPECT_EQ(try_detachment(), 200);
  }

  SimCluster cluster;
  HostNode& host = cluster.get_host(0);
  SimDisk& disk = cluster.add_disk({.name = "vm"});
};

TEST_F(AgentRestart, SecondRestartStillExpectsTheClient) {
  crash_agent_under_client();
  host.start();
  cluster.run_for(1s);
  host.restart();
  expect_delayed_detachment();
}

TEST_F(AgentRestart, ShortConnectionDoesNotReplaceTheExpectedClient) {
  crash_agent_under_client();
  host.start();
  disk.connect_client("host-0", disk.get_client().get_socket_path());
  cluster.run_for(1s);
  disk.get_client().close();
  expect_delayed_detachment();
}

TEST_F(AgentRestart, AgentWithoutItsStateExpectsAClient) {
  crash_agent_under_client();
  host.state_file.contents.clear();
  host.start();
  expect_delayed_detachment();
}

TEST_F(AgentRestart, NoFlippedBitOfTheStateFileStopsTheAgent) {
  const std::string contents = host.state_file.contents;
  for (size_t bit = 0; bit < 8 * contents.size(); ++bit) {
    host.crash();
    host.state_file.contents = contents;
    host.state_file.contents[bit / 8] ^= static_cast<char>(1 << bit % 8);
    host.start();
    cluster.run_for(10us);
    ASSERT_THAT(host.get_fatal_errors(), IsEmpty()) << "bit " << bit;
  }
  EXPECT_TRUE(write_sector());
}

TEST_F(AgentRestart, ClientsSeeOnlyASizeThatSurvivesARestart) {
  const ByteRange new_sector{disk.get_size(), kSectorBytes};
  host.state_file.is_unwritable = true;
  cluster.call_api("POST", "/v1/disks/vm/resize", {{"size_bytes", 2 * disk.get_size()}});
  cluster.run_for(3s);
  EXPECT_FALSE(disk.get_client().execute_request(RequestType::kWrite, new_sector));
  host.state_file.is_unwritable = false;
  cluster.run_for(2s);
  EXPECT_TRUE(disk.get_client().execute_request(RequestType::kWrite, new_sector));
  crash_managers(cluster);
  host.restart();
  EXPECT_TRUE(disk.get_client().execute_request(RequestType::kRead, new_sector));
}

TEST_F(AgentRestart, ForgottenCounterOfAReturningServerDoesNotFenceTheOwner) {
  // Only server-0 learns a counter that is one hour ahead.
  host.crash();
  for (ServerNode* server : cluster.get_servers() | std::views::drop(1)) {
    server->frame_filter = [](const Identity&, const Frame& frame) {
      return frame.type == MessageType::kPeer ? kDeliverFrame : kDropFrame;
    };
  }
  host.clock.wall_offset += 1h;
  host.start();
  cluster.run_for(3s);
  host.crash();
  cluster.get_server(0).crash();
  for (ServerNode* server : cluster.get_servers() | std::views::drop(1)) {
    server->frame_filter = nullptr;
  }
  cluster.run_for(5s);

  host.clock.wall_offset -= 1h;
  host.state_file.contents.clear();
  host.start();
  EXPECT_TRUE(write_sector());
  cluster.run_for(1s);
  cluster.get_server(0).start();
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_map().servers(0).is_up(); }));
  cluster.run_for(5s);
  EXPECT_TRUE(disk.write_range({0, disk.get_size()}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

class PendingRenewal : public AgentRestart {
 protected:
  /// Runs `action` while the owner of a migrating disk has not received its renewed attach epoch.
  void expect_no_failed_write(Task action) {
    start_migration(cluster, "vm", 1);
    cluster.get_server(0).crash();
    host.crash();
    cluster.run_for(5s);
    host.state_file.contents.clear();
    bool has_missed_renewal = false;
    host.frame_filter = [&](const Identity& peer, const Frame& frame) {
      pb::ControlMessage message;
      if (peer.role != Role::kManager || !frame.parse(message)) {
        return kDeliverFrame;
      }
      has_missed_renewal |= std::ranges::count(message.attachment_update().attachments(), 2U,
                                               &pb::Attachment::attach_epoch) > 0;
      return has_missed_renewal ? kDropFrame : kDeliverFrame;
    };
    host.start();
    ASSERT_TRUE(cluster.wait_until([&] { return has_missed_renewal; }));
    EXPECT_TRUE(write_sector());
    action();
    cluster.run_for(3s);
    disk.get_client().submit_request(RequestType::kWrite, {0, kSectorBytes});
    cluster.run_for(1s);
    host.frame_filter = nullptr;
    cluster.get_network().reset_connections({"host-0", "manager-0"});
    cluster.run_for(5s);
    EXPECT_EQ(disk.get_record().requests.back().outcome, check::Outcome::kSuccess);
    EXPECT_TRUE(write_sector());
    EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
  }
};

TEST_F(PendingRenewal, FailsNoWriteAtARestore) {
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  expect_no_failed_write([&] {
    cluster.run_for(1s);
    crash_managers(cluster);
    erase_metadata(cluster);
    ASSERT_TRUE(restore_metadata(cluster, backup, cluster.get_map()));
    cluster.get_manager(0).start();
    cluster.run_for(10s);
  });
}

/// The parameter tells whether a forced attachment or a detachment ends the migration.
class MissedRenewal : public PendingRenewal, public testing::WithParamInterface<bool> {};

TEST_P(MissedRenewal, FailsNoWriteAtTheEndOfAMigration) {
  expect_no_failed_write([&] {
    cluster.call_api("POST", GetParam() ? "/v1/disks/vm/attach" : "/v1/disks/vm/detach",
                     {{"host", GetParam() ? "host-0" : "host-1"}, {"force", true}}, 2s);
  });
}

INSTANTIATE_TEST_SUITE_P(, MissedRenewal, testing::Bool());

}  // namespace
}  // namespace flowdisk::sim
