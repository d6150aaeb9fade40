#include "protocol/metadata_keys.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

void expect_map_is_ignored(absl::FunctionRef<std::string(pb::ClusterMap)> create_value) {
  SimCluster cluster;
  cluster.add_disk().start_workload({.rate = 200, .write_share = 0.5});
  // The cluster's own observer requires a valid map.
  cluster.get_metadata().set_commit_observer([](const MetadataTransaction&) {});
  const std::string key(kMapKey);
  const std::string map = cluster.get_map().SerializeAsString();
  const std::string value = create_value(cluster.get_map());
  ASSERT_TRUE(cluster.get_metadata().commit_now({.mutations = {{key, value}}}));
  cluster.run_for(15s);
  ASSERT_TRUE(cluster.get_metadata().commit_now({.mutations = {{key, map}}}));
  for (const auto& node : cluster.get_nodes()) {
    EXPECT_TRUE(node->is_running()) << node->get_name();
  }
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

TEST(CorruptMetadata, UnparsableMapInEtcdEndsNoProcessAndStopsNoDisk) {
  expect_map_is_ignored([](const pb::ClusterMap&) { return "not a map"; });
}

TEST(CorruptMetadata, OversizedMapInEtcdEndsNoProcessAndStopsNoDisk) {
  expect_map_is_ignored([](pb::ClusterMap map) {
    map.set_epoch(map.epoch() + 1);
    map.mutable_servers(0)->set_failure_domain(std::string(kMaxMapBytes, 'x'));
    return map.SerializeAsString();
  });
}

}  // namespace
}  // namespace flowdisk::sim
