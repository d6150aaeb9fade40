#include "synthetic_hosts/synthetic_host.h"

#include <algorithm>
#include <set>

#include "qos/control_periods.h"

namespace flowdisk {

SyntheticHost::SyntheticHost(EventLoop& loop, Network& network, std::vector<NodeAddress> managers,
                             uint32_t server_count)
    : loop_(loop),
      server_count_(server_count),
      incarnation_(loop.generate_random()),
      report_time_(loop.now()),
      link_(create_manager_link(
          loop, network, std::move(managers),
          {.on_connected = [this] { filter_ = {}; },
           .on_message = std::bind_front(&SyntheticHost::handle_message, this)})) {
  // Real hosts do not report in phase, so the manager wakes up for each report.
  report_timer_.start_after(loop.generate_jitter(kReportInterval));
}

const pb::Attachment* SyntheticHost::find_attachment(std::string_view disk_name) const {
  const auto entry = std::ranges::find_if(
      flows_, [&](const auto& flow) { return flow.second.attachment.name() == disk_name; });
  return entry != flows_.end() ? &entry->second.attachment : nullptr;
}

void SyntheticHost::set_updates_held(bool are_held) {
  are_updates_held_ = are_held;
  for (const pb::AttachmentUpdate& update : std::exchange(held_updates_, {})) {
    apply_update(update);
  }
}

void SyntheticHost::handle_message(const pb::ControlMessage& message) {
  if (message.has_attachment_update()) {
    apply_update(message.attachment_update());
  } else if (message.has_grant_update()) {
    grant_ = message.grant_update();
  } else if (message.has_client_report_request()) {
    pb::ControlMessage reply;
    reply.mutable_client_report()->set_request_id(message.client_report_request().id());
    link_->send(reply);
  } else {
    std::ranges::copy(message.event_acknowledgement().ids(), std::back_inserter(acknowledged_ids_));
  }
}

void SyntheticHost::apply_update(const pb::AttachmentUpdate& update) {
  if (are_updates_held_) {
    held_updates_.push_back(update);
    return;
  }
  pb::ControlMessage reply;
  const auto add_status = [&](const Flow& flow, pb::AttachmentStatus::State state) {
    pb::AttachmentStatus& status = *reply.mutable_attachment_status_report()->add_statuses();
    status.set_disk(flow.attachment.disk());
    status.set_attach_epoch(flow.attachment.attach_epoch());
    status.set_revision(flow.attachment.revision());
    status.set_state(state);
    status.set_export_generation(flow.attachment.export_generation());
    status.set_nbd_uri("nbd+unix:///" + flow.attachment.name() + "?socket=synthetic");
    status.set_released_attach_epoch(flow.released_attach_epoch);
  };
  const auto release_session = [](Flow& flow) {
    if (!flow.attachment.is_standby()) {
      flow.released_attach_epoch = flow.attachment.attach_epoch();
    }
  };
  std::set<DiskId> removed_ids(update.removed_disks().begin(), update.removed_disks().end());
  if (update.is_complete()) {
    for (const auto& [id, flow] : flows_) {
      removed_ids.insert(id);
    }
  }
  for (const pb::Attachment& attachment : update.attachments()) {
    removed_ids.erase(attachment.disk());
    Flow& flow = flows_[attachment.disk()];
    if (attachment.is_standby()) {
      release_session(flow);
    }
    flow.attachment = attachment;
    add_status(flow, attachment.is_standby() ? pb::AttachmentStatus::STANDBY
                                             : pb::AttachmentStatus::SERVING);
  }
  for (const DiskId id : removed_ids) {
    if (auto entry = flows_.extract(id)) {
      release_session(entry.mapped());
      add_status(entry.mapped(), pb::AttachmentStatus::RELEASED);
    }
  }
  link_->send(reply);
}

void SyntheticHost::advance_flow(Flow& flow, double seconds, pb::DemandReport& report) {
  const SyntheticDemand demand = compute_demand(flow.attachment);
  if (demand.iops == 0 || flow.attachment.is_standby()) {
    return;
  }
  pb::FlowReport& entry = *report.add_flows();
  double iops = demand.iops;
  const auto throttle_to = [&](double max_iops, pb::FlowReport::Throttle throttle) {
    if (max_iops > 0 && iops > max_iops) {
      iops = max_iops;
      entry.set_throttle(throttle);
    }
  };
  const pb::FlowPolicy& policy = flow.attachment.policy();
  const double unit_cost = 1 + demand.write_share;
  throttle_to(static_cast<double>(policy.reservation()) +
                  grant_.surplus_per_weight() * policy.weight() / unit_cost,
              pb::FlowReport::THROTTLE_FAIR_SHARE);
  throttle_to(policy.limit(), pb::FlowReport::THROTTLE_LIMIT);
  flow.read_units += iops * seconds * (1 - demand.write_share);
  flow.write_units += iops * seconds * demand.write_share;
  device_units_ += iops * seconds * unit_cost;

  entry.set_disk(flow.attachment.disk());
  entry.set_read_units(static_cast<uint64_t>(flow.read_units));
  entry.set_write_units(static_cast<uint64_t>(flow.write_units));
  entry.set_completed_bytes((entry.read_units() + entry.write_units()) * kUnitBytes);
  entry.set_completed_device_units(entry.read_units() + 2 * entry.write_units());
  entry.set_unmet_cause(demand.unmet_cause);
  entry.set_unmet_rate(demand.unmet_cause != pb::CAUSE_NONE ? demand.iops : 0);
}

void SyntheticHost::attach_latencies(pb::DemandReport& report) {
  const Time now = loop_.now();
  if (report.flows().empty() || now - latency_report_time_ < kLatencyReportInterval) {
    return;
  }
  // Each part is spread over five octaves, as those of a disk in a storm are.
  static const pb::LatencyEntry kEntry = [] {
    LatencyHistograms histograms;
    for (Duration part = 50us; part < 1600us; part += part / 16) {
      for (const Operation operation : kLatencyOperations) {
        histograms.record_request(operation, 4 * part, part, 2 * part);
      }
    }
    pb::LatencyEntry entry;
    histograms.encode_increase({}, entry);
    return entry;
  }();
  pb::LatencyReport& latencies = *report.mutable_latencies();
  latencies.set_duration_us((now - std::exchange(latency_report_time_, now)) / 1us);
  for (const pb::FlowReport& flow : report.flows()) {
    (*latencies.add_disks() = kEntry).set_id(flow.disk());
  }
  for (uint32_t server = 0; server < server_count_; ++server) {
    (*latencies.add_servers() = kEntry).set_id(server);
  }
}

void SyntheticHost::send_report() {
  report_timer_.start_after(kReportInterval);
  const Time now = loop_.now();
  const double seconds = to_seconds(now - std::exchange(report_time_, now));
  pb::ControlMessage message;
  pb::DemandReport& report = *message.mutable_demand_report();
  report.set_incarnation(incarnation_);
  report.set_time_us(now.time_since_epoch() / 1us);
  for (auto& [id, flow] : flows_) {
    advance_flow(flow, seconds, report);
  }
  for (uint32_t server = 0; server < server_count_; ++server) {
    report.add_server_completed_units(static_cast<uint64_t>(device_units_ / server_count_));
    if (!forwarder_name.empty()) {
      report.add_redirected_servers(server);
    }
  }
  if (!forwarder_name.empty()) {
    report.add_forwarder_names(forwarder_name);
  }
  if (filter_.admit_report(report)) {
    attach_latencies(report);
    link_->send(message);
  }
}

}  // namespace flowdisk
