// What a metadata restore does not know: later writes, later disks and lost host state files.
#include <gmock/gmock.h>

#include "sim/cluster/metadata_backup.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;
using testing::IsEmpty;

class RestoredPool : public testing::Test {
 protected:
  Json call_api(const std::string& method, const std::string& target, const Json& body = {}) {
    return call_api_checked(cluster, method, target, body);
  }

  void expect_refusal(const std::string& target, const Json& body, const std::string& text) {
    EXPECT_THAT(cluster.call_api("POST", target, body).body.dump(), HasSubstr(text));
  }

  void restore_backup() {
    erase_metadata(cluster);
    ASSERT_TRUE(restore_metadata(cluster, backup, cluster.get_map()));
    cluster.run_for(5s);
  }

  void erase_host_state(size_t index) {
    HostNode& host = cluster.get_host(index);
    host.crash();
    host.state_file.contents.clear();
    host.start();
  }

  /// Writes `range` of a disk that the backup lacks.
  SimDisk& add_written_disk(const std::string& name, ByteRange range) {
    SimDisk& disk = cluster.add_disk({.name = name, .size_bytes = 16 * kMiB});
    EXPECT_TRUE(disk.write_range(range));
    return disk;
  }

  void detach_disk(SimDisk& disk) {
    disk.get_client().close();
    call_api("POST", "/v1/disks/" + disk.get_name() + "/detach");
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

  static std::string format_id(const SimDisk& disk) {
    return fmt::format("{:016x}", disk.get_id());
  }
  static std::string get_path(const SimDisk& disk) { return "/v1/orphans/" + format_id(disk); }

  SimCluster cluster;
  std::vector<MetadataEntry> backup = read_metadata(cluster);
};

TEST_F(RestoredPool, KeepsAnAttachmentWhenTheHostLosesItsStateAfterTheRestore) {
  SimDisk& disk = add_written_disk("vm", {0, 64 * kKiB});
  const std::string empty_state = cluster.get_host(1).state_file.contents;
  SimDisk& other = cluster.add_disk({.name = "other", .host = 1});
  backup = read_metadata(cluster);
  restore_backup();
  erase_host_state(0);
  cluster.get_host(1).crash();
  cluster.get_host(1).state_file.contents = empty_state;
  cluster.get_host(1).start();
  EXPECT_TRUE(disk.read_range({0, 64 * kKiB}));
  EXPECT_TRUE(other.write_range({0, 64 * kKiB}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(RestoredPool, KeepsAnAttachmentWhenTheHostLosesItsStateBeforeTheRestore) {
  SimDisk& disk = add_written_disk("vm", {0, 64 * kKiB});
  backup = read_metadata(cluster);
  erase_metadata(cluster);
  crash_managers(cluster);
  erase_host_state(0);
  cluster.run_for(3s);
  cluster.get_host(0).restart();
  cluster.get_manager(0).start();
  restore_backup();
  EXPECT_TRUE(disk.read_range({0, 64 * kKiB}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(RestoredPool, KeepsAnAttachmentThatTheHostsStateFileIsTooOldToHave) {
  HostNode& host = cluster.get_host(0);
  detach_disk(add_written_disk("earlier", {0, 64 * kKiB}));
  const std::string old_state = host.state_file.contents;
  SimDisk& disk = add_written_disk("vm", {0, 64 * kKiB});
  backup = read_metadata(cluster);
  erase_metadata(cluster);
  host.crash();
  host.state_file.contents = old_state;
  restore_backup();
  host.start();
  EXPECT_TRUE(disk.read_range({0, 64 * kKiB}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(RestoredPool, GivesADiskToItsLatestOwnerWhateverTheOrderOfTheHosts) {
  SimDisk& disk = add_written_disk("vm", {0, 64 * kKiB});
  backup = read_metadata(cluster);
  ASSERT_TRUE(cluster.attach_disk(disk, 1) && disk.write_range({0, 64 * kKiB}));
  cluster.get_host(1).crash();
  restore_backup();
  EXPECT_EQ(call_api("GET", "/v1/disks/vm")["host"], Json());
  cluster.get_host(1).start();
  cluster.run_for(3s);
  EXPECT_EQ(call_api("GET", "/v1/disks/vm")["host"], "host-1");
  EXPECT_TRUE(disk.read_range({0, 64 * kKiB}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(RestoredPool, DoesNotResumeAMigrationThatEndedAfterTheBackup) {
  cluster.add_disk({.name = "vm"});
  call_api("POST", "/v1/disks/vm/attach", {{"host", "host-1"}, {"migrate", true}});
  backup = read_metadata(cluster);
  call_api("POST", "/v1/disks/vm/detach", {{"host", "host-1"}});
  cluster.run_for(1s);
  restore_backup();
  const Json disk = call_api("GET", "/v1/disks/vm");
  EXPECT_EQ(disk["host"], "host-0");
  EXPECT_EQ(disk["standby_host"], Json());
}

TEST_F(RestoredPool, DeletesNoOrphanWhileItsHostsInventoryWaitsForEtcd) {
  SimDisk& disk = add_written_disk("vm", {0, 64 * kKiB});
  cluster.get_host(0).crash();
  restore_backup();
  // The deletion is queued behind another change, and ahead of the inventory.
  cluster.get_metadata().set_available(false);
  cluster.call_api("POST", "/v1/disks", {{"name", "other"}, {"size_bytes", kMiB}}, 1ms);
  cluster.call_api("POST", get_path(disk) + "/delete", Json::object(), 1ms);
  cluster.get_host(0).start();
  cluster.run_for(200ms);
  cluster.get_metadata().set_available(true);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.call_api("GET", "/v1/disks/other").status, 200);
  EXPECT_EQ(get_stored_bytes(), 2 * 64 * kKiB);
  EXPECT_TRUE(disk.read_range({0, 64 * kKiB}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(RestoredPool, FreesADiskThatWasFirstWrittenAfterTheBackup) {
  SimDisk& disk = cluster.add_disk({.name = "spare", .host = std::nullopt});
  backup = read_metadata(cluster);
  ASSERT_TRUE(cluster.attach_disk(disk, 0) && disk.write_range({0, kMiB}));
  detach_disk(disk);
  restore_backup();
  EXPECT_EQ(get_stored_bytes(), 2 * kMiB);
  call_api("DELETE", "/v1/disks/spare", {{"purge", true}});
  EXPECT_EQ(call_api("GET", "/v1/orphans")["items"], Json::array());
  cluster.run_for(2s);
  EXPECT_EQ(get_stored_bytes(), 0);
}

TEST_F(RestoredPool, NeverPurgesADiskThatWasRecoveredAfterTheBackup) {
  detach_disk(add_written_disk("vm", {0, kMiB}));
  call_api("DELETE", "/v1/disks/vm");
  backup = read_metadata(cluster);
  call_api("POST", "/v1/deleted-disks/vm/recover");
  restore_backup();
  EXPECT_EQ(call_api("GET", "/v1/deleted-disks")["items"], Json::array());
  EXPECT_EQ(call_api("GET", "/v1/orphans")["items"].size(), 1U);
}

TEST_F(RestoredPool, DoesNotTakeADeletedDiskForAnOrphan) {
  detach_disk(add_written_disk("vm", {0, kMiB}));
  backup = read_metadata(cluster);
  restore_backup();
  call_api("DELETE", "/v1/disks/vm");
  cluster.get_manager(0).restart();
  cluster.run_for(8s);
  EXPECT_EQ(call_api("GET", "/v1/orphans")["items"], Json::array());
  EXPECT_EQ(get_stored_bytes(), 2 * kMiB);
}

TEST_F(RestoredPool, RepeatsADeletionThatFollowedTheBackup) {
  SimDisk& disk = add_written_disk("vm", {0, kMiB});
  backup = read_metadata(cluster);
  cluster.get_server(0).crash();
  detach_disk(disk);
  call_api("DELETE", "/v1/disks/vm", {{"purge", true}});
  cluster.run_for(2s);
  restore_backup();
  cluster.get_server(0).start();
  cluster.run_for(5s);
  EXPECT_EQ(call_api("GET", "/v1/disks")["items"], Json::array());
  EXPECT_EQ(get_stored_bytes(), 0);
}

TEST_F(RestoredPool, ListsRecoversAndDeletesOrphans) {
  const ByteRange range{5 * kMiB + kSectorBytes, 3 * kMiB};
  SimDisk& kept = add_written_disk("kept", range);
  SimDisk& dropped = add_written_disk("dropped", {0, kMiB});
  add_written_disk("attached", {0, kMiB});
  detach_disk(kept);
  detach_disk(dropped);
  restore_backup();
  EXPECT_THAT(
      call_api("GET", "/v1/orphans")["items"].get<std::vector<Json>>(),
      testing::UnorderedElementsAre(
          Json{
              {"id", format_id(kept)}, {"stored_bytes", 6 * kMiB}, {"min_size_bytes", range.end()}},
          Json{{"id", format_id(dropped)}, {"stored_bytes", 2 * kMiB}, {"min_size_bytes", kMiB}}));
  EXPECT_THAT(call_api("GET", "/v1/status")["problems"].dump(), HasSubstr("orphan list"));

  const std::string recovery = get_path(kept) + "/recover";
  expect_refusal(recovery, {{"name", "kept"}, {"size_bytes", 8 * kMiB}}, "is below the end");
  expect_refusal(recovery, {{"name", "attached"}, {"size_bytes", 16 * kMiB}}, "already exists");
  call_api("POST", recovery, {{"name", "kept"}, {"size_bytes", 16 * kMiB}});
  expect_refusal(get_path(kept) + "/delete", {}, "does not exist");
  ASSERT_TRUE(cluster.attach_disk(kept, 1));
  EXPECT_TRUE(kept.read_range({4 * kMiB, 5 * kMiB}) && kept.write_range(range));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());

  call_api("POST", get_path(dropped) + "/delete");
  cluster.run_for(2s);
  EXPECT_EQ(get_stored_bytes(), 8 * kMiB);
  EXPECT_EQ(call_api("GET", "/v1/status")["problems"], Json::array());
}

TEST_F(RestoredPool, ScansAnOrphanOfManyExtentsBetweenOtherDisks) {
  std::vector<SimDisk*> disks;
  for (int index = 0; index < 6; ++index) {
    disks.push_back(&cluster.add_disk({.size_bytes = 4 * kMiB}));
    disks.back()->start_workload({.queue_depth = 16,
                                  .write_share = 1,
                                  .sizes = {{kSectorBytes}},
                                  .alignment = kSectorBytes});
  }
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.stop_workloads());
  const uint64_t total_bytes = get_stored_bytes();
  for (SimDisk* disk : {disks[1], disks[2], disks[4]}) {
    detach_disk(*disk);
  }
  restore_backup();
  uint64_t orphan_bytes = 0;
  for (const Json orphans = call_api("GET", "/v1/orphans"); const Json& orphan : orphans["items"]) {
    orphan_bytes += orphan["stored_bytes"].get<uint64_t>();
    call_api("POST", "/v1/orphans/" + orphan["id"].get<std::string>() + "/delete");
  }
  cluster.run_for(2s);
  EXPECT_GT(orphan_bytes, 4 * 1024 * kSectorBytes);
  EXPECT_EQ(orphan_bytes, total_bytes - get_stored_bytes());
}

TEST_F(RestoredPool, ProtectsTheDiskOfADisconnectedHost) {
  SimDisk& kept = add_written_disk("kept", {0, kMiB});
  SimDisk& dropped = add_written_disk("dropped", {0, kMiB});
  cluster.get_host(0).crash();
  restore_backup();
  expect_refusal(get_path(kept) + "/delete", {}, "is not connected and may be using");
  expect_refusal(get_path(kept) + "/recover", {{"name", "copy"}, {"size_bytes", kGiB}},
                 "is not connected and may be using");
  call_api("POST", get_path(dropped) + "/delete", {{"force", true}});

  cluster.get_manager(0).restart();
  cluster.get_host(0).start();
  cluster.run_for(5s);
  EXPECT_TRUE(kept.read_range({0, kMiB}));
  const Json disks = call_api("GET", "/v1/disks")["items"];
  ASSERT_EQ(disks.size(), 1);
  EXPECT_EQ(disks[0]["name"], "kept");
  EXPECT_EQ(call_api("GET", "/v1/orphans")["items"], Json::array());
}

TEST_F(RestoredPool, ProtectsTheDiskOfADisconnectedHostThatTheManagerDoesNotKnow) {
  SimDisk& disk = add_written_disk("vm", {0, kMiB});
  cluster.get_network().block_both_ways({"host-0", "manager-0"});
  std::erase(cluster.get_manager(0).config.host_names, "host-0");
  cluster.get_manager(0).restart();
  restore_backup();
  expect_refusal(get_path(disk) + "/delete", {}, R"(host-0\" is not connected)");
  expect_refusal(get_path(disk) + "/recover", {{"name", "copy"}, {"size_bytes", kGiB}},
                 R"(host-0\" is not connected)");

  cluster.get_host(0).set_paused(true);
  for (ServerNode* server : cluster.get_servers()) {
    server->restart();
  }
  cluster.run_for(10s);
  expect_refusal(get_path(disk) + "/delete", {}, "no server knows whether");
  cluster.get_host(0).set_paused(false);
  EXPECT_TRUE(disk.read_range({0, kMiB}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(RestoredPool, ListsTheDiskOfAHostThatLostItsStateAsAnOrphan) {
  SimDisk& disk = add_written_disk("vm", {0, kMiB});
  cluster.get_network().block_both_ways({.source = "host-0", .destination = "manager-0"});
  restore_backup();
  ASSERT_TRUE(disk.write_range({kMiB, kMiB}));
  erase_host_state(0);
  cluster.get_network().heal_all();
  cluster.run_for(6s);
  EXPECT_EQ(call_api("GET", "/v1/orphans")["items"][0]["min_size_bytes"], 2 * kMiB);
}

}  // namespace
}  // namespace flowdisk::sim
