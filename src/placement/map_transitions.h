// Every change to the cluster map, as a pure function of the current map. Each returns the next
// map, with the next epoch, for the caller to commit by compare-and-swap.
#pragma once

#include <span>
#include <string_view>

#include "placement/cluster_map.h"
#include "placement/store_position.h"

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

struct JoinRequest {
  ServerId server = 0;
  uint64_t store_id = 0;
  uint64_t incarnation = 0;
  /// The store's durable position when the process opened it.
  StorePosition recovered_position;
  /// A position that the server's previous process made durable, according to its peers or etcd.
  StorePosition witnessed_position;
  uint64_t boot_id = 0;
  /// See `pb::ServerEntry`. A server that is still up in the map keeps its list.
  std::vector<ServerId> unreachable_servers;
};

StorePosition get_store_position(const pb::ServerEntry& entry);
void set_store_position(pb::ServerEntry& entry, StorePosition position);

/// Marks a started or recovered server up. The map, not the server, decides which of its copies
/// still count. Fails if the store was replaced or rolled back while a group has no other copy of
/// some of its data, so that the right store can still return.
Result<pb::ClusterMap> join_server(const pb::ClusterMap& map, const JoinRequest& request);

/// Replaces `pb::ServerEntry::unreachable_servers` of `server`.
pb::ClusterMap set_unreachable_servers(const pb::ClusterMap& map, ServerId server,
                                       std::span<const ServerId> peers);

struct Eviction {
  ServerId server = 0;
  std::string reason;
  /// See `can_evict_voluntarily`.
  bool is_voluntary = false;
};

/// Marks servers down and replaces them in each group that has another full copy.
pb::ClusterMap evict_servers(const pb::ClusterMap& map, std::span<const Eviction> evictions);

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

/// A finished synchronization of one group, valid for one group epoch.
struct Promotion {
  GroupId group = 0;
  Epoch group_epoch = 0;
};

/// Makes `server` complete in each group whose epoch still matches.
pb::ClusterMap promote_members(const pb::ClusterMap& map, ServerId server,
                               std::span<const Promotion> promotions);

/// Changes no group. The caller sets `durable_position` or `eviction_count` in the result.
pb::ClusterMap advance_epoch(const pb::ClusterMap& map);

}  // namespace flowdisk
