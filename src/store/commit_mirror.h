// A second copy of a small commit, written at the same time as the commit, in place of the sync
// mark that would follow it. docs/store-format.md specifies it, and journal/mirrored-commits.md
// explains why it proves as much as the mark.
#pragma once

#include <vector>

#include "store/format.h"

namespace flowdisk::store {

/// One write of a commit: the concatenation of `parts`, which is a multiple of `kPageBytes`.
struct DeviceWrite {
  uint64_t offset = 0;
  std::vector<Buffer> parts;
};

struct StoredPages {
  uint64_t offset = 0;
  Buffer pages;
};

/// Returns the range of segment 0 that holds both slots.
ByteRange get_mirror_area(const Geometry& geometry);
ByteRange get_mirror_slot(const Geometry& geometry, uint64_t sequence);
/// Returns the size of the mirror of `write_count` writes with `byte_count` bytes in all.
uint64_t get_mirror_bytes(uint64_t write_count, uint64_t byte_count);
/// The result belongs at the start of the slot of `sequence`, and must fit into it.
Buffer encode_mirror(const Superblock& superblock, uint64_t sequence,
                     std::span<const DeviceWrite> writes);
/// Returns a mirror area in which every sector is valid and older than any commit.
Buffer encode_blank_mirror_area(const Superblock& superblock);

/// What recovery finds in the mirror area.
class MirrorArea {
 public:
  /// An area that proves nothing.
  MirrorArea() = default;
  MirrorArea(const Superblock& superblock, Buffer contents);

  /// Returns the writes of commit `sequence`, first that of its header, or none unless its mirror
  /// is complete.
  std::vector<StoredPages> decode_writes(uint64_t sequence) const;
  /// Returns true if the mirror of commit `sequence` may have been complete before damage.
  bool is_damaged(uint64_t sequence) const;
  /// Returns the last commit that has a complete mirror, or whose successor has a part of one.
  uint64_t find_covered_sequence() const;
  /// Returns true if every sector is valid and older than commit `next_sequence`.
  bool is_reusable(uint64_t next_sequence) const;

 private:
  struct Sector {
    uint64_t sequence = 0;
    uint32_t mirror_payload_bytes = 0;
  };
  /// Nothing for a sector that fails its checksum.
  using Sectors = std::span<const std::optional<Sector>>;

  /// Returns the sectors that the mirror of commit `sequence` is known to need.
  Sectors get_needed_sectors(uint64_t sequence) const;
  bool is_complete(uint64_t sequence) const;

  Geometry geometry_;
  Buffer contents_;
  std::vector<std::optional<Sector>> sectors_;
};

}  // namespace flowdisk::store
