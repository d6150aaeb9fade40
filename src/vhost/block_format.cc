#include "vhost/block_format.h"

#include "base/checksum.h"

namespace flowdisk::vhost {
namespace {

/// With the header and the status, a request then fits QEMU's default queue of 128 descriptors.
constexpr uint32_t kMaxDataSegmentCount = 126;
/// FreeBSD refuses a value below its `maxphys`, 1 MiB by default. The feature must stay, or a guest
/// that has negotiated it could not migrate here.
constexpr uint32_t kMaxSegmentBytes = 4 * kMiB;
// Some releases of SeaBIOS keep this sector count in 16 bits, and loop for ever if that is 0.
static_assert(static_cast<uint16_t>(kMaxDataSegmentCount * kMaxSegmentBytes / kSectorBytes) > 0);
/// The used ring has 32 bits for the length of a reply.
constexpr uint64_t kMaxDataBytes = 4 * kGiB - kSectorBytes;
/// A request that a stop returns to its ring starts again, so one should not take long.
constexpr uint32_t kMaxZeroSectors = 1 * kGiB / kSectorBytes;

void reject_request(BlockRequest& request, std::string problem) {
  request.status = VIRTIO_BLK_S_IOERR;
  request.problem = std::move(problem);
}

void set_operation(BlockRequest& request, Operation operation, uint64_t sector, uint64_t length,
                   uint64_t disk_bytes) {
  const uint64_t max_length = has_data(operation) ? kMaxDataBytes : kMaxZeroSectors * kSectorBytes;
  if (length % kSectorBytes != 0 || length > max_length) {
    reject_request(request, fmt::format("length {} is not a multiple of {} up to {}", length,
                                        kSectorBytes, max_length));
  } else if (sector > disk_bytes / kSectorBytes || length > disk_bytes - sector * kSectorBytes) {
    reject_request(request, fmt::format("{} bytes at sector {} exceed the disk's size {}", length,
                                        sector, disk_bytes));
  } else if (length > 0) {
    request.operation = operation;
    request.range = {sector * kSectorBytes, length};
  }
}

void parse_zero_request(BlockRequest& request, GuestBuffer& payload, uint32_t allowed_flags,
                        uint64_t disk_bytes) {
  if (payload.get_remaining_bytes() != sizeof(virtio_blk_discard_write_zeroes)) {
    request.status = VIRTIO_BLK_S_UNSUPP;
    return;
  }
  const auto segment = payload.read_value<virtio_blk_discard_write_zeroes>();
  if ((segment.flags & ~allowed_flags) != 0) {
    request.status = VIRTIO_BLK_S_UNSUPP;
  } else {
    set_operation(request, Operation::kZero, segment.sector, segment.num_sectors * kSectorBytes,
                  disk_bytes);
  }
}

}  // namespace

Result<BlockRequest> parse_block_request(DescriptorChain& chain, uint64_t disk_bytes) {
  if (chain.readable.get_remaining_bytes() < sizeof(virtio_blk_outhdr) ||
      chain.writable.get_remaining_bytes() == 0) {
    return make_error(ErrorCode::kCorrupt,
                      "a request has {} readable and {} writable bytes; its header needs {} and "
                      "its status 1",
                      chain.readable.get_remaining_bytes(), chain.writable.get_remaining_bytes(),
                      sizeof(virtio_blk_outhdr));
  }
  const auto header = chain.readable.read_value<virtio_blk_outhdr>();
  BlockRequest request{.status_byte = chain.writable.take_last_byte()};
  const uint64_t readable_bytes = chain.readable.get_remaining_bytes();
  const uint64_t writable_bytes = chain.writable.get_remaining_bytes();
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
    case VIRTIO_BLK_T_OUT:
      if (const bool is_read = header.type == VIRTIO_BLK_T_IN;
          (is_read ? readable_bytes : writable_bytes) > 0) {
        reject_request(request, "a data buffer has the wrong direction");
      } else {
        set_operation(request, is_read ? Operation::kRead : Operation::kWrite, header.sector,
                      readable_bytes + writable_bytes, disk_bytes);
      }
      break;
    case VIRTIO_BLK_T_FLUSH:
      break;
    case VIRTIO_BLK_T_GET_ID:
      request.is_serial_number_query = true;
      break;
    case VIRTIO_BLK_T_DISCARD:
      parse_zero_request(request, chain.readable, 0, disk_bytes);
      break;
    case VIRTIO_BLK_T_WRITE_ZEROES:
      parse_zero_request(request, chain.readable, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP, disk_bytes);
      break;
    default:
      request.status = VIRTIO_BLK_S_UNSUPP;
  }
  return request;
}

std::array<std::byte, kMaxConfigBytes> encode_block_config(uint64_t disk_bytes) {
  const virtio_blk_config config{
      .capacity = disk_bytes / kSectorBytes,
      .size_max = kMaxSegmentBytes,
      .seg_max = kMaxDataSegmentCount,
      .blk_size = kSectorBytes,
      // Every completed write is durable, so the driver need not send flushes.
      .wce = 0,
      .num_queues = kMaxQueueCount,
      .max_discard_sectors = kMaxZeroSectors,
      .max_discard_seg = 1,
      .discard_sector_alignment = 1,
      .max_write_zeroes_sectors = kMaxZeroSectors,
      .max_write_zeroes_seg = 1,
      .write_zeroes_may_unmap = 1,
  };
  std::array<std::byte, kMaxConfigBytes> bytes{};
  static_assert(sizeof(config) <= kMaxConfigBytes);
  std::memcpy(bytes.data(), &config, sizeof(config));
  return bytes;
}

Buffer encode_serial_number(std::string_view disk_name) {
  std::string text(disk_name);
  if (text.size() > VIRTIO_BLK_ID_BYTES) {
    text = fmt::format("{:.11}-{:08x}", disk_name,
                       compute_crc32c(std::as_bytes(std::span(disk_name))));
  }
  text.resize(VIRTIO_BLK_ID_BYTES);
  return Buffer::copy_from(std::as_bytes(std::span(text)));
}

}  // namespace flowdisk::vhost
