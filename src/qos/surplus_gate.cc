#include "qos/surplus_gate.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// Jobs leave in batches, so that a high rate does not cost a wake-up for each.
constexpr Duration kMinWait = 250us;

}  // namespace

SurplusGate::SurplusGate(EventLoop& loop, Callbacks callbacks)
    : loop_(loop), callbacks_(std::move(callbacks)) {}

bool SurplusGate::try_pass(const JobTag& tag) {
  const Time now = loop_.now();
  budget_.record_headroom(now, tag.headroom, tag.hints.is_beyond_reach);
  if (tag.transit_delay) {
    budget_.record_delay(*tag.transit_delay, tag.hints.is_surplus_delay);
  }
  if (tag.credit_step == CreditStep::kPaid) {
    return true;
  }
  const double capacity = budget_.get_assumed_capacity();
  scheduler_.set_guaranteed_rates(
      {.light = kLightFraction * capacity,
       .rebuild = std::max(budget_.get_floor_rate() / 2, min_rebuild_rate_),
       .overdue = kFloorFraction / 2 * capacity,
       .critical = kCriticalFraction * capacity});
  if (scheduler_.try_admit_light_job(tag, now)) {
    budget_.charge(now, tag.units, /*is_due=*/false);
    return true;
  }
  const bool is_due = tag.deadline && *tag.deadline <= now;
  if (!is_due && (has_backlog() || get_surplus_time(now) > now)) {
    return false;
  }
  budget_.charge(now, tag.units, is_due);
  return true;
}

void SurplusGate::push(QueuedJob& job) {
  scheduler_.push(job, loop_.now());
  timer_.start_soon();
}

void SurplusGate::release_jobs() {
  if (!has_backlog()) {
    return;
  }
  const Time now = loop_.now();
  while (has_backlog()) {
    const Time surplus_time = get_surplus_time(now);
    const auto [job, reason] = scheduler_.pop(now, surplus_time <= now);
    if (job == nullptr) {
      const Time next_time =
          std::min(surplus_time, scheduler_.get_next_deadline().value_or(Time::max()));
      timer_.start_no_later_than(std::max(next_time, now + kMinWait));
      return;
    }
    budget_.charge(now, job->tag.units, reason == DeviceScheduler::Reason::kDue);
    callbacks_.on_release(*job);
  }
}

Time SurplusGate::get_surplus_time(Time now) {
  return !callbacks_.has_room || callbacks_.has_room() ? budget_.get_ready_time(now)
                                                       : now + kAveragingTime;
}

}  // namespace flowdisk
