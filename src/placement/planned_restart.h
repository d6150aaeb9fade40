// A server that is about to restart leaves its groups as in a failover, so every new write still
// gets two copies. Its substitutes copy no older data until its timeout ends.
#pragma once

#include <span>

#include "placement/cluster_map.h"

namespace flowdisk {

inline constexpr uint32_t kMaxRestartTimeoutSeconds = 7 * 24 * 3600;

inline bool is_restarting(const pb::ServerEntry& entry) {
  return entry.restart_timeout_seconds() > 0;
}
/// Returns true if `member` only takes the new writes of a home server that is restarting.
bool is_standing_in(const pb::ClusterMap& map, const pb::Group& group, const pb::Member& member);

/// Marks `servers` down, or sets the timeout of those that are restarting already. Fails if one is
/// down otherwise, if a group would lose its last complete copy or its second member, or before the
/// upgrade is finalized. `timeout_seconds` is positive.
Result<pb::ClusterMap> plan_restart(const pb::ClusterMap& map, std::span<const ServerId> servers,
                                    uint32_t timeout_seconds);
/// Turns the absence of the restarting `servers` into an ordinary failure. Those that still run
/// then rejoin, and the others are rebuilt.
pb::ClusterMap end_planned_restart(const pb::ClusterMap& map, std::span<const ServerId> servers,
                                   std::string_view down_reason);

}  // namespace flowdisk
