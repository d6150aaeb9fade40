// Well-formed rings: the requests, their limits, and the cost of serving them.
#include "unit/vhost/export_fixture.h"
#include "vhost/block_format.h"
#include "vhost/device.h"

namespace flowdisk::vhost {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

class Requests : public ExportFixture {};

TEST_F(Requests, TransferTheirDataInEveryQueue) {
  uint16_t queue_index = 0;
  for (const uint64_t length : {kSectorBytes, kUnitBytes, 3 * kMiB + 512, kMaxRequestBytes}) {
    const ByteRange range{kDiskBytes - length, length};
    const Buffer expected = create_disk_data(range);
    guest.submit_write(1, range, queue_index);
    const ByteRange read_range{range.offset - length, length};
    guest.submit_read(2, read_range, queue_index++);
    run_turns();
    ASSERT_THAT(get_backend().requests, SizeIs(2));
    EXPECT_EQ(get_backend().requests[0].range, range);
    EXPECT_TRUE(std::ranges::equal(get_backend().requests[0].data.span(), expected.span()));
    complete_requests();
    EXPECT_THAT(std::exchange(guest.statuses, {}), ElementsAre(Pair(1, 0), Pair(2, 0)));
    EXPECT_TRUE(std::ranges::equal(guest.read_data, create_disk_data(read_range).span()));
  }
}

TEST_F(Requests, MayHaveAnyFramingInDirectDescriptors) {
  const ByteRange range{512, 1024};
  const std::span<vring_desc> table = guest.submit_read(1, range);
  // The header is split, and the status shares a descriptor with the end of the data.
  vring_desc* const descriptors = guest.driver.get_queues()[0].descriptors;
  constexpr uint16_t kWritableWithNext = VRING_DESC_F_WRITE | VRING_DESC_F_NEXT;
  descriptors[0] = {table[0].addr, 3, VRING_DESC_F_NEXT, 9};
  descriptors[9] = {table[0].addr + 3, 13, VRING_DESC_F_NEXT, 4};
  descriptors[4] = {table[1].addr, 1000, kWritableWithNext, 200};
  descriptors[200] = {table[1].addr, 0, kWritableWithNext, 7};
  descriptors[7] = {table[1].addr + 1000, 25, VRING_DESC_F_WRITE};
  std::byte& status = guest.driver.get_memory()->get_bytes()[table[1].addr + 1024];
  status = std::byte{0xff};
  complete_requests();
  EXPECT_TRUE(std::ranges::equal(guest.read_data, create_disk_data(range).span()));
  EXPECT_EQ(status, std::byte{VIRTIO_BLK_S_OK});
  EXPECT_EQ(guest.driver.get_queues()[0].used->ring[0].len, 1025);
}

TEST_F(Requests, KeepTheDataThatTheGuestHadWhenTheyWereTaken) {
  const ByteRange range{0, kUnitBytes};
  const vring_desc data = guest.submit_write(1, range)[1];
  run_turns();
  std::ranges::fill(guest.driver.get_memory()->get_bytes().subspan(data.addr, data.len),
                    std::byte{7});
  EXPECT_TRUE(
      std::ranges::equal(get_backend().requests.at(0).data.span(), create_disk_data(range).span()));
}

TEST_F(Requests, ThatAreInvalidFailWithoutTheBackend) {
  const std::vector<std::pair<sim::GuestRequest, int>> cases{
      {{VIRTIO_BLK_T_IN, 0, {kDiskBytes - 512, 1024}}, VIRTIO_BLK_S_IOERR},
      {{VIRTIO_BLK_T_OUT, 0, {~uint64_t{511}, 1024}}, VIRTIO_BLK_S_IOERR},
      {{VIRTIO_BLK_T_OUT, 0, {0, 100}}, VIRTIO_BLK_S_IOERR},
      {{VIRTIO_BLK_T_IN, 0, {kDiskBytes - kMaxRequestBytes, kMaxRequestBytes + 512}},
       VIRTIO_BLK_S_IOERR},
      {{VIRTIO_BLK_T_DISCARD, 0, {kDiskBytes, 512}}, VIRTIO_BLK_S_IOERR},
      {{VIRTIO_BLK_T_WRITE_ZEROES, 0, {0, kGiB + 512}}, VIRTIO_BLK_S_IOERR},
      {{VIRTIO_BLK_T_DISCARD, 0, {0, 512}, {}, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP},
       VIRTIO_BLK_S_UNSUPP},
      {{VIRTIO_BLK_T_WRITE_ZEROES, 0, {0, 512}, {}, 2}, VIRTIO_BLK_S_UNSUPP},
      {{VIRTIO_BLK_T_SCSI_CMD}, VIRTIO_BLK_S_UNSUPP},
      {{VIRTIO_BLK_T_FLUSH}, VIRTIO_BLK_S_OK},
      {{VIRTIO_BLK_T_IN}, VIRTIO_BLK_S_OK},
  };
  for (const auto& [request, status] : cases) {
    guest.driver.submit_request(request);
    run_turns();
    EXPECT_THAT(std::exchange(guest.statuses, {}), ElementsAre(Pair(0, status))) << request.type;
  }
  // A read whose buffer is not writable.
  guest.submit_read(1)[1].flags = VRING_DESC_F_NEXT;
  run_turns();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, VIRTIO_BLK_S_IOERR)));
  EXPECT_THAT(get_backend().requests, IsEmpty());
  EXPECT_EQ(agent->registry.get_failures().request_count, 7);
}

TEST_F(Requests, AboveTheBackendsMaximumRunAsConsecutiveParts) {
  const ByteRange range{512, 2 * kMaxRequestBytes + 512};
  guest.submit_write(1, range);
  for (uint64_t offset = range.offset; offset < range.end(); offset += kMaxRequestBytes) {
    // A repetition after a refusal has the data of its own part.
    run_turns();
    get_backend().fail_request(ErrorCode::kNoSpace);
    simulation.run_for(kSpaceRetryInterval + 1ms);
    ASSERT_THAT(get_backend().requests, SizeIs(1));
    const ByteRange part{offset, std::min(kMaxRequestBytes, range.end() - offset)};
    EXPECT_EQ(get_backend().requests[0].range, part);
    EXPECT_TRUE(
        std::ranges::equal(get_backend().requests[0].data.span(), create_disk_data(part).span()));
    EXPECT_THAT(guest.statuses, IsEmpty());
    get_backend().complete_request();
  }
  run_turns();
  guest.submit_read(2, range);
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0), Pair(2, 0)));
  EXPECT_TRUE(std::ranges::equal(guest.read_data, create_disk_data(range).span()));
  EXPECT_EQ(guest.driver.get_queues()[0].used->ring[1].len, range.length + 1);
  EXPECT_EQ(agent->memory.get_usage(), 0);
  EXPECT_EQ(agent->registry.get_failures().request_count, 0);
}

TEST_F(Requests, OfSeveralPartsEndAtTheFirstError) {
  guest.submit_read(1, {0, 3 * kMaxRequestBytes});
  run_turns();
  get_backend().complete_request();
  run_turns();
  get_backend().fail_request(ErrorCode::kIo);
  run_turns();
  EXPECT_THAT(get_backend().requests, IsEmpty());
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, VIRTIO_BLK_S_IOERR)));
}

TEST_F(Requests, WaitForTheLastPartOfAnOverlappingWrite) {
  guest.submit_write(1, {0, kMaxRequestBytes + 1024});
  guest.submit_read(2, {kMaxRequestBytes, 512});
  guest.submit_write(3, {kMaxRequestBytes + 512, 512});
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0), Pair(2, 0), Pair(3, 0)));
}

TEST(BlockConfig, HasLimitsThatKnownDriversAccept) {
  virtio_blk_config config;
  std::memcpy(&config, encode_block_config(kDiskBytes).data(), sizeof(config));
  EXPECT_GE(config.size_max, kMiB) << "FreeBSD's maxphys";
  const uint64_t request_bytes = uint64_t{config.size_max} * config.seg_max;
  EXPECT_LT(request_bytes, 4 * kGiB) << "SeaBIOS computes this in 32 bits";
  EXPECT_NE(static_cast<uint16_t>(request_bytes / config.blk_size), 0) << "SeaBIOS's sector count";
  EXPECT_LT(config.max_discard_sectors * kSectorBytes, 4 * kGiB)
      << "FreeBSD computes this in 32 bits";
}

TEST_F(Requests, DiscardAndWriteZeroesZeroTheirRange) {
  guest.driver.submit_request({VIRTIO_BLK_T_DISCARD, 1, {512, kGiB}, {}, 0, 0});
  guest.driver.submit_request({VIRTIO_BLK_T_WRITE_ZEROES, 2, {4 * kGiB, 512}, {}, 1, 0});
  run_turns();
  ASSERT_THAT(get_backend().requests, SizeIs(2));
  EXPECT_THAT(get_backend().requests,
              Each(testing::Field(&frontend::Request::operation, Operation::kZero)));
  EXPECT_EQ(get_backend().requests[0].range, (ByteRange{512, kGiB}));
  EXPECT_EQ(get_backend().requests[1].range, (ByteRange{4 * kGiB, 512}));
}

TEST(SerialNumber, DiffersBetweenLongNamesWithOnePrefix) {
  const Buffer first = encode_serial_number("payments-database-replica-1");
  EXPECT_EQ(first.size(), VIRTIO_BLK_ID_BYTES);
  EXPECT_FALSE(
      std::ranges::equal(first.span(), encode_serial_number("payments-database-replica-2").span()));
}

TEST_F(Requests, WaitInTheRingBeyondTheMemoryLimit) {
  for (uint64_t index = 0; index < 3; ++index) {
    guest.submit_read(index, {index * kGiB, kMaxRequestBytes});
  }
  run_turns();
  // A small request on another queue does not overtake the one that waits.
  get_backend().complete_request();
  guest.submit_read(3, {3 * kGiB, 512}, 1);
  run_turns();
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(kGiB, 2 * kGiB));
  complete_requests();
  EXPECT_THAT(guest.statuses, SizeIs(4));
  EXPECT_EQ(agent->memory.get_usage(), 0);
}

TEST_F(Requests, WaitInTheRingBeyondTheCountLimit) {
  Guest deep_guest(process, paths, {.queue_count = 2, .queue_size = 1024});
  for (uint64_t tag = 0; tag < 2048; ++tag) {
    deep_guest.submit_read(tag, {0, 512}, tag % 2);
  }
  run_turns();
  EXPECT_THAT(get_backend().requests, SizeIs(frontend::kMaxConnectionRequestCount));
  complete_requests();
  EXPECT_THAT(deep_guest.statuses, SizeIs(2048));
}

TEST_F(Requests, WaitInTheRingBeyondOneSecondOfTheLimit) {
  agent->server.set_limits(100, 0);
  for (uint64_t tag = 0; tag < 20; ++tag) {
    guest.submit_read(tag, {0, 32 * kUnitBytes});
  }
  run_turns();
  EXPECT_THAT(get_backend().requests, SizeIs(4));
  get_backend().complete_request();
  run_turns();
  EXPECT_THAT(get_backend().requests, SizeIs(4));
  agent->server.set_limits(0, 2 * kMiB);
  run_turns();
  EXPECT_THAT(get_backend().requests, SizeIs(8));
  // A request above the limit runs alone.
  agent->server.set_limits(1, 1);
  complete_requests();
  EXPECT_THAT(guest.statuses, SizeIs(20));
}

TEST_F(Requests, ThatWaitForADiscardHoldNoBudget) {
  // The budget is that of the limit, of the bandwidth cap, and of the connection's memory.
  for (const auto& [units, bytes, admitted_count] :
       {std::tuple<uint64_t, uint64_t, size_t>{100, 0, 1}, {0, kMiB, 1}, {0, 0, 2}}) {
    agent->server.set_limits(units, bytes);
    guest.statuses.clear();
    guest.driver.submit_request({VIRTIO_BLK_T_DISCARD, 0, {0, kGiB}, {}, 0, 0});
    for (const uint64_t tag : {1, 2, 3}) {
      guest.submit_read(tag, {kMiB, kMaxRequestBytes - kMiB});
    }
    guest.submit_read(4, {kGiB, 512});
    run_turns();
    ASSERT_THAT(get_backend().list_offsets(), ElementsAre(0, kGiB));
    get_backend().complete_request();
    get_backend().complete_request();
    run_turns();
    EXPECT_THAT(get_backend().requests, SizeIs(admitted_count));
    complete_requests();
    EXPECT_THAT(guest.statuses, SizeIs(5));
    EXPECT_EQ(agent->memory.get_usage(), 0);
  }
}

TEST_F(Requests, ThatWriteOvertakeAStalledReadThatHasWaitedForADiscard) {
  guest.driver.submit_request({VIRTIO_BLK_T_DISCARD, 1, {0, kMiB}, {}, 0, 0});
  guest.submit_read(2, {0, 1024});
  guest.submit_write(3, {512, 512});
  run_turns();
  get_backend().complete_request();
  run_turns();
  ASSERT_THAT(get_backend().list_offsets(), ElementsAre(0));
  frontend::Request& read = get_backend().requests.front();
  read.client->record_stall(read);
  run_turns();
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(0, 512));
  const frontend::Request& overtaken = get_backend().requests.front();
  EXPECT_TRUE(overtaken.client->is_overtaken(overtaken));
  complete_requests();
}

TEST_F(Requests, ThatReadDoNotWaitForAWriteZeroesWithoutSpace) {
  guest.driver.submit_request({VIRTIO_BLK_T_WRITE_ZEROES, 1, {0, kMiB}, {}, 0, 0});
  guest.submit_read(2);
  guest.submit_write(3, {0, 512});
  run_turns();
  get_backend().fail_request(ErrorCode::kNoSpace);
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(2, 0)));
  simulation.run_for(kSpaceRetryInterval);
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(2, 0), Pair(1, 0), Pair(3, 0)));
}

TEST_F(Requests, OfAFullQueueAlternateWithThoseOfAnother) {
  for (uint64_t tag = 0; tag < 256; ++tag) {
    guest.submit_read(tag, {0, 512});
  }
  guest.submit_read(0, {kGiB, 512}, 3);
  run_turns();
  const std::vector<uint64_t> offsets = get_backend().list_offsets();
  EXPECT_LT(std::ranges::find(offsets, kGiB) - offsets.begin(), 130);
}

TEST_F(Requests, ThatWaitForADiscardHoldNoBudgetInAFullPool) {
  agent->server.set_limits(100, 0);
  guest.submit_write(0, {2 * kGiB, 512});
  guest.driver.submit_request({VIRTIO_BLK_T_DISCARD, 1, {0, kGiB}, {}, 0, 0});
  guest.submit_read(2, {kMiB, kMiB});
  run_turns();
  get_backend().fail_request(ErrorCode::kNoSpace);
  guest.submit_read(3, {kGiB, 512});
  run_turns();
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(0, kGiB));
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0), Pair(3, 0), Pair(2, 0)));
}

TEST_F(Requests, ThatReadWaitForAWriteThatWaitsForAnother) {
  guest.submit_write(1, {0, 512});
  guest.submit_write(2, {0, 1024});
  guest.submit_read(3, {512, 512});
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0), Pair(2, 0), Pair(3, 0)));
}

TEST_F(Requests, ThatReadDoNotWaitForAWriteBehindOneWithoutSpace) {
  guest.submit_write(1, {0, 512});
  guest.submit_write(2, {0, 512});
  guest.submit_read(3);
  run_turns();
  get_backend().fail_request(ErrorCode::kNoSpace);
  guest.submit_read(4);
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(3, 0), Pair(4, 0)));
}

TEST_F(Requests, CopyAtMostHalfAMebibyteInOneTurn) {
  for (const bool is_write : {false, true}) {
    const uint64_t turn_count = guest.get_channel().turn_count;
    const ByteRange range{0, kMaxRequestBytes};
    is_write ? guest.submit_write(1, range) : guest.submit_read(1, range);
    complete_requests();
    EXPECT_GE(guest.get_channel().turn_count - turn_count, kMaxRequestBytes / (512 * kKiB));
  }
}

TEST_F(Requests, InOneBatchShareOneKickAndOneInterrupt) {
  const sim::GuestDriver::Queue& queue = guest.driver.get_queues()[0];
  const uint64_t call_count = queue.call->signal_count;
  for (uint64_t tag = 0; tag < 16; ++tag) {
    guest.submit_read(tag);
  }
  complete_requests();
  EXPECT_THAT(guest.statuses, SizeIs(16));
  EXPECT_EQ(queue.kick->signal_count, 1);
  EXPECT_EQ(queue.call->signal_count - call_count, 1);
}

TEST_F(Requests, ContinueAfterTheRingIndexesWrap) {
  for (int batch = 0; batch < 300; ++batch) {
    for (uint64_t tag = 0; tag < 255; ++tag) {
      guest.driver.submit_request({.type = VIRTIO_BLK_T_FLUSH, .queue_index = 0});
    }
    run_turns();
    ASSERT_THAT(std::exchange(guest.statuses, {}), SizeIs(255));
  }
}

TEST_F(Requests, NoneMeansNoEvent) {
  guest.submit_read(1);
  complete_requests();
  const uint64_t event_count = simulation.get_event_count();
  simulation.run_for(1h);
  EXPECT_EQ(simulation.get_event_count(), event_count);
}

TEST_F(Requests, AreUnreadUntilTheDriverTakesTheirCompletions) {
  guest.driver.set_paused(true);
  guest.submit_read(1);
  run_turns();
  const frontend::Client& client = *get_backend().requests.at(0).client;
  EXPECT_FALSE(client.has_unread_replies());
  complete_requests();
  EXPECT_TRUE(client.has_unread_replies());
  guest.front_end.stop_queues();
  run_turns();
  EXPECT_TRUE(client.has_unread_replies());
  guest.front_end.start_queues();
  guest.driver.set_paused(false);
  run_turns();
  EXPECT_FALSE(client.has_unread_replies());
}

TEST_F(Requests, AreNotUnreadInAQueueThatTheDriverPolls) {
  const sim::GuestDriver::Queue& queue = guest.driver.get_queues()[0];
  const frontend::Client* client = nullptr;
  for (uint64_t tag = 1; tag <= 3; ++tag) {
    guest.submit_read(tag);
    run_turns();
    client = get_backend().requests.at(0).client;
    complete_requests();
    // Linux never updates the event index of such a queue.
    queue.available->ring[guest.driver.get_options().queue_size] = 0;
  }
  EXPECT_FALSE(client->has_unread_replies());
}

TEST_F(Requests, AreNotUnreadAfterAResetThatStartsOnlyTheFirstQueue) {
  guest.submit_read(1);
  complete_requests();
  guest.driver.set_paused(true);
  guest.submit_read(2, {0, kUnitBytes}, 1);
  run_turns();
  const frontend::Client& client = *get_backend().requests.at(0).client;
  complete_requests();
  guest.front_end.stop_queues();
  run_turns();
  EXPECT_TRUE(client.has_unread_replies());
  const sim::GuestDriver::Queue& queue = guest.driver.get_queues()[0];
  queue.used->idx = queue.available->idx = 0;
  queue.available->ring[guest.driver.get_options().queue_size] = 0;
  guest.front_end.send_message(MessageType::kSetRingBase, {}, vhost_vring_state{0, 0});
  guest.front_end.send_message(MessageType::kSetRingKick, {queue.kick}, uint64_t{0});
  run_turns();
  EXPECT_FALSE(client.has_unread_replies());
}

TEST_F(Requests, WaitForSpaceAndFailOnOtherErrors) {
  guest.submit_write(1, {0, 512});
  for (int attempt = 0; attempt < 3; ++attempt) {
    simulation.run_for(kSpaceRetryInterval + 1ms);
    get_backend().fail_request(ErrorCode::kNoSpace);
  }
  simulation.run_for(kSpaceRetryInterval);
  EXPECT_THAT(guest.statuses, IsEmpty());
  complete_requests();
  guest.submit_read(2);
  run_turns();
  get_backend().fail_request(ErrorCode::kIo);
  run_turns();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0), Pair(2, VIRTIO_BLK_S_IOERR)));
}

TEST_F(Requests, OfAnOlderConnectionCannotWriteAfterANewerOne) {
  Guest newer_guest(process, paths, {});
  newer_guest.submit_write(1, {0, 512});
  complete_requests();
  guest.submit_write(1, {0, 512});
  guest.submit_read(2);
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, VIRTIO_BLK_S_IOERR), Pair(2, 0)));
}

}  // namespace
}  // namespace flowdisk::vhost
