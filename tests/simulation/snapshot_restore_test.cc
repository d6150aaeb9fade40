// Snapshots and clones after the restore of an older metadata backup.
#include "manager/catalog/migration_record.h"
#include "sim/cluster/metadata_backup.h"
#include "simulation/snapshot_pool.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

/// The backup has "vm" with the snapshots "a" and "b". The parameter restarts every server.
class SnapshotRestore : public testing::TestWithParam<bool> {
 protected:
  SnapshotRestore() {
    pool.create_disk("vm", "aaaa");
    pool.take_snapshot("vm@a");
    pool.write_text("vm", "bb");
    pool.take_snapshot("vm@b");
    backup = read_metadata(pool);
  }

  void restore_backup() {
    pool.run_for(3s);
    const pb::ClusterMap map = pool.get_map();
    crash_managers(pool);
    erase_metadata(pool);
    ASSERT_TRUE(restore_metadata(pool, backup, map));
    for (ServerNode* server : GetParam() ? pool.get_servers() : std::vector<ServerNode*>()) {
      server->restart();
    }
    pool.get_manager(0).start();
    pool.run_for(10s);
    ASSERT_TRUE(pool.wait_until_replicated());
    pool.run_for(2s);
  }

  SnapshotPool pool;
  std::vector<MetadataEntry> backup;
};

INSTANTIATE_TEST_SUITE_P(ServersRestart, SnapshotRestore, testing::Bool());

TEST_P(SnapshotRestore, RepeatsLaterSnapshotsAndDeletions) {
  CharacterClient client(pool, pool.attach_export("vm"));
  client.write_text("c");
  pool.take_snapshot("vm@c");
  client.write_text("d");
  pool.send_request("DELETE", "snapshots/vm@a");
  restore_backup();
  const std::vector<std::string> names = pool.list_values("snapshots", "snapshot");
  ASSERT_THAT(names, ElementsAre("vm@b", StartsWith("vm@recovered-")));
  pool.take_snapshot("vm@d");
  client.write_text("e");
  pool.run_for(3s);
  EXPECT_EQ(pool.read_text("vm@b") + pool.read_text(names[1]) + pool.read_text("vm@d"),
            "bbaacbaadbaa");
}

TEST_P(SnapshotRestore, LaterClonesKeepTheirAncestors) {
  pool.send_request("POST", "disks", {{"name", "attached"}, {"from", "vm@b"}, {"serial", "s1"}});
  CharacterClient client(pool, pool.attach_export("attached"));
  client.write_text("...t");
  pool.create_clone("detached", "vm@a");
  pool.write_text("detached", "...d");
  restore_backup();
  pool.send_request("DELETE", "disks/vm", {{"purge", true}});
  pool.run_for(5s);
  const std::vector<std::string> ids = pool.list_values("orphans", "id");
  ASSERT_EQ(ids.size(), 1);
  pool.send_request("POST", "orphans/" + ids[0] + "/recover",
                    {{"name", "detached"}, {"size_bytes", kMiB}});
  pool.run_for(3s);
  EXPECT_EQ(pool.read_text("detached") + client.read_text(), "aaadbbat");
  EXPECT_EQ(pool.get_json("disks/attached").at("serial"), "s1");
}

TEST_P(SnapshotRestore, LaterRollbackLeavesNoOlderDataUnderTheName) {
  pool.send_request("POST", "snapshots/vm@a/rollback");
  pool.write_text("vm", "r");
  restore_backup();
  const std::vector<std::string> names = pool.list_values("disks", "name");
  ASSERT_THAT(names, ElementsAre(StartsWith("recovered-")));
  EXPECT_EQ(pool.read_text(names[0] + "@b"), "bbaa");
  pool.send_request("POST", "orphans/" + pool.list_values("orphans", "id").at(0) + "/recover",
                    {{"name", "vm"}, {"size_bytes", kMiB}});
  EXPECT_EQ(pool.read_text("vm"), "raaa");
}

TEST_P(SnapshotRestore, LaterRollbackPreventsAnAttachmentBeforeTheScans) {
  pool.send_request("POST", "snapshots/vm@a/rollback");
  for (ManagerNode* manager : pool.get_managers()) {
    manager->frame_filter = [](const Identity&, const Frame& frame) {
      pb::ControlMessage message;
      return frame.parse(message) && message.has_orphan_report() ? kDropFrame : kDeliverFrame;
    };
  }
  restore_backup();
  EXPECT_THAT(pool.get_refusal("POST", "disks/vm/attach", {{"host", "host-0"}}),
              HasSubstr("after the restored backup"));
}

TEST_P(SnapshotRestore, DeletedDiskOfTheBackupKeepsItsSnapshots) {
  pool.send_request("DELETE", "disks/vm");
  backup = read_metadata(pool);
  restore_backup();
  const std::vector<std::string> names = pool.list_values("snapshots", "snapshot");
  ASSERT_EQ(names.size(), 2);
  EXPECT_EQ(pool.read_text(names[0]), "aaaa");
  EXPECT_THAT(pool.list_values("orphans", "id"), IsEmpty());
}

TEST_P(SnapshotRestore, OrphanWithACloneCannotBeDeleted) {
  pool.create_disk("image", "iiii");
  pool.take_snapshot("image@gold");
  pool.create_clone("clone", "image@gold");
  pool.attach_export("clone", "host-1");
  restore_backup();
  const std::string id = pool.list_values("orphans", "id").at(0);
  EXPECT_THAT(pool.get_refusal("POST", "orphans/" + id + "/delete", {{"force", true}}),
              HasSubstr("a clone uses"));
  EXPECT_EQ(pool.read_text("clone"), "iiii");
}

TEST_P(SnapshotRestore, AnOwnerThatHasNotReportedPreventsARollbackAndASnapshot) {
  CharacterClient client(pool, pool.attach_export("vm", "host-1"));
  client.write_text("c");
  for (ManagerNode* manager : pool.get_managers()) {
    pool.get_network().block_both_ways({"host-1", manager->get_name()});
  }
  restore_backup();
  EXPECT_THAT(pool.get_refusal("POST", "snapshots/vm@a/rollback"), HasSubstr("restored backup"));
  EXPECT_THAT(pool.get_refusal("POST", "snapshots", {{"snapshots", {"vm@c"}}}),
              HasSubstr("restored backup"));
  client.write_text("d");
  pool.get_network().heal_all();
  pool.take_snapshot("vm@d");
  client.write_text("e");
  EXPECT_EQ(pool.read_text("vm@d"), "dbaa");
}

TEST_P(SnapshotRestore, LaterSnapshotOfADetachedDiskIsNoAttachment) {
  pool.write_text("vm", "c");
  pool.take_snapshot("vm@c");
  restore_backup();
  EXPECT_EQ(pool.read_text("vm"), "cbaa");
  EXPECT_EQ(pool.get_json("disks/vm")["fenced_hosts"], Json::array());
}

TEST_P(SnapshotRestore, InterruptedSnapshotOfADetachedDiskIsNoAttachment) {
  pool.write_text("vm", "c");
  for (ManagerNode* manager : pool.get_managers()) {
    manager->frame_filter = [](const Identity&, const Frame& frame) {
      pb::ControlMessage message;
      return frame.parse(message) && message.has_freeze_reply() ? kDropFrame : kDeliverFrame;
    };
  }
  const auto response = pool.start_request("snapshots", {{"snapshots", {"vm@c"}}});
  restore_backup();
  if (GetParam()) {
    // A server that has restarted knows the session, but not who has opened it.
    EXPECT_THAT(pool.get_refusal("POST", "disks/vm/attach", {{"host", "host-1"}}),
                HasSubstr("force"));
    pool.send_request("POST", "disks/vm/detach", {{"force", true}});
  }
  EXPECT_EQ(pool.read_text("vm") + pool.read_text("vm@b"), "cbaabbaa");
}

TEST_P(SnapshotRestore, MigratingCloneKeepsItsAncestors) {
  pool.create_clone("clone", "vm@a");
  CharacterClient source(pool, pool.attach_export("clone"));
  source.write_text("s");
  CharacterClient destination(pool, start_migration(pool, "clone", 1));
  pool.get_host(0).set_paused(true);
  restore_backup();
  pool.get_host(0).set_paused(false);
  pool.send_request("DELETE", "snapshots/vm@a");
  pool.run_for(5s);
  destination.write_text(".d");
  EXPECT_EQ(destination.read_text(), "sdaa");
}

TEST_P(SnapshotRestore, ReadersOfTheBackupContinueAndLaterOnesEnd) {
  CharacterClient earlier(pool, pool.attach_export("vm@a", "host-0"));
  backup = read_metadata(pool);
  pool.attach_export("vm@b", "host-1");
  restore_backup();
  EXPECT_EQ(earlier.read_text(), "aaaa");
  EXPECT_THAT(pool.list_values("flows", "name"), ElementsAre("vm@a@host-0"));
  EXPECT_FALSE(pool.get_host(1).get_role().is_exporting("vm@b"));
  EXPECT_THAT(pool.list_values("orphans", "id"), IsEmpty());
}

// A standby host has no attachment token, which covers the ancestors on the owner.
TEST(SnapshotRestoreInventory, StandbyHostCannotClaimOtherAncestors) {
  pb::DiskRecord disk;
  disk.set_id(1);
  disk.set_host("host-0");
  disk.set_standby_host("host-1");
  disk.mutable_view()->add_ancestors()->set_disk(2);
  pb::Attachment attachment;
  attachment.set_disk(disk.id());
  *attachment.mutable_view() = disk.view();
  sign_migration_record("secret", disk, attachment);
  EXPECT_TRUE(verify_migration_record("secret", attachment, "host-1").has_value());
  attachment.mutable_view()->mutable_ancestors(0)->set_disk(3);
  EXPECT_FALSE(verify_migration_record("secret", attachment, "host-1").has_value());
}

}  // namespace
}  // namespace flowdisk::sim
