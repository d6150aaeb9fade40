// Bounds the request and reply bytes that NBD clients hold in the process.
//
// Each connection owns a small guaranteed allowance and borrows the rest from its export and from
// the process. A connection is therefore only ever refused while it has work of its own in
// progress: no client can block another one, and no wait list is needed.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace flowdisk::nbd {

/// Covers 512 requests of one unit. A connection may also always have one request of any size.
inline constexpr uint64_t kGuaranteedConnectionBytes = 4 * kMiB;
inline constexpr uint64_t kMaxConnectionBytes = 2 * kMaxRequestBytes;
inline constexpr uint64_t kMaxBorrowedExportBytes = 128 * kMiB;
inline constexpr uint64_t kMaxBorrowedProcessBytes = 512 * kMiB;

struct MemoryPool {
  uint64_t capacity_bytes = 0;
  uint64_t borrowed_bytes = 0;
};

/// One connection's use of the two pools, which outlive it.
class MemoryAccount {
 public:
  MemoryAccount(MemoryPool& export_pool, MemoryPool& process_pool)
      : pools_{&export_pool, &process_pool} {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount() { set_usage(0); }

  void set_usage(uint64_t byte_count) {
    for (MemoryPool* pool : pools_) {
      pool->borrowed_bytes += count_borrowed(byte_count) - count_borrowed(used_bytes_);
    }
    used_bytes_ = byte_count;
  }

  bool can_add(uint64_t byte_count) const {
    const uint64_t total = used_bytes_ + byte_count;
    if (used_bytes_ == 0 || total <= kGuaranteedConnectionBytes) {
      return true;
    }
    const uint64_t increase = count_borrowed(total) - count_borrowed(used_bytes_);
    return total <= kMaxConnectionBytes && std::ranges::all_of(pools_, [&](const MemoryPool* pool) {
             return pool->borrowed_bytes + increase <= pool->capacity_bytes;
           });
  }

 private:
  static uint64_t count_borrowed(uint64_t byte_count) {
    return byte_count - std::min(byte_count, kGuaranteedConnectionBytes);
  }

  MemoryPool* pools_[2];
  uint64_t used_bytes_ = 0;
};

}  // namespace flowdisk::nbd
