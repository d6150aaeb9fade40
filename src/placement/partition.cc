#include "placement/partition.h"

#include <algorithm>

namespace flowdisk {

bool are_partitioned(const pb::ClusterMap& map, ServerId first, ServerId second) {
  return std::ranges::count(map.servers(first).unreachable_servers(), second) > 0 ||
         std::ranges::count(map.servers(second).unreachable_servers(), first) > 0;
}

bool is_partitioned_from_group(const pb::ClusterMap& map, const pb::Group& group, ServerId server) {
  return std::ranges::any_of(group.members(), [&](const pb::Member& member) {
    return are_partitioned(map, member.server(), server);
  });
}

bool share_group(const pb::ClusterMap& map, ServerId first, ServerId second) {
  return std::ranges::any_of(map.groups(), [&](const pb::Group& group) {
    return find_member(group, first) != nullptr && find_member(group, second) != nullptr;
  });
}

}  // namespace flowdisk
