#include "placement/machines.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "placement/cluster_map.h"

namespace flowdisk {
namespace {

absl::string_view get_host(absl::string_view address) {
  return absl::StripSuffix(address.substr(0, address.rfind(':')), ".");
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

size_t count_groups_on_one_machine(const pb::ClusterMap& map) {
  return std::ranges::count_if(
      map.groups(), [&](const pb::Group& group) { return is_on_one_machine(map, group); });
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
  absl::flat_hash_map<std::string, std::vector<ServerId>> servers_by_host;
  std::vector<bool> is_unassigned(map.servers_size());
  for (ServerId server = 0; server < is_unassigned.size(); ++server) {
    is_unassigned[server] = map.servers(server).mode() != pb::ServerEntry::REMOVED;
    for (const std::string& address : map.servers(server).addresses()) {
      servers_by_host[absl::AsciiStrToLower(get_host(address))].push_back(server);
    }
  }
  std::vector<std::vector<ServerId>> machines;
  for (ServerId first = 0; first < is_unassigned.size(); ++first) {
    if (!is_unassigned[first]) {
      continue;
    }
    is_unassigned[first] = false;
    std::vector<ServerId>& machine = machines.emplace_back(1, first);
    // A server with two addresses connects the servers that have only one of them.
    for (size_t index = 0; index < machine.size(); ++index) {
      for (const std::string& address : map.servers(machine[index]).addresses()) {
        for (const ServerId server :
             std::exchange(servers_by_host[absl::AsciiStrToLower(get_host(address))], {})) {
          if (is_unassigned[server]) {
            is_unassigned[server] = false;
            machine.push_back(server);
          }
        }
      }
    }
  }
  return machines;
}

std::vector<std::vector<ServerId>> list_machine_losses(const pb::ClusterMap& map) {
  std::vector<std::vector<ServerId>> machines = list_machines(map);
  if (machines.size() != 1) {
    return machines;
  }
  std::vector<std::vector<ServerId>> servers;
  for (const ServerId server : machines.front()) {
    servers.push_back({server});
  }
  return servers;
}

std::vector<ServerId> interleave_domains(const pb::ClusterMap& map) {
  std::vector<int> ranks(map.servers_size());
  for (const std::vector<ServerId>& machine : list_machines(map)) {
    for (int rank = 0; const ServerId server : machine) {
      ranks[server] = rank++;
    }
  }
  absl::flat_hash_map<std::string, int> server_counts;
  for (ServerId server = 0; server < ranks.size(); ++server) {
    if (const std::string domain = get_normalized_domain(map.servers(server)); !domain.empty()) {
      ranks[server] = server_counts[domain]++;
    }
  }
  std::vector<ServerId> order(ranks.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](ServerId server) { return std::pair(ranks[server], server); });
  return order;
}

uint32_t count_colocated_groups(const pb::ClusterMap& map) {
  return static_cast<uint32_t>(std::ranges::count_if(
      map.groups(), [&](const pb::Group& group) { return is_colocated(map, group); }));
}

}  // namespace flowdisk
