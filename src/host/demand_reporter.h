// Samples the active flows once per period, for the manager's demand report and the unmet events.
// While every flow is idle, it reports only changes of the routes.
#pragma once

#include "host/cause_analyzer.h"
#include "host/disk_table.h"
#include "host/event_outbox.h"
#include "protocol/report_filter.h"

namespace flowdisk::host {

class DemandReporter {
 public:
  /// Sets `context.meters.request_report`.
  DemandReporter(HostContext& context, const DiskTable& disks, EventOutbox& events);

  void handle_manager_connected();

 private:
  void request_report(bool is_urgent);
  void check_idle_host();
  void send_report();
  /// Returns a report with only the fields about servers and forwarders.
  pb::DemandReport describe_servers();

  HostContext& context_;
  const DiskTable& disks_;
  EventOutbox& events_;
  CauseAnalyzer causes_;
  ReportFilter filter_;
  const uint64_t incarnation_;
  /// `Time::max()` while no report is scheduled.
  Time report_time_ = Time::max();
  /// The serialized result of `describe_servers` in the previous report.
  std::string reported_server_states_;
  /// Since when some route is missing; `Time::max()` while none is.
  Time route_loss_time_ = Time::max();
  Timer report_timer_;
  Timer idle_timer_;
};

}  // namespace flowdisk::host
