// A loop allocates and frees small objects in batches of hundreds, and glibc caches seven of each
// size. This file replaces `operator new` and `operator delete` to cache more. Their memory comes
// from `malloc` in unchanged sizes, so the index's memory estimate holds (journal/server-speed.md).
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace flowdisk {

/// While it exists, its thread reuses the small objects that it frees. A sanitizer build caches
/// nothing.
class ObjectCache {
 public:
  static constexpr size_t kMaxBytes = 2 << 20;

  ObjectCache();
  ObjectCache(const ObjectCache&) = delete;
  ObjectCache& operator=(const ObjectCache&) = delete;
  ~ObjectCache();

  /// Returns null if no object of this size is cached.
  void* try_take_object(size_t size);
  /// `object` is from `operator new(size)`. Returns false if there is no room for it.
  bool try_add_object(void* object, size_t size);
  size_t get_cached_bytes() const { return cached_bytes_; }

 private:
  struct FreeObject {
    FreeObject* next;
  };
  struct FreeList {
    FreeObject* head = nullptr;
    size_t byte_count = 0;
  };

  ObjectCache* const previous_;
  /// By size, in steps of 16 bytes.
  std::array<FreeList, 128> lists_{};
  size_t cached_bytes_ = 0;
};

}  // namespace flowdisk
