#include "server/membership/admission.h"

#include <algorithm>

#include "placement/machines.h"
#include "placement/merge.h"

namespace flowdisk {
namespace {

bool reaches_remaining_servers(const pb::MembershipReport& report, const PoolEvidence& evidence,
                               std::span<const Eviction> evictions) {
  return std::ranges::all_of(evidence.get_links(), [&](const PoolEvidence::Link& link) {
    return link.reporter != report.server() ||
           std::ranges::count(evictions, link.get_neighbor(), &Eviction::server) > 0;
  });
}

/// Returns true if `server` can be the second machine of a group that has only one in `next`.
bool can_add_machine(const pb::ClusterMap& next, ServerId server) {
  return std::ranges::any_of(next.groups(), [&](const pb::Group& group) {
    return is_on_one_machine(next, group) &&
           !share_machine(next, group.members(0).server(), server);
  });
}

}  // namespace

JoinRequest decode_join_request(const pb::MembershipReport& report) {
  const pb::JoinOffer& offer = report.join();
  return {.server = report.server(),
          .store_id = offer.store_id(),
          .incarnation = report.incarnation(),
          .recovered_position = decode_position(offer.recovered_position()),
          .witnessed_position = decode_position(offer.witnessed_position()),
          .boot_id = offer.boot_id(),
          .capacity_bytes = offer.capacity_bytes(),
          .served_quarters = offer.has_served_quarters() ? offer.served_quarters() : kAllQuarters,
          .delayed_label_epoch = offer.delayed_label_epoch()};
}

MembershipChange admit_candidates(const PoolEvidence& evidence, std::vector<Eviction> evictions) {
  const pb::ClusterMap& map = evidence.get_map();
  MembershipChange change{.evictions = std::move(evictions)};
  std::vector<JoinRequest> standby_joins;
  for (ServerId server = 0; server < evidence.get_server_count(); ++server) {
    const pb::MembershipReport& report = evidence.get_report(server);
    const bool is_due = report.join().readiness() != pb::JoinOffer::STANDBY;
    if (!report.has_join() || (!is_due && change.evictions.empty()) ||
        !reaches_remaining_servers(report, evidence, change.evictions)) {
      continue;
    }
    if (JoinRequest request = decode_join_request(report); check_join(map, request)) {
      (is_due ? change.joins : standby_joins).push_back(std::move(request));
    }
  }
  if (standby_joins.empty()) {
    return change;
  }
  const pb::ClusterMap next = change_membership(map, change);
  const bool loses_machine = count_groups_on_one_machine(next) > count_groups_on_one_machine(map);
  for (JoinRequest& request : standby_joins) {
    if (is_needed_by_a_group(next, request.server) ||
        (loses_machine && can_add_machine(next, request.server))) {
      change.joins.push_back(std::move(request));
    }
  }
  return change;
}

}  // namespace flowdisk
