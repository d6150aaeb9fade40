#include "placement/merge.h"

#include <algorithm>

#include "placement/unchecked_store.h"

namespace flowdisk {
namespace {

bool is_live_member(const pb::ClusterMap& map, const pb::Group& group, ServerId server) {
  return map.servers(server).is_up() && find_member(group, server) != nullptr;
}

}  // namespace

const pb::Merge* find_merge(const pb::Group& group) {
  return group.has_merge() && std::ranges::none_of(group.members(), is_full_copy) ? &group.merge()
                                                                                  : nullptr;
}

bool is_merge_base(const pb::Group& group, ServerId server) {
  return find_merge(group) != nullptr && group.merge().servers(0) == server;
}

bool has_arbiters(const pb::Group& group) {
  return find_merge(group) != nullptr && !group.merge().arbiters().empty();
}

bool is_arbiter(const pb::Group& group, ServerId server) {
  return has_arbiters(group) && std::ranges::count(group.merge().arbiters(), server) > 0;
}

std::vector<ServerId> list_live_arbiters(const pb::ClusterMap& map, const pb::Group& group) {
  const auto& arbiters = group.merge().arbiters();
  const auto is_usable = [&](ServerId server) { return is_live_member(map, group, server); };
  if (!has_arbiters(group) || !std::ranges::all_of(arbiters, is_usable)) {
    return {};
  }
  return {arbiters.begin(), arbiters.end()};
}

std::vector<ServerId> list_merged_servers(const pb::Group& group) {
  if (const pb::Merge* merge = find_merge(group)) {
    return {merge->servers().begin(), merge->servers().end()};
  }
  std::vector<ServerId> servers;
  for (const pb::Member& member : group.members()) {
    if (is_full_copy(member)) {
      servers.push_back(member.server());
    }
  }
  return servers;
}

bool is_irreplaceable(const pb::Group& group, ServerId server) {
  const std::vector<ServerId> servers = list_merged_servers(group);
  return is_arbiter(group, server) || (std::ranges::count(servers, server) > 0 &&
                                       (servers.size() == 1 || find_merge(group) != nullptr));
}

bool has_live_data(const pb::ClusterMap& map, const pb::Group& group) {
  const pb::Merge* merge = find_merge(group);
  if (merge == nullptr) {
    return has_live_full_copy(map, group);
  }
  return std::ranges::all_of(merge->servers(),
                             [&](ServerId server) { return is_live_member(map, group, server); });
}

bool can_serve_reads(const pb::ClusterMap& map, const pb::Group& group, const pb::Member& member) {
  if (!map.servers(member.server()).is_up()) {
    return false;
  }
  switch (member.state()) {
    case pb::Member::COMPLETE:
      return true;
    case pb::Member::UNVERIFIED:
      return count_live_copies(map, group) == 0;
    default:
      return is_merge_base(group, member.server()) && has_live_data(map, group);
  }
}

bool is_needed_by_group(const pb::ClusterMap& map, const pb::Group& group, ServerId server) {
  return has_live_data(map, group) ? group.members_size() < 2 || is_arbiter(group, server)
                                   : is_holder(group, server);
}

bool is_needed_by_a_group(const pb::ClusterMap& map, ServerId server) {
  return std::ranges::any_of(
      map.groups(), [&](const pb::Group& group) { return is_needed_by_group(map, group, server); });
}

std::vector<ServerId> list_awaited_servers(const pb::ClusterMap& map, const pb::Group& group) {
  std::vector<ServerId> servers;
  if (!has_live_data(map, group)) {
    servers = list_merged_servers(group);
  }
  if (has_arbiters(group)) {
    std::ranges::copy(group.merge().arbiters(), std::back_inserter(servers));
  }
  std::erase_if(servers, [&](ServerId server) { return map.servers(server).is_up(); });
  return servers;
}

std::optional<std::vector<ServerId>> plan_merge(const pb::ClusterMap& map, const pb::Group& group) {
  // The base of a merge with disputes has copied hidden writes, and would not report them as such.
  if (has_live_data(map, group) ||
      (has_arbiters(group) && map.servers(group.merge().servers(0)).is_up())) {
    return std::nullopt;
  }
  std::vector<Holding> holdings = list_holdings(group);
  std::erase_if(holdings,
                [&](const Holding& holding) { return !map.servers(holding.server).is_up(); });
  return find_cover(holdings);
}

bool can_arbitrate(const pb::Group& group, ServerId base) {
  // A base copies disputed writes over its own state, so it cannot be an arbiter. The newest
  // version on a merge's servers cannot decide a sector that is disputed among them.
  return find_merge(group) == nullptr ||
         (!has_arbiters(group) && std::ranges::count(group.merge().servers(), base) == 0);
}

bool can_start_merge(const pb::ClusterMap& map, const pb::Group& group) {
  const std::optional<std::vector<ServerId>> servers = plan_merge(map, group);
  return servers && servers->size() >= 2 && can_arbitrate(group, servers->front());
}

void start_merge(const pb::ClusterMap& map, pb::Group& group, const std::vector<ServerId>& servers,
                 const std::vector<ServerId>& arbiters) {
  remove_down_members(map, group);
  for (const ServerId server : servers) {
    add_backfilling_member(map, group, server);
  }
  group.mutable_merge()->mutable_servers()->Assign(servers.begin(), servers.end());
  group.mutable_merge()->mutable_arbiters()->Assign(arbiters.begin(), arbiters.end());
  mark_unchecked_stores(map, group, servers);
  group.set_epoch(map.epoch());
}

}  // namespace flowdisk
