#include "server/health/device_watchdog.h"

#include <algorithm>

namespace flowdisk {
namespace {

constexpr int kTimerDelaySampleCount = 16;

}  // namespace

void DeviceWatchdog::observe_device(Duration elapsed) {
  const Duration timer_delay =
      std::clamp<Duration>(elapsed - kPeerHeartbeatInterval, 0s, kPeerHeartbeatInterval / 2);
  mean_timer_delay_ += (timer_delay - mean_timer_delay_) / kTimerDelaySampleCount;

  const Duration running_time = std::min(elapsed, kPeerHeartbeatInterval);
  const DeviceStatistics device = context_.device.get_statistics();
  job_age_ = std::min(job_age_ + running_time, device.oldest_job_age);
  const uint64_t units = device.client_units + device.background_units;
  silence_time_ =
      std::exchange(completed_units_, units) == units ? silence_time_ + running_time : 0s;
  if (commit_age_) {
    *commit_age_ += running_time;
  } else {
    commit_age_ = 0s;
    context_.store.wait_until_durable(lifetime_.guard([this] { commit_age_.reset(); }));
  }
  diagnosis_ = diagnose_device({.request_age = std::max(job_age_, commit_age_.value_or(0s)),
                                .silence_time = silence_time_,
                                .completes_commits = commit_age_ <= kMaxFailureTimeout,
                                .mean_timer_delay = mean_timer_delay_,
                                .time_since_drop = drop_time_.transform(
                                    [this](Time time) { return context_.loop.now() - time; })});
}

}  // namespace flowdisk
