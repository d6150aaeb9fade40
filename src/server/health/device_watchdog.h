// Collects the observations of this server for `diagnose_device`.
#pragma once

#include <optional>

#include "server/health/failure_detection.h"
#include "server/server_context.h"

namespace flowdisk {

class DeviceWatchdog {
 public:
  explicit DeviceWatchdog(const ServerContext& context) : context_(context) {}

  /// Called once per `kPeerHeartbeatInterval`. `elapsed` is the actual time since the previous
  /// call.
  void observe_device(Duration elapsed);
  void record_dropped_request() { drop_time_ = context_.loop.now(); }
  void forget_dropped_requests() { drop_time_.reset(); }

  const DeviceDiagnosis& get_diagnosis() const { return diagnosis_; }
  Duration get_failure_timeout() const { return compute_failure_timeout(mean_timer_delay_); }

 private:
  const ServerContext context_;
  DeviceDiagnosis diagnosis_;
  /// These three exclude the time for which this process did not run.
  Duration job_age_{};
  Duration silence_time_{};
  /// Of the awaited commit. A fence is committed without any device job.
  std::optional<Duration> commit_age_;
  Duration mean_timer_delay_{};
  uint64_t completed_units_ = 0;
  std::optional<Time> drop_time_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
