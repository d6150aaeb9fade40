#include "server/membership/return_schedule.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace flowdisk {
namespace {

/// Twice the time in which a server that cannot keep up with its groups becomes late.
constexpr Duration kStepTime = 2s;
/// Each failed return multiplies `kStepTime` by four, up to 128 s.
constexpr int kMaxBackoffCount = 3;
/// Reads move to the other copy, so a server can keep this many times its share of the groups. That
/// holds while up to half of the requests are writes.
constexpr double kGroupsPerSpeed = 1.5;
/// A slower server adds little capacity, and one hot group can overload it.
constexpr double kMinServingSpeed = 0.25;

}  // namespace

void ReturnSchedule::update_state() {
  const pb::ServerEntry& entry = context_.maps.get_own_entry();
  const uint32_t quarters = count_served_quarters(entry);
  if (quarters != served_quarters_) {
    const bool is_slow = speed_.has_requested_eviction();
    if (is_slow && entry.is_up()) {
      spdlog::info("this server serves {}% of its groups in map epoch {}",
                   100 * quarters / kAllQuarters, context_.maps.get_map().epoch());
    }
    failure_count_ += has_returned_ && quarters < served_quarters_ ? 1 : 0;
    has_returned_ = is_slow && quarters > served_quarters_;
    served_quarters_ = quarters;
    change_time_ = context_.loop.now();
  }
  if (quarters == kAllQuarters && context_.loop.now() - change_time_ > kEvictionMemory) {
    has_returned_ = false;
    failure_count_ = 0;
  }
}

bool ReturnSchedule::is_step_due() const {
  const Duration step_time = kStepTime * (1 << 2 * std::min(failure_count_, kMaxBackoffCount));
  return context_.loop.now() - std::max(change_time_, speed_.get_slow_time()) >=
         std::max(step_time, has_headroom() ? 0s : kTrialDelayFactor * kStepTime);
}

uint32_t ReturnSchedule::choose_fewer_quarters() const {
  if (speed_.get_evidence_time() <= change_time_) {
    return served_quarters_;  // The slowness was found with other groups.
  }
  if (served_quarters_ == 0 || (served_quarters_ == kAllQuarters && !speed_.is_leave_cheap())) {
    return 0;
  }
  // After a return, the previous groups are known to fit.
  if (served_quarters_ < kAllQuarters && has_returned_) {
    return served_quarters_ - 1;
  }
  if (const std::optional<double> share = speed_.get_tolerable_share()) {
    return std::min<double>(served_quarters_ - 1, *share * served_quarters_);
  }
  const double speed = speed_.get_relative_speed();
  // On trial, the throughput understates the speed.
  if (served_quarters_ < kAllQuarters && speed > 0 && !speed_.has_device_collapsed()) {
    return served_quarters_ - 1;
  }
  return speed < kMinServingSpeed
             ? 0
             : std::min<double>(served_quarters_ - 1, kAllQuarters * kGroupsPerSpeed * speed);
}

uint32_t ReturnSchedule::choose_more_quarters() const {
  // A device that was still degraded with less load, and is no longer, needs no further test.
  const bool has_device_recovered =
      failure_count_ == 0 && speed_.get_degraded_time() > change_time_ + kUnloadingTime;
  return has_device_recovered ? kAllQuarters : served_quarters_ + 1;
}

double ReturnSchedule::estimate_relative_speed() const {
  return has_headroom() ? 1 : speed_.get_relative_speed();
}

bool ReturnSchedule::is_settled() const {
  return std::max(change_time_, speed_.get_evidence_time()) <= context_.loop.now() - kStepTime;
}

bool ReturnSchedule::has_headroom() const {
  return std::max({change_time_, speed_.get_slow_time(), speed_.get_congested_time()}) <=
         context_.loop.now() - kStepTime;
}

}  // namespace flowdisk
