#include "manager/rates/grant_loop.h"

#include <numeric>

#include "qos/control_periods.h"

namespace flowdisk {
namespace {

/// A change of demand then takes effect within two report intervals.
constexpr Duration kAllocationInterval = kReportInterval / 2;
/// A grant outlasts one lost refresh.
constexpr Duration kGrantRefreshInterval = 3 * kReportInterval;
constexpr Duration kGrantValidity = 3 * kGrantRefreshInterval;
/// A smaller relative change of a grant waits for the refresh. It is half of the 10% by which equal
/// flows may differ.
constexpr double kGrantTolerance = 0.05;
/// A steady rate varies by less than this from one report to the next.
constexpr double kRiseFactor = 1.25;

bool is_close(double value, double reference) {
  return std::abs(value - reference) <= kGrantTolerance * reference;
}

/// A live server that has not reported counts as an average one, or a new leader would take the
/// missing capacity for an overload. Returns nothing while no server has reported.
std::vector<double> estimate_server_capacities(const PoolMonitor& pool) {
  const pb::ClusterMap& map = pool.get_map();
  std::vector<double> capacities(map.servers_size());
  size_t measured_count = 0;
  for (int server = 0; server < map.servers_size(); ++server) {
    capacities[server] = pool.get_capacity(server);
    measured_count += capacities[server] > 0 ? 1 : 0;
  }
  if (measured_count == 0) {
    return {};
  }
  const double mean = std::accumulate(capacities.begin(), capacities.end(), 0.0) / measured_count;
  for (int server = 0; server < map.servers_size(); ++server) {
    if (capacities[server] == 0 && map.servers(server).is_up()) {
      capacities[server] = mean;
    }
  }
  return capacities;
}

/// The average needs over a second to follow a rise, in which the grants would hold the rate down.
double get_present_rate(const RateMeter& meter) {
  return meter.get_latest_rate() > kRiseFactor * meter.get_rate() ? meter.get_latest_rate()
                                                                  : meter.get_rate();
}

/// Returns the device units per second that the servers can give to clients, or nothing if none is
/// saturated. They count as one resource, because reads move between them. A server with room
/// counts with its present rate: only the saturated ones show whether it could get more.
std::optional<double> sum_server_budgets(const PoolMonitor& pool) {
  double budget = 0;
  bool is_saturated = false;
  for (int server = 0; server < pool.get_map().servers_size(); ++server) {
    const ServerActivity& activity = pool.get_server(server);
    if (pool.get_capacity(server) == 0) {
      continue;
    }
    const double units = activity.report->budget_units();
    const bool has_budget = std::isfinite(units) && units > 0;
    budget += has_budget ? std::max(0.0, units - activity.background_rate.get_rate())
                         : get_present_rate(activity.client_rate);
    is_saturated |= has_budget;
  }
  return is_saturated && budget > 0 ? std::optional(budget) : std::nullopt;
}

/// Resource 0 is the servers, and `coordinator_indexes` has the others.
std::vector<ResourceShare> compute_shares(const HostActivity& host, size_t server_count,
                                          const NameMap<uint32_t>& coordinator_indexes) {
  std::vector<ResourceShare> shares{{0, 1}};
  const double redirected_fraction =
      std::min(1.0, host.redirected_server_count / static_cast<double>(server_count));
  for (const std::string& name : host.forwarder_names) {
    if (const uint32_t* index = find_value(coordinator_indexes, name)) {
      shares.push_back({*index, redirected_fraction / host.forwarder_names.size()});
    }
  }
  return shares;
}

}  // namespace

GrantLoop::GrantLoop(EventLoop& loop, const FlowTable& flows, const PoolMonitor& pool,
                     PeerTable& peers, uint64_t leader_epoch)
    : loop_(loop), flows_(flows), pool_(pool), peers_(peers), leader_epoch_(leader_epoch) {}

void GrantLoop::handle_report() { timer_.start_no_later_than(next_allocation_time_); }

void GrantLoop::allocate() {
  next_allocation_time_ = loop_.now() + kAllocationInterval;
  const std::vector<double> capacities = estimate_server_capacities(pool_);
  if (capacities.empty()) {
    return;
  }
  const double capacity = std::accumulate(capacities.begin(), capacities.end(), 0.0);
  const std::optional<double> server_budget = sum_server_budgets(pool_);
  std::vector<double> budgets{server_budget.value_or(capacity)};
  NameMap<uint32_t> coordinator_indexes;
  for (const auto& [name, coordinator] : pool_.get_coordinators()) {
    coordinator_indexes[name] = static_cast<uint32_t>(budgets.size());
    // Before saturated servers, a coordinator measures only the rate that the grants let through.
    budgets.push_back(server_budget ? 0 : coordinator.report.capacity_units());
  }

  const size_t live_count = capacities.size() - std::ranges::count(capacities, 0.0);
  std::vector<const std::string*> host_names;
  std::vector<HostDemand> demands;
  for (const auto& [name, host] : flows_.get_hosts()) {
    if (!host.demands.empty() && flows_.is_current(host)) {
      host_names.push_back(&name);
      demands.push_back({host.demands, compute_shares(host, live_count, coordinator_indexes)});
    }
  }
  const std::vector<double> levels = divide_surplus(budgets, demands);
  for (size_t index = 0; index < host_names.size(); ++index) {
    send_grant(*host_names[index], levels[index]);
  }
  if (!demands.empty()) {
    timer_.start_at(next_allocation_time_);
  }
}

void GrantLoop::send_grant(const std::string& host, double surplus_per_weight) {
  SentGrant& sent = sent_grants_[host];
  if (loop_.now() < sent.refresh_time && is_close(surplus_per_weight, sent.surplus_per_weight)) {
    return;
  }
  sent = {surplus_per_weight, loop_.now() + kGrantRefreshInterval};
  pb::ControlMessage message;
  pb::GrantUpdate& grant = *message.mutable_grant_update();
  grant.set_leader_epoch(leader_epoch_);
  grant.set_validity_ms(kGrantValidity / 1ms);
  grant.set_surplus_per_weight(surplus_per_weight);
  peers_.send_to_host(host, message);
}

}  // namespace flowdisk
