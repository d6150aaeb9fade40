#include "placement/cluster_map.h"

#include <algorithm>
#include <bit>

#include "placement/home_assignment.h"
#include "placement/merge.h"
#include "placement/pool_version.h"
#include "placement/voluntary_eviction.h"

namespace flowdisk {
namespace {

constexpr uint32_t kMaxGroupCount = 8192;
constexpr uint64_t kMinStripeBytes = 8 * kKiB;
constexpr uint64_t kMaxStripeBytes = 16 * kMiB;
/// A group with three members and a former member, at epochs below 2^35.
constexpr size_t kGroupBytes = 80;
/// What a server's entry takes besides its description. Half of it is for `down_reason`.
constexpr size_t kServerStateBytes = 150;

Result<> validate_layout(uint64_t group_count, uint64_t stripe_bytes) {
  if (group_count == 0 || group_count > kMaxGroupCount) {
    return make_error(ErrorCode::kInvalidArgument, "group_count must be from 1 to {}, got {}",
                      kMaxGroupCount, group_count);
  }
  if (!std::has_single_bit(stripe_bytes) || stripe_bytes < kMinStripeBytes ||
      stripe_bytes > kMaxStripeBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "stripe_bytes must be a power of two from {} to {}, got {}", kMinStripeBytes,
                      kMaxStripeBytes, stripe_bytes);
  }
  return {};
}

bool is_valid_merge(const pb::Merge& merge, uint32_t server_count) {
  const auto is_valid_list = [&](const auto& servers) {
    return std::ranges::all_of(servers, [&](ServerId server) {
      return server < server_count && std::ranges::count(servers, server) == 1;
    });
  };
  return !merge.servers().empty() && is_valid_list(merge.servers()) &&
         is_valid_list(merge.arbiters()) &&
         std::ranges::count(merge.arbiters(), merge.servers(0)) == 0;
}

bool is_valid_group(const pb::Group& group, uint32_t server_count) {
  const auto is_valid_server = [&](ServerId server) { return server < server_count; };
  const auto is_valid_member = [&](const pb::Member& member) {
    return is_valid_server(member.server()) && pb::Member::State_IsValid(member.state()) &&
           find_member(group, member.server()) == &member;
  };
  return !group.members().empty() && std::ranges::all_of(group.members(), is_valid_member) &&
         std::ranges::all_of(group.home_servers(), is_valid_server) &&
         is_valid_server(group.former_member().server()) &&
         is_valid_server(group.absent_server()) &&
         std::ranges::all_of(group.uncompared_servers(), is_valid_server) &&
         std::ranges::all_of(group.holdings(), is_valid_server, &pb::Holding::server) &&
         (!group.has_merge() || is_valid_merge(group.merge(), server_count));
}

}  // namespace

Result<> append_server(pb::ClusterMap& map, const ServerDescription& server) {
  if (server.name.empty() || find_server(map, server.name)) {
    return make_error(ErrorCode::kConflict, "server name '{}' is empty or in use", server.name);
  }
  if (server.addresses.empty() || server.addresses.size() > kMaxPathCount) {
    return make_error(ErrorCode::kInvalidArgument, "server '{}' has {} addresses, expected 1 or 2",
                      server.name, server.addresses.size());
  }
  if (static_cast<size_t>(map.servers_size()) >= kMaxServerCount) {
    return make_error(ErrorCode::kInvalidArgument, "server '{}' exceeds the limit of {} servers",
                      server.name, kMaxServerCount);
  }
  pb::ServerEntry& entry = *map.add_servers();
  entry.set_name(server.name);
  entry.mutable_addresses()->Add(server.addresses.begin(), server.addresses.end());
  entry.set_failure_domain(server.failure_domain);
  return {};
}

Result<> check_map_headroom(const pb::ClusterMap& map) {
  size_t byte_count = kGroupBytes * map.groups_size();
  for (const pb::ServerEntry& server : map.servers()) {
    byte_count += kServerStateBytes + server.name().size() + server.failure_domain().size();
    for (const std::string& address : server.addresses()) {
      byte_count += address.size();
    }
  }
  if (byte_count > kMaxMapBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cluster map of {} servers and {} groups could grow to {} bytes, and the "
                      "limit is {}; shorten the servers' names, addresses or failure domains",
                      map.servers_size(), map.groups_size(), byte_count, kMaxMapBytes);
  }
  return {};
}

Result<pb::ClusterMap> create_cluster_map(uint64_t pool_id, PoolLayout layout,
                                          const std::vector<ServerDescription>& servers) {
  if (const Result<> valid = validate_layout(layout.group_count, layout.stripe_bytes); !valid) {
    return std::unexpected(valid.error());
  }
  if (servers.size() < 2) {
    return make_error(ErrorCode::kInvalidArgument, "a pool needs 2 or more servers, got {}",
                      servers.size());
  }
  pb::ClusterMap map;
  raise_pool_version(map, kCurrentPoolVersion);
  map.set_pool_id(pool_id);
  map.set_epoch(1);
  map.set_stripe_bytes(layout.stripe_bytes);
  for (const ServerDescription& server : servers) {
    if (const Result<> appended = append_server(map, server); !appended) {
      return std::unexpected(appended.error());
    }
    map.mutable_servers()->rbegin()->set_is_up(true);
  }
  create_groups(map, layout.group_count);
  FLOWDISK_RETURN_IF_ERROR(check_map_headroom(map));
  for (pb::Group& group : *map.mutable_groups()) {
    group.set_epoch(map.epoch());
    group.set_revision(map.epoch());
    for (const ServerId server : group.home_servers()) {
      pb::Member& member = *group.add_members();
      member.set_server(server);
      member.set_join_epoch(map.epoch());
    }
  }
  return map;
}

void raise_pool_version(pb::ClusterMap& map, uint32_t pool_version) {
  map.set_pool_version(std::max(map.pool_version(), pool_version));
  map.set_format_version(is_upgrade_finalized(map) ? kMapFormatVersion : kFirstMapFormatVersion);
}

Result<> validate_cluster_map(const pb::ClusterMap& map) {
  if (map.format_version() < kFirstMapFormatVersion || map.format_version() > kMapFormatVersion) {
    return make_error(ErrorCode::kCorrupt, "cluster map has format_version {}, expected {} to {}",
                      map.format_version(), kFirstMapFormatVersion, kMapFormatVersion);
  }
  if (static_cast<size_t>(map.servers_size()) > kMaxServerCount) {
    return make_error(ErrorCode::kCorrupt, "cluster map has {} servers; the limit is {}",
                      map.servers_size(), kMaxServerCount);
  }
  if (const size_t byte_count = map.ByteSizeLong(); byte_count > kMaxMapBytes) {
    return make_error(ErrorCode::kCorrupt, "cluster map has {} bytes; the limit is {}", byte_count,
                      kMaxMapBytes);
  }
  for (const pb::ServerEntry& server : map.servers()) {
    if (server.addresses().empty() ||
        static_cast<size_t>(server.addresses_size()) > kMaxPathCount) {
      return make_error(ErrorCode::kCorrupt, "cluster map gives server '{}' {} addresses",
                        server.name(), server.addresses_size());
    }
  }
  for (int index = 0; index < map.groups_size(); ++index) {
    if (!is_valid_group(map.groups(index), map.servers_size())) {
      return make_error(ErrorCode::kCorrupt, "cluster map has invalid members in group {}", index);
    }
  }
  return validate_layout(map.groups_size(), map.stripe_bytes());
}

Result<> validate_map_change(const pb::ClusterMap& previous, const pb::ClusterMap& next) {
  if (next.groups_size() != previous.groups_size() ||
      next.servers_size() < previous.servers_size()) {
    return make_error(ErrorCode::kCorrupt, "map of epoch {} drops servers or changes group_count",
                      next.epoch());
  }
  return {};
}

Result<pb::ClusterMap> parse_cluster_map(std::string_view serialized) {
  pb::ClusterMap map;
  if (!map.ParseFromArray(serialized.data(), static_cast<int>(serialized.size()))) {
    return make_error(ErrorCode::kCorrupt, "cluster map of {} bytes is malformed",
                      serialized.size());
  }
  if (const Result<> valid = validate_cluster_map(map); !valid) {
    return std::unexpected(valid.error());
  }
  return map;
}

std::vector<ServerDescription> describe_servers(const pb::ClusterMap& map) {
  std::vector<ServerDescription> servers;
  for (const pb::ServerEntry& entry : map.servers()) {
    servers.push_back({entry.name(),
                       {entry.addresses().begin(), entry.addresses().end()},
                       entry.failure_domain()});
  }
  return servers;
}

bool has_down_server(const pb::ClusterMap& map) {
  return std::ranges::any_of(map.servers(), [](const pb::ServerEntry& server) {
    return !server.is_up() && server.mode() != pb::ServerEntry::REMOVED;
  });
}

bool has_joined_server(const pb::ClusterMap& map) {
  return std::ranges::any_of(map.servers(),
                             [](const auto& entry) { return entry.store_id() != 0; });
}

std::optional<ServerId> find_server(const pb::ClusterMap& map, std::string_view name) {
  for (int server = 0; server < map.servers_size(); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    if (entry.name() == name && entry.mode() != pb::ServerEntry::REMOVED) {
      return server;
    }
  }
  return std::nullopt;
}

const pb::Member* find_member(const pb::Group& group, ServerId server) {
  for (const pb::Member& member : group.members()) {
    if (member.server() == server) {
      return &member;
    }
  }
  return nullptr;
}

int count_live_copies(const pb::ClusterMap& map, const pb::Group& group) {
  return static_cast<int>(std::ranges::count_if(group.members(), [&](const pb::Member& member) {
    return member.state() == pb::Member::COMPLETE && map.servers(member.server()).is_up();
  }));
}

bool has_live_full_copy(const pb::ClusterMap& map, const pb::Group& group) {
  return std::ranges::any_of(group.members(), [&](const pb::Member& member) {
    return is_full_copy(member) && map.servers(member.server()).is_up();
  });
}

bool is_home_server(const pb::Group& group, ServerId server) {
  return std::ranges::count(group.home_servers(), server) > 0;
}

bool is_staying_member(const pb::ClusterMap& map, const pb::Group& group, ServerId server) {
  const auto is_absent = [&](ServerId home) {
    return !map.servers(home).is_up() || is_departing(map.servers(home)) ||
           find_member(group, home) == nullptr;
  };
  return find_member(group, server) != nullptr &&
         (is_home_server(group, server) || std::ranges::any_of(group.home_servers(), is_absent));
}

const pb::Member* find_successor(const pb::Group& group) {
  if (!group.has_former_member()) {
    return nullptr;
  }
  for (const pb::Member& member : group.members()) {
    if (!is_full_copy(member) && member.server() != group.former_member().server() &&
        member.join_epoch() <= group.former_member().until_epoch()) {
      return &member;
    }
  }
  return nullptr;
}

GroupSummary summarize_groups(const pb::ClusterMap& map) {
  GroupSummary summary;
  for (const pb::Group& group : map.groups()) {
    const int copy_count = count_live_copies(map, group);
    summary.degraded_count += copy_count < 2 ? 1 : 0;
    summary.unavailable_count += !has_live_data(map, group) || group.members_size() < 2 ? 1 : 0;
    summary.moving_count += copy_count >= 2 && group.members_size() > 2 ? 1 : 0;
  }
  return summary;
}

uint32_t count_memberships(const pb::ClusterMap& map, ServerId server) {
  return static_cast<uint32_t>(std::ranges::count_if(
      map.groups(), [&](const pb::Group& group) { return find_member(group, server) != nullptr; }));
}

}  // namespace flowdisk
