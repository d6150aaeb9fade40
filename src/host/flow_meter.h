// Counts one disk's requests for the demand reports, and detects its missed reservation windows.
#pragma once

#include <optional>

#include "protocol/control.pb.h"
#include "qos/limiter.h"
#include "qos/unmet_detector.h"

namespace flowdisk::host {

/// What the meters of one host share.
struct MeterContext {
  IdleLatencyEstimator idle_latency;
  /// Asks for a demand report: in the normal period, or sooner if `is_urgent`.
  Callback<void(bool is_urgent)> request_report;
};

class FlowMeter {
 public:
  struct Dispatch {
    Time time;
    Time overdue_time;
  };

  struct Sample {
    /// Without the disk and the unmet cause.
    pb::FlowReport report;
    /// Set if the latest window missed the reservation: its delivered units per second.
    std::optional<double> unmet_rate;
    /// The latest time at which a request was overdue because the disk changed sessions.
    Time recovery_time = Time::min();
  };

  FlowMeter(MeterContext& context, Time now) : context_(context), detector_(now) {}

  void set_policy(const pb::FlowPolicy& policy);

  /// Each request arrives and departs. In between it may be dispatched, and then completes.
  void record_arrival(RequestCost cost, Time now);
  Dispatch record_dispatch(RequestCost cost, Time now);
  void record_completion(Operation operation, RequestCost cost, const Dispatch& dispatch,
                         bool is_success, Time now);
  void record_departure(Operation operation, RequestCost cost, bool is_success);

  void record_overdue() { detector_.record_overdue(); }
  void record_throttle(pb::FlowReport::Throttle throttle) { counters_.set_throttle(throttle); }

  /// Ends a report period. Returns nothing if the flow was idle in it and is not unmet.
  std::optional<Sample> take_sample(bool was_host_stalled, Time now);

 private:
  MeterContext& context_;
  UnmetDetector detector_;
  pb::FlowReport counters_;
  /// True while the flow appears in the reports.
  bool is_reported_ = false;
  uint64_t pending_units_ = 0;
  /// The maximum of `pending_units_` in this period and in the previous one.
  uint64_t peak_units_ = 0;
  uint64_t previous_peak_units_ = 0;
};

}  // namespace flowdisk::host
