#pragma once

#include "placement/home_assignment.h"

namespace flowdisk {

/// Does nothing if `server` is down or a member. In these two functions, `map` has the next epoch.
void add_backfilling_member(const pb::ClusterMap& map, pb::Group& group, ServerId server);
/// A member with a full copy becomes the group's former member.
void remove_member(const pb::ClusterMap& map, pb::Group& group, ServerId server);

PlacementLoad count_members(const pb::ClusterMap& map);

/// Completes a transition from `previous` to `next`, whose epoch is already raised: removes failed
/// and surplus members, adds home servers and substitutes, and raises the group epochs.
void reconcile_groups(const pb::ClusterMap& previous, pb::ClusterMap& next);

}  // namespace flowdisk
