// Restarts of the agent, stops of the device, resizes, memory changes and live migration.
#include "unit/vhost/export_fixture.h"
#include "vhost/device.h"

namespace flowdisk::vhost {
namespace {

using enum MessageType;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;
using testing::UnorderedElementsAre;

class LifeCycle : public ExportFixture {
 protected:
  size_t count_size_announcements() const {
    return guest.front_end.get_backend_channel().received.size() / sizeof(MessageHeader);
  }

  uint64_t read_disk_bytes() {
    guest.front_end.send_message(kGetConfig, {}, ConfigHeader{0, 8}, uint64_t{0});
    run_turns();
    uint64_t sector_count = 0;
    std::memcpy(&sector_count, &guest.get_channel().received.back().bytes.at(24), 8);
    return sector_count * kSectorBytes;
  }

  std::vector<uint64_t> take_dirty_pages() const {
    const std::span<std::byte> log = guest.front_end.get_log()->get_bytes();
    std::vector<uint64_t> pages;
    for (uint64_t page = 0; page < log.size() * 8; ++page) {
      if ((static_cast<int>(log[page / 8]) >> page % 8 & 1) != 0) {
        pages.push_back(page);
      }
    }
    std::ranges::fill(log, std::byte{});
    return pages;
  }
};

TEST_F(LifeCycle, RestartRepeatsExactlyTheIncompleteRequestsInTheirOrder) {
  for (uint64_t tag = 0; tag < 6; ++tag) {
    guest.submit_write(tag, {tag * kMiB, 512}, 2 - tag % 3);
    run_turns();
  }
  get_backend().complete_request(4);
  get_backend().complete_request(3);
  run_turns();
  guest.submit_read(6, {6 * kMiB, 512});
  for (int restart = 0; restart < 2; ++restart) {
    restart_agent();
    EXPECT_THAT(get_backend().list_offsets(), ElementsAre(0, kMiB, 2 * kMiB, 5 * kMiB, 6 * kMiB));
  }
  complete_requests();
  EXPECT_THAT(guest.statuses, UnorderedElementsAre(Pair(0, 0), Pair(1, 0), Pair(2, 0), Pair(3, 0),
                                                   Pair(4, 0), Pair(5, 0), Pair(6, 0)));
}

TEST_F(LifeCycle, OverlappingWritesRunOneAtATimeAcrossQueuesAndRestarts) {
  guest.submit_write(1, {0, 4096}, 3);
  run_turns();
  guest.submit_write(2, {3584, 1024}, 0);
  guest.driver.submit_request({VIRTIO_BLK_T_DISCARD, 3, {4096, 512}, {}, 0, 0});
  guest.submit_write(4, {4608, 512}, 0);
  run_turns();
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(0, 4608));
  // This one is still in the ring of the queue that starts first.
  guest.submit_write(5, {512, 512}, 0);
  restart_agent();
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(0, 4608));
  get_backend().complete_request();
  run_turns();
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(4608, 3584, 512));
  get_backend().complete_request(1);
  run_turns();
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(4608, 512, 4096));
}

TEST(InflightRecord, IsRightWhereverTheProcessEndsInACompletion) {
  struct Memory final : SharedMemory {
    std::span<std::byte> get_bytes() const override { return file.get_bytes(); }
    sim::MemoryFile file{4096};
  };
  const InflightDescription description{.queue_count = 2, .queue_size = 8};
  for (const uint16_t used_index : {0xffff, 0}) {
    const auto memory = std::make_shared<Memory>();
    InflightRegion region = InflightRegion::open_region(memory, description).value();
    region.record_start(1, 5);
    region.record_start(1, 2);
    region.begin_completion(1, 5, 0);
    region = InflightRegion::open_region(memory, description).value();
    EXPECT_THAT(region.get_interrupted_queues(), ElementsAre(1));
    EXPECT_THAT(region.recover_queue(1, used_index), SizeIs(used_index == 0 ? 1 : 2));
    // The old completion must not apply to a later request with the same head.
    region.record_start(1, 5);
    EXPECT_THAT(region.recover_queue(1, 0), SizeIs(2));
  }
}

TEST_F(LifeCycle, ClosedConnectionLeavesTheRingToTheNextOne) {
  guest.submit_write(1, {0, 512});
  run_turns();
  const std::shared_ptr<sim::IpcChannel> old_channel = guest.front_end.get_channel();
  guest.front_end.reconnect();
  simulation.run_for(10ms);
  EXPECT_EQ(old_channel->mapping_count, 0);
  EXPECT_THAT(get_backend().discards, ElementsAre(Pair(1, false), Pair(1, true)));
  EXPECT_EQ(get_backend().connection_count, 1);
  ASSERT_THAT(get_backend().requests, SizeIs(2));
  get_backend().complete_request();
  run_turns();
  EXPECT_THAT(guest.statuses, IsEmpty());
  EXPECT_EQ(agent->server.get_connection_count(), 1);
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0)));
}

TEST_F(LifeCycle, StopWaitsForTakenRequestsAndLeavesTheOthersInTheRing) {
  guest.submit_read(1, {0, 512}, 2);
  run_turns();
  guest.front_end.stop_queues();
  run_turns();
  guest.submit_read(2, {512, 512}, 2);
  run_turns();
  EXPECT_FALSE(guest.front_end.are_queues_stopped());
  complete_requests();
  EXPECT_TRUE(guest.front_end.are_queues_stopped());
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0)));
  guest.front_end.start_queues();
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0), Pair(2, 0)));
}

TEST_F(LifeCycle, StopDoesNotWaitForSpace) {
  guest.submit_write(1, {0, 512}, 3);
  run_turns();
  get_backend().fail_request(ErrorCode::kNoSpace);
  // It waits for the first write, in a queue that stops earlier.
  guest.submit_write(2, {0, 512}, 0);
  run_turns();
  guest.front_end.stop_queues();
  for (run_turns(); !get_backend().requests.empty(); run_turns()) {
    get_backend().fail_request(ErrorCode::kNoSpace);
  }
  EXPECT_TRUE(guest.front_end.are_queues_stopped());
  EXPECT_THAT(guest.statuses,
              UnorderedElementsAre(Pair(1, VIRTIO_BLK_S_IOERR), Pair(2, VIRTIO_BLK_S_IOERR)));
}

TEST_F(LifeCycle, ResizeIsAnnouncedOnlyToARunningDevice) {
  EXPECT_EQ(read_disk_bytes(), kDiskBytes);
  const size_t count = count_size_announcements();
  agent->server.set_size(kDiskBytes);
  EXPECT_EQ(count_size_announcements(), count);
  agent->server.set_size(2 * kDiskBytes);
  EXPECT_EQ(count_size_announcements(), count + 1);
  EXPECT_EQ(read_disk_bytes(), 2 * kDiskBytes);

  guest.front_end.stop_queues();
  run_turns();
  agent->server.set_size(3 * kDiskBytes);
  EXPECT_EQ(count_size_announcements(), count + 1);
  guest.front_end.start_queues();
  guest.submit_read(1, {2 * kDiskBytes, 512});
  complete_requests();
  EXPECT_EQ(count_size_announcements(), count + 2);
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0)));
}

TEST_F(LifeCycle, RequestsSurviveTheRemovalAndAdditionOfTheirRegion) {
  const uint64_t size = guest.driver.get_options().memory_bytes;
  const uint64_t user_address = sim::VhostFrontEnd::kUserAddress;
  guest.submit_read(1);
  run_turns();
  guest.front_end.send_message(kRemoveMemoryRegion, {}, RegionListHeader{},
                               RegionDescription{0, size, user_address});
  run_turns();
  const ByteRange range{512, kMiB};
  const vring_desc data = guest.submit_read(2, range)[1];
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0)));
  // The second request's buffer now spans two regions.
  const uint64_t split = data.addr + 4096;
  for (const ByteRange part : {ByteRange{split, size - split}, ByteRange{0, split}}) {
    guest.front_end.send_message(
        kAddMemoryRegion, {guest.driver.get_memory()}, RegionListHeader{},
        RegionDescription{part.offset, part.length, user_address + part.offset, part.offset});
  }
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0), Pair(2, 0)));
  EXPECT_TRUE(std::ranges::equal(guest.read_data, create_disk_data(range).span()));
  // Two regions and the inflight region.
  EXPECT_EQ(guest.get_channel().mapping_count, 3);
}

TEST_F(LifeCycle, LogHasExactlyThePagesThatTheBackEndChanged) {
  guest.front_end.start_log();
  run_turns();
  guest.submit_write(1, {0, 64 * kKiB}, 1);
  guest.submit_read(2, {512, 20 * kKiB}, 2);
  guest.driver.submit_request({VIRTIO_BLK_T_GET_ID, 3, {0, VIRTIO_BLK_ID_BYTES}, {}, 0, 3});
  guest.driver.set_paused(true);
  const ByteSpan memory = guest.driver.get_memory()->get_bytes().first(kMiB);
  const std::vector old_memory(memory.begin(), memory.end());
  complete_requests();
  std::vector<uint64_t> changed_pages;
  for (uint64_t offset = 0; offset < memory.size(); offset += kLogPageBytes) {
    if (std::memcmp(&memory[offset], &old_memory[offset], kLogPageBytes) != 0) {
      changed_pages.push_back(offset / kLogPageBytes);
    }
  }
  EXPECT_GE(changed_pages.size(), 9);
  EXPECT_EQ(take_dirty_pages(), changed_pages);
}

TEST_F(LifeCycle, RestartDuringAMigrationMarksAllMemory) {
  guest.front_end.start_log();
  run_turns();
  EXPECT_THAT(take_dirty_pages(), IsEmpty());
  restart_agent();
  EXPECT_THAT(take_dirty_pages(), SizeIs(guest.driver.get_options().memory_bytes / kLogPageBytes));
}

TEST_F(LifeCycle, TrafficClassAppliesToOpenAndLaterConnections) {
  agent->server.set_traffic_class(TrafficClass::kSurplus);
  const Guest later_guest(process, paths, {});
  run_turns();
  EXPECT_THAT(
      (std::vector{guest.get_channel().traffic_class, later_guest.get_channel().traffic_class}),
      Each(TrafficClass::kSurplus));
}

TEST_F(LifeCycle, SilentConnectionsDoNotLockOutAGuest) {
  for (size_t index = 0; index < 2 * kMaxExportConnectionCount; ++index) {
    paths.connect(kSocketPath);
  }
  Guest later_guest(process, paths, {});
  later_guest.submit_read(1);
  guest.submit_read(1);
  complete_requests();
  EXPECT_THAT(later_guest.statuses, SizeIs(1));
  EXPECT_THAT(guest.statuses, SizeIs(1));
  EXPECT_EQ(get_backend().connection_count, kMaxExportConnectionCount);
}

}  // namespace
}  // namespace flowdisk::vhost
