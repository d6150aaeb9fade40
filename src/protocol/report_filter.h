// Omits two of three demand reports of a host whose demand is steady. The manager's CPU time grows
// with the number of reports (journal/manager-control-loop.md).
#pragma once

#include <tuple>
#include <vector>

#include "protocol/control.pb.h"

namespace flowdisk {

/// Each connection needs a new filter.
class ReportFilter {
 public:
  /// Returns true if `report` must be sent, and then adds the flows that only omitted reports had.
  bool admit_report(pb::DemandReport& report);

 private:
  /// The part of a report whose every change is sent at once.
  struct State {
    bool has_flows = false;
    int redirected_server_count = 0;
    /// Of the flows that are throttled or unmet.
    std::vector<std::tuple<uint64_t, pb::FlowReport::Throttle, pb::UnmetCause>> flows;

    bool operator==(const State&) const = default;
  };

  static State extract_state(const pb::DemandReport& report);
  void add_omitted_flows(pb::DemandReport& report);

  /// These four describe the latest admitted report. `rate_` is in device units per second.
  State state_;
  uint64_t time_us_ = 0;
  double rate_ = 0;
  bool was_steady_ = false;
  /// These two describe the previous report, admitted or not.
  uint64_t previous_time_us_ = 0;
  uint64_t previous_units_ = 0;
  google::protobuf::RepeatedPtrField<pb::FlowReport> omitted_flows_;
};

}  // namespace flowdisk
