// The random runs excuse a loss only in the sector and period that the fault model allows.
#include "sim/seeds/fault_excuses.h"

#include <gmock/gmock.h>

#include "base/safety_rule.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;
using testing::Not;

class FaultExcusesTest : public testing::Test {
 protected:
  Duration get_time() { return cluster.get_simulation().get_elapsed(); }

  /// Server 1 loses a write, and starts without its partner.
  void read_after_rollback(absl::FunctionRef<void()> on_crashed) {
    DeviceImage image = cluster.get_server(1).device.get_durable_image();
    image_time = get_time();
    ASSERT_TRUE(cluster.write_block());
    cluster.crash_all_servers();
    restore_time = get_time();
    on_crashed();
    cluster.get_server(1).device.restore_image(std::move(image));
    for (const ServerId server : {1, 2, 3}) {
      cluster.get_server(server).start();
    }
    cluster.wait_until_up(0, false);
    cluster.run_for(5s);
    ASSERT_TRUE(cluster.read_block());
  }

  std::vector<std::string> list_violations_after(GroupId group, Duration start_time) {
    excuses.add_rollback(group, start_time, restore_time + 1ms);
    excuses.remove_rolled_back_observations(cluster.disk);
    return cluster.list_safety_violations();
  }

  void TearDown() override { removed_safety_rules = 0; }

  SingleGroupCluster cluster;
  FaultExcuses excuses{cluster};
  Duration image_time{};
  Duration restore_time{};
};

TEST_F(FaultExcusesTest, ARollbackExcusesOnlyTheWritesSinceItsImage) {
  read_after_rollback([this] { cluster.get_host(0).restart(CrashKind::kPowerLoss); });
  EXPECT_THAT(list_violations_after(1, image_time), Not(IsEmpty()));
  EXPECT_THAT(list_violations_after(0, restore_time + 1ms), Not(IsEmpty()));
  EXPECT_THAT(list_violations_after(0, image_time), IsEmpty());
}

TEST_F(FaultExcusesTest, ARollbackExcusesNoReadOfTheAgentThatGotTheAcknowledgement) {
  removed_safety_rules = uint64_t{1} << std::to_underlying(SafetyRule::kReplayWrites);
  read_after_rollback([] {});
  EXPECT_THAT(list_violations_after(0, image_time), Not(IsEmpty()));
}

TEST_F(FaultExcusesTest, ARollbackExcusesNoReadAfterALaterPowerLossOfTheHost) {
  removed_safety_rules = uint64_t{1} << std::to_underlying(SafetyRule::kReplayWrites);
  read_after_rollback([this] {
    cluster.run_for(2s);
    cluster.get_host(0).restart(CrashKind::kPowerLoss);
  });
  EXPECT_THAT(list_violations_after(0, image_time), Not(IsEmpty()));
}

TEST_F(FaultExcusesTest, ARollbackExcusesNoReadOfTheSuccessorOfAHostThatAnswers) {
  removed_safety_rules = uint64_t{1} << std::to_underlying(SafetyRule::kReplayWrites);
  cluster.get_network().heal_all();
  cluster.run_for(3s);
  read_after_rollback([this] { cluster.move_disk(); });
  EXPECT_THAT(list_violations_after(0, image_time), Not(IsEmpty()));
}

TEST_F(FaultExcusesTest, ARollbackExcusesTheSuccessorOfASilentHost) {
  excuses.start_silence("host-0");
  read_after_rollback([this] { cluster.move_disk(); });
  EXPECT_THAT(list_violations_after(1, image_time), Not(IsEmpty()));
  EXPECT_THAT(list_violations_after(0, image_time), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
