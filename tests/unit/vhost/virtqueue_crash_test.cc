// Guest memory alone identifies the incomplete requests, wherever the agent ends.
#include <gmock/gmock.h>

#include "vhost/virtqueue.h"

namespace flowdisk::vhost {
namespace {

constexpr uint16_t kQueueSize = 4;
constexpr std::array<uint16_t, kQueueSize> kDriverSlots{2, 0, 3, 1};
/// The slots and the indexes both wrap around.
constexpr uint16_t kFirstIndex = 0xfffe;

struct RingImage {
  alignas(VRING_DESC_ALIGN_SIZE) std::array<vring_desc, kQueueSize> descriptors{};
  uint16_t available_flags = 0;
  uint16_t available_index = static_cast<uint16_t>(kFirstIndex + kQueueSize);
  std::array<uint16_t, kQueueSize> slots = kDriverSlots;
  uint16_t used_event = 0;
  alignas(VRING_USED_ALIGN_SIZE) uint16_t used_flags = 0;
  uint16_t used_index = kFirstIndex;
  std::array<vring_used_elem, kQueueSize> elements{};
  uint16_t available_event = 0;
};

struct RingMemory final : SharedMemory {
  std::span<std::byte> get_bytes() const override {
    return std::as_writable_bytes(std::span(&image, 1));
  }

  mutable RingImage image;
};

/// Copies the rings after each store to them, which the queue reports to its dirty log.
struct SnapshotLog final : SharedMemory {
  std::span<std::byte> get_bytes() const override {
    snapshots.push_back(memory->image);
    return bitmap;
  }

  std::shared_ptr<RingMemory> memory = std::make_shared<RingMemory>();
  mutable std::vector<RingImage> snapshots;
  mutable std::array<std::byte, 8> bitmap{};
};

struct NullEvent final : Event {
  void send_signal() override {}
  void watch_signals(Task /*on_signal*/) override {}
};

/// Starts a queue on `image` without an inflight region, and completes its requests in the order of
/// `heads`. Checks the resulting rings, and returns their state after each store. The incomplete
/// ones of `marked_heads` must have kept their start marks.
std::vector<RingImage> complete_requests(const RingImage& image, std::span<const uint16_t> heads,
                                         std::span<const uint16_t> marked_heads = {}) {
  const auto log = std::make_shared<SnapshotLog>();
  const RingImage& rings = log->memory->image = image;
  const auto memory = std::make_shared<GuestMemory>();
  FLOWDISK_CHECK(memory->add_region({.size = sizeof(RingImage)}, log->memory));
  DeviceState state{.memory = memory};
  state.log.set_enabled(true);
  state.log.set_bitmap(log);
  Virtqueue queue(state, 0);
  FLOWDISK_CHECK(queue.set_size(kQueueSize));
  FLOWDISK_CHECK(queue.set_base(image.used_index));
  FLOWDISK_CHECK(queue.set_addresses({.flags = 1 << VHOST_VRING_F_LOG,
                                      .used_user_addr = offsetof(RingImage, used_flags),
                                      .avail_user_addr = offsetof(RingImage, available_flags)}));
  FLOWDISK_CHECK(queue.set_kick(std::make_unique<NullEvent>()));
  std::bitset<kQueueSize> is_taken;
  while (const std::optional<uint16_t> head = queue.peek_request().value_or(std::nullopt)) {
    queue.take_request(*head);
    is_taken.set(*head);
  }
  for (const uint16_t head : marked_heads) {
    // Without any mark, the order of the ring stands for them.
    EXPECT_TRUE(
        !is_taken.test(head) || queue.has_start_mark(head) ||
        (queue.get_marked_heads().empty() && head == rings.slots[rings.used_index % kQueueSize]))
        << "head " << head;
  }
  for (const uint16_t head : heads) {
    if (is_taken.test(head)) {
      queue.complete_request(head, 1);
    }
  }
  queue.finish_stop();
  EXPECT_EQ(rings.used_index, rings.available_index);
  EXPECT_TRUE(std::ranges::is_permutation(rings.elements, kDriverSlots, {}, &vring_used_elem::id));
  EXPECT_EQ(rings.slots, kDriverSlots);
  EXPECT_EQ(rings.used_flags, 0);
  return log->snapshots;
}

TEST(VirtqueueCrash, EachRequestCompletesOnceAfterTwoCrashesAtAnyStores) {
  std::array<uint16_t, kQueueSize> heads{0, 1, 2, 3};
  do {
    const std::vector<RingImage> first_crashes = complete_requests({}, heads);
    ASSERT_GE(first_crashes.size(), 3 * kQueueSize);
    for (const RingImage& first_crash : first_crashes) {
      EXPECT_EQ(first_crash.used_flags & VRING_USED_F_NO_NOTIFY, 0);
      for (const RingImage& second_crash : complete_requests(first_crash, kDriverSlots)) {
        complete_requests(second_crash, heads);
        ASSERT_FALSE(HasFailure()) << "completion order " << testing::PrintToString(heads);
      }
    }
  } while (std::ranges::next_permutation(heads).found);
}

TEST(VirtqueueCrash, StartMarksOutliveTwoCrashesAtAnyStores) {
  constexpr std::array<uint16_t, 2> kMarkedHeads{1, 0};
  RingImage image;
  for (size_t index = 0; index < kMarkedHeads.size(); ++index) {
    image.elements[(kFirstIndex + index) % kQueueSize].id = (0xfc00U + kMarkedHeads[index]) << 16;
  }
  std::array<uint16_t, kQueueSize> heads{0, 1, 2, 3};
  do {
    for (const RingImage& first_crash : complete_requests(image, heads, kMarkedHeads)) {
      for (const RingImage& second_crash : complete_requests(first_crash, heads, kMarkedHeads)) {
        complete_requests(second_crash, kDriverSlots, kMarkedHeads);
        ASSERT_FALSE(HasFailure()) << "completion order " << testing::PrintToString(heads);
      }
    }
  } while (std::ranges::next_permutation(heads).found);
}

}  // namespace
}  // namespace flowdisk::vhost
