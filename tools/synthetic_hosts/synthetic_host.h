// A host's side of the control protocol without a data path, for tests and benchmarks of the
// manager.
#pragma once

#include <functional>
#include <map>

#include "protocol/latency_histograms.h"
#include "protocol/manager_link.h"
#include "protocol/report_filter.h"

namespace flowdisk {

struct SyntheticDemand {
  /// Policy units per second. 0 is idle.
  double iops = 0;
  double write_share = 0;
  pb::UnmetCause unmet_cause = pb::CAUSE_NONE;
};

/// Confirms every attachment, and reports the part of each demand that its limit and grant allow.
class SyntheticHost {
 public:
  SyntheticHost(EventLoop& loop, Network& network, std::vector<NodeAddress> managers,
                uint32_t server_count);

  bool is_connected() const { return link_->is_connected(); }
  void send_message(const pb::ControlMessage& message) { link_->send(message); }
  /// Returns null if the host has no export of that name.
  const pb::Attachment* find_attachment(std::string_view disk_name) const;
  const pb::GrantUpdate& get_grant() const { return grant_; }
  const std::vector<uint64_t>& get_acknowledged_event_ids() const { return acknowledged_ids_; }
  /// While held, attachment updates are neither applied nor confirmed.
  void set_updates_held(bool are_held);

  /// Called for each flow and report.
  std::function<SyntheticDemand(const pb::Attachment&)> compute_demand = [](const pb::Attachment&) {
    return SyntheticDemand{};
  };
  /// Not empty makes the host report that this node forwards all its I/O.
  std::string forwarder_name;

 private:
  struct Flow {
    pb::Attachment attachment;
    double read_units = 0;
    double write_units = 0;
    uint32_t released_attach_epoch = 0;
  };

  void handle_message(const pb::ControlMessage& message);
  void apply_update(const pb::AttachmentUpdate& update);
  void advance_flow(Flow& flow, double seconds, pb::DemandReport& report);
  void send_report();
  /// Adds latencies of the size that a real host reports for the flows of `report`.
  void attach_latencies(pb::DemandReport& report);

  EventLoop& loop_;
  const uint32_t server_count_;
  const uint64_t incarnation_;
  std::map<DiskId, Flow> flows_;
  double device_units_ = 0;
  pb::GrantUpdate grant_;
  std::vector<uint64_t> acknowledged_ids_;
  bool are_updates_held_ = false;
  std::vector<pb::AttachmentUpdate> held_updates_;
  Time report_time_;
  Time latency_report_time_ = loop_.now() - loop_.generate_jitter(kLatencyReportInterval);
  Timer report_timer_{loop_, [this] { send_report(); }};
  ReportFilter filter_;
  std::unique_ptr<ManagerLink> link_;
};

}  // namespace flowdisk
