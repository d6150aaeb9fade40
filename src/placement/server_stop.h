// Whether I/O continues after a stop. Every approval of a stop asks here.
#pragma once

#include <span>

#include "placement/cluster_map.h"

namespace flowdisk {

/// Fails unless the map after the eviction of `servers` serves each of their groups: it keeps a
/// complete copy, which reaches a second server for the writes.
Result<> check_stop(const pb::ClusterMap& map, std::span<const ServerId> servers);
/// Returns true if `check_stop` passes for each entry of `list_machine_losses`.
bool can_stop_any_machine(const pb::ClusterMap& map);
/// Counts the groups whose complete copies are on one machine until a move has ended, as after the
/// return of the other machine. A stop of that machine would block them.
uint32_t count_separating_groups(const pb::ClusterMap& map);

}  // namespace flowdisk
