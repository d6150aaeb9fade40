#include "placement/membership_change.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "placement/group_reconciler.h"
#include "placement/map_transitions.h"
#include "placement/merge.h"
#include "placement/pool_version.h"
#include "placement/unchecked_store.h"
#include "placement/unused_epoch.h"
#include "placement/voluntary_eviction.h"

namespace flowdisk {
namespace {

pb::Member* find_mutable_member(pb::Group& group, ServerId server) {
  return const_cast<pb::Member*>(find_member(group, server));
}

/// A server that never joined has acknowledged nothing, so its empty copies are current.
bool is_restart(const pb::ServerEntry& entry, const JoinRequest& request) {
  return entry.incarnation() != request.incarnation && entry.store_id() != 0;
}

bool is_store_stale(const pb::ServerEntry& entry, const JoinRequest& request) {
  return is_restart(entry, request) && is_enforced(SafetyRule::kDetectStaleStore) &&
         (entry.store_id() != request.store_id ||
          request.recovered_position.is_behind(get_store_position(entry)) ||
          request.recovered_position.is_behind(request.witnessed_position));
}

/// Accounts for a new process of `server`. The new group epoch makes hosts resend the writes that
/// only the old process answered.
void restart_member(Epoch epoch, pb::Group& group, ServerId server, bool is_stale) {
  if (is_stale) {
    forget_holdings(group, server);
  }
  pb::Member* member = find_mutable_member(group, server);
  if (member == nullptr) {
    return;
  }
  group.set_epoch(epoch);
  if (is_stale) {
    member->set_state(pb::Member::BACKFILLING);
    member->set_join_epoch(epoch);
  } else if (member->state() == pb::Member::COMPLETE &&
             is_enforced(SafetyRule::kVerifyAfterRestart)) {
    member->set_state(pb::Member::UNVERIFIED);
  }
}

void record_restart(pb::ServerEntry& entry, const JoinRequest& request) {
  // Every map carries them. A host treats a restart that is no longer listed as a rollback.
  constexpr int kMaxRestartCount = 2;
  if (entry.restarts_size() == kMaxRestartCount) {
    entry.mutable_restarts()->DeleteSubrange(0, 1);
  }
  pb::ServerEntry::Restart& restart = *entry.add_restarts();
  restart.set_previous_incarnation(entry.incarnation());
  restart.set_recovered_sequence(request.recovered_position.sequence);
  restart.set_is_store_stale(is_store_stale(entry, request));
}

/// The process may crash before it has replaced the label. The next one must not take its
/// memberships for those of the label's writer.
void record_delayed_label(pb::ServerEntry& entry, const JoinRequest& request, Epoch join_epoch) {
  const Epoch label_epoch = request.delayed_label_epoch;
  entry.set_delayed_label_end_epoch(
      label_epoch != 0 ? get_delayed_label_end_epoch(entry, label_epoch, join_epoch - 1) : 0);
  entry.set_delayed_label_incarnation(label_epoch != 0 ? request.incarnation : 0);
}

void apply_join(pb::ClusterMap& next, const JoinRequest& request) {
  pb::ServerEntry& entry = *next.mutable_servers(request.server);
  if (is_restart(entry, request)) {
    const bool is_stale = is_store_stale(entry, request);
    if (is_stale) {
      record_lost_copy(next, request.server);
    }
    for (pb::Group& group : *next.mutable_groups()) {
      restart_member(next.epoch(), group, request.server, is_stale);
      if (pb::Member* member = find_mutable_member(group, request.server);
          member != nullptr && is_upgrade_finalized(next)) {
        member->set_restart_epoch(next.epoch());
      }
    }
  }
  if (entry.incarnation() != request.incarnation) {
    if (entry.incarnation() != 0 && is_upgrade_finalized(next)) {
      record_restart(entry, request);
    }
    record_delayed_label(entry, request, next.epoch());
    entry.set_store_id(request.store_id);
    entry.set_incarnation(request.incarnation);
    entry.set_merging_incarnation(request.incarnation);
    set_store_position(entry, request.recovered_position);
    entry.set_boot_id(request.boot_id);
  } else if (entry.durable_position() == kUnreachablePosition) {
    // Another process has failed to read the log on a shared volume. This one has lost nothing.
    set_store_position(entry, request.recovered_position);
  }
  if (!entry.is_up()) {
    entry.mutable_unreachable_servers()->Assign(request.unreachable_servers.begin(),
                                                request.unreachable_servers.end());
  }
  entry.set_capacity_bytes(request.capacity_bytes);
  if (is_out_on_leave(entry) && request.served_quarters < kAllQuarters) {
    entry.set_served_quarters(request.served_quarters);
  } else {
    entry.clear_down_reason();
    entry.clear_leave_timeout_ms();
  }
  entry.set_is_up(true);
}

void apply_eviction(pb::ServerEntry& entry, const Eviction& eviction) {
  entry.set_is_up(false);
  entry.set_down_reason(eviction.reason);
  entry.set_is_evicted_voluntarily(eviction.is_voluntary ||
                                   (entry.is_evicted_voluntarily() && entry.eviction_count() > 0));
  entry.set_eviction_count(entry.eviction_count() + 1);
  entry.set_leave_timeout_ms(eviction.leave_timeout_ms);
}

void apply_departure(pb::ServerEntry& entry, const Departure& departure) {
  if (is_on_leave(entry) && departure.reason.empty()) {
    // As after an eviction, the next leave lasts longer.
    entry.set_eviction_count(entry.eviction_count() + 1);
  }
  entry.set_down_reason(departure.reason);
  entry.set_leave_timeout_ms(departure.leave_timeout_ms);
  entry.set_served_quarters(departure.served_quarters);
}

}  // namespace

Epoch get_delayed_label_end_epoch(const pb::ServerEntry& entry, Epoch label_epoch,
                                  Epoch map_epoch) {
  // An earlier release may have run since the record, or a process may have saved another label.
  const bool is_recorded = entry.delayed_label_incarnation() == entry.incarnation() &&
                           label_epoch <= entry.delayed_label_end_epoch();
  return is_recorded ? entry.delayed_label_end_epoch() : map_epoch;
}

Result<> check_saved_epoch(const pb::ServerEntry& entry, Epoch saved_epoch) {
  if (saved_epoch != 0 && saved_epoch < entry.minimum_saved_epoch()) {
    return make_error(ErrorCode::kConflict,
                      "the store of server '{}' is of map epoch {}, but the pool has declared it "
                      "lost or added that server in epoch {}; erase the store",
                      entry.name(), saved_epoch, entry.minimum_saved_epoch());
  }
  return {};
}

Result<> check_join(const pb::ClusterMap& map, const JoinRequest& request) {
  const pb::ServerEntry& entry = map.servers(request.server);
  if (entry.mode() == pb::ServerEntry::REMOVED) {
    return make_error(ErrorCode::kConflict, "server '{}' was removed", entry.name());
  }
  FLOWDISK_RETURN_IF_ERROR(check_saved_epoch(entry, request.recovered_position.saved_epoch));
  const auto needs_store = [&](const pb::Group& group) {
    return is_irreplaceable(group, request.server);
  };
  if (is_store_stale(entry, request) && std::ranges::any_of(map.groups(), needs_store)) {
    return make_error(ErrorCode::kConflict,
                      "the store is empty or older than the one that holds the last full copy "
                      "of a group; restore that store, start the group's previous member, or "
                      "abandon this server");
  }
  return {};
}

pb::ClusterMap change_membership(const pb::ClusterMap& map, const MembershipChange& change) {
  pb::ClusterMap next = advance_epoch(map);
  for (const MemberPromotion& promotion : change.promotions) {
    find_mutable_member(*next.mutable_groups(promotion.group), promotion.server)
        ->set_state(pb::Member::COMPLETE);
    raise_store_position(*next.mutable_servers(promotion.server), promotion.position);
  }
  for (const ServerId server : change.stable_servers) {
    next.mutable_servers(server)->set_eviction_count(0);
  }
  for (const auto& [server, peer] : change.reconnections) {
    auto& peers = *next.mutable_servers(server)->mutable_unreachable_servers();
    peers.erase(std::ranges::remove(peers, peer).begin(), peers.end());
  }
  for (const Departure& departure : change.departures) {
    apply_departure(*next.mutable_servers(departure.server), departure);
  }
  for (const JoinRequest& request : change.joins) {
    if (check_join(next, request)) {
      apply_join(next, request);
    }
  }
  for (const Eviction& eviction : change.evictions) {
    apply_eviction(*next.mutable_servers(eviction.server), eviction);
  }
  for (const GroupId index : change.takeovers) {
    pb::Group& group = *next.mutable_groups(static_cast<int>(index));
    add_backfilling_members(next, group, {group.absent_server()});
  }
  for (const LeaveTime& time : change.leave_times) {
    next.mutable_servers(time.server)->set_leave_time_ms(time.time_ms);
  }
  for (const ServerId server : change.ended_leaves) {
    next.mutable_servers(server)->clear_leave_timeout_ms();
  }
  for (const PlannedRestart& restart : change.planned_restarts) {
    start_planned_restart(next, restart);
  }
  end_expired_leaves(next);
  reconcile_groups(map, next);
  mark_unused_epochs(next);
  return next;
}

pb::ClusterMap evict_servers(const pb::ClusterMap& map, std::span<const Eviction> evictions) {
  return change_membership(map, {.evictions = {evictions.begin(), evictions.end()}});
}

}  // namespace flowdisk
