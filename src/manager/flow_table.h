// What the hosts report about their flows, as rates.
#pragma once

#include <deque>
#include <vector>

#include "manager/catalog.h"
#include "manager/leadership.h"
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
  /// Over the active flows with a reservation: its sum, and the same in device units.
  double reserved_iops = 0;
  double reserved_device_iops = 0;

  uint32_t redirected_server_count = 0;
  std::vector<std::string> forwarder_names;

  bool has_reported() const { return report_index >= first_report_index; }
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
  uint64_t device_unit_counter = 0;
  uint64_t byte_counter = 0;
  uint64_t wait_counter_us = 0;
  pb::FlowReport::Throttle throttle = pb::FlowReport::THROTTLE_NONE;
  pb::UnmetCause unmet_cause = pb::CAUSE_NONE;
  float unmet_rate = 0;
  uint32_t wait_ms = 0;

  /// Smoothed over about a second. Valid while the flow is active.
  double iops = 0;
  double device_iops = 0;
  double bytes_per_second = 0;
  /// Device units per policy unit: 1 for reads and 2 for writes.
  double unit_cost = 1;
  /// The sum of all increases that this leader has seen.
  uint64_t total_units = 0;

  bool is_active() const { return report_index == host->report_index; }
};

class FlowTable {
 public:
  /// Reports take effect after `report_delay`.
  FlowTable(EventLoop& loop, Leadership& leadership, Catalog& catalog, Duration report_delay);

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
  /// Returns the device units per policy unit of the reserved flows: of the active ones, or of
  /// those that were active last, or 1.
  double get_reserved_unit_cost() const {
    return std::max(1.0, leadership_.get_leader().reserved_unit_cost());
  }
  /// Returns the part of those flows' device units that are writes, or half before any was active.
  double get_reserved_write_fraction() const {
    return leadership_.get_leader().reserved_unit_cost() > 0
               ? std::min(1.0, 2 - 2 / get_reserved_unit_cost())
               : 0.5;
  }

 private:
  struct DelayedReport {
    Time due_time;
    std::string host;
    pb::DemandReport report;
  };

  void handle_disk_changed(const pb::DiskRecord* before, const pb::DiskRecord* after);
  void apply_report(HostActivity& host, const pb::DemandReport& report);
  void apply_delayed_reports();
  void update_reserved_unit_cost();

  EventLoop& loop_;
  Leadership& leadership_;
  const Catalog& catalog_;
  const Duration report_delay_;
  /// Entries are never removed: flows point to them.
  NameMap<HostActivity> hosts_;
  absl::flat_hash_map<DiskId, FlowActivity> flows_;
  std::deque<DelayedReport> delayed_reports_;
  Timer unit_cost_timer_{loop_, [this] { update_reserved_unit_cost(); }};
  Timer delay_timer_{loop_, [this] { apply_delayed_reports(); }};
};

}  // namespace flowdisk
