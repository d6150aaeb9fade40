#pragma once

#include <cstddef>

namespace flowdisk {

/// Of one `pb::WriteReplay`. A server applies them in one step of its event loop.
inline constexpr size_t kMaxReplayWriteCount = 256;
/// Of `pb::AttachmentStatus::unrecorded_writes`: 16,384 writes.
inline constexpr size_t kMaxUnrecordedWriteBytes = 1 << 20;

}  // namespace flowdisk
