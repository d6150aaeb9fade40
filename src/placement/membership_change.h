// The changes that running servers cause, applied as one batch: a map in between would start group
// epochs that a later merge must cover.
#pragma once

#include <span>
#include <string>
#include <utility>
#include <vector>

#include "placement/leave.h"
#include "placement/store_position.h"

namespace flowdisk {

struct JoinRequest {
  ServerId server = 0;
  uint64_t store_id = 0;
  uint64_t incarnation = 0;
  /// The store's durable position when the process opened it.
  StorePosition recovered_position;
  /// A position that the server's previous process made durable, according to its peers or etcd.
  StorePosition witnessed_position;
  uint64_t boot_id = 0;
  uint64_t capacity_bytes = 0;
  /// See `pb::ServerEntry`. A server that is still up in the map keeps its list.
  std::vector<ServerId> unreachable_servers;
  /// With fewer than all, a server that is out on leave joins as a departing one.
  uint32_t served_quarters = kAllQuarters;
  /// See `pb::JoinOffer`.
  Epoch delayed_label_epoch = 0;
};

/// Returns the last group epoch in which the writer of a label of `label_epoch` without
/// `saving_incarnation` may have stored a write, for a process that has not joined by `map_epoch`.
Epoch get_delayed_label_end_epoch(const pb::ServerEntry& entry, Epoch label_epoch, Epoch map_epoch);

struct Eviction {
  ServerId server = 0;
  std::string reason;
  /// See `can_evict_voluntarily`.
  bool is_voluntary = false;
  /// If positive, the server is on leave. Requires `can_leave_all_groups`.
  uint32_t leave_timeout_ms = 0;
};

/// A member that has finished its synchronization in the group's present state.
struct MemberPromotion {
  ServerId server = 0;
  GroupId group = 0;
  /// An image from before the synchronization must never pass for one from after it.
  StorePosition position;
};

/// See `is_departing`.
struct Departure {
  ServerId server = 0;
  /// Empty ends the departure.
  std::string reason;
  /// If positive, the server is on leave from each group that can spare it.
  uint32_t leave_timeout_ms = 0;
  /// Below `kAllQuarters`. The server stays in that part of its groups.
  uint32_t served_quarters = 0;
};

struct MembershipChange {
  std::vector<MemberPromotion> promotions;
  /// The map, not the server, decides which of its copies still count.
  std::vector<JoinRequest> joins;
  /// Each is replaced in the groups that have another full copy.
  std::vector<Eviction> evictions;
  std::vector<Departure> departures;
  /// See `plan_takeovers`.
  std::vector<GroupId> takeovers;
  /// Each passes `check_planned_restart`.
  std::vector<PlannedRestart> planned_restarts;
  /// These servers have failed, so their rebuild starts.
  std::vector<ServerId> ended_leaves;
  std::vector<LeaveTime> leave_times;
  /// The second server leaves `pb::ServerEntry::unreachable_servers` of the first.
  std::vector<std::pair<ServerId, ServerId>> reconnections;
  /// Their `eviction_count` is reset.
  std::vector<ServerId> stable_servers;

  bool is_empty() const {
    return promotions.empty() && joins.empty() && evictions.empty() && departures.empty() &&
           takeovers.empty() && planned_restarts.empty() && ended_leaves.empty() &&
           leave_times.empty() && reconnections.empty() && stable_servers.empty();
  }
};

/// Fails for a store whose saved map has `saved_epoch` if a restore has declared it lost, or if it
/// is older than `entry`. A blank store has the epoch 0.
Result<> check_saved_epoch(const pb::ServerEntry& entry, Epoch saved_epoch);
/// Also fails if the store was replaced or rolled back while a group has no other copy of some of
/// its data, so that the right store can still return.
Result<> check_join(const pb::ClusterMap& map, const JoinRequest& request);

/// Returns the next map. Skips a join that fails `check_join` after the earlier ones.
pb::ClusterMap change_membership(const pb::ClusterMap& map, const MembershipChange& change);
pb::ClusterMap evict_servers(const pb::ClusterMap& map, std::span<const Eviction> evictions);

}  // namespace flowdisk
