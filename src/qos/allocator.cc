#include "qos/allocator.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "qos/control_periods.h"
#include "qos/reservation_clock.h"

namespace flowdisk {
namespace {

/// Grants exceed the fair share by this factor. Demand changes between reports, and a grant that
/// is too low idles a device, while the servers' fair queuing corrects one that is too high.
const double kGrantHeadroom = tune("F_HEAD", 1.25);
/// Every grant covers at least this fraction of the capacity, divided by the total weight.
constexpr double kMinSurplusFraction = 0.03;
constexpr int kBisectionStepCount = 32;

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
  ProgressiveFilling(std::span<const double> capacities, std::span<const HostDemand> hosts)
      : capacities_(capacities),
        hosts_(hosts),
        free_capacities_(capacities.begin(), capacities.end()),
        open_hosts_(hosts.size()) {
    std::iota(open_hosts_.begin(), open_hosts_.end(), 0);
    curves_.reserve(hosts.size());
    for (const HostDemand& host : hosts) {
      curves_.emplace_back(host.flows);
    }
  }

  void subtract_load(size_t host, double rate) {
    for (const ResourceShare& share : hosts_[host].shares) {
      double& free_capacity = free_capacities_[share.resource];
      free_capacity = std::max(0.0, free_capacity - share.fraction * rate);
    }
  }

  std::vector<HostAllocation> fill(double max_level) {
    std::vector<HostAllocation> allocations(hosts_.size(), {.surplus_per_weight = max_level});
    double level = 0;
    for (int32_t resource = find_overload(max_level); resource >= 0;
         resource = find_overload(max_level)) {
      double overloaded_level = max_level;
      for (int step = 0; step < kBisectionStepCount; ++step) {
        const double middle = (level + overloaded_level) / 2;
        if (const int32_t overloaded = find_overload(middle); overloaded >= 0) {
          overloaded_level = middle;
          resource = overloaded;
        } else {
          level = middle;
        }
      }
      std::erase_if(open_hosts_, [&](size_t host) {
        if (!uses_resource(host, resource)) {
          return false;
        }
        allocations[host] = {level, resource};
        subtract_load(host, curves_[host].get_surplus(level));
        return true;
      });
    }
    return allocations;
  }

 private:
  bool uses_resource(size_t host, int32_t resource) const {
    return std::ranges::any_of(hosts_[host].shares, [&](const ResourceShare& share) {
      return std::cmp_equal(share.resource, resource) && share.fraction > 0;
    });
  }

  /// Returns a resource that the open hosts overload at `level`, or -1.
  int32_t find_overload(double level) const {
    std::vector<double> loads(capacities_.size());
    for (const size_t host : open_hosts_) {
      const double surplus = curves_[host].get_surplus(level);
      for (const ResourceShare& share : hosts_[host].shares) {
        loads[share.resource] += share.fraction * surplus;
      }
    }
    for (size_t resource = 0; resource < loads.size(); ++resource) {
      if (capacities_[resource] > 0 && loads[resource] > free_capacities_[resource]) {
        return static_cast<int32_t>(resource);
      }
    }
    return -1;
  }

  std::span<const double> capacities_;
  std::span<const HostDemand> hosts_;
  std::vector<SurplusCurve> curves_;
  std::vector<double> free_capacities_;
  std::vector<size_t> open_hosts_;
};

double sum_reserved_demand(const HostDemand& host, double scale) {
  double rate = 0;
  for (const FlowDemand& flow : host.flows) {
    rate += std::min(flow.demand, scale * flow.reservation);
  }
  return rate;
}

/// Returns the highest scale at which the demanded reservations fit into `capacity`.
double find_reservation_scale(std::span<const HostDemand> hosts, double capacity) {
  const auto fits = [&](double scale) {
    double rate = 0;
    for (const HostDemand& host : hosts) {
      rate += sum_reserved_demand(host, kReservationMargin * scale);
    }
    return rate <= kMaxReservedFraction * capacity;
  };
  if (capacity == 0 || fits(1)) {
    return 1;
  }
  double low = 0;
  double high = 1;
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const double middle = (low + high) / 2;
    (fits(middle) ? low : high) = middle;
  }
  return high;
}

}  // namespace

Allocation allocate_rates(std::span<const double> capacities, size_t server_count,
                          std::span<const HostDemand> hosts) {
  const std::span servers = capacities.first(server_count);
  const double pool_capacity = std::accumulate(servers.begin(), servers.end(), 0.0);
  Allocation allocation{.reservation_scale = find_reservation_scale(hosts, pool_capacity)};

  ProgressiveFilling filling(capacities, hosts);
  double total_weight = 0;
  for (size_t host = 0; host < hosts.size(); ++host) {
    filling.subtract_load(host, sum_reserved_demand(hosts[host], allocation.reservation_scale));
    for (const FlowDemand& flow : hosts[host].flows) {
      total_weight += flow.weight;
    }
  }
  constexpr double kUnknownCapacity = 1e9;
  allocation.hosts = filling.fill(pool_capacity > 0 ? pool_capacity : kUnknownCapacity);

  const double min_level = kMinSurplusFraction * pool_capacity / std::max(1.0, total_weight);
  for (HostAllocation& host : allocation.hosts) {
    host.surplus_per_weight = kGrantHeadroom * std::max(host.surplus_per_weight, min_level);
  }
  static const bool trace = tune("F_TRACE", 0) > 0;
  if (trace && !hosts.empty()) {
    std::fprintf(stderr, "A cap");
    for (double c : capacities) std::fprintf(stderr, " %.0f", c);
    for (size_t h = 0; h < hosts.size(); ++h) {
      std::fprintf(stderr, " | %.0f@%d", 100 * allocation.hosts[h].surplus_per_weight, allocation.hosts[h].bottleneck_resource);
      for (auto& f : hosts[h].flows) std::fprintf(stderr, " %.0f", f.demand);
    }
    std::fprintf(stderr, "\n");
  }
  return allocation;
}

}  // namespace flowdisk
