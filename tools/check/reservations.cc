#include "check/reservations.h"

#include <algorithm>
#include <cmath>

#include "check/exemptions.h"
#include "check/limits.h"

namespace flowdisk::check {
namespace {

constexpr Duration kStep = 100ms;
constexpr double kStepSeconds = to_seconds(kStep);
constexpr size_t kStepsPerWindow = kWindowLength / kStep;
constexpr double kLatencyAllowanceSeconds = 0.0005;
/// A flow whose reservation equals its limit is owed this share of it.
constexpr double kLimitShare = 0.99;

double get_idle_latency(const CheckPlan& plan, const DiskRecord& disk) {
  if (disk.info.idle_latency_seconds > 0) {
    return disk.info.idle_latency_seconds;
  }
  double total_seconds = 0;
  double request_count = 0;
  for (const Request& request : disk.requests) {
    if (request.outcome == Outcome::kSuccess && plan.idle.contains(to_seconds(request.completed))) {
      total_seconds += to_seconds(request.completed - request.issued);
      ++request_count;
    }
  }
  return total_seconds / std::max(1.0, request_count);
}

/// A flow's reads and writes in steps of `kStep`.
class FlowHistory {
 public:
  FlowHistory(const CheckPlan& plan, const DiskRecord& disk)
      : step_count_(from_seconds(plan.duration) / kStep),
        arrived_(step_count_ + 2),
        departed_(step_count_ + 2),
        delivered_(step_count_ + 2) {
    double request_count = 0;
    double unit_count = 0;
    double byte_count = 0;
    for (const Request& request : disk.requests) {
      const auto units = static_cast<double>(request.get_units());
      if (!is_counted(request, plan)) {
        continue;
      }
      arrived_[get_boundary_after(request.scheduled)] += units;
      departed_[get_boundary_after(request.completed)] += units;
      if (request.outcome == Outcome::kSuccess) {
        delivered_[get_boundary_after(request.completed)] += units;
      }
      ++request_count;
      unit_count += units;
      byte_count += request.length;
      largest_units_ = std::max(largest_units_, units);
    }
    for (auto* totals : {&arrived_, &departed_, &delivered_}) {
      for (size_t index = 1; index < totals->size(); ++index) {
        (*totals)[index] += (*totals)[index - 1];
      }
    }
    if (request_count == 0) {
      return;
    }
    const DiskInfo& info = disk.info;
    rate_per_request_ =
        unit_count / request_count / (get_idle_latency(plan, disk) + kLatencyAllowanceSeconds);
    rate_ = std::min(static_cast<double>(info.reservation) * plan.reservation_scale,
                     rate_per_request_ * info.queue_depth);
    if (info.limit > 0) {
      rate_ = std::min(rate_, kLimitShare * static_cast<double>(info.limit));
    }
    if (info.bandwidth > 0) {
      rate_ = std::min(rate_,
                       kLimitShare * static_cast<double>(info.bandwidth) * unit_count / byte_count);
    }
    if (!info.is_paced) {
      integrate_closed_loop_demand(plan, disk);
    }
  }

  size_t get_step_count() const { return step_count_; }

  double get_delivered_units(size_t first_step) const {
    return delivered_[first_step + kStepsPerWindow] - delivered_[first_step];
  }

  /// Returns the units owed in the window that starts at `first_step`. Units complete in whole
  /// requests, so a rate is owed to within the largest request.
  double get_required_units(size_t first_step) const {
    return std::floor(demand_.empty() ? get_paced_required_units(first_step)
                                      : get_closed_loop_required_units(first_step));
  }

 private:
  static bool is_counted(const Request& request, const CheckPlan& plan) {
    return request.is_transfer() && request.is_demand() && request.scheduled >= 0s &&
           to_seconds(request.scheduled) < plan.duration;
  }

  size_t get_boundary_after(Duration time) const {
    return std::min<size_t>(time / kStep, step_count_) + 1;
  }

  /// What a FIFO server of the reserved rate would complete, given the backlog at the window's
  /// start and the arrivals up to one step before its end.
  double get_paced_required_units(size_t first_step) const {
    const size_t last_step = first_step + kStepsPerWindow - 1;
    const double granularity = largest_units_ - 1;
    double required = std::min(rate_ * to_seconds(kWindowLength) - granularity,
                               arrived_[last_step] - departed_[first_step]);
    for (size_t step = first_step; step < last_step; ++step) {
      const double served = rate_ * kStepSeconds * static_cast<double>(last_step - step);
      required = std::min(
          required, arrived_[step] - departed_[first_step] + std::max(0.0, served - granularity));
    }
    const size_t end_step = last_step + 1;
    const double cancelled =
        departed_[end_step] - departed_[first_step] - get_delivered_units(first_step);
    return std::min(required, arrived_[end_step] - departed_[first_step] - cancelled);
  }

  /// The integral of the demand. A flow that starts or stops in the window is owed one step less.
  double get_closed_loop_required_units(size_t first_step) const {
    const double full_step = rate_ * kStepSeconds;
    double required = 0;
    bool is_continuous = first_step > 0;
    for (size_t step = first_step; step < first_step + kStepsPerWindow; ++step) {
      required += demand_[step];
      is_continuous = is_continuous && demand_[step] > 0.999 * full_step;
    }
    is_continuous = is_continuous && demand_[first_step - 1] > 0;
    return required + 1e-6 - (is_continuous ? 0 : full_step) - (largest_units_ - 1);
  }

  /// At each instant a flow demands the rate that its requests in flight could reach.
  void integrate_closed_loop_demand(const CheckPlan& plan, const DiskRecord& disk) {
    const Duration end = kStep * static_cast<int64_t>(step_count_);
    std::vector<std::pair<Duration, int>> changes;
    for (const Request& request : disk.requests) {
      if (is_counted(request, plan)) {
        changes.emplace_back(std::min(request.scheduled, end), 1);
        changes.emplace_back(std::min(request.completed, end), -1);
      }
    }
    std::ranges::sort(changes);
    demand_.resize(step_count_ + 1);
    Duration time{};
    int waiting_count = 0;
    for (const auto& [change_time, change] : changes) {
      const double rate = std::min(rate_, rate_per_request_ * waiting_count);
      while (time < change_time) {
        const int64_t step = time / kStep;
        const Duration until = std::min(change_time, kStep * (step + 1));
        demand_[step] += rate * to_seconds(until - time);
        time = until;
      }
      waiting_count += change;
    }
  }

  size_t step_count_;
  /// Cumulative units before each step boundary. A request departs with any outcome.
  std::vector<double> arrived_;
  std::vector<double> departed_;
  std::vector<double> delivered_;
  /// Units per step; empty for a paced flow.
  std::vector<double> demand_;
  double largest_units_ = 1;
  double rate_per_request_ = 0;
  double rate_ = 0;
};

void add_missed_window(const Period& window, std::vector<Period>& periods) {
  if (!periods.empty() && periods.back().end > window.start) {
    periods.back().end = window.end;
  } else {
    periods.push_back(window);
  }
}

}  // namespace

WindowScores score_windows(const CheckPlan& plan, const DiskRecord& disk) {
  WindowScores scores;
  if (disk.info.reservation == 0) {
    return scores;
  }
  const FlowHistory history(plan, disk);
  for (size_t step = 0; step + kStepsPerWindow <= history.get_step_count(); ++step) {
    const double required = history.get_required_units(step);
    const double delivered = std::min(required, history.get_delivered_units(step));
    scores.push_back(required > 0 ? static_cast<int16_t>(kWindowMet * delivered / required)
                                  : kNotDemanding);
  }
  return scores;
}

ReservationResult check_reservation(const CheckPlan& plan, const DiskInfo& disk,
                                    const WindowScores& scores) {
  ReservationResult result;
  const std::vector<Period> exemptions = list_exemptions(plan, disk);
  for (size_t step = 0; step < scores.size(); ++step) {
    if (scores[step] == kNotDemanding) {
      continue;
    }
    const Duration start = kStep * static_cast<int64_t>(step);
    const Period window{to_seconds(start), to_seconds(start + kWindowLength)};
    const double ratio = static_cast<double>(scores[step]) / kWindowMet;
    const bool is_exempt = overlaps_any(exemptions, window);
    ++(is_exempt ? result.exempt_count : result.window_count);
    if (ratio < 1) {
      ++(is_exempt ? result.exempt_missed_count : result.missed_count);
      add_missed_window(window, result.missed_periods);
    }
    if (!is_exempt && ratio < result.lowest_ratio) {
      result.lowest_ratio = ratio;
      result.lowest_ratio_time = window.end;
    }
  }
  return result;
}

}  // namespace flowdisk::check
