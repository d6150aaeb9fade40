#pragma once

#include <fmt/core.h>

#include <cstddef>
#include <string>
#include <string_view>

#include "base/types.h"

namespace flowdisk {

/// Of one `pb::WriteReplay`. A server applies them in one step of its event loop.
inline constexpr size_t kMaxReplayWriteCount = 256;
/// Of `pb::ReleasedWrites::records`: 4,096 writes.
inline constexpr size_t kMaxReleasedBatchBytes = 256 << 10;
/// The etcd key of a `pb::ReleasedWrites` adds the disk id in 16 hexadecimal digits, a slash and
/// the batch id.
inline constexpr std::string_view kReleasedWritePrefix = "/flowdisk/released-writes/";
/// Of one host's batches: its whole log of 16 MiB, before and after it is at risk, and a margin.
inline constexpr size_t kMaxReleasedHostBytes = 40 * kMiB;
/// Of all batches in etcd: an eighth of its default quota.
inline constexpr size_t kMaxStoredLogBytes = 256 * kMiB;
/// A smaller batch counts as this many bytes, so that both limits bound the number of batches too.
inline constexpr size_t kMinChargedBatchBytes = 16 * kKiB;

inline std::string make_batch_key(DiskId disk, uint32_t batch_id) {
  return fmt::format("{}{:016x}/{:08x}", kReleasedWritePrefix, disk, batch_id);
}

}  // namespace flowdisk
