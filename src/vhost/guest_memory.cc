#include "vhost/guest_memory.h"

#include <algorithm>
#include <atomic>

#include "base/byte_prefix.h"

namespace flowdisk::vhost {
namespace {

/// These leave room for the old and the new table of two connections.
constexpr size_t kMaxMappingCount = 4 * kMaxRegionCount + 16;
constexpr uint64_t kMaxMappedBytes = 16 * kTiB;
/// A descriptor that crosses into another region is one segment in each.
constexpr size_t kMaxSegmentCount = 2 * kMaxQueueSize;
constexpr size_t kLogPartBytes = 256 * kKiB;
constexpr uint64_t kGuestBytesPerLogByte = 8 * kLogPageBytes;

}  // namespace

Result<std::shared_ptr<SharedMemory>> MappingBudget::map_memory(Descriptor& descriptor,
                                                                uint64_t offset, uint64_t size) {
  if (mapping_count_ == kMaxMappingCount || size > kMaxMappedBytes - mapped_bytes_) {
    return make_error(ErrorCode::kNoSpace,
                      "mapping {} bytes exceeds the disk's limit of {} mappings or {} bytes", size,
                      kMaxMappingCount, kMaxMappedBytes);
  }
  Result<std::unique_ptr<SharedMemory>> mapping = descriptor.map_memory(offset, size);
  FLOWDISK_RETURN_IF_ERROR(mapping);
  ++mapping_count_;
  mapped_bytes_ += size;
  return std::shared_ptr<SharedMemory>(mapping->release(), [this, size](SharedMemory* memory) {
    delete memory;
    --mapping_count_;
    mapped_bytes_ -= size;
  });
}

Result<> GuestMemory::add_region(const RegionDescription& description,
                                 std::shared_ptr<SharedMemory> mapping) {
  const ByteRange range{description.guest_address, description.size};
  if (regions_.size() == kMaxRegionCount) {
    return make_error(ErrorCode::kInvalidArgument, "the region count exceeds {}", kMaxRegionCount);
  }
  if (range.end() < range.offset || std::ranges::any_of(regions_, [range](const Region& region) {
        return range.overlaps({region.description.guest_address, region.description.size});
      })) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the region at guest address {:#x} of size {} overflows or overlaps another",
                      range.offset, range.length);
  }
  const auto position = std::ranges::find_if(regions_, [range](const Region& region) {
    return region.description.guest_address > range.offset;
  });
  std::byte* const data = mapping->get_bytes().data();
  regions_.insert(position, {description, data, std::move(mapping)});
  return {};
}

Result<> GuestMemory::remove_region(const RegionDescription& description) {
  if (std::erase_if(regions_, [&description](const Region& region) {
        return region.description.guest_address == description.guest_address &&
               region.description.size == description.size;
      }) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "no region has guest address {:#x} and size {}",
                      description.guest_address, description.size);
  }
  return {};
}

std::span<std::byte> GuestMemory::find_guest_bytes(uint64_t guest_address) const {
  const auto region = std::ranges::partition_point(regions_, [=](const Region& candidate) {
    return candidate.description.guest_address + candidate.description.size <= guest_address;
  });
  if (region == regions_.end() || region->description.guest_address > guest_address) {
    return {};
  }
  return std::span(region->data, region->description.size)
      .subspan(guest_address - region->description.guest_address);
}

const GuestMemory::Region* GuestMemory::find_user_region(uint64_t user_address) const {
  const auto region = std::ranges::find_if(regions_, [=](const Region& candidate) {
    return user_address - candidate.description.user_address < candidate.description.size;
  });
  return region != regions_.end() ? &*region : nullptr;
}

std::span<std::byte> GuestMemory::find_user_bytes(uint64_t user_address) const {
  const Region* region = find_user_region(user_address);
  if (region == nullptr) {
    return {};
  }
  return std::span(region->data, region->description.size)
      .subspan(user_address - region->description.user_address);
}

uint64_t GuestMemory::get_guest_address(uint64_t user_address) const {
  const RegionDescription& region = find_user_region(user_address)->description;
  return region.guest_address + (user_address - region.user_address);
}

const RegionDescription* GuestMemory::find_next_region(uint64_t guest_address) const {
  const auto region = std::ranges::find_if(regions_, [=](const Region& candidate) {
    return candidate.description.guest_address + candidate.description.size > guest_address;
  });
  return region != regions_.end() ? &region->description : nullptr;
}

void DirtyLog::set_bitmap(std::shared_ptr<SharedMemory> bitmap) {
  bitmap_ = std::move(bitmap);
  marked_bytes_ = 0;
}

bool DirtyLog::mark_next_part(const GuestMemory& memory) {
  const RegionDescription* region = memory.find_next_region(marked_bytes_ * kGuestBytesPerLogByte);
  if (region == nullptr) {
    return true;
  }
  const std::span<std::byte> bitmap = bitmap_->get_bytes();
  const size_t first_index = std::max(marked_bytes_, region->guest_address / kGuestBytesPerLogByte);
  if (first_index >= bitmap.size()) {
    return true;
  }
  const size_t last_index = (region->guest_address + region->size - 1) / kGuestBytesPerLogByte;
  marked_bytes_ = std::min({first_index + kLogPartBytes, last_index + 1, bitmap.size()});
  std::memset(&bitmap[first_index], 0xff, marked_bytes_ - first_index);
  return marked_bytes_ == bitmap.size();
}

void DirtyLog::mark_pages(uint64_t first_page, uint64_t last_page) const {
  const std::span<std::byte> bitmap = bitmap_->get_bytes();
  for (uint64_t page = first_page; page <= last_page && page / 8 < bitmap.size(); ++page) {
    std::atomic_ref(reinterpret_cast<uint8_t&>(bitmap[page / 8])).fetch_or(1 << page % 8);
  }
}

Result<> GuestBuffer::append_range(const GuestMemory& memory, uint64_t guest_address,
                                   uint64_t size) {
  while (size > 0) {
    const std::span<std::byte> bytes = memory.find_guest_bytes(guest_address);
    if (bytes.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "guest address {:#x} is in no memory region",
                        guest_address);
    }
    if (segments_.size() == kMaxSegmentCount) {
      return make_error(ErrorCode::kInvalidArgument, "the segment count exceeds {}",
                        kMaxSegmentCount);
    }
    const size_t segment_size = std::min(size, bytes.size());
    segments_.push_back({bytes.first(segment_size), guest_address});
    remaining_bytes_ += segment_size;
    guest_address += segment_size;
    size -= segment_size;
  }
  return {};
}

GuestBuffer GuestBuffer::take_last_byte() {
  FLOWDISK_CHECK(remaining_bytes_ > 0);
  Segment& last = segments_.back();
  GuestBuffer buffer;
  buffer.segments_.push_back({last.bytes.last(1), last.guest_address + last.bytes.size() - 1});
  buffer.remaining_bytes_ = 1;
  last.bytes = last.bytes.first(last.bytes.size() - 1);
  if (last.bytes.empty()) {
    segments_.pop_back();
  }
  --remaining_bytes_;
  return buffer;
}

void GuestBuffer::skip_bytes(uint64_t byte_count) {
  while (byte_count > 0) {
    byte_count -= take_segment(byte_count).bytes.size();
  }
}

void GuestBuffer::read_bytes(std::span<std::byte> destination) {
  while (!destination.empty()) {
    const Segment segment = take_segment(destination.size());
    std::memcpy(destination.data(), segment.bytes.data(), segment.bytes.size());
    destination = destination.subspan(segment.bytes.size());
  }
  // The compiler must not replace a later use of the copy with a second read of guest memory.
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

void GuestBuffer::write_bytes(ByteSpan source, const DirtyLog& log) {
  while (!source.empty()) {
    const Segment segment = take_segment(source.size());
    copy_prefix(source, segment.bytes);
    log.mark_range(segment.guest_address, segment.bytes.size());
  }
}

GuestBuffer::Segment GuestBuffer::take_segment(size_t max_size) {
  FLOWDISK_CHECK(max_size <= remaining_bytes_);
  Segment& next = segments_[next_index_];
  const size_t size = std::min(max_size, next.bytes.size());
  const Segment prefix{next.bytes.first(size), next.guest_address};
  next = {next.bytes.subspan(size), next.guest_address + size};
  next_index_ += next.bytes.empty() ? 1 : 0;
  remaining_bytes_ -= size;
  return prefix;
}

}  // namespace flowdisk::vhost
