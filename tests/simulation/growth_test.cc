// Costs and limits that matter in a large pool.
#include "placement/rebuild_space.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

TEST(Growth, APlannedRestartWithoutWritesCopiesNoData) {
  SimCluster cluster;
  ASSERT_TRUE(cluster.add_disk().write_range({0, 16 * kMiB}));
  const auto count_written_bytes = [&] {
    uint64_t byte_count = 0;
    for (ServerNode* server : cluster.get_servers()) {
      byte_count += server->device.get_counters().written_bytes;
    }
    return byte_count;
  };
  cluster.run_for(5s);
  const uint64_t initial_bytes = count_written_bytes();
  cluster.get_server(0).terminate();
  cluster.run_for(10s);
  cluster.get_server(0).start();
  ASSERT_TRUE(cluster.wait_until_replicated());
  // The server has 8 MiB.
  EXPECT_LT(count_written_bytes() - initial_bytes, 2 * kMiB);
}

TEST(Growth, TheRoomForARebuildCountsWholeGroups) {
  std::vector<ServerDescription> servers;
  servers.reserve(16);
  for (int index = 0; index < 16; ++index) {
    servers.push_back({fmt::format("server-{}", index), {fmt::format("10.0.0.{}:7400", index)}});
  }
  const RebuildSpace space = compute_rebuild_space(
      *create_cluster_map(1, {.group_count = 40}, servers), std::vector<double>(16, 1));
  // Each server has five groups, and a substitute gets a sixth.
  EXPECT_LE(space.data_limit_share, 5.0 / 6);
  EXPECT_GE(space.data_limit_share, 0.95 * 5 / 6);
  EXPECT_DOUBLE_EQ(space.max_used_share, 5.0 / 6);
}

}  // namespace
}  // namespace flowdisk::sim
