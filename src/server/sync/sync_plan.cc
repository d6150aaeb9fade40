#include "server/sync/sync_plan.h"

#include <algorithm>

#include "placement/leave.h"
#include "placement/merge.h"
#include "placement/voluntary_eviction.h"

namespace flowdisk {
namespace {

bool is_copy_urgent(const pb::ClusterMap& map, const pb::Group& group) {
  return count_live_copies(map, group) < 2 ||
         std::ranges::any_of(
             group.members(),
             [&](const pb::Member& member) {
               const pb::ServerEntry& entry = map.servers(member.server());
               return is_departing(entry) ||
                      (entry.is_short_of_space() && !is_home_server(group, member.server()));
             });
}

std::optional<ServerId> choose_complete_source(const pb::ClusterMap& map, GroupId index,
                                               bool prefers_home_server) {
  const pb::Group& group = map.groups(static_cast<int>(index));
  const auto get_rank = [&](ServerId server) {
    return std::pair(prefers_home_server && !is_home_server(group, server),
                     is_departing(map.servers(server)));
  };
  std::optional<ServerId> best;
  for (int step = 0; step < group.members_size(); ++step) {
    const pb::Member& source = group.members((index + step) % group.members_size());
    if (source.state() == pb::Member::COMPLETE && map.servers(source.server()).is_up() &&
        (!best || get_rank(source.server()) < get_rank(*best))) {
      best = source.server();
    }
  }
  return best;
}

}  // namespace

MemberPlan choose_member_plan(const pb::ClusterMap& map, GroupId index, const pb::Member& member,
                              bool has_cursor) {
  const pb::Group& group = map.groups(static_cast<int>(index));
  const auto create_plan = [&](SyncTask task, const std::vector<ServerId>& servers, SyncMode mode) {
    MemberPlan plan{task, group.epoch()};
    for (const ServerId server : servers) {
      if (server != member.server()) {
        plan.sources.push_back({{index, group.epoch(), server, is_copy_urgent(map, group)}, mode});
      }
    }
    plan.has_authoritative_sources =
        mode == SyncMode::kAuthoritative ||
        (find_merge(group) != nullptr && task == SyncTask::kCopyFences && !has_arbiters(group) &&
         plan.sources.size() == servers.size());
    return plan;
  };
  if (const std::optional<ServerId> source = choose_complete_source(map, index, has_cursor)) {
    const bool is_deferred = is_copy_deferred(group, member);
    MemberPlan plan = create_plan(is_deferred ? SyncTask::kCopyFences : SyncTask::kCopyData,
                                  {*source}, SyncMode::kAuthoritative);
    plan.is_copy_deferred = is_deferred;
    return plan;
  }
  if (has_live_data(map, group)) {
    return create_plan(
        can_serve_reads(map, group, member) ? SyncTask::kCopyData : SyncTask::kCopyFences,
        list_merged_servers(group), SyncMode::kMerge);
  }
  const std::optional<std::vector<ServerId>> servers = plan_merge(map, group);
  if (!servers || servers->front() != member.server()) {
    return {};
  }
  MemberPlan plan = create_plan(SyncTask::kPrepareMerge, *servers, SyncMode::kMerge);
  plan.merge_servers = *servers;
  return plan;
}

bool is_yielding_to_former_member(const pb::Group& group, ServerId server) {
  const ServerId former = group.former_member().server();
  return group.has_former_member() && !is_home_server(group, server) &&
         is_home_server(group, former) && find_member(group, former) != nullptr &&
         !is_merge_base(group, server);
}

}  // namespace flowdisk
