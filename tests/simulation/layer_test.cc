// The counterexamples of journal/layers.md, and what layers do to trims, space and access.
#include <gmock/gmock.h>

#include "placement/merge.h"
#include "protocol/attachment_token.h"
#include "protocol/metadata_keys.h"
#include "protocol/peer.pb.h"
#include "protocol/session_codec.h"
#include "server/requests/revocation_table.h"
#include "sim/cluster/dirty_bitmap_client.h"
#include "sim/cluster/snapshot_model.h"
#include "sim/cluster/stored_data.h"
#include "simulation/open_bug.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr ByteRange kWholeDisk{0, 256 * kKiB};

constexpr ByteRange get_block(uint64_t index) { return {index * kUnitBytes, kUnitBytes}; }

Duration drop_synchronization_scan(const Identity& /*peer*/, const Frame& frame) {
  return is_synchronization_scan(frame) ? kDropFrame : kDeliverFrame;
}

/// One group, with home servers 0 and 1. The whole disk is written.
class Layers : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(disk.write_range(kWholeDisk)); }

  void TearDown() override {
    for (ServerNode* server : cluster.get_servers()) {
      server->frame_filter = nullptr;
      server->start();
    }
    // Ends the waits for messages that a filter has dropped.
    cluster.get_network().reset_connections({});
    expect_intact_copies(cluster);
    for (SimSnapshot* snapshot : snapshots) {
      EXPECT_EQ(model.read_every_copy(*snapshot), 0);
    }
    EXPECT_THAT(model.list_violations(), IsEmpty());
  }

  SimSnapshot& take_snapshot() {
    SimSnapshot& snapshot = model.take_snapshot(disk);
    EXPECT_TRUE(snapshot.is_created());
    snapshots.push_back(&snapshot);
    return snapshot;
  }

  void delete_snapshot(SimSnapshot& snapshot) {
    std::erase(snapshots, &snapshot);
    EXPECT_EQ(cluster.call_api("DELETE", "/v1/snapshots/" + snapshot.name).status, 200);
    cluster.run_for(3s);
  }

  bool trim_range(ByteRange range) {
    return disk.get_client().execute_request(RequestType::kTrim, range);
  }

  uint64_t count_stored_blocks(ServerId server) {
    return cluster.get_server(server).get_role().get_store()->get_group_bytes(0) / kUnitBytes;
  }

  uint64_t count_exclusive_blocks(const SimSnapshot& snapshot) {
    const ApiResult result =
        cluster.call_api("GET", fmt::format("/v1/snapshots/{}/space", snapshot.name));
    return result.body.at("exclusive_bytes").get<uint64_t>() / kUnitBytes;
  }

  void evict_server(ServerId server) {
    cluster.get_server(server).crash();
    ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_map().servers(server).is_up(); }));
  }

  /// Replaces the servers' filters.
  void move_disk(Duration (*filter)(const Identity&, const Frame&) = nullptr) {
    cluster.get_host(0).crash();
    disk.close_clients(cluster.get_host(0).config.socket_directory);
    for (ServerNode* server : cluster.get_servers()) {
      server->frame_filter = filter;
    }
    ASSERT_TRUE(cluster.attach_disk(disk, 1));
  }

  SimCluster cluster{{.server_count = 3, .layout = {.group_count = 1}}};
  SimDisk& disk = cluster.add_disk({.size_bytes = kWholeDisk.length});
  SnapshotModel model{cluster};
  std::vector<SimSnapshot*> snapshots;
};

TEST_F(Layers, TrimsHideLowerLayersAndMergeOnlyWithoutGaps) {
  SimSnapshot& snapshot = take_snapshot();
  model.read_every_copy(snapshot);
  SimDisk* clone = model.create_clone(snapshot);
  ASSERT_TRUE(clone != nullptr && cluster.attach_disk(*clone, 1));
  for (SimDisk* trimmed : {&disk, clone}) {
    for (uint64_t index = 0; index < 32; index += 2) {
      ASSERT_TRUE(trimmed->get_client().execute_request(RequestType::kTrim, get_block(index)));
    }
    ASSERT_TRUE(trimmed->read_range(kWholeDisk));
  }
}

TEST_F(Layers, ChangesListWritesAndTrimsBetweenTwoSnapshotsOnly) {
  take_snapshot();
  ASSERT_TRUE(disk.write_range(get_block(1)));
  const SimSnapshot& base = take_snapshot();
  ASSERT_TRUE(disk.write_range(get_block(8)));
  SimSnapshot& between = take_snapshot();
  ASSERT_TRUE(trim_range(get_block(16)));
  SimSnapshot& newest = take_snapshot();
  ASSERT_TRUE(disk.write_range(get_block(24)));
  delete_snapshot(between);
  const std::string since = base.name.substr(base.name.find('@') + 1);
  const SimDisk* reader = model.attach_snapshot(newest, 1, {{"since", since}});
  ASSERT_NE(reader, nullptr);
  EXPECT_THAT(read_dirty_bitmap(cluster.get_client_environment(), *reader, since, 5s),
              testing::Optional(ElementsAre(get_block(8), get_block(16))));
}

TEST_F(Layers, DeletionReachesAServerThatWasAwayAndFollowsLaterWrites) {
  SimSnapshot& first = take_snapshot();
  ASSERT_TRUE(disk.write_range({0, 4 * kUnitBytes}));
  SimSnapshot& second = take_snapshot();
  ASSERT_TRUE(disk.write_range({2 * kUnitBytes, 8 * kUnitBytes}));
  EXPECT_EQ(count_stored_blocks(0), 32 + 4 + 8);
  EXPECT_EQ(count_exclusive_blocks(first), 4);
  EXPECT_EQ(count_exclusive_blocks(second), 2);
  evict_server(1);
  delete_snapshot(second);
  EXPECT_EQ(count_exclusive_blocks(first), 10);
  EXPECT_EQ(count_stored_blocks(0), 32 + 2 + 8);
  cluster.get_server(1).start();
  ASSERT_TRUE(cluster.wait_until([&] {
    return cluster.is_fully_replicated() && find_member(cluster.get_map().groups(0), 1) != nullptr;
  }));
  cluster.run_for(2s);
  EXPECT_EQ(count_stored_blocks(1), 32 + 2 + 8);

  const size_t sector_count = list_stored_sectors(cluster.get_server(0).device).size();
  const auto& counters = cluster.get_server(0).device.get_counters();
  const uint64_t start_bytes = counters.written_bytes;
  delete_snapshot(first);
  EXPECT_EQ(count_stored_blocks(0), 32);
  const uint64_t end_bytes = counters.written_bytes;
  cluster.run_for(3s);
  const uint64_t idle_bytes = counters.written_bytes - end_bytes;
  // One commit each for the label, the erasures and the catch-up cursor, with their sync marks.
  EXPECT_LE(end_bytes - start_bytes - idle_bytes, 3 * 16 * kKiB);
  // The 22 blocks that the disk keeps in layer 0 have not moved.
  EXPECT_EQ(list_stored_sectors(cluster.get_server(0).device).size(), sector_count);
  ASSERT_TRUE(disk.write_range({16 * kUnitBytes, 4 * kUnitBytes}));
  ASSERT_TRUE(trim_range(get_block(30)));
  cluster.run_for(2s);
  EXPECT_EQ(count_stored_blocks(0), 31);
  EXPECT_EQ(count_stored_blocks(1), 31);
}

TEST_F(Layers, MergedReadsJoinTheLayersAndAncestorsOfTwoServers) {
  SimSnapshot& first = take_snapshot();
  model.read_every_copy(first);
  SimDisk* clone = model.create_clone(first);
  ASSERT_TRUE(clone != nullptr && cluster.attach_disk(*clone, 1));
  ASSERT_TRUE(disk.write_range({0, 3 * kUnitBytes}));
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = drop_synchronization_scan;
  }
  evict_server(1);
  ASSERT_TRUE(disk.write_range(get_block(1)) && clone->write_range(get_block(4)));
  SimSnapshot& second = take_snapshot();
  ASSERT_TRUE(trim_range(get_block(2)) && disk.write_range(get_block(5)));
  cluster.get_server(1).start();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_map().servers(1).is_up(); }));
  cluster.run_for(500ms);
  evict_server(0);
  SimDisk* reader = model.attach_snapshot(second, 1);
  ASSERT_NE(reader, nullptr);
  for (SimDisk* read : {&disk, clone, reader}) {
    EXPECT_TRUE(read->read_range(kWholeDisk, 10s)) << read->get_name();
  }
  EXPECT_NE(find_merge(cluster.get_map().groups(0)), nullptr);
}

// No later owner repairs a sealed layer, and a write that stays in doubt could become a dispute.
TEST_F(Layers, ServerThatMissedTheSealAndItsWatermarkKeepsNoWriteInDoubt) {
  evict_server(1);
  take_snapshot();
  move_disk();
  ASSERT_TRUE(disk.write_range(get_block(0)) && cluster.wait_until_replicated());
  for (const ServerId server : {0, 2}) {
    cluster.get_server(server).crash();
    cluster.get_server(server).start();
  }
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.get_server(1).start();
  cluster.run_for(15s);
  ASSERT_NE(find_member(cluster.get_map().groups(0), 1), nullptr);
  EXPECT_THAT(
      cluster.get_server(1).get_role().get_store()->list_in_doubt(disk.get_id(), {UINT32_MAX}),
      IsEmpty());
}

TEST_F(Layers, NextOwnerLearnsTheLayerOfAWriteFromServersThatReplacedItsMembers) {
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = [](const Identity&, const Frame& frame) {
      pb::ClientMessage message;
      return frame.type == MessageType::kClient && frame.parse(message) &&
                     message.has_open_request()
                 ? kDropFrame
                 : kDeliverFrame;
    };
  }
  EXPECT_FALSE(model.take_snapshots({&disk}, 50ms).front()->is_created());
  ASSERT_TRUE(disk.write_range(get_block(0)));
  // The attempt times out, so that the manager does not repeat it with the next owner.
  cluster.run_for(21s);
  cluster.get_host(0).crash();
  for (ServerId server = 0; server < 3; ++server) {
    evict_server(server);
    cluster.get_server(server).device.wipe();
    cluster.get_server(server).start();
    cluster.run_for(15s);
    ASSERT_TRUE(cluster.wait_until_replicated());
  }
  move_disk();
  ASSERT_TRUE(disk.read_range(kWholeDisk));
}

TEST_F(Layers, RollingSnapshotsOfAWrittenAndTrimmedBlockLeaveNoTombstones) {
  take_snapshot();
  SimSnapshot* previous = nullptr;
  std::vector<uint64_t> tombstone_bytes;
  for (int count = 0; count < 8; ++count) {
    ASSERT_TRUE(disk.write_range(get_block(0)) && trim_range(get_block(0)));
    if (SimSnapshot* deleted = std::exchange(previous, &take_snapshot())) {
      delete_snapshot(*deleted);
      tombstone_bytes.push_back(
          cluster.get_server(0).get_role().get_store()->get_space_usage().tombstone_bytes);
    }
  }
  EXPECT_THAT(tombstone_bytes, testing::Each(tombstone_bytes.front()));
  ASSERT_TRUE(disk.read_range(kWholeDisk));
}

TEST_F(Layers, FailedSnapshotKeepsNoOverwrittenData) {
  // The attempt raises the top layer, and ends with the leader.
  cluster.get_host(0).frame_filter = [](const Identity& peer, const Frame&) {
    return peer.role == Role::kServer ? Duration(100ms) : kDeliverFrame;
  };
  const SimSnapshot& snapshot = *model.take_snapshots({&disk}, 50ms).front();
  cluster.find_leader()->restart();
  cluster.get_host(0).frame_filter = nullptr;
  ASSERT_TRUE(disk.write_range(kWholeDisk));
  EXPECT_EQ(count_stored_blocks(0), 2 * 32);
  cluster.run_for(15s);
  EXPECT_EQ(cluster.call_api("GET", "/v1/snapshots/" + snapshot.name).status, 404);
  EXPECT_EQ(count_stored_blocks(0), 32);
}

class LayersInDoubt : public Layers, public testing::WithParamInterface<ServerId> {
 protected:
  /// Only the server of the parameter receives the request.
  void start_partial_request(RequestType type, ByteRange range) {
    cluster.get_server(1 - GetParam()).frame_filter = drop_io_request;
    disk.get_client().submit_request(type, range);
    cluster.run_for(10ms);
  }

  /// A write waits for the overlapping ones of its own connection.
  void open_second_connection() {
    disk.connect_client("host-0", disk.get_client().get_socket_path());
  }

  /// The layer changes, and the snapshot waits for the partial request.
  void start_snapshot() { EXPECT_FALSE(model.take_snapshots({&disk}, 50ms).front()->is_created()); }
};

TEST_P(LayersInDoubt, WriteOfAnInterruptedSnapshotIsRepairedBeneathLaterWrites) {
  start_partial_request(RequestType::kWrite, {0, 2 * kUnitBytes});
  start_snapshot();
  cluster.get_server(1 - GetParam()).frame_filter = nullptr;
  open_second_connection();
  ASSERT_TRUE(disk.write_range(get_block(1), 50ms));
  move_disk();
  ASSERT_TRUE(disk.read_range(kWholeDisk));
  take_snapshot();
  ASSERT_TRUE(disk.write_range(kWholeDisk));
}

TEST_P(LayersInDoubt, TrimOverAnUnacknowledgedTrimOfALowerLayerSurvivesItsRepair) {
  start_partial_request(RequestType::kTrim, get_block(0));
  start_snapshot();
  cluster.get_server(1 - GetParam()).frame_filter = nullptr;
  open_second_connection();
  ASSERT_TRUE(disk.get_client().execute_request(RequestType::kTrim, get_block(0), 50ms));
  // The repair of layer 0 may read the other server, and that of layer 1 this one.
  std::vector<LayerId> layers;
  cluster.get_server(GetParam())
      .get_role()
      .get_store()
      ->visit_layer_bytes(0, /*first_disk=*/0, [&](DiskId, LayerId layer, uint64_t) {
        layers.push_back(layer);
        return true;
      });
  EXPECT_THAT(layers, ElementsAre(0, 1));
  move_disk();
  ASSERT_TRUE(disk.read_range(kWholeDisk));
}

TEST_P(LayersInDoubt, WriteThatTheNextOwnerHasReadPastStaysHiddenInAMerge) {
  const ServerId holder = GetParam();
  take_snapshot();
  start_partial_request(RequestType::kWrite, get_block(0));
  cluster.get_host(0).crash();
  cluster.get_server(1 - holder).frame_filter = drop_synchronization_scan;
  evict_server(holder);
  move_disk(drop_synchronization_scan);
  ASSERT_TRUE(disk.read_range(kWholeDisk));
  take_snapshot();
  // Otherwise its catch-up would replace the write at once.
  cluster.get_server(1 - holder).frame_filter = [](const Identity&, const Frame& frame) {
    pb::PeerMessage message;
    return frame.type == MessageType::kPeer && frame.parse(message) && message.has_sync_request()
               ? kDropFrame
               : kDeliverFrame;
  };
  cluster.get_server(holder).start();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_map().servers(holder).is_up(); }));
  evict_server(1 - holder);
  EXPECT_TRUE(disk.read_range(get_block(1), 10s));
  EXPECT_FALSE(disk.read_range(get_block(0), 2s));
  cluster.get_server(1 - holder).frame_filter = nullptr;
  cluster.get_server(1 - holder).start();
  EXPECT_TRUE(cluster.wait_until([&] { return disk.get_client().is_idle(); }));
}

INSTANTIATE_TEST_SUITE_P(Receiver, LayersInDoubt, testing::Values(0, 1));

TEST(LayerSpace, FullPoolRefusesToOverwriteWhatASnapshotHoldsUntilItsDeletion) {
  SimCluster cluster({.device_bytes = 16 * kMiB});
  SnapshotModel model(cluster);
  SimDisk& disk = cluster.add_disk({.size_bytes = kWholeDisk.length});
  SimDisk& filler = cluster.add_disk({.size_bytes = 64 * kMiB});
  ASSERT_TRUE(disk.write_range(kWholeDisk));
  const SimSnapshot& snapshot = model.take_snapshot(disk);
  ASSERT_TRUE(disk.write_range(get_block(0)));
  for (uint64_t offset = 0; offset < filler.get_size(); offset += kMaxFragmentBytes) {
    filler.write_range({offset, kMaxFragmentBytes});
  }
  EXPECT_TRUE(disk.write_range(get_block(0)));
  EXPECT_FALSE(disk.write_range(get_block(1)));
  EXPECT_EQ(disk.get_record().requests.back().error_number, ENOSPC);
  ASSERT_EQ(cluster.call_api("DELETE", "/v1/snapshots/" + snapshot.name).status, 200);
  cluster.run_for(3s);
  EXPECT_TRUE(disk.write_range(kWholeDisk));
  expect_intact_copies(cluster);
}

TEST(LayerSpace, FullPoolAcceptsTheFirstOverwriteAfterASnapshot) {
  SimCluster cluster({.device_bytes = 16 * kMiB});
  SnapshotModel model(cluster);
  SimDisk& disk = cluster.add_disk({.size_bytes = 64 * kMiB});
  ASSERT_TRUE(disk.write_range(get_block(0)));
  model.take_snapshot(disk);
  for (uint64_t offset = kMaxFragmentBytes; offset < disk.get_size(); offset += kMaxFragmentBytes) {
    disk.write_range({offset, kMaxFragmentBytes});
  }
  expect_unless_open_bug("SNAP-3", disk.write_range(get_block(0)), testing::IsTrue());
}

/// Has the identity of host 0, whose agent has stopped, and talks to server 0 directly.
class LayerAccess : public Layers {
 protected:
  static constexpr Session kSession{1, UINT32_MAX, 1};

  std::string sign_view(DiskId id, const pb::DiskView& view) {
    return compute_attachment_token(
        cluster.get_metadata().find_entry(std::string(kSecretKey))->value, id,
        kSession.attach_epoch, "host-0", view);
  }

  pb::OpenReply::Status open_session(DiskId id, const pb::DiskView& view,
                                     const std::string& token) {
    pb::ClientMessage message;
    pb::OpenRequest& request = *message.mutable_open_request();
    request.set_disk(id);
    encode_session(kSession, request.mutable_session());
    *request.mutable_view() = view;
    request.set_token(token);
    channel_.send(MessageType::kClient, message);
    cluster.run_for(50ms);
    return std::exchange(open_status_, std::nullopt).value_or(pb::OpenReply::RETRY_LATER);
  }

  std::optional<IoStatus> send_request(DiskId id, Operation operation, LayerId layer) {
    const IoRequest request{.disk = id,
                            .group_epoch = cluster.get_map().groups(0).epoch(),
                            .offset = move_to_layer(get_block(0), layer).offset,
                            .length = kUnitBytes,
                            .sequence = changes_data(operation) ? 1U : 0U,
                            .session = kSession,
                            .deadline_delay_us = kNoDeadline,
                            .weight = 1,
                            .operation = operation};
    channel_.send(MessageType::kIoRequest, view_bytes(request));
    cluster.run_for(500ms);
    return std::exchange(io_status_, std::nullopt);
  }

 private:
  Result<> handle_frame(const Frame& frame) {
    if (frame.type == MessageType::kIoReply) {
      io_status_ =
          frame.decode<IoReply>().transform([](const IoReply& reply) { return reply.status; });
    } else if (pb::ClientMessage message; frame.parse(message) && message.has_open_reply()) {
      open_status_ = message.open_reply().status();
    }
    return {};
  }

  SimProcess process_{cluster.get_simulation(), "host-0"};
  std::unique_ptr<Network> network_ =
      cluster.get_network().attach(process_, {Role::kHost, "host-0"});
  Channel channel_{network_->connect(cluster.get_server(0).config.listen_addresses[0],
                                     {.peer = {Role::kServer, "server-0"}}),
                   {.on_frame = [this](Frame& frame) { return handle_frame(frame); },
                    .on_closed = [](const Error&) {}}};
  std::optional<pb::OpenReply::Status> open_status_;
  std::optional<IoStatus> io_status_;
};

pb::DiskView create_reader_view(DiskLayer snapshot) {
  pb::DiskView view;
  view.set_is_read_only(true);
  view.add_ancestors()->set_disk(snapshot.disk);
  view.mutable_ancestors(0)->set_layer(snapshot.layer);
  return view;
}

TEST_F(LayerAccess, OwnerOfTheDiskCanNeitherReadNorChangeItsSnapshot) {
  model.read_every_copy(take_snapshot());
  ASSERT_TRUE(disk.write_range(kWholeDisk));
  cluster.run_for(1100ms);
  cluster.get_host(0).crash();
  const std::string token = sign_view(disk.get_id(), {});
  EXPECT_EQ(open_session(disk.get_id(), create_reader_view({disk.get_id(), 0}), token),
            pb::OpenReply::FENCED);
  ASSERT_EQ(open_session(disk.get_id(), {}, token), pb::OpenReply::OK);
  EXPECT_EQ(send_request(disk.get_id(), Operation::kRead, 1), IoStatus::kOk);
  EXPECT_EQ(send_request(disk.get_id(), Operation::kRead, 0), IoStatus::kSealed);
  EXPECT_EQ(send_request(disk.get_id(), Operation::kZero, 0), IoStatus::kSealed);
}

TEST_F(LayerAccess, RevocationOfAReaderSurvivesARestartAndEndsWithItsSnapshot) {
  constexpr DiskId kReader = 77;
  SimSnapshot& snapshot = take_snapshot();
  const pb::DiskView view = create_reader_view(snapshot.id);
  const auto count_stored_records = [&] {
    const BlockStore& store = *cluster.get_server(1).get_role().get_store();
    int count = 0;
    store.visit_fences([&](DiskId, Session) { ++count; });
    store.visit_disk_labels([&](DiskId, std::string_view label) {
      pb::LayerState state;
      count += state.ParseFromString(std::string(label)) ? state.revoked_readers_size() : 0;
    });
    return count + (store.get_revocation(kReader) != StoredRevocation{} ? 1 : 0);
  };
  const int record_count = count_stored_records();
  ASSERT_EQ(open_session(kReader, view, sign_view(kReader, view)), pb::OpenReply::OK);

  pb::Revocation revocation;
  revocation.set_disk(kReader);
  revocation.set_minimum_attach_epoch(kSession.attach_epoch + 1);
  *revocation.mutable_read_snapshot() = view.ancestors(0);
  // The disk's next revocation has a higher key.
  const std::string key =
      cluster.get_metadata()
          .read_now({std::string(kRevocationPrefix), std::string(kRevocationPrefixEnd)})
          .back()
          .key +
      "r";
  ASSERT_TRUE(
      cluster.get_metadata().commit_now({.mutations = {{key, revocation.SerializeAsString()}}}));
  cluster.run_for(2s);
  EXPECT_EQ(send_request(kReader, Operation::kRead, 0), IoStatus::kNotOpen);
  EXPECT_EQ(open_session(kReader, view, sign_view(kReader, view)), pb::OpenReply::FENCED);

  // A restarted server skips the revocations that its store has.
  ASSERT_TRUE(cluster.get_metadata().commit_now({.mutations = {{key, std::nullopt}}}));
  cluster.get_server(1).restart();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_server(1).is_serving(); }));
  EXPECT_EQ(count_stored_records(), record_count + 1);
  delete_snapshot(snapshot);
  EXPECT_EQ(count_stored_records(), record_count);
}

TEST_F(LayerAccess, ReaderHasOneSnapshotUntilItsDeletionAndCannotWrite) {
  constexpr DiskId kReader = 77;
  SimSnapshot& first = take_snapshot();
  const SimSnapshot& second = take_snapshot();
  pb::DiskView view = create_reader_view(first.id);
  const std::string token = sign_view(kReader, view);
  EXPECT_EQ(open_session(kReader, create_reader_view(second.id), token), pb::OpenReply::FENCED);
  view.set_is_read_only(false);
  EXPECT_EQ(open_session(kReader, view, token), pb::OpenReply::FENCED);
  view.set_is_read_only(true);
  ASSERT_EQ(open_session(kReader, view, token), pb::OpenReply::OK);
  EXPECT_EQ(send_request(kReader, Operation::kRead, 0), IoStatus::kOk);
  EXPECT_EQ(send_request(kReader, Operation::kZero, 0), IoStatus::kFenced);
  EXPECT_EQ(send_request(disk.get_id(), Operation::kRead, 2), IoStatus::kNotOpen);
  EXPECT_TRUE(disk.write_range(kWholeDisk));
  delete_snapshot(first);
  EXPECT_EQ(send_request(kReader, Operation::kRead, 0), IoStatus::kFenced);
  EXPECT_EQ(open_session(kReader, view, token), pb::OpenReply::FENCED);
}

/// A second table on a server's store. A start skips the revocations up to the saved sequence.
class SavedLayerState : public testing::Test {
 protected:
  static constexpr DiskId kDisk = 7;

  void release_first_layer() {
    pb::Revocation revocation;
    revocation.set_disk(kDisk);
    revocation.mutable_layers()->set_sealed_layer(1);
    release_layers(*revocation.mutable_layers(), 0, 0);
    table.add_revocation(revocation);
  }

  /// Returns true if the saved sequence has advanced.
  bool save_revocations() {
    const uint64_t sequence = table.get_saved_sequence();
    table.save_revocations(sequence + (1 << 20));
    return table.get_saved_sequence() > sequence;
  }

  SimCluster cluster;
  BlockStore& store = *const_cast<BlockStore*>(cluster.get_server(0).get_role().get_store());
  SessionHistory history{store};
  RevocationTable table{store, history};
};

TEST_F(SavedLayerState, SequenceCoversTheLabelOfADiskWithoutASession) {
  release_first_layer();
  EXPECT_TRUE(save_revocations());
  EXPECT_TRUE(is_released(LayerRegistry(store).get_table(kDisk), 0));
  EXPECT_LT(store.get_fence(kDisk), Session{.attach_epoch = 1});
}

TEST_F(SavedLayerState, OversizedLabelKeepsTheTopLayerAndHoldsTheSequenceBack) {
  history.raise_fence(kDisk, {.attach_epoch = 1});
  history.get_layers().raise_top_layer(kDisk, 1);
  pb::LayerState state;
  while (state.ByteSizeLong() <= kMaxDiskLabelBytes) {
    pb::RevokedReader& reader = *state.add_revoked_readers();
    reader.set_reader(kDisk + state.revoked_readers_size());
    reader.set_minimum_attach_epoch(2);
  }
  history.get_layers().merge_unsaved_state(kDisk, state);
  EXPECT_FALSE(save_revocations());
  EXPECT_EQ(LayerRegistry(store).get_state(kDisk).top_layer(), 1);
  // The readers' revocations end with their layer.
  release_first_layer();
  EXPECT_TRUE(save_revocations());
}

}  // namespace
}  // namespace flowdisk::sim
