#include "forwarding/relay_scheduler.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// The target is below that of the hosts, so that this node, which sees all flows, divides the
/// rate.
constexpr CongestionLimiter::Options kCongestionOptions{
    .target_delay = 1ms, .quantile = 0.25, .min_peak_fraction = 0.4};
/// 256 MiB of writes.
constexpr uint64_t kMaxQueuedUnits = 32'768;

}  // namespace

RelayScheduler::RelayScheduler(EventLoop& loop) : loop_(loop), limiter_(kCongestionOptions) {}

void RelayScheduler::submit(JobTag tag, Task on_release) {
  const Time now = loop_.now();
  tag.units = std::clamp<uint32_t>(tag.units, 1, count_units(kMaxFragmentBytes));
  tag.weight = std::max(1U, tag.weight);
  limiter_.record_arrival(now, tag);
  if (scheduler_.get_queued_units() >= kMaxQueuedUnits) {
    tag.deadline = now;
  }
  Entry& entry = entries_.emplace_front();
  entry.tag = tag;
  entry.on_release = std::move(on_release);
  entry.position = entries_.begin();
  scheduler_.push(entry, now);
  release_requests();
}

void RelayScheduler::release_requests() {
  const Time now = loop_.now();
  while (!entries_.empty()) {
    const Time surplus_time = std::max(limiter_.get_ready_time(now), ramp_.get_ready_time(now));
    const auto [job, reason] = scheduler_.pop(now, surplus_time <= now);
    if (job == nullptr) {
      const Time next_time =
          std::min(surplus_time, scheduler_.get_next_deadline().value_or(Time::max()));
      timer_.start_no_later_than(std::max(next_time, now + CongestionLimiter::kMinWait));
      return;
    }
    auto& entry = static_cast<Entry&>(*job);
    limiter_.charge(entry.tag.units);
    ramp_.charge(entry.tag.units, reason == DeviceScheduler::Reason::kDue);
    Task on_release = std::move(entry.on_release);
    entries_.erase(entry.position);
    on_release();
  }
}

}  // namespace flowdisk
