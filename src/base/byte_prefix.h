#pragma once

#include <algorithm>

#include "base/buffer.h"

namespace flowdisk {

/// Removes at most `max_size` bytes from the start of `bytes`, and returns them.
inline ByteSpan take_prefix(ByteSpan& bytes, size_t max_size) {
  const ByteSpan prefix = bytes.first(std::min(bytes.size(), max_size));
  bytes = bytes.subspan(prefix.size());
  return prefix;
}

/// Moves as many bytes as fit from the start of `bytes` to `destination`. Returns their number.
inline size_t copy_prefix(ByteSpan& bytes, std::span<std::byte> destination) {
  const ByteSpan prefix = take_prefix(bytes, destination.size());
  // libstdc++ 12 compiles std::ranges::copy of a span to a loop instead of memmove.
  std::copy_n(prefix.data(), prefix.size(), destination.data());
  return prefix.size();
}

}  // namespace flowdisk
