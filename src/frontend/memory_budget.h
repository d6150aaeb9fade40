// Bounds the request and reply bytes that clients hold in the process.
//
// A connection owns a small allowance and borrows the rest from its export. An export owns enough
// for the largest request and borrows the rest from the process, so no export waits for another.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace flowdisk::frontend {

/// Covers 32 requests of one unit.
inline constexpr uint64_t kGuaranteedConnectionBytes = 256 * kKiB;
inline constexpr uint64_t kMaxConnectionBytes = 2 * kMaxRequestBytes;
/// These two are without the connections' allowances.
inline constexpr uint64_t kGuaranteedExportBytes = kMaxRequestBytes;
inline constexpr uint64_t kMaxExportBytes = 128 * kMiB;
inline constexpr uint64_t kMaxBorrowedProcessBytes = 256 * kMiB;

/// The bytes of one connection, export or process. Those above `guaranteed_bytes` also count in the
/// parent, which outlives it.
class MemoryBudget {
 public:
  explicit MemoryBudget(uint64_t max_bytes) : max_bytes_(max_bytes) {}
  MemoryBudget(uint64_t max_bytes, uint64_t guaranteed_bytes, MemoryBudget& parent)
      : max_bytes_(max_bytes), guaranteed_bytes_(guaranteed_bytes), parent_(&parent) {}
  MemoryBudget(const MemoryBudget&) = delete;
  MemoryBudget& operator=(const MemoryBudget&) = delete;
  ~MemoryBudget() { set_usage(0); }

  uint64_t get_usage() const { return used_bytes_; }

  void set_usage(uint64_t byte_count) {
    if (parent_ != nullptr) {
      parent_->set_usage(parent_->used_bytes_ - count_borrowed(used_bytes_) +
                         count_borrowed(byte_count));
    }
    used_bytes_ = byte_count;
  }

  /// From now on all bytes count in the parent. Only open connections have an allowance.
  void clear_guarantee() {
    const uint64_t byte_count = used_bytes_;
    set_usage(0);
    guaranteed_bytes_ = 0;
    set_usage(byte_count);
  }

  bool needs_parent(uint64_t added_bytes) const {
    return parent_ != nullptr && used_bytes_ + added_bytes > guaranteed_bytes_;
  }

  bool is_within_maximum(uint64_t added_bytes) const {
    return used_bytes_ + added_bytes <= max_bytes_;
  }

  bool can_add(uint64_t added_bytes) const {
    return is_within_maximum(added_bytes) &&
           (!needs_parent(added_bytes) ||
            parent_->can_add(count_borrowed(used_bytes_ + added_bytes) -
                             count_borrowed(used_bytes_)));
  }

 private:
  uint64_t count_borrowed(uint64_t byte_count) const {
    return byte_count - std::min(byte_count, guaranteed_bytes_);
  }

  const uint64_t max_bytes_;
  uint64_t guaranteed_bytes_ = 0;
  MemoryBudget* const parent_ = nullptr;
  uint64_t used_bytes_ = 0;
};

}  // namespace flowdisk::frontend
