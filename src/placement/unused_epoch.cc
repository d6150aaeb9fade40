#include "placement/unused_epoch.h"

#include <algorithm>

#include "placement/group_reconciler.h"
#include "placement/map_transitions.h"

namespace flowdisk {
namespace {

bool is_only_member(const pb::Group& group, ServerId server) {
  return group.members_size() == 1 && group.members(0).server() == server;
}

}  // namespace

bool has_unused_epoch(const pb::ClusterMap& map, ServerId server) {
  return std::ranges::any_of(map.groups(), [&](const pb::Group& group) {
    return is_epoch_unused(group) && is_only_member(group, server);
  });
}

void mark_unused_epochs(pb::ClusterMap& next) {
  for (pb::Group& group : *next.mutable_groups()) {
    if (group.epoch() == next.epoch() && group.members_size() == 1 &&
        is_full_copy(group.members(0))) {
      group.set_unused_epoch(group.epoch());
    }
  }
}

pb::ClusterMap activate_epochs(const pb::ClusterMap& map, ServerId server) {
  pb::ClusterMap next = advance_epoch(map);
  for (pb::Group& group : *next.mutable_groups()) {
    if (is_only_member(group, server)) {
      group.clear_unused_epoch();
    }
  }
  reconcile_groups(map, next);
  return next;
}

}  // namespace flowdisk
