#include "server/membership/pool_evidence.h"

#include <algorithm>

#include "placement/cluster_map.h"
#include "placement/machines.h"
#include "placement/partition.h"

namespace flowdisk {
namespace {

/// The least common multiple of 1 to 36, so that a tie between such machines is exact.
constexpr int64_t kMachineWeight = 144'403'552'893'600;

bool is_current(const pb::ClusterMap& map, const pb::MembershipReport& report) {
  if (std::cmp_greater_equal(report.server(), map.servers_size())) {
    return false;
  }
  const pb::ServerEntry& entry = map.servers(static_cast<int>(report.server()));
  const bool is_serving = entry.is_up() && entry.incarnation() == report.incarnation();
  return entry.eviction_count() == report.eviction_count() &&
         (report.has_join() ? !is_serving && entry.mode() != pb::ServerEntry::REMOVED &&
                                  entry.incarnation() == report.join().previous_incarnation()
                            : is_serving);
}

bool is_current(const pb::ClusterMap& map, ServerId reporter, const pb::BrokenLink& link) {
  if (std::cmp_greater_equal(link.server(), map.servers_size())) {
    return false;
  }
  const pb::ServerEntry& entry = map.servers(static_cast<int>(link.server()));
  return entry.is_up() && entry.incarnation() == link.incarnation() &&
         entry.eviction_count() == link.eviction_count() &&
         (!link.is_recorded() || are_partitioned(map, reporter, link.server()));
}

}  // namespace

PoolEvidence::PoolEvidence(const pb::ClusterMap& map, const Neighborhood& neighborhood,
                           std::span<const pb::MembershipReport* const> reports)
    : map_(map),
      neighborhood_(neighborhood),
      reports_(map.servers_size()),
      is_heard_(reports_.size()),
      is_reached_by_hosts_(reports_.size()) {
  for (const pb::MembershipReport* report : reports) {
    if (is_current(map, *report) && reports_[report->server()] == nullptr) {
      reports_[report->server()] = report;
      is_heard_[report->server()] = true;
    }
  }
  for (ServerId server = 0; server < reports_.size(); ++server) {
    for (const pb::BrokenLink& details : get_report(server).broken_links()) {
      // A link to a process whose successor offers to join says nothing about that successor.
      if (!is_current(map, server, details) || details.server() == server ||
          get_report(details.server()).has_join()) {
        continue;
      }
      const Link& link = links_.emplace_back(server, &details);
      is_silent_by_pair_[std::minmax(server, link.get_neighbor())] |= !link.is_lossy();
      if (details.sends_heartbeats() || details.fault() != pb::BrokenLink::SILENT) {
        is_heard_[link.get_neighbor()] = true;
      }
      if (details.is_reached_by_hosts()) {
        is_reached_by_hosts_[link.get_neighbor()] = true;
      }
    }
  }
}

bool PoolEvidence::is_silent(ServerId first, ServerId second) const {
  const auto entry = is_silent_by_pair_.find(std::minmax(first, second));
  return entry != is_silent_by_pair_.end() && entry->second;
}

bool PoolEvidence::is_recorded_partition(ServerId first, ServerId second) const {
  return is_up(first) && is_up(second) && are_partitioned(map_, first, second) &&
         !share_group(map_, first, second);
}

bool PoolEvidence::is_heard(ServerId server) const { return is_heard_[server]; }

bool PoolEvidence::is_reached_by_hosts(ServerId server) const {
  return is_reached_by_hosts_[server];
}

std::vector<int64_t> weigh_votes(std::span<const std::vector<ServerId>> machines,
                                 const std::vector<bool>& is_voter) {
  std::vector<int64_t> weights(is_voter.size());
  for (const std::vector<ServerId>& machine : machines) {
    const auto voter_count =
        std::ranges::count_if(machine, [&](ServerId server) { return is_voter[server]; });
    for (const ServerId server : machine) {
      weights[server] = is_voter[server] ? kMachineWeight / voter_count : 0;
    }
  }
  return weights;
}

bool is_contested(const pb::ClusterMap& map, std::span<const ServerId> suspects) {
  std::vector<bool> is_up;
  std::ranges::transform(map.servers(), std::back_inserter(is_up), &pb::ServerEntry::is_up);
  const std::vector<int64_t> weights = weigh_votes(list_machines(map), is_up);
  int64_t balance = 0;
  for (ServerId server = 0; server < weights.size(); ++server) {
    balance += std::ranges::count(suspects, server) > 0 ? weights[server] : -weights[server];
  }
  const auto has_suspect_copy = [&](const pb::Group& group) {
    return std::ranges::any_of(group.members(), [&](const pb::Member& member) {
      return is_full_copy(member) && std::ranges::count(suspects, member.server()) > 0;
    });
  };
  return balance >= 0 ||
         (suspects.size() >= 2 && std::ranges::all_of(map.groups(), has_suspect_copy));
}

}  // namespace flowdisk
