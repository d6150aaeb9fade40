#include "server/health/failure_detection.h"

#include <fmt/format.h>

#include <algorithm>

namespace flowdisk {
namespace {

constexpr int kFailureTimeoutPerTimerDelay = 100;
/// Only traffic can show that a server no longer drops requests, and each trial stalls the hosts.
constexpr Duration kDroppedRequestMemory = 60s;
/// Devices that stall together usually share a cause, and recover together.
constexpr Duration kSharedStallTimeout = 3s;

}  // namespace

Duration compute_failure_timeout(Duration mean_timer_delay) {
  return std::min(kMaxFailureTimeout,
                  kMinFailureTimeout + kFailureTimeoutPerTimerDelay * mean_timer_delay);
}

DeviceDiagnosis diagnose_device(const DeviceObservation& observation) {
  const bool is_silent = std::min(observation.request_age, observation.silence_time) >
                         compute_failure_timeout(observation.mean_timer_delay);
  // On a device that completes other jobs, a job of several writes may only be slow.
  if (is_silent || observation.request_age > kMaxFailureTimeout) {
    return {fmt::format("a device request has been incomplete for {:.1f} s",
                        to_seconds(observation.request_age)),
            is_silent || !observation.completes_commits};
  }
  if (observation.time_since_drop && *observation.time_since_drop < kDroppedRequestMemory) {
    return {"the server dropped requests"};
  }
  return {};
}

void add_device_fault(const DeviceDiagnosis& diagnosis, Duration problem_age,
                      pb::MembershipReport& report) {
  if (!diagnosis.problem.empty()) {
    pb::DeviceFault& fault = *report.mutable_device_fault();
    fault.set_problem(diagnosis.problem);
    fault.set_is_stuck(diagnosis.is_stuck);
    fault.set_is_lasting(problem_age >= kSharedStallTimeout);
  }
}

}  // namespace flowdisk
