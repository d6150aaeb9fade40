#include "placement/group_sets.h"

#include <algorithm>

#include "placement/home_assignment.h"
#include "placement/map_transitions.h"
#include "placement/pool_version.h"

namespace flowdisk {
namespace {

/// Each server then holds 32 groups, and a lost server is rebuilt by as many.
constexpr size_t kGroupsPerServer = 16;
constexpr size_t kMinDefaultGroupCount = 480;
constexpr size_t kMaxDefaultGroupCount = kMaxGroupCount / 2;
/// A new set must be this many times as large as the newest one, unless it is configured.
constexpr double kMinGrowthFactor = 1.5;

}  // namespace

GroupSet get_group_set(const pb::ClusterMap& map, uint32_t index) {
  const auto& starts = map.group_set_starts();
  const GroupId first = index == 0 ? 0 : starts[static_cast<int>(index) - 1];
  const GroupId end =
      index + 1 == count_group_sets(map) ? map.groups_size() : starts[static_cast<int>(index)];
  return {first, end - first};
}

uint32_t find_group_set(const pb::ClusterMap& map, GroupId group) {
  const auto& starts = map.group_set_starts();
  return static_cast<uint32_t>(std::ranges::upper_bound(starts, group) - starts.begin());
}

uint32_t choose_group_count(size_t server_count) {
  return std::clamp(kGroupsPerServer * server_count, kMinDefaultGroupCount, kMaxDefaultGroupCount);
}

std::optional<pb::ClusterMap> add_group_set(const pb::ClusterMap& map, uint32_t configured_count) {
  size_t active_count = 0;
  for (const pb::ServerEntry& entry : map.servers()) {
    if (entry.mode() == pb::ServerEntry::ACTIVE) {
      if (!entry.is_up()) {
        return std::nullopt;
      }
      ++active_count;
    }
  }
  const uint32_t newest_count = get_group_set(map, count_group_sets(map) - 1).count;
  const uint32_t free_count = kMaxGroupCount - map.groups_size();
  const uint32_t count = configured_count > 0
                             ? configured_count
                             : std::min(choose_group_count(active_count), free_count);
  const bool is_needed =
      configured_count > 0 ? count > newest_count : count >= kMinGrowthFactor * newest_count;
  if (!is_needed || count > free_count || !is_upgrade_finalized(map)) {
    return std::nullopt;
  }
  pb::ClusterMap next = advance_epoch(map);
  create_groups(next, count);
  return check_map_headroom(next) ? std::optional(std::move(next)) : std::nullopt;
}

}  // namespace flowdisk
