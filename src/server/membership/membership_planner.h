// Decides from the servers' reports who is up in the next map. Safety never depends on these
// decisions, only on the compare-and-swap that commits them. No function here has state or reads a
// clock. See docs/membership.md.
#pragma once

#include <optional>
#include <vector>

#include "placement/membership_change.h"
#include "placement/space_balance.h"
#include "server/membership/pool_evidence.h"

namespace flowdisk {

struct PoolReports {
  /// Those that have reached the committer over the servers' own links.
  std::vector<pb::MembershipReport> local_reports;
  /// Those that other committers have stored in etcd. No value until they have had the time.
  std::optional<std::vector<pb::MembershipReport>> remote_reports;
  /// Without this, the promotions in groups that have a complete copy wait for another change.
  bool are_promotions_due = true;
  /// Indexed by server. Needed only while a server reports its slowness or departs.
  std::vector<ServerSpace> spaces;
  /// See `is_within_slow_leave_limit`. Needed when `spaces` is.
  double reserved_load = 0;
};

/// `neighborhood` is that of `map`.
MembershipChange plan_membership(const pb::ClusterMap& map, const Neighborhood& neighborhood,
                                 const PoolReports& reports);

}  // namespace flowdisk
