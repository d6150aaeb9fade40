#pragma once

#include <cstdint>

#include "base/buffer.h"

namespace flowdisk {

/// Returns the CRC32C of `bytes`, continuing from the CRC32C `previous` of the preceding bytes.
uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous = 0);

/// The SplitMix64 finalizer. Stored formats depend on its values.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace flowdisk
