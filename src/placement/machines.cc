#include "placement/machines.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "placement/cluster_map.h"

namespace flowdisk {
namespace {

absl::string_view get_host(const std::string& address) {
  return absl::StripSuffix(absl::string_view(address).substr(0, address.rfind(':')), ".");
}

bool have_same_host(const std::string& first_address, const std::string& second_address) {
  return absl::EqualsIgnoreCase(get_host(first_address), get_host(second_address));
}

bool is_colocated(const pb::ClusterMap& map, const pb::Group& group) {
  std::vector<ServerId> servers;
  for (const pb::Member& member : group.members()) {
    if (member.state() == pb::Member::COMPLETE && map.servers(member.server()).is_up()) {
      servers.push_back(member.server());
    }
  }
  return servers.size() >= 2 && std::ranges::all_of(servers, [&](ServerId server) {
           return share_machine(map, servers.front(), server);
         });
}

}  // namespace

bool share_machine(const pb::ClusterMap& map, ServerId first, ServerId second) {
  const auto& addresses = map.servers(first).addresses();
  return std::ranges::find_first_of(addresses, map.servers(second).addresses(), have_same_host) !=
         addresses.end();
}

Topology::Topology(const pb::ClusterMap& map)
    : machines_(map.servers_size()), domains_(map.servers_size()) {
  std::map<std::string, ServerId> host_servers;
  std::map<std::string_view, ServerId> domain_servers;
  for (ServerId server = 0; server < machines_.size(); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    machines_[server] = server;
    if (!entry.failure_domain().empty()) {
      domains_[server] = domain_servers.emplace(entry.failure_domain(), server).first->second;
    }
    if (entry.mode() == pb::ServerEntry::REMOVED) {
      continue;
    }
    // A server with two addresses connects the servers that have only one of them.
    for (const std::string& address : entry.addresses()) {
      const ServerId other =
          host_servers.emplace(absl::AsciiStrToLower(get_host(address)), server).first->second;
      const auto [low, high] = std::minmax({machines_[other], machines_[server]});
      if (low != high) {
        std::ranges::replace(machines_.begin(), machines_.begin() + server + 1, high, low);
      }
    }
  }
}

Overlap Topology::get_overlap(ServerId first, ServerId second) const {
  if (first == second) {
    return Overlap::kSameServer;
  }
  const bool is_same_domain = domains_[first] && domains_[first] == domains_[second];
  if (machines_[first] == machines_[second]) {
    return is_same_domain ? Overlap::kMachineAndDomain : Overlap::kMachine;
  }
  return is_same_domain ? Overlap::kDomain : Overlap::kNone;
}

std::vector<ServerId> Topology::interleave_servers() const {
  std::vector<int> machine_sizes(machines_.size());
  std::vector<int> domain_sizes(machines_.size());
  std::vector<int> ranks(machines_.size());
  for (ServerId server = 0; server < ranks.size(); ++server) {
    const int machine_rank = machine_sizes[machines_[server]]++;
    const std::optional<ServerId> domain = domains_[server];
    ranks[server] = domain ? domain_sizes[*domain]++ : machine_rank;
  }
  std::vector<ServerId> order(ranks.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](ServerId server) { return std::pair(ranks[server], server); });
  return order;
}

std::vector<std::vector<ServerId>> list_machines(const pb::ClusterMap& map) {
  const Topology topology(map);
  std::vector<std::vector<ServerId>> machines(map.servers_size());
  for (ServerId server = 0; server < machines.size(); ++server) {
    if (map.servers(server).mode() != pb::ServerEntry::REMOVED) {
      machines[topology.get_machine(server)].push_back(server);
    }
  }
  std::erase(machines, std::vector<ServerId>());
  return machines;
}

uint32_t count_colocated_groups(const pb::ClusterMap& map) {
  return static_cast<uint32_t>(std::ranges::count_if(
      map.groups(), [&](const pb::Group& group) { return is_colocated(map, group); }));
}

}  // namespace flowdisk
