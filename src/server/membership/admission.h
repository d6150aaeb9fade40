// Completes a set of evictions with the joins that go with it. No function here has state.
#pragma once

#include <vector>

#include "placement/membership_change.h"
#include "server/membership/pool_evidence.h"

namespace flowdisk {

inline StorePosition decode_position(const pb::Position& message) {
  return {.saved_epoch = message.saved_epoch(), .sequence = message.sequence()};
}

inline void encode_position(StorePosition position, pb::Position* message) {
  message->set_saved_epoch(position.saved_epoch);
  message->set_sequence(position.sequence);
}

JoinRequest decode_join_request(const pb::MembershipReport& report);

/// Returns the change with `evictions`, every restart, and each candidate that reaches the
/// remaining servers and is due. A candidate on standby joins too if the evictions make a group
/// need it, or put more groups on one machine.
MembershipChange admit_candidates(const PoolEvidence& evidence, std::vector<Eviction> evictions);

}  // namespace flowdisk
