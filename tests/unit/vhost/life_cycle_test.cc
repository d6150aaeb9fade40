// Restarts of the agent, stops of the device, resizes, memory changes and live migration.
#include "unit/vhost/export_fixture.h"
#include "vhost/device.h"

namespace flowdisk::vhost {
namespace {

using enum MessageType;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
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

TEST_F(LifeCycle, RestartRepeatsAStalledReadAfterTheWritesThatHaveOvertakenIt) {
  guest.submit_read(1, {0, 1024});
  guest.submit_write(2, {0, 512});
  run_turns();
  frontend::Request& read = get_backend().requests.front();
  read.client->record_stall(read);
  guest.submit_write(3, {512, 512}, 1);
  run_turns();
  ASSERT_THAT(get_backend().requests, SizeIs(3));
  for (int restart = 0; restart < 2; ++restart) {
    restart_agent();
    EXPECT_THAT(get_backend().requests,
                ElementsAre(Field(&frontend::Request::operation, Operation::kWrite),
                            Field(&frontend::Request::operation, Operation::kWrite)));
  }
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(2, 0), Pair(3, 0), Pair(1, 0)));
}

TEST_F(LifeCycle, FirstReadOfARestoredGuestYieldsToAWriteOfAnotherQueue) {
  guest.submit_read(1);
  complete_requests();
  // The write has no start mark, which would put it first.
  agent.reset();
  guest.submit_write(2, {0, 512}, 1);
  guest.submit_read(3, {0, 512}, 0);
  lose_inflight_region();
  restart_agent();
  ASSERT_THAT(get_backend().requests, SizeIs(1));
  const frontend::Request read = get_backend().take_request(0);
  ASSERT_TRUE(read.client->must_delay_read(read));
  read.client->delay_read(read, std::array{Buffer::allocate_zeroed(512)});
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0), Pair(2, 0), Pair(3, 0)));
  EXPECT_EQ(guest.read_data, std::vector<std::byte>(512));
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
  EXPECT_THAT(get_backend().discards, ElementsAre(Pair(1, false), Pair(1, false)));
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
  EXPECT_THAT(guest.statuses, IsEmpty());
  guest.front_end.start_queues();
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0), Pair(2, 0)));
}

TEST_F(LifeCycle, StopReturnsSlowRequestsToTheRing) {
  for (uint64_t tag = 0; tag < 4; ++tag) {
    guest.submit_write(tag, {tag * kMiB, 512});
  }
  run_turns();
  get_backend().complete_request(2);
  guest.front_end.stop_queues();
  simulation.run_for(kStopTimeout + 1ms);
  ASSERT_TRUE(guest.front_end.are_queues_stopped());
  EXPECT_THAT(get_backend().discards, ElementsAre(Pair(1, false)));
  lose_inflight_region();
  guest.front_end.start_queues();
  // Each repetition waits for its original, whose reply the guest does not get.
  for (std::vector<uint64_t> offsets{0, kMiB, 3 * kMiB};
       const uint64_t offset : std::vector(offsets)) {
    run_turns();
    ASSERT_EQ(get_backend().list_offsets(), offsets);
    get_backend().complete_request();
    offsets.erase(offsets.begin());
    offsets.push_back(offset);
  }
  run_turns();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(2, 0)));
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(0, kMiB, 3 * kMiB));
  complete_requests();
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(2, 0), Pair(0, 0), Pair(1, 0), Pair(3, 0)));
}

TEST_F(LifeCycle, ReturnedRequestsHoldUpNoOtherAfterAnyNumberOfPauses) {
  // Two copies of these would exceed the connection's memory.
  guest.submit_write(1, {0, 20 * kMiB});
  guest.submit_read(2, {kGiB, 20 * kMiB}, 1);
  run_turns();
  for (uint64_t tag = 3; tag < 6; ++tag) {
    guest.front_end.stop_queues();
    simulation.run_for(kStopTimeout + 1ms);
    ASSERT_TRUE(guest.front_end.are_queues_stopped());
    guest.front_end.start_queues();
    guest.submit_read(tag, {2 * kGiB, 20 * kMiB});
    run_turns();
    ASSERT_THAT(get_backend().list_offsets(), ElementsAre(0, kGiB, 2 * kGiB));
    get_backend().complete_request(2);
    run_turns();
    EXPECT_THAT(std::exchange(guest.statuses, {}), ElementsAre(Pair(tag, 0)));
  }
  get_backend().fail_request(ErrorCode::kIo);
  complete_requests();
  EXPECT_THAT(guest.statuses, UnorderedElementsAre(Pair(1, 0), Pair(2, 0)));
  EXPECT_EQ(agent->memory.get_usage(), 0);
  EXPECT_EQ(agent->registry.get_failures().request_count, 0);
}

TEST_F(LifeCycle, RequestOfAResetGuestWaitsForAnOverlappingReturnedWrite) {
  const std::span<vring_desc> table = guest.submit_write(1, {0, 1024});
  run_turns();
  guest.front_end.stop_queues();
  simulation.run_for(kStopTimeout + 1ms);
  // The head now holds another write.
  table[1].len = 512;
  guest.front_end.start_queues();
  run_turns();
  ASSERT_THAT(get_backend().requests, SizeIs(1));
  get_backend().complete_request();
  run_turns();
  ASSERT_THAT(get_backend().requests, SizeIs(1));
  EXPECT_EQ(get_backend().requests[0].range, (ByteRange{0, 512}));
  EXPECT_THAT(guest.statuses, IsEmpty());
}

TEST_F(LifeCycle, RepluggedDeviceAddsItsMemoryAgainOnTheSameConnection) {
  guest.front_end.stop_queues();
  run_turns();
  guest.front_end.send_message(kSetOwner, {});
  run_turns();
  EXPECT_EQ(guest.get_channel().mapping_count, 0);
  // QEMU uses this message for the new device's regions.
  guest.front_end.filter_packet = [](sim::IpcPacket& packet) {
    if (MessageType{std::to_integer<uint32_t>(packet.bytes[0])} == kSetMemoryTable) {
      packet.bytes[0] = static_cast<std::byte>(kAddMemoryRegion);
    }
  };
  guest.front_end.start_queues();
  guest.submit_read(1);
  complete_requests();
  EXPECT_FALSE(guest.get_channel().is_closed);
  EXPECT_THAT(guest.statuses, ElementsAre(Pair(1, 0)));
}

TEST_F(LifeCycle, ReconnectionsOfUnidentifiedProcessesKeepTheirWriteAccessInEitherOrder) {
  Guest newer_guest(process, paths, {});
  const auto write_sector = [this](Guest& writer) {
    writer.submit_write(1, {0, 512});
    complete_requests();
    return std::exchange(writer.statuses, {}).at(0).second;
  };
  ASSERT_EQ(write_sector(newer_guest), VIRTIO_BLK_S_OK);
  for (const auto& order : {std::array{&guest, &newer_guest}, std::array{&newer_guest, &guest}}) {
    for (Guest* reconnecting_guest : order) {
      reconnecting_guest->front_end.reconnect();
      simulation.run_for(10ms);
    }
    EXPECT_EQ(write_sector(guest), VIRTIO_BLK_S_IOERR);
    EXPECT_EQ(write_sector(newer_guest), VIRTIO_BLK_S_OK);
  }
}

TEST_F(LifeCycle, OnlyReadsAndNewWritesRunAfterAnotherHostHasWritten) {
  uint64_t generation = 0;
  for (const bool is_paused : {true, false}) {
    guest.submit_write(1, {0, 512});
    guest.submit_write(2, {0, 512});
    guest.submit_read(3, {kMiB, 512});
    run_turns();
    if (is_paused) {
      guest.front_end.stop_queues();
      simulation.run_for(kStopTimeout + 1ms);
      agent->registry.record_foreign_writer(++generation);
      guest.front_end.start_queues();
    } else {
      agent.emplace(process, paths);
      agent->registry.record_foreign_writer(++generation);
    }
    // It reaches the backend while the repetitions still wait.
    guest.submit_write(4, {kGiB, 512});
    simulation.run_for(1100ms);
    complete_requests();
    EXPECT_THAT(std::exchange(guest.statuses, {}),
                UnorderedElementsAre(Pair(1, VIRTIO_BLK_S_IOERR), Pair(2, VIRTIO_BLK_S_IOERR),
                                     Pair(3, 0), Pair(4, 0)));
    guest.submit_write(5, {0, 512});
    complete_requests();
    EXPECT_THAT(std::exchange(guest.statuses, {}), ElementsAre(Pair(5, 0)));
    EXPECT_FALSE(agent->store.state.are_repetitions_refused);
  }
}

TEST_F(LifeCycle, DevicesOfOneProcessShareTheStopTimeout) {
  Guest sibling{process, paths, {}};
  Guest unrelated{process, paths, {}};
  for (Guest* device : {&guest, &sibling, &unrelated}) {
    const char* name = device == &unrelated ? "qemu-2" : "qemu-1";
    device->front_end.filter_packet = [=](sim::IpcPacket&) {
      device->get_channel().process = name;
    };
    device->front_end.reconnect();
    simulation.run_for(10ms);
    device->submit_read(1);
    run_turns();
  }
  ASSERT_THAT(get_backend().requests, SizeIs(3));
  const auto stops_within = [&](Guest& device, Duration timeout) {
    device.front_end.stop_queues();
    simulation.run_for(timeout);
    return device.front_end.are_queues_stopped();
  };
  ASSERT_TRUE(stops_within(guest, kStopTimeout + 1ms));
  ASSERT_TRUE(stops_within(sibling, 1ms));
  EXPECT_FALSE(stops_within(unrelated, 1ms));

  // The repetition waits for the original.
  sibling.front_end.start_queues();
  run_turns();
  EXPECT_THAT(get_backend().requests, SizeIs(3));
  complete_requests();
  EXPECT_THAT(sibling.statuses, ElementsAre(Pair(1, 0)));

  // After a start, the next stop has the whole timeout.
  sibling.submit_read(2);
  run_turns();
  EXPECT_FALSE(stops_within(sibling, kStopTimeout - 1ms));
}

TEST_F(LifeCycle, GuestThatWasSavedDuringAnOutageRepeatsExactlyItsIncompleteRequests) {
  for (uint64_t tag = 0; tag < 5; ++tag) {
    guest.submit_write(tag, {tag * kMiB, 512});
  }
  run_turns();
  const std::span slots(guest.driver.get_queues()[0].available->ring, 5);
  const std::vector driver_slots(slots.begin(), slots.end());
  get_backend().complete_request(3);
  get_backend().complete_request(1);
  run_turns();
  lose_inflight_region();
  restart_agent();
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(0, 2 * kMiB, 4 * kMiB));
  complete_requests();
  // A driver may use the same heads again without a store.
  EXPECT_TRUE(std::ranges::equal(slots, driver_slots));
}

TEST_F(LifeCycle, WritesThatWaitForSpaceHoldUpNoOtherRequest) {
  constexpr uint64_t kWriteCount = 3;
  agent->server.set_limits(count_units(kMiB), 0);
  for (uint64_t tag = 0; tag < kWriteCount; ++tag) {
    guest.submit_write(tag, {tag * kMiB, kMiB});
    run_turns();
    ASSERT_THAT(get_backend().requests, SizeIs(1));
    get_backend().fail_request(ErrorCode::kNoSpace);
  }
  simulation.run_for(kSpaceRetryInterval);
  guest.submit_read(kWriteCount, {kGiB, 512}, 1);
  run_turns();
  ASSERT_THAT(get_backend().list_offsets(), ElementsAre(0, kGiB));
  EXPECT_TRUE(std::ranges::equal(get_backend().requests[0].data.span(),
                                 create_disk_data({0, kMiB}).span()));
  complete_requests();
  EXPECT_THAT(guest.statuses, UnorderedElementsAre(Pair(0, 0), Pair(1, 0), Pair(2, 0), Pair(3, 0)));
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

TEST_F(LifeCycle, SizeIsAnnouncedToAGuestThatAnotherFrontEndHasRun) {
  guest.submit_read(1);
  complete_requests();
  // The new front end reads the size before it starts the device.
  guest.front_end.filter_packet = [](sim::IpcPacket& packet) {
    if (const MessageType type{std::to_integer<uint32_t>(packet.bytes[0])};
        type == kSetRingBase || type == kSetRingKick) {
      packet.bytes[0] = static_cast<std::byte>(kResetOwner);
    }
  };
  restart_agent();
  guest.front_end.filter_packet = [](sim::IpcPacket&) {};
  EXPECT_EQ(read_disk_bytes(), kDiskBytes);
  const size_t count = count_size_announcements();
  guest.front_end.start_queues();
  run_turns();
  EXPECT_EQ(count_size_announcements(), count + 1);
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

TEST_F(LifeCycle, RestartDuringAMigrationMarksNoAddressWithoutMemory) {
  const uint64_t size = guest.driver.get_options().memory_bytes;
  const size_t region_log_bytes = size / kLogPageBytes / 8;
  const auto log = std::make_shared<sim::MemoryFile>(4 * region_log_bytes);
  guest.front_end.start_log();
  run_turns();
  guest.front_end.filter_packet = [](sim::IpcPacket& packet) {
    if (MessageType{std::to_integer<uint32_t>(packet.bytes[0])} == kSetLogBase) {
      packet = sim::encode_message(kSetOwner, {});
    }
  };
  restart_agent();
  guest.front_end.filter_packet = [](sim::IpcPacket&) {};
  guest.front_end.send_message(kAddMemoryRegion, {std::make_shared<sim::MemoryFile>(size)},
                               uint64_t{0}, RegionDescription{2 * size, size});
  guest.front_end.send_message(kSetLogBase, {log}, LogDescription{4 * region_log_bytes});
  run_turns();
  for (size_t index = 0; index < 4; ++index) {
    EXPECT_EQ(
        std::ranges::count(log->get_bytes().subspan(index * region_log_bytes, region_log_bytes),
                           index % 2 == 0 ? std::byte{0xff} : std::byte{}),
        region_log_bytes);
  }
}

TEST_F(LifeCycle, TrafficClassAppliesToOpenAndLaterConnections) {
  agent->server.set_traffic_class(TrafficClass::kSurplus);
  const Guest later_guest(process, paths, {});
  run_turns();
  EXPECT_THAT(
      (std::vector{guest.get_channel().traffic_class, later_guest.get_channel().traffic_class}),
      Each(TrafficClass::kSurplus));
}

TEST_F(LifeCycle, EvictedConnectionOutlivesItsRequests) {
  Guest evicted(process, paths, {});
  evicted.front_end.filter_packet = [](sim::IpcPacket& packet) {
    const MessageType type{std::to_integer<uint32_t>(packet.bytes[0])};
    if (type == kSetFeatures || type == kSetProtocolFeatures) {
      packet = sim::encode_message(kSetOwner, {});
    }
  };
  evicted.submit_read(1);
  run_turns();
  ASSERT_THAT(get_backend().requests, SizeIs(1));
  for (size_t index = 1; index < kMaxExportConnectionCount; ++index) {
    paths.connect(kSocketPath);
  }
  run_turns();
  ASSERT_EQ(agent->server.get_connection_count(), kMaxExportConnectionCount + 1);
  complete_requests();
  EXPECT_EQ(agent->server.get_connection_count(), kMaxExportConnectionCount);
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

TEST_F(LifeCycle, ZerosAndDiscardsWriteNoDataAndHoldUpNoRead) {
  agent->server.set_limits(2, 0);
  guest.driver.submit_request({VIRTIO_BLK_T_WRITE_ZEROES, 0, {0, 512}});
  for (uint64_t tag = 1; tag < 3; ++tag) {
    guest.driver.submit_request({VIRTIO_BLK_T_DISCARD, tag, {tag * kGiB, kGiB}});
  }
  guest.submit_read(3, {kMiB, 512});
  run_turns();
  ASSERT_THAT(get_backend().list_offsets(), ElementsAre(0, kGiB, 2 * kGiB, kMiB));
  EXPECT_EQ(get_backend().requests[0].operation, Operation::kZero);
  EXPECT_EQ(get_backend().requests[1].operation, Operation::kZero);
}

}  // namespace
}  // namespace flowdisk::vhost
