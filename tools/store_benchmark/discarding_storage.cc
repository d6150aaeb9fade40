#include "store_benchmark/discarding_storage.h"

#include <sys/mman.h>

#include <array>

#include "store/format.h"

namespace flowdisk {
namespace {

using store::kPageBytes;

constexpr uint64_t kMaxSlotCount = 24 * kGiB / kPageBytes;
/// The longest log that recovery replays has fewer.
constexpr uint32_t kCommitPageCount = 128 * 1024;
constexpr uint32_t kNoPosition = kCommitPageCount;

bool is_zero_page(const std::byte* bytes) {
  static constexpr std::array<std::byte, kPageBytes> kZeros{};
  return std::memcmp(bytes, kZeros.data(), kPageBytes) == 0;
}

/// The result is zero, and takes memory only where it is written.
std::byte* map_memory(uint64_t byte_count) {
  void* const memory = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  FLOWDISK_CHECK(memory != MAP_FAILED);
  return static_cast<std::byte*>(memory);
}

uint64_t get_bitmap_bytes(uint64_t storage_bytes) { return storage_bytes / kPageBytes / 8 + 1; }

std::byte get_bitmap_mask(uint64_t page) { return std::byte{1} << page % 8; }

}  // namespace

DiscardingStorage::DiscardingStorage(LinuxLoop& loop, uint64_t size)
    : loop_(loop),
      size_(size),
      memory_(map_memory(kMaxSlotCount * kPageBytes)),
      stored_bitmap_(map_memory(get_bitmap_bytes(size))),
      commit_pages_(kCommitPageCount) {
  slots_.reserve(kMaxSlotCount);
  free_slots_.reserve(kMaxSlotCount);
}

DiscardingStorage::~DiscardingStorage() {
  munmap(memory_, kMaxSlotCount * kPageBytes);
  munmap(stored_bitmap_, get_bitmap_bytes(size_));
}

void DiscardingStorage::complete(CompletionCallback on_done) {
  loop_.add_timer({}, [on_done = std::move(on_done)]() mutable { on_done({}); });
}

void DiscardingStorage::read(uint64_t offset, Buffer destination, CompletionCallback on_done) {
  for (size_t position = 0; position < destination.size(); position += kPageBytes) {
    if (const auto slot = slots_.find((offset + position) / kPageBytes); slot != slots_.end()) {
      std::memcpy(destination.data() + position, memory_ + slot->second.index * kPageBytes,
                  kPageBytes);
    } else {
      std::memset(destination.data() + position, 0, kPageBytes);
    }
  }
  complete(std::move(on_done));
}

void DiscardingStorage::write(uint64_t offset, Buffer source, CompletionCallback on_done) {
  if (offset == 0) {
    salt_ = store::load_value<store::Superblock>(source.span()).salt;
  }
  const bool is_commit = store::load_value<store::CommitHeader>(source.span()).salt == salt_;
  for (size_t position = 0; position < source.size(); position += kPageBytes) {
    const uint64_t page = (offset + position) / kPageBytes;
    discard_page(page);
    if (!is_zero_page(source.data() + position)) {
      store_page(page, source.data() + position, is_commit);
    }
  }
  complete(std::move(on_done));
}

void DiscardingStorage::store_page(uint64_t page, const std::byte* bytes, bool is_commit) {
  if (is_commit) {
    commit_position_ = (commit_position_ + 1) % kCommitPageCount;
    const uint64_t oldest_page = std::exchange(commit_pages_[commit_position_], page);
    if (const auto slot = slots_.find(oldest_page);
        slot != slots_.end() && slot->second.commit_position == commit_position_) {
      discard_page(oldest_page);
    }
  }
  if (free_slots_.empty()) {
    FLOWDISK_CHECK(slots_.size() < kMaxSlotCount);
    free_slots_.push_back(slots_.size());
  }
  slots_[page] = {free_slots_.back(), is_commit ? commit_position_ : kNoPosition};
  std::memcpy(memory_ + free_slots_.back() * kPageBytes, bytes, kPageBytes);
  free_slots_.pop_back();
  stored_bitmap_[page / 8] |= get_bitmap_mask(page);
}

void DiscardingStorage::discard_page(uint64_t page) {
  if ((stored_bitmap_[page / 8] & get_bitmap_mask(page)) != std::byte{}) {
    stored_bitmap_[page / 8] &= ~get_bitmap_mask(page);
    free_slots_.push_back(slots_.extract(page).mapped().index);
  }
}

}  // namespace flowdisk
