// Release 0.2.1 reads no mirror, so a server writes none while its pool can still go back.
#include <gtest/gtest.h>

#include "sim/cluster/cluster.h"
#include "sim/cluster/last_commit.h"

namespace flowdisk::sim {
namespace {

int count_servers_with_mirrors(PoolVersion pool_version) {
  ClusterOptions options;
  options.device.write_latency = {1ms, 1ms};
  options.pool_version = pool_version;
  SimCluster cluster(options);
  SimDisk& disk = cluster.add_disk();
  cluster.run_for(2s);
  for (int count = 0; count < 20; ++count) {
    EXPECT_TRUE(disk.write_range({0, kUnitBytes}, 5s));
  }
  return std::ranges::count_if(cluster.get_servers(), [](const ServerNode* server) {
    return read_mirror_area(server->device).find_covered_sequence() > 0;
  });
}

TEST(MirroredCommits, StartWithTheFinalizationOfTheUpgrade) {
  EXPECT_EQ(count_servers_with_mirrors(kThirdPoolVersion), 0);
  EXPECT_GE(count_servers_with_mirrors(kCurrentPoolVersion), 2);
}

}  // namespace
}  // namespace flowdisk::sim
