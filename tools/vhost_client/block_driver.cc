#include "vhost_client/block_driver.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <bit>

#include "vhost_client/system_call.h"

namespace flowdisk::vhost_client {
namespace {

constexpr uint64_t kVirtioSectorBytes = 512;
/// QEMU's default and its maximum.
constexpr size_t kMinQueueSize = 128;
constexpr size_t kMaxQueueSize = 1024;
/// A descriptor chain must not be longer than the queue, and two descriptors carry no data.
constexpr uint32_t kMaxSegmentCount = kMinQueueSize - 2;
constexpr uint8_t kUnwrittenStatus = 0xff;

constexpr uint64_t kRequiredFeatures =
    uint64_t{1} << VIRTIO_F_VERSION_1 | 1 << VIRTIO_RING_F_INDIRECT_DESC;
constexpr uint64_t kOptionalFeatures = 1 << VIRTIO_RING_F_EVENT_IDX | 1 << VIRTIO_BLK_F_SIZE_MAX |
                                       1 << VIRTIO_BLK_F_SEG_MAX | 1 << VIRTIO_BLK_F_FLUSH |
                                       1 << VIRTIO_BLK_F_MQ | 1 << VIRTIO_BLK_F_DISCARD |
                                       1 << VIRTIO_BLK_F_WRITE_ZEROES;

size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

size_t compute_slot_bytes(const DriverOptions& options) {
  return kPageBytes + round_up_to_page(options.max_request_bytes);
}

size_t compute_segment_bytes(size_t request_bytes, size_t max_segment_count) {
  return round_up_to_page(divide_rounding_up(request_bytes, max_segment_count));
}

}  // namespace

struct BlockDriver::SlotHeader {
  std::array<vring_desc, kMinQueueSize> descriptors;
  virtio_blk_outhdr header;
  virtio_blk_discard_write_zeroes range;
  uint8_t status;
};

BlockDriver::BlockDriver(const DriverOptions& options)
    : options_(options),
      queue_count_(std::max<size_t>(options.min_queue_count,
                                    divide_rounding_up(options.queue_depth, kMaxQueueSize))),
      queue_size_(std::max(kMinQueueSize,
                           std::bit_ceil(divide_rounding_up(options.queue_depth, queue_count_)))),
      memory_(queue_count_ * Virtqueue::compute_byte_count(queue_size_) +
              options.queue_depth * compute_slot_bytes(options)),
      call_event_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      requests_(options.queue_depth) {
  static_assert(sizeof(SlotHeader) <= kPageBytes);
  for (size_t index = 0; index < queue_count_; ++index) {
    queues_.emplace_back(&memory_.get_bytes()[index * Virtqueue::compute_byte_count(queue_size_)],
                         queue_size_);
  }
  for (uint32_t slot = options.queue_depth; slot > 0; --slot) {
    free_slots_.push_back(slot - 1);
  }
}

uint64_t BlockDriver::negotiate_features(uint64_t device_features,
                                         const virtio_blk_config& config) {
  if (const uint64_t missing = (kRequiredFeatures | features_) & ~device_features; missing != 0) {
    throw Failure("the device's features {:#x} lack {:#x}", device_features, missing);
  }
  if (features_ == 0) {
    features_ = device_features & (kRequiredFeatures | kOptionalFeatures);
  }
  const auto has_feature = [&](int bit) { return (features_ >> bit & 1) != 0; };
  const size_t device_queue_count = has_feature(VIRTIO_BLK_F_MQ) ? config.num_queues : 1;
  if (device_queue_count < queue_count_) {
    throw Failure("the device has {} queues, expected at least {}", device_queue_count,
                  queue_count_);
  }
  max_segment_count_ =
      has_feature(VIRTIO_BLK_F_SEG_MAX) ? std::clamp(config.seg_max, 1U, kMaxSegmentCount) : 1;
  if (has_feature(VIRTIO_BLK_F_SIZE_MAX) && config.size_max != 0 &&
      compute_segment_bytes(options_.max_request_bytes, max_segment_count_) > config.size_max) {
    throw Failure("a request of {} bytes does not fit in {} segments of the device's size_max {}",
                  options_.max_request_bytes, max_segment_count_, config.size_max);
  }
  return features_;
}

void BlockDriver::submit_request(const BlockRequest& request) {
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  requests_[slot] = request;
  SlotHeader& slot_header = get_slot_header(slot);
  uint16_t descriptor_count = 0;
  const auto append_descriptor = [&](const void* address, size_t length, uint16_t flags) {
    vring_desc& descriptor = slot_header.descriptors[descriptor_count++];
    descriptor = {memory_.get_guest_address(address), static_cast<uint32_t>(length), flags,
                  descriptor_count};
  };

  const uint64_t sector = request.offset / kVirtioSectorBytes;
  slot_header.header = {.type = request.type};
  append_descriptor(&slot_header.header, sizeof(slot_header.header), VRING_DESC_F_NEXT);
  if (request.type == VIRTIO_BLK_T_IN || request.type == VIRTIO_BLK_T_OUT) {
    slot_header.header.sector = sector;
    const uint16_t direction = request.type == VIRTIO_BLK_T_IN ? VRING_DESC_F_WRITE : 0;
    const size_t segment_bytes = compute_segment_bytes(request.length, max_segment_count_);
    for (size_t offset = 0; offset < request.length; offset += segment_bytes) {
      append_descriptor(&get_buffer(slot)[offset], std::min(segment_bytes, request.length - offset),
                        VRING_DESC_F_NEXT | direction);
    }
  } else if (request.type != VIRTIO_BLK_T_FLUSH) {
    // NBD's write-zeroes also allows a hole by default.
    slot_header.range = {
        sector, static_cast<uint32_t>(request.length / kVirtioSectorBytes),
        request.type == VIRTIO_BLK_T_WRITE_ZEROES ? VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP : 0U};
    append_descriptor(&slot_header.range, sizeof(slot_header.range), VRING_DESC_F_NEXT);
  }
  slot_header.status = kUnwrittenStatus;
  append_descriptor(&slot_header.status, sizeof(slot_header.status), VRING_DESC_F_WRITE);
  queues_[slot % queue_count_].add_descriptor(
      slot / queue_count_, {.addr = memory_.get_guest_address(slot_header.descriptors.data()),
                            .len = static_cast<uint32_t>(descriptor_count * sizeof(vring_desc)),
                            .flags = VRING_DESC_F_INDIRECT});
}

void BlockDriver::kick_queues() {
  for (Virtqueue& queue : queues_) {
    queue.kick_if_needed((features_ & 1 << VIRTIO_RING_F_EVENT_IDX) != 0);
  }
}

std::optional<Completion> BlockDriver::take_completion() {
  for (size_t index = 0; index < queue_count_; ++index) {
    if (const std::optional<vring_used_elem> element = queues_[index].take_used_element()) {
      return complete_request(index, *element);
    }
  }
  return std::nullopt;
}

std::vector<uint64_t> BlockDriver::list_in_flight_tags() const {
  std::vector<uint64_t> tags;
  for (const std::optional<BlockRequest>& request : requests_) {
    if (request) {
      tags.push_back(request->tag);
    }
  }
  return tags;
}

BlockDriver::SlotHeader& BlockDriver::get_slot_header(uint32_t slot) const {
  return *reinterpret_cast<SlotHeader*>(get_buffer(slot).data() - kPageBytes);
}

std::span<uint8_t> BlockDriver::get_buffer(uint32_t slot) const {
  return memory_.get_bytes().subspan(queue_count_ * Virtqueue::compute_byte_count(queue_size_) +
                                         slot * compute_slot_bytes(options_) + kPageBytes,
                                     options_.max_request_bytes);
}

Completion BlockDriver::complete_request(size_t queue_index, const vring_used_elem& element) {
  const size_t slot = element.id * queue_count_ + queue_index;
  if (slot >= requests_.size() || !requests_[slot]) {
    throw Failure("the back end used descriptor {} of queue {}, which is not in flight", element.id,
                  queue_index);
  }
  const BlockRequest request = *requests_[slot];
  const uint32_t data_bytes = request.type == VIRTIO_BLK_T_IN ? request.length : 0;
  const uint8_t status = get_slot_header(slot).status;
  if (status > VIRTIO_BLK_S_UNSUPP ||
      (status == VIRTIO_BLK_S_OK && element.len != data_bytes + 1)) {
    throw Failure(
        "the back end completed a request of type {} and {} bytes with status {} and "
        "used length {}",
        request.type, request.length, status, element.len);
  }
  requests_[slot].reset();
  free_slots_.push_back(slot);
  constexpr std::array kErrorNumbers = {0, EIO, EOPNOTSUPP};
  return {request.tag, kErrorNumbers[status], get_buffer(slot).first(data_bytes)};
}

}  // namespace flowdisk::vhost_client
