// The guest's memory as the back end sees it. The guest may change any byte at any time, so every
// value is copied out before it is checked or used.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "runtime/ipc.h"
#include "vhost/wire.h"

namespace flowdisk::vhost {

/// Of one memory table.
inline constexpr size_t kMaxRegionCount = 256;

/// Maps memory for the connections to one disk, and bounds their share of the address space.
/// Outlives the mappings.
class MappingBudget {
 public:
  Result<std::shared_ptr<SharedMemory>> map_memory(Descriptor& descriptor, uint64_t offset,
                                                   uint64_t size);

 private:
  size_t mapping_count_ = 0;
  uint64_t mapped_bytes_ = 0;
};

/// A memory table. A change makes a new table, so that requests in progress keep their mappings.
class GuestMemory {
 public:
  /// `mapping` has `description.size` bytes.
  Result<> add_region(const RegionDescription& description, std::shared_ptr<SharedMemory> mapping);
  Result<> remove_region(const RegionDescription& description);

  /// Returns the bytes from `guest_address` to the end of its region; none if it has no region.
  std::span<std::byte> find_guest_bytes(uint64_t guest_address) const;
  /// The same for an address of the front end's process.
  std::span<std::byte> find_user_bytes(uint64_t user_address) const;
  /// `user_address` is in a region.
  uint64_t get_guest_address(uint64_t user_address) const;
  /// Returns the first region that ends after `guest_address`, or null.
  const RegionDescription* find_next_region(uint64_t guest_address) const;

 private:
  struct Region {
    RegionDescription description;
    std::byte* data = nullptr;
    std::shared_ptr<SharedMemory> mapping;
  };

  const Region* find_user_region(uint64_t user_address) const;

  /// In ascending order of their disjoint guest addresses.
  std::vector<Region> regions_;
};

/// The bitmap of the guest pages that the back end has written during a live migration.
class DirtyLog {
 public:
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  bool is_enabled() const { return is_enabled_; }
  void set_bitmap(std::shared_ptr<SharedMemory> bitmap);
  /// Returns true if the front end has asked for the log and has not supplied its bitmap yet.
  bool is_missing() const { return is_enabled_ && !bitmap_; }

  /// Call it after the write.
  void mark_range(uint64_t guest_address, uint64_t size) const {
    if (is_enabled_ && bitmap_ && size > 0) {
      mark_pages(guest_address / kLogPageBytes, (guest_address + size - 1) / kLogPageBytes);
    }
  }
  /// Marks a further part of `memory`. Returns true once all of it is marked. Skips the addresses
  /// without a region, whose bits QEMU never clears.
  bool mark_next_part(const GuestMemory& memory);

 private:
  void mark_pages(uint64_t first_page, uint64_t last_page) const;

  bool is_enabled_ = false;
  std::shared_ptr<SharedMemory> bitmap_;
  size_t marked_bytes_ = 0;
};

/// Ranges of guest memory, accessed in sequence. The `GuestMemory` outlives it.
class GuestBuffer {
 public:
  Result<> append_range(const GuestMemory& memory, uint64_t guest_address, uint64_t size);
  /// Moves the last of the remaining bytes, of which there is one at least, to a new buffer.
  GuestBuffer take_last_byte();

  /// Returns the number of bytes after those that were read or written.
  uint64_t get_remaining_bytes() const { return remaining_bytes_; }
  uint64_t count_heap_bytes() const { return segments_.size() * sizeof(Segment); }

  /// These three take at most `get_remaining_bytes()`.
  void skip_bytes(uint64_t byte_count);
  void read_bytes(std::span<std::byte> destination);
  void write_bytes(ByteSpan source, const DirtyLog& log);

  template <typename Value>
  Value read_value() {
    Value value;
    read_bytes(std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }

 private:
  struct Segment {
    std::span<std::byte> bytes;
    uint64_t guest_address = 0;
  };

  Segment take_segment(size_t max_size);

  absl::InlinedVector<Segment, 3> segments_;
  size_t next_index_ = 0;
  uint64_t remaining_bytes_ = 0;
};

}  // namespace flowdisk::vhost
