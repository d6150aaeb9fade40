// The structures of a qcow2 file that the reader and the writer share.
#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>

namespace flowdisk::backup {

using boost::endian::big_uint16_t;
using boost::endian::big_uint32_t;
using boost::endian::big_uint64_t;

/// The L2 entry of a cluster that reads as zeros, whatever the backing file has.
inline constexpr uint64_t kZeroEntry = 1;
inline constexpr uint32_t kBackingFormatExtension = 0xe2792aca;
inline constexpr size_t kMaxBackingNameBytes = 1023;
/// QEMU's limit, in bytes.
inline constexpr uint64_t kMaxL1TableBytes = 32 << 20;

/// In version 2 it ends before `incompatible_features`.
struct Qcow2Header {
  std::array<char, 4> magic{'Q', 'F', 'I', '\xfb'};
  big_uint32_t version = 3;
  big_uint64_t backing_name_offset = 0;
  big_uint32_t backing_name_bytes = 0;
  big_uint32_t cluster_bits = 0;
  big_uint64_t image_bytes = 0;
  big_uint32_t encryption_method = 0;
  big_uint32_t l1_entry_count = 0;
  big_uint64_t l1_table_offset = 0;
  big_uint64_t refcount_table_offset = 0;
  big_uint32_t refcount_table_cluster_count = 0;
  big_uint32_t snapshot_count = 0;
  big_uint64_t snapshot_table_offset = 0;
  big_uint64_t incompatible_features = 0;
  big_uint64_t compatible_features = 0;
  big_uint64_t autoclear_features = 0;
  /// 16 bits for each refcount.
  big_uint32_t refcount_order = 4;
  big_uint32_t header_bytes = sizeof(Qcow2Header);
};
static_assert(sizeof(Qcow2Header) == 104);

/// Its data follows, padded to a multiple of 8 bytes. Type 0 ends the extensions.
struct Qcow2Extension {
  big_uint32_t type = 0;
  big_uint32_t data_bytes = 0;
};

}  // namespace flowdisk::backup
