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

}  // namespace
}  // namespace flowdisk::sim
