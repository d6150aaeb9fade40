#include "sim/cluster/cluster.h"

#include <gmock/gmock.h>

namespace flowdisk::sim {
namespace {

TEST(Cluster, ServesAPacedWorkloadAtItsRate) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.reservation = 500});
  disk.start_workload({.rate = 400});
  const check::Period period = cluster.run_period(8s);
  EXPECT_NEAR(disk.measure_period(period).units_per_second, 400, 2);
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

TEST(Cluster, CompletesRequestsThatCostSecondsOfTheLimit) {
  SimCluster cluster;
  for (const uint64_t limit : {15, 25, 31, 40}) {
    SimDisk& disk = cluster.add_disk({.limit = limit});
    cluster.get_server(0).set_paused(true);
    cluster.get_server(1).set_paused(true);
    disk.get_client().submit_request(check::RequestType::kWrite, {0, 512 * kKiB});
    cluster.run_for(12s);
    cluster.get_server(0).set_paused(false);
    cluster.get_server(1).set_paused(false);
    EXPECT_TRUE(disk.read_range({0, 512 * kKiB})) << "limit " << limit;
    EXPECT_TRUE(cluster.wait_until([&] { return disk.get_client().is_idle(); }));
  }
}

}  // namespace
}  // namespace flowdisk::sim
