// A write that may have taken effect goes first in the next QEMU process (vhost/virtqueue.h).
#include "export_fixture.h"
#include "vhost/device.h"

namespace flowdisk::vhost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ByteRange kSector{0, kSectorBytes};

class StartMarks : public ExportFixture {
 protected:
  StartMarks() { get_backend().has_write_runs = true; }

  /// Each byte of the data is `tag`.
  void submit_write(uint8_t tag, uint16_t queue_index, ByteRange range = kSector) {
    const std::vector data(range.length, std::byte{tag});
    guest.driver.submit_request({VIRTIO_BLK_T_OUT, tag, range, data, 0, queue_index});
    run_turns();
  }

  void stop_queues() {
    guest.front_end.stop_queues();
    simulation.run_for(kStopTimeout + 1ms);
    ASSERT_TRUE(guest.front_end.are_queues_stopped());
  }

  /// The new agent takes one request at a time, as with a low limit.
  void replace_agent() {
    agent.emplace(process, paths).backend.has_write_runs = true;
    agent->server.set_limits(1, 0);
  }

  void migrate_guest() {
    replace_agent();
    guest.front_end.continue_in_new_process(kSocketPath);
    simulation.run_for(10ms);
  }

  /// Leaves the rings as release 0.3.0 does.
  void remove_marks() {
    for (const sim::GuestDriver::Queue& queue : guest.driver.get_queues()) {
      queue.used->flags = (queue.used->flags & 2) != 0 ? 0 : queue.used->flags;
      for (vring_used_elem& element :
           std::span(queue.used->ring, guest.driver.get_options().queue_size)) {
        element.id %= 1 << 16;
      }
    }
  }

  /// Completes the requests in turn. Returns the first byte of each write to `kSector`, and 0 for
  /// each read of it.
  std::vector<int> take_values() {
    std::vector<int> values;
    for (run_turns(); !get_backend().requests.empty(); run_turns()) {
      if (const frontend::Request& request = get_backend().requests.front();
          request.range.overlaps(kSector)) {
        values.push_back(request.data.empty() ? 0 : std::to_integer<int>(*request.data.data()));
      }
      get_backend().complete_request();
    }
    return values;
  }

  /// Write 1 has started in the last queue, behind two other writes. A read and write 2 wait.
  void start_write_in_last_queue() {
    submit_write(8, 3, {kMiB, kSectorBytes});
    submit_write(9, 3, {2 * kMiB, kSectorBytes});
    submit_write(1, 3);
    guest.submit_read(7, kSector, 0);
    submit_write(2, 0);
  }
};

TEST_F(StartMarks, AreAbsentFromWritesThatWaitInTheRingDuringAMigration) {
  stop_queues();
  submit_write(1, 0);
  submit_write(9, 0, {kMiB, kSectorBytes});
  submit_write(2, 0);
  migrate_guest();
  EXPECT_THAT(take_values(), ElementsAre(1, 2));
}

TEST_F(StartMarks, PutAReturnedWriteBeforeTheRequestsOfOtherQueues) {
  start_write_in_last_queue();
  stop_queues();
  migrate_guest();
  EXPECT_THAT(take_values(), ElementsAre(1, 0, 2));
}

TEST_F(StartMarks, OutliveFurtherMigrationsAndACrashOfTheDestination) {
  start_write_in_last_queue();
  migrate_guest();
  get_backend().complete_request();
  stop_queues();
  migrate_guest();
  replace_agent();
  simulation.run_for(1100ms);
  EXPECT_THAT(take_values(), ElementsAre(1, 0, 2));
}

TEST_F(StartMarks, PutARunBeforeTheStalledReadThatItHasOvertaken) {
  guest.submit_read(7, kSector);
  submit_write(1, 0);
  submit_write(2, 0);
  frontend::Request& read = get_backend().requests.at(0);
  read.client->record_stall(read);
  run_turns();
  migrate_guest();
  EXPECT_THAT(take_values(), ElementsAre(2, 2, 0));
}

TEST_F(StartMarks, LeaveAWriteBehindTheReadForWhichItHasWaited) {
  guest.submit_read(7, kSector);
  submit_write(1, 0);
  migrate_guest();
  EXPECT_THAT(take_values(), ElementsAre(0, 1));
}

TEST_F(StartMarks, AreInferredFromTheRingsOfAnOlderSource) {
  start_write_in_last_queue();
  submit_write(3, 3);
  stop_queues();
  remove_marks();
  migrate_guest();
  submit_write(4, 1);
  EXPECT_THAT(take_values(), ElementsAre(3, 3, 0, 4, 2));
}

TEST_F(StartMarks, AreInferredFromTheInflightRegionOfAnOlderAgent) {
  submit_write(1, 3);
  submit_write(2, 3);
  guest.submit_read(7, kSector, 1);
  run_turns();
  submit_write(3, 0);
  remove_marks();
  replace_agent();
  simulation.run_for(1100ms);
  migrate_guest();
  EXPECT_THAT(take_values(), ElementsAre(2, 2, 3, 0));
}

class ReturnedRead : public StartMarks {
 protected:
  ReturnedRead() {
    guest.submit_read(7, kSector);
    submit_write(1, 0);
    stop_queues();
  }

  void start_queues() {
    guest.front_end.start_queues();
    run_turns();
  }

  void stall_original() {
    frontend::Request& read = get_backend().requests.at(0);
    read.client->record_stall(read);
    run_turns();
  }
};

TEST_F(ReturnedRead, IsRepeatedBeforeALaterWrite) {
  start_queues();
  EXPECT_THAT(take_values(), ElementsAre(0, 0, 1));
}

TEST_F(ReturnedRead, BlocksNoWriteIfItHasStalledBeforeTheStart) {
  stall_original();
  start_queues();
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(0, 0));
}

TEST_F(ReturnedRead, BlocksNoWriteOnceItHasStalled) {
  start_queues();
  ASSERT_THAT(get_backend().list_offsets(), ElementsAre(0));
  stall_original();
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(0, 0));
}

class ReadOfSeveralParts : public ExportFixture {
 protected:
  ReadOfSeveralParts() {
    guest.submit_read(1, {0, kMaxRequestBytes + kSectorBytes});
    guest.submit_write(2, {kMaxRequestBytes, kSectorBytes});
    run_turns();
  }
};

TEST_F(ReadOfSeveralParts, PrecedesALaterWriteToItsLastPart) {
  for (const Operation operation : {Operation::kRead, Operation::kRead, Operation::kWrite}) {
    ASSERT_THAT(get_backend().requests,
                ElementsAre(testing::Field(&frontend::Request::operation, operation)));
    get_backend().complete_request();
    run_turns();
  }
  EXPECT_THAT(get_backend().requests, IsEmpty());
}

TEST_F(ReadOfSeveralParts, BlocksNoWriteOnceItHasStalled) {
  frontend::Request& read = get_backend().requests.at(0);
  read.client->record_stall(read);
  run_turns();
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(0, kMaxRequestBytes));
}

}  // namespace
}  // namespace flowdisk::vhost
