#include "manager/status/pool_status.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "manager/rates/admission.h"
#include "manager/status/node_status.h"
#include "manager/status/rollback_report.h"
#include "placement/machines.h"
#include "placement/merge.h"
#include "placement/server_stop.h"
#include "placement/voluntary_eviction.h"

namespace flowdisk {
namespace {

/// Longer than an eviction, and than a server's search for a new leader.
constexpr Duration kServerSilenceTimeout = 5s;

/// Returns true if every server that holds data or should do so is healthy.
bool add_servers(const LeaderState& state, const pb::ClusterMap& map, PoolStatus& status) {
  bool are_healthy = true;
  for (const auto& [name, server] : index_servers(map)) {
    const pb::ServerEntry& entry = map.servers(server);
    ++status.server_count;
    status.up_server_count += entry.is_up() ? 1 : 0;
    const std::string problem = find_server_problem(state, server);
    if (!problem.empty() &&
        (entry.mode() == pb::ServerEntry::ACTIVE || count_memberships(map, server) > 0)) {
      status.problems.push_back(fmt::format("{}: {}", name, problem));
      are_healthy = false;
    }
    if (const auto& report = state.pool.get_server(server).report;
        report && entry.is_up() && !report->device_warning().empty()) {
      status.problems.push_back(fmt::format("{}: {}", name, report->device_warning()));
    }
    add_rollback_problem(state, server, status.problems);
  }
  return are_healthy;
}

void add_clients(const LeaderState& state, PoolStatus& status) {
  for (const auto& [name, host] : collect_hosts(state)) {
    ++status.host_count;
    status.connected_host_count += host.is_connected ? 1 : 0;
    status.redirected_host_count += host.forwarder_names.empty() ? 0 : 1;
    status.routeless_host_count += host.has_routes ? 0 : 1;
    status.iops += host.iops;
    if (const std::string* problem = find_value(state.feed.get_state_problems(), name);
        problem != nullptr && host.is_connected) {
      status.problems.push_back(fmt::format("{}: {}", name, *problem));
    }
    if (const std::string problem = state.host_processes.get_holder_problem(name);
        !problem.empty() && host.is_connected) {
      status.problems.push_back(fmt::format(
          "{}: {}; a restart of the agent may hang paused VMs and corrupt migrating ones", name,
          problem));
    }
  }
  for (const auto& [name, coordinator] : collect_coordinators(state)) {
    ++status.coordinator_count;
    status.connected_coordinator_count += coordinator.is_connected ? 1 : 0;
  }
}

bool is_caused_by_servers(pb::UnmetCause cause) {
  return cause == pb::CAUSE_OVERCOMMITTED || cause == pb::CAUSE_SLOW_SERVER ||
         cause == pb::CAUSE_SERVER_NETWORK || cause == pb::CAUSE_SERVER_CPU;
}

void add_flows(const LeaderState& state, PoolStatus& status) {
  double unmet_reservation = 0;
  double unmet_rate = 0;
  // By whether the disk has a vhost-user client.
  std::map<bool, size_t> shallow_counts;
  for (const auto& [disk, flow] : state.flows.get_flows()) {
    const FlowStatus flow_status = get_flow_status(state, disk, flow);
    ++status.flow_counts[std::to_underlying(flow_status.state)];
    status.stalled_flow_count += flow_status.wait_seconds >= kStallSeconds ? 1 : 0;
    status.longest_wait_seconds = std::max(status.longest_wait_seconds, flow_status.wait_seconds);
    if (flow_status.state == FlowState::kUnmet && flow.unmet_cause == pb::CAUSE_QUEUE_DEPTH) {
      ++shallow_counts[state.clients.has_vhost_user_client(*flow.disk)];
    }
    if (const DiskFailures* failures = find_current_failures(state, *flow.disk)) {
      status.failing_flow_count += failures->cause != pb::FailureReport::INVALID_REQUEST ? 1 : 0;
    }
    if (flow_status.state == FlowState::kUnmet && is_caused_by_servers(flow.unmet_cause)) {
      unmet_reservation += flow.reservation;
      unmet_rate += flow.unmet_rate > 0 ? std::min<double>(flow.unmet_rate, flow.reservation) : 0;
    }
  }
  status.reservation_scale = unmet_reservation > 0 ? unmet_rate / unmet_reservation : 1;
  for (const auto& [is_vhost_user, shallow_count] : shallow_counts) {
    status.problems.push_back(fmt::format("reservations beyond their disks' queue depth: {}; {}",
                                          shallow_count,
                                          get_cause_remedy(pb::CAUSE_QUEUE_DEPTH, is_vhost_user)));
  }
}

void add_awaited_servers(const pb::ClusterMap& map, PoolStatus& status) {
  std::set<std::string_view> names;
  for (const pb::Group& group : map.groups()) {
    for (const ServerId server : list_awaited_servers(map, group)) {
      names.insert(map.servers(server).name());
    }
  }
  if (!names.empty()) {
    status.problems.push_back(
        fmt::format("servers that are down and that I/O waits for: {}", fmt::join(names, ", ")));
  }
}

void add_counted_problems(const pb::ClusterMap& map, PoolStatus& status) {
  const std::pair<size_t, std::string_view> counted_problems[] = {
      {status.groups.unavailable_count, "unavailable groups"},
      {std::ranges::count_if(map.groups(), has_arbiters),
       "groups with disputed sectors, whose reads wait for a failed server"},
      {status.groups.degraded_count, "groups with fewer than two complete copies"},
      {status.flow_counts[std::to_underlying(FlowState::kUnmet)], "unmet reservations"},
      {status.flow_counts[std::to_underlying(FlowState::kUnknown)], "flows in an unknown state"},
      {status.stalled_flow_count, "disks with a request that has waited over 10 s"},
      {status.failing_flow_count,
       "disks whose requests fail, which 'flowdisk disk diagnose' explains"},
      {status.host_count - status.connected_host_count, "disconnected hosts"},
      {status.routeless_host_count, "hosts without a route to a live server"},
      {status.orphan_count, "orphans, which 'flowdisk orphan list' shows"},
      {status.redirected_host_count, "redirected hosts"},
      {status.coordinator_count - status.connected_coordinator_count, "disconnected coordinators"},
  };
  for (const auto& [count, description] : counted_problems) {
    if (count > 0) {
      status.problems.push_back(fmt::format("{}: {}", description, count));
    }
  }
}

}  // namespace

NameMap<ServerId> index_servers(const pb::ClusterMap& map) {
  NameMap<ServerId> servers;
  for (int server = 0; server < map.servers_size(); ++server) {
    if (map.servers(server).mode() != pb::ServerEntry::REMOVED) {
      servers[map.servers(server).name()] = server;
    }
  }
  return servers;
}

NameMap<HostStatus> collect_hosts(const LeaderState& state) {
  NameMap<HostStatus> hosts;
  for (const std::string& name : state.config.host_names) {
    if (!state.config.revocations->is_removed({"host", name})) {
      hosts[name];
    }
  }
  for (const auto& [name, disks] : state.catalog.get_disks_by_host()) {
    hosts[name].disk_count = disks.size();
  }
  for (const std::string& name : state.peers.list_names(Role::kHost)) {
    HostStatus& host = hosts[name];
    host.is_connected = true;
    const HostActivity& activity = state.flows.get_hosts().at(name);
    host.capacity_units = activity.capacity_units;
    if (state.flows.is_current(activity)) {
      host.iops = activity.iops;
      host.has_routes = !activity.lacks_route;
      host.forwarder_names = activity.forwarder_names;
    }
  }
  return hosts;
}

NameMap<CoordinatorStatus> collect_coordinators(const LeaderState& state) {
  NameMap<CoordinatorStatus> coordinators;
  for (const std::string& name : state.config.coordinator_names) {
    if (!state.config.revocations->is_removed({"coordinator", name})) {
      coordinators[name];
    }
  }
  for (const std::string& name : state.peers.list_names(Role::kCoordinator)) {
    const CoordinatorActivity* activity = find_value(state.pool.get_coordinators(), name);
    coordinators[name] = {true, activity != nullptr ? *activity : CoordinatorActivity()};
  }
  return coordinators;
}

pb::ClusterMap compute_observed_map(const LeaderState& state) {
  pb::ClusterMap map = state.pool.get_map();
  if (std::ranges::any_of(state.flows.get_hosts(), [&](const auto& host) {
        return state.peers.is_connected(Role::kHost, host.first) &&
               state.flows.is_current(host.second) && !host.second.lacks_route &&
               !state.catalog.get_host_disks(host.first).empty();
      })) {
    return map;
  }
  for (int server = 0; server < map.servers_size(); ++server) {
    pb::ServerEntry& entry = *map.mutable_servers(server);
    if (!state.peers.is_connected(Role::kServer, entry.name()) &&
        std::max(state.start_time, state.pool.get_server(server).report_time) <=
            state.loop.now() - kServerSilenceTimeout) {
      entry.set_is_up(false);
    }
  }
  return map;
}

std::string find_server_problem(const LeaderState& state, ServerId server) {
  const pb::ServerEntry& entry = state.pool.get_map().servers(server);
  if (!entry.is_up()) {
    const bool waits_to_rejoin = entry.eviction_count() > 0 && !is_on_leave(entry) &&
                                 state.peers.is_connected(Role::kServer, entry.name());
    return fmt::format(
        "is down ({}){}", entry.down_reason(),
        waits_to_rejoin ? ", but its process runs; its log has its rejoin delay" : "");
  }
  if (is_departing(entry)) {
    const uint32_t percentage = 100 * count_served_quarters(entry) / kAllQuarters;
    return !is_on_trial(entry)
               ? fmt::format("is leaving its groups ({})", entry.down_reason())
               : fmt::format("serves only {}% of its groups ({})", percentage, entry.down_reason());
  }
  if (entry.store_id() == 0) {
    return "has not joined yet";
  }
  if (!state.peers.is_connected(Role::kServer, entry.name())) {
    return "is not connected to the manager";
  }
  std::vector<std::string_view> unreachable_names;
  for (const ServerId peer : entry.unreachable_servers()) {
    if (std::cmp_less(peer, state.pool.get_map().servers_size())) {
      unreachable_names.push_back(state.pool.get_map().servers(peer).name());
    }
  }
  if (!unreachable_names.empty()) {
    return fmt::format("cannot reach {}", fmt::join(unreachable_names, ", "));
  }
  if (state.pool.get_capacity(server) == 0) {
    return "has not measured its capacity yet";
  }
  return state.pool.get_server(server).report->device_problem();
}

PoolStatus collect_pool_status(const LeaderState& state) {
  const pb::ClusterMap observed_map = compute_observed_map(state);
  PoolStatus status{.load = measure_pool(state.catalog, state.pool, state.capacity),
                    .groups = summarize_groups(observed_map),
                    .colocated_group_count = count_colocated_groups(state.pool.get_map()),
                    .reserved_iops = state.catalog.get_total_reservation()};
  status.capacity_iops = compute_capacity_iops(state);
  status.survives_machine_loss = status.groups.degraded_count == 0 &&
                                 can_stop_any_machine(observed_map) &&
                                 check_machine_loss(state).has_value();
  const bool are_servers_healthy = add_servers(state, observed_map, status);
  add_capacity_problems(state, status.problems);
  state.damage.add_problems(status.problems);
  status.space = collect_space_status(state, status.problems);
  add_clients(state, status);
  add_flows(state, status);
  status.orphan_count = state.orphans.collect_orphans().size();
  add_counted_problems(state.pool.get_map(), status);
  add_awaited_servers(state.pool.get_map(), status);
  status.nodes = collect_nodes(state);
  add_node_problems(state, status.nodes, status.problems);
  if (std::string problem = state.certificates.find_problem(status.nodes); !problem.empty()) {
    status.problems.push_back(std::move(problem));
  }
  if (status.colocated_group_count > 0 && !state.config.is_test_cluster) {
    status.problems.push_back(
        fmt::format("groups with both copies on one machine or in one failure domain: {}",
                    status.colocated_group_count));
  }
  if (state.pool.is_measured() &&
      !check_reservations_fit(status.reserved_iops, status.capacity_iops)) {
    status.problems.push_back(fmt::format("overcommitted: {} IOPS are reserved of {:.0f}",
                                          status.reserved_iops, status.capacity_iops));
  }
  status.is_ready = are_servers_healthy && status.groups.degraded_count == 0 &&
                    count_separating_groups(observed_map) == 0 &&
                    std::ranges::all_of(status.nodes, [](const NodeStatus& node) {
                      return node.role == "server" || (node.is_connected && node.is_confirmed);
                    });
  return status;
}

}  // namespace flowdisk
