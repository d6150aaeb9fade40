#include "placement/machines.h"

#include <absl/strings/ascii.h>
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
           const uint64_t boot_id = map.servers(server).boot_id();
           return get_overlap(map, servers.front(), server) != Overlap::kNone ||
                  (boot_id != 0 && boot_id == map.servers(servers.front()).boot_id());
         });
}

}  // namespace

bool share_machine(const pb::ClusterMap& map, ServerId first, ServerId second) {
  const auto& addresses = map.servers(first).addresses();
  return std::ranges::find_first_of(addresses, map.servers(second).addresses(), have_same_host) !=
         addresses.end();
}

bool is_on_one_machine(const pb::ClusterMap& map, const pb::Group& group) {
  return std::ranges::all_of(group.members(), [&](const pb::Member& member) {
    return share_machine(map, member.server(), group.members(0).server());
  });
}

std::string get_normalized_domain(const pb::ServerEntry& server) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(server.failure_domain()));
}

Overlap get_overlap(const pb::ClusterMap& map, ServerId first, ServerId second) {
  if (first == second) {
    return Overlap::kSameServer;
  }
  const std::string domain = get_normalized_domain(map.servers(first));
  const bool is_same_domain =
      !domain.empty() && domain == get_normalized_domain(map.servers(second));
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
