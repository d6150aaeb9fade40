// With `change_membership`, every change to the cluster map, as a pure function of the current map.
// Each returns the next map, with the next epoch, for the caller to commit by compare-and-swap.
#pragma once

#include <span>
#include <string_view>

#include "placement/cluster_map.h"
#include "placement/membership_change.h"

namespace flowdisk {

Result<pb::ClusterMap> add_server(const pb::ClusterMap& map, const ServerDescription& server);
/// Replaces the addresses and failure domain, and moves the groups that the change affects.
Result<pb::ClusterMap> update_server(const pb::ClusterMap& map, const ServerDescription& server);
/// Makes a draining or drained server active again.
Result<pb::ClusterMap> undrain_server(const pb::ClusterMap& map, std::string_view name);
/// Starts moving every group off the server. Fails if fewer than two active servers would remain.
Result<pb::ClusterMap> drain_server(const pb::ClusterMap& map, std::string_view name);
/// Counts the groups that prevent the removal of `server`.
uint32_t count_dependent_groups(const pb::ClusterMap& map, ServerId server);
/// Fails while the server is a member of a group, or a degraded group may still need its data.
Result<pb::ClusterMap> remove_server(const pb::ClusterMap& map, std::string_view name);
/// Removes a down server whose data is gone for good. Each group whose reads needed it continues
/// with a merge of the other copies. Requires `accepts_data_loss` if they may lack acknowledged
/// writes, if one is down, or if the server would decide a disputed sector, which then gets its
/// newest version.
Result<pb::ClusterMap> abandon_server(const pb::ClusterMap& map, std::string_view name,
                                      bool accepts_data_loss);

/// A `plan_merge` whose base has listed the disputed sectors, valid for one group epoch.
struct MergeStart {
  GroupId group = 0;
  Epoch group_epoch = 0;
  std::vector<ServerId> servers;
  bool has_disputes = false;
};

/// Starts each merge whose plan and group epoch still match.
pb::ClusterMap start_merges(const pb::ClusterMap& map, std::span<const MergeStart> starts);
/// Records that the merges of `groups` have no disputed sector, and so need no arbiter.
pb::ClusterMap settle_merges(const pb::ClusterMap& map, std::span<const GroupId> groups);
/// Records that the members of `groups` lack no confirmed write of the uncompared `server`.
pb::ClusterMap record_offers(const pb::ClusterMap& map, ServerId server,
                             std::span<const GroupId> groups);

/// Changes no group. The caller edits the result.
pb::ClusterMap advance_epoch(const pb::ClusterMap& map);

}  // namespace flowdisk
