#include "manager/status/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "manager/rates/admission.h"
#include "manager/status/latency_metrics.h"
#include "manager/status/pool_status.h"

namespace flowdisk {
namespace {

/// Bounds the time for which a scrape occupies the event loop. Unmet flows are always exported.
constexpr size_t kMaxExportedFlowCount = 20'000;

using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricSet {
 public:
  /// A name that ends with "_total" is a counter's; any other is a gauge's.
  void add_sample(std::string_view name, std::string_view help, double value, Labels labels = {}) {
    const auto [entry, is_new] = family_indexes_.emplace(name, families_.size());
    if (is_new) {
      families_.push_back({.name = fmt::format("flowdisk_{}", name),
                           .help = std::string(help),
                           .type = name.ends_with("_total") ? prometheus::MetricType::Counter
                                                            : prometheus::MetricType::Gauge});
    }
    prometheus::ClientMetric& metric = families_[entry->second].metric.emplace_back();
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value = value;
  }

  void add_families(std::vector<prometheus::MetricFamily> families) {
    std::ranges::move(families, std::back_inserter(families_));
  }

  std::string serialize() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string_view, size_t> family_indexes_;
};

void add_node_metrics(MetricSet& metrics, const LeaderState& state,
                      const std::vector<NodeStatus>& nodes) {
  metrics.add_sample("upgrade_finalized", "0 while the nodes can return to the previous release.",
                     state.upgrade.is_finalized());
  for (const NodeStatus& node : nodes) {
    if (!node.version.empty()) {
      metrics.add_sample(
          "node_info", "Present while the node reports its version.", 1,
          {{"node", node.name}, {"role", std::string(node.role)}, {"version", node.version}});
    }
  }
  for (const auto& [owner, expiry] : state.certificates.list_expiries(nodes)) {
    metrics.add_sample("certificate_expiry_timestamp_seconds",
                       "When the first certificate of a node or client expires.", expiry,
                       {{"name", owner.name}, {"role", owner.role}});
  }
}

void add_pool_metrics(MetricSet& metrics, const LeaderState& state) {
  const PoolStatus status = collect_pool_status(state);
  add_node_metrics(metrics, state, status.nodes);
  metrics.add_sample("health_problems", "Number of problems in the status; 0 at health ok.",
                     status.problems.size());
  metrics.add_sample("orphans", "Disks whose data the servers hold and the metadata lacks.",
                     status.orphan_count);
  metrics.add_sample("leader_epoch", "Grows with each change of leader.", state.epoch);
  metrics.add_sample("map_epoch", "Version of the cluster map.", state.pool.get_map().epoch());
  metrics.add_sample("capacity_device_iops",
                     "Measured device units per second of the live servers.", status.load.capacity);
  metrics.add_sample("capacity_iops", "Policy units per second that admission counts on.",
                     status.capacity_iops);
  metrics.add_sample("reserved_iops", "Sum of all reservations.", status.reserved_iops);
  metrics.add_sample("reservation_scale",
                     "Fraction of the unmet reservations that the servers deliver.",
                     status.reservation_scale);
  metrics.add_sample(
      "survives_server_loss",
      "1 if every group has two copies, and the reservations fit without the fastest server.",
      status.survives_machine_loss);
  metrics.add_sample("has_rebuild_space", "1 if the data would fit after the loss of a machine.",
                     status.space.has_rebuild_space);
  metrics.add_sample("disks", "Number of disks.", state.catalog.get_disk_count());
  metrics.add_sample("snapshots", "Number of snapshots.",
                     state.catalog.get_snapshots().get_snapshot_count());
  metrics.add_sample("degraded_groups", "Groups with fewer than two complete copies.",
                     status.groups.degraded_count);
  metrics.add_sample("unavailable_groups", "Groups whose I/O waits.",
                     status.groups.unavailable_count);
  metrics.add_sample("moving_groups", "Groups in a planned move.", status.groups.moving_count);
  metrics.add_sample("colocated_groups",
                     "Groups with both copies on one machine or in one failure domain.",
                     status.colocated_group_count);
  metrics.add_sample("unmet_events_total", "Unmet reservation events that this leader has stored.",
                     state.events.get_unmet_count());
  metrics.add_sample("last_unmet_event_timestamp_seconds",
                     "Unix time at which the latest unmet reservation event was stored, or 0.",
                     static_cast<double>(state.events.get_last_unmet_time_ms()) / 1000);
  metrics.add_sample("longest_wait_seconds", "Age of the oldest request that waits for the pool.",
                     status.longest_wait_seconds);
  metrics.add_sample("stalled_flows", "Flows with a request that has waited over 10 s.",
                     status.stalled_flow_count);
  metrics.add_sample("failing_flows", "Flows whose valid requests get errors.",
                     status.failing_flow_count);
  for (size_t index = 0; index < kFlowStateNames.size(); ++index) {
    metrics.add_sample("flows", "Number of flows by status.", status.flow_counts[index],
                       {{"status", std::string(kFlowStateNames[index])}});
  }
  const RebuildProgress rebuild = state.pool.get_rebuild().value_or(RebuildProgress());
  metrics.add_sample("rebuild_remaining_bytes", "Bytes left to copy for rebuilds and drains.",
                     rebuild.remaining_bytes);
  if (const std::optional<double> seconds = rebuild.seconds_left) {
    metrics.add_sample("rebuild_remaining_seconds", "Estimated time left to copy.", *seconds);
  }
}

void add_server_metrics(MetricSet& metrics, const LeaderState& state) {
  const std::vector<ServerCapacity> capacities = state.capacity.list_capacities();
  const pb::ClusterMap map = compute_observed_map(state);
  for (const auto& [name, server] : index_servers(map)) {
    const Labels labels = {{"server", name}};
    metrics.add_sample("server_up", "1 if the server is up.", map.servers(server).is_up(), labels);
    const auto& report = state.pool.get_server(server).report;
    if (!report) {
      continue;
    }
    metrics.add_sample("server_capacity_device_iops", "Measured device units per second.",
                       capacities[server].current, labels);
    metrics.add_sample("server_planned_device_iops",
                       "Device units per second that admission counts on.",
                       capacities[server].planned, labels);
    metrics.add_sample("server_client_units_total", "Device units of client requests.",
                       report->client_units(), labels);
    metrics.add_sample("server_background_units_total",
                       "Device units of rebuild, scrub and compaction.", report->background_units(),
                       labels);
    metrics.add_sample("server_used_bytes", "Stored bytes.", report->used_bytes(), labels);
    metrics.add_sample("server_reserved_bytes", "Room kept for disks with reserved space.",
                       report->reserved_bytes(), labels);
    metrics.add_sample("server_index_bytes", "Memory of the server's index.", report->index_bytes(),
                       labels);
    metrics.add_sample("server_index_capacity_bytes",
                       "The index memory at which the server is full.",
                       report->index_capacity_bytes(), labels);
    metrics.add_sample("server_free_bytes", "New data that the server still accepts.",
                       get_free_bytes(*report), labels);
    metrics.add_sample("server_capacity_bytes", "Usable bytes.", report->capacity_bytes(), labels);
    metrics.add_sample("server_scrubbed_bytes_total", "Bytes that scrub has verified.",
                       report->scrubbed_bytes(), labels);
    metrics.add_sample("server_corrupt_extents_total", "Extents that failed their checksum.",
                       report->corrupt_extent_count(), labels);
    metrics.add_sample("server_repaired_extents_total", "Extents repaired from the other copy.",
                       report->repaired_extent_count(), labels);
  }
}

void add_client_metrics(MetricSet& metrics, const LeaderState& state) {
  for (const auto& [name, host] : collect_hosts(state)) {
    const Labels labels = {{"host", name}};
    metrics.add_sample("host_connected", "1 if the host is connected to the leader.",
                       host.is_connected, labels);
    metrics.add_sample("host_redirected", "1 if another node forwards the host's I/O.",
                       !host.forwarder_names.empty(), labels);
    metrics.add_sample("host_has_routes", "0 while the host has no route to some live server.",
                       host.has_routes, labels);
    metrics.add_sample("host_state_file_usable", "0 while the host cannot use its state file.",
                       !state.feed.get_state_problems().contains(name), labels);
    metrics.add_sample("host_capacity_device_iops",
                       "Device units per second when the host was last saturated; 0 while unknown.",
                       host.capacity_units, labels);
    metrics.add_sample("host_iops", "Policy units per second of the host's flows.", host.iops,
                       labels);
  }
  for (const auto& [name, coordinator] : collect_coordinators(state)) {
    const Labels labels = {{"coordinator", name}};
    metrics.add_sample("coordinator_connected", "1 if the coordinator is connected to the leader.",
                       coordinator.is_connected, labels);
    if (coordinator.is_connected) {
      metrics.add_sample("coordinator_forwarded_units_total", "Forwarded device units.",
                         coordinator.activity.report.forwarded_units(), labels);
      metrics.add_sample("coordinator_capacity_device_iops",
                         "Measured device units per second; 0 while unknown.",
                         coordinator.activity.report.capacity_units(), labels);
    }
  }
}

void add_flow_metrics(MetricSet& metrics, const LeaderState& state) {
  std::map<std::string_view, const pb::DiskRecord*> disks;
  for (const auto& [id, flow] : state.flows.get_flows()) {
    if (flow.reservation > 0 || flow.limit > 0) {
      disks[flow.disk->name()] = flow.disk;
    }
  }
  size_t exported_count = 0;
  for (const auto& [name, disk] : disks) {
    const FlowActivity* flow = state.flows.find_flow(disk->id());
    const FlowStatus status = get_flow_status(state, disk->id(), *flow);
    if (status.state == FlowState::kUnmet) {
      metrics.add_sample("flow_unmet", "Present while the flow misses its reservation.", 1,
                         {{"disk", disk->name()},
                          {"host", disk->host()},
                          {"cause", std::string(status.reason)},
                          {"node", std::string(status.cause_node)}});
    }
    if (++exported_count > kMaxExportedFlowCount) {
      continue;
    }
    const Labels labels = {{"disk", disk->name()}};
    metrics.add_sample("flow_units_total", "Policy units of completed requests.", flow->total_units,
                       labels);
    if (flow->reservation > 0) {
      metrics.add_sample("flow_reservation_iops", "The flow's reservation.", flow->reservation,
                         labels);
    }
    if (flow->limit > 0) {
      metrics.add_sample("flow_limit_iops", "The flow's limit.", flow->limit, labels);
    }
  }
}

void add_failure_metrics(MetricSet& metrics, const LeaderState& state) {
  size_t exported_count = 0;
  for (const auto& [id, flow] : state.flows.get_flows()) {
    const DiskFailures* failures = state.failures.find_failures(*flow.disk);
    if (failures == nullptr || ++exported_count > kMaxExportedFlowCount) {
      continue;
    }
    Labels labels = {{"disk", flow.disk->name()}, {"host", failures->host}};
    metrics.add_sample("flow_failed_requests_total", "Requests whose client got an error.",
                       failures->request_count, labels);
    if (failures->is_current(state.loop.now())) {
      labels.push_back({"cause", std::string(get_failure_name(failures->cause))});
      metrics.add_sample("flow_failing", "Present while the flow's requests fail.", 1, labels);
    }
  }
}

void add_wait_metrics(MetricSet& metrics, const LeaderState& state) {
  size_t exported_count = 0;
  for (const auto& [id, flow] : state.flows.get_flows()) {
    const double wait_seconds = get_flow_status(state, id, flow).wait_seconds;
    if (wait_seconds >= 1 && ++exported_count <= kMaxExportedFlowCount) {
      metrics.add_sample("flow_wait_seconds", "Age of the flow's oldest waiting request, from 1 s.",
                         wait_seconds, {{"disk", flow.disk->name()}, {"host", flow.disk->host()}});
    }
  }
}

}  // namespace

std::string render_metrics(const LeaderState* state) {
  MetricSet metrics;
  metrics.add_sample("manager_leader", "1 if this manager leads.", state != nullptr);
  if (state != nullptr) {
    add_pool_metrics(metrics, *state);
    add_server_metrics(metrics, *state);
    add_client_metrics(metrics, *state);
    add_flow_metrics(metrics, *state);
    add_failure_metrics(metrics, *state);
    add_wait_metrics(metrics, *state);
    metrics.add_families(collect_latency_metrics(*state));
  }
  return metrics.serialize();
}

}  // namespace flowdisk
