// The rule that reservations stay within 90% of the measured capacity.
#pragma once

#include "manager/leader_state.h"

namespace flowdisk {

/// Returns the policy IOPS that `device_capacity` means at the reserved flows' read/write mix.
double convert_to_policy_iops(const LeaderState& state, double device_capacity);

/// Fails if a total reservation of `reserved_iops` does not fit into `device_capacity`.
Result<> check_reservations_fit(const LeaderState& state, uint64_t reserved_iops,
                                double device_capacity);

/// Fails if `added_iops` is positive and takes the total reservation past the admission limit.
Result<> admit_reservation(const LeaderState& state, int64_t added_iops);

/// Returns true if the reservations fit without the fastest server.
bool can_survive_server_loss(const LeaderState& state);

}  // namespace flowdisk
