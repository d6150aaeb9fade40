#include "manager/grant_loop.h"

#include <numeric>

#include "qos/control_periods.h"

namespace flowdisk {
namespace {

/// Hosts report a change within 250 ms, so this keeps a reaction under 500 ms.
constexpr Duration kAllocationInterval = 125ms;
/// A rate needs two reports. Before that, a new leader would take a saturated pool for an idle one.
constexpr Duration kFirstAllocationDelay = 350ms;
constexpr Duration kGrantValidity = 2s;
constexpr Duration kGrantRefreshInterval = 650ms;
constexpr Duration kSteadyAllocationInterval = 375ms;
/// A smaller relative change of a grant waits for the refresh.
constexpr double kGrantTolerance = 0.1;
/// The weight, in device units, of the even spread that a host's measured shares start from.
constexpr double kPriorUnits = 64;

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
    static const double fixed = tune("F_CAP", 0);
    if (fixed > 0) capacities[server] = std::min(fixed, capacities[server]);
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

}  // namespace

GrantLoop::GrantLoop(EventLoop& loop, const FlowTable& flows, const PoolMonitor& pool,
                     PeerTable& peers, uint64_t leader_epoch)
    : loop_(loop), flows_(flows), pool_(pool), peers_(peers), leader_epoch_(leader_epoch) {}

void GrantLoop::handle_report(bool is_steady) {
  if (next_allocation_time_ == Time{}) {
    next_allocation_time_ = loop_.now() + kFirstAllocationDelay;
  }
  timer_.start_no_later_than(next_allocation_time_ + (is_steady ? kGrantRefreshInterval : 0ms));
}

std::vector<ResourceShare> GrantLoop::compute_shares(
    const HostActivity& host, std::span<const double> capacities,
    const NameMap<uint32_t>& coordinator_indexes) const {
  const size_t server_count = pool_.get_map().servers_size();
  std::vector<ResourceShare> shares;
  shares.reserve(server_count + host.forwarder_names.size());
  double total_units = 0;
  double redirected_units = 0;
  for (uint32_t server = 0; server < server_count; ++server) {
    if (capacities[server] == 0) {
      continue;
    }
    const double units = kPriorUnits / static_cast<double>(server_count) +
                         (server < host.server_units.size() ? host.server_units[server] : 0);
    shares.push_back({server, units});
    total_units += units;
    if (std::ranges::find(host.redirected_servers, server) != host.redirected_servers.end()) {
      redirected_units += units;
    }
  }
  for (const std::string& name : host.forwarder_names) {
    if (const uint32_t* index = find_value(coordinator_indexes, name)) {
      shares.push_back({*index, redirected_units / host.forwarder_names.size()});
    }
  }
  for (ResourceShare& share : shares) {
    share.fraction /= total_units;
  }
  return shares;
}

void GrantLoop::allocate() {
  next_allocation_time_ = loop_.now() + kAllocationInterval;
  const pb::ClusterMap& map = pool_.get_map();
  std::vector<double> capacities = estimate_server_capacities(pool_);
  if (capacities.empty()) {
    return;
  }
  NameMap<uint32_t> coordinator_indexes;
  for (const auto& [name, coordinator] : pool_.get_coordinators()) {
    coordinator_indexes[name] = static_cast<uint32_t>(capacities.size());
    capacities.push_back(coordinator.report.capacity_units());
  }

  std::vector<const std::string*> host_names;
  std::vector<HostDemand> demands;
  for (const auto& [name, host] : flows_.get_hosts()) {
    if (!host.demands.empty() && flows_.is_current(host)) {
      host_names.push_back(&name);
      demands.push_back({host.demands, compute_shares(host, capacities, coordinator_indexes)});
      static const double growth = tune("F_GROW", 1);
      for (FlowDemand& flow : demands.back().flows) {
        if (flow.demand > flow.reservation) flow.demand = flow.reservation + growth * (flow.demand - flow.reservation);
      }
    }
  }
  Allocation allocation = allocate_rates(capacities, map.servers_size(), demands);
  static const double pooled = tune("F_POOL", 0);
  if (pooled > 0) {
    double total = 0;
    for (const auto& [id, flow] : flows_.get_flows()) total += flow.is_active() ? flow.device_iops : 0;
    for (auto& demand : demands) demand.shares = {{0, 1}};
    allocation = allocate_rates(std::vector{total}, 1, demands);
  }
  reservation_scale_ = allocation.reservation_scale;
  for (size_t index = 0; index < host_names.size(); ++index) {
    send_grant(*host_names[index], allocation.hosts[index].surplus_per_weight);
  }
  if (!demands.empty()) {
    timer_.start_after(kSteadyAllocationInterval);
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
