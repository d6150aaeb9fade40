// Decides which servers stay up when links between them are broken. No function here has state.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "placement/membership_change.h"
#include "server/membership/pool_evidence.h"

namespace flowdisk {

inline constexpr std::string_view kLargePacketProblem =
    "its networks pass heartbeats but drop large packets; check the MTU";

/// Returns the silent servers whose eviction needs no report from their side. `evidence` has only
/// the reports of servers that reach each other.
std::vector<Eviction> list_outvoted_servers(const PoolEvidence& evidence);

/// Returns the change after which the pool serves the most pairs of a host and a group, or nothing
/// if that is the present map or a report has not settled. `evidence` has the reports of all sides.
std::optional<MembershipChange> resolve_broken_links(const PoolEvidence& evidence);

}  // namespace flowdisk
