// The rule that reservations stay within 90% of the planned capacity.
#pragma once

#include "manager/leader_state.h"

namespace flowdisk {

/// Returns the policy IOPS of the live servers that are not draining, without `excluded_server`.
double compute_capacity_iops(const LeaderState& state,
                             std::optional<ServerId> excluded_server = std::nullopt);

/// Fails if a total reservation of `reserved_iops` does not fit into `capacity_iops`.
Result<> check_reservations_fit(uint64_t reserved_iops, double capacity_iops);

/// Fails if `added_iops` is positive and takes the total reservation past the admission limit.
Result<> admit_reservation(const LeaderState& state, int64_t added_iops);

/// Fails if the reservations do not fit after the loss of the machine with the most capacity. A
/// pool on one machine plans for the loss of one server.
Result<> check_machine_loss(const LeaderState& state);

/// Adds a problem for each server whose planned capacity is far below the others'.
void add_capacity_problems(const LeaderState& state, std::vector<std::string>& problems);

}  // namespace flowdisk
