// The pool's status, and the listings of hosts and coordinators.
#include "manager/api/api_handlers.h"
#include "manager/rates/admission.h"
#include "manager/status/node_status.h"
#include "manager/status/pool_status.h"

namespace flowdisk {
namespace {

Json describe_managers(const LeaderState& state) {
  Json::array_t items;
  for (const auto& [name, url] : state.config.managers) {
    if (!state.config.revocations->is_removed({"manager", name})) {
      items.push_back({{"name", name}, {"url", url}});
    }
  }
  return items;
}

}  // namespace

Result<Json> show_status(const ApiCall& call) {
  const LeaderState& state = call.state;
  const PoolStatus status = collect_pool_status(state);
  Json flow_counts;
  for (size_t index = 0; index < kFlowStateNames.size(); ++index) {
    flow_counts[kFlowStateNames[index]] = status.flow_counts[index];
  }
  Json versions = Json::object();
  for (const auto& [version, names] : group_by_version(status.nodes)) {
    versions[version] = names.size();
  }
  const char* available_health = status.problems.empty() ? "ok" : "degraded";
  return Json{{"health", status.groups.unavailable_count > 0 ? "unavailable" : available_health},
              {"problems", status.problems},
              {"ready", status.is_ready},
              {"versions", std::move(versions)},
              {"upgrade_finalized", state.upgrade.is_finalized()},
              {"leader", state.config.name},
              {"dashboard_url", state.config.api_url},
              {"managers", describe_managers(state)},
              {"leader_epoch", state.epoch},
              {"map_epoch", state.pool.get_map().epoch()},
              {"capacity_device_iops", round_rate(status.load.capacity)},
              {"capacity_iops", round_rate(status.capacity_iops)},
              {"reserved_iops", status.reserved_iops},
              {"reserved_device_iops", round_rate(status.load.reserved_load)},
              {"device_iops", round_rate(status.load.client_load)},
              {"background_device_iops", round_rate(status.load.background_load)},
              {"utilization", status.load.compute_utilization()},
              {"iops", round_rate(status.iops)},
              {"latency", summarize_latency(state.latencies.get_pool_totals().get_recent_histograms(
                              state.loop.now()))},
              {"reservation_scale", status.reservation_scale},
              {"survives_server_loss", status.survives_machine_loss},
              {"used_bytes", status.space.used_bytes},
              {"reserved_bytes", status.space.reserved_bytes},
              {"capacity_bytes", status.space.capacity_bytes},
              {"free_bytes", status.space.free_bytes},
              {"has_rebuild_space", status.space.has_rebuild_space},
              {"group_count", state.pool.get_map().groups_size()},
              {"degraded_groups", status.groups.degraded_count},
              {"unavailable_groups", status.groups.unavailable_count},
              {"moving_groups", status.groups.moving_count},
              {"colocated_groups", status.colocated_group_count},
              {"rebuild", describe_rebuild(state.pool.get_rebuild())},
              {"server_count", status.server_count},
              {"servers_up", status.up_server_count},
              {"host_count", status.host_count},
              {"hosts_connected", status.connected_host_count},
              {"hosts_redirected", status.redirected_host_count},
              {"coordinator_count", status.coordinator_count},
              {"coordinators_connected", status.connected_coordinator_count},
              {"disk_count", state.catalog.get_disk_count()},
              {"orphan_count", status.orphan_count},
              {"longest_wait_seconds", status.longest_wait_seconds},
              {"stalled_flows", status.stalled_flow_count},
              {"flows", std::move(flow_counts)}};
}

Result<Json> show_pool_history(const ApiCall& call) {
  const auto list_samples = [&](double PoolSample::* field) {
    Json::array_t values;
    for (const PoolSample& sample : call.state.history.get_pool_samples()) {
      values.emplace_back(round_rate(sample.*field));
    }
    return values;
  };
  return Json{{"interval_seconds", to_seconds(kHistoryInterval)},
              {"capacity_device_iops", list_samples(&PoolSample::capacity)},
              {"reserved_device_iops", list_samples(&PoolSample::reserved_load)},
              {"device_iops", list_samples(&PoolSample::client_load)},
              {"background_device_iops", list_samples(&PoolSample::background_load)}};
}

Result<Json> list_hosts(const ApiCall& call) {
  return list_by_name(
      call, collect_hosts(call.state), [](const std::string& name, const HostStatus& host) {
        return Json{
            {"name", name},
            {"connected", host.is_connected},
            {"has_routes", host.has_routes},
            {"disk_count", host.disk_count},
            {"path", host.forwarder_names.empty() ? "direct" : "redirected"},
            {"forwarders", Json::array_t(host.forwarder_names.begin(), host.forwarder_names.end())},
            {"iops", round_rate(host.iops)},
            {"capacity_device_iops", round_rate(host.capacity_units)}};
      });
}

Result<Json> list_coordinators(const ApiCall& call) {
  return list_by_name(call, collect_coordinators(call.state),
                      [](const std::string& name, const CoordinatorStatus& coordinator) {
                        const auto& [report, forwarded_rate] = coordinator.activity;
                        return Json{{"name", name},
                                    {"connected", coordinator.is_connected},
                                    {"forwarded_units", report.forwarded_units()},
                                    {"device_iops", round_rate(forwarded_rate.get_rate())},
                                    {"capacity_device_iops", round_rate(report.capacity_units())},
                                    {"connection_count", report.connection_count()}};
                      });
}

}  // namespace flowdisk
