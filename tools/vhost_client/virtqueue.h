// The driver's side of a split virtqueue (virtio 1.2, section 2.7), on a little-endian machine.
#pragma once

#include <optional>

#include "vhost_client/guest_memory.h"

// The header's legacy functions are not valid C++.
#define VIRTIO_RING_NO_LEGACY
#include <linux/virtio_ring.h>

namespace flowdisk::vhost_client {

class Virtqueue {
 public:
  static size_t compute_byte_count(uint16_t size);

  /// `memory` is zeroed and page-aligned, and has `compute_byte_count(size)` bytes. `size` is a
  /// power of 2. Throws `Failure`.
  Virtqueue(uint8_t* memory, uint16_t size);

  /// Stores `descriptor` at index `head`, and makes it available.
  void add_descriptor(uint16_t head, const vring_desc& descriptor);
  /// Kicks the back end if it asks to be told of the descriptors added since the last call.
  void kick_if_needed(bool has_event_index);
  void send_kick() const;
  /// After a result without a value, the back end signals the next used element.
  std::optional<vring_used_elem> take_used_element();

  const vring& get_ring() const { return ring_; }
  uint16_t get_used_index() const;
  int get_kick_descriptor() const { return kick_event_.get(); }

 private:
  vring ring_{};
  FileDescriptor kick_event_;
  uint16_t available_index_ = 0;
  /// `available_index_` at the last `kick_if_needed`.
  uint16_t kicked_index_ = 0;
  uint16_t next_used_index_ = 0;
};

}  // namespace flowdisk::vhost_client
