// Which members serve a group, also while it has no complete one. A *merge* replaces a group's last
// full copy, which is down, by servers that together hold every acknowledged write.
#pragma once

#include <optional>
#include <vector>

#include "placement/holdings.h"

namespace flowdisk {

/// Returns null if the group has a full copy.
const pb::Merge* find_merge(const pb::Group& group);
bool is_merge_base(const pb::Group& group, ServerId server);
/// Returns true while the group's merge may have disputed sectors.
bool has_arbiters(const pb::Group& group);
bool is_arbiter(const pb::Group& group, ServerId server);
/// Returns nothing unless every arbiter is a member that is up, with the store that it had.
std::vector<ServerId> list_live_arbiters(const pb::ClusterMap& map, const pb::Group& group);
/// Returns the servers that together hold a group without a complete member: those of its merge, or
/// else its full copies.
std::vector<ServerId> list_merged_servers(const pb::Group& group);

/// Returns true if no other server can stand in for the store of `server`.
bool is_irreplaceable(const pb::Group& group, ServerId server);

/// Returns true if a full copy, or every server of the group's merge, is a member and up.
bool has_live_data(const pb::ClusterMap& map, const pb::Group& group);
bool can_serve_reads(const pb::ClusterMap& map, const pb::Group& group, const pb::Member& member);
/// Returns true if the return of the down `server` may end a wait in `group`.
bool is_needed_by_group(const pb::ClusterMap& map, const pb::Group& group, ServerId server);
bool is_needed_by_a_group(const pb::ClusterMap& map, ServerId server);
/// Returns the down servers without which the group, or a disputed sector of it, cannot be read.
std::vector<ServerId> list_awaited_servers(const pb::ClusterMap& map, const pb::Group& group);

/// Returns the up servers that can take over a group without live data. They first become members,
/// and their base starts the merge once it knows the disputed sectors. Until then, the return of
/// the down server undoes the plan.
std::optional<std::vector<ServerId>> plan_merge(const pb::ClusterMap& map, const pb::Group& group);
/// Returns true if the servers that hold the group can be the arbiters of a merge with this `base`.
/// Otherwise that merge may start only if it has no disputed sector.
bool can_arbitrate(const pb::Group& group, ServerId base);
/// Returns true if the servers that are up can serve `group` through a new merge with arbiters.
bool can_start_merge(const pb::ClusterMap& map, const pb::Group& group);
/// Makes `servers` the group's merge, and removes the other members that are down.
void start_merge(const pb::ClusterMap& map, pb::Group& group, const std::vector<ServerId>& servers,
                 const std::vector<ServerId>& arbiters);

}  // namespace flowdisk
