// A snapshot's readers neither repair nor replay, so the seal must settle every earlier write.
#include "protocol/metadata_keys.h"
#include "sim/cluster/metadata_backup.h"
#include "sim/cluster/stored_data.h"
#include "simulation/single_group_cluster.h"
#include "simulation/snapshot_pool.h"

namespace flowdisk::sim {
namespace {

using testing::AnyOf;
using testing::HasSubstr;

/// The copies of the first block differ, and the next session can read neither. The parameter
/// attaches the disk to another host, instead of leaving that session to a server.
class SealOfAnUnreadableWriteInDoubt : public testing::TestWithParam<bool> {
 protected:
  SealOfAnUnreadableWriteInDoubt() {
    cluster.run_for(1s);
    cluster.leave_write_in_doubt(0);
    cluster.get_server(1).frame_filter = nullptr;
    for (const ServerId server : {0, 1}) {
      SimDevice& device = cluster.get_server(server).device;
      for (const StoredSector& sector : list_stored_sectors(device)) {
        pages.emplace_back(&device, sector.device_offset);
        device.set_unreadable(sector.device_offset);
      }
    }
    if (GetParam()) {
      cluster.move_disk();
    } else {
      call_api_checked(cluster, "POST", "/v1/disks/disk-0/detach", {{"force", true}});
    }
  }

  ApiResult take_snapshot() {
    return cluster.call_api("POST", "/v1/snapshots", {{"snapshots", {"disk-0@a"}}});
  }

  void expect_one_value() {
    CharacterClient reader(
        cluster, get_socket_path(call_api_checked(cluster, "POST", "/v1/snapshots/disk-0@a/attach",
                                                  {{"host", "host-1"}})));
    const std::string contents = reader.read_block(0);
    EXPECT_EQ(contents.size(), kCharacterBytes);
    for (const ServerId server : {0, 1}) {
      cluster.crash_and_evict(server);
      EXPECT_TRUE(reader.read_block(0) == contents) << "without server " << server;
      cluster.get_server(server).start();
      ASSERT_TRUE(cluster.wait_until_replicated());
    }
  }

  SingleGroupCluster cluster;
  std::vector<std::pair<SimDevice*, uint64_t>> pages;
};

INSTANTIATE_TEST_SUITE_P(IsAttached, SealOfAnUnreadableWriteInDoubt, testing::Bool());

TEST_P(SealOfAnUnreadableWriteInDoubt, FailsUntilTheSectorsAreReadable) {
  EXPECT_THAT(take_snapshot().body.dump(), HasSubstr("16 sectors in doubt"));
  for (const auto& [device, offset] : pages) {
    device->set_unreadable(offset, false);
  }
  ASSERT_EQ(take_snapshot().status, 201);
  expect_one_value();
}

TEST_P(SealOfAnUnreadableWriteInDoubt, SucceedsAfterATrimOfTheSectors) {
  EXPECT_EQ(take_snapshot().status, 409);
  if (!GetParam()) {
    cluster.move_disk();
  }
  ASSERT_TRUE(cluster.disk.get_client().execute_request(check::RequestType::kZero,
                                                        SingleGroupCluster::kBlock));
  ASSERT_EQ(take_snapshot().status, 201);
  for (const auto& [device, offset] : pages) {
    device->set_unreadable(offset, false);
  }
  expect_one_value();
}

/// Server 1 has an image from before the write of "b". The parameter leaves the disk attached.
class SealAndRollback : public testing::TestWithParam<bool> {
 protected:
  SealAndRollback() {
    pool.create_disk("vm", "a");
    // Until the partner returns, the map does not name the only copy.
    pool.get_holder_monitor().excuse_group(0);
    client.emplace(pool, pool.attach_export("vm"));
    client->write_text("...x");
    // The seal records the positions, so the next periodic record is a whole interval away.
    pool.take_snapshot("vm@first");
    image = pool.get_server(1).device.get_durable_image();
    partner_image = pool.get_server(0).device.get_durable_image();
    client->write_text("b");
  }

  void detach_if_selected() {
    if (!GetParam()) {
      client.reset();
      pool.detach_export("vm");
    }
  }

  void crash_servers() {
    for (ServerNode* server : pool.get_servers()) {
      server->crash(CrashKind::kPowerLoss);
    }
  }

  void start_from_image_without_partner() {
    pool.get_server(1).device.restore_image(image);
    for (const ServerId server : {1, 2, 3}) {
      pool.get_server(server).start();
    }
    pool.run_for(10s);
  }

  /// The read must wait for server 0, and then return the acknowledged write.
  void expect_wait_for_partner() {
    const std::string socket = pool.attach_export("vm@b", "host-1");
    EXPECT_EQ(CharacterClient(pool, socket).read_block(0).substr(0, 1), "");
    pool.get_server(0).start();
    ASSERT_TRUE(pool.wait_until_replicated());
    EXPECT_EQ(CharacterClient(pool, socket).read_text(), "b..x");
  }

  SnapshotPool pool{{.layout = {.group_count = 1}}};
  std::optional<CharacterClient> client;
  DeviceImage image;
  DeviceImage partner_image;
};

INSTANTIATE_TEST_SUITE_P(IsAttached, SealAndRollback, testing::Bool());

TEST_P(SealAndRollback, RollbackAfterTheSealIsDetectedWithoutTheOwner) {
  detach_if_selected();
  pool.take_snapshot("vm@b");
  crash_servers();
  pool.get_host(0).crash(CrashKind::kPowerLoss);
  start_from_image_without_partner();
  expect_wait_for_partner();
}

TEST_P(SealAndRollback, SealAfterTheRollbackWaitsForTheReplay) {
  crash_servers();
  detach_if_selected();
  SingleGroupCluster::delay_messages(pool.get_server(1), [](const Message& message) {
    return message.client.open_request().has_replay();
  });
  start_from_image_without_partner();
  EXPECT_THAT(pool.get_refusal("POST", "snapshots", {{"snapshots", {"vm@b"}}}),
              HasSubstr("no snapshot was taken"));
  pool.get_server(1).frame_filter = nullptr;
  pool.get_network().reset_connections({});
  pool.take_snapshot("vm@b");
  pool.get_host(0).crash(CrashKind::kPowerLoss);
  expect_wait_for_partner();
}

// The position that the second round has recorded precedes the replay's lost markers.
TEST_P(SealAndRollback, SealRepeatsItsSecondRoundAfterAReplay) {
  detach_if_selected();
  for (ServerNode* server : pool.get_servers()) {
    SingleGroupCluster::delay_messages(*server, [](const Message& message) {
      return message.client.open_request().sealed_layer() > 1;
    });
  }
  const auto response = pool.start_request("snapshots", {{"snapshots", {"vm@b"}}});
  pool.run_for(20ms);
  crash_servers();
  // Both members lack the write, so none is evicted before the manager repeats its request.
  pool.get_server(0).device.restore_image(partner_image);
  pool.get_server(1).device.restore_image(image);
  // The delivery falls between two periodic records of the position.
  constexpr Duration kReplayDelay = 875ms;
  Time delivery_time = Time::max();
  const auto is_replay = [&](const Message& message) {
    if (message.client.open_request().has_replay()) {
      delivery_time = std::min(delivery_time, pool.get_simulation().now() + kReplayDelay);
    }
    return message.client.open_request().has_replay();
  };
  for (ServerNode* server : pool.get_servers()) {
    SingleGroupCluster::delay_messages(*server, is_replay, kReplayDelay);
    server->start();
  }
  ASSERT_TRUE(pool.wait_until([&] { return delivery_time != Time::max(); }));
  pool.run_for(delivery_time - pool.get_simulation().now() - 1us);
  ASSERT_FALSE(response->has_value());
  image = pool.get_server(1).device.get_durable_image();
  ASSERT_TRUE(pool.get_simulation().run_until([&] { return response->has_value(); }, 20s));
  ASSERT_EQ((*response)->status, 201) << (*response)->body;
  crash_servers();
  pool.get_host(0).crash(CrashKind::kPowerLoss);
  for (ServerNode* server : pool.get_servers()) {
    server->frame_filter = nullptr;
  }
  start_from_image_without_partner();
  EXPECT_EQ(CharacterClient(pool, pool.attach_export("vm@b", "host-1")).read_block(0).substr(0, 1),
            "");
}

/// The parameter is the step of the next session's repair that meets the published seal.
class SealThatOnlyADownServerKnows : public testing::TestWithParam<Operation> {};

INSTANTIATE_TEST_SUITE_P(, SealThatOnlyADownServerKnows,
                         testing::Values(Operation::kRead, Operation::kWrite));

TEST_P(SealThatOnlyADownServerKnows, EndsTheRepairOfItsLayerAfterARestore) {
  SnapshotPool pool({.layout = {.group_count = 1}});
  pool.create_disk("vm", "aa");
  const std::string socket = pool.attach_export("vm");
  CharacterClient client(pool, socket);
  const std::vector<MetadataEntry> backup = read_metadata(pool);
  // The write is acknowledged, but stays in doubt. Only server 3 gets the seal's second round.
  for (const ServerId server : {0, 1, 2}) {
    SingleGroupCluster::delay_messages(pool.get_server(server), [](const Message& message) {
      return !message.client.ping().watermarks().empty() ||
             message.client.open_request().sealed_layer() > 0;
    });
  }
  client.write_text("b");
  pool.start_request("snapshots", {{"snapshots", {"vm@s"}}});
  pool.run_for(100ms);
  crash_managers(pool);
  pool.get_host(0).crash();
  pool.get_server(3).crash();
  size_t dropped_count = 0;
  for (const ServerId server : {0, 1, 2}) {
    pool.get_server(server).frame_filter = [&](const Identity&, const Frame& frame) {
      const bool is_dropped = frame.type == MessageType::kIoRequest &&
                              frame.decode<IoRequest>()->operation == GetParam();
      dropped_count += is_dropped ? 1 : 0;
      return is_dropped ? kDropFrame : kDeliverFrame;
    };
  }
  pool.get_host(0).start();
  ASSERT_TRUE(pool.wait_until([&] { return dropped_count > 0; }));
  pool.get_server(3).start();
  const pb::ClusterMap map = pool.get_map();
  erase_metadata(pool);
  ASSERT_TRUE(restore_metadata(pool, backup, map));
  pool.get_manager(0).start();
  pool.run_for(10s);
  const std::vector<std::string> snapshots = pool.list_values("snapshots", "snapshot");
  ASSERT_EQ(snapshots.size(), 1);
  for (ServerNode* server : pool.get_servers()) {
    server->frame_filter = nullptr;
  }
  pool.get_network().reset_connections({});
  CharacterClient next_client(pool, socket);
  ASSERT_EQ(next_client.read_text(), "ba..");
  next_client.write_text("c");
  pool.take_snapshot("vm@next");
  EXPECT_EQ(pool.read_text(snapshots[0]) + pool.read_text("vm@next"), "ba..ca..");
}

TEST(SealAndResend, WriteThatTheSocketHolderRepeatsLeavesTheSnapshotAPrefix) {
  SnapshotPool pool({.network = {.retains_streams = true}});
  pool.create_disk("vm", "");
  CharacterClient client(pool, pool.attach_export("vm"));
  std::map<std::string, std::string> texts;
  for (int round = 0; round < 16; ++round) {
    client.write_text("00");
    // Each character reaches block 0 first, and then block 1.
    char character = '0';
    std::function<void()> write_next = [&] {
      if (++character <= 'z') {
        client.start_write(0, character, [&] { client.start_write(1, character, write_next); });
      }
    };
    write_next();
    pool.run_for(20ms);
    const char first = static_cast<char>(character - 1);
    const std::string name = fmt::format("vm@{}", round);
    const auto response = pool.start_request("snapshots", {{"snapshots", {name}}});
    pool.run_for(round * round * 200us);
    pool.get_host(0).restart();
    ASSERT_TRUE(pool.wait_until([&] { return response->has_value(); }));
    ASSERT_EQ((*response)->status, 201) << (*response)->body;
    const char last = character;
    const std::string& text = texts[name] = pool.read_text(name);
    EXPECT_THAT(text[0] - text[1], AnyOf(0, 1)) << text;
    EXPECT_TRUE(first <= text[1] && text[1] <= last) << text;
    ASSERT_TRUE(pool.wait_until([&] { return character > 'z'; }));
    EXPECT_EQ(client.read_text(), "zz..");
  }
  for (const auto& [name, text] : texts) {
    EXPECT_EQ(pool.read_text(name), text);
  }
}

TEST(SealAndResend, WriteThatTheClientRepeatsGoesToTheNewLayer) {
  SnapshotPool pool({.layout = {.group_count = 1}});
  pool.create_disk("vm", "a");
  const std::string socket = pool.attach_export("vm");
  CharacterClient first_connection(pool, socket);
  first_connection.write_text(".a");
  SingleGroupCluster::delay_messages(pool.get_server(1), &Message::is_write);
  first_connection.start_write(0, 'b', nullptr);
  pool.run_for(20ms);
  // The seal waits for that write, which only server 0 has.
  const auto response = pool.start_request("snapshots", {{"snapshots", {"vm@s"}}});
  pool.run_for(200ms);
  EXPECT_FALSE(response->has_value());
  pool.get_host(0).restart();
  pool.get_server(1).frame_filter = nullptr;
  ASSERT_TRUE(pool.wait_until([&] { return response->has_value(); }));
  ASSERT_EQ((*response)->status, 201) << (*response)->body;
  const std::string text = pool.read_text("vm@s");
  EXPECT_THAT(text, AnyOf("aa..", "ba.."));
  CharacterClient second_connection(pool, socket);
  second_connection.write_text("b");
  second_connection.write_text("c");
  for (const ServerId server : {0, 1}) {
    pool.get_server(server).crash();
    EXPECT_EQ(pool.read_text("vm@s"), text);
    pool.get_server(server).start();
    ASSERT_TRUE(pool.wait_until_replicated());
  }
  EXPECT_EQ(second_connection.read_text(), "ca..");
}

TEST(SealAndMigration, IsRefusedAndADeletionFencesNeitherHost) {
  SnapshotPool pool;
  pool.create_disk("vm", "aaaa");
  CharacterClient source(pool, pool.attach_export("vm"));
  pool.take_snapshot("vm@old");
  pool.take_snapshot("vm@kept");
  CharacterClient destination(pool, start_migration(pool, "vm", 1));
  EXPECT_THAT(pool.get_refusal("POST", "snapshots", {{"snapshots", {"vm@x"}}}),
              HasSubstr("is migrating"));
  source.write_text("b");
  const uint32_t source_epoch = pool.get_json("disks/vm")["attach_epoch"];
  EXPECT_EQ(destination.read_text(), "baaa");
  pool.send_request("DELETE", "snapshots/vm@old");
  pool.run_for(2s);
  // The source could still have been completing its requests.
  for (const MetadataEntry& entry : read_metadata(pool)) {
    if (pb::Revocation revocation;
        entry.key.starts_with(kRevocationPrefix) && revocation.ParseFromString(entry.value)) {
      EXPECT_EQ(revocation.layers().released_size(), 1);
      EXPECT_EQ(revocation.minimum_attach_epoch(), source_epoch);
    }
  }
  source.write_text(".b");
  destination.write_text("..c");
  pool.send_request("POST", "disks/vm/detach", {{"host", "host-0"}, {"force", true}});
  pool.take_snapshot("vm@new");
  EXPECT_EQ(pool.read_text("vm@kept") + pool.read_text("vm@new"), "aaaabbca");
}

}  // namespace
}  // namespace flowdisk::sim
