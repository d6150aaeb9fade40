// The restore of a metadata backup into a pool that has moved on.
#include <gmock/gmock.h>

#include "manager/catalog/metadata_restore.h"
#include "sim/cluster/metadata_backup.h"
#include "simulation/host_support.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::IsEmpty;

void run_restore(SimCluster& cluster, const std::vector<MetadataEntry>& backup,
                 const pb::ClusterMap& server_map) {
  crash_managers(cluster);
  erase_metadata(cluster);
  ASSERT_TRUE(restore_metadata(cluster, backup, server_map));
  cluster.run_for(5s);
  cluster.get_manager(0).start();
}

TEST(MetadataRestore, ContinuesFromTheServersMapAndAboveEveryAttachEpoch) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.size_bytes = 4 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  const std::vector<MetadataEntry> backup = read_metadata(cluster);

  // The backup still counts server-0 as complete, and has the disk's first attach epoch.
  cluster.get_server(0).crash();
  ASSERT_TRUE(cluster.attach_disk(disk, 1) && cluster.attach_disk(disk, 0));
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}) && cluster.wait_until_replicated());
  run_restore(cluster, backup, pb::ClusterMap(cluster.get_map()));

  cluster.get_server(0).start();
  disk.start_workload({.rate = 200});
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.stop_workloads() && cluster.attach_disk(disk, 1));
  expect_intact_copies(cluster);
}

TEST(MetadataRestore, RecoversLaterAttachmentsFromTheHostsWithoutDisturbingThem) {
  SimCluster cluster;
  SimDisk& moved = cluster.add_disk({.name = "moved"});
  cluster.add_disk({.name = "grown"}).start_workload({.rate = 100});
  const auto post_request = [&](const std::string& target, const Json& body) {
    ASSERT_EQ(cluster.call_api("POST", "/v1/disks" + target, body).status / 100, 2) << target;
  };
  for (const std::string name : {"detached", "reused"}) {
    post_request("", {{"name", name}, {"size_bytes", kMiB}});
  }
  post_request("/detached/attach", {{"host", "host-0"}});
  const std::vector<MetadataEntry> backup = read_metadata(cluster);

  ASSERT_TRUE(cluster.attach_disk(moved, 1));
  moved.start_workload({.rate = 100});
  cluster.add_disk({.name = "created", .limit = 300}).start_workload({});
  post_request("/grown/resize", {{"size_bytes", kGiB}});
  post_request("/detached/detach", {{"force", true}});
  ASSERT_EQ(cluster.call_api("DELETE", "/v1/disks/reused").status, 200);
  post_request("", {{"name", "reused"}, {"size_bytes", kMiB}});
  post_request("/reused/attach", {{"host", "host-1"}});
  const auto get_disk = [&](const std::string& name) {
    return cluster.call_api("GET", "/v1/disks/" + name).body;
  };
  const auto list_disks = [&] {
    return Json{get_disk("moved"), get_disk("grown"), get_disk("created"), get_disk("detached")};
  };
  Json expected_disks = list_disks();
  const std::string reused_id = get_disk("reused")["id"];

  run_restore(cluster, backup, pb::ClusterMap(cluster.get_map()));
  cluster.run_for(6s);
  // `RestoredOwnerRenewer` gives each attached disk one new attach epoch.
  for (Json& disk : expected_disks) {
    if (!disk["exports"].empty()) {
      disk["attach_epoch"] = cluster.get_map().restore_epoch() + 1;
    }
  }
  EXPECT_EQ(list_disks(), expected_disks);
  EXPECT_EQ(get_disk("reused")["id"], reused_id);
  EXPECT_EQ(get_disk("reused")["host"], "host-1");
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  EXPECT_EQ(cluster.call_api("GET", "/v1/status").body["problems"], Json::array());
}

TEST(MetadataRestore, KeepsServingIoWhileAManagerRunsOnAnEmptyStore) {
  SimCluster cluster;
  cluster.add_disk().start_workload({.rate = 200});
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  const pb::ClusterMap server_map = cluster.get_map();
  erase_metadata(cluster);
  cluster.get_manager(0).restart();
  cluster.run_for(15s);
  run_restore(cluster, backup, server_map);
  cluster.run_for(15s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  EXPECT_EQ(cluster.call_api("GET", "/v1/status").body["problems"], Json::array());
}

TEST(MetadataRestore, RefusesAnIncompleteBackupAndOneOfAnotherPool) {
  SimCluster cluster;
  pb::ClusterMap other_map = cluster.get_map();
  other_map.set_pool_id(other_map.pool_id() + 2);
  EXPECT_EQ(prepare_restore(read_metadata(cluster), {other_map}, {}).error().code,
            ErrorCode::kConflict);
  EXPECT_EQ(prepare_restore({}, {}, {}).error().code, ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace flowdisk::sim
