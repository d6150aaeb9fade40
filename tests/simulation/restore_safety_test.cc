// Metadata restores that follow crashes, reused names and earlier restores.
#include "manager/catalog/catalog_keys.h"
#include "manager/catalog/metadata_restore.h"
#include "sim/cluster/metadata_backup.h"
#include "simulation/host_support.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr ByteRange kRange{0, kMiB};

class RestoreSafety : public testing::Test {
 protected:
  void TearDown() override { EXPECT_THAT(cluster.list_safety_violations(), IsEmpty()); }

  Json call_api(const std::string& method, const std::string& target, const Json& body = {}) {
    return call_api_checked(cluster, method, target, body);
  }

  std::string request_attachment(const std::string& host) {
    return cluster.call_api("POST", "/v1/disks/vm/attach", {{"host", host}}).body.dump();
  }

  SimDisk& add_written_disk(const std::string& name = "vm") {
    SimDisk& disk = cluster.add_disk({.name = name});
    EXPECT_TRUE(disk.write_range(kRange));
    return disk;
  }

  void detach_disk(SimDisk& disk) {
    disk.get_client().close();
    call_api("POST", "/v1/disks/" + disk.get_name() + "/detach");
  }

  void recover_orphan(const SimDisk& disk, const std::string& name) {
    call_api("POST", fmt::format("/v1/orphans/{:016x}/recover", disk.get_id()),
             {{"name", name}, {"size_bytes", 16 * kMiB}, {"force", true}});
  }

  void lose_metadata() {
    crash_managers(cluster);
    erase_metadata(cluster);
  }

  void restart_servers() {
    for (ServerNode* server : cluster.get_servers()) {
      server->restart(CrashKind::kPowerLoss);
    }
  }

  void restore_backup() {
    lose_metadata();
    ASSERT_TRUE(restore_metadata(cluster, backup, cluster.get_map()));
    cluster.get_manager(0).start();
    cluster.run_for(10s);
  }

  uint64_t get_stored_bytes() {
    uint64_t byte_count = 0;
    for (ServerNode* server : cluster.get_servers()) {
      for (GroupId group = 0; group < cluster.get_options().layout.group_count; ++group) {
        byte_count += server->get_role().get_store()->get_group_bytes(group);
      }
    }
    return byte_count;
  }

  SimCluster cluster{{.manager_count = 2}};
  std::vector<MetadataEntry> backup = read_metadata(cluster);
};

/// The check of the acknowledged writes would count those of a purged disk as lost.
class RestoreAfterPurge : public RestoreSafety {
 protected:
  void TearDown() override {}
};

TEST_F(RestoreSafety, ServerSavesAGroupEpochBeforeItStoresDataOfIt) {
  cluster.add_disk({.size_bytes = 4 * kMiB}).start_workload({.rate = 1000, .write_share = 1});
  cluster.run_for(2s);
  call_api("POST", "/v1/servers/server-0/drain");
  for (Duration elapsed = 0s; elapsed < 5s; elapsed += 10ms) {
    cluster.run_for(10ms);
    for (ServerId server = 1; server < cluster.get_servers().size(); ++server) {
      const BlockStore& store = *cluster.get_server(server).get_role().get_store();
      const pb::ClusterMap saved = *parse_cluster_map(store.get_label());
      for (int group = 0; group < saved.groups_size(); ++group) {
        ASSERT_TRUE(store.get_group_bytes(group) == 0 ||
                    find_member(cluster.get_map().groups(group), server) == nullptr ||
                    find_member(saved.groups(group), server) != nullptr);
      }
    }
  }
}

TEST_F(RestoreSafety, ForcedAttachmentKeepsALaterResize) {
  SimDisk& disk = add_written_disk();
  backup = read_metadata(cluster);
  call_api("POST", "/v1/disks/vm/resize", {{"size_bytes", 64 * kMiB}});
  cluster.run_for(1s);
  disk.get_client().close();
  cluster.get_host(0).crash();
  restore_backup();
  const Json reply = call_api("POST", "/v1/disks/vm/attach", {{"host", "host-1"}, {"force", true}});
  EXPECT_THAT(reply.value("warning", ""), HasSubstr("repeat any later resize"));
  cluster.get_host(0).start();
  cluster.run_for(5s);
  EXPECT_EQ(call_api("GET", "/v1/disks/vm").at("size_bytes"), 64 * kMiB);
  EXPECT_EQ(call_api("GET", "/v1/disks/vm").at("host"), "host-1");
}

TEST_F(RestoreSafety, ForcedAttachmentCompletesAlthoughItPrecedesBothInventories) {
  SimDisk& disk = add_written_disk();
  disk.get_client().close();
  backup = read_metadata(cluster);
  restore_backup();
  for (HostNode* host : cluster.get_hosts()) {
    host->frame_filter = [](const Identity&, const Frame& frame) {
      pb::ControlMessage message;
      return frame.type == MessageType::kControl && frame.parse(message) &&
                     message.has_inventory_request()
                 ? kDropFrame
                 : kDeliverFrame;
    };
  }
  // The manager asks for an inventory on each connection.
  cluster.get_network().reset_connections({});
  cluster.run_for(5s);
  cluster.call_api("POST", "/v1/disks/vm/attach", {{"host", "host-1"}, {"force", true}}, 5s);
  ASSERT_EQ(call_api("GET", "/v1/disks/vm").at("host"), "host-1");
  cluster.get_host(1).frame_filter = nullptr;
  cluster.get_host(1).restart();
  cluster.run_for(5s);
  // A repeated attachment would end the release by itself.
  ASSERT_THAT(call_api("GET", "/v1/disks/vm").dump(), HasSubstr("nbd+unix:"));
  EXPECT_TRUE(cluster.attach_disk(disk, 1) && disk.read_range(kRange));
}

TEST_F(RestoreSafety, HostAcceptsTheRestoredMapAlthoughItHoldsALaterOneThanTheServers) {
  SimDisk& disk = add_written_disk();
  backup = read_metadata(cluster);
  cluster.run_for(2s);
  const pb::ClusterMap saved_map = cluster.get_map();
  std::vector<DeviceImage> images;
  for (ServerNode* server : cluster.get_servers()) {
    images.push_back(server->device.get_durable_image());
  }
  call_api("POST", "/v1/servers/server-0/drain");
  for (int count = 0; count < 20; ++count) {
    cluster.get_server(1).restart();
    cluster.run_for(2s);
  }
  ASSERT_TRUE(disk.read_range(kRange));

  lose_metadata();
  for (size_t index = 0; index < images.size(); ++index) {
    cluster.get_server(index).crash(CrashKind::kPowerLoss);
    cluster.get_server(index).device.restore_image(images[index]);
  }
  ASSERT_TRUE(restore_metadata(cluster, backup, saved_map));
  restart_servers();
  EXPECT_TRUE(disk.read_range(kRange));
}

TEST_F(RestoreSafety, DiskOfAnUnreportedOwnerIsNeitherDeletedNorTaken) {
  SimDisk& disk = add_written_disk();
  detach_disk(add_written_disk("unused"));
  const std::vector<MetadataEntry> attached_backup = read_metadata(cluster);
  detach_disk(disk);
  const std::vector<MetadataEntry> detached_backup = read_metadata(cluster);
  ASSERT_TRUE(cluster.attach_disk(disk, 0) && disk.write_range(kRange));
  for (const bool restarts_servers : {false, true}) {
    for (const auto& entries : {attached_backup, detached_backup}) {
      backup = entries;
      cluster.get_host(0).crash();
      if (restarts_servers) {
        restart_servers();
      }
      restore_backup();
      ASSERT_THAT(request_attachment("host-1"), HasSubstr("after the restored backup"));
      ASSERT_EQ(cluster.call_api("DELETE", "/v1/disks/vm", {{"purge", true}}).status, 409);
      call_api("POST", "/v1/disks/unused/attach", {{"host", "host-1"}});
      call_api("POST", "/v1/disks/unused/detach");
      cluster.get_host(0).start();
      cluster.run_for(3s);
      ASSERT_TRUE(disk.read_range(kRange));
    }
  }
  cluster.get_host(0).crash();
  restore_backup();
  EXPECT_TRUE(cluster.attach_disk(disk, 1) && disk.read_range(kRange));
}

TEST_F(RestoreSafety, AttachedDiskTakesItsNameFromTheDeletedOne) {
  SimDisk& deleted = add_written_disk();
  detach_disk(deleted);
  backup = read_metadata(cluster);
  call_api("DELETE", "/v1/disks/vm");
  SimDisk& disk = add_written_disk();
  restore_backup();
  EXPECT_EQ(call_api("GET", "/v1/disks/vm")["id"], format_disk_id(disk.get_id()));
  call_api("GET", "/v1/disks/replaced-" + format_disk_id(deleted.get_id()));
  EXPECT_THAT(call_api("GET", "/v1/events").dump(), HasSubstr("a later disk has its name"));
  EXPECT_TRUE(disk.read_range(kRange));
}

TEST_F(RestoreSafety, OutdatedAttachmentDoesNotTakeTheNameOfALaterDisk) {
  add_written_disk().get_client().close();
  cluster.get_host(0).crash();
  call_api("POST", "/v1/disks/vm/detach", {{"force", true}});
  call_api("DELETE", "/v1/disks/vm");
  const DiskId id = cluster.add_disk({.name = "vm", .host = std::nullopt}).get_id();
  backup = read_metadata(cluster);
  restore_backup();
  cluster.get_host(0).start();
  cluster.run_for(5s);
  EXPECT_EQ(call_api("GET", "/v1/disks/vm")["id"], format_disk_id(id));
}

TEST_F(RestoreSafety, DeletedDiskIsNotAttachedInPlaceOfAnOrphan) {
  detach_disk(add_written_disk());
  backup = read_metadata(cluster);
  call_api("DELETE", "/v1/disks/vm");
  SimDisk& disk = add_written_disk();
  detach_disk(disk);
  cluster.run_for(2s);
  lose_metadata();
  restart_servers();
  restore_backup();
  ASSERT_THAT(request_attachment("host-0"), HasSubstr("orphan may have taken its name"));
  call_api("DELETE", "/v1/disks/vm");
  call_api("POST", "/v1/orphans/" + format_disk_id(disk.get_id()) + "/recover",
           {{"name", "vm"}, {"size_bytes", disk.get_size()}});
  EXPECT_THAT(request_attachment("host-0"), HasSubstr("nbd_uri"));
}

TEST_F(RestoreSafety, ForcedDetachmentFencesAnUnreportedOwner) {
  SimDisk& disk = add_written_disk();
  detach_disk(disk);
  backup = read_metadata(cluster);
  ASSERT_TRUE(cluster.attach_disk(disk, 0) && disk.write_range(kRange));
  for (const ManagerNode* manager : cluster.get_managers()) {
    cluster.get_network().block_both_ways({"host-0", manager->get_name()});
  }
  restore_backup();
  EXPECT_EQ(cluster.call_api("POST", "/v1/disks/vm/detach").status, 409);
  EXPECT_EQ(call_api("POST", "/v1/disks/vm/detach", {{"force", true}})["fenced_hosts"],
            Json::array({"host-0"}));
  cluster.run_for(3s);
  disk.start_workload({.write_share = 1});
  EXPECT_EQ(measure_rate(cluster, disk, 3s), 0);
}

TEST_F(RestoreSafety, MigrationContinuesWhateverTheOrderOfTheReports) {
  SimDisk& disk = add_written_disk();
  backup = read_metadata(cluster);
  DiskClient destination(cluster.get_client_environment(), disk.get_history(),
                         start_migration(cluster, "vm", 1), 0);
  for (const size_t late_host : {0, 1, 0, 1}) {
    // A read of the destination moves the ownership, and leaves the VM on the standby host.
    ASSERT_TRUE(late_host == 0 || destination.execute_request(check::RequestType::kRead, kRange));
    cluster.get_host(late_host).set_paused(true);
    restore_backup();
    cluster.get_host(late_host).set_paused(false);
    cluster.run_for(5s);
    ASSERT_TRUE(disk.write_range(kRange));
  }
  EXPECT_TRUE(destination.execute_request(check::RequestType::kWrite, kRange));
}

TEST_F(RestoreSafety, MigrationContinuesIfTheStandbyHostHasLostItsStateFile) {
  SimDisk& disk = add_written_disk();
  DiskClient destination(cluster.get_client_environment(), disk.get_history(),
                         start_migration(cluster, "vm", 1), 0);
  cluster.run_for(2s);
  backup = read_metadata(cluster);
  HostNode& standby = cluster.get_host(1);
  standby.crash();
  standby.state_file.contents.clear();
  restore_backup();
  standby.start();
  cluster.run_for(5s);
  ASSERT_TRUE(disk.write_range(kRange));
  expect_unless_open_bug("RESTORE-22",
                         destination.execute_request(check::RequestType::kWrite, kRange),
                         testing::IsTrue());
}

// The backup and both inventories equal those of the previous test.
TEST_F(RestoreSafety, FencedStandbyHostWithoutAStateFileGetsNoExport) {
  SimDisk& disk = add_written_disk();
  DiskClient destination(cluster.get_client_environment(), disk.get_history(),
                         start_migration(cluster, "vm", 1), 0);
  cluster.run_for(2s);
  backup = read_metadata(cluster);
  HostNode& standby = cluster.get_host(1);
  standby.crash();
  standby.state_file.contents.clear();
  cluster.get_host(0).crash();
  call_api("POST", "/v1/disks/vm/detach", {{"host", "host-1"}, {"force", true}});
  restore_backup();
  cluster.get_host(0).start();
  standby.start();
  cluster.run_for(5s);
  EXPECT_FALSE(destination.execute_request(check::RequestType::kWrite, kRange));
  EXPECT_TRUE(disk.write_range(kRange));
}

/// The owner reports only after an operator's command. The parameter tells whether a resize or
/// a new policy has changed its attachment since the backup.
class LateInventory : public RestoreSafety, public testing::WithParamInterface<bool> {
 protected:
  void restore_without_hosts(std::initializer_list<size_t> hosts) {
    cluster.run_for(2s);
    backup = read_metadata(cluster);
    if (GetParam()) {
      call_api("POST", "/v1/disks/vm/resize", {{"size_bytes", 64 * kMiB}});
    } else {
      call_api("PUT", "/v1/disks/vm/policy", {{"weight", 200}});
    }
    cluster.run_for(2s);
    for (const size_t host : hosts) {
      cluster.get_host(host).crash();
    }
    restore_backup();
  }

  void start_owner() {
    cluster.get_host(0).start();
    cluster.run_for(5s);
  }

  SimDisk& disk = add_written_disk();
};

TEST_P(LateInventory, KeepsALaterMigration) {
  restore_without_hosts({0});
  DiskClient destination(cluster.get_client_environment(), disk.get_history(),
                         start_migration(cluster, "vm", 1), 0);
  start_owner();
  EXPECT_TRUE(destination.execute_request(check::RequestType::kWrite, kRange));
}

TEST_P(LateInventory, DoesNotReviveAFencedDestination) {
  DiskClient destination(cluster.get_client_environment(), disk.get_history(),
                         start_migration(cluster, "vm", 1), 0);
  restore_without_hosts({0, 1});
  call_api("POST", "/v1/disks/vm/detach", {{"host", "host-1"}, {"force", true}});
  start_owner();
  cluster.get_host(1).start();
  EXPECT_FALSE(destination.execute_request(check::RequestType::kWrite, kRange));
  EXPECT_TRUE(disk.write_range(kRange));
}

INSTANTIATE_TEST_SUITE_P(, LateInventory, testing::Bool());

/// The parameter is the index of the host that reports first.
class LateMigrationReport : public RestoreSafety, public testing::WithParamInterface<size_t> {
 protected:
  void add_destination() {
    destination.emplace(cluster.get_client_environment(), disk.get_history(),
                        start_migration(cluster, "vm", 1), 0);
    cluster.run_for(2s);
  }

  void read_on_destination() {
    ASSERT_TRUE(destination->execute_request(check::RequestType::kRead, kRange));
  }

  void detach_before_reports(const std::string& host) {
    cluster.run_for(2s);
    cluster.get_host(0).crash();
    cluster.get_host(1).crash();
    restore_backup();
    call_api("POST", "/v1/disks/vm/detach", {{"host", host}, {"force", true}});
    for (const size_t index : {GetParam(), 1 - GetParam()}) {
      cluster.get_host(index).start();
      cluster.run_for(3s);
    }
  }

  void expect_only_source_writes() {
    EXPECT_FALSE(destination->execute_request(check::RequestType::kWrite, kRange));
    EXPECT_TRUE(disk.write_range(kRange));
  }

  SimDisk& disk = add_written_disk();
  std::optional<DiskClient> destination;
};

INSTANTIATE_TEST_SUITE_P(, LateMigrationReport, testing::Values(0, 1));

TEST_P(LateMigrationReport, LaterEpochDoesNotReviveTheDestination) {
  add_destination();
  backup = read_metadata(cluster);
  read_on_destination();
  ASSERT_TRUE(disk.read_range(kRange));
  detach_before_reports("host-1");
  expect_only_source_writes();
  EXPECT_EQ(call_api("GET", "/v1/disks/vm")["fenced_hosts"], Json::array({"host-1"}));
}

TEST_P(LateMigrationReport, SecondMigrationDoesNotReviveTheDestination) {
  start_migration(cluster, "vm", 1);
  backup = read_metadata(cluster);
  call_api("POST", "/v1/disks/vm/detach", {{"host", "host-1"}});
  add_destination();
  detach_before_reports("host-1");
  expect_only_source_writes();
}

TEST_P(LateMigrationReport, MigrationThatTheBackupLacksDoesNotReviveTheSource) {
  backup = read_metadata(cluster);
  add_destination();
  read_on_destination();
  detach_before_reports("host-0");
  EXPECT_FALSE(cluster.get_host(0).get_role().is_exporting("vm"));
  EXPECT_TRUE(destination->execute_request(check::RequestType::kWrite, kRange));
}

TEST_P(LateMigrationReport, OwnerWithoutASessionDoesNotReviveTheDestination) {
  add_destination();
  backup = read_metadata(cluster);
  for (const ServerNode* server : cluster.get_servers()) {
    cluster.get_network().block_both_ways({"host-1", server->get_name()});
  }
  for (const auto* coordinator : cluster.get_coordinators()) {
    cluster.get_network().block_both_ways({"host-1", coordinator->get_name()});
  }
  ASSERT_FALSE(destination->execute_request(check::RequestType::kRead, kRange));
  ASSERT_EQ(call_api("GET", "/v1/disks/vm")["host"], "host-1");
  detach_before_reports("host-1");
  EXPECT_FALSE(cluster.get_host(1).get_role().is_exporting("vm"));
  EXPECT_TRUE(disk.write_range(kRange));
}

TEST_F(RestoreSafety, FirstMigrationOfALimitedDiskDoesNotWait) {
  SimDisk& disk = cluster.add_disk({.name = "vm", .limit = 500});
  ASSERT_TRUE(disk.write_range(kRange));
  backup = read_metadata(cluster);
  restore_backup();
  DiskClient destination(cluster.get_client_environment(), disk.get_history(),
                         start_migration(cluster, "vm", 1), 0);
  const double start = cluster.get_seconds();
  ASSERT_TRUE(destination.execute_request(check::RequestType::kWrite, {0, kSectorBytes}));
  EXPECT_LT(cluster.get_seconds() - start, 1);
}

TEST_F(RestoreSafety, DeletedDiskIsRefusedFromTheFirstMomentOfTheNewLeader) {
  SimDisk& disk = add_written_disk();
  backup = read_metadata(cluster);
  detach_disk(disk);
  call_api("DELETE", "/v1/disks/vm");
  cluster.run_for(2s);
  lose_metadata();
  ASSERT_TRUE(restore_metadata(cluster, backup, cluster.get_map()));
  cluster.get_manager(0).start();
  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.call_api("GET", "/v1/status").status == 200; }));
  EXPECT_THAT(request_attachment("host-0"), HasSubstr("deleted after the restored backup"));
}

TEST_F(RestoreSafety, NameThatWasReleasedAfterTheBackupNeedsForce) {
  SimDisk& disk = add_written_disk();
  detach_disk(disk);
  backup = read_metadata(cluster);
  call_api("DELETE", "/v1/disks/vm");
  call_api("POST", "/v1/deleted-disks/vm/recover", {{"name", "copy"}});
  call_api("POST", "/v1/disks/copy/attach", {{"host", "host-0"}});
  call_api("POST", "/v1/disks/copy/detach");
  cluster.run_for(2s);
  restore_backup();
  EXPECT_THAT(request_attachment("host-0"), HasSubstr("deleted after the restored backup"));
}

TEST_F(RestoreSafety, DeletionBeforeTheBackupIsForgotten) {
  detach_disk(add_written_disk());
  call_api("DELETE", "/v1/disks/vm");
  call_api("POST", "/v1/deleted-disks/vm/recover");
  backup = read_metadata(cluster);
  detach_disk(add_written_disk("orphan"));
  cluster.run_for(2s);
  restore_backup();
  EXPECT_THAT(request_attachment("host-0"), HasSubstr("nbd_uri"));
}

TEST_F(RestoreSafety, RecoveredOrphanKeepsCountingItsDeletions) {
  SimDisk& disk = add_written_disk();
  detach_disk(disk);
  call_api("DELETE", "/v1/disks/vm");
  cluster.run_for(2s);
  restore_backup();
  recover_orphan(disk, "vm");
  backup = read_metadata(cluster);
  restore_backup();
  EXPECT_THAT(request_attachment("host-0"), HasSubstr("nbd_uri"));
}

TEST_F(RestoreSafety, RecoveredOrphanKeepsItsUnreportedOwner) {
  SimDisk& disk = add_written_disk();
  for (const ManagerNode* manager : cluster.get_managers()) {
    cluster.get_network().block_both_ways({"host-0", manager->get_name()});
  }
  restore_backup();
  recover_orphan(disk, "vm");
  ASSERT_THAT(request_attachment("host-1"), HasSubstr("after the restored backup"));
  ASSERT_EQ(cluster.call_api("DELETE", "/v1/disks/vm", {{"purge", true}}).status, 409);
  EXPECT_TRUE(disk.read_range(kRange));
  EXPECT_EQ(call_api("POST", "/v1/disks/vm/detach", {{"force", true}})["fenced_hosts"],
            Json::array({"host-0"}));
  cluster.run_for(3s);
  disk.start_workload({.write_share = 1});
  EXPECT_EQ(measure_rate(cluster, disk, 3s), 0);
}

TEST_F(RestoreSafety, DeletionOfARecoveredOrphanNeedsForce) {
  SimDisk& disk = add_written_disk();
  disk.get_client().close();
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  disk.get_client().close();
  cluster.run_for(2s);
  cluster.get_host(1).crash();
  restore_backup();
  recover_orphan(disk, "vm");
  backup = read_metadata(cluster);
  cluster.get_host(1).state_file.contents.clear();
  cluster.get_host(1).start();
  // The deletion is refused until the last owner has reported.
  cluster.run_for(3s);
  call_api("DELETE", "/v1/disks/vm");
  cluster.run_for(2s);
  restore_backup();
  EXPECT_THAT(request_attachment("host-0"), HasSubstr("deleted after the restored backup"));

  call_api("POST", "/v1/disks/vm/attach", {{"host", "host-0"}, {"force", true}});
  backup = read_metadata(cluster);
  restore_backup();
  EXPECT_THAT(request_attachment("host-0"), HasSubstr("nbd_uri"));
}

TEST_F(RestoreSafety, FencedHostDoesNotRenameARecoveredOrphan) {
  SimDisk& disk = add_written_disk();
  disk.get_client().close();
  cluster.get_host(0).crash();
  call_api("POST", "/v1/disks/vm/detach", {{"force", true}});
  cluster.run_for(2s);
  restore_backup();
  recover_orphan(disk, "chosen");
  cluster.get_host(0).start();
  cluster.run_for(5s);
  EXPECT_EQ(call_api("GET", "/v1/disks/chosen").value("host", Json()), Json());
}

TEST_F(RestoreSafety, PurgeOfAnUnusedDiskIsRecovered) {
  call_api("POST", "/v1/disks", {{"name", "vm"}, {"size_bytes", kMiB}});
  backup = read_metadata(cluster);
  call_api("DELETE", "/v1/disks/vm", {{"purge", true}});
  cluster.run_for(2s);
  restore_backup();
  EXPECT_THAT(request_attachment("host-0"), HasSubstr("does not exist"));
}

TEST_F(RestoreAfterPurge, DiskThatWasPurgedWhileAServerWasDownIsNoOrphan) {
  detach_disk(add_written_disk());
  cluster.get_server(0).crash();
  call_api("DELETE", "/v1/disks/vm", {{"purge", true}});
  cluster.run_for(2s);
  lose_metadata();
  cluster.get_server(0).start();
  restore_backup();
  EXPECT_THAT(call_api("GET", "/v1/orphans")["items"], IsEmpty());
}

TEST_F(RestoreAfterPurge, ReturningHostDoesNotReviveAPurgedDisk) {
  add_written_disk();
  cluster.get_host(0).crash();
  call_api("POST", "/v1/disks/vm/detach", {{"force", true}});
  call_api("DELETE", "/v1/disks/vm", {{"purge", true}});
  cluster.run_for(2s);
  restore_backup();
  cluster.get_host(0).start();
  cluster.run_for(5s);
  EXPECT_THAT(call_api("GET", "/v1/disks")["items"], IsEmpty());
}

TEST_F(RestoreSafety, OrphanStaysListedAfterEveryDeviceIsReplaced) {
  detach_disk(add_written_disk());
  restore_backup();
  const Json orphans = call_api("GET", "/v1/orphans")["items"];
  ASSERT_EQ(orphans.size(), 1);
  for (ServerNode* server : cluster.get_servers()) {
    server->crash(CrashKind::kPowerLoss);
    server->device.wipe();
    server->start();
    cluster.run_for(20s);
    ASSERT_EQ(call_api("GET", "/v1/status")["ready"], true);
    EXPECT_EQ(call_api("GET", "/v1/status")["orphan_count"], 1);
  }
}

TEST_F(RestoreAfterPurge, PurgeSurvivesARestartOfEveryServer) {
  detach_disk(add_written_disk());
  backup = read_metadata(cluster);
  cluster.get_server(3).crash();
  call_api("DELETE", "/v1/disks/vm", {{"purge", true}});
  cluster.run_for(2s);
  lose_metadata();
  restart_servers();
  restore_backup();
  cluster.run_for(10s);
  EXPECT_EQ(call_api("GET", "/v1/disks")["items"], Json::array());
  EXPECT_EQ(get_stored_bytes(), 0);
}

TEST_F(RestoreSafety, ForcedDetachmentSurvivesARestartOfEveryNode) {
  add_written_disk().get_client().close();
  backup = read_metadata(cluster);
  call_api("POST", "/v1/disks/vm/detach", {{"force", true}});
  cluster.run_for(2s);
  lose_metadata();
  restart_servers();
  cluster.get_host(0).restart();
  restore_backup();
  EXPECT_EQ(call_api("GET", "/v1/disks/vm")["host"], Json());
  EXPECT_FALSE(cluster.get_host(0).get_role().is_exporting("vm"));
}

TEST_F(RestoreSafety, TwoLostServersMayHaveHeldBothCopies) {
  pb::ClusterMap map = cluster.get_map();
  EXPECT_TRUE(check_lost_servers(map, {"server-0"}));
  EXPECT_FALSE(check_lost_servers(map, {"server-0", "server-1"}));
  EXPECT_FALSE(check_lost_servers(map, {"server-0", "added-later"}));
  map.mutable_servers(1)->set_mode(pb::ServerEntry::REMOVED);
  EXPECT_TRUE(check_lost_servers(map, {"server-0", "server-1"}));
}

TEST_F(RestoreSafety, PausedLeaderDoesNotWriteAtTheSameRevisionOfANewEtcd) {
  SimMetadata& metadata = cluster.get_metadata();
  const auto get_leader_entry = [&] { return *metadata.find_entry(std::string(kLeaderKey)); };
  cluster.run_for(60s);
  ManagerNode& paused = *cluster.find_leader();
  ManagerNode& other = cluster.get_manager(&paused == &cluster.get_manager(0) ? 1 : 0);
  other.crash();
  paused.set_paused(true);
  cluster.run_for(1s);
  const int64_t revision = get_leader_entry().revision;
  erase_metadata(cluster);
  metadata.set_revision(1);
  ASSERT_TRUE(restore_metadata(cluster, backup, cluster.get_map()));
  metadata.set_revision(revision - 1);
  const MetadataEntry restored = get_leader_entry();
  ASSERT_EQ(metadata.commit_now({.mutations = {{restored.key, restored.value}}}), revision);

  paused.set_paused(false);
  cluster.run_for(5s);
  pb::LeaderRecord leader;
  ASSERT_TRUE(leader.ParseFromString(get_leader_entry().value));
  EXPECT_NE(leader.restore_epoch(), 0U);
  EXPECT_GT(leader.epoch(), leader.restore_epoch());
}

TEST_F(RestoreSafety, ExportOfAnAggregatedDiskContinues) {
  call_api("POST", "/v1/policies", {{"name", "tenant"}, {"type", "aggregated"}, {"limit", 1000}});
  SimDisk& disk = cluster.add_disk({.name = "vm", .host = std::nullopt, .policy = "tenant"});
  cluster.run_for(1s);
  backup = read_metadata(cluster);
  ASSERT_TRUE(cluster.attach_disk(disk, 0));
  restore_backup();
  EXPECT_TRUE(disk.write_range(kRange));
}

TEST_F(RestoreSafety, RecoveredDiskRejoinsItsAggregatedPolicy) {
  const std::map<std::string, uint64_t> reservations = {{"limited", 0}, {"reserved", 100}};
  for (const auto& [name, reservation] : reservations) {
    call_api(
        "POST", "/v1/policies",
        {{"name", name}, {"type", "aggregated"}, {"limit", 1000}, {"reservation", reservation}});
  }
  backup = read_metadata(cluster);
  for (const auto& [name, reservation] : reservations) {
    cluster.add_disk({.name = name, .policy = name});
  }
  restore_backup();
  std::vector<Json> policies;
  for (const auto& disk : cluster.get_disks()) {
    policies.push_back(call_api("GET", "/v1/disks/" + disk->get_name())["policy"]);
    EXPECT_EQ(call_api("GET", "/v1/policies/" + disk->get_name())["policy_state"], "enforced");
    EXPECT_TRUE(disk->write_range(kRange));
  }
  EXPECT_THAT(policies, testing::ElementsAre("limited", "reserved"));
}

TEST_F(RestoreSafety, EventReportsAShareWhosePolicyIsNotInTheBackup) {
  call_api("POST", "/v1/policies", {{"name", "tenant"}, {"type", "aggregated"}, {"limit", 1000}});
  cluster.add_disk({.name = "vm", .policy = "tenant"});
  restore_backup();
  EXPECT_THAT(call_api("GET", "/v1/events").dump(), HasSubstr("flowdisk disk set-policy"));
}

TEST_F(RestoreSafety, ExportsContinueWhateverTheOrderOfTheReports) {
  SimDisk& moved = add_written_disk("moved");
  SimDisk& reattached = add_written_disk("reattached");
  backup = read_metadata(cluster);
  detach_disk(moved);
  detach_disk(reattached);
  ASSERT_TRUE(cluster.attach_disk(moved, 1) && cluster.attach_disk(reattached, 0));
  cluster.get_host(0).restart();
  // Commits outlast the time between the reports of the servers and the hosts.
  cluster.get_metadata().get_options().latency = {20ms, 150ms};
  for (int count = 0; count < 30; ++count) {
    restore_backup();
    ASSERT_TRUE(moved.read_range({0, kSectorBytes})) << count;
    ASSERT_TRUE(reattached.read_range({0, kSectorBytes})) << count;
  }
}

TEST_F(RestoreSafety, EachRestoreContinuesAboveTheEarlierOnes) {
  SimDisk& disk = add_written_disk();
  detach_disk(disk);
  detach_disk(add_written_disk("unused"));
  const std::vector<MetadataEntry> first_backup = backup = read_metadata(cluster);
  restore_backup();
  backup = read_metadata(cluster);
  restore_backup();
  ASSERT_TRUE(cluster.attach_disk(disk, 1) && disk.write_range(kRange));
  detach_disk(disk);
  cluster.run_for(2s);

  backup = first_backup;
  restore_backup();
  // The servers skip the revocations of a lower leader epoch.
  call_api("DELETE", "/v1/disks/unused", {{"purge", true}});
  cluster.run_for(2s);
  EXPECT_EQ(get_stored_bytes(), 2 * kRange.length);
  EXPECT_TRUE(cluster.attach_disk(disk, 0) && disk.read_range(kRange));
}

}  // namespace
}  // namespace flowdisk::sim
