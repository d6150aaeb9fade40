// The manager's allocation: weighted max-min above the reservations, as a pure function.
// All rates are device units per second: a write counts once for each copy.
#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

namespace flowdisk {

inline constexpr double kUnboundedDemand = std::numeric_limits<double>::infinity();

/// One active flow.
struct FlowDemand {
  /// The policy's reservation times the flow's device units per policy unit.
  double reservation = 0;
  /// See `estimate_demand`. At most the flow's limit.
  double demand = 0;
  double weight = 1;
};

/// The fraction of a host's device units that one server or coordinator handles.
struct ResourceShare {
  /// Index into the `capacities` of `allocate_rates`.
  uint32_t resource = 0;
  double fraction = 0;
};

struct HostDemand {
  std::vector<FlowDemand> flows;
  /// The fractions of the servers add up to 1. Those of the coordinators add up to the redirected
  /// part of the host's traffic. Measure them over a second or more, and spread them evenly over
  /// the live servers for a host without history.
  std::vector<ResourceShare> shares;
};

struct HostAllocation {
  /// The grant of every flow of the host, idle ones too, is its weight times this value. Finite.
  double surplus_per_weight = 0;
  /// The saturated resource that determined the value, or -1 if there is none.
  int32_t bottleneck_resource = -1;
};

struct Allocation {
  /// In the order of the input.
  std::vector<HostAllocation> hosts;
  /// Below 1 while the demanded reservations exceed the servers' capacity. For display: hosts
  /// shrink their reservations by the servers' deadline lag.
  double reservation_scale = 1;
};

/// Returns the demand of a flow that completed `completed_rate`. `is_throttled` means that its
/// fragments waited in the host for a grant or for credit during most of the period.
constexpr double estimate_demand(double completed_rate, bool is_throttled) {
  return is_throttled ? kUnboundedDemand : completed_rate;
}

/// `capacities` lists `server_count` servers and then the coordinators. A capacity of 0 (down or
/// unknown) constrains nothing.
Allocation allocate_rates(std::span<const double> capacities, size_t server_count,
                          std::span<const HostDemand> hosts);

}  // namespace flowdisk
