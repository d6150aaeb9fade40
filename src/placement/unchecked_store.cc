#include "placement/unchecked_store.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "placement/holdings.h"
#include "placement/pool_version.h"

namespace flowdisk {
namespace {

bool is_complete(const pb::Member& member) { return member.state() == pb::Member::COMPLETE; }

void drop_servers_if(pb::Group& group, absl::FunctionRef<bool(ServerId)> should_drop) {
  auto& servers = *group.mutable_uncompared_servers();
  servers.erase(std::remove_if(servers.begin(), servers.end(), should_drop), servers.end());
}

}  // namespace

void mark_unchecked_stores(const pb::ClusterMap& map, pb::Group& group,
                           std::span<const ServerId> sources) {
  group.set_needs_tombstones(true);
  if (!is_upgrade_finalized(map)) {
    return;
  }
  for (const ServerId server : list_holders(group)) {
    if (std::ranges::count(sources, server) == 0 && !is_uncompared(group, server)) {
      group.add_uncompared_servers(server);
    }
  }
}

bool is_uncompared(const pb::Group& group, ServerId server) {
  return std::ranges::count(group.uncompared_servers(), server) > 0;
}

void drop_uncompared_server(pb::Group& group, ServerId server) {
  drop_servers_if(group, [server](ServerId other) { return other == server; });
}

void update_uncompared_servers(const pb::ClusterMap& map, pb::Group& group) {
  drop_servers_if(group, [&](ServerId server) {
    const pb::Member* member = find_member(group, server);
    return map.servers(static_cast<int>(server)).mode() == pb::ServerEntry::REMOVED ||
           (member != nullptr && is_complete(*member));
  });
}

// A promotion does not change the group epoch, so the servers may be ahead of the host's map.
bool may_read_unchecked_store(const pb::Group& group) {
  return !group.uncompared_servers().empty() || std::ranges::none_of(group.members(), is_complete);
}

void record_lost_copy(pb::ClusterMap& map, ServerId server) {
  if (is_upgrade_finalized(map)) {
    map.mutable_servers(static_cast<int>(server))->set_lost_copy_epoch(map.epoch());
  }
}

bool accept_lost_copies(pb::ClusterMap& map, std::string_view name) {
  bool has_lost_copy = false;
  for (pb::ServerEntry& entry : *map.mutable_servers()) {
    if (entry.name() == name) {
      has_lost_copy |= entry.lost_copy_epoch() != 0;
      entry.clear_lost_copy_epoch();
    }
  }
  return has_lost_copy;
}

bool are_all_copies_compared(const pb::ClusterMap& map) {
  return !has_down_server(map) && std::ranges::all_of(map.groups(), [](const pb::Group& group) {
    return group.uncompared_servers().empty() && std::ranges::all_of(group.members(), is_complete);
  });
}

}  // namespace flowdisk
