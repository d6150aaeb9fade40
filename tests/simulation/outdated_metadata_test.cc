// No node acts on metadata that is older than what it has seen, and a lost store never returns.
#include <gmock/gmock.h>

#include "protocol/catalog.pb.h"
#include "protocol/metadata_keys.h"
#include "sim/cluster/metadata_backup.h"
#include "simulation/host_support.h"
#include "simulation/open_bug.h"
#include "simulation/storm_cluster.h"
#include "simulation/write_replay_fixtures.h"

namespace flowdisk::sim {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kRetention = 8s;
constexpr uint64_t kDiskBytes = kMiB;
/// Covers a server's poll of etcd, and the saving of its position.
constexpr Duration kSaveTime = 3s;

pb::LeaderRecord read_leader_record(SimCluster& cluster) {
  pb::LeaderRecord leader;
  EXPECT_TRUE(
      leader.ParseFromString(cluster.get_metadata().find_entry(std::string(kLeaderKey))->value));
  return leader;
}

void run_restore(SimCluster& cluster, const std::vector<MetadataEntry>& backup,
                 const pb::ClusterMap& server_map, const std::set<std::string>& lost_servers = {}) {
  crash_managers(cluster);
  erase_metadata(cluster);
  ASSERT_TRUE(restore_metadata(cluster, backup, server_map, lost_servers));
  for (ManagerNode* manager : cluster.get_managers()) {
    manager->start();
  }
}

SimDisk& add_written_disk(SimCluster& cluster, std::string name = "", size_t host = 0) {
  SimDisk& disk =
      cluster.add_disk({.name = std::move(name), .host = host, .size_bytes = kDiskBytes});
  EXPECT_TRUE(disk.write_range({0, kDiskBytes}));
  return disk;
}

void expect_exported_disks(SimCluster& cluster) {
  for (const auto& disk : cluster.get_disks()) {
    EXPECT_TRUE(disk->read_range({0, kDiskBytes}) && disk->write_range({0, kSectorBytes}))
        << disk->get_name();
  }
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

/// Applies a random operation. Returns false if it may have changed no metadata.
bool apply_operation(SimCluster& cluster, Random& random) {
  const auto choose_index = [&](size_t count) { return random.generate_below(count); };
  switch (choose_index(5)) {
    case 0:
      add_written_disk(cluster, "", choose_index(2));
      return true;
    case 1: {
      SimDisk& disk = *cluster.get_disks()[choose_index(cluster.get_disks().size())];
      const auto host = call_api_checked(cluster, "GET", "/v1/disks/" + disk.get_name())["host"];
      EXPECT_TRUE(cluster.attach_disk(disk, host == "host-0" ? 1 : 0));
      return true;
    }
    case 2:
      cluster.get_server(choose_index(4)).restart();
      cluster.run_for(1s);
      EXPECT_TRUE(cluster.wait_until_replicated());
      return true;
    case 3:
      cluster.get_manager(choose_index(2)).restart();
      call_api_checked(cluster, "GET", "/v1/status");
      return false;
    default:
      cluster.run_for(1s);
      return false;
  }
}

class EtcdSnapshot : public testing::TestWithParam<uint64_t> {};

TEST_P(EtcdSnapshot, EndsNoExportAndARestoreRecoversThePool) {
  SimCluster cluster({.seed = GetParam(), .manager_count = 2});
  Random& random = cluster.get_simulation().get_random();
  add_written_disk(cluster);
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  while (random.generate_bool(0.7)) {
    apply_operation(cluster, random);
  }
  const SimMetadata::Snapshot snapshot = cluster.get_metadata().take_snapshot();
  for (bool has_changed = false; !has_changed || random.generate_bool(0.6);) {
    has_changed |= apply_operation(cluster, random);
  }
  cluster.run_for(kSaveTime);

  // Each role may have lost its memory, and the managers may continue their term or not.
  const pb::ClusterMap server_map = cluster.get_map();
  cluster.get_metadata().restore_snapshot(snapshot);
  const auto restart_nodes = [&](const auto& nodes) {
    for (Node* node : nodes) {
      node->restart();
    }
  };
  if (random.generate_bool(0.7)) {
    restart_nodes(cluster.get_managers());
    restart_nodes(cluster.get_coordinators());
  }
  if (random.generate_bool(0.5)) {
    restart_nodes(cluster.get_hosts());
  }
  const bool restarts_servers = random.generate_bool(0.3);
  if (restarts_servers) {
    restart_nodes(cluster.get_servers());
  }
  cluster.run_for(10s);
  EXPECT_EQ(cluster.find_leader(), nullptr);
  EXPECT_THAT(read_leader_record(cluster).outdated_reason(), HasSubstr("which etcd lacks"));
  EXPECT_EQ(cluster.get_map().SerializeAsString(), server_map.SerializeAsString());
  if (!restarts_servers) {
    expect_exported_disks(cluster);
  }

  run_restore(cluster, random.generate_bool(0.5) ? backup : read_metadata(cluster), server_map);
  ASSERT_TRUE(cluster.wait_until(
      [&] { return cluster.call_api("GET", "/v1/status").body["health"] == "ok"; }));
  expect_exported_disks(cluster);
  EXPECT_EQ(call_api_checked(cluster, "GET", "/v1/disks")["items"].size(),
            cluster.get_disks().size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, EtcdSnapshot, testing::Range<uint64_t>(1, 25));

class OutdatedMetadata : public testing::Test {
 protected:
  SimCluster cluster{{.manager = {.deletion_retention = kRetention}}};
};

// The new history has more terms and changes by the time that the servers reach etcd again.
TEST_F(OutdatedMetadata, PurgesNoRecoveredDiskAfterAPowerLossOfThePool) {
  SimDisk& disk = add_written_disk(cluster, "recovered");
  call_api_checked(cluster, "POST", "/v1/disks/recovered/detach", {{"force", true}});
  call_api_checked(cluster, "DELETE", "/v1/disks/recovered");
  const SimMetadata::Snapshot snapshot = cluster.get_metadata().take_snapshot();
  call_api_checked(cluster, "POST",
                   fmt::format("/v1/deleted-disks/{:016x}/recover", disk.get_id()));
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  cluster.run_for(kSaveTime);
  for (const auto& node : cluster.get_nodes()) {
    node->crash(CrashKind::kPowerLoss);
  }

  cluster.get_metadata().restore_snapshot(snapshot);
  cluster.get_manager(0).start();
  cluster.run_for(2 * kRetention);
  ASSERT_THAT(call_api_checked(cluster, "GET", "/v1/deleted-disks")["items"], IsEmpty());
  for (const auto& node : cluster.get_nodes()) {
    node->start();
  }
  cluster.run_for(10s);
  EXPECT_EQ(cluster.find_leader(), nullptr);

  run_restore(cluster, backup, pb::ClusterMap(cluster.get_map()));
  ASSERT_TRUE(cluster.wait_until_replicated() && cluster.attach_disk(disk, 1));
  expect_exported_disks(cluster);
}

TEST_F(OutdatedMetadata, ReportsNoDetachmentThatFencesNobody) {
  add_written_disk(cluster, "disk");
  const SimMetadata::Snapshot snapshot = cluster.get_metadata().take_snapshot();
  // The next leader repeats this epoch, and its revocations precede the servers' cursor.
  cluster.get_manager(0).restart();
  add_written_disk(cluster, "other");
  for (int count = 0; count < 20; ++count) {
    call_api_checked(cluster, "POST", "/v1/disks/other/detach", {{"force", true}});
    call_api_checked(cluster, "POST", "/v1/disks/other/attach", {{"host", "host-1"}});
  }
  cluster.run_for(kSaveTime);
  cluster.isolate_machines({"host-0"});
  cluster.get_metadata().restore_snapshot(snapshot);
  cluster.get_manager(0).restart();
  EXPECT_NE(cluster.call_api("POST", "/v1/disks/disk/detach", {{"force", true}}, 20s).status, 200);
}

TEST_F(OutdatedMetadata, IsRecognizedByTheMapAlone) {
  add_written_disk(cluster);
  crash_managers(cluster);
  const SimMetadata::Snapshot snapshot = cluster.get_metadata().take_snapshot();
  cluster.get_server(0).crash();
  cluster.run_for(kSaveTime);
  ASSERT_TRUE(cluster.wait_until_replicated());
  const Epoch epoch = cluster.get_map().epoch();
  cluster.get_metadata().restore_snapshot(snapshot);
  cluster.run_for(kSaveTime);

  // This server has seen nothing later, and would commit a second map of an earlier epoch.
  cluster.isolate_machines({"server-1", "server-2", "server-3"});
  cluster.get_server(0).start();
  cluster.get_manager(0).start();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_map().epoch(), epoch);
  EXPECT_EQ(cluster.find_leader(), nullptr);
}

TEST_F(OutdatedMetadata, IsUsedAgainOnceEtcdHasItsCurrentData) {
  const SimMetadata::Snapshot snapshot = cluster.get_metadata().take_snapshot();
  add_written_disk(cluster);
  const SimMetadata::Snapshot current = cluster.get_metadata().take_snapshot();
  cluster.run_for(300ms);
  cluster.get_metadata().restore_snapshot(snapshot);
  cluster.run_for(10s);
  ASSERT_EQ(cluster.find_leader(), nullptr);
  cluster.get_metadata().restore_snapshot(current);
  add_written_disk(cluster);
  expect_exported_disks(cluster);
}

class ElectionInOutdatedEtcd : public testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(ElectionInOutdatedEtcd, LeavesTheCurrentEtcdUsable) {
  const auto [lacks_only_map, restarts_nodes] = GetParam();
  SimCluster cluster;
  add_written_disk(cluster);
  cluster.run_for(kSaveTime);
  const SimMetadata::Snapshot snapshot = cluster.get_metadata().take_snapshot();
  if (lacks_only_map) {
    cluster.get_server(1).restart();
    cluster.run_for(1s);
    ASSERT_TRUE(cluster.wait_until_replicated());
  } else {
    add_written_disk(cluster);
  }
  cluster.run_for(kSaveTime);
  crash_managers(cluster);
  const SimMetadata::Snapshot current = cluster.get_metadata().take_snapshot();

  const auto pause_servers = [&](bool is_paused) {
    for (ServerNode* server : cluster.get_servers()) {
      server->set_paused(is_paused);
    }
  };
  pause_servers(true);
  cluster.get_metadata().restore_snapshot(snapshot);
  for (Node* coordinator : cluster.get_coordinators()) {
    coordinator->restart();
  }
  for (int count = 0; count < 3; ++count) {
    cluster.get_manager(0).restart();
    cluster.run_for(1s);
    ASSERT_NE(cluster.find_leader(), nullptr);
  }
  if (!lacks_only_map) {
    // Only the manager sees this change.
    call_api_checked(cluster, "POST", "/v1/disks", {{"name", "lost"}, {"size_bytes", kDiskBytes}});
    cluster.get_manager(0).restart();
    cluster.run_for(1s);
  }
  pause_servers(false);
  cluster.run_for(10s);
  ASSERT_THAT(read_leader_record(cluster).outdated_reason(), HasSubstr("which etcd lacks"));

  cluster.get_metadata().restore_snapshot(current);
  for (const auto& node : cluster.get_nodes()) {
    if (restarts_nodes) {
      node->restart();
    }
  }
  cluster.run_for(10s);
  ASSERT_THAT(read_leader_record(cluster).outdated_reason(), IsEmpty());
  add_written_disk(cluster);
  expect_exported_disks(cluster);
}

INSTANTIATE_TEST_SUITE_P(MapAndRestart, ElectionInOutdatedEtcd,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST(RestoredOwner, GetsItsNewAttachEpochWithoutAStall) {
  SimCluster cluster;
  cluster.add_disk({.name = "limited", .limit = 300}).start_workload({.rate = 200});
  cluster.run_for(10s);
  run_restore(cluster, read_metadata(cluster), pb::ClusterMap(cluster.get_map()));
  cluster.run_for(15s);
  EXPECT_GT(call_api_checked(cluster, "GET", "/v1/disks/limited")["attach_epoch"],
            cluster.get_map().restore_epoch());
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  EXPECT_LT(cluster.get_longest_stall(), 0.5);
}

// That agent takes any attach epoch but the next one for a takeover (RESTORE-59).
TEST(RestoredOwner, KeepsItsAttachEpochWhileItsAgentIsOfRelease030) {
  SimCluster cluster;
  cluster.add_disk({.name = "vm", .host = 0}).start_workload({.rate = 200});
  HostNode& host = cluster.get_host(0);
  host.frame_filter = [](const Identity&, const Frame& frame) {
    pb::ControlMessage message;
    return frame.type == MessageType::kControl && frame.parse(message) &&
                   message.has_host_connection()
               ? kDropFrame
               : kDeliverFrame;
  };
  const auto get_attach_epoch = [&] -> uint32_t {
    return call_api_checked(cluster, "GET", "/v1/disks/vm")["attach_epoch"];
  };
  cluster.run_for(3s);
  const uint32_t attach_epoch = get_attach_epoch();
  run_restore(cluster, read_metadata(cluster), pb::ClusterMap(cluster.get_map()));
  cluster.run_for(15s);
  EXPECT_EQ(get_attach_epoch(), attach_epoch);
  host.frame_filter = nullptr;
  host.restart();
  cluster.run_for(5s);
  EXPECT_GT(get_attach_epoch(), cluster.get_map().restore_epoch());
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST_F(WriteReplay, SurvivesTheNewAttachEpochOfAMetadataRestore) {
  cluster.get_network().heal_all();
  cluster.run_for(3s);
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  ASSERT_TRUE(cluster.write_block());
  bool drops_replays = true;
  for (ServerNode* node : cluster.get_servers()) {
    node->frame_filter = [&](const Identity&, const Frame& frame) {
      pb::ClientMessage message;
      return drops_replays && frame.type == MessageType::kClient && frame.parse(message) &&
                     message.open_request().has_replay()
                 ? kDropFrame
                 : kDeliverFrame;
    };
  }
  roll_back_without_partner();
  const pb::ClusterMap map = cluster.get_map();
  crash_managers(cluster);
  erase_metadata(cluster);
  ASSERT_TRUE(restore_metadata(cluster, backup, map));
  cluster.get_manager(0).start();
  ASSERT_TRUE(cluster.wait_until([&] {
    return cluster.call_api("GET", "/v1/disks/disk-0").body["attach_epoch"] >
           cluster.get_map().restore_epoch();
  }));
  cluster.run_for(1s);
  host.crash();
  drops_replays = false;
  host.start();
  EXPECT_TRUE(cluster.disk.read_range(kOtherBlock, 5s));
  expect_wait_for_partner();
}

class LostStore : public testing::TestWithParam<bool> {};

TEST_P(LostStore, ReturnsOnlyBlank) {
  const bool keeps_running = GetParam();
  SimCluster cluster;
  add_written_disk(cluster);
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  const pb::ClusterMap server_map = cluster.get_map();
  ServerNode& server = cluster.get_server(0);
  keeps_running ? server.set_paused(true) : server.crash();
  run_restore(cluster, backup, server_map, {"server-0"});
  cluster.run_for(kSaveTime);
  expect_exported_disks(cluster);

  keeps_running ? server.set_paused(false) : server.start();
  cluster.run_for(20s);
  EXPECT_FALSE(cluster.get_map().servers(0).is_up());
  EXPECT_THAT(server.get_fatal_errors(),
              ElementsAre(Field(&Error::message, HasSubstr("declared it lost"))));

  server.crash();
  server.device.wipe();
  server.start();
  ASSERT_TRUE(cluster.wait_until([&] { return server.is_serving(); }));
  expect_intact_copies(cluster);
  server.restart();
  EXPECT_TRUE(cluster.wait_until([&] { return server.is_serving(); }));
}

INSTANTIATE_TEST_SUITE_P(StoppedOrRunning, LostStore, testing::Bool());

class LostSite : public testing::Test {
 protected:
  explicit LostSite(uint32_t servers_per_machine = 2)
      : cluster({.servers_per_machine = servers_per_machine}) {}

  /// The site of host-0 and of the first `server_count` servers attaches "disk" in a history that
  /// the restore drops.
  void lose_site_with_attachment(size_t server_count = 2) {
    const std::vector<MetadataEntry> backup = read_metadata(cluster);
    const pb::ClusterMap server_map = cluster.get_map();
    std::vector<std::string> remaining_machines{"host-1"};
    std::set<std::string> lost_servers;
    for (size_t index = 0; index < 4; ++index) {
      const std::string name = fmt::format("server-{}", index);
      if (index < server_count) {
        lost_servers.insert(name);
        cluster.get_server(index).crash();
      } else {
        remaining_machines.push_back(name);
      }
    }
    cluster.isolate_machines(remaining_machines);
    cluster.call_api("POST", "/v1/disks/disk/attach", {{"host", "host-0"}, {"force", true}}, 10s);
    cluster.run_for(1s);
    ASSERT_TRUE(cluster.get_host(0).get_role().is_exporting("disk"));
    cluster.get_host(0).crash();
    // The isolation has hidden that attachment; no server or host may learn of it from etcd.
    crash_managers(cluster);
    erase_metadata(cluster);
    cluster.get_network().reset_connections({});
    cluster.get_network().heal_all();
    run_restore(cluster, backup, server_map, lost_servers);
  }

  void expect_owner_after_return() {
    cluster.get_host(0).start();
    cluster.run_for(10s);
    EXPECT_EQ(call_api_checked(cluster, "GET", "/v1/disks/disk")["host"], "host-1");
    EXPECT_FALSE(cluster.get_host(0).get_role().is_exporting("disk"));
  }

  SimCluster cluster;
  SimDisk& disk = add_written_disk(cluster, "disk", 1);
};

class LostSiteOfAnySize : public LostSite, public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(ServerCount, LostSiteOfAnySize, testing::Range<size_t>(0, 3));

TEST_P(LostSiteOfAnySize, TakesNoDiskFromItsConfirmedOwner) {
  lose_site_with_attachment(GetParam());
  disk.start_workload({.rate = 200});
  cluster.run_for(15s);
  expect_owner_after_return();
  ASSERT_TRUE(cluster.stop_workloads());
  expect_exported_disks(cluster);
}

class LostSiteWithTwoDomains : public LostSite {
 protected:
  LostSiteWithTwoDomains() : LostSite(1) {}
};

TEST_F(LostSiteWithTwoDomains, TakesNoDiskWhileGroupsAreUnavailable) {
  lose_site_with_attachment();
  cluster.run_for(15s);
  ASSERT_GT(summarize_groups(cluster.get_map()).unavailable_count, 0);
  expect_owner_after_return();
  size_t available_count = 0;
  for (uint64_t offset = 0; offset < kDiskBytes; offset += cluster.get_map().stripe_bytes()) {
    available_count += static_cast<bool>(disk.read_range({offset, kSectorBytes}, 1s));
  }
  EXPECT_GT(available_count, 0);
}

TEST_F(LostSite, TakesNoDiskWhoseOwnerIsDown) {
  lose_site_with_attachment();
  cluster.get_host(1).crash();
  cluster.run_for(15s);
  cluster.get_host(0).start();
  cluster.run_for(10s);
  cluster.get_host(1).start();
  cluster.run_for(10s);
  const std::string host = call_api_checked(cluster, "GET", "/v1/disks/disk")["host"];
  expect_unless_open_bug("RESTORE-47", host, testing::StrEq("host-1"));
}

TEST_F(LostSite, TakesNoDetachedDisk) {
  call_api_checked(cluster, "POST", "/v1/disks/disk/detach", {{"force", true}});
  lose_site_with_attachment();
  cluster.run_for(15s);
  cluster.get_host(0).start();
  cluster.run_for(10s);
  const bool is_exported = cluster.get_host(0).get_role().is_exporting("disk");
  expect_unless_open_bug("RESTORE-47", is_exported, testing::IsFalse());
}

TEST_F(LostSite, TakesNoDiskBeforeTheFirstManagerLeads) {
  lose_site_with_attachment();
  crash_managers(cluster);
  cluster.get_host(0).start();
  cluster.run_for(10s);
  cluster.get_manager(0).start();
  cluster.run_for(10s);
  const std::string host = call_api_checked(cluster, "GET", "/v1/disks/disk")["host"];
  expect_unless_open_bug("RESTORE-47", host, testing::StrEq("host-1"));
}

}  // namespace
}  // namespace flowdisk::sim
