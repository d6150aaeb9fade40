// The requests and the configuration space of a virtio block device (section 5.2 of the virtio
// specification, version 1.2).
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "vhost/virtqueue.h"

namespace flowdisk::vhost {

inline constexpr uint64_t kBlockFeatures =
    make_feature(VIRTIO_BLK_F_SIZE_MAX) | make_feature(VIRTIO_BLK_F_SEG_MAX) |
    make_feature(VIRTIO_BLK_F_BLK_SIZE) | make_feature(VIRTIO_BLK_F_FLUSH) |
    make_feature(VIRTIO_BLK_F_CONFIG_WCE) | make_feature(VIRTIO_BLK_F_MQ) |
    make_feature(VIRTIO_BLK_F_DISCARD) | make_feature(VIRTIO_BLK_F_WRITE_ZEROES);

struct BlockRequest {
  /// Set for a valid request that needs the backend. The others have their `status`.
  std::optional<Operation> operation;
  ByteRange range;
  /// The prefix of `range` that earlier parts have transferred.
  uint64_t completed_bytes = 0;
  bool is_serial_number_query = false;
  uint8_t status = VIRTIO_BLK_S_OK;
  /// With `VIRTIO_BLK_S_IOERR`: why the request is invalid.
  std::string problem;
  GuestBuffer status_byte;

  /// Returns the range that the backend gets next. No driver has to negotiate a size limit, so a
  /// read or write above `kMaxRequestBytes` runs as consecutive parts.
  ByteRange get_part() const {
    const uint64_t length = range.length - completed_bytes;
    return {range.offset + completed_bytes,
            operation && has_data(*operation) ? std::min(length, kMaxRequestBytes) : length};
  }
  bool has_further_part() const { return get_part().end() < range.end(); }
  /// Of the current part.
  uint64_t count_data_bytes() const {
    return operation && has_data(*operation) ? get_part().length : 0;
  }
};

/// Leaves only the request's data in `chain`. Fails if the chain has no header or no status byte.
Result<BlockRequest> parse_block_request(DescriptorChain& chain, uint64_t disk_bytes);

/// The bytes after the last field are zeros.
std::array<std::byte, kMaxConfigBytes> encode_block_config(uint64_t disk_bytes);

/// Returns the name, padded with zeros. A name that is too long ends in its checksum instead.
Buffer encode_serial_number(std::string_view disk_name);

}  // namespace flowdisk::vhost
