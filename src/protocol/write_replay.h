#pragma once

#include <cstddef>
#include <string_view>

namespace flowdisk {

/// Of one `pb::WriteReplay`. A server applies them in one step of its event loop.
inline constexpr size_t kMaxReplayWriteCount = 256;
/// Of `pb::ReleasedWrites::records`: 4,096 writes.
inline constexpr size_t kMaxReleasedBatchBytes = 256 << 10;
/// The etcd key of a `pb::ReleasedWrites` adds the disk id in 16 hexadecimal digits, a slash and
/// the batch id.
inline constexpr std::string_view kReleasedWritePrefix = "/flowdisk/released-writes/";

}  // namespace flowdisk
