#pragma once

#include <cstddef>
#include <new>
#include <type_traits>
#include <utility>

namespace flowdisk {

/// The base of a final class `Object` that each request allocates. A loop frees hundreds of them at
/// a time, and glibc caches seven of a size. Each thread keeps up to `kMaxFreeBytes` for good.
template <typename Object>
class PooledObject {
 public:
  static constexpr size_t kMaxFreeBytes = 512 << 10;

  static void* operator new(size_t size) {
    static_assert(std::is_final_v<Object> && sizeof(Object) >= sizeof(FreeObject));
    if (free_list_.head == nullptr) {
      return ::operator new(size);
    }
    free_list_.byte_count -= sizeof(Object);
    return std::exchange(free_list_.head, free_list_.head->next);
  }

  static void operator delete(void* object) {
    // AddressSanitizer could not detect the use of a recycled object.
    if (__has_feature(address_sanitizer) || free_list_.byte_count >= kMaxFreeBytes) {
      return ::operator delete(object);
    }
    free_list_.byte_count += sizeof(Object);
    free_list_.head = ::new (object) FreeObject{free_list_.head};
  }

 private:
  struct FreeObject {
    FreeObject* next;
  };
  struct FreeList {
    FreeObject* head;
    size_t byte_count;
  };

  static inline constinit thread_local FreeList free_list_{};
};

}  // namespace flowdisk
