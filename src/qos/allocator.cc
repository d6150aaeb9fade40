#include "qos/allocator.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "qos/reservation_clock.h"

namespace flowdisk {
namespace {

/// Returns the highest value from `low` to `high` that `fits`, to a precision of 32 bits.
double bisect_value(double low, double high, const auto& fits) {
  if (fits(high)) {
    return high;
  }
  for (int step = 0; step < std::numeric_limits<uint32_t>::digits; ++step) {
    const double middle = std::midpoint(low, high);
    (fits(middle) ? low : high) = middle;
  }
  return low;
}

double sum_reserved_demand(const HostDemand& host) {
  double rate = 0;
  for (const FlowDemand& flow : host.flows) {
    rate += std::min(flow.demand, flow.reservation);
  }
  return rate;
}

/// One host's surplus consumption as a function of the level, which is the surplus per weight.
class SurplusCurve {
 public:
  explicit SurplusCurve(std::span<const FlowDemand> flows) : flows_(flows) {
    for (const FlowDemand& flow : flows) {
      if (flow.demand == kUnboundedDemand) {
        unbounded_weight_ += flow.weight;
      } else if (flow.demand > flow.reservation) {
        bounded_surplus_ += flow.demand - flow.reservation;
        satisfying_level_ =
            std::max(satisfying_level_, (flow.demand - flow.reservation) / flow.weight);
      }
    }
  }

  double get_surplus(double level) const {
    if (level >= satisfying_level_) {
      return unbounded_weight_ * level + bounded_surplus_;
    }
    double surplus = 0;
    for (const FlowDemand& flow : flows_) {
      surplus += std::clamp(flow.demand - flow.reservation, 0.0, flow.weight * level);
    }
    return surplus;
  }

 private:
  std::span<const FlowDemand> flows_;
  double unbounded_weight_ = 0;
  /// From this level on, the bounded flows consume their whole demand, `bounded_surplus_`.
  double satisfying_level_ = 0;
  double bounded_surplus_ = 0;
};

/// Progressive filling: raises one level for all hosts until a resource saturates, fixes the level
/// of the hosts that use that resource, and continues with the others.
class ProgressiveFilling {
 public:
  ProgressiveFilling(std::span<const double> budgets, std::span<const HostDemand> hosts)
      : budgets_(budgets),
        hosts_(hosts),
        free_budgets_(budgets.begin(), budgets.end()),
        open_hosts_(hosts.size()) {
    std::iota(open_hosts_.begin(), open_hosts_.end(), 0);
    curves_.reserve(hosts.size());
    for (const size_t host : open_hosts_) {
      curves_.emplace_back(hosts[host].flows);
      subtract_load(host, sum_reserved_demand(hosts[host]));
    }
    // In overload the surplus keeps its floor.
    for (size_t resource = 0; resource < budgets.size(); ++resource) {
      free_budgets_[resource] =
          std::max(free_budgets_[resource], (1 - kMaxReservedFraction) * budgets[resource]);
    }
  }

  std::vector<double> fill_levels(double max_level) {
    std::vector<double> levels(hosts_.size(), max_level);
    double level = 0;
    while (std::optional<uint32_t> resource = find_overload(max_level)) {
      level = bisect_value(level, max_level, [&](double candidate) {
        const std::optional<uint32_t> overloaded = find_overload(candidate);
        resource = overloaded ? overloaded : resource;
        return !overloaded;
      });
      std::erase_if(open_hosts_, [&](size_t host) {
        if (!uses_resource(host, *resource)) {
          return false;
        }
        levels[host] = level;
        subtract_load(host, curves_[host].get_surplus(level));
        return true;
      });
    }
    return levels;
  }

 private:
  bool uses_resource(size_t host, uint32_t resource) const {
    return std::ranges::count(hosts_[host].shares, resource, &ResourceShare::resource) > 0;
  }

  void subtract_load(size_t host, double rate) {
    for (const ResourceShare& share : hosts_[host].shares) {
      double& free_budget = free_budgets_[share.resource];
      free_budget = std::max(0.0, free_budget - share.fraction * rate);
    }
  }

  /// Returns a resource that the open hosts overload at `level`.
  std::optional<uint32_t> find_overload(double level) const {
    std::vector<double> loads(budgets_.size());
    for (const size_t host : open_hosts_) {
      const double surplus = curves_[host].get_surplus(level);
      for (const ResourceShare& share : hosts_[host].shares) {
        loads[share.resource] += share.fraction * surplus;
      }
    }
    for (uint32_t resource = 0; resource < loads.size(); ++resource) {
      if (budgets_[resource] > 0 && loads[resource] > free_budgets_[resource]) {
        return resource;
      }
    }
    return std::nullopt;
  }

  std::span<const double> budgets_;
  std::span<const HostDemand> hosts_;
  std::vector<SurplusCurve> curves_;
  std::vector<double> free_budgets_;
  std::vector<size_t> open_hosts_;
};

}  // namespace

std::vector<double> divide_surplus(std::span<const double> budgets,
                                   std::span<const HostDemand> hosts) {
  return ProgressiveFilling(budgets, hosts).fill_levels(std::ranges::max(budgets));
}

}  // namespace flowdisk
