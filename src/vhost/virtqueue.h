// The device's side of one split virtqueue (section 2.7 of the virtio specification, version 1.2).
//
// A saved or migrated VM has no inflight region, only an index into the available ring. So the
// slots of that ring from the used index on always hold the incomplete requests, in their order. A
// driver may fill that ring only once, so each slot gets its value back before the used index
// passes it. Until then the used ring's unpublished element of the same index has that value.
// While a completion changes slots, the used ring's flags identify it for the case of a crash.
//
// The rings have no common order. So the unpublished used elements also hold a *start mark* for
// each incomplete write that may have taken effect. Marked writes that overlap are in one ring.
#pragma once

#include <bitset>
#include <deque>
#include <optional>

#include "vhost/guest_memory.h"
#include "vhost/inflight_region.h"

namespace flowdisk::vhost {

/// What the front end has set up for all queues of a connection.
struct DeviceState {
  uint64_t features = 0;
  std::shared_ptr<const GuestMemory> memory = std::make_shared<GuestMemory>();
  DirtyLog log;
  std::optional<InflightRegion> inflight_region;
  /// A ring has started with `kLostPagesFlag`, or gets it. Every request to the disk then fails.
  bool has_lost_pages = false;
};

/// The buffers of one request.
struct DescriptorChain {
  /// Keeps the buffers mapped.
  std::shared_ptr<const GuestMemory> memory;
  GuestBuffer readable;
  GuestBuffer writable;
  uint32_t descriptor_count = 0;
};

class Virtqueue {
 public:
  /// `state` outlives the queue.
  Virtqueue(DeviceState& state, uint32_t index) : state_(state), index_(index) {}

  uint32_t get_index() const { return index_; }

  /// These two fail on a started queue.
  Result<> set_size(uint32_t size);
  /// Without a value, the next start continues from the ring's used index.
  Result<> set_base(std::optional<uint16_t> available_index);
  Result<> set_addresses(const vhost_vring_addr& addresses);
  /// Starts the queue, if it is stopped.
  Result<> set_kick(std::unique_ptr<Event> kick);
  /// `call` is null if the driver polls.
  void set_call(std::unique_ptr<Event> call);
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  /// Updates the used ring's flags (ring_state.h). Requires mapped rings.
  void store_state();
  /// Finds the rings in `DeviceState::memory`, and gives a failed queue another attempt.
  void handle_memory_changed();

  /// Takes no more requests.
  void begin_stop() { is_stopping_ = true; }
  /// Makes the taken requests interrupted ones, or available ones without an inflight region.
  void return_requests();
  /// Returns nothing while a request is taken, and otherwise the index at which to continue.
  std::optional<uint16_t> finish_stop();
  /// Takes no more requests, until a restart or a change of the memory table.
  void mark_failed() { has_failed_ = true; }

  bool is_started() const { return kick_ != nullptr; }
  bool is_running() const { return is_started() && is_enabled_ && !is_stopping_ && !has_failed_; }

  /// Returns the requests that were in flight before the start. They then count as taken.
  std::vector<InflightRequest> take_interrupted_requests();
  /// Returns the heads of the requests that are yet to be taken. Requires a started queue.
  std::vector<uint16_t> list_available_heads() const;
  /// Returns the head of the next request. If there is none, the driver's next one causes a kick.
  Result<std::optional<uint16_t>> peek_request();
  /// `head` is the result of `peek_request`.
  void take_request(uint16_t head);
  /// Takes the available requests up to the last marked one, and returns their heads.
  std::vector<uint16_t> take_marked_prefix();
  /// `head` is an incomplete write, which may take effect from now on.
  void add_start_mark(uint16_t head);
  /// `heads` are incomplete. A crash within the call loses none of those that have a mark, if they
  /// come first and keep their order.
  void replace_start_marks(std::span<const uint16_t> heads);
  const std::deque<uint16_t>& get_marked_heads() const { return marked_heads_; }
  bool has_start_mark(uint16_t head) const { return is_marked_.test(head); }
  /// Returns false if a write without a mark may have started, as under release 0.3.0.
  bool are_marks_complete() const { return are_marks_complete_; }
  void declare_marks_complete();
  Result<> read_chain(uint16_t head, DescriptorChain& chain) const;
  void complete_request(uint16_t head, uint32_t written_bytes);
  /// Interrupts the driver if it waits for one of the completions since the last call.
  void notify_driver();
  /// Needs the event index feature, and returns 0 without it.
  size_t count_unread_completions() const;
  /// Returns true if there are such completions, and the driver is known to report its progress.
  bool is_driver_behind() const;
  /// Returns their heads. Requires a started queue.
  std::vector<uint16_t> list_unread_heads() const;
  /// The guest has reset the device, and will not read what it left at the stop.
  void forget_unread_completions() { unread_count_at_stop_ = 0; }
  /// Returns true if the used index of the started queue is not 0.
  bool has_completed_requests() const { return used_index_ != 0; }
  /// Returns true if the queue has been stopped on this connection.
  bool was_stopped() const { return stop_position_.has_value(); }
  /// Returns true if the started queue does not continue where it stopped.
  bool was_reset() const { return stop_position_ && *stop_position_ != get_used_position(); }

 private:
  struct Rings {
    std::shared_ptr<const GuestMemory> memory;
    vring_desc* descriptors = nullptr;
    vring_avail* available = nullptr;
    vring_used* used = nullptr;
    uint64_t available_guest_address = 0;
  };

  /// The address of the used ring, and its index.
  using UsedPosition = std::pair<uint64_t, uint16_t>;

  UsedPosition get_used_position() const { return {addresses_.used_user_addr, used_index_}; }
  Result<> map_rings();
  Result<> start_rings();
  /// Makes the request of a completion that a crash has interrupted the first available one, and
  /// returns its head.
  std::optional<uint16_t> undo_interrupted_completion();
  /// The completion of `interrupted_head` may have removed its mark.
  void load_start_marks(std::optional<uint16_t> interrupted_head);
  /// Frees the next used element of its mark, and removes that of `completed_head`.
  void advance_start_marks(uint16_t completed_head);
  /// Returns the upper half of the `id` of the used element `offset` after the used index.
  uint16_t& get_mark_word(size_t offset) const;
  /// Returns the used ring's flags outside a completion.
  uint16_t encode_state() const;
  /// Includes the available ones.
  size_t count_incomplete_requests() const;
  void recover_requests();
  /// Stores the first `count` of `incomplete_heads_` to their slots.
  void store_incomplete_heads(size_t count);
  /// Like `store_available_slot`, but first saves the driver's value.
  void replace_available_slot(uint16_t index, uint16_t head);
  uint16_t load_available_slot(uint16_t index) const;
  void store_available_slot(uint16_t index, uint16_t head);
  Result<> check_stopped() const;
  bool has_event_index() const { return (state_.features & kFeatureEventIndex) != 0; }
  uint16_t& get_used_event() const { return rings_.available->ring[size_]; }
  /// Stores to a field of the used ring, and logs it.
  template <typename Word>
  void store_used_word(Word& word, Word value);

  DeviceState& state_;
  const uint32_t index_;
  uint32_t size_ = 0;
  vhost_vring_addr addresses_{};
  std::unique_ptr<Event> kick_;
  std::unique_ptr<Event> call_;
  bool starts_at_used_index_ = false;
  bool is_enabled_ = false;
  bool is_stopping_ = false;
  bool has_failed_ = false;

  Rings rings_;
  uint16_t next_available_index_ = 0;
  /// The latest value that was read from the available ring.
  uint16_t available_index_ = 0;
  uint16_t used_index_ = 0;
  /// `used_index_` at the last `notify_driver`.
  uint16_t notified_index_ = 0;
  size_t unread_count_at_stop_ = 0;
  /// Of the taken and the interrupted requests, whose slots precede `next_available_index_`.
  std::deque<uint16_t> incomplete_heads_;
  /// In the order of their used elements, which are the first unpublished ones.
  std::deque<uint16_t> marked_heads_;
  bool are_marks_complete_ = false;
  std::optional<UsedPosition> stop_position_;
  /// By head.
  std::bitset<kMaxQueueSize> is_taken_;
  std::bitset<kMaxQueueSize> is_marked_;
  std::bitset<kMaxQueueSize> was_completed_;
  /// The driver has reused a head while its event index was 0. Linux leaves that index at 0 in a
  /// queue that it polls, and sets no flag.
  bool is_polled_ = false;
  std::vector<InflightRequest> interrupted_requests_;
};

}  // namespace flowdisk::vhost
