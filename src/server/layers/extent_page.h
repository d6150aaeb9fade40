// Bounded steps through the extents of all layers. A pin is no such bound, because a store of
// format 1 pins any range whole.
#pragma once

#include <optional>
#include <vector>

#include "store/block_store.h"

namespace flowdisk {

struct ExtentPage {
  /// In the order (disk, layer, offset), and clipped to the plain key `end`.
  std::vector<Extent> extents;
  ExtentKey end;
};

/// Pinned. Returns the longest prefix of `keys` in which at most `max_count` extents start. It has
/// the first `kMaxFragmentBytes` in any case.
ExtentPage list_extent_page(const BlockStore& store, const KeyRange& keys, size_t max_count);

/// Returns the rest of the first layer from the layered `position` on that has extents in `group`.
std::optional<KeyRange> find_next_layer(const BlockStore& store, GroupId group, ExtentKey position);

}  // namespace flowdisk
