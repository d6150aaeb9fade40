#include "placement/server_stop.h"

#include <algorithm>
#include <ranges>

#include "placement/machines.h"
#include "placement/partition.h"

namespace flowdisk {

Result<> check_stop(const pb::ClusterMap& map, std::span<const ServerId> servers) {
  std::vector<bool> is_stopped(map.servers_size());
  for (const ServerId server : servers) {
    is_stopped[server] = true;
  }
  const auto is_staying = [&](ServerId server) {
    return !is_stopped[server] && map.servers(static_cast<int>(server)).is_up();
  };
  const auto is_staying_copy = [&](const pb::Member& member) {
    return member.state() == pb::Member::COMPLETE && is_staying(member.server());
  };
  for (int index = 0; index < map.groups_size(); ++index) {
    const auto& members = map.groups(index).members();
    if (std::ranges::none_of(members,
                             [&](const auto& member) { return is_stopped[member.server()]; })) {
      continue;
    }
    const auto copy = std::ranges::find_if(members, is_staying_copy);
    if (copy == members.end()) {
      return make_error(ErrorCode::kConflict, "group {} would have no complete copy", index);
    }
    const auto can_share_writes = [&](ServerId server) {
      return server != copy->server() && is_staying(server) &&
             !are_partitioned(map, copy->server(), server);
    };
    if (std::ranges::none_of(
            std::views::iota(ServerId{0}, static_cast<ServerId>(is_stopped.size())),
            can_share_writes)) {
      return make_error(ErrorCode::kConflict, "the writes of group {} would have no second server",
                        index);
    }
  }
  return {};
}

bool can_stop_any_machine(const pb::ClusterMap& map) {
  return std::ranges::all_of(list_machine_losses(map), [&](const std::vector<ServerId>& servers) {
    return check_stop(map, servers).has_value();
  });
}

uint32_t count_separating_groups(const pb::ClusterMap& map) {
  return std::ranges::count_if(map.groups(), [&](const pb::Group& group) {
    const auto is_complete = [](const pb::Member& member) {
      return member.state() == pb::Member::COMPLETE;
    };
    const auto copy = std::ranges::find_if(group.members(), is_complete);
    return copy != group.members().end() && !is_on_one_machine(map, group) &&
           std::ranges::all_of(group.members(), [&](const pb::Member& member) {
             return !is_complete(member) || share_machine(map, copy->server(), member.server());
           });
  });
}

}  // namespace flowdisk
