#pragma once

#include <cstdint>

#include "base/buffer.h"

namespace flowdisk {

/// Returns the CRC32C of `bytes`, continuing from the CRC32C `previous` of the preceding bytes.
uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous = 0);

/// Returns the CRC32C of `buffer`, which has at most `kMaxFragmentBytes` and no longer changes, and
/// records that of each of its units for `get_crc32c`. No other thread may use the buffer yet.
uint32_t record_crc32c(const Buffer& buffer);
/// Like `record_crc32c`, if the caller has just verified the `unit_checksums`.
void record_crc32c(const Buffer& buffer, std::span<const uint32_t> unit_checksums);
/// Returns the CRC32C of `buffer`, without reading it if it consists of recorded units. That cannot
/// detect a later corruption of the bytes, so a verification uses `compute_crc32c`.
uint32_t get_crc32c(const Buffer& buffer);

/// The SplitMix64 finalizer. Stored formats depend on its values.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace flowdisk
