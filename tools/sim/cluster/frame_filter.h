// Drops and reorders single frames, which a fault of the byte stream cannot do.
#pragma once

#include <memory>

#include "protocol/channel.h"
#include "sim/runtime/process.h"

namespace flowdisk::sim {

inline constexpr Duration kDeliverFrame = Duration::zero();
inline constexpr Duration kDropFrame = Duration::max();

/// Returns the delay of a frame from `peer`; later frames overtake a delayed one. The frame has
/// no payload. The filter must not crash the receiving node inside the call.
using FrameFilter = Callback<Duration(const Identity& peer, const Frame& frame)>;

inline Duration drop_io_request(const Identity& /*peer*/, const Frame& frame) {
  return frame.type == MessageType::kIoRequest ? kDropFrame : kDeliverFrame;
}

/// Returns true for a scan, or a request for changes, that no host's request waits for.
bool is_synchronization_scan(const Frame& frame);

/// Applies `filter`, while it is set, to what the TCP connections of `network` receive. `filter`
/// outlives the result.
std::unique_ptr<Network> create_filtered_network(SimProcess& process,
                                                 std::unique_ptr<Network> network,
                                                 FrameFilter& filter);

}  // namespace flowdisk::sim
