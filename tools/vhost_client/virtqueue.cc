#include "vhost_client/virtqueue.h"

#include <sys/eventfd.h>

#include <atomic>

#include "vhost_client/system_call.h"

namespace flowdisk::vhost_client {
namespace {

/// Each ring has flags and an index before its entries, and an event index after them.
constexpr size_t kRingFieldBytes = 3 * sizeof(uint16_t);

size_t compute_used_ring_offset(uint16_t size) {
  return round_up_to_page(size * (sizeof(vring_desc) + sizeof(uint16_t)) + kRingFieldBytes);
}

// Suppression needs sequential consistency: each side stores one field and then loads another.
uint16_t load_field(uint16_t& field) { return std::atomic_ref(field).load(); }
void store_field(uint16_t& field, uint16_t value) { std::atomic_ref(field).store(value); }

}  // namespace

size_t Virtqueue::compute_byte_count(uint16_t size) {
  return compute_used_ring_offset(size) +
         round_up_to_page(size * sizeof(vring_used_elem) + kRingFieldBytes);
}

Virtqueue::Virtqueue(uint8_t* memory, uint16_t size)
    : ring_{.num = size,
            .desc = reinterpret_cast<vring_desc*>(memory),
            .avail = reinterpret_cast<vring_avail*>(memory + size * sizeof(vring_desc)),
            .used = reinterpret_cast<vring_used*>(memory + compute_used_ring_offset(size))},
      kick_event_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {}

void Virtqueue::add_descriptor(uint16_t head, const vring_desc& descriptor) {
  ring_.desc[head] = descriptor;
  ring_.avail->ring[available_index_ % ring_.num] = head;
  store_field(ring_.avail->idx, ++available_index_);
}

void Virtqueue::kick_if_needed(bool has_event_index) {
  const uint16_t previous_index = std::exchange(kicked_index_, available_index_);
  if (previous_index == available_index_) {
    return;
  }
  auto& available_event = reinterpret_cast<uint16_t&>(ring_.used->ring[ring_.num]);
  if (has_event_index
          ? vring_need_event(load_field(available_event), available_index_, previous_index) != 0
          : (load_field(ring_.used->flags) & VRING_USED_F_NO_NOTIFY) == 0) {
    send_kick();
  }
}

void Virtqueue::send_kick() const { eventfd_write(kick_event_.get(), 1); }

std::optional<vring_used_elem> Virtqueue::take_used_element() {
  if (get_used_index() == next_used_index_) {
    store_field(ring_.avail->ring[ring_.num], next_used_index_);
    if (get_used_index() == next_used_index_) {
      return std::nullopt;
    }
  }
  return ring_.used->ring[next_used_index_++ % ring_.num];
}

uint16_t Virtqueue::get_used_index() const { return load_field(ring_.used->idx); }

}  // namespace flowdisk::vhost_client
