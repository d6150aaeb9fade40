#include "manager/rates/flow_table.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "manager/rates/rate_meter.h"
#include "qos/control_periods.h"

namespace flowdisk {
namespace {

constexpr Duration kReportTimeout = 1500ms;
constexpr Duration kRateTimeConstant = 700ms;
constexpr size_t kMaxDelayedReportCount = 100'000;
constexpr size_t kMaxForwarderCount = 64;
constexpr size_t kMaxNodeNameBytes = 64;
/// A write of one unit that crosses a stripe boundary.
constexpr double kMaxUnitCost = 4;

/// The period that one report covers.
struct ReportPeriod {
  double seconds;
  double sample_weight;
};

/// Updates `flow` and returns its demand.
FlowDemand apply_flow_report(FlowActivity& flow, const pb::FlowReport& report,
                             const ReportPeriod& period) {
  const HostActivity& host = *flow.host;
  // The counters of a connection's first report may hold any amount of earlier traffic. Those of a
  // flow that appears later hold earlier traffic too, unless it was reported before.
  const bool has_baseline = flow.report_index >= host.first_report_index;
  const auto take_increase = [&](uint64_t& counter, uint64_t value) {
    const uint64_t increase = get_increase(std::exchange(counter, value), value);
    return has_baseline ? increase : 0;
  };
  const uint64_t units =
      take_increase(flow.unit_counter, report.read_units() + report.write_units());
  const uint64_t write_units = take_increase(flow.write_unit_counter, report.write_units());
  const uint64_t device_units =
      take_increase(flow.device_unit_counter, report.completed_device_units());
  const uint64_t bytes = take_increase(flow.byte_counter, report.completed_bytes());
  const uint64_t wait_us =
      take_increase(flow.wait_counter_us, report.grant_wait_us() + report.credit_wait_us());

  const bool continues = flow.report_index + 1 == host.report_index && flow.iops > 0;
  const double weight = continues ? period.sample_weight : 1;
  const double device_rate = device_units / period.seconds;
  flow.iops += weight * (units / period.seconds - flow.iops);
  flow.write_iops += weight * (write_units / period.seconds - flow.write_iops);
  flow.device_iops += weight * (device_rate - flow.device_iops);
  flow.bytes_per_second += weight * (bytes / period.seconds - flow.bytes_per_second);
  if (flow.iops > 0) {
    flow.mix = {std::clamp(flow.device_iops / flow.iops, 1.0, kMaxUnitCost),
                std::min(flow.write_iops / flow.iops, 1.0)};
  }
  flow.total_units += units;
  flow.report_index = host.report_index;
  flow.throttle = report.throttle();
  flow.pending_units =
      report.has_pending_units() ? std::optional(report.pending_units()) : std::nullopt;
  flow.pending_bytes = report.pending_bytes();
  flow.is_idle = units == 0 && flow.pending_units == 0;
  flow.unmet_cause = report.unmet_cause();
  flow.unmet_node = sanitize_node_name(report.unmet_node());
  flow.unmet_rate = static_cast<float>(report.unmet_rate());
  flow.wait_ms = report.wait_ms();
  if (report.reservation_share() > 0) {
    flow.reservation = std::min<double>(report.reservation_share(), flow.policy_reservation);
  }

  const bool is_throttled = report.throttle() == pb::FlowReport::THROTTLE_FAIR_SHARE ||
                            wait_us > period.seconds * 1e6 / 2;
  const double unit_cost = flow.mix.value_or(FlowMix()).unit_cost;
  const double limit = flow.limit > 0 ? flow.limit * unit_cost : kUnboundedDemand;
  // The period may cover only the start of a flow that was idle.
  const double demand = is_throttled && continues
                            ? estimate_congested_demand(std::max(device_rate, flow.device_iops))
                            : estimate_demand(device_rate, is_throttled);
  return {.reservation = flow.reservation * unit_cost,
          .demand = std::min(demand, limit),
          .weight = flow.weight};
}

void apply_routes(HostActivity& host, const pb::DemandReport& report) {
  host.redirected_server_count = report.redirected_servers_size();
  host.lacks_route = report.lacks_route();
  host.forwarder_names.clear();
  for (const std::string& name : report.forwarder_names()) {
    if (host.forwarder_names.size() < kMaxForwarderCount && name.size() <= kMaxNodeNameBytes) {
      host.forwarder_names.push_back(name);
    }
  }
}

}  // namespace

std::string sanitize_node_name(const std::string& name) {
  return name.size() <= kMaxNodeNameBytes && std::ranges::all_of(name, absl::ascii_isgraph)
             ? name
             : std::string();
}

FlowTable::FlowTable(EventLoop& loop, Catalog& catalog, Duration report_delay)
    : loop_(loop), catalog_(catalog), report_delay_(report_delay) {
  catalog.add_observer([this](auto* before, auto* after) { handle_disk_changed(before, after); });
}

void FlowTable::handle_disk_changed(const pb::DiskRecord* before, const pb::DiskRecord* after) {
  if (after == nullptr || after->host().empty()) {
    flows_.erase((after != nullptr ? after : before)->id());
    return;
  }
  FlowActivity& flow = flows_[after->id()];
  if (const HostActivity* host = &hosts_[after->host()]; flow.host != host) {
    flow = {.host = host, .total_units = flow.total_units};
  }
  flow.disk = after;
  const pb::FlowPolicy rates = catalog_.get_enforced_rates(*after);
  flow.reservation = static_cast<double>(rates.reservation());
  flow.policy_reservation =
      static_cast<double>(catalog_.get_configured_rates(*after).reservation());
  flow.limit = static_cast<double>(rates.limit());
  flow.weight = rates.weight();
}

void FlowTable::reset_host(const std::string& host) {
  HostActivity& activity = hosts_[host];
  activity.first_report_index = ++activity.report_index + 1;
  activity.demands.clear();
}

void FlowTable::handle_report(const std::string& host, const pb::DemandReport& report) {
  if (report_delay_ == Duration::zero()) {
    apply_report(hosts_[host], report);
  } else if (delayed_reports_.size() < kMaxDelayedReportCount) {
    delayed_reports_.push_back({loop_.now() + report_delay_, host, report});
    delay_timer_.start_no_later_than(delayed_reports_.front().due_time);
  }
}

void FlowTable::apply_delayed_reports() {
  for (; !delayed_reports_.empty(); delayed_reports_.pop_front()) {
    const DelayedReport& delayed = delayed_reports_.front();
    if (delayed.due_time > loop_.now()) {
      delay_timer_.start_at(delayed.due_time);
      return;
    }
    apply_report(hosts_[delayed.host], delayed.report);
  }
}

void FlowTable::apply_report(HostActivity& host, const pb::DemandReport& report) {
  ++host.report_index;
  if (report.incarnation() != std::exchange(host.incarnation, report.incarnation())) {
    host.first_report_index = host.report_index;
  }
  const uint64_t elapsed_us = report.time_us() - std::exchange(host.host_time_us, report.time_us());
  // An idle host sends nothing, so its next report covers at most one interval of traffic.
  const Duration max_interval = host.demands.empty() ? kReportInterval : Duration(1h);
  const Duration interval = from_seconds(
      std::clamp(static_cast<double>(elapsed_us) / 1e6, 0.001, to_seconds(max_interval)));
  const ReportPeriod period{to_seconds(interval), get_sample_weight(interval, kRateTimeConstant)};

  host.report_time = loop_.now();
  host.demands.clear();
  host.iops = 0;
  double device_iops = 0;
  // Every flow is a cache miss. In loops of their own, the misses overlap.
  for (const pb::FlowReport& flow_report : report.flows()) {
    flows_.prefetch(flow_report.disk());
  }
  for (const pb::FlowReport& flow_report : report.flows()) {
    if (const FlowActivity* flow = find_flow(flow_report.disk())) {
      __builtin_prefetch(&flow->wait_counter_us);
      __builtin_prefetch(&flow->total_units);
    }
  }
  for (const pb::FlowReport& flow_report : report.flows()) {
    FlowActivity* flow = find_value(flows_, flow_report.disk());
    if (flow == nullptr || flow->host != &host || flow->is_active()) {
      continue;
    }
    host.demands.push_back(apply_flow_report(*flow, flow_report, period));
    host.iops += flow->iops;
    device_iops += flow->device_iops;
  }
  if (report.is_saturated()) {
    host.capacity_units = device_iops;
  }
  apply_routes(host, report);
}

bool FlowTable::is_current(const HostActivity& host) const {
  return host.has_reported() &&
         (host.demands.empty() || loop_.now() < host.report_time + kReportTimeout);
}

std::optional<MeasuredMix> FlowTable::measure_reserved_mix() const {
  std::vector<std::pair<DiskId, const FlowActivity*>> reserved_flows;
  for (const auto& [disk, flow] : flows_) {
    if (flow.reservation > 0 && flow.mix) {
      reserved_flows.emplace_back(disk, &flow);
    }
  }
  // The rounding of the sums depends on their order, and decides whether a new record is stored.
  std::ranges::sort(reserved_flows);
  FlowMix sum{0, 0};
  double reservation = 0;
  bool is_any_active = false;
  for (const auto& [disk, flow] : reserved_flows) {
    is_any_active |= flow->is_active() && is_current(*flow->host);
    reservation += flow->reservation;
    sum.unit_cost += flow->reservation * flow->mix->unit_cost;
    sum.write_share += flow->reservation * flow->mix->write_share;
  }
  if (!is_any_active) {
    return std::nullopt;
  }
  return MeasuredMix{{sum.unit_cost / reservation, sum.write_share / reservation}, reservation};
}

}  // namespace flowdisk
