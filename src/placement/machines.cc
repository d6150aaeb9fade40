#include "placement/machines.h"

#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "placement/cluster_map.h"

namespace flowdisk {
namespace {

bool have_same_host(const std::string& first_address, const std::string& second_address) {
  const auto get_host = [](const std::string& address) {
    return absl::StripSuffix(absl::string_view(address).substr(0, address.rfind(':')), ".");
  };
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

Overlap get_overlap(const pb::ClusterMap& map, ServerId first, ServerId second) {
  if (first == second) {
    return Overlap::kSameServer;
  }
  const std::string& domain = map.servers(first).failure_domain();
  const bool is_same_domain = !domain.empty() && domain == map.servers(second).failure_domain();
  if (share_machine(map, first, second)) {
    return is_same_domain ? Overlap::kMachineAndDomain : Overlap::kMachine;
  }
  return is_same_domain ? Overlap::kDomain : Overlap::kNone;
}

std::vector<std::vector<ServerId>> list_machines(const pb::ClusterMap& map) {
  std::vector<ServerId> unassigned;
  for (int server = 0; server < map.servers_size(); ++server) {
    if (map.servers(server).mode() != pb::ServerEntry::REMOVED) {
      unassigned.push_back(server);
    }
  }
  std::vector<std::vector<ServerId>> machines;
  while (!unassigned.empty()) {
    std::vector<ServerId>& machine = machines.emplace_back(1, unassigned.front());
    unassigned.erase(unassigned.begin());
    // A server with two addresses connects the servers that have only one of them.
    for (size_t index = 0; index < machine.size(); ++index) {
      const auto is_neighbour = [&map, member = machine[index]](ServerId server) {
        return share_machine(map, member, server);
      };
      std::ranges::copy_if(unassigned, std::back_inserter(machine), is_neighbour);
      std::erase_if(unassigned, is_neighbour);
    }
  }
  return machines;
}

uint32_t count_colocated_groups(const pb::ClusterMap& map) {
  return static_cast<uint32_t>(std::ranges::count_if(
      map.groups(), [&](const pb::Group& group) { return is_colocated(map, group); }));
}

}  // namespace flowdisk
