#include "host/demand_reporter.h"

#include <algorithm>

#include "qos/control_periods.h"
#include "runtime/tick_time.h"

namespace flowdisk::host {
namespace {

/// Long enough for the report to show the new rate and whether the flow is throttled.
constexpr Duration kUrgentReportDelay = 100ms;
constexpr Duration kIdleCheckPeriod = 500ms;
/// Longer than the eviction of a dead server, to which no host has a route.
constexpr Duration kMinRouteLossTime = 3s;

}  // namespace

DemandReporter::DemandReporter(HostContext& context, const DiskTable& disks, EventOutbox& events)
    : context_(context),
      disks_(disks),
      events_(events),
      causes_(context.pool, context.meters.loop_lag),
      incarnation_(context.loop.generate_random()),
      report_timer_(context.loop, [this] { send_report(); }),
      idle_timer_(context.loop, [this] { check_idle_host(); }) {
  context.meters.request_report = [this](bool is_urgent) { request_report(is_urgent); };
}

void DemandReporter::handle_manager_connected() {
  filter_ = {};
  request_report(/*is_urgent=*/true);
}

void DemandReporter::request_report(bool is_urgent) {
  const Duration delay = is_urgent ? kUrgentReportDelay : kReportInterval;
  report_time_ = std::min(report_time_, context_.loop.now() + delay);
  report_timer_.start_no_later_than(report_time_);
}

void DemandReporter::check_idle_host() {
  if (describe_servers().SerializeAsString() != reported_server_states_) {
    request_report(/*is_urgent=*/true);
  } else {
    idle_timer_.start_at(
        compute_next_tick(context_.loop.now(), kIdleCheckPeriod, context_.host_name));
  }
}

void DemandReporter::send_report() {
  const Time now = context_.loop.now();
  const Duration stall_duration = now - std::exchange(report_time_, Time::max());
  causes_.sample_pool(now);
  pb::ControlMessage message;
  pb::DemandReport& report = *message.mutable_demand_report();
  report = describe_servers();
  reported_server_states_ = report.SerializeAsString();
  report.set_is_saturated(causes_.is_host_saturated());
  report.set_incarnation(incarnation_);
  report.set_time_us(now.time_since_epoch() / 1us);
  std::vector<MissedWindow> missed_windows;
  for (const auto& [id, disk] : disks_.get_disks()) {
    std::optional<FlowMeter::Sample> sample = disk->take_sample();
    if (!sample) {
      continue;
    }
    sample->report.set_disk(id);
    if (sample->unmet_rate) {
      const Diagnosis diagnosis = causes_.find_cause(*sample, now);
      sample->report.set_unmet_cause(diagnosis.cause);
      sample->report.set_unmet_node(diagnosis.node_name);
      sample->report.set_unmet_rate(*sample->unmet_rate);
      const pb::Attachment& attachment = disk->get_attachment();
      const uint64_t reservation =
          std::max(attachment.policy().reservation(), sample->report.reservation_share());
      missed_windows.push_back({&attachment, reservation, *sample->unmet_rate, diagnosis,
                                std::max(stall_duration, sample->outage_duration),
                                disk->has_vhost_user_client()});
    }
    *report.add_flows() = std::move(sample->report);
  }
  const bool has_flows = !report.flows().empty();
  if (filter_.admit_report(report)) {
    context_.meters.latencies.attach_latencies(context_.pool, now, report);
    context_.manager.send(message);
  }
  events_.record_windows(missed_windows);
  if (has_flows) {
    request_report(/*is_urgent=*/false);
  } else {
    idle_timer_.start_after(kIdleCheckPeriod);
  }
}

pb::DemandReport DemandReporter::describe_servers() {
  pb::DemandReport report;
  const pb::ClusterMap* map = context_.pool.get_map();
  const ServerId server_count = map != nullptr ? map->servers_size() : 0;
  bool lacks_route = map == nullptr;
  for (ServerId server = 0; server < server_count; ++server) {
    const ServerState& state = context_.pool.get_server_state(server);
    report.add_server_completed_units(state.completed_units);
    lacks_route |= state.route == RouteKind::kNone && map->servers(server).is_up();
    if (state.route != RouteKind::kRedirected || !map->servers(server).is_up()) {
      continue;
    }
    report.add_redirected_servers(server);
    if (std::ranges::count(report.forwarder_names(), state.forwarder_name) == 0) {
      report.add_forwarder_names(state.forwarder_name);
    }
  }
  const Time now = context_.loop.now();
  route_loss_time_ = lacks_route ? std::min(route_loss_time_, now) : Time::max();
  report.set_lacks_route(route_loss_time_ <= now - kMinRouteLossTime);
  return report;
}

}  // namespace flowdisk::host
