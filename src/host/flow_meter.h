// Counts one disk's requests for the demand reports, and detects its missed reservation windows.
#pragma once

#include <deque>
#include <optional>

#include "host/latency_recorder.h"
#include "protocol/control.pb.h"
#include "qos/limiter.h"
#include "qos/unmet_detector.h"
#include "runtime/loop_lag_meter.h"

namespace flowdisk::host {

/// What the meters of one host share.
struct MeterContext {
  LoopLagMeter loop_lag;
  IdleLatencyEstimator idle_latency;
  /// Asks for a demand report: in the normal period, or sooner if `is_urgent`.
  Callback<void(bool is_urgent)> request_report;
  LatencyRecorder latencies;
};

class FlowMeter {
 public:
  struct Sample {
    /// Without the disk and the unmet cause.
    pb::FlowReport report;
    /// Set if the latest window missed the reservation: its delivered units per second.
    std::optional<double> unmet_rate;
    /// The first of the consecutive samples with an `unmet_rate`.
    Time miss_start_time;
    /// The latest time at which a request was overdue because the disk changed sessions.
    Time recovery_time = Time::min();
    /// In the last window, most of its requests have waited for overlapping ones.
    bool has_overlaps = false;
    /// In the first sample after a restart: the time since the previous process last stored one.
    Duration outage_duration{};
    /// The flow waited for its own limits in each period of the window.
    bool is_limit_bound = false;
    /// The flow has neither a limit nor a bandwidth cap.
    bool is_unlimited = false;
    /// During the window, the flow was owed more than its share of an aggregated limit.
    bool is_withheld = false;
    /// The same, and no manager could raise the share.
    bool lacks_manager = false;
  };

  FlowMeter(MeterContext& context, Time now) : context_(context), detector_(now) {}

  /// What a disk is owed of an aggregated policy, in spite of its shares of the limit and the cap.
  struct Claim {
    /// The share of the IOPS limit is below the reservation.
    bool exceeds_limit = false;
    /// The disk's part of the policy's cap, if its share is lower; otherwise 0.
    double bandwidth = 0;
    bool has_manager = true;
    /// The reservation falls with each pause of the disk, so a window is not held to its lowest.
    bool follows_demand = false;
  };

  /// `reservation` replaces that of `policy`.
  void set_policy(const pb::FlowPolicy& policy, double reservation, const Claim& claim, Time now);

  /// Each request arrives and departs. One that `is_resent` has waited for a previous agent
  /// process.
  void record_arrival(RequestCost cost, bool is_resent, Time now);
  void record_departure(Operation operation, RequestCost cost, bool is_success, Time now);

  /// See `UnmetDetector::record_latency`.
  void record_latency(Duration latency, Time now) { detector_.record_latency(latency, now); }
  /// See `UnmetDetector::set_hidden_depth`.
  void set_hidden_depth(uint64_t depth, Time now) { detector_.set_hidden_depth(depth, now); }

  uint64_t get_pending_units() const { return pending_units_; }
  bool is_overdue(Time now) const { return detector_.is_overdue(now); }
  void record_throttle(pb::FlowReport::Throttle throttle) { counters_.set_throttle(throttle); }

  /// Ends a report period. Returns nothing if the flow was idle in it and is not unmet.
  /// A front end has held refused writes since `space_wait_start`, unless that is after `now`.
  std::optional<Sample> take_sample(Time space_wait_start, Time now);
  /// Returns the units per second that the flow has asked for since the previous call, which was
  /// at `start_time`. That is unbounded if a higher reservation would have given it more.
  double take_demand(Time start_time, Time now);

 private:
  /// Passes the agent's lag to the detector, and returns it.
  Duration update_loop_lag(Time now);
  /// Like `UnmetDetector::evaluate_window`, which counts a refusal as a completion.
  std::optional<double> evaluate_space_wait(Time now);

  MeterContext& context_;
  UnmetDetector detector_;
  pb::FlowReport counters_;
  /// True while the flow appears in the reports.
  bool is_reported_ = false;
  uint64_t pending_units_ = 0;
  uint64_t pending_bytes_ = 0;
  /// The maximum of `pending_units_` in this period and in the previous one.
  uint64_t peak_units_ = 0;
  uint64_t previous_peak_units_ = 0;
  double reservation_ = 0;
  bool is_unlimited_ = false;
  Claim claim_;
  /// Since when `claim_` has exceeded the shares.
  Time claim_start_time_;
  /// The ends of the latest periods with a wait for a share below `claim_`, with one while there
  /// was no manager, and without a wait for a limit.
  Time withheld_time_ = Time::min();
  Time unmanaged_time_ = Time::min();
  Time unthrottled_time_ = Time::min();
  std::optional<Time> miss_start_time_;
  /// The successful units at the samples of the present wait for space, over one window.
  std::deque<std::pair<Time, uint64_t>> space_wait_totals_;
  /// When `pending_units_` last rose from 0, and the latest reply.
  Time busy_start_time_;
  Time departure_time_;
  /// The units completed since `take_demand`, and those of them since `busy_start_time_`.
  uint64_t recent_units_ = 0;
  uint64_t busy_units_ = 0;
};

}  // namespace flowdisk::host
