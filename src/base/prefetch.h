#pragma once

#include <cstddef>

namespace flowdisk {

/// Starts loading all cache lines of `value`, so that their misses overlap.
template <typename Value>
void prefetch_object(const Value& value) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < sizeof(Value); offset += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const std::byte*>(&value) + offset);
  }
}

}  // namespace flowdisk
