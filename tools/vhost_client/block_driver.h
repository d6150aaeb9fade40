// What a guest does: virtio-blk requests (virtio 1.2, section 5.2) in memory that it shares with a
// back end. Like Linux, it uses one indirect descriptor table per request, with a segment per page.
#pragma once

#include <linux/virtio_blk.h>

#include <vector>

#include "vhost_client/virtqueue.h"

namespace flowdisk::vhost_client {

struct DriverOptions {
  /// The most requests in flight.
  uint32_t queue_depth = 1;
  /// Of a read or write.
  uint32_t max_request_bytes = kPageBytes;
  /// Raised if `queue_depth` does not fit.
  uint32_t min_queue_count = 1;
};

struct BlockRequest {
  /// VIRTIO_BLK_T_IN, _OUT, _FLUSH, _DISCARD or _WRITE_ZEROES.
  uint32_t type = VIRTIO_BLK_T_IN;
  /// In bytes, multiples of 512.
  uint64_t offset = 0;
  uint32_t length = 0;
  /// For the caller's use.
  uint64_t tag = 0;
};

struct Completion {
  uint64_t tag = 0;
  /// 0, EIO or EOPNOTSUPP.
  int error_number = 0;
  /// Of a read. Valid until the next call of `get_next_buffer` or `submit_request`.
  std::span<const uint8_t> data;
};

class BlockDriver {
 public:
  /// Throws `Failure`.
  explicit BlockDriver(const DriverOptions& options);

  /// Returns the features to acknowledge. Throws `Failure` if the device cannot serve the options'
  /// requests, or lacks a feature that an earlier call accepted.
  uint64_t negotiate_features(uint64_t device_features, const virtio_blk_config& config);

  bool has_free_slot() const { return !free_slots_.empty(); }
  /// Returns the data buffer of the next request. Requires `has_free_slot`.
  std::span<uint8_t> get_next_buffer() const { return get_buffer(free_slots_.back()); }
  /// Requires `has_free_slot` and negotiated features. `kick_queues` must follow a batch.
  void submit_request(const BlockRequest& request);
  void kick_queues();
  /// After a result without a value, the next completion signals `get_call_descriptor`. Throws
  /// `Failure` if the back end has violated the specification.
  std::optional<Completion> take_completion();

  size_t get_in_flight_count() const { return requests_.size() - free_slots_.size(); }
  std::vector<uint64_t> list_in_flight_tags() const;
  /// An eventfd.
  int get_call_descriptor() const { return call_event_.get(); }
  const GuestMemory& get_memory() const { return memory_; }
  const std::vector<Virtqueue>& get_queues() const { return queues_; }

 private:
  struct SlotHeader;

  SlotHeader& get_slot_header(uint32_t slot) const;
  std::span<uint8_t> get_buffer(uint32_t slot) const;
  Completion complete_request(size_t queue_index, const vring_used_elem& element);

  DriverOptions options_;
  size_t queue_count_;
  uint16_t queue_size_;
  /// The queues, and then for each slot a page with its `SlotHeader` and its data buffer.
  GuestMemory memory_;
  FileDescriptor call_event_;
  std::vector<Virtqueue> queues_;
  /// Slot `s` uses descriptor `s / queue_count_` of queue `s % queue_count_`.
  std::vector<std::optional<BlockRequest>> requests_;
  /// A stack, so that a shallow workload touches few pages.
  std::vector<uint32_t> free_slots_;
  uint64_t features_ = 0;
  uint32_t max_segment_count_ = 1;
};

}  // namespace flowdisk::vhost_client
