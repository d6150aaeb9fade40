#pragma once

#include <atomic>
#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <utility>

#include "base/error.h"

namespace flowdisk {

using ByteSpan = std::span<const std::byte>;

/// See `record_crc32c`.
struct UnitChecksums {
  ByteSpan bytes;
  /// Of each `kUnitBytes` of `bytes`, and of the remainder.
  uint32_t values[8];
};

/// The state that the copies and slices of a `Buffer` share.
struct BufferAllocation {
  std::atomic<uint32_t> reference_count = 1;
  /// Runs on the thread that ends the last reference.
  void (*release)(BufferAllocation*) = nullptr;
  UnitChecksums checksums{};
};

/// A reference-counted byte range. Copies and slices share the bytes, so only the code that
/// allocated a buffer writes to it, and only before it shares it.
class Buffer {
 public:
  Buffer() = default;
  /// The deleter of `data` may run on any thread.
  Buffer(std::shared_ptr<std::byte> data, size_t size);
  Buffer(const Buffer& other) : Buffer(other.allocation_, other.data_, other.size_) {
    if (allocation_ != nullptr) {
      allocation_->reference_count.fetch_add(1, std::memory_order_relaxed);
    }
  }
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(Buffer other) noexcept {
    swap(other);
    return *this;
  }
  ~Buffer() {
    if (allocation_ != nullptr &&
        allocation_->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1) {
      allocation_->release(allocation_);
    }
  }

  /// Returns `size` uninitialized bytes whose address is a multiple of `alignment`.
  static Buffer allocate(size_t size, size_t alignment = 1);

  static Buffer allocate_zeroed(size_t size, size_t alignment = 1) {
    Buffer buffer = allocate(size, alignment);
    std::memset(buffer.data(), 0, size);
    return buffer;
  }

  static Buffer copy_from(ByteSpan bytes) {
    if (bytes.empty()) {
      return {};
    }
    Buffer buffer = allocate(bytes.size());
    std::memcpy(buffer.data(), bytes.data(), bytes.size());
    return buffer;
  }

  Buffer slice(size_t offset, size_t length) const {
    FLOWDISK_CHECK(offset <= size_ && length <= size_ - offset);
    Buffer part = *this;
    part.data_ += offset;
    part.size_ = length;
    return part;
  }

  /// Returns the same bytes without a reference, so that another thread need not write to the
  /// reference count. This buffer must outlive the use of the result.
  Buffer borrow() const { return {nullptr, data_, size_}; }

  std::byte* data() const { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  ByteSpan span() const { return {data_, size_}; }
  /// For base/checksum.h. Null if the buffer owns no bytes.
  UnitChecksums* get_checksums() const {
    return allocation_ != nullptr ? &allocation_->checksums : nullptr;
  }

 private:
  Buffer(BufferAllocation* allocation, std::byte* data, size_t size)
      : allocation_(allocation), data_(data), size_(size) {}

  void swap(Buffer& other) noexcept {
    std::swap(allocation_, other.allocation_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
  }

  BufferAllocation* allocation_ = nullptr;
  std::byte* data_ = nullptr;
  size_t size_ = 0;
};

/// Returns the object representation of `value`.
template <typename Value>
  requires std::has_unique_object_representations_v<Value>
ByteSpan view_bytes(const Value& value) {
  return std::as_bytes(std::span(&value, 1));
}

}  // namespace flowdisk
