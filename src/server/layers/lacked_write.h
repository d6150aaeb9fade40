// Tells an acknowledged write that a rollback has removed from one that a store has omitted or
// collected. Both functions require a pin of `write.range` in every layer of its disk and of the
// disk's ancestors, as `check_pinned_parts` holds.
#pragma once

#include <vector>

#include "server/server_context.h"

namespace flowdisk {

/// Returns the parts of `write` that a snapshot, a clone or the disk could read in this store, and
/// where its layer has an older version or none.
std::vector<ByteRange> list_outdated_ranges(const ServerContext& context, GroupId group,
                                            const Extent& write);
/// Returns those of them in which `write` would change what a read returns. A complete member has
/// none, unless it was rolled back.
std::vector<ByteRange> list_lacked_ranges(const ServerContext& context, GroupId group,
                                          const Extent& write);

}  // namespace flowdisk
