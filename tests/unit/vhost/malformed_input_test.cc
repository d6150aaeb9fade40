// A malformed ring stops its queue, and a malformed message closes its connection.
#include <functional>

#include "unit/vhost/export_fixture.h"

namespace flowdisk::vhost {
namespace {

using enum MessageType;
using sim::encode_message;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Queue = sim::GuestDriver::Queue;
using Table = std::span<vring_desc>;

constexpr sim::DriverOptions kSmallGuest{.queue_count = 2, .queue_size = 8, .memory_bytes = kMiB};

class MalformedInput : public ExportFixture {};

TEST_F(MalformedInput, InARingStopsOnlyThatQueue) {
  const std::map<std::string, std::function<void(Queue&, Table)>> faults{
      {"available index too far ahead", [](Queue& queue, Table) { queue.available->idx = 9; }},
      {"head beyond the queue", [](Queue& queue, Table) { queue.available->ring[0] = 8; }},
      {"empty indirect table", [](Queue& queue, Table) { queue.descriptors[0].len = 0; }},
      {"partial indirect descriptor", [](Queue& queue, Table) { queue.descriptors[0].len = 50; }},
      {"indirect table in no region",
       [](Queue& queue, Table) { queue.descriptors[0].addr = kMiB; }},
      {"indirect table at the end",
       [](Queue& queue, Table) { queue.descriptors[0].addr = kMiB - 8; }},
      {"indirect descriptor with a successor",
       [](Queue& queue, Table) { queue.descriptors[0].flags |= VRING_DESC_F_NEXT; }},
      {"nested table", [](Queue& queue, Table table) { table[1] = queue.descriptors[0]; }},
      {"cycle", [](Queue&, Table table) { table[1].next = 1; }},
      {"successor beyond the table", [](Queue&, Table table) { table[1].next = 3; }},
      {"buffer beyond the memory", [](Queue&, Table table) { table[1].addr = kMiB - 1; }},
      {"address overflow", [](Queue&, Table table) { table[1].addr = ~uint64_t{0}; }},
      {"huge buffer", [](Queue&, Table table) { table[1].len = ~uint32_t{0}; }},
      {"readable after writable", [](Queue&, Table table) { table[2].flags = 0; }},
      {"short header", [](Queue&, Table table) { table[0].len = 15; }},
      {"no status", [](Queue&, Table table) { table[0].flags = 0; }},
  };
  for (const auto& [name, inject_fault] : faults) {
    SCOPED_TRACE(name);
    Guest faulty_guest(process, paths, kSmallGuest);
    inject_fault(faulty_guest.driver.get_queues()[0], faulty_guest.submit_read(1));
    faulty_guest.submit_read(2, {512, 512}, 1);
    run_turns();
    EXPECT_THAT(get_backend().list_offsets(), ElementsAre(512));
    complete_requests();
    EXPECT_THAT(faulty_guest.statuses, ElementsAre(Pair(2, 0)));
    // The guest can still reset the device.
    faulty_guest.front_end.stop_queues();
    run_turns();
    EXPECT_TRUE(faulty_guest.front_end.are_queues_stopped());
  }
}

TEST_F(MalformedInput, HeadThatIsInFlightIsNotTakenTwice) {
  guest.submit_read(1);
  guest.driver.make_available(guest.driver.get_queues()[0], 0);
  run_turns();
  EXPECT_THAT(get_backend().list_offsets(), ElementsAre(0));
}

TEST_F(MalformedInput, InAMessageClosesOnlyThatConnection) {
  const sim::IpcFile memory = std::make_shared<sim::MemoryFile>(kMiB);
  const sim::IpcFile event = std::make_shared<sim::EventFile>();
  const auto foreign_region = std::make_shared<sim::MemoryFile>(kMiB);
  foreign_region->get_bytes()[0] = std::byte{1};
  const auto encode_header = [](const MessageHeader& header) {
    return sim::IpcPacket{{view_bytes(header).begin(), view_bytes(header).end()}};
  };
  const auto encode_region = [](MessageType type, sim::IpcFile file, RegionDescription region) {
    return encode_message(type, {std::move(file)}, RegionListHeader{1}, region);
  };
  const std::map<std::string, sim::IpcPacket> packets{
      {"wrong version", encode_header({1, 2, 0})},
      {"huge payload", encode_header({1, kVersion, 1U << 31})},
      {"unknown type", encode_header({99, kVersion, 0})},
      {"short payload", encode_message(kSetFeatures, {}, uint32_t{0})},
      {"too many descriptors", encode_message(kSetOwner, std::vector(9, event))},
      {"packed ring", encode_message(kSetFeatures, {}, make_feature(VIRTIO_F_RING_PACKED))},
      {"unknown protocol feature", encode_message(kSetProtocolFeatures, {}, make_feature(8))},
      {"queue index", encode_message(kSetRingEnable, {}, vhost_vring_state{256, 1})},
      {"queue size", encode_message(kSetRingSize, {}, vhost_vring_state{5, 100})},
      {"size of a started queue", encode_message(kSetRingSize, {}, vhost_vring_state{0, 4})},
      {"ring in no region", encode_message(kSetRingAddresses, {}, vhost_vring_addr{})},
      {"kick of a queue without a size", encode_message(kSetRingKick, {event}, uint64_t{5})},
      {"kick without a descriptor", encode_message(kSetRingKick, {}, kRingHasNoDescriptor)},
      {"call that is no event", encode_message(kSetRingCall, {memory}, uint64_t{0})},
      {"region count", encode_message(kSetMemoryTable, {memory}, RegionListHeader{~0U})},
      {"region beyond its file", encode_region(kSetMemoryTable, memory, {0, kMiB, 0, 1})},
      {"region that is no memory", encode_region(kSetMemoryTable, event, {0, kMiB})},
      {"region that overflows", encode_region(kAddMemoryRegion, memory, {~uint64_t{9}, kMiB})},
      {"region that overlaps", encode_region(kAddMemoryRegion, memory, {kMiB - 1, kMiB})},
      {"unknown region", encode_region(kRemoveMemoryRegion, memory, {kGiB, kMiB})},
      {"huge log", encode_message(kSetLogBase, {memory}, LogDescription{kTiB})},
      {"huge inflight region",
       encode_message(kGetInflightRegion, {}, InflightDescription{0, 0, 9999, 9999})},
      {"foreign inflight region",
       encode_message(kSetInflightRegion, {foreign_region}, InflightDescription{0, 0, 1, 8})},
      {"inflight region of a started queue",
       encode_message(kSetInflightRegion, {memory}, InflightDescription{0, 0, 1, 1})},
  };
  for (const auto& [name, packet] : packets) {
    SCOPED_TRACE(name);
    Guest faulty_guest(process, paths, kSmallGuest);
    faulty_guest.submit_read(1);
    run_turns();
    ASSERT_FALSE(faulty_guest.get_channel().is_closed);
    faulty_guest.get_channel().send_packet(packet);
    run_turns();
    guest.submit_read(1);
    complete_requests();
    EXPECT_TRUE(faulty_guest.get_channel().is_closed);
    EXPECT_EQ(faulty_guest.get_channel().mapping_count, 0);
    EXPECT_EQ(agent->server.get_connection_count(), 1);
    EXPECT_THAT(std::exchange(guest.statuses, {}), ElementsAre(Pair(1, 0)));
  }
}

TEST_F(MalformedInput, MemoryFaultNeitherWritesNorCompletes) {
  guest.submit_read(1);
  run_turns();
  guest.get_channel().has_memory_fault = true;
  complete_requests();
  EXPECT_THAT(guest.statuses, IsEmpty());
  EXPECT_TRUE(guest.get_channel().is_closed);

  Guest writer(process, paths, kSmallGuest);
  run_turns();
  writer.get_channel().has_memory_fault = true;
  writer.submit_write(1, {0, 512});
  run_turns();
  EXPECT_THAT(get_backend().requests, IsEmpty());
  EXPECT_TRUE(writer.get_channel().is_closed);
}

}  // namespace
}  // namespace flowdisk::vhost
