// `change_membership` for one server at a time.
#pragma once

#include "placement/membership_change.h"

namespace flowdisk {

inline Result<pb::ClusterMap> join_server(const pb::ClusterMap& map, const JoinRequest& request) {
  FLOWDISK_RETURN_IF_ERROR(check_join(map, request));
  return change_membership(map, {.joins = {request}});
}

struct Promotion {
  GroupId group = 0;
  Epoch group_epoch = 0;
};

/// Skips the groups of which `server` is no member, or whose epoch differs.
inline pb::ClusterMap promote_members(const pb::ClusterMap& map, ServerId server,
                                      std::span<const Promotion> promotions) {
  MembershipChange change;
  for (const Promotion& promotion : promotions) {
    const pb::Group& group = map.groups(static_cast<int>(promotion.group));
    if (find_member(group, server) != nullptr && group.epoch() == promotion.group_epoch) {
      change.promotions.push_back({server, promotion.group});
    }
  }
  return change_membership(map, change);
}

}  // namespace flowdisk
