// QEMU discards the dirty log of a connection that closes, and may switch before it reconnects.
#include "export_fixture.h"

namespace flowdisk::vhost {
namespace {

using testing::HasSubstr;

class LostLog : public ExportFixture {
 protected:
  LostLog() {
    guest.front_end.start_log();
    run_turns();
    EXPECT_EQ(execute_write(), VIRTIO_BLK_S_OK);
  }

  void switch_to_destination() {
    agent.emplace(process, paths);
    guest.front_end.continue_in_new_process(kSocketPath);
    simulation.run_for(10ms);
  }

  void stop_queues() {
    guest.front_end.stop_queues();
    run_turns();
    ASSERT_TRUE(guest.front_end.are_queues_stopped());
  }

  int execute_write() {
    guest.statuses.clear();
    guest.submit_write(1, {0, kSectorBytes}, 1);
    complete_requests();
    return guest.statuses.at(0).second;
  }
};

TEST_F(LostLog, FailsTheRequestsOfTheDestinationUntilAReset) {
  switch_to_destination();
  EXPECT_EQ(execute_write(), VIRTIO_BLK_S_IOERR);
  EXPECT_THAT(agent->registry.get_failures().latest_error.message, HasSubstr("live migration"));
  restart_agent();
  EXPECT_EQ(execute_write(), VIRTIO_BLK_S_IOERR);
  stop_queues();
  switch_to_destination();
  EXPECT_EQ(execute_write(), VIRTIO_BLK_S_IOERR);
  stop_queues();
  for (const sim::GuestDriver::Queue& queue : guest.driver.get_queues()) {
    queue.used->flags = 0;
  }
  guest.front_end.start_queues();
  EXPECT_EQ(execute_write(), VIRTIO_BLK_S_OK);
}

TEST_F(LostLog, IsHarmlessIfTheSourceReconnectsBeforeTheSwitch) {
  restart_agent();
  EXPECT_EQ(execute_write(), VIRTIO_BLK_S_OK);
  stop_queues();
  switch_to_destination();
  EXPECT_EQ(execute_write(), VIRTIO_BLK_S_OK);
}

TEST_F(LostLog, IsForgottenWhenTheMigrationIsCancelled) {
  guest.front_end.send_message(MessageType::kSetFeatures, {}, sim::VhostFrontEnd::kFeatures);
  run_turns();
  switch_to_destination();
  EXPECT_EQ(execute_write(), VIRTIO_BLK_S_OK);
}

}  // namespace
}  // namespace flowdisk::vhost
