// The manager's allocation: weighted max-min above the reservations, as a pure function.
// All rates are device units per second: a write counts once for each copy.
#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

namespace flowdisk {

/// Of a policy that names no weight.
inline constexpr uint32_t kDefaultWeight = 100;

inline constexpr double kUnboundedDemand = std::numeric_limits<double>::infinity();

/// One active flow.
struct FlowDemand {
  /// The policy's reservation times the flow's device units per policy unit.
  double reservation = 0;
  /// See `estimate_demand`. At most the flow's limit.
  double demand = 0;
  double weight = 1;
};

/// The fraction of a host's device units that passes one bottleneck.
struct ResourceShare {
  /// Index into the `budgets` of `divide_surplus`.
  uint32_t resource = 0;
  double fraction = 0;
};

struct HostDemand {
  std::vector<FlowDemand> flows;
  std::vector<ResourceShare> shares;
};

/// Returns the demand of a flow that completed `completed_rate`. `is_throttled` means that its rate
/// does not show its demand.
constexpr double estimate_demand(double completed_rate, bool is_throttled) {
  return is_throttled ? kUnboundedDemand : completed_rate;
}

/// Returns the demand of a flow that completed `completed_rate` while it waited for its turn. The
/// factor lets it grow, and bounds what is set aside for a flow with too few requests in flight.
constexpr double estimate_congested_demand(double completed_rate) { return 2 * completed_rate; }

/// Returns each host's surplus per weight, which is at most the largest of the `budgets`. A budget
/// includes the reservations; one of 0 (down or unknown) constrains nothing.
std::vector<double> divide_surplus(std::span<const double> budgets,
                                   std::span<const HostDemand> hosts);

}  // namespace flowdisk
