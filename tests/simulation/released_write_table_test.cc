// What the manager accepts of a host's replay log, and for how long it keeps that.
#include <gmock/gmock.h>

#include "manager/catalog/catalog_keys.h"
#include "protocol/manager_link.h"
#include "protocol/write_replay.h"
#include "simulation/open_bug.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

/// The disk was detached from host 0, whose release has not reached the manager. No agent runs.
class ReleasedWriteTableTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.get_network().heal_all();
    cluster.disk.get_client().close();
    cluster.run_for(3s);
    cluster.get_host(0).frame_filter = [this](const Identity&, const Frame& frame) {
      pb::ControlMessage message;
      return !confirms_release && frame.type == MessageType::kControl && frame.parse(message) &&
                     !message.attachment_update().removed_disks().empty()
                 ? kDropFrame
                 : kDeliverFrame;
    };
    ASSERT_EQ(cluster.call_api("POST", "/v1/disks/disk-0/detach").status, 200);
    for (HostNode* host : cluster.get_hosts()) {
      host->crash();
    }
  }

  /// Sends batches that are at risk, and returns how many the manager has acknowledged.
  size_t send_batches(const std::string& host_name, uint32_t batch_count,
                      size_t record_bytes = kMaxReleasedBatchBytes) {
    SimProcess process(cluster.get_simulation(), "raw-host");
    const auto network = cluster.get_network().attach(process, {Role::kHost, host_name});
    size_t acknowledged_count = 0;
    const auto link = create_manager_link(
        process, *network, cluster.get_host(0).config.managers,
        {.on_message = [&](const pb::ControlMessage& message) {
          acknowledged_count += message.has_released_writes_acknowledgement() ? 1 : 0;
        }});
    EXPECT_TRUE(cluster.wait_until([&] { return link->is_connected(); }));
    pb::ControlMessage message;
    pb::ReleasedWrites& batch = *message.mutable_released_writes();
    batch.set_disk(disk_id);
    batch.set_records(std::string(record_bytes, '\0'));
    batch.set_is_at_risk(true);
    for (uint32_t id = 0; id < batch_count; ++id) {
      batch.set_batch_id(id);
      link->send_bulk(message);
    }
    cluster.run_for(10s);
    return acknowledged_count;
  }

  size_t count_stored_batches() {
    const std::string prefix(kReleasedWritePrefix);
    return cluster.get_metadata().read_now({prefix, prefix + '~'}).size();
  }

  bool confirms_release = false;
  SingleGroupCluster cluster;
  DiskId disk_id = cluster.disk.get_id();
};

/// Host 0 has confirmed its release instead.
class ConfirmedRelease : public ReleasedWriteTableTest {
 protected:
  ConfirmedRelease() { confirms_release = true; }
};

TEST_F(ConfirmedRelease, EndsTheHandoverAtOnce) {
  EXPECT_EQ(send_batches("host-0", 1), 1);
  EXPECT_EQ(count_stored_batches(), 0);
}

TEST_F(ConfirmedRelease, EndsTheHandoverWhileThePoolIsNotSettled) {
  cluster.crash_all_servers();
  cluster.run_for(30s);
  EXPECT_EQ(send_batches("host-0", 1), 1);
  EXPECT_EQ(count_stored_batches(), 0);
}

TEST_F(ReleasedWriteTableTest, StoresNoBatchOfAnotherHostOrOfAnInvalidSize) {
  EXPECT_EQ(send_batches("host-1", 1), 1);
  EXPECT_EQ(send_batches("host-0", 1, 2 * kMaxReleasedBatchBytes), 0);
  EXPECT_EQ(count_stored_batches(), 0);
}

TEST_F(ReleasedWriteTableTest, LimitsTheBytesOfOneHostAcrossLeaders) {
  // The handover window stays open.
  cluster.crash_all_servers();
  constexpr size_t kMaxBatchCount = 40 * kMiB / kMaxReleasedBatchBytes;
  EXPECT_EQ(send_batches("host-0", kMaxBatchCount + 1), kMaxBatchCount);
  cluster.find_leader()->restart();
  cluster.run_for(10s);
  EXPECT_EQ(send_batches("host-0", kMaxBatchCount + 1), kMaxBatchCount);
  EXPECT_EQ(count_stored_batches(), kMaxBatchCount);
}

// Its records may be invented, and the next owner would apply them.
TEST_F(ReleasedWriteTableTest, StoresNoBatchOfAHostThatHasBeenFenced) {
  cluster.get_host(1).start();
  ASSERT_TRUE(cluster.attach_disk(cluster.disk, 1));
  ASSERT_TRUE(cluster.read_block());
  cluster.get_host(1).crash();
  send_batches("host-0", 1);
  expect_unless_open_bug("ACCESS-1", count_stored_batches(), testing::Eq(size_t{0}));
}

TEST_F(ReleasedWriteTableTest, StoresNoLateBatchOfTheFormerOwnerUnderAnyLeader) {
  cluster.run_for(11s);
  send_batches("host-0", 1);
  EXPECT_EQ(count_stored_batches(), 0);
  cluster.find_leader()->restart();
  send_batches("host-0", 1);
  EXPECT_EQ(count_stored_batches(), 0);
}

TEST_F(ReleasedWriteTableTest, StoresALateBatchWhileAServerCannotRecordItsPosition) {
  cluster.get_network().block_both_ways({"server-0", SimMetadata::kMachine});
  cluster.get_host(1).start();
  SimDisk& other_disk = cluster.add_disk({.host = 1});
  ASSERT_TRUE(other_disk.write_range(SingleGroupCluster::kBlock));
  cluster.run_for(60s);
  send_batches("host-0", 1);
  EXPECT_EQ(count_stored_batches(), 1);
}

TEST_F(ReleasedWriteTableTest, StoresALateBatchWhileAGroupHasOneCopy) {
  for (ServerNode* server : cluster.get_servers()) {
    SingleGroupCluster::delay_messages(
        *server, [](const Message& message) { return message.peer.sync_reply().has_end(); });
  }
  cluster.get_server(cluster.get_map().groups(0).members(0).server()).crash();
  cluster.run_for(30s);
  send_batches("host-0", 1);
  EXPECT_EQ(count_stored_batches(), 1);
}

TEST_F(ReleasedWriteTableTest, StoresALateBatchOfARecoveredDiskUnderTheNextLeader) {
  cluster.crash_all_servers();
  ASSERT_LT(cluster.call_api("DELETE", "/v1/disks/disk-0").status, 300);
  const std::string target = "/v1/deleted-disks/" + format_disk_id(cluster.disk.get_id());
  ASSERT_LT(cluster.call_api("POST", target + "/recover").status, 300);
  cluster.run_for(60s);
  cluster.find_leader()->restart();
  send_batches("host-0", 1);
  EXPECT_EQ(count_stored_batches(), 1);
}

TEST_F(ReleasedWriteTableTest, StoresNoBatchForTheSuccessorOfARollback) {
  ASSERT_EQ(cluster.call_api("POST", "/v1/snapshots", {{"snapshots", {"disk-0@a"}}}).status, 201);
  const ApiResult result = cluster.call_api("POST", "/v1/snapshots/disk-0@a/rollback");
  ASSERT_EQ(result.status, 200) << result.body;
  disk_id = std::stoull(result.body.at("id").get<std::string>(), nullptr, 16);
  ASSERT_NE(disk_id, cluster.disk.get_id());
  send_batches("host-0", 1);
  EXPECT_EQ(count_stored_batches(), 0);
}

TEST_F(ReleasedWriteTableTest, KeepsTheBatchesOfADeletedDiskUntilItsPurge) {
  ASSERT_EQ(send_batches("host-0", 1), 1);
  ASSERT_LT(cluster.call_api("DELETE", "/v1/disks/disk-0").status, 300);
  cluster.run_for(70s);
  EXPECT_EQ(count_stored_batches(), 1);
  const std::string target = "/v1/deleted-disks/" + format_disk_id(cluster.disk.get_id());
  ASSERT_LT(cluster.call_api("DELETE", target).status, 300);
  cluster.run_for(70s);
  EXPECT_EQ(count_stored_batches(), 0);
}

}  // namespace
}  // namespace flowdisk::sim
