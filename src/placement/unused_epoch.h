// A group epoch with one member acknowledges no write. While that member has also fenced no
// session, the epoch is *unused*, and a merge needs no holder of it. See
// journal/FAIL-6-last-running-server.md.
#pragma once

#include "placement/cluster_map.h"

namespace flowdisk {

inline bool is_epoch_unused(const pb::Group& group) {
  return group.unused_epoch() != 0 && group.unused_epoch() == group.epoch();
}

/// Returns true if `server` is the member of a group whose epoch is unused.
bool has_unused_epoch(const pb::ClusterMap& map, ServerId server);
/// Marks the group epochs that `next` starts with one member.
void mark_unused_epochs(pb::ClusterMap& next);
/// Returns the next map, in which `server` may use its group epochs.
pb::ClusterMap activate_epochs(const pb::ClusterMap& map, ServerId server);

}  // namespace flowdisk
