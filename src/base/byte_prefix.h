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

}  // namespace flowdisk
