// Maps a disk's byte offsets to placement groups. Stripe `s` of a disk belongs to group
// `(s + hash(seed)) % group_count` of its group set, where it is stripe `s / group_count`. A
// contiguous range of a disk is therefore one contiguous range in each group.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "base/types.h"
#include "placement/group_sets.h"

namespace flowdisk {

/// With the map, this determines the group and offset of each sector of a disk.
struct DiskPlacement {
  DiskId seed = 0;
  uint32_t group_set = 0;
};

class Striping {
 public:
  Striping(DiskId seed, GroupSet groups, uint64_t stripe_bytes);
  /// Requires that `map` has the group set.
  Striping(const pb::ClusterMap& map, DiskPlacement placement)
      : Striping(placement.seed, get_group_set(map, placement.group_set), map.stripe_bytes()) {}

  struct Location {
    GroupId group;
    /// In the disk's address space within `group`.
    ByteRange range;
  };

  /// Returns the location of the longest prefix of `range` that is one read or write fragment.
  Location locate_fragment(ByteRange range) const;
  /// Visits the part of `range` in each group that has one, for a zero or block status operation.
  void visit_groups(ByteRange range, absl::FunctionRef<void(const Location&)> visitor) const;
  uint64_t count_stripes(ByteRange range) const;
  /// Returns how many of the bytes of a disk of `size_bytes` lie in `group`.
  uint64_t count_group_bytes(GroupId group, uint64_t size_bytes) const;
  /// Returns the disk offset of `offset` in `group`. Saturates at `kMaxDiskBytes`.
  uint64_t get_disk_offset(GroupId group, uint64_t offset) const;

 private:
  GroupId get_group(uint64_t stripe) const;
  uint64_t get_group_offset(uint64_t disk_offset) const;

  GroupId first_group_;
  uint64_t group_count_;
  uint64_t stripe_bytes_;
  /// The position of stripe 0 in the group set.
  uint64_t rotation_;
};

/// Returns nothing if `map` is null, or older than the disk's group set.
std::optional<Striping> find_striping(const pb::ClusterMap* map, DiskPlacement placement);

}  // namespace flowdisk
