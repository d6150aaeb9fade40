#include "server/membership/membership_planner.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "placement/machines.h"
#include "placement/merge.h"
#include "placement/voluntary_eviction.h"
#include "server/membership/admission.h"
#include "server/membership/link_resolution.h"

namespace flowdisk {
namespace {

/// Returns true if `is_served` holds for every group after `evictions`.
template <typename Predicate>
bool leaves_all_groups(const PoolEvidence& evidence, const std::vector<Eviction>& evictions,
                       Predicate is_served) {
  const pb::ClusterMap next =
      change_membership(evidence.get_map(), admit_candidates(evidence, evictions));
  return std::ranges::all_of(next.groups(),
                             [&](const pb::Group& group) { return is_served(next, group); });
}

bool can_serve_writes(const pb::ClusterMap& map, const pb::Group& group) {
  return has_live_data(map, group) ? group.members_size() >= 2 : can_start_merge(map, group);
}

/// A stall that most devices share is cured only if it lasts and the others have every group.
/// Lasting faults without a stuck device need no such copies, because `evict_faulty_devices` checks
/// the groups' availability for each of those evictions.
bool can_judge_devices(const PoolEvidence& evidence, const std::vector<Eviction>& faulty_servers) {
  std::vector<bool> is_up;
  std::ranges::transform(evidence.get_map().servers(), std::back_inserter(is_up),
                         &pb::ServerEntry::is_up);
  const std::vector<int64_t> weights = weigh_votes(list_machines(evidence.get_map()), is_up);
  bool has_punctual_device = false;
  bool has_brief_stall = false;
  int64_t balance = 0;
  for (ServerId server = 0; server < is_up.size(); ++server) {
    const pb::MembershipReport& report = evidence.get_report(server);
    const bool is_suspect =
        std::ranges::count(evidence.get_links(), server, &PoolEvidence::Link::get_neighbor) > 0;
    has_punctual_device |=
        is_up[server] && !is_suspect && !report.has_device_fault() && !report.is_device_late();
    has_brief_stall |= report.device_fault().is_stuck() && !report.device_fault().is_lasting();
    balance += report.has_device_fault() ? weights[server] : -weights[server];
  }
  const bool are_all_lasting_and_not_stuck =
      std::ranges::all_of(faulty_servers, [&](const Eviction& eviction) {
        const pb::DeviceFault& fault = evidence.get_report(eviction.server).device_fault();
        return fault.is_lasting() && !fault.is_stuck();
      });
  return has_punctual_device &&
         (balance < 0 || are_all_lasting_and_not_stuck ||
          (!has_brief_stall && leaves_all_groups(evidence, faulty_servers, has_live_data)));
}

/// A device that still completes requests stays while a group needs it, because its server would
/// rejoin at once.
void evict_faulty_devices(const PoolEvidence& evidence, std::vector<Eviction>& evictions) {
  std::vector<Eviction> faulty_servers;
  for (ServerId server = 0; server < evidence.get_server_count(); ++server) {
    const pb::MembershipReport& report = evidence.get_report(server);
    if (report.has_device_fault() &&
        std::ranges::count(evictions, server, &Eviction::server) == 0) {
      faulty_servers.push_back({server, report.device_fault().problem()});
    }
  }
  if (faulty_servers.empty() || !can_judge_devices(evidence, faulty_servers)) {
    return;
  }
  for (const Eviction& eviction : faulty_servers) {
    evictions.push_back(eviction);
    if (!evidence.get_report(eviction.server).device_fault().is_stuck() &&
        !leaves_all_groups(evidence, evictions, can_serve_writes)) {
      evictions.pop_back();
    }
  }
}

/// A neighbor that the leaving server does not reach may have failed, so its copies do not count.
std::vector<PlannedRestart> plan_restarts(const PoolEvidence& evidence) {
  std::vector<PlannedRestart> restarts;
  for (ServerId server = 0; server < evidence.get_server_count(); ++server) {
    const pb::MembershipReport& report = evidence.get_report(server);
    if (report.leave_timeout_ms() == 0 || !report.slowness().empty() || !evidence.is_up(server)) {
      continue;
    }
    std::vector<ServerId> unavailable_servers;
    std::ranges::transform(restarts, std::back_inserter(unavailable_servers),
                           &PlannedRestart::server);
    for (const PoolEvidence::Link& link : evidence.get_links()) {
      if (link.reporter == server) {
        unavailable_servers.push_back(link.get_neighbor());
      }
    }
    if (check_planned_restart(evidence.get_map(), server, unavailable_servers)) {
      restarts.push_back({server, report.leave_timeout_ms()});
    }
  }
  return restarts;
}

/// For a server that is slow or departs.
uint32_t get_requested_quarters(const pb::ServerEntry& entry, const pb::MembershipReport& report) {
  return report.has_requested_quarters() || !is_departing(entry)
             ? std::min(report.requested_quarters(), kAllQuarters)
             : count_served_quarters(entry);
}

/// For a server that departs on leave.
Departure plan_return(const pb::ClusterMap& map, ServerId server, uint32_t quarters) {
  const pb::ServerEntry& entry = map.servers(static_cast<int>(server));
  return quarters < kAllQuarters
             ? Departure{server, entry.down_reason(), entry.leave_timeout_ms(), quarters}
             : Departure{server, ""};
}

/// Returns the next step of the server of `report`, which is slow for `reason`. A leave comes
/// first. Without one, only one machine is out, and every group has two complete copies before the
/// eviction.
MembershipChange plan_departure(const pb::ClusterMap& map, const pb::MembershipReport& report,
                                ServerId server, const std::string& reason,
                                const PoolReports& reports) {
  const pb::ServerEntry& entry = map.servers(static_cast<int>(server));
  const std::span<const ServerSpace> spaces = reports.spaces;
  // A device that collapses during a trial shortens the leave.
  const uint32_t timeout_ms =
      is_departing(entry) && (!is_on_trial(entry) || report.slowness().empty())
          ? entry.leave_timeout_ms()
          : report.leave_timeout_ms();
  const uint32_t required_quarters =
      count_required_quarters(map, server, spaces, reports.reserved_load);
  const bool allows_leave = required_quarters < kAllQuarters;
  const uint32_t served_quarters = count_served_quarters(entry);
  if (allows_leave && entry.leave_time_ms() < timeout_ms) {
    const uint32_t quarters = std::max(required_quarters, get_requested_quarters(entry, report));
    if (quarters == 0 && can_leave_all_groups(map, server)) {
      return {.evictions = {{server, reason, /*is_voluntary=*/true, timeout_ms}}};
    }
    return quarters < served_quarters
               ? MembershipChange{.departures = {{server, reason, timeout_ms, quarters}}}
               : MembershipChange{};
  }
  if (can_evict_voluntarily(map, server, spaces)) {
    return {.evictions = {{server, reason, /*is_voluntary=*/true}}};
  }
  const bool should_depart =
      (is_departing(entry) && allows_leave) || can_depart(map, server, spaces);
  return should_depart == is_departing(entry)
             ? MembershipChange{}
             : MembershipChange{.departures = {{server, should_depart ? reason : ""}}};
}

/// Evicts `server` if it is slow, or starts, changes or ends its departure.
MembershipChange plan_slow_step(const pb::ClusterMap& map, const pb::MembershipReport& report,
                                ServerId server, bool allows_departure,
                                const PoolReports& reports) {
  const pb::ServerEntry& entry = map.servers(static_cast<int>(server));
  if (is_departing(entry) && report.ends_departure()) {
    return {.departures = {{server, ""}}};
  }
  if (is_departing(entry) && is_on_leave(entry) &&
      get_requested_quarters(entry, report) > count_served_quarters(entry)) {
    return {.departures = {plan_return(map, server, get_requested_quarters(entry, report))}};
  }
  // A departing server has less load, and may no longer look slow.
  const std::string& reason =
      is_departing(entry) && report.slowness().empty() ? entry.down_reason() : report.slowness();
  return reason.empty() || !allows_departure ? MembershipChange{}
                                             : plan_departure(map, report, server, reason, reports);
}

/// Returns the steps of all slow servers as one change, so that none becomes another's substitute.
/// Each is planned on the map that the earlier ones produce.
MembershipChange plan_slow_servers(const PoolEvidence& evidence, const PoolReports& reports) {
  // A silent or faulty server may be about to fail, and take other copies with it.
  bool are_all_healthy = std::ranges::none_of(
      evidence.get_links(), [&](const auto& link) { return evidence.is_up(link.reporter); });
  for (ServerId server = 0; server < evidence.get_server_count(); ++server) {
    are_all_healthy &= !evidence.get_report(server).has_device_fault();
  }
  MembershipChange change;
  std::optional<pb::ClusterMap> next;
  for (ServerId server = 0; server < evidence.get_server_count(); ++server) {
    const MembershipChange step =
        plan_slow_step(next ? *next : evidence.get_map(), evidence.get_report(server), server,
                       are_all_healthy, reports);
    if (!step.is_empty()) {
      std::ranges::copy(step.evictions, std::back_inserter(change.evictions));
      std::ranges::copy(step.departures, std::back_inserter(change.departures));
      next = change_membership(evidence.get_map(), change);
    }
  }
  return change;
}

/// A promotion changes what the group's other members must copy, so each group gets one at most.
void add_promotions(const PoolEvidence& evidence, bool are_due, MembershipChange& change) {
  const pb::ClusterMap& map = evidence.get_map();
  std::vector<bool> is_promoted(map.groups_size());
  std::vector<MemberPromotion> promotions;
  for (ServerId server = 0; server < evidence.get_server_count(); ++server) {
    const pb::MembershipReport& report = evidence.get_report(server);
    for (const pb::PromotionRequest& request : report.promotions()) {
      if (request.group() >= is_promoted.size() || is_promoted[request.group()]) {
        continue;
      }
      const pb::Group& group = map.groups(static_cast<int>(request.group()));
      const pb::Member* member = find_member(group, server);
      if (member != nullptr && member->state() != pb::Member::COMPLETE &&
          (group.revision() == request.revision() ||
           !is_enforced(SafetyRule::kCheckPromotionEpoch))) {
        is_promoted[request.group()] = true;
        are_due |= count_live_copies(map, group) == 0;
        promotions.push_back({server, request.group(), decode_position(report.position())});
      }
    }
  }
  if (are_due || !change.is_empty()) {
    change.promotions = std::move(promotions);
  }
}

void add_entry_updates(const PoolEvidence& evidence, MembershipChange& change) {
  for (ServerId server = 0; server < evidence.get_server_count(); ++server) {
    const pb::ServerEntry& entry = evidence.get_map().servers(static_cast<int>(server));
    const pb::MembershipReport& report = evidence.get_report(server);
    if (report.resets_eviction_count() && entry.eviction_count() > 0) {
      change.stable_servers.push_back(server);
    }
    for (const ServerId peer : report.failed_absent_servers()) {
      if (peer < evidence.get_server_count() &&
          is_out_on_leave(evidence.get_map().servers(static_cast<int>(peer)))) {
        change.ended_leaves.push_back(peer);
      }
    }
    for (const ServerId peer : report.reconnected_servers()) {
      if (std::ranges::count(entry.unreachable_servers(), peer) > 0) {
        change.reconnections.emplace_back(server, peer);
      }
    }
  }
}

std::vector<const pb::MembershipReport*> list_pointers(
    const std::vector<pb::MembershipReport>& reports) {
  std::vector<const pb::MembershipReport*> pointers;
  pointers.reserve(reports.size());
  for (const pb::MembershipReport& report : reports) {
    pointers.push_back(&report);
  }
  return pointers;
}

MembershipChange plan_servers(const PoolEvidence& evidence, const PoolReports& reports) {
  std::vector<Eviction> evictions = list_outvoted_servers(evidence);
  evict_faulty_devices(evidence, evictions);
  MembershipChange change = admit_candidates(evidence, std::move(evictions));
  if (change.is_empty()) {
    change.planned_restarts = plan_restarts(evidence);
  }
  if (!change.is_empty()) {
    return change;
  }
  if (reports.remote_reports) {
    std::vector<const pb::MembershipReport*> all_reports = list_pointers(reports.local_reports);
    std::ranges::copy(list_pointers(*reports.remote_reports), std::back_inserter(all_reports));
    if (std::optional<MembershipChange> resolution =
            resolve_broken_links({evidence.get_map(), evidence.get_neighborhood(), all_reports})) {
      return std::move(*resolution);
    }
  }
  return plan_slow_servers(evidence, reports);
}

}  // namespace

MembershipChange plan_membership(const pb::ClusterMap& map, const Neighborhood& neighborhood,
                                 const PoolReports& reports) {
  const PoolEvidence evidence(map, neighborhood, list_pointers(reports.local_reports));
  MembershipChange change = plan_servers(evidence, reports);
  add_entry_updates(evidence, change);
  add_promotions(evidence, reports.are_promotions_due, change);
  return change;
}

}  // namespace flowdisk
