#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>

#include "base/types.h"

namespace flowdisk {
namespace {

static_assert(std::extent_v<decltype(UnitChecksums::values)> == count_units(kMaxFragmentBytes));

/// Multiplies modulo the CRC32C polynomial. The highest bit is the coefficient of x^0.
constexpr uint32_t multiply_polynomials(uint32_t left, uint32_t right) {
  constexpr uint32_t kPolynomial = 0x82f63b78;
  uint32_t product = 0;
  for (; left != 0; left <<= 1) {
    product ^= (left >> 31) * right;
    right = right >> 1 ^ (right & 1) * kPolynomial;
  }
  return product;
}

/// Entry [index][value] is x^(8 * kUnitBytes) times a CRC whose byte `index` is `value`.
constexpr auto kUnitShiftTable = [] {
  uint32_t factor = 1U << 30;
  for (uint64_t exponent = 1; exponent < 8 * kUnitBytes; exponent *= 2) {
    factor = multiply_polynomials(factor, factor);
  }
  std::array<std::array<uint32_t, 256>, sizeof(uint32_t)> table{};
  for (size_t index = 0; index < table.size(); ++index) {
    for (uint32_t value = 0; value < table[index].size(); ++value) {
      table[index][value] = multiply_polynomials(value << 8 * index, factor);
    }
  }
  return table;
}();

/// Returns the CRC32C of some bytes with `checksum`, followed by a whole unit with `unit_checksum`.
uint32_t append_unit(uint32_t checksum, uint32_t unit_checksum) {
  for (size_t index = 0; index < kUnitShiftTable.size(); ++index) {
    unit_checksum ^= kUnitShiftTable[index][checksum >> 8 * index & 0xff];
  }
  return unit_checksum;
}

}  // namespace

uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous) {
  if (bytes.empty()) {
    return previous;
  }
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

uint32_t record_crc32c(const Buffer& buffer) {
  FLOWDISK_CHECK(buffer.size() <= kMaxFragmentBytes);
  std::array<uint32_t, count_units(kMaxFragmentBytes)> checksums{};
  size_t count = 0;
  for (size_t offset = 0; offset < buffer.size(); offset += kUnitBytes) {
    checksums[count++] =
        compute_crc32c(buffer.span().subspan(offset, std::min(kUnitBytes, buffer.size() - offset)));
  }
  record_crc32c(buffer, std::span(checksums).first(count));
  return get_crc32c(buffer);
}

void record_crc32c(const Buffer& buffer, std::span<const uint32_t> unit_checksums) {
  FLOWDISK_CHECK(buffer.size() <= kMaxFragmentBytes &&
                 unit_checksums.size() == count_units(buffer.size()));
  if (UnitChecksums* const recorded = buffer.get_checksums()) {
    recorded->bytes = buffer.span();
    std::ranges::copy(unit_checksums, recorded->values);
  }
}

uint32_t get_crc32c(const Buffer& buffer) {
  ByteSpan bytes = buffer.span();
  const UnitChecksums* const recorded = buffer.get_checksums();
  if (recorded == nullptr || recorded->bytes.empty() || bytes.data() < recorded->bytes.data() ||
      (bytes.data() - recorded->bytes.data()) % kUnitBytes != 0) {
    return compute_crc32c(bytes);
  }
  size_t offset = bytes.data() - recorded->bytes.data();
  if (!bytes.empty() && bytes.size() < kUnitBytes &&
      offset + bytes.size() == recorded->bytes.size()) {
    return recorded->values[offset / kUnitBytes];
  }
  uint32_t checksum = 0;
  for (; bytes.size() >= kUnitBytes && offset + kUnitBytes <= recorded->bytes.size();
       offset += kUnitBytes) {
    checksum = append_unit(checksum, recorded->values[offset / kUnitBytes]);
    bytes = bytes.subspan(kUnitBytes);
  }
  return compute_crc32c(bytes, checksum);
}

}  // namespace flowdisk
