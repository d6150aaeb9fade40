// What the used ring's flags say above `VRING_USED_F_NO_NOTIFY`. They migrate with the guest.
#pragma once

#include <cstdint>

namespace flowdisk::vhost {

/// The other bits then identify a completion that is in progress (virtqueue.h).
inline constexpr uint16_t kCompletionFlag = 2;

/// The state outside a completion is a combination of these three.
/// Every write that may have taken effect has a start mark.
inline constexpr uint16_t kCompleteMarksFlag = 4;
/// The ring runs in a live migration, whose dirty log QEMU discards if the connection closes.
inline constexpr uint16_t kUnreadLogFlag = 8;
/// The guest has arrived with `kUnreadLogFlag`, so its memory may lack the data of its reads.
inline constexpr uint16_t kLostPagesFlag = 16;

inline constexpr int kStateIndexShift = 5;

/// The low bits of the used index follow the state, because an agent of release 0.3.0 advances that
/// index without clearing the state.
constexpr uint16_t encode_ring_state(uint16_t state, uint16_t used_index) {
  return state == 0 ? 0 : state | used_index << kStateIndexShift;
}

/// Returns 0 during a completion, and for an outdated state.
constexpr uint16_t decode_ring_state(uint16_t flags, uint16_t used_index) {
  const uint16_t state = flags % (1 << kStateIndexShift);
  return (flags & kCompletionFlag) == 0 && flags == encode_ring_state(state, used_index) ? state
                                                                                         : 0;
}

}  // namespace flowdisk::vhost
