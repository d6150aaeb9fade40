// Samples the active flows once per period, for the manager's demand report and the unmet events.
// It sets no timer while every flow is idle.
#pragma once

#include "host/cause_analyzer.h"
#include "host/disk_table.h"
#include "host/event_outbox.h"

namespace flowdisk::host {

class DemandReporter {
 public:
  /// Sets `context.meters.request_report`.
  DemandReporter(HostContext& context, const DiskTable& disks, EventOutbox& events);

  void request_report(bool is_urgent);

 private:
  void send_report();
  void add_server_states(pb::DemandReport& report) const;

  HostContext& context_;
  const DiskTable& disks_;
  EventOutbox& events_;
  CauseAnalyzer causes_;
  const uint64_t incarnation_;
  /// `Time::max()` while no report is scheduled.
  Time report_time_ = Time::max();
  Timer report_timer_;
};

}  // namespace flowdisk::host
