// A metadata restore keeps the identifier, the size and the contents of each disk and snapshot.
#include "sim/cluster/metadata_backup.h"
#include "simulation/snapshot_pool.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

/// The backup has "vm" with the snapshot "a", and "blank", which was never attached.
class RestoreIdentity : public testing::Test {
 protected:
  RestoreIdentity() {
    pool.create_disk("vm", "aaaa");
    pool.take_snapshot("vm@a");
    pool.send_request("POST", "disks", {{"name", "blank"}, {"size_bytes", kMiB}});
    backup = read_metadata(pool);
  }

  /// The servers restart too. `delay` lets them poll the revocations first.
  void restore_backup(Duration delay = 2s) {
    pool.run_for(delay);
    const pb::ClusterMap map = pool.get_map();
    crash_managers(pool);
    erase_metadata(pool);
    std::ranges::for_each(pool.get_servers(), [](ServerNode* server) { server->restart(); });
    ASSERT_TRUE(restore_metadata(pool, backup, map));
    pool.get_manager(0).start();
    pool.run_for(12s);
  }

  void resize_disk(const std::string& name, uint64_t size_bytes) {
    pool.send_request("POST", "disks/" + name + "/resize", {{"size_bytes", size_bytes}});
  }

  std::string get_id(const std::string& target) { return pool.get_json(target).at("id"); }

  std::vector<uint64_t> list_snapshot_sizes() {
    const Json page = pool.get_json("snapshots");
    std::vector<uint64_t> sizes;
    for (const Json& snapshot : page.at("items")) {
      sizes.push_back(snapshot.at("size_bytes"));
    }
    return sizes;
  }

  /// Returns the status of the attachment of `name` by the hook of host-1.
  int attach_as_hook(const std::string& name, Json body = Json::object()) {
    body["host"] = "host-1";
    std::optional<ApiResponse> response;
    pool.find_leader()->get_role().handle_request(
        {"POST", "/v1/disks/" + name + "/attach", body.dump(), {}, Role::kHook, "host-1"},
        [&](ApiResponse result) { response = std::move(result); });
    pool.wait_until([&] { return response.has_value(); });
    return response.value_or(ApiResponse{}).status;
  }

  SnapshotPool pool;
  std::vector<MetadataEntry> backup;
};

TEST_F(RestoreIdentity, SnapshotsKeepTheSizesOfTheirInstants) {
  pool.take_snapshot("vm@b");
  resize_disk("vm", 2 * kMiB);
  pool.take_snapshot("vm@c");
  resize_disk("vm", 3 * kMiB);
  restore_backup();
  EXPECT_THAT(list_snapshot_sizes(), ElementsAre(kMiB, kMiB, 2 * kMiB));
  EXPECT_EQ(pool.get_json("disks/vm").at("size_bytes"), 3 * kMiB);
}

TEST_F(RestoreIdentity, SnapshotKeepsAResizeDuringItsFreeze) {
  pool.attach_export("vm");
  pool.find_leader()->frame_filter = [](const Identity&, const Frame& frame) {
    pb::ControlMessage message;
    return frame.parse(message) && message.has_freeze_reply() ? Duration(500ms) : kDeliverFrame;
  };
  const auto response = pool.start_request("snapshots", {{"snapshots", {"vm@b"}}});
  pool.run_for(100ms);
  resize_disk("vm", 2 * kMiB);
  ASSERT_TRUE(pool.wait_until([&] { return response->has_value(); }));
  EXPECT_THAT(list_snapshot_sizes(), ElementsAre(kMiB, 2 * kMiB));
  restore_backup();
  EXPECT_THAT(list_snapshot_sizes(), ElementsAre(kMiB, 2 * kMiB));
}

TEST_F(RestoreIdentity, SealOfAnUnusedDiskSurvivesAnImmediateLoss) {
  pool.take_snapshot("blank@first");
  const std::string first_id = get_id("snapshots/blank@first");
  pool.create_clone("clone", "blank@first");
  CharacterClient client(pool, pool.attach_export("clone", "host-1"));
  client.write_text("c");
  restore_backup(0s);
  // A restarted server takes the session of the snapshot for an attachment.
  pool.send_request("POST", "disks/blank/detach", {{"force", true}});
  pool.write_text("blank", "oooo");
  EXPECT_EQ(client.read_text(), "c...");
  pool.take_snapshot("blank@second");
  EXPECT_NE(get_id("snapshots/blank@second"), first_id);
  pool.send_request("DELETE", "disks/blank", {{"purge", true}});
  pool.run_for(3s);
  EXPECT_EQ(client.read_text(), "c...");
}

TEST_F(RestoreIdentity, SnapshotsLeaveADiskBlankOnlyUntilItsFirstAttachment) {
  for (const std::string name : {"blank", "vm"}) {
    pool.take_snapshot(name + "@first");
    pool.send_request("DELETE", "disks/" + name);
    pool.send_request("POST", "deleted-disks/" + name + "/recover");
    pool.take_snapshot(name + "@second");
  }
  EXPECT_EQ(attach_as_hook("blank"), 200);
  EXPECT_EQ(attach_as_hook("vm"), 403);
}

TEST_F(RestoreIdentity, CloneWithoutASessionIsAnOrphanThatKeepsItsAncestors) {
  pool.create_clone("archive", "vm@a");
  const std::string id = get_id("disks/archive");
  restore_backup();
  pool.send_request("DELETE", "disks/vm", {{"purge", true}});
  pool.run_for(5s);
  EXPECT_THAT(pool.get_json("orphans").at("items"),
              ElementsAre(Json{{"id", id}, {"stored_bytes", 0}, {"min_size_bytes", kMiB}}));
  pool.send_request("POST", "orphans/" + id + "/recover",
                    {{"name", "archive"}, {"size_bytes", kMiB}});
  EXPECT_EQ(pool.read_text("archive"), "aaaa");
}

TEST_F(RestoreIdentity, OrphanCannotBeDeletedBeforeEveryScan) {
  pool.create_disk("origin", "oooo");
  const std::string id = get_id("disks/origin");
  pool.get_manager(0).frame_filter = [](const Identity& peer, const Frame& frame) {
    pb::ControlMessage message;
    return peer.name != "server-0" && frame.parse(message) && message.has_orphan_report()
               ? kDropFrame
               : kDeliverFrame;
  };
  restore_backup();
  EXPECT_THAT(pool.list_values("orphans", "id"), ElementsAre(id));
  EXPECT_THAT(pool.get_refusal("POST", "orphans/" + id + "/delete", {{"force", true}}),
              testing::HasSubstr("has not reported its orphans"));
}

TEST_F(RestoreIdentity, DeletedDiskOfTheBackupKeepsTheRatesOfItsAttachment) {
  pool.send_request("PUT", "disks/vm/policy", {{"reservation", 300}});
  pool.send_request("DELETE", "disks/vm");
  backup = read_metadata(pool);
  pool.send_request("POST", "deleted-disks/vm/recover");
  pool.attach_export("vm");
  restore_backup();
  EXPECT_EQ(pool.get_json("disks/vm").at("reservation"), 300);
}

TEST_F(RestoreIdentity, OrphanKeepsTheSizeOfItsRecovery) {
  pool.create_disk("grown", "gggg");
  const std::string id = get_id("disks/grown");
  std::vector<MetadataEntry> newer_backup = read_metadata(pool);
  restore_backup();
  pool.send_request("POST", "orphans/" + id + "/recover",
                    {{"name", "grown"}, {"size_bytes", 4 * kMiB}});
  backup = std::move(newer_backup);
  restore_backup();
  EXPECT_EQ(pool.get_json("disks/grown").at("size_bytes"), 4 * kMiB);
}

TEST_F(RestoreIdentity, SizeThatOnlyAHostHasReportedOutlastsTheNextRestore) {
  pool.attach_export("vm");
  backup = read_metadata(pool);
  pool.isolate_machines({"server-0", "server-1", "server-2", "server-3"});
  resize_disk("vm", 2 * kMiB);
  crash_managers(pool);
  erase_metadata(pool);
  pool.get_network().reset_connections({});
  pool.get_network().heal_all();
  restore_backup(0s);
  ASSERT_EQ(pool.get_json("disks/vm").at("size_bytes"), 2 * kMiB);
  pool.detach_export("vm");
  restore_backup();
  EXPECT_EQ(pool.get_json("disks/vm").at("size_bytes"), 2 * kMiB);
}

TEST_F(RestoreIdentity, FirstOwnerDoesNotWaitForTheSealerOfAnUnusedDisk) {
  pool.take_snapshot("blank@a");
  const Time start_time = pool.get_simulation().now();
  CharacterClient(pool, pool.attach_export("blank")).write_text("n");
  EXPECT_LT(pool.get_simulation().now() - start_time, 1s);
}

TEST_F(RestoreIdentity, HookOfTheBackupsLastHostDoesNotAttachADiskThatWasUsedElsewhere) {
  pool.attach_export("vm", "host-1");
  pool.detach_export("vm", "host-1");
  backup = read_metadata(pool);
  pool.write_text("vm", "nnnn");
  restore_backup();
  EXPECT_EQ(attach_as_hook("vm"), 403);
  pool.send_request("POST", "disks/vm/attach", {{"host", "host-1"}, {"force", true}});
  pool.detach_export("vm", "host-1");
  EXPECT_EQ(attach_as_hook("vm"), 200);
}

/// The backup has "vm" on host-1, and host-0 has written to it since. No scan has ended.
class FormerOwnerOfTheBackup : public RestoreIdentity {
 protected:
  FormerOwnerOfTheBackup() {
    pool.attach_export("vm", "host-1");
    backup = read_metadata(pool);
    pool.detach_export("vm", "host-1");
    pool.write_text("vm", "nnnn");
    // A new agent does not remember its release of the disk.
    pool.get_host(1).restart();
    pool.get_manager(0).frame_filter = [](const Identity&, const Frame& frame) {
      pb::ControlMessage message;
      return frame.parse(message) && message.has_orphan_report() ? kDropFrame : kDeliverFrame;
    };
    restore_backup();
    EXPECT_EQ(pool.get_json("disks/vm").at("host"), "host-1");
  }

  void finish_scans() {
    pool.get_manager(0).frame_filter = nullptr;
    pool.get_manager(0).restart();
    pool.run_for(10s);
    EXPECT_EQ(pool.get_json("disks/vm").at("host"), nullptr);
  }
};

TEST_F(FormerOwnerOfTheBackup, GainsNoAccessByAnAttachment) {
  const Json body{{"domain_uuid", "invented"}};
  EXPECT_EQ(attach_as_hook("vm", body), 409);
  finish_scans();
  EXPECT_EQ(attach_as_hook("vm", body), 403);
}

TEST_F(FormerOwnerOfTheBackup, GainsNoAccessByADetachment) {
  // The agent expects a client for 20 s.
  pool.run_for(20s);
  EXPECT_THAT(pool.get_refusal("POST", "disks/vm/detach", {{"host", "host-1"}}),
              testing::HasSubstr("have changed after the restored backup"));
  finish_scans();
  EXPECT_THAT(pool.get_json("disks/vm").at("fenced_hosts"), ElementsAre("host-1"));
  EXPECT_EQ(attach_as_hook("vm"), 403);
}

/// A restore undoes a command that no server has stored. The next one has a backup of that command.
class UndoneCommand : public RestoreIdentity {
 protected:
  void undo_command(const std::string& method, const std::string& target, const Json& body = {}) {
    backup = read_metadata(pool);
    pool.run_for(2s);
    pool.isolate_machines({"server-0", "server-1", "server-2", "server-3"});
    pool.call_api(method, "/v1/" + target, body, 1s);
    pool.run_for(200ms);
    std::vector<MetadataEntry> newer_backup = read_metadata(pool);
    crash_managers(pool);
    erase_metadata(pool);
    pool.get_network().reset_connections({});
    pool.get_network().heal_all();
    restore_backup(0s);
    backup = std::move(newer_backup);
  }
};

TEST_F(UndoneCommand, DeletionOfASnapshotLeavesItsLaterCloneIntact) {
  pool.write_text("vm", "bbbb");
  undo_command("DELETE", "snapshots/vm@a");
  pool.create_clone("clone", "vm@a");
  CharacterClient client(pool, pool.attach_export("clone"));
  client.write_text("n");
  restore_backup();
  EXPECT_EQ(client.read_text(), "naaa");
}

TEST_F(UndoneCommand, PurgeOfAnOriginLeavesASnapshotFromBeforeALaterRollback) {
  pool.create_clone("clone", "vm@a");
  const std::string earlier_id = get_id("snapshots/vm@a");
  undo_command("DELETE", "disks/vm", {{"purge", true}});
  pool.write_text("vm", "n");
  pool.take_snapshot("vm@later");
  const std::string id = get_id("snapshots/vm@later");
  pool.send_request("POST", "snapshots/vm@later/rollback");
  restore_backup();
  ASSERT_THAT(pool.list_values("snapshots", "id"), ElementsAre(earlier_id, id));
  EXPECT_EQ(pool.read_text(pool.list_values("snapshots", "snapshot").at(0)), "aaaa");
  EXPECT_EQ(pool.read_text(pool.list_values("snapshots", "snapshot").at(1)), "naaa");
  EXPECT_EQ(pool.read_text("clone"), "aaaa");
}

TEST_F(UndoneCommand, PurgeOfAnOriginLeavesTheUnusedDisk) {
  pool.create_clone("clone", "vm@a");
  pool.write_text("vm", "n");
  const std::string id = get_id("disks/vm");
  undo_command("DELETE", "disks/vm", {{"purge", true}});
  restore_backup();
  ASSERT_THAT(pool.list_values("disks", "name"), ElementsAre("blank", "clone", "recovered-" + id));
  EXPECT_EQ(pool.read_text("recovered-" + id), "naaa");
}

TEST_F(UndoneCommand, PurgeOfAnOriginLeavesItsEarlierSnapshots) {
  pool.create_clone("clone", "vm@a");
  for (const std::string text : {"b", "c"}) {
    pool.write_text("vm", text);
    pool.take_snapshot("vm@" + text);
  }
  pool.send_request("DELETE", "snapshots/vm@b");
  pool.write_text("vm", "n");
  pool.run_for(2s);
  const auto expected_ids = pool.list_values("snapshots", "id");
  undo_command("DELETE", "disks/vm", {{"purge", true}});
  restore_backup();
  ASSERT_EQ(pool.list_values("snapshots", "id"), expected_ids);
  const auto names = pool.list_values("snapshots", "snapshot");
  EXPECT_EQ(pool.read_text(names.at(0)) + pool.read_text(names.at(1)), "aaaacaaa");
}

TEST_F(RestoreIdentity, PurgeOfAnOriginThatTheServersHaveStoredOutlastsTwoRestores) {
  pool.create_clone("clone", "vm@a");
  pool.send_request("DELETE", "disks/vm", {{"purge", true}});
  pool.run_for(2s);
  backup = read_metadata(pool);
  restore_backup();
  restore_backup();
  EXPECT_THAT(pool.list_values("disks", "name"), ElementsAre("blank", "clone"));
  EXPECT_EQ(pool.read_text("clone"), "aaaa");
}

/// The parameters are the command, and whether the disk is attached during the second restore.
class UndoneRemoval : public UndoneCommand,
                      public testing::WithParamInterface<std::tuple<std::string, bool>> {};

INSTANTIATE_TEST_SUITE_P(Commands, UndoneRemoval,
                         testing::Combine(testing::Values("purge", "purge_of_origin", "rollback"),
                                          testing::Bool()));

TEST_P(UndoneRemoval, LeavesLaterWritesIntact) {
  const auto [command, is_attached] = GetParam();
  pool.create_disk("scratch", "aaaa");
  pool.create_clone("clone", "vm@a");
  const std::string name = command == "purge" ? "scratch" : "vm";
  const std::string id = get_id("disks/" + name);
  pool.write_text(name, ".b");
  command == "rollback" ? undo_command("POST", "snapshots/vm@a/rollback")
                        : undo_command("DELETE", "disks/" + name, {{"purge", true}});
  ASSERT_EQ(get_id("disks/" + name), id);
  if (is_attached) {
    CharacterClient client(pool, pool.attach_export(name));
    client.write_text("n");
    restore_backup();
    EXPECT_EQ(client.read_text(), "nbaa");
    EXPECT_EQ(get_id("disks/" + name), id);
    return;
  }
  pool.write_text(name, "n");
  restore_backup();
  if (command == "purge") {
    pool.send_request("POST", "orphans/" + id + "/recover",
                      {{"name", "recovered-" + id}, {"size_bytes", kMiB}});
  }
  EXPECT_EQ(pool.read_text("recovered-" + id) + pool.read_text("clone"), "nbaaaaaa");
}

class SecondRestore : public RestoreIdentity, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(HostReportsLate, SecondRestore, testing::Bool());

TEST_P(SecondRestore, LeavesTheNameToTheAttachedDisk) {
  const std::string name = "recovered-" + get_id("disks/vm");
  pool.send_request("POST", "snapshots/vm@a/rollback");
  restore_backup();
  const std::string id = get_id("disks/" + name);
  CharacterClient client(pool, pool.attach_export(name));
  client.write_text("r");
  pool.get_host(0).set_paused(GetParam());
  restore_backup();
  pool.get_host(0).set_paused(false);
  pool.run_for(5s);
  EXPECT_EQ(get_id("disks/" + name), id);
  EXPECT_EQ(client.read_text(), "raaa");
  EXPECT_EQ(pool.read_text(pool.list_values("snapshots", "snapshot").at(0)), "aaaa");
}

TEST_F(RestoreIdentity, DeletedDiskOfTheBackupTakesNoOtherDisksName) {
  const std::string name = "recovered-" + get_id("disks/vm");
  pool.create_disk(name, "nnnn");
  pool.send_request("DELETE", "disks/vm");
  backup = read_metadata(pool);
  restore_backup();
  EXPECT_EQ(pool.read_text(name) + pool.read_text(name + "-2@a"), "nnnnaaaa");
}

/// The backup has a reader of "vm@a" on host-1, which has ended since.
class RestoredReader : public RestoreIdentity {
 protected:
  RestoredReader() {
    pool.attach_export("vm@a", "host-1");
    backup = read_metadata(pool);
    pool.detach_export("vm@a", "host-1");
    pool.get_host(1).crash();
  }
};

TEST_F(RestoredReader, EndsWhenALaterDiskTakesTheName) {
  pool.send_request("DELETE", "disks/vm");
  pool.create_disk("vm", "nnnn");
  pool.attach_export("vm");
  restore_backup();
  pool.take_snapshot("vm@a");
  EXPECT_THAT(pool.list_values("disks", "name"),
              ElementsAre("blank", StartsWith("replaced-"), "vm"));
  EXPECT_THAT(pool.get_json("snapshots/vm@a").at("hosts"), IsEmpty());
  pool.get_host(1).start();
  EXPECT_EQ(pool.read_text("vm@a"), "nnnn");
}

TEST_F(RestoredReader, EndsWithItsSnapshot) {
  pool.send_request("DELETE", "snapshots/vm@a");
  pool.write_text("vm", "n");
  pool.attach_export("vm");
  restore_backup();
  pool.take_snapshot("vm@a");
  EXPECT_THAT(pool.get_json("snapshots/vm@a").at("hosts"), IsEmpty());
  pool.get_host(1).start();
  EXPECT_EQ(pool.read_text("vm@a"), "naaa");
}

TEST_F(RestoreIdentity, ReaderThatWasRevokedAfterTheBackupEnds) {
  pool.attach_export("vm@a", "host-1");
  backup = read_metadata(pool);
  pool.get_host(1).crash();
  pool.send_request("POST", "snapshots/vm@a/detach", {{"host", "host-1"}, {"force", true}});
  restore_backup();
  pool.get_host(1).start();
  EXPECT_EQ(pool.read_text("vm@a"), "aaaa");
}

// The chains of these orphans exceed the 4 MiB behind which `ManagerLink::send` drops a message.
TEST_F(RestoreIdentity, ScanCompletesWithLargeLayerStates) {
  std::string origin = "vm@a";
  for (int generation = 0; generation < 60; ++generation) {
    pool.create_clone(fmt::format("image-{}", generation), origin);
    origin = fmt::format("image-{}@a", generation);
    pool.take_snapshot(origin);
  }
  backup = read_metadata(pool);
  Json clones;
  for (int index = 0; index < 7000; ++index) {
    clones.push_back({{"name", fmt::format("clone-{}", index)}, {"from", origin}});
  }
  pool.send_request("POST", "bulk/create", {{"disks", clones}});
  pool.take_snapshot("vm@b");
  restore_backup(5s);
  EXPECT_EQ(pool.get_json("disks/vm").at("snapshot_count"), 2);
  EXPECT_EQ(pool.get_json("orphans?limit=5000").at("items").size(), 5000);
}

}  // namespace
}  // namespace flowdisk::sim
