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
  /// Returns the number of calls that `visit_groups` makes.
  uint32_t count_groups(ByteRange range) const;
  /// Visits, in ascending order, the disk ranges that make up `location`.
  void visit_disk_ranges(const Location& location,
                         absl::FunctionRef<void(ByteRange)> visitor) const;

 private:
  uint64_t get_group_offset(uint64_t disk_offset) const;

  uint64_t group_count_;
  uint64_t stripe_bytes_;
  uint64_t first_group_;
};

}  // namespace flowdisk
