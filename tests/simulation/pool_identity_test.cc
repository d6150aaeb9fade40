// Nodes that meet an empty etcd, or the etcd, manager or servers of another pool.
#include <gmock/gmock.h>

#include "manager/catalog/catalog_keys.h"
#include "protocol/catalog.pb.h"
#include "protocol/metadata_keys.h"
#include "sim/cluster/metadata_backup.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;
using testing::IsEmpty;

const WorkloadOptions kWorkload{.rate = 100, .queue_depth = 16};

std::string get_refusal(ManagerNode& manager) {
  std::string body;
  manager.get_role().handle_request({"GET", "/v1/status"},
                                    [&](const ApiResponse& response) { body = response.body; });
  return body;
}

void replace_device(ServerNode& server, const DeviceImage& image) {
  server.crash();
  server.device.restore_image(image);
  server.start();
}

/// Does what a manager of version 0.1.0 does on an empty store.
void create_other_pool(SimCluster& cluster) {
  const ManagerConfig& config = cluster.get_manager(0).config;
  const auto map =
      create_cluster_map(cluster.get_map().pool_id() + 2, config.layout, config.servers);
  pb::LeaderRecord leader;
  leader.set_epoch(1);
  ASSERT_TRUE(cluster.get_metadata().commit_now(
      {.mutations = {{std::string(kMapKey), map->SerializeAsString()},
                     {std::string(kSecretKey), std::string(32, 'x')},
                     {std::string(kLeaderKey), leader.SerializeAsString()}}}));
}

void expect_healthy_pool(SimCluster& cluster) {
  EXPECT_TRUE(cluster.wait_until([&] {
    return cluster.call_api("GET", "/v1/status").body["health"] == "ok";
  })) << cluster.call_api("GET", "/v1/status").body["problems"];
  for (const auto& node : cluster.get_nodes()) {
    EXPECT_THAT(node->get_fatal_errors(), IsEmpty()) << node->get_name();
  }
}

TEST(PoolIdentity, ManagerLeavesAnEmptyStoreEmptyUnlessEveryServerIsBlank) {
  SimCluster cluster({.server_count = 3, .manager_count = 2});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  cluster.get_server(2).crash();
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.wait_until_replicated());
  const std::vector<MetadataEntry> backup = read_metadata(cluster);

  erase_metadata(cluster);
  replace_device(cluster.get_server(2), {});
  cluster.get_manager(1).restart();
  cluster.run_for(10s);
  EXPECT_THAT(get_refusal(cluster.get_manager(0)), HasSubstr("'server-0' belongs to pool"));
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));

  // The only server that answers is blank.
  cluster.get_server(0).crash();
  cluster.get_server(1).crash();
  cluster.run_for(10s);
  EXPECT_THAT(get_refusal(cluster.get_manager(1)), HasSubstr("waits until server 'server-0'"));

  cluster.get_server(0).start();
  cluster.get_server(1).start();
  ASSERT_TRUE(restore_metadata(cluster, backup, cluster.get_map()));
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));
  expect_healthy_pool(cluster);
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(PoolIdentity, LeaderDoesNotUseACatalogThatWasErasedWhileItWasRead) {
  // A read takes 40 ms, so the loss falls between each two reads of the new leader.
  for (Duration delay = 0ms; delay < 300ms; delay += 20ms) {
    SimCluster cluster(
        {.server_count = 2, .manager_count = 2, .metadata = {.latency = {20ms, 20ms}}});
    cluster.add_disk({.name = "vm"});
    const auto get_leader_epoch = [&] {
      pb::LeaderRecord leader;
      leader.ParseFromString(cluster.get_metadata().find_entry(std::string(kLeaderKey))->value);
      return leader.epoch();
    };
    const uint32_t epoch = get_leader_epoch();
    cluster.find_leader()->crash();
    ASSERT_TRUE(cluster.wait_until([&] { return get_leader_epoch() > epoch; }));
    cluster.run_for(delay);
    erase_metadata(cluster);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.get_host(0).get_role().is_exporting("vm")) << delay / 1ms << " ms";
  }
}

TEST(PoolIdentity, NodesKeepServingWhileABlankServerJoinsAnotherPool) {
  SimCluster cluster({.server_count = 3});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  cluster.get_server(2).crash();
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.wait_until_replicated());
  disk.start_workload(kWorkload);
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  const pb::ClusterMap server_map = cluster.get_map();

  erase_metadata(cluster);
  create_other_pool(cluster);
  replace_device(cluster.get_server(2), {});
  cluster.run_for(10s);
  ASSERT_TRUE(has_joined_server(cluster.get_map()));
  // The state file names the pool too.
  cluster.get_host(0).restart();
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.get_host(0).get_role().is_manager_connected());

  erase_metadata(cluster);
  ASSERT_TRUE(restore_metadata(cluster, backup, server_map));
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.get_map().servers(2).is_up());
  replace_device(cluster.get_server(2), {});
  expect_healthy_pool(cluster);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(PoolIdentity, ServerThatStartedOnAnotherPoolsStoreAcceptsTheRestoredTokens) {
  SimCluster cluster({.server_count = 3});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  const pb::ClusterMap server_map = cluster.get_map();
  erase_metadata(cluster);
  create_other_pool(cluster);
  for (ServerNode* server : cluster.get_servers()) {
    server->restart();
  }
  cluster.run_for(5s);
  erase_metadata(cluster);
  ASSERT_TRUE(restore_metadata(cluster, backup, server_map));
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));
  expect_healthy_pool(cluster);
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

/// For example after a start without the file system that holds the stores and etcd's data.
TEST(PoolIdentity, HostKeepsItsAttachmentsWhileEveryOtherNodeIsInANewPool) {
  SimCluster cluster({.server_count = 2, .manager = {.is_test_cluster = true}});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  cluster.run_for(2s);
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  const pb::ClusterMap server_map = cluster.get_map();
  std::vector<DeviceImage> images;
  erase_metadata(cluster);
  for (ServerNode* server : cluster.get_servers()) {
    images.push_back(server->device.get_durable_image());
    replace_device(*server, {});
  }
  cluster.get_manager(0).config.initial_secret = std::string(32, 'x');
  cluster.get_manager(0).restart();
  cluster.run_for(5s);
  cluster.get_host(0).restart();
  cluster.get_host(1).restart();
  cluster.run_for(10s);
  ASSERT_NE(cluster.get_map().pool_id(), server_map.pool_id());
  EXPECT_FALSE(cluster.get_host(0).get_role().is_manager_connected());
  EXPECT_TRUE(cluster.get_host(1).get_role().is_manager_connected());

  cluster.get_manager(0).restart();
  erase_metadata(cluster);
  ASSERT_TRUE(restore_metadata(cluster, backup, server_map));
  for (size_t index = 0; index < images.size(); ++index) {
    replace_device(cluster.get_server(index), images[index]);
  }
  cluster.get_host(1).restart();
  EXPECT_TRUE(disk.read_range({0, disk.get_size()}));
  expect_healthy_pool(cluster);
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
