// What the hosts report about their flows, as rates.
#pragma once

#include <deque>
#include <vector>

#include "manager/catalog/catalog.h"
#include "qos/allocator.h"
#include "runtime/event_loop.h"

namespace flowdisk {

struct HostActivity {
  /// Counts the reports, and skips a number where they may not be consecutive.
  uint64_t report_index = 1;
  /// The reports since this one are consecutive.
  uint64_t first_report_index = 2;
  Time report_time;
  uint64_t incarnation = 0;
  uint64_t host_time_us = 0;

  /// The active flows of the latest report.
  std::vector<FlowDemand> demands;
  double iops = 0;
  /// Device units per second while the host's own network or CPU was last its bottleneck, or 0.
  double capacity_units = 0;

  uint32_t redirected_server_count = 0;
  std::vector<std::string> forwarder_names;
  /// See `pb::DemandReport`.
  bool lacks_route = false;

  bool has_reported() const { return report_index >= first_report_index; }
};

struct FlowMix {
  /// Device units per policy unit: 1 for a read and 2 for a write, and up to twice that for one
  /// that crosses a stripe boundary.
  double unit_cost = 1;
  /// Of the policy units.
  double write_share = 0;
};

/// The mean of several flows' mixes, weighted by reservation.
struct MeasuredMix : FlowMix {
  /// The sum over those flows.
  double reservation = 0;
};

/// The flow of one attached disk.
struct FlowActivity {
  const pb::DiskRecord* disk = nullptr;
  const HostActivity* host = nullptr;
  /// Under an aggregated policy: the disk's latest part of `policy_reservation`.
  double reservation = 0;
  double policy_reservation = 0;
  double limit = 0;
  double weight = 1;

  /// The latest report that had this flow, and its counters.
  uint64_t report_index = 0;
  uint64_t unit_counter = 0;
  uint64_t write_unit_counter = 0;
  uint64_t device_unit_counter = 0;
  uint64_t byte_counter = 0;
  uint64_t wait_counter_us = 0;
  pb::FlowReport::Throttle throttle = pb::FlowReport::THROTTLE_NONE;
  std::optional<uint64_t> pending_units;
  uint64_t pending_bytes = 0;
  /// It had no request in the period, and is reported only for a miss.
  bool is_idle = false;
  pb::UnmetCause unmet_cause = pb::CAUSE_NONE;
  float unmet_rate = 0;
  uint32_t wait_ms = 0;
  std::string unmet_node;

  /// Smoothed over about a second. Valid while the flow is active.
  double iops = 0;
  double write_iops = 0;
  double device_iops = 0;
  double bytes_per_second = 0;
  /// Of the latest period in which the flow completed requests.
  std::optional<FlowMix> mix;
  /// The sum of all increases that this leader has seen.
  uint64_t total_units = 0;

  bool is_active() const { return report_index == host->report_index; }
};

/// Returns `name` from a host's message, or an empty string if no node can have it.
std::string sanitize_node_name(const std::string& name);

class FlowTable {
 public:
  /// Reports take effect after `report_delay`.
  FlowTable(EventLoop& loop, Catalog& catalog, Duration report_delay);

  /// Called when a connection starts or ends: the flows are unknown until the next report.
  void reset_host(const std::string& host);
  /// Ignores the flows of disks that `host` does not own.
  void handle_report(const std::string& host, const pb::DemandReport& report);

  /// Returns null for a detached disk.
  const FlowActivity* find_flow(DiskId disk) const { return find_value(flows_, disk); }
  const absl::flat_hash_map<DiskId, FlowActivity>& get_flows() const { return flows_; }
  const NameMap<HostActivity>& get_hosts() const { return hosts_; }
  /// Returns false if a host that had active flows has stopped reporting, or has not started.
  bool is_current(const HostActivity& host) const;
  /// Returns the mean over the reserved flows, by reservation, of each one's latest mix. Returns
  /// nothing while none of them is active.
  std::optional<MeasuredMix> measure_reserved_mix() const;

 private:
  struct DelayedReport {
    Time due_time;
    std::string host;
    pb::DemandReport report;
  };

  void handle_disk_changed(const pb::DiskRecord* before, const pb::DiskRecord* after);
  void apply_report(HostActivity& host, const pb::DemandReport& report);
  void apply_delayed_reports();

  EventLoop& loop_;
  const Catalog& catalog_;
  const Duration report_delay_;
  /// Entries are never removed: flows point to them.
  NameMap<HostActivity> hosts_;
  absl::flat_hash_map<DiskId, FlowActivity> flows_;
  std::deque<DelayedReport> delayed_reports_;
  Timer delay_timer_{loop_, [this] { apply_delayed_reports(); }};
};

}  // namespace flowdisk
