#include "server/space/group_collector.h"

#include <algorithm>

#include "placement/unchecked_store.h"
#include "server/sync/dispute_ledger.h"
#include "server/sync/journal_cursor.h"

namespace flowdisk {
namespace {

constexpr Duration kCheckInterval = 1s;
/// Lets the members repair from this copy what the rebuild found corrupt on its source.
constexpr Duration kRetentionTime = 30s;
/// Above this share of the capacity, a copy is retained only for `kReturnRetentionTime`.
constexpr double kMaxRetentionUsage = 0.8;
/// Covers a retry of the members' repairs, which could not reach this server while it was down.
constexpr Duration kReturnRetentionTime = 10s;
constexpr size_t kMaxCheckCount = 8;
/// A check lists all extents of the group on each member.
constexpr Duration kCheckRetryDelay = 10s;

}  // namespace

GroupCollector::GroupCollector(const ServerContext& context, PeerLinks& links)
    : context_(context),
      links_(links),
      needed_times_(context.maps.get_map().groups_size(), context.loop.now()),
      check_times_(needed_times_) {
  timer_.start_after(kCheckInterval);
}

void GroupCollector::drop_unneeded_groups() {
  const Time now = context_.loop.now();
  down_time_ = context_.maps.is_up() ? down_time_ : now;
  std::erase_if(checks_, [](const auto& check) { return check.second.is_outdated(); });
  expired_groups_.clear();
  for (GroupId group = 0; group < needed_times_.size(); ++group) {
    const pb::ClusterMap& map = context_.maps.get_map();
    if (context_.maps.is_up() && has_live_full_copy(map, map.groups(static_cast<int>(group)))) {
      DisputeLedger(context_.store, group).drop_disputes();
    }
    if (context_.maps.is_up() && !context_.store.has_extents(group)) {
      drop_cursor(context_.store, group);
    }
    if (!is_unneeded(group)) {
      needed_times_[group] = now;
    } else if (now - needed_times_[group] >= kRetentionTime ||
               (now - down_time_ >= kReturnRetentionTime &&
                context_.store.get_space_usage().get_used_share() > kMaxRetentionUsage)) {
      expired_groups_.push_back(group);
    }
  }
  std::ranges::sort(expired_groups_, std::greater(),
                    [this](GroupId group) { return std::pair(check_times_[group], group); });
  start_checks();
  timer_.start_after(kCheckInterval);
}

void GroupCollector::start_checks() {
  for (; !expired_groups_.empty() && checks_.size() < kMaxCheckCount; expired_groups_.pop_back()) {
    const GroupId group = expired_groups_.back();
    if (check_times_[group] <= context_.loop.now() && is_unneeded(group)) {
      checks_.try_emplace(group, context_, links_, group,
                          std::bind_front(&GroupCollector::finish_check, this, group));
    }
  }
}

void GroupCollector::finish_check(GroupId group, bool is_redundant) {
  checks_.erase(group);
  if (is_redundant && is_unneeded(group)) {
    drop_group_and_cursor(context_.store, group);
  } else {
    check_times_[group] = context_.loop.now() + kCheckRetryDelay;
  }
  start_checks();
}

/// A home server keeps its copy, which makes its catch-up cheap.
bool GroupCollector::is_unneeded(GroupId group) const {
  const MapReplica& maps = context_.maps;
  const pb::Group& entry = maps.get_map().groups(group);
  if (!maps.is_up() || maps.find_own_member(group) != nullptr ||
      is_home_server(entry, maps.get_own_id()) || is_uncompared(entry, maps.get_own_id()) ||
      count_live_copies(maps.get_map(), entry) < 2) {
    return false;
  }
  return context_.store.has_extents(group);
}

}  // namespace flowdisk
