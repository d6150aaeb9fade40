// A pool gets more groups by appending a *group set*. A disk is striped over the set that was the
// newest at its creation, so no stored data changes its group. See journal/group-count.md.
#pragma once

#include <optional>
#include <ranges>

#include "base/types.h"
#include "protocol/cluster_map.pb.h"

namespace flowdisk {

/// Consecutive groups.
struct GroupSet {
  GroupId first = 0;
  uint32_t count = 0;

  auto list_groups() const { return std::views::iota(first, first + count); }
};

inline uint32_t count_group_sets(const pb::ClusterMap& map) {
  return map.group_set_starts_size() + 1;
}
/// Requires `index < count_group_sets(map)`.
GroupSet get_group_set(const pb::ClusterMap& map, uint32_t index);
/// Returns the index of the set that has `group`.
uint32_t find_group_set(const pb::ClusterMap& map, GroupId group);

/// Returns the size of a group set that suits `server_count` servers.
uint32_t choose_group_count(size_t server_count);
/// Returns the next map, with one more group set, if the newest one has fewer groups than
/// `configured_count`, or with 0 there, too few for the active servers. Waits until the upgrade is
/// finalized and all active servers are up, and adds none that would exceed a limit of the map.
std::optional<pb::ClusterMap> add_group_set(const pb::ClusterMap& map, uint32_t configured_count);

}  // namespace flowdisk
