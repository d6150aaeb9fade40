// A client that reconnects for ever reaches its own export again, and never another one.
#include "sim/cluster/metadata_backup.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;
using testing::IsEmpty;

class ExportIdentity : public testing::Test {
 protected:
  ExportIdentity() { EXPECT_TRUE(write_sector(first_client)); }

  void TearDown() override { EXPECT_THAT(cluster.list_safety_violations(), IsEmpty()); }

  static bool write_sector(DiskClient& client) {
    return client.execute_request(RequestType::kWrite, {0, kSectorBytes}, 8s);
  }

  void detach_disk(nlohmann::json body = {}) {
    body["force"] = true;
    call_api_checked(cluster, "POST", "/v1/disks/vm/detach", body);
  }

  void restart_without_state(size_t host) {
    cluster.get_host(host).crash();
    cluster.get_host(host).state_file.contents.clear();
    cluster.get_host(host).start();
  }

  void expect_no_export(DiskClient& client) {
    client.mark_deposed();
    EXPECT_FALSE(write_sector(client));
    EXPECT_FALSE(client.is_connected());
  }

  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.name = "vm"});
  DiskClient& first_client = disk.get_client();
};

TEST_F(ExportIdentity, DeposedClientDoesNotReachTheDiskAfterItsReturn) {
  ASSERT_TRUE(cluster.attach_disk(disk, 1) && cluster.attach_disk(disk, 0));
  expect_no_export(first_client);
  EXPECT_TRUE(write_sector(disk.get_client()));
}

TEST_F(ExportIdentity, DeposedClientDoesNotReachAStandbyExport) {
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  start_migration(cluster, "vm", 0);
  expect_no_export(first_client);
}

TEST_F(ExportIdentity, ExportFromAnOldStateFileDoesNotBecomeAStandbyExport) {
  HostNode& host = cluster.get_host(0);
  const std::string old_contents = host.state_file.contents;
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  start_migration(cluster, "vm", 0);
  host.crash();
  host.state_file.contents = old_contents;
  host.start();
  cluster.run_for(3s);
  expect_no_export(first_client);
}

TEST_F(ExportIdentity, ClientOfADeletedDiskDoesNotReachANewDiskWithItsName) {
  detach_disk();
  call_api_checked(cluster, "DELETE", "/v1/disks/vm");
  cluster.add_disk({.name = "vm"});
  expect_no_export(first_client);
}

TEST_F(ExportIdentity, DestinationOfAnAbortedMigrationDoesNotReachTheNextOne) {
  DiskClient& destination = disk.connect_client("host-1", start_migration(cluster, "vm", 1));
  detach_disk({{"host", "host-1"}});
  start_migration(cluster, "vm", 1);
  expect_no_export(destination);
}

TEST_F(ExportIdentity, SocketsOfAMigrationSurviveTransfersAndLostStateFiles) {
  DiskClient destination(cluster.get_client_environment(), disk.get_history(),
                         start_migration(cluster, "vm", 1), 0);
  for (const size_t host : {0, 1}) {
    EXPECT_TRUE(destination.execute_request(check::RequestType::kRead, {0, kSectorBytes}));
    EXPECT_TRUE(write_sector(first_client));
    restart_without_state(host);
    cluster.get_manager(0).restart();
    cluster.run_for(8s);
  }
  first_client.close();
  detach_disk({{"host", "host-0"}});
  restart_without_state(1);
  EXPECT_TRUE(write_sector(destination));
}

TEST_F(ExportIdentity, RestoreKeepsTheLaterSocketAndNeverReturnsToTheBackups) {
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  ASSERT_TRUE(cluster.attach_disk(disk, 1) && cluster.attach_disk(disk, 0));
  const pb::ClusterMap map = cluster.get_map();
  crash_managers(cluster);
  erase_metadata(cluster);
  ASSERT_TRUE(restore_metadata(cluster, backup, map));
  cluster.get_manager(0).start();
  cluster.run_for(10s);
  EXPECT_TRUE(write_sector(disk.get_client()));
  restart_without_state(0);
  EXPECT_TRUE(write_sector(disk.get_client()));
  expect_no_export(first_client);
}

TEST_F(ExportIdentity, ForcedAttachmentToTheStandbyHostKeepsItsSocket) {
  const std::string socket_path = start_migration(cluster, "vm", 1);
  cluster.get_host(0).crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  EXPECT_EQ(disk.get_client().get_socket_path(), socket_path);
}

}  // namespace
}  // namespace flowdisk::sim
