// Maps a disk's byte offsets to placement groups. Stripe `s` of a disk belongs to group
// `(s + hash(disk)) % group_count`, where it is stripe `s / group_count`. A contiguous range of a
// disk is therefore one contiguous range in each group.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/types.h"

namespace flowdisk {

class Striping {
 public:
  Striping(DiskId disk, uint32_t group_count, uint64_t stripe_bytes);

  struct Location {
    GroupId group;
    /// In the disk's address space within `group`.
    ByteRange range;
  };

  /// Returns the location of the longest prefix of `range` that is one read or write fragment.
  Location locate_fragment(ByteRange range) const;
  /// Visits the part of `range` in each group that has one, for a zero or block status operation.
  void visit_groups(ByteRange range, absl::FunctionRef<void(const Location&)> visitor) const;
  /// Returns the bytes that a disk of `size_bytes` has in `group`.
  uint64_t count_group_bytes(GroupId group, uint64_t size_bytes) const;
  uint64_t count_stripes(ByteRange range) const;
  /// Returns the disk offset of `offset` in `group`. Saturates at `kMaxDiskBytes`.
  uint64_t get_disk_offset(GroupId group, uint64_t offset) const;

 private:
  uint64_t get_group_offset(uint64_t disk_offset) const;

  uint64_t group_count_;
  uint64_t stripe_bytes_;
  uint64_t first_group_;
};

}  // namespace flowdisk
