#pragma once

#include <cstddef>

namespace flowdisk {

/// Of one `pb::WriteReplay`. A server applies them in one step of its event loop.
inline constexpr size_t kMaxReplayWriteCount = 256;

}  // namespace flowdisk
