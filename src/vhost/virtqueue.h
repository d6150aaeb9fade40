// The device's side of one split virtqueue (section 2.7 of the virtio specification, version 1.2).
#pragma once

#include <bitset>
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
  Result<> set_base(uint16_t available_index);
  Result<> set_addresses(const vhost_vring_addr& addresses);
  /// Starts the queue, if it is stopped.
  Result<> set_kick(std::unique_ptr<Event> kick);
  /// `call` is null if the driver polls.
  void set_call(std::unique_ptr<Event> call);
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  /// Finds the rings in `DeviceState::memory`, and gives a failed queue another attempt.
  void handle_memory_changed();

  /// Takes no more requests.
  void begin_stop() { is_stopping_ = true; }
  /// Returns nothing while a request is incomplete, and otherwise the next available index.
  std::optional<uint16_t> finish_stop();
  /// Takes no more requests, until a restart or a change of the memory table.
  void mark_failed() { has_failed_ = true; }

  bool is_started() const { return kick_ != nullptr; }
  bool is_running() const { return is_started() && is_enabled_ && !is_stopping_ && !has_failed_; }

  /// Returns the requests that were in flight before the start. They then count as taken.
  std::vector<InflightRequest> take_interrupted_requests();
  /// Returns the head of the next request. If there is none, the driver's next one causes a kick.
  Result<std::optional<uint16_t>> peek_request();
  /// `head` is the result of `peek_request`.
  void take_request(uint16_t head);
  Result<> read_chain(uint16_t head, DescriptorChain& chain) const;
  void complete_request(uint16_t head, uint32_t written_bytes);
  /// Interrupts the driver if it waits for one of the completions since the last call.
  void notify_driver();
  /// Needs the event index feature, and returns 0 without it.
  size_t count_unread_completions() const;

 private:
  struct Rings {
    std::shared_ptr<const GuestMemory> memory;
    vring_desc* descriptors = nullptr;
    vring_avail* available = nullptr;
    vring_used* used = nullptr;
  };

  Result<> map_rings();
  Result<> start_rings();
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
  /// By head.
  std::bitset<kMaxQueueSize> is_taken_;
  std::vector<InflightRequest> interrupted_requests_;
};

}  // namespace flowdisk::vhost
