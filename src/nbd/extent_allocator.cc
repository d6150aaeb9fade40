#include "nbd/extent_allocator.h"

#include <algorithm>

namespace flowdisk::nbd {

ExtentAllocator::ExtentAllocator(std::shared_ptr<RetainedMemory> memory,
                                 std::span<std::byte> region)
    : memory_(std::move(memory)), region_(region), free_extents_{{region.size(), 0}} {}

Buffer ExtentAllocator::allocate_buffer(size_t size) {
  const std::lock_guard lock(mutex_);
  const auto extent = std::ranges::find_if(
      free_extents_, [size](const auto& entry) { return entry.first - entry.second >= size; });
  return extent != free_extents_.end() ? take_range(extent, {extent->second, size}) : Buffer();
}

Buffer ExtentAllocator::claim_buffer(ByteRange range) {
  const std::lock_guard lock(mutex_);
  const auto extent = free_extents_.upper_bound(range.offset);
  const bool is_free = extent != free_extents_.end() && extent->second <= range.offset &&
                       range.length > 0 && range.length <= extent->first - range.offset;
  return is_free ? take_range(extent, range) : Buffer();
}

Buffer ExtentAllocator::take_range(ExtentMap::iterator extent, ByteRange range) {
  const uint64_t start = std::exchange(extent->second, range.end());
  if (extent->first == range.end()) {
    free_extents_.erase(extent);
  }
  if (start < range.offset) {
    free_extents_.emplace(range.offset, start);
  }
  used_bytes_ += range.length;
  recent_end_ = std::max(recent_end_, range.end());
  update_cached_bytes();
  const auto release = [self = shared_from_this(), range](std::byte* /*data*/) {
    self->release_range(range);
  };
  return {std::shared_ptr<std::byte>(&region_[range.offset], release), range.length};
}

void ExtentAllocator::release_range(ByteRange range) {
  const std::lock_guard lock(mutex_);
  if (is_frozen_) {
    return;
  }
  uint64_t start = range.offset;
  if (const auto previous = free_extents_.find(start); previous != free_extents_.end()) {
    start = previous->second;
    free_extents_.erase(previous);
  }
  if (const auto next = free_extents_.upper_bound(range.end());
      next != free_extents_.end() && next->second == range.end()) {
    next->second = start;
  } else {
    free_extents_.emplace(range.end(), start);
  }
  used_bytes_ -= range.length;
  resident_end_ = std::max(resident_end_, range.end());
  if (update_cached_bytes() > kMaxCachedBytes) {
    discard_from(0);
  }
}

bool ExtentAllocator::trim_cache() {
  const std::lock_guard lock(mutex_);
  discard_from(std::exchange(recent_end_, 0));
  return used_bytes_ > 0 || resident_end_ > 0;
}

void ExtentAllocator::clear_cache() {
  const std::lock_guard lock(mutex_);
  resident_end_ = region_.size();
  discard_from(0);
}

void ExtentAllocator::freeze_memory() {
  const std::lock_guard lock(mutex_);
  is_frozen_ = true;
  resident_end_ = 0;
  update_cached_bytes();
}

void ExtentAllocator::discard_from(uint64_t offset) {
  for (auto extent = free_extents_.upper_bound(offset);
       offset < resident_end_ && extent != free_extents_.end() && extent->second < resident_end_;
       ++extent) {
    const uint64_t start = std::max(offset, extent->second);
    memory_->discard_bytes(region_.subspan(start, extent->first - start));
  }
  resident_end_ = std::min(resident_end_, offset);
  update_cached_bytes();
}

uint64_t ExtentAllocator::update_cached_bytes() {
  const uint64_t byte_count = resident_end_ - std::min(resident_end_, used_bytes_);
  // A decrease wraps around.
  const uint64_t change = byte_count - std::exchange(cached_bytes_, byte_count);
  return memory_->get_cached_byte_count().fetch_add(change, std::memory_order_relaxed) + change;
}

}  // namespace flowdisk::nbd
