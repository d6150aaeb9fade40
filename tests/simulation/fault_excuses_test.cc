// The random runs excuse a loss only in the sector and period that the fault model allows.
#include "sim/seeds/fault_excuses.h"

#include <gmock/gmock.h>

#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;
using testing::Not;

constexpr ByteRange kBlock = SingleGroupCluster::kBlock;

class FaultExcusesTest : public testing::Test {
 protected:
  Duration get_time() { return cluster.get_simulation().get_elapsed(); }

  /// Afterwards `server` is the only full copy, and its partner runs outside the group.
  void damage_last_write_and_evict_partner(ServerId server) {
    cluster.run_for(200ms);
    const SimDevice& device = cluster.get_server(server).device;
    excuses.add_damage(device, {list_stored_sectors(device).back().device_offset, kSectorBytes});
    cluster.corrupt_last_write(server);
    cluster.crash_and_evict(1 - server);
    cluster.get_server(1 - server).start();
    cluster.run_for(10s);
  }

  std::optional<SectorLoss> find_loss(ByteRange range, Duration time) {
    return excuses.find_sector_loss(cluster.disk.get_record(),
                                    {.issued = time,
                                     .completed = time,
                                     .offset = range.offset,
                                     .length = static_cast<uint32_t>(range.length)});
  }

  SingleGroupCluster cluster;
  SimProcess process{cluster.get_simulation()};
  FaultExcuses excuses{cluster, process};
};

TEST_F(FaultExcusesTest, DamageToUnacknowledgedWritesOnOneServerExcusesNothing) {
  cluster.start_partial_write(0);
  cluster.leave_write_in_doubt(0);
  damage_last_write_and_evict_partner(0);
  EXPECT_FALSE(find_loss(kBlock, get_time()));
}

TEST_F(FaultExcusesTest, DamageToTheOtherCopyExcusesItsSectorsUntilTheyAreWritten) {
  cluster.leave_write_in_doubt(0);
  const Duration intact_time = get_time();
  damage_last_write_and_evict_partner(1);
  EXPECT_EQ(find_loss({0, kSectorBytes}, get_time()), SectorLoss::kDoubleFault);
  EXPECT_FALSE(find_loss({kBlock.end(), kSectorBytes}, get_time()));
  EXPECT_FALSE(find_loss(kBlock, intact_time));
  cluster.get_server(1).frame_filter = nullptr;
  cluster.move_disk();
  ASSERT_TRUE(cluster.write_block());
  EXPECT_FALSE(find_loss(kBlock, get_time()));
}

TEST_F(FaultExcusesTest, AnUnacknowledgedWriteOnAnUnverifiedMemberIsNoIntactCopy) {
  cluster.leave_write_in_doubt(0);
  const SimDevice& device = cluster.get_server(1).device;
  excuses.add_damage(device, {list_stored_sectors(device).back().device_offset, kSectorBytes});
  cluster.corrupt_last_write(1);
  // The next owner supersedes the write's session, and crashes before its repair.
  for (ServerNode* server : cluster.get_servers()) {
    SingleGroupCluster::delay_messages(*server, &Message::is_write);
  }
  cluster.move_disk();
  cluster.run_for(1s);
  cluster.get_host(1).crash();
  // No peer evicts server 0 during its restart.
  for (ServerNode* server : cluster.get_servers()) {
    server->set_paused(server != &cluster.get_server(0));
  }
  cluster.get_server(0).crash();
  cluster.get_server(0).start();
  cluster.run_for(800ms);
  ASSERT_EQ(find_member(cluster.get_map().groups(0), 0)->state(), pb::Member::UNVERIFIED);
  for (ServerNode* server : cluster.get_servers()) {
    server->set_paused(false);
  }
  cluster.run_for(10s);
  EXPECT_EQ(find_loss({0, kSectorBytes}, get_time()), SectorLoss::kDoubleFault);
}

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
