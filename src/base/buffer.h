#pragma once

#include <cstddef>
#include <cstring>
#include <memory>
#include <span>

#include "base/error.h"

namespace flowdisk {

using ByteSpan = std::span<const std::byte>;

/// A reference-counted byte range. Copies and slices share the bytes, so only the code that
/// allocated a buffer writes to it, and only before it shares it.
class Buffer {
 public:
  Buffer() = default;
  /// The deleter of `data` may run on any thread.
  Buffer(std::shared_ptr<std::byte> data, size_t size) : data_(std::move(data)), size_(size) {}

  /// Returns `size` uninitialized bytes whose address is a multiple of `alignment`.
  static Buffer allocate(size_t size, size_t alignment = 1) {
    size_t space = size + alignment - 1;
    auto storage = std::make_shared_for_overwrite<std::byte[]>(space);
    void* start = storage.get();
    std::align(alignment, size, start, space);
    return {std::shared_ptr<std::byte>(std::move(storage), static_cast<std::byte*>(start)), size};
  }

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
    return {std::shared_ptr<std::byte>(data_, data_.get() + offset), length};
  }

  std::byte* data() const { return data_.get(); }
  size_t size() const { return data_ ? size_ : 0; }
  bool empty() const { return size() == 0; }
  ByteSpan span() const { return {data(), size()}; }

 private:
  std::shared_ptr<std::byte> data_;
  size_t size_ = 0;
};

/// Returns the object representation of `value`.
template <typename Value>
  requires std::has_unique_object_representations_v<Value>
ByteSpan view_bytes(const Value& value) {
  return std::as_bytes(std::span(&value, 1));
}

}  // namespace flowdisk
