// Decides what replaces a lost write that is in doubt, from the versions that the servers hold.
#pragma once

#include <optional>
#include <vector>

#include "placement/holdings.h"
#include "store/block_store.h"

namespace flowdisk {

/// What one server has stored for a range in which no version starts or ends.
struct VersionStack {
  ServerId server = 0;
  /// The current extent, then the retained ones, newest first. Empty if never written.
  std::vector<Extent> extents;
  bool is_full_copy = false;
  bool is_witness = false;
};

struct LostWriteChoice {
  /// One with the default version erases the range.
  Extent extent;
  /// The server that has the data, for `kData`.
  ServerId server = 0;
  /// The choice gives up a version that a server could not read, perhaps only for a moment.
  bool discards_unreadable_copy = false;
};

/// The lost write is the current extent of `stacks[holder_index]`. Among equal copies, the first in
/// `stacks` is chosen. With `has_complete_witnesses`, the witnesses together hold every
/// acknowledged write.
///
/// The result is the first of these that is possible:
/// 1. an intact copy of the lost write;
/// 2. the witnesses' newest version, unless a client may have read an older one since;
/// 3. what the holder would have without its lost versions, if none of them was acknowledged;
/// 4. the newest version that `holdings` show to be visible, if they also show that no newer one
///    was acknowledged;
/// 5. a lost marker.
LostWriteChoice choose_replacement(const std::vector<VersionStack>& stacks, size_t holder_index,
                                   bool has_complete_witnesses,
                                   const std::vector<Holding>& holdings);

}  // namespace flowdisk
