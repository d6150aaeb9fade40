// One damaged copy costs no sector, although a write that was never acknowledged has replaced the
// acknowledged version on a server.
#include <gmock/gmock.h>

#include "sim/cluster/last_commit.h"
#include "sim/cluster/stored_data.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

class RetainedVersion : public testing::Test {
 protected:
  void start_servers(std::initializer_list<ServerId> servers) {
    for (const ServerId server : servers) {
      cluster.get_server(server).start();
    }
  }

  /// A new owner fences the group, and crashes once its repair has reached `server` alone.
  void leave_repair_in_doubt(ServerId server) {
    for (ServerNode* other : cluster.get_servers()) {
      if (other != &cluster.get_server(server)) {
        SingleGroupCluster::delay_messages(*other, &Message::is_write);
      }
    }
    cluster.move_disk();
    cluster.run_for(3s);
    cluster.get_host(1).crash();
  }

  /// Cuts the power before the logs are sealed, and damages the last write on each of `servers`.
  /// Only a commit of a release without the sync mark leaves a torn extent.
  void tear_last_write(std::initializer_list<ServerId> servers) {
    cluster.crash_owner();
    cluster.crash_all_servers();
    for (const ServerId server : servers) {
      clear_sync_mark_flag(cluster.get_server(server).device);
      cluster.corrupt_last_write(server);
    }
  }

  /// The client of a write without a reply has not seen it, so either version is correct.
  void start_unanswered_write() {
    SingleGroupCluster::delay_messages(cluster.get_host(0), [](const Message&) { return true; });
    cluster.start_write();
  }

  void TearDown() override { EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty()); }

  SingleGroupCluster cluster;
};

TEST_F(RetainedVersion, RepairsThePartnerAfterAClientHasReadTheOlderVersion) {
  cluster.block_backfill(2);
  cluster.leave_write_in_doubt(0);
  cluster.crash_and_evict(0);
  cluster.move_disk();
  ASSERT_TRUE(cluster.read_block());
  cluster.corrupt_last_write(1);
}

TEST_F(RetainedVersion, IncludesAnAcknowledgedWriteThatArrivedAfterANewerOne) {
  cluster.block_backfill(2);
  SingleGroupCluster::delay_messages(
      cluster.get_server(0),
      [is_first = true](const Message& message) mutable {
        return message.is_write && std::exchange(is_first, false);
      },
      30ms);
  const auto& requests = cluster.disk.get_record().requests;
  const size_t older_index = requests.size();
  cluster.start_write();
  cluster.start_partial_write(0);
  // A watermark confirms the older write, so the next owner does not rewrite it.
  cluster.run_for(1500ms);
  cluster.crash_owner();
  ASSERT_EQ(requests[older_index].outcome, check::Outcome::kSuccess);
  cluster.crash_and_evict(0);
  cluster.move_disk();
  ASSERT_TRUE(cluster.read_block());
  cluster.corrupt_last_write(1);
}

TEST_F(RetainedVersion, IsCopiedToASubstituteThatHasANewerWrite) {
  SingleGroupCluster::delay_messages(
      cluster.get_server(2),
      [](const Message& message) { return message.peer.sync_reply().has_end(); }, 1s);
  cluster.crash_and_evict(1);
  cluster.get_server(1).device.wipe();
  cluster.leave_write_in_doubt(1);
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.block_backfill(3);
  cluster.crash_and_evict(2);
  cluster.get_server(0).frame_filter = nullptr;
  cluster.move_disk();
  ASSERT_TRUE(cluster.read_block());
  cluster.corrupt_last_write(0);
}

TEST_F(RetainedVersion, ReplacesALostRepairOfAnotherRepair) {
  // The write is acknowledged, and its owner crashes before it sends a watermark.
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_owner();
  cluster.block_backfill(2);
  cluster.crash_and_evict(1);
  leave_repair_in_doubt(0);
  cluster.get_host(1).start();
  cluster.run_for(4s);
  cluster.get_host(1).crash();
  cluster.corrupt_last_write(0);
  start_servers({1});
  cluster.get_server(2).frame_filter = nullptr;
  cluster.run_for(30s);
  cluster.get_host(1).start();
}

TEST_F(RetainedVersion, ExcludesAWriteThatAClientHasNotSeenWhileItsServerWasOut) {
  cluster.block_backfill(2);
  cluster.leave_write_in_doubt(1);
  cluster.crash_and_evict(1);
  cluster.get_server(0).frame_filter = nullptr;
  cluster.move_disk();
  ASSERT_TRUE(cluster.read_block());
  // A further write reaches server 1 alone, before its synchronization has removed the first.
  SingleGroupCluster::delay_messages(
      cluster.get_server(1),
      [](const Message& message) { return message.peer.sync_reply().has_end(); }, 1s);
  start_servers({1});
  cluster.wait_until_up(1);
  cluster.run_for(200ms);
  SingleGroupCluster::delay_messages(cluster.get_server(0), &Message::is_write);
  SingleGroupCluster::delay_messages(cluster.get_server(2), &Message::is_write);
  cluster.start_write();
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.run_for(200ms);
  // Server 0 then has a torn write of its own, so its current version is of no use.
  cluster.get_server(0).frame_filter = nullptr;
  SingleGroupCluster::delay_messages(cluster.get_server(1), &Message::is_write);
  cluster.start_write();
  cluster.get_server(0).crash();
  cluster.get_host(1).crash();
  SingleGroupCluster::delay_messages(
      cluster.get_server(2),
      [](const Message& message) { return message.peer.sync_reply().has_end(); }, 1s);
  cluster.disk.close_clients(cluster.get_host(1).config.socket_directory);
  cluster.corrupt_last_write(1);
  clear_sync_mark_flag(cluster.get_server(0).device);
  cluster.corrupt_last_write(0);
  // Server 0 answers fetches, but cannot rejoin while it does not reach every server.
  cluster.get_network().block_both_ways({"server-0", "server-3"});
  start_servers({0});
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.get_network().heal_all();
  cluster.get_host(0).start();
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 0));
}

TEST_F(RetainedVersion, ReachesASubstituteThatHasTheSameTornWriteAsItsSource) {
  cluster.block_backfill(2);
  cluster.crash_and_evict(1);
  start_unanswered_write();
  tear_last_write({0, 2});
  cluster.get_server(2).frame_filter = nullptr;
  start_servers({0, 2, 3});
  cluster.run_for(20s);
  read_every_copy(cluster, cluster.disk);
  cluster.move_disk();
}

TEST_F(RetainedVersion, ReplacesAWriteThatIsTornOnBothServers) {
  start_unanswered_write();
  tear_last_write({0, 1});
  start_servers({0, 1, 2, 3});
  cluster.move_disk();
  EXPECT_TRUE(cluster.read_block());
}

TEST_F(RetainedVersion, ReplacesATornWriteWhosePartnerIsWiped) {
  start_unanswered_write();
  tear_last_write({0});
  cluster.get_server(1).device.wipe();
  start_servers({0, 1, 2, 3});
  cluster.move_disk();
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.read_block());
}

TEST_F(RetainedVersion, ReplacesATornWriteOnceItsPartnerIsAbandoned) {
  start_unanswered_write();
  tear_last_write({0});
  start_servers({0, 2, 3});
  cluster.move_disk();
  cluster.run_for(5s);
  EXPECT_FALSE(cluster.read_block());
  const std::string path = "/v1/servers/server-1/abandon";
  EXPECT_EQ(cluster.call_api("POST", path, nlohmann::json::object()).status, 409);
  ASSERT_EQ(cluster.call_api("POST", path, {{"accept_data_loss", true}}).status, 200);
  EXPECT_TRUE(cluster.read_block());
}

TEST_F(RetainedVersion, ATornWriteWhosePartnerIsDownDelaysOnlyItsOwnSectors) {
  constexpr ByteRange kNextBlock{kUnitBytes, kUnitBytes};
  start_unanswered_write();
  tear_last_write({0});
  start_servers({0, 2, 3});
  cluster.move_disk();
  EXPECT_TRUE(cluster.disk.write_range(kNextBlock, 10s));
  EXPECT_TRUE(cluster.disk.read_range(kNextBlock, 1s));
  EXPECT_FALSE(cluster.read_block());
}

TEST_F(RetainedVersion, IsNotUsedWhileALateSubstituteMayHoldTheTornWrite) {
  cluster.block_backfill(2);
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.write_block());
  tear_last_write({0});
  start_servers({0, 1, 3});
  cluster.move_disk();
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.read_block());
}

TEST_F(RetainedVersion, IsNotUsedForAWriteThatBothServersHaveSealed) {
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_owner();
  cluster.run_for(200ms);
  for (const ServerId server : {0, 1}) {
    SimDevice& device = cluster.get_server(server).device;
    corrupt_sector(device, list_stored_sectors(device).back());
  }
  cluster.crash_and_evict(1);
  start_servers({1});
  cluster.move_disk();
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.read_block());
  EXPECT_TRUE(cluster.write_block());
}

TEST_F(RetainedVersion, AnUnreadableLastCommitWaitsForTheLatePartner) {
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_owner();
  cluster.crash_all_servers();
  SimDevice& device = cluster.get_server(0).device;
  set_commit_unreadable(device, list_log_tail(device).front().offset);
  start_servers({0, 2, 3});
  cluster.move_disk();
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.read_block());
  start_servers({1});
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_server(0).is_serving(); }));
}

}  // namespace
}  // namespace flowdisk::sim
