// Layers beside the mechanisms that take a hole for zeros, or a missing extent for a lost write:
// rollback repair, write replay, the tombstone sweep and accepted losses. See
// journal/snapshot-port-servers.md.
#include <gmock/gmock.h>

#include "sim/cluster/snapshot_model.h"
#include "sim/cluster/stored_data.h"
#include "sim/cluster/stored_layers.h"
#include "simulation/open_bug.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr ByteRange kWholeDisk{0, kMiB};
constexpr const char* kRollbackProblem = "has lacked acknowledged writes";

constexpr ByteRange get_block(uint64_t index) { return {index * kUnitBytes, kUnitBytes}; }

/// The whole disk is written.
class LayerRepair : public testing::Test {
 protected:
  explicit LayerRepair(uint32_t store_format = store::kSecondFormat)
      : cluster(kWholeDisk.length, store_format) {}

  void SetUp() override {
    cluster.get_network().heal_all();
    ASSERT_TRUE(disk->write_range(kWholeDisk));
    cluster.run_for(3s);
  }

  SimSnapshot& take_snapshot() {
    SimSnapshot& snapshot = model.take_snapshot(*disk);
    EXPECT_TRUE(snapshot.is_created());
    return snapshot;
  }

  void delete_snapshot(const SimSnapshot& snapshot) {
    EXPECT_EQ(cluster.call_api("DELETE", "/v1/snapshots/" + snapshot.name).status, 200);
    cluster.run_for(3s);
  }

  bool trim_range(ByteRange range) {
    return disk->get_client().execute_request(check::RequestType::kTrim, range);
  }

  void save_image() {
    cluster.run_for(2s);
    image = cluster.get_server(1).device.get_durable_image();
    // Until the partner returns, the map does not name the only copy.
    cluster.get_holder_monitor().excuse_group(0);
  }

  /// Cuts the power of all servers. Server 1 starts from `image`, and server 0 stays down.
  void roll_back_without_partner() {
    cluster.crash_all_servers();
    cluster.get_server(1).device.restore_image(image);
    for (const ServerId index : {1, 2, 3}) {
      cluster.get_server(index).start();
    }
    cluster.wait_until_up(0, false);
    cluster.run_for(5s);
  }

  /// The host loses its replay log.
  void reboot_host() {
    cluster.get_host(0).crash(CrashKind::kPowerLoss);
    cluster.get_host(0).start();
  }

  /// Server 0 restarts without a partner that could verify it.
  void set_needs_tombstones() {
    cluster.crash_all_servers();
    cluster.get_server(0).start();
    cluster.get_server(3).start();
    cluster.run_for(15s);
    ASSERT_TRUE(cluster.get_map().groups(0).needs_tombstones());
  }

  void return_home_server(ServerId server) {
    cluster.get_server(server).start();
    ASSERT_TRUE(cluster.wait_until([&] {
      return cluster.is_fully_replicated() &&
             find_member(cluster.get_map().groups(0), server) != nullptr;
    }));
    cluster.run_for(3s);
  }

  /// Accepts the loss of servers 0 and 2, which are down.
  void continue_from_server_1() {
    cluster.get_server(1).start();
    cluster.run_for(5s);
    for (const char* name : {"server-0", "server-2"}) {
      const std::string target = fmt::format("/v1/servers/{}/abandon", name);
      ASSERT_EQ(cluster.call_api("POST", target, {{"accept_data_loss", true}}).status, 200);
    }
    ASSERT_TRUE(cluster.wait_until_replicated());
  }

  /// The fences carry the watermarks of three sessions.
  void displace_watermark() {
    for (const size_t host : {1, 0, 1, 0}) {
      ASSERT_TRUE(cluster.attach_disk(*disk, host) && disk->write_range(get_block(1)));
    }
  }

  /// The promotion of server 1 does not wait for the comparison of its writes in doubt.
  void return_without_comparison_of_doubts() {
    for (const ServerId server : {0, 2}) {
      SingleGroupCluster::delay_messages(cluster.get_server(server), [](const Message& message) {
        return message.peer.sync_request().scan().purpose() == pb::ScanRequest::MERGED_READ;
      });
    }
    return_home_server(1);
  }

  std::string get_status() { return cluster.call_api("GET", "/v1/status").body.dump(); }

  void expect_intact_disk() {
    EXPECT_TRUE(disk->read_range(kWholeDisk));
    EXPECT_EQ(read_every_copy(cluster, *disk), 0);
    EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
    EXPECT_THAT(model.list_violations(), IsEmpty());
  }

  void expect_no_garbage() {
    EXPECT_EQ(describe_garbage(cluster, disk->get_id(), {kMaxLayer}), "");
  }

  SingleGroupCluster cluster;
  SimDisk* disk = &cluster.disk;
  SnapshotModel model{cluster};
  DeviceImage image;
};

/// The data lies beneath the layer that `disk` writes to: in an ancestor if the parameter is true.
class LayerAboveData : public LayerRepair, public testing::WithParamInterface<bool> {
 protected:
  using LayerRepair::LayerRepair;

  void SetUp() override {
    LayerRepair::SetUp();
    SimSnapshot& snapshot = take_snapshot();
    ASSERT_EQ(model.read_every_copy(snapshot), 0);
    if (GetParam()) {
      disk = model.create_clone(snapshot);
      ASSERT_TRUE(disk != nullptr && cluster.attach_disk(*disk, 0));
      ASSERT_TRUE(disk->read_range(get_block(0)));
    }
  }
};

TEST_P(LayerAboveData, ReplayRestoresATrimThatLeftAHoleAndReportsIt) {
  save_image();
  ASSERT_TRUE(trim_range(get_block(1)));
  roll_back_without_partner();
  EXPECT_THAT(get_status(), HasSubstr(kRollbackProblem));
  expect_intact_disk();
}

TEST_P(LayerAboveData, PartnerRestoresATrimThatLeftAHole) {
  save_image();
  // The second write's watermark confirms the trim.
  ASSERT_TRUE(trim_range(get_block(1)) && trim_range(get_block(3)));
  cluster.crash_all_servers();
  reboot_host();
  roll_back_without_partner();
  return_home_server(0);
  ASSERT_TRUE(trim_range(get_block(3)));
  EXPECT_THAT(get_status(), HasSubstr(kRollbackProblem));
  expect_intact_disk();
}

TEST_P(LayerAboveData, TombstoneOverZerosIsNoRollback) {
  ASSERT_TRUE(trim_range(get_block(1)));
  take_snapshot();
  // A backfilling member stores the tombstone that a complete one omits.
  cluster.crash_and_evict(1);
  SingleGroupCluster::drop_fetch_replies(cluster.get_server(1));
  ASSERT_TRUE(disk->write_range(get_block(2)));
  cluster.get_server(1).start();
  cluster.wait_until_up(1);
  ASSERT_TRUE(trim_range(get_block(1)) && disk->write_range(get_block(3)));
  cluster.run_for(2s);
  cluster.get_server(1).frame_filter = nullptr;
  set_needs_tombstones();
  ASSERT_TRUE(cluster.attach_disk(*disk, 1));
  return_home_server(1);
  EXPECT_THAT(get_status(), Not(HasSubstr(kRollbackProblem)));
  expect_intact_disk();
}

// The substitute learns a clone's ancestors from the fences, and sweeps after its promotion.
TEST_P(LayerAboveData, SweepKeepsTheDataBetweenTombstones) {
  for (uint64_t index = 0; index < 64; index += 2) {
    ASSERT_TRUE(trim_range(get_block(index)));
  }
  cluster.run_for(2s);
  cluster.get_host(0).set_paused(true);
  cluster.crash_and_evict(2);
  cluster.get_server(2).device.wipe();
  cluster.get_server(2).start();
  cluster.wait_until_up(2);
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.run_for(5s);
  cluster.get_host(0).set_paused(false);
  expect_intact_disk();
}

/// In format 1, a limit on the memory lets few tombstones take 1% of the capacity.
class LayerAboveDataInMemory : public LayerAboveData {
 protected:
  LayerAboveDataInMemory() : LayerAboveData(store::kFirstFormat) {}
};

TEST_P(LayerAboveDataInMemory, ExcessTombstonesMergeOnlyWithoutGaps) {
  cluster.get_server(0).config.get_store_limits = [] {
    return StoreLimits{.memory_bytes = 256 * kKiB};
  };
  set_needs_tombstones();
  for (uint64_t offset = 0; offset < kWholeDisk.end() / 2; offset += 2 * kSectorBytes) {
    ASSERT_TRUE(trim_range({offset, kSectorBytes}));
  }
  cluster.run_for(3s);
  const SpaceUsage usage = cluster.get_server(0).get_role().get_store()->get_space_usage();
  ASSERT_GT(usage.tombstone_bytes, usage.capacity_bytes / 100);
  expect_intact_disk();
}

INSTANTIATE_TEST_SUITE_P(IsClone, LayerAboveData, testing::Bool());
INSTANTIATE_TEST_SUITE_P(IsClone, LayerAboveDataInMemory, testing::Bool());

TEST_F(LayerRepair, CollectedExtentIsNoRollbackToAReturningPartner) {
  const SimSnapshot& snapshot = take_snapshot();
  cluster.crash_and_evict(1);
  // The next session supersedes the writes that server 1 keeps.
  ASSERT_TRUE(cluster.attach_disk(*disk, 1));
  ASSERT_TRUE(disk->write_range(get_block(1)) && trim_range(get_block(2)));
  delete_snapshot(snapshot);
  set_needs_tombstones();
  return_home_server(1);
  EXPECT_THAT(get_status(), Not(HasSubstr(kRollbackProblem)));
  expect_no_garbage();
  expect_intact_disk();
}

// Seed 945000023 at 3b422945.
TEST_F(LayerRepair, WriteInDoubtAboveACollectedVersionEndsInACatchUp) {
  constexpr ByteRange kHalfBlock{0, kUnitBytes / 2};
  take_snapshot();
  ASSERT_TRUE(disk->write_range(kHalfBlock));
  cluster.run_for(2s);
  // Server 1 retains the previous write beneath this one.
  cluster.leave_write_in_doubt(1);
  cluster.crash_and_evict(1);
  cluster.get_server(0).frame_filter = nullptr;
  cluster.move_disk();
  ASSERT_TRUE(disk->read_range(get_block(0)));
  const SimSnapshot& snapshot = take_snapshot();
  ASSERT_TRUE(disk->write_range(kHalfBlock));
  delete_snapshot(snapshot);
  set_needs_tombstones();
  return_home_server(1);
  EXPECT_THAT(get_status(), Not(HasSubstr(kRollbackProblem)));
  expect_intact_disk();
}

// The next owner's repair of the lower layer could otherwise expose its data on a member that has
// omitted the tombstone.
TEST_F(LayerRepair, TrimOfASectorThatIsDeferredInALowerLayerDemandsATombstone) {
  cluster.start_partial_write(0);
  ASSERT_FALSE(model.take_snapshots({disk}, 50ms).front()->is_created());
  cluster.crash_owner();
  std::map<uint64_t, bool> demands_tombstone;
  for (const ServerId index : {0, 1}) {
    ServerNode& server = cluster.get_server(index);
    for (const StoredSector& sector : list_stored_sectors(server.device)) {
      server.device.set_unreadable(sector.device_offset);
    }
    server.frame_filter = [&](const Identity&, const Frame& frame) {
      if (frame.type == MessageType::kIoRequest) {
        if (const auto request = frame.decode<IoRequest>();
            request->operation == Operation::kZero) {
          demands_tombstone[request->offset] = (request->flags & kIoFlagSparseZero) == 0;
        }
      }
      return kDeliverFrame;
    };
  }
  cluster.move_disk();
  ASSERT_TRUE(trim_range(get_block(0)) && trim_range(get_block(2)));
  EXPECT_THAT(demands_tombstone,
              testing::ElementsAre(testing::Pair(move_to_layer(get_block(0), 1).offset, true),
                                   testing::Pair(move_to_layer(get_block(2), 1).offset, false)));
}

TEST_F(LayerRepair, CollectedExtentIsNoRollbackToAReplay) {
  // No record of server 1 covers this write, so the state file has it until its replay.
  SingleGroupCluster::delay_messages(cluster.get_server(2), [](const Message& message) {
    return message.client.open_request().has_replay() || message.peer.sync_reply().has_end();
  });
  ASSERT_TRUE(disk->write_range(get_block(1)));
  cluster.crash_and_evict(1);
  cluster.run_for(1s);
  const std::string state_with_write = cluster.get_host(0).state_file.contents;
  cluster.block_backfill(2);
  cluster.get_network().reset_connections({"host-0", "server-2"});
  const SimSnapshot& snapshot = take_snapshot();
  ASSERT_TRUE(disk->write_range(get_block(1)));
  delete_snapshot(snapshot);
  size_t replay_count = 0;
  SingleGroupCluster::delay_messages(cluster.get_server(0), [&](const Message& message) {
    replay_count += std::ranges::count(message.client.open_request().replay().writes(),
                                       get_block(1).offset, &pb::WriteReplay::Write::offset);
    return false;
  });
  cluster.get_host(0).crash();
  cluster.get_host(0).state_file.contents = state_with_write;
  cluster.get_host(0).start();
  cluster.run_for(5s);
  cluster.get_server(2).frame_filter = nullptr;
  return_home_server(1);
  cluster.get_server(0).frame_filter = nullptr;
  ASSERT_GT(replay_count, 0);
  EXPECT_THAT(get_status(), Not(HasSubstr(kRollbackProblem)));
  expect_no_garbage();
  expect_intact_disk();
}

TEST_F(LayerRepair, PartnerRestoresAVisibleWriteOfAReleasedLayer) {
  save_image();
  ASSERT_TRUE(disk->write_range(get_block(1)) && disk->write_range(get_block(3)));
  cluster.crash_all_servers();
  reboot_host();
  roll_back_without_partner();
  ASSERT_TRUE(disk->write_range(get_block(3)));
  delete_snapshot(take_snapshot());
  return_home_server(0);
  EXPECT_THAT(get_status(), HasSubstr(kRollbackProblem));
  expect_intact_disk();
}

// A reader on another host has no replay log, so no image may pass for one with the seal.
TEST_F(LayerRepair, ReaderNeverGetsAnImageFromBeforeTheSeal) {
  save_image();
  ASSERT_TRUE(disk->write_range(get_block(1)));
  SimSnapshot& snapshot = take_snapshot();
  cluster.get_host(0).crash(CrashKind::kPowerLoss);
  roll_back_without_partner();
  SimDisk* reader = model.attach_snapshot(snapshot, 1);
  ASSERT_NE(reader, nullptr);
  EXPECT_FALSE(reader->read_range(get_block(1), 5s));
  return_home_server(0);
  EXPECT_TRUE(reader->read_range(kWholeDisk));
  EXPECT_THAT(model.list_violations(), IsEmpty());
}

/// Server 1 is complete, and has a write in doubt in the sealed layer 1, above `first`.
class SealedWriteInDoubt : public LayerRepair {
 protected:
  void SetUp() override {
    LayerRepair::SetUp();
    first = &take_snapshot();
    ASSERT_TRUE(disk->write_range(get_block(0)));
    cluster.crash_and_evict(1);
    take_snapshot();
    displace_watermark();
    return_without_comparison_of_doubts();
    ASSERT_THAT(get_store().list_in_doubt(disk->get_id(), {UINT32_MAX}), Not(IsEmpty()));
  }

  const BlockStore& get_store() { return *cluster.get_server(1).get_role().get_store(); }
  std::string describe_disk_garbage() {
    return describe_garbage(cluster, disk->get_id(), {1, kMaxLayer});
  }

  const SimSnapshot* first = nullptr;
};

TEST_F(SealedWriteInDoubt, FreesTheDataBeneath) {
  delete_snapshot(*first);
  cluster.run_for(3s);
  EXPECT_EQ(describe_disk_garbage(), "");
  expect_intact_disk();
}

// The write of an evicted server may never have been acknowledged.
TEST_F(SealedWriteInDoubt, HidesNothingUntilEtcdHasConfirmedTheMap) {
  const auto has_released_layer = [&] {
    pb::LayerState state;
    get_store().visit_disk_labels(
        [&](DiskId, std::string_view label) { state.ParseFromString(std::string(label)); });
    return !state.table().released().empty();
  };
  ASSERT_EQ(cluster.call_api("DELETE", "/v1/snapshots/" + first->name).status, 200);
  ASSERT_TRUE(cluster.get_simulation().run_until(has_released_layer, 5s));
  cluster.get_metadata().set_available(false);
  const uint64_t stored_bytes = get_store().get_group_bytes(0);
  cluster.run_for(3s);
  EXPECT_EQ(get_store().get_group_bytes(0), stored_bytes);
  cluster.get_metadata().set_available(true);
  cluster.run_for(5s);
  EXPECT_EQ(get_store().get_group_bytes(0), stored_bytes - kUnitBytes);
}

// Seed 1545003745 at 161dcc4c.
TEST_F(LayerRepair, ReturningMemberFreesTheDataBeneathAWriteOfAnEndedSession) {
  const SimSnapshot& snapshot = take_snapshot();
  ASSERT_TRUE(disk->write_range(get_block(0)));
  cluster.crash_and_evict(1);
  displace_watermark();
  return_without_comparison_of_doubts();
  delete_snapshot(snapshot);
  expect_no_garbage();
  expect_intact_disk();
}

// Seed 1945005840 at 878d30aa.
TEST_F(LayerRepair, ReturningMemberFreesTheDataBeneathAWriteThatItsSourceHasLost) {
  const SimSnapshot& snapshot = take_snapshot();
  cluster.block_backfill(2);
  ASSERT_TRUE(disk->write_range(get_block(0)));
  cluster.crash_and_evict(1);
  cluster.run_for(2s);
  cluster.corrupt_last_write(0);
  displace_watermark();
  // The source repairs its copy only after the promotion.
  SingleGroupCluster::drop_fetch_replies(cluster.get_server(0));
  return_home_server(1);
  cluster.get_server(0).frame_filter = nullptr;
  cluster.get_network().reset_connections({});
  delete_snapshot(snapshot);
  const std::string garbage = describe_garbage(cluster, disk->get_id(), {kMaxLayer});
  take_snapshot();
  cluster.run_for(3s);
  EXPECT_EQ(describe_garbage(cluster, disk->get_id(), {1, kMaxLayer}), "");
  expect_intact_disk();
  expect_unless_open_bug("SNAP-1", garbage, IsEmpty());
}

// Seed 1945002336 at 2ea610eb.
TEST_F(LayerRepair, WatermarkThatWasLostWithItsConnectionIsRepeated) {
  delete_snapshot(take_snapshot());
  SingleGroupCluster::delay_messages(cluster.get_server(1), [](const Message& message) {
    return !message.client.ping().watermarks().empty();
  });
  ASSERT_TRUE(disk->write_range(get_block(0)));
  cluster.run_for(1100ms);
  cluster.get_server(1).frame_filter = nullptr;
  cluster.get_network().reset_connections({"host-0", "server-1"});
  cluster.run_for(5s);
  expect_no_garbage();
}

TEST_F(LayerRepair, NewMemberFreesTheDataBeneathTheLastWrite) {
  delete_snapshot(take_snapshot());
  const auto get_stored_bytes = [&] {
    uint64_t bytes = 0;
    for (const pb::Member& member : cluster.get_map().groups(0).members()) {
      bytes = std::max(
          bytes, cluster.get_server(member.server()).get_role().get_store()->get_group_bytes(0));
    }
    return bytes;
  };
  // The new member copies the write before its source has the watermark.
  for (const ServerId server : {0, 1}) {
    SingleGroupCluster::delay_messages(
        cluster.get_server(server),
        [](const Message& message) { return !message.client.ping().watermarks().empty(); }, 150ms);
  }
  ASSERT_TRUE(disk->write_range(get_block(0)));
  ASSERT_EQ(cluster.call_api("POST", "/v1/servers/server-1/drain").status, 200);
  cluster.run_for(10s);
  EXPECT_EQ(get_stored_bytes(), kWholeDisk.length);
}

TEST_F(LayerRepair, CopyThatItsWatermarkHasOvertakenIsNotInDoubt) {
  // Server 0 lists the write in doubt, and server 2 stores it after the watermark.
  SingleGroupCluster::delay_messages(
      cluster.get_server(0),
      [](const Message& message) { return !message.client.ping().watermarks().empty(); }, 150ms);
  SingleGroupCluster::delay_messages(
      cluster.get_server(2),
      [](const Message& message) {
        return std::ranges::any_of(message.peer.sync_reply().extents(), &pb::Extent::is_in_doubt) &&
               !message.peer.sync_reply().has_end();
      },
      1500ms);
  ASSERT_TRUE(disk->write_range(get_block(0)));
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_THAT(
      cluster.get_server(2).get_role().get_store()->list_in_doubt(disk->get_id(), {UINT32_MAX}),
      IsEmpty());
}

// A commit before the join would raise the store's position, and could hide a rollback.
TEST_F(LayerRepair, ReleaseChangesNoLabelBeforeTheJoin) {
  const SimSnapshot& snapshot = take_snapshot();
  ServerNode& server = cluster.get_server(1);
  const auto get_label = [&] {
    std::string label;
    server.get_role().get_store()->visit_disk_labels(
        [&](DiskId, std::string_view stored) { label = stored; });
    return label;
  };
  cluster.run_for(3s);
  const std::string label = get_label();
  cluster.crash_and_evict(1);
  delete_snapshot(snapshot);
  // It reaches only etcd.
  for (const auto& node : cluster.get_nodes()) {
    cluster.get_network().block_both_ways({"server-1", node->get_name()});
  }
  server.start();
  cluster.run_for(1500ms);
  ASSERT_FALSE(cluster.get_map().servers(1).is_up());
  EXPECT_EQ(get_label(), label);
  cluster.get_network().heal_all();
  return_home_server(1);
  EXPECT_NE(get_label(), label);
}

TEST_F(LayerRepair, SealPassesAReplayThatOnlyOneCopyHasAnswered) {
  ASSERT_TRUE(disk->write_range(get_block(1)));
  set_needs_tombstones();
  ASSERT_TRUE(cluster.is_fully_replicated());
  EXPECT_TRUE(model.take_snapshots({disk}, 1s).front()->is_created());
}

TEST_F(LayerRepair, AcceptedLossKeepsAnEarlierSnapshotAndSealsALaterOne) {
  SimSnapshot& earlier = take_snapshot();
  ASSERT_EQ(model.read_every_copy(earlier), 0);
  cluster.block_backfill(2);
  cluster.crash_and_evict(1);
  ASSERT_TRUE(disk->write_range(get_block(1)));
  SimSnapshot& later = take_snapshot();
  cluster.get_server(0).crash();
  cluster.get_server(2).crash();
  reboot_host();
  continue_from_server_1();
  // The remaining copy has missed the later seal. No write may go beneath it.
  ASSERT_EQ(model.read_every_copy(later), 0);
  ASSERT_TRUE(disk->write_range(kWholeDisk) && trim_range(get_block(5)));
  EXPECT_EQ(model.read_every_copy(earlier) + model.read_every_copy(later), 0);
  EXPECT_EQ(model.describe_mismatch([](const SimSnapshot&, uint64_t) { return false; }),
            std::nullopt);
}

// Seed 1547001483 at 878d30aa.
TEST_F(LayerRepair, DataBeneathAWriteThatAnAcceptedLossLeavesInDoubtStaysUntilTheNextSeal) {
  delete_snapshot(take_snapshot());
  cluster.block_backfill(2);
  cluster.leave_write_in_doubt(1);
  cluster.crash_and_evict(1);
  cluster.move_disk();
  ASSERT_TRUE(disk->write_range(get_block(1)));
  cluster.get_server(0).crash();
  cluster.get_server(2).crash();
  continue_from_server_1();
  const auto get_stored_bytes = [&] {
    cluster.run_for(3s);
    return cluster.get_server(1).get_role().get_store()->get_group_bytes(0);
  };
  EXPECT_EQ(get_stored_bytes(), kWholeDisk.length + kUnitBytes);
  take_snapshot();
  EXPECT_EQ(get_stored_bytes(), kWholeDisk.length);
}

TEST_F(LayerRepair, RebuildCopiesPagesThatEndInsideTheExtentsOfOtherLayers) {
  std::vector<SimSnapshot*> snapshots;
  for (uint64_t layer = 0; layer < 4; ++layer) {
    snapshots.push_back(&take_snapshot());
    ASSERT_EQ(model.read_every_copy(*snapshots.back()), 0);
    for (uint64_t offset = layer * kSectorBytes; offset < kWholeDisk.end() - kUnitBytes;
         offset += (layer + 3) * kSectorBytes) {
      ASSERT_TRUE(disk->write_range({offset, (layer + 1) * kSectorBytes}));
    }
  }
  cluster.crash_and_evict(1);
  ASSERT_TRUE(cluster.wait_until_replicated());
  for (SimSnapshot* snapshot : snapshots) {
    EXPECT_EQ(model.read_every_copy(*snapshot), 0);
  }
  expect_intact_disk();
}

TEST_F(LayerRepair, ScrubRepairsEveryLayer) {
  take_snapshot();
  ASSERT_TRUE(disk->write_range(get_block(0)));
  SimSnapshot& snapshot = take_snapshot();
  cluster.run_for(2s);
  ServerNode& server = cluster.get_server(1);
  server.crash();
  corrupt_sector(server.device, list_stored_sectors(server.device).back());
  server.config.scrub_period = 5s;
  return_home_server(1);
  cluster.run_for(20s);
  EXPECT_EQ(model.read_every_copy(snapshot), 0);
  expect_intact_disk();
}

}  // namespace
}  // namespace flowdisk::sim
