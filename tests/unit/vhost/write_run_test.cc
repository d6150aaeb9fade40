// Overlapping writes that execute together (frontend/write_run.h).
#include "export_fixture.h"
#include "vhost/device.h"

namespace flowdisk::vhost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class WriteRuns : public ExportFixture {
 protected:
  WriteRuns() { get_backend().has_write_runs = true; }

  /// Each byte of the data is `tag`.
  void submit_write(uint8_t tag, ByteRange range = {0, 512}, uint16_t queue_index = 0) {
    const std::vector data(range.length, std::byte{tag});
    guest.driver.submit_request({VIRTIO_BLK_T_OUT, tag, range, data, 0, queue_index});
    run_turns();
  }

  /// Returns the first byte of each request in the backend, or 0 for a read.
  std::vector<int> list_values() {
    run_turns();
    std::vector<int> values;
    for (const frontend::Request& request : get_backend().requests) {
      values.push_back(request.data.empty() ? 0 : std::to_integer<int>(*request.data.data()));
    }
    return values;
  }

  /// Completes the requests one at a time, and returns their values.
  std::vector<int> take_values() {
    std::vector<int> values;
    for (; !list_values().empty(); get_backend().complete_request()) {
      values.push_back(list_values().front());
    }
    return values;
  }
};

TEST_F(WriteRuns, EndAtAReadALargeWriteAndAnotherQueue) {
  submit_write(1);
  submit_write(2, {0, 1024});
  guest.submit_read(3, {0, 512});
  submit_write(4);
  submit_write(5);
  submit_write(6, {0, kMaxFragmentBytes + 512});
  submit_write(7, {0, 1024});
  submit_write(8, {0, 1024}, 1);
  for (const std::vector<int>& values : {std::vector{1, 2}, {2}, {0}, {4, 5}, {5}, {6}, {7}, {8}}) {
    ASSERT_EQ(list_values(), values);
    get_backend().complete_request();
  }
}

TEST_F(WriteRuns, AreRepeatedWithTheLastDataOfEachSector) {
  submit_write(1, {0, 2048});
  submit_write(2, {512, 1024});
  submit_write(3, {1024, 512});
  restart_agent();
  ASSERT_THAT(list_values(), ElementsAre(1));
  const ByteSpan data = get_backend().requests.front().data.span();
  EXPECT_THAT((std::array{data[511], data[512], data[1024], data[1536]}),
              ElementsAre(std::byte{1}, std::byte{2}, std::byte{3}, std::byte{1}));
}

TEST_F(WriteRuns, AreRepeatedWithTheirLastData) {
  submit_write(1);
  submit_write(2);
  guest.submit_read(3, {0, 512});
  submit_write(4);
  restart_agent();
  EXPECT_THAT(take_values(), ElementsAre(2, 2, 0, 4));
  // The next requests reuse the heads.
  submit_write(5);
  submit_write(6);
  EXPECT_THAT(take_values(), ElementsAre(5, 6));
}

TEST_F(WriteRuns, AreRepeatedWithTheirLastDataAfterAMigration) {
  submit_write(1);
  submit_write(2);
  guest.front_end.stop_queues();
  simulation.run_for(kStopTimeout + 1ms);
  ASSERT_TRUE(guest.front_end.are_queues_stopped());
  lose_inflight_region();
  restart_agent();
  EXPECT_THAT(take_values(), ElementsAre(2, 2));
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0), Pair(2, 0)));
}

TEST_F(WriteRuns, KeepTheirOrderIfOnlyTheFirstWriteFindsNoSpace) {
  submit_write(1);
  submit_write(2);
  get_backend().fail_request(ErrorCode::kNoSpace);
  get_backend().complete_request();
  submit_write(3);
  EXPECT_THAT(list_values(), IsEmpty());
  EXPECT_THAT(guest.statuses, IsEmpty());
  simulation.run_for(kSpaceRetryInterval);
  EXPECT_THAT(take_values(), ElementsAre(2, 2, 3));
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0), Pair(2, 0), Pair(3, 0)));
  EXPECT_EQ(agent->memory.get_usage(), 0);
}

TEST_F(WriteRuns, KeepTheBufferOfAFailedWriteUntilTheEarlierOnesComplete) {
  submit_write(1);
  submit_write(2);
  restart_agent(/*has_write_runs=*/true);
  submit_write(3, {512, 512});
  for (const ErrorCode code : {ErrorCode::kNoSpace, ErrorCode::kIo}) {
    get_backend().fail_request(code);
  }
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(3, 0)));
  simulation.run_for(kSpaceRetryInterval);
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(3, 0), Pair(1, 0), Pair(2, VIRTIO_BLK_S_IOERR)));
}

}  // namespace
}  // namespace flowdisk::vhost
