#include "protocol/metadata_keys.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

TEST(CorruptMetadata, UnparsableMapInEtcdEndsNoProcessAndStopsNoDisk) {
  SimCluster cluster;
  cluster.add_disk().start_workload({.rate = 200, .write_share = 0.5});
  // The cluster's own observer requires a valid map.
  cluster.get_metadata().set_commit_observer([](const MetadataTransaction&) {});
  const std::string key(kMapKey);
  const std::string map = cluster.get_map().SerializeAsString();
  ASSERT_TRUE(cluster.get_metadata().commit_now({.mutations = {{key, "not a map"}}}));
  cluster.run_for(15s);
  ASSERT_TRUE(cluster.get_metadata().commit_now({.mutations = {{key, map}}}));
  for (const auto& node : cluster.get_nodes()) {
    EXPECT_TRUE(node->is_running()) << node->get_name();
  }
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
