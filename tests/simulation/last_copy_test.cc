// A group whose last full copy never returns.
#include <gmock/gmock.h>

#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

int abandon_server(SimCluster& cluster, ServerId server, bool accepts_data_loss = false) {
  return cluster
      .call_api("POST", fmt::format("/v1/servers/server-{}/abandon", server),
                {{"accept_data_loss", accepts_data_loss}})
      .status;
}

TEST(LastCopy, AbandoningTheSourceOfARebuildEndsItsDisputesAndLosesNoAcknowledgedWrite) {
  SingleGroupCluster cluster;
  SimDisk& other_disk = cluster.add_disk({.host = 1, .size_bytes = kMiB});
  ASSERT_TRUE(other_disk.write_range({0, kMiB}));
  cluster.block_backfill(2);
  cluster.leave_write_in_doubt(1);
  cluster.crash_and_evict(1);
  cluster.move_disk();
  ASSERT_TRUE(cluster.disk.read_range({kUnitBytes, kUnitBytes}));
  ASSERT_TRUE(other_disk.write_range({0, kMiB / 2}));
  EXPECT_EQ(abandon_server(cluster, 0), 409);
  cluster.crash_and_evict(0);
  EXPECT_EQ(abandon_server(cluster, 0), 409);
  cluster.get_server(1).start();
  cluster.get_server(2).frame_filter = nullptr;
  ASSERT_TRUE(other_disk.read_range({0, kMiB}));
  ASSERT_FALSE(cluster.read_block());

  ASSERT_EQ(abandon_server(cluster, 0), 200);
  EXPECT_TRUE(other_disk.read_range({0, kMiB}));
  EXPECT_TRUE(cluster.read_block());
  expect_intact_copies(cluster);
}

TEST(LastCopy, AbandoningBothMembersNeedsConsentAndRestoresService) {
  SingleGroupCluster cluster;
  cluster.get_server(0).crash();
  cluster.crash_and_evict(1);
  cluster.wait_until_up(0, false);
  const int first_status = abandon_server(cluster, 0);
  const int second_status = abandon_server(cluster, 1);
  ASSERT_THAT(std::vector({first_status, second_status}), testing::UnorderedElementsAre(200, 409));
  ASSERT_FALSE(cluster.write_block());

  ASSERT_EQ(abandon_server(cluster, first_status == 409 ? 0 : 1, true), 200);
  EXPECT_TRUE(cluster.write_block());
  expect_intact_copies(cluster);
}

}  // namespace
}  // namespace flowdisk::sim
