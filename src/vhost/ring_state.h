// What the used ring's flags say above `VRING_USED_F_NO_NOTIFY`. They migrate with the guest.
#pragma once

#include <cstdint>

namespace flowdisk::vhost {

/// Every agent since release 0.2.1 resolves such flags when it starts the ring, and one that does
/// not know the state below then clears them. If the top four bits equal the low bits of the used
/// index, the others identify a completion that is in progress (virtqueue.h).
inline constexpr uint16_t kCompletionFlag = 2;

/// The state outside a completion is a combination of these three.
/// Every write that may have taken effect has a start mark.
inline constexpr uint16_t kCompleteMarksFlag = 4;
/// The ring runs in a live migration, whose dirty log QEMU discards if the connection closes.
inline constexpr uint16_t kUnreadLogFlag = 8;
/// The guest has arrived with `kUnreadLogFlag`, so its memory may lack the data of its reads.
inline constexpr uint16_t kLostPagesFlag = 16;

/// Its top bits differ from those of a completion.
constexpr uint16_t encode_ring_state(uint16_t state, uint16_t used_index) {
  return state == 0 ? 0 : kCompletionFlag | state | (used_index + 8) << 12;
}

/// Returns 0 during a completion.
constexpr uint16_t decode_ring_state(uint16_t flags, uint16_t used_index) {
  const uint16_t state = flags & (kCompleteMarksFlag | kUnreadLogFlag | kLostPagesFlag);
  return flags == encode_ring_state(state, used_index) ? state : 0;
}

}  // namespace flowdisk::vhost
