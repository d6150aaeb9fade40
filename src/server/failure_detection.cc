#include "server/failure_detection.h"

#include <fmt/format.h>

#include <algorithm>

#include "qos/reservation_clock.h"

namespace flowdisk {
namespace {

constexpr int kFailureTimeoutPerTimerDelay = 100;
/// Only traffic can show that a server no longer drops requests, and each trial stalls the hosts.
constexpr Duration kDroppedRequestMemory = 60s;

}  // namespace

Duration compute_failure_timeout(Duration mean_timer_delay) {
  return std::min(kMaxFailureTimeout,
                  kMinFailureTimeout + kFailureTimeoutPerTimerDelay * mean_timer_delay);
}

DeviceDiagnosis diagnose_device(const DeviceObservation& observation) {
  // On a device that completes other jobs, a job of several writes may only be slow.
  if (observation.request_age > kMaxFailureTimeout ||
      std::min(observation.request_age, observation.silence_time) >
          compute_failure_timeout(observation.mean_timer_delay)) {
    return {fmt::format("a device request has been incomplete for {:.1f} s",
                        to_seconds(observation.request_age)),
            true};
  }
  if (observation.time_since_drop && *observation.time_since_drop < kDroppedRequestMemory) {
    return {"the server dropped requests"};
  }
  return {};
}

bool is_too_slow(const LatenessObservation& observation) {
  // When the disks' whole queues fit into the device, no job waits in the scheduler to show a lag.
  return observation.deadline_lag > 0s || observation.is_network_late ||
         observation.oldest_job_age > ReservationClock::kMaxCredit;
}

}  // namespace flowdisk
