// The random runs excuse a loss only in the sector and period that the fault model allows.
#include "sim/seeds/fault_excuses.h"

#include <gmock/gmock.h>

#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;
using testing::Not;

class FaultExcusesTest : public testing::Test {
 protected:
  Duration get_time() { return cluster.get_simulation().get_elapsed(); }

  SingleGroupCluster cluster;
  FaultExcuses excuses{cluster};
};

TEST_F(FaultExcusesTest, ARollbackExcusesOnlyTheWritesSinceItsImage) {
  DeviceImage image = cluster.get_server(1).device.get_durable_image();
  const Duration image_time = get_time();
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_all_servers();
  const Duration restore_time = get_time();
  cluster.get_server(1).device.restore_image(std::move(image));
  for (const ServerId server : {1, 2, 3}) {
    cluster.get_server(server).start();
  }
  cluster.wait_until_up(0, false);
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.read_block());

  const auto list_violations_after = [&](GroupId group, Duration start_time) {
    excuses.add_rollback(group, start_time, restore_time + 1ms);
    excuses.remove_rolled_back_observations(cluster.disk);
    return cluster.list_safety_violations();
  };
  EXPECT_THAT(list_violations_after(1, image_time), Not(IsEmpty()));
  EXPECT_THAT(list_violations_after(0, restore_time + 1ms), Not(IsEmpty()));
  EXPECT_THAT(list_violations_after(0, image_time), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
