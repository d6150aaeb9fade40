// A single group whose server 1 can start from an image without the last writes.
#pragma once

#include <gmock/gmock.h>

#include <set>

#include "protocol/write_replay.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {

inline constexpr ByteRange kBlock = SingleGroupCluster::kBlock;
inline constexpr ByteRange kOtherBlock{kUnitBytes, kUnitBytes};
inline constexpr ByteRange kHole{2 * kUnitBytes, kUnitBytes};

class WriteReplay : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.disk.write_range(kOtherBlock));
    cluster.run_for(2s);
    image = server.device.get_durable_image();
    // Until the partner returns, the map does not name the only copy.
    cluster.get_holder_monitor().excuse_group(0);
  }

  /// Cuts the power of all servers. Server 1 starts from `image`, and server 0 stays down.
  void roll_back_without_partner() {
    cluster.crash_all_servers();
    server.device.restore_image(image);
    for (const ServerId index : {1, 2, 3}) {
      cluster.get_server(index).start();
    }
    cluster.wait_until_up(0, false);
    cluster.run_for(5s);
  }

  /// A read of `range` must wait for server 0, and then return the acknowledged contents.
  void expect_wait_for_partner(ByteRange range = kBlock) {
    EXPECT_FALSE(cluster.disk.read_range(range, 5s));
    EXPECT_THAT(cluster.heal_and_list_violations(), testing::IsEmpty());
    EXPECT_TRUE(cluster.disk.read_range(range));
    expect_no_error();
  }

  void expect_no_error() {
    EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
    EXPECT_EQ(std::ranges::count(cluster.disk.get_record().requests, check::Outcome::kError,
                                 &check::Request::outcome),
              0);
  }

  /// Records the writes that the host replays to server 1 from now on.
  void record_replayed_writes() {
    SingleGroupCluster::delay_messages(server, [this](const Message& message) {
      for (const auto& write : message.client.open_request().replay().writes()) {
        replayed_sequences.insert(write.sequence());
      }
      return false;
    });
  }

  size_t count_stored_batches() {
    const std::string prefix(kReleasedWritePrefix);
    return cluster.get_metadata().read_now({prefix, prefix + '~'}).size();
  }

  std::set<uint64_t> replayed_sequences;
  SingleGroupCluster cluster;
  ServerNode& server = cluster.get_server(1);
  HostNode& host = cluster.get_host(0);
  DeviceImage image;
};

/// Host 0 reaches the manager.
class ReplayTransfer : public WriteReplay {
 protected:
  void SetUp() override {
    cluster.get_network().heal_all();
    cluster.run_for(3s);
    WriteReplay::SetUp();
  }

  void write_and_crash_servers() {
    ASSERT_TRUE(cluster.write_block());
    cluster.crash_all_servers();
  }

  void restart_leader() {
    cluster.find_leader()->restart();
    cluster.run_for(10s);
    ASSERT_NE(cluster.find_leader(), nullptr);
  }

  /// No position reaches etcd afterwards.
  void isolate_servers_from_etcd() {
    for (const ServerNode* node : cluster.get_servers()) {
      cluster.get_network().block_both_ways({node->get_name(), SimMetadata::kMachine});
    }
  }

  void isolate_host_from_servers() {
    for (const ServerNode* node : cluster.get_servers()) {
      cluster.get_network().block_both_ways({"host-0", node->get_name()});
    }
    for (const CoordinatorNode* node : cluster.get_coordinators()) {
      cluster.get_network().block_both_ways({"host-0", node->get_name()});
    }
  }

  void migrate_disk() {
    const auto result = cluster.call_api("POST", "/v1/disks/disk-0/attach",
                                         {{"host", "host-1"}, {"migrate", true}});
    ASSERT_EQ(result.status, 200) << result.body;
    const std::string uri = result.body.at("nbd_uri");
    cluster.disk.connect_client("host-1", uri.substr(uri.find("socket=") + 7));
    cluster.disk.get_client().submit_request(check::RequestType::kRead, kOtherBlock);
    cluster.run_for(5s);
  }

  void detach_disk() {
    cluster.disk.get_client().close();
    cluster.run_for(1s);
    ASSERT_EQ(cluster.call_api("POST", "/v1/disks/disk-0/detach").status, 200);
    cluster.run_for(1s);
  }

  /// Leaves the writes at risk only in etcd. Requires that host 0 cannot save its state file.
  void crash_host_and_managers() {
    cluster.run_for(1s);
    ASSERT_GT(count_stored_batches(), 0);
    host.crash(CrashKind::kPowerLoss);
    host.state_file.is_unwritable = false;
    for (ManagerNode* manager : cluster.get_managers()) {
      manager->crash();
    }
  }

  void expect_replay_by_next_owner() {
    roll_back_without_partner();
    EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 10s));
    expect_wait_for_partner();
  }
};

}  // namespace flowdisk::sim
