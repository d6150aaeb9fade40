#include "server/space/group_collector.h"

#include "server/sync/cursor_keeper.h"
#include "server/sync/dispute_ledger.h"

namespace flowdisk {
namespace {

constexpr Duration kCheckInterval = 1s;
/// Lets the members repair from this copy what the rebuild found corrupt on its source.
constexpr Duration kRetentionTime = 30s;
/// Above this share of the capacity, a copy is retained only for `kReturnRetentionTime`.
constexpr double kMaxRetentionUsage = 0.8;
/// For the members' repairs, which retry as this server returns. Writes may wait for the space, so
/// this and a catch-up must end within P3's 10 s.
constexpr Duration kReturnRetentionTime = 8s;

}  // namespace

GroupCollector::GroupCollector(const ServerContext& context)
    : context_(context), needed_times_(context.maps.get_map().groups_size(), context.loop.now()) {
  timer_.start_after(kCheckInterval);
}

void GroupCollector::drop_unneeded_groups() {
  const Time now = context_.loop.now();
  down_time_ = context_.maps.is_up() ? down_time_ : now;
  needed_times_.resize(context_.maps.get_map().groups_size(), now);
  for (GroupId group = 0; group < needed_times_.size(); ++group) {
    const pb::ClusterMap& map = context_.maps.get_map();
    if (context_.maps.is_up() && has_live_full_copy(map, map.groups(static_cast<int>(group)))) {
      DisputeLedger(context_.store, group).drop_disputes();
    }
    if (!is_unneeded(group)) {
      needed_times_[group] = now;
    } else if (now - needed_times_[group] >= kRetentionTime ||
               (now - down_time_ >= kReturnRetentionTime &&
                context_.store.get_space_usage().get_used_share() > kMaxRetentionUsage)) {
      drop_group_and_cursor(context_.store, group);
    }
  }
  timer_.start_after(kCheckInterval);
}

/// A home server keeps its copy, which makes its catch-up cheap.
bool GroupCollector::is_unneeded(GroupId group) const {
  const MapReplica& maps = context_.maps;
  const pb::Group& entry = maps.get_map().groups(group);
  if (!maps.is_up() || maps.find_own_member(group) != nullptr ||
      is_home_server(entry, maps.get_own_id()) || count_live_copies(maps.get_map(), entry) < 2) {
    return false;
  }
  return context_.store.has_extents(group);
}

}  // namespace flowdisk
