#pragma once

#include <cstddef>

namespace flowdisk {

/// Of one `pb::WriteReplay`. A server applies them in one step of its event loop.
inline constexpr size_t kMaxReplayWriteCount = 256;
/// Of `pb::ReleasedWrites::records`: 4,096 writes.
inline constexpr size_t kMaxReleasedBatchBytes = 256 << 10;

}  // namespace flowdisk
