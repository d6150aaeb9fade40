// Recycles the small objects that each request allocates. A busy loop allocates and frees them in
// batches, which exceed the 7 entries of glibc's thread cache. See journal/write-regression.md.
#pragma once

#include <cstddef>
#include <memory>
#include <utility>

namespace flowdisk {

/// Keeps freed objects for the thread that frees them, and never returns those to the heap.
template <typename Value>
class PoolAllocator {
 public:
  using value_type = Value;  // NOLINT(readability-identifier-naming)

  /// AddressSanitizer could not detect the use of a recycled object.
  static constexpr size_t kMaxFreeCount = __has_feature(address_sanitizer) ? 0 : 1024;

  PoolAllocator() = default;
  template <typename Other>
  explicit PoolAllocator(const PoolAllocator<Other>&) {}

  static Value* allocate(size_t count) {
    static_assert(sizeof(Value) >= sizeof(FreeObject) && alignof(Value) >= alignof(FreeObject));
    if (count != 1 || first_ == nullptr) {
      return std::allocator<Value>().allocate(count);
    }
    --free_count_;
    return reinterpret_cast<Value*>(std::exchange(first_, first_->next));
  }

  static void deallocate(Value* address, size_t count) {
    if (count != 1 || free_count_ == kMaxFreeCount) {
      return std::allocator<Value>().deallocate(address, count);
    }
    ++free_count_;
    first_ = new (address) FreeObject{first_};
  }

  bool operator==(const PoolAllocator&) const = default;

 private:
  struct FreeObject {
    FreeObject* next;
  };

  static inline thread_local FreeObject* first_ = nullptr;
  static inline thread_local size_t free_count_ = 0;
};

/// A base class, with which `new` and `delete` of the final class `Derived` use its pool.
template <typename Derived>
class Pooled {
 public:
  static void* operator new(size_t) { return PoolAllocator<Derived>::allocate(1); }
  static void operator delete(void* address) {
    PoolAllocator<Derived>::deallocate(static_cast<Derived*>(address), 1);
  }

 private:
  friend Derived;
  Pooled() = default;
};

template <typename Value, typename... Arguments>
std::shared_ptr<Value> make_pooled_shared(Arguments&&... arguments) {
  return std::allocate_shared<Value>(PoolAllocator<Value>(), std::forward<Arguments>(arguments)...);
}

/// Moves `function` into a pool. A `Callback` stores the result inline, while it allocates for a
/// function of over 24 bytes.
template <typename Function>
auto move_to_pool(Function function) {
  struct Holder final : Pooled<Holder> {
    explicit Holder(Function&& held) : function(std::move(held)) {}
    Function function;
  };
  return [holder = std::make_unique<Holder>(std::move(function))](auto&&... arguments) {
    return holder->function(std::forward<decltype(arguments)>(arguments)...);
  };
}

}  // namespace flowdisk
