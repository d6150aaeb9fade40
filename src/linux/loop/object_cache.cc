#include "linux/loop/object_cache.h"

#include <cstdlib>
#include <new>
#include <utility>

namespace flowdisk {
namespace {

/// One size must not fill the cache with objects that no request reuses.
constexpr size_t kMaxListBytes = ObjectCache::kMaxBytes / 8;

constinit thread_local ObjectCache* current_cache = nullptr;

/// A chunk of glibc has 16 n + 8 usable bytes.
constexpr size_t get_size_class(size_t size) { return (size + 7) / 16; }
constexpr size_t get_class_bytes(size_t size_class) { return 16 * size_class + 8; }

}  // namespace

ObjectCache::ObjectCache() : previous_(std::exchange(current_cache, this)) {}

ObjectCache::~ObjectCache() {
  current_cache = previous_;
  for (FreeList& list : lists_) {
    while (list.head != nullptr) {
      std::free(std::exchange(list.head, list.head->next));
    }
  }
}

void* ObjectCache::try_take_object(size_t size) {
  const size_t size_class = get_size_class(size);
  if (size_class >= lists_.size() || lists_[size_class].head == nullptr) {
    return nullptr;
  }
  FreeList& list = lists_[size_class];
  list.byte_count -= get_class_bytes(size_class);
  cached_bytes_ -= get_class_bytes(size_class);
  FreeObject* const object = std::exchange(list.head, list.head->next);
  __builtin_prefetch(list.head, /*rw=*/1);
  return object;
}

bool ObjectCache::try_add_object(void* object, size_t size) {
  const size_t size_class = get_size_class(size);
  const size_t byte_count = get_class_bytes(size_class);
  if (size_class >= lists_.size() || cached_bytes_ + byte_count > kMaxBytes ||
      lists_[size_class].byte_count >= kMaxListBytes) {
    return false;
  }
  FreeList& list = lists_[size_class];
  list.head = new (object) FreeObject{list.head};
  list.byte_count += byte_count;
  cached_bytes_ += byte_count;
  return true;
}

}  // namespace flowdisk

#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)

void* operator new(size_t size) {
  using namespace flowdisk;
  if (size > PTRDIFF_MAX) {
    throw std::bad_alloc();
  }
  void* object = current_cache != nullptr ? current_cache->try_take_object(size) : nullptr;
  while (object == nullptr) {
    object = std::malloc(get_class_bytes(get_size_class(size)));
    if (object == nullptr) {
      const std::new_handler handle_failure = std::get_new_handler();
      handle_failure != nullptr ? handle_failure() : throw std::bad_alloc();
    }
  }
  return object;
}

void operator delete(void* object) noexcept { std::free(object); }

void operator delete(void* object, size_t size) noexcept {
  using flowdisk::current_cache;
  if (object == nullptr || current_cache == nullptr ||
      !current_cache->try_add_object(object, size)) {
    std::free(object);
  }
}

#endif
