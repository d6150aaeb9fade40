// Deleted disks keep their data until they are purged, and every change of a disk leaves an event.
#include "manager/catalog/catalog_keys.h"
#include "manager/catalog/event_log.h"
#include "placement/striping.h"
#include "server/requests/extent_merge.h"
#include "simulation/host_support.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Deletion : public testing::Test {
 protected:
  Json call_api(const std::string& method, const std::string& target, const Json& body = {}) {
    return call_api_checked(cluster, method, target, body);
  }

  std::vector<std::string> list_values(const std::string& target, const char* key) {
    const Json page = call_api("GET", target);
    std::vector<std::string> values;
    for (const Json& item : page.at("items")) {
      values.push_back(item.value(key, ""));
    }
    return values;
  }

  /// Returns the disk after writing `byte_count` bytes to it and deleting it.
  SimDisk& add_deleted_disk(const DiskOptions& options, uint64_t byte_count = kMiB) {
    SimDisk& disk = cluster.add_disk(options);
    EXPECT_TRUE(disk.write_range({0, byte_count}));
    delete_disk(disk);
    return disk;
  }

  void delete_disk(SimDisk& disk) {
    disk.get_client().close();
    call_api("POST", "/v1/disks/" + disk.get_name() + "/detach");
    call_api("DELETE", "/v1/disks/" + disk.get_name());
  }

  uint64_t get_used_bytes() {
    cluster.run_for(3s);
    return call_api("GET", "/v1/status").at("used_bytes");
  }

  explicit Deletion(Duration retention = 40s, uint32_t servers_per_machine = 1,
                    uint32_t store_format = store::kSecondFormat)
      : cluster(select_store_format(store_format, {.servers_per_machine = servers_per_machine,
                                                   .manager_count = 2,
                                                   .device_bytes = 32 * kMiB,
                                                   .manager = {.deletion_retention = retention}})) {
  }

  SimCluster cluster;
};

class LongRetention : public Deletion {
 protected:
  explicit LongRetention(uint32_t servers_per_machine = 1,
                         uint32_t store_format = store::kSecondFormat)
      : Deletion(24h, servers_per_machine, store_format) {}

  void block_backfills() {
    for (ServerNode* server : cluster.get_servers()) {
      SingleGroupCluster::delay_messages(
          *server, [](const Message& message) { return message.peer.sync_reply().has_end(); });
    }
  }

  void unblock_backfills() {
    for (ServerNode* server : cluster.get_servers()) {
      server->frame_filter = nullptr;
    }
    cluster.get_network().reset_connections({});
    EXPECT_TRUE(cluster.wait_until_replicated());
    cluster.run_for(10s);
  }
};

TEST_F(Deletion, RecoveryRestoresTheDataAndPolicyUnderAnotherLeader) {
  SimDisk& disk = add_deleted_disk({.name = "vm", .reservation = 100, .limit = 900});
  EXPECT_EQ(call_api("GET", "/v1/status")["reserved_iops"], 0);
  cluster.find_leader()->crash();
  cluster.run_for(25s);
  const Json recovered = call_api("POST", "/v1/deleted-disks/vm/recover");
  EXPECT_EQ(recovered["limit"], 900);
  EXPECT_EQ(call_api("GET", "/v1/status")["reserved_iops"], 100);
  cluster.run_for(20s);
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  EXPECT_TRUE(disk.get_client().execute_request(check::RequestType::kRead, {0, kMiB}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

// The servers keep the highest one, and a metadata restore compares it with that of a migration.
TEST_F(Deletion, RecoveryKeepsTheMigrationEpoch) {
  const auto get_migration_epoch = [this] {
    pb::DiskRecord record;
    EXPECT_TRUE(record.ParseFromString(
        cluster.get_metadata().find_entry(make_key(kDiskPrefix, "vm")).value().value));
    return record.migration_epoch();
  };
  SimDisk& disk = cluster.add_disk({.name = "vm"});
  call_api("POST", "/v1/disks/vm/attach", {{"host", "host-1"}, {"migrate", true}});
  call_api("POST", "/v1/disks/vm/detach", {{"host", "host-1"}});
  const uint32_t epoch = get_migration_epoch();
  ASSERT_GT(epoch, 0);
  delete_disk(disk);
  call_api("POST", "/v1/deleted-disks/vm/recover");
  EXPECT_GE(get_migration_epoch(), epoch);
}

TEST_F(Deletion, DiskIsPurgedAtTheEndOfItsRetention) {
  add_deleted_disk({.name = "vm"});
  cluster.run_for(30s);
  EXPECT_GE(get_used_bytes(), 2 * kMiB);
  cluster.run_for(10s);
  EXPECT_LT(get_used_bytes(), kMiB / 8);
  EXPECT_EQ(cluster.call_api("POST", "/v1/deleted-disks/vm/recover").status, 404);
  EXPECT_THAT(list_values("/v1/events?type=disk_purged", "message"),
              ElementsAre(HasSubstr("purged disk vm, because its retention has ended")));
}

TEST_F(LongRetention, NearlyFullPoolPurgesOnlyTheOldestDisks) {
  cluster.run_for(2s);
  const uint64_t free_bytes = call_api("GET", "/v1/status").at("free_bytes");
  const uint64_t third_bytes = free_bytes / 2 / 3 / (64 * kKiB) * (64 * kKiB);
  for (const std::string name : {"first", "second"}) {
    add_deleted_disk({.name = name, .size_bytes = kGiB}, third_bytes);
  }
  cluster.run_for(10s);
  EXPECT_EQ(list_values("/v1/deleted-disks", "name").size(), 2U);
  SimDisk& disk = cluster.add_disk({.name = "new", .size_bytes = kGiB, .limit = 100});
  EXPECT_TRUE(disk.write_range({0, third_bytes + third_bytes / 4 / (64 * kKiB) * (64 * kKiB)}));
  cluster.run_for(20s);
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), ElementsAre("second"));
}

TEST_F(LongRetention, RestartWithoutOneLargeServerPurgesNothing) {
  for (const size_t index : {2, 3}) {
    ServerNode& server = cluster.get_server(index);
    server.crash();
    server.device.wipe();
    server.device.set_size(64 * kMiB);
    server.start();
    cluster.run_for(10s);
    ASSERT_TRUE(cluster.wait_until_replicated());
  }
  const uint64_t free_bytes = call_api("GET", "/v1/status").at("free_bytes");
  add_deleted_disk({.name = "old", .size_bytes = kGiB}, 4 * kMiB);
  SimDisk& disk = cluster.add_disk({.name = "new", .size_bytes = kGiB, .limit = 100});
  ASSERT_TRUE(disk.write_range({0, (free_bytes / 2 * 3 / 4 / kMiB - 4) * kMiB}));
  cluster.run_for(20s);
  ASSERT_THAT(list_values("/v1/deleted-disks", "name"), ElementsAre("old"));
  for (ServerNode* server : cluster.get_servers()) {
    server->crash();
  }
  for (const size_t index : {0, 1, 2}) {
    cluster.get_server(index).start();
  }
  cluster.run_for(60s);
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), ElementsAre("old"));
}

/// In format 1, a limit on the memory lets few tombstones fill a store.
class LongRetentionInMemory : public LongRetention {
 protected:
  LongRetentionInMemory() : LongRetention(1, store::kFirstFormat) {}
};

TEST_F(LongRetentionInMemory, TombstonesOfABackfillingServerPurgeNothing) {
  add_deleted_disk({.name = "old"}, 4 * kMiB);
  SimDisk& disk = cluster.add_disk({.name = "empty", .size_bytes = kGiB});
  for (ServerNode* server : cluster.get_servers()) {
    server->config.get_store_limits = [] { return StoreLimits{.memory_bytes = 112 * kKiB}; };
    server->crash();
  }
  block_backfills();
  for (const size_t index : {0, 1, 2}) {
    cluster.get_server(index).start();
  }
  cluster.run_for(15s);
  const BlockStore& store = *cluster.get_server(0).get_role().get_store();
  ASSERT_LT(store.get_space_usage().get_used_share(), 0.5);
  disk.start_workload(
      {.queue_depth = 1, .write_share = 0, .trim_share = 1, .sizes = {{kSectorBytes}}});
  // Purges start at 64% of the capacity.
  ASSERT_TRUE(cluster.wait_until([&] { return store.get_space_usage().get_used_share() > 0.67; }));
  disk.stop_workloads();
  // No server knows its data limit until it has heard from this one.
  cluster.get_server(3).start();
  cluster.run_for(20s);
  unblock_backfills();
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), ElementsAre("old"));
  // The server drops the groups of which it was a substitute.
  cluster.run_for(30s);
  for (int group = 0; group < cluster.get_map().groups_size(); ++group) {
    // The group's last tombstone, and a merged one on each side.
    EXPECT_LE(list_versions(store, group, disk.get_id(), {0, kGiB}).size(), 3U);
  }
}

/// Server 3 is the only one of the second machine, so it cannot move a group away.
class UnevenMachines : public LongRetention {
 protected:
  UnevenMachines() : LongRetention(/*servers_per_machine=*/3) {}
};

TEST_F(UnevenMachines, DataThatWasTrimmedDuringAServersAbsencePurgesNothing) {
  SimDisk& deleted = cluster.add_disk({.name = "old"});
  ASSERT_TRUE(deleted.write_range({0, 4 * kMiB}));
  SimDisk& disk = cluster.add_disk({.name = "new", .size_bytes = kGiB});
  for (uint64_t offset = 0; disk.write_range({offset, 256 * kKiB});) {
    offset += 256 * kKiB;
  }
  ASSERT_TRUE(cluster.wait_until_replicated());
  block_backfills();
  cluster.get_server(3).crash();
  ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kTrim, {0, 16 * kMiB}));
  cluster.run_for(10s);
  delete_disk(deleted);
  cluster.get_server(3).start();
  cluster.run_for(20s);
  unblock_backfills();
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), ElementsAre("old"));
}

TEST_F(UnevenMachines, DataThatWasTrimmedDuringAServersAbsenceLeavesRoomForNewData) {
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  for (uint64_t offset = 0; disk.write_range({offset, 256 * kKiB});) {
    offset += 256 * kKiB;
  }
  ASSERT_TRUE(cluster.wait_until_replicated());
  block_backfills();
  cluster.get_server(3).crash();
  ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kTrim, {0, 16 * kMiB}));
  cluster.get_server(3).start();
  for (uint64_t index = 0; index < 200; ++index) {
    ASSERT_TRUE(disk.write_range({512 * kMiB + index * 64 * kKiB, 4 * kKiB})) << index;
    cluster.run_for(100ms);
  }
  EXPECT_GT(count_memberships(cluster.get_map(), 3), 0U);
}

TEST(DiskPurger, AsksEveryFullServerAboutDeletedDisks) {
  for (const GroupId deleted_group : {0, 2}) {
    SimCluster cluster({.layout = {.group_count = 4}, .device_bytes = 32 * kMiB});
    const uint64_t stripe_bytes = cluster.get_map().stripe_bytes();
    // Only the two servers of `deleted_group` hold this disk's data.
    SimDisk& deleted = cluster.add_disk({.name = "old", .size_bytes = kGiB});
    for (uint64_t offset = 0; offset < 4 * kMiB; offset += stripe_bytes) {
      if (Striping(deleted.get_id(), 4, stripe_bytes)
              .locate_fragment({offset, stripe_bytes})
              .group == deleted_group) {
        ASSERT_TRUE(deleted.write_range({offset, stripe_bytes}));
      }
    }
    SimDisk& disk = cluster.add_disk({.name = "new", .size_bytes = kGiB});
    for (uint64_t offset = 0; disk.write_range({offset, stripe_bytes});) {
      offset += stripe_bytes;
    }
    deleted.get_client().close();
    call_api_checked(cluster, "POST", "/v1/disks/old/detach");
    call_api_checked(cluster, "DELETE", "/v1/disks/old");
    cluster.run_for(60s);
    EXPECT_THAT(call_api_checked(cluster, "GET", "/v1/deleted-disks").at("items"), IsEmpty())
        << "deleted_group = " << deleted_group;
  }
}

class ReducedCapacity : public LongRetention {
 protected:
  /// Halves the files of the first `server_count` servers, beside a deleted disk of 6 MiB.
  void reduce_capacity(size_t server_count, uint64_t live_bytes) {
    add_deleted_disk({.name = "old", .size_bytes = kGiB}, 6 * kMiB);
    SimDisk& disk = cluster.add_disk({.name = "new", .size_bytes = live_bytes});
    ASSERT_TRUE(disk.write_range({0, live_bytes}));
    disk.get_client().close();
    for (size_t index = 0; index < server_count; ++index) {
      cluster.get_server(index).config.get_store_limits = [] {
        return StoreLimits{.writable_bytes = 16 * kMiB};
      };
      cluster.get_server(index).restart();
    }
  }
};

using SlowReducedCapacity = ReducedCapacity;

TEST_F(ReducedCapacity, OfOtherServersPurgesNothingAtOnce) {
  reduce_capacity(3, 6 * kMiB);
  cluster.run_for(60s);
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), ElementsAre("old"));
}

TEST_F(SlowReducedCapacity, PurgesNothingIfTheOtherDisksExceedTheLimit) {
  reduce_capacity(4, 14 * kMiB);
  cluster.run_for(11min);
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), ElementsAre("old"));
}

TEST_F(SlowReducedCapacity, PurgesAfterTenMinutesIfThatMakesRoomForNewData) {
  reduce_capacity(4, 6 * kMiB);
  cluster.run_for(9min);
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), ElementsAre("old"));
  cluster.run_for(2min);
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), IsEmpty());
}

TEST_F(SlowReducedCapacity, OfAFailedServerDelaysAPurgeByTenMinutesAtMost) {
  reduce_capacity(1, kMiB);
  cluster.run_for(20s);
  cluster.get_server(0).crash();
  cluster.run_for(20s);
  SimDisk& disk = cluster.add_disk({.name = "filled", .size_bytes = kGiB});
  ByteRange range{0, 256 * kKiB};
  while (disk.write_range(range)) {
    range.offset += range.length;
  }
  cluster.run_for(11min);
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), IsEmpty());
  EXPECT_TRUE(disk.write_range(range));
}

TEST_F(LongRetention, ALeaderWithAWrongDatePurgesNothing) {
  add_deleted_disk({.name = "vm"});
  for (ManagerNode* manager : cluster.get_managers()) {
    manager->clock.wall_offset = 25h;
    manager->restart();
  }
  cluster.run_for(15s);
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), ElementsAre("vm"));
}

TEST_F(LongRetention, AFullPoolKeepsTheDisksThatWouldFreeNothing) {
  add_deleted_disk({.name = "small"}, 4 * kKiB);
  add_deleted_disk({.name = "large", .size_bytes = kGiB}, 3 * kMiB);
  SimDisk& disk = cluster.add_disk({.name = "new", .size_bytes = kGiB});
  for (uint64_t offset = 0; disk.write_range({offset, 256 * kKiB});) {
    offset += 256 * kKiB;
  }
  cluster.run_for(20s);
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), ElementsAre("small"));
}

TEST_F(LongRetention, SlowRebuildThatDoesNotFitPurgesOnlyAfterTenMinutes) {
  add_deleted_disk({.name = "old", .size_bytes = kGiB}, 4 * kMiB);
  SimDisk& disk = cluster.add_disk({.name = "new", .size_bytes = 16 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  disk.get_client().close();
  for (const size_t server : {0, 1}) {
    cluster.get_server(server).crash();
    cluster.run_for(20s);
  }
  cluster.run_for(9min);
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), ElementsAre("old"));
  cluster.run_for(90s);
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), IsEmpty());
}

TEST_F(Deletion, ReusedNameNeedsAnIdentifierAndANewName) {
  add_deleted_disk({.name = "vm"});
  add_deleted_disk({.name = "vm"});
  cluster.add_disk({.name = "vm"});
  const std::vector<std::string> ids = list_values("/v1/deleted-disks", "id");
  ASSERT_EQ(ids.size(), 2U);
  EXPECT_THAT(cluster.call_api("DELETE", "/v1/deleted-disks/vm").body.dump(), HasSubstr(ids[1]));
  const std::string target = "/v1/deleted-disks/" + ids[0] + "/recover";
  EXPECT_THAT(cluster.call_api("POST", target).body.dump(), HasSubstr("already exists"));
  EXPECT_EQ(call_api("POST", target, {{"name", "old"}})["id"], ids[0]);
  call_api("DELETE", "/v1/deleted-disks/vm");
  EXPECT_THAT(list_values("/v1/disks", "name"), ElementsAre("old", "vm"));
  EXPECT_THAT(list_values("/v1/deleted-disks", "name"), IsEmpty());
}

TEST_F(Deletion, DiskOfADeletedPolicyKeepsItsRates) {
  for (const std::string name : {"kept", "removed"}) {
    call_api("POST", "/v1/policies", {{"name", name}, {"limit", 700}});
    add_deleted_disk({.name = name, .limit = 700, .policy = name});
  }
  call_api("DELETE", "/v1/policies/removed");
  EXPECT_EQ(call_api("POST", "/v1/deleted-disks/kept/recover")["policy"], "kept");
  const Json recovered = call_api("POST", "/v1/deleted-disks/removed/recover");
  EXPECT_TRUE(recovered["policy"].is_null());
  EXPECT_EQ(recovered["limit"], 700);
}

TEST_F(Deletion, EventsNameTheClientAndTheDiskOfEveryChange) {
  add_deleted_disk({.name = "vm"});
  const std::string id = call_api("POST", "/v1/deleted-disks/vm/recover").at("id");
  call_api("PUT", "/v1/disks/vm/policy", {{"limit", 5}});
  call_api("POST", "/v1/disks/vm/resize", {{"size_bytes", kGiB}});
  EXPECT_EQ(cluster.call_api("POST", "/v1/disks/vm/resize", {{"size_bytes", kMiB}}).status, 400);
  call_api("DELETE", "/v1/disks/vm", {{"purge", true}});
  cluster.find_leader()->crash();
  EXPECT_THAT(list_values("/v1/events?disk=vm", "type"),
              ElementsAre("disk_created", "disk_attached", "disk_detached", "disk_deleted",
                          "disk_recovered", "disk_changed", "disk_changed", "disk_deleted"));
  EXPECT_THAT(list_values("/v1/events?disk=vm", "client"), testing::Each("admin"));
  EXPECT_THAT(list_values("/v1/events?disk=vm", "disk_id"), testing::Each(id));
}

TEST_F(Deletion, ChangesDisplaceOnlyOlderChanges) {
  constexpr size_t kBatchDiskCount = kMaxChangeEventCount / 2 + 1;
  for (const std::string prefix : {"a", "b"}) {
    Json disks = Json::array();
    for (size_t index = 0; index < kBatchDiskCount; ++index) {
      disks.push_back({{"name", prefix + std::to_string(index)}, {"size_bytes", kMiB}});
    }
    call_api("POST", "/v1/bulk/create", {{"disks", disks}});
  }
  cluster.find_leader()->crash();
  cluster.run_for(5s);
  EXPECT_EQ(list_values("/v1/events?type=leader_elected", "node").size(), 2U);
  EXPECT_THAT(list_values("/v1/events?type=disk_created&limit=1", "disk"), ElementsAre("a2"));
}

}  // namespace
}  // namespace flowdisk::sim
