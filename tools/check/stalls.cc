#include "check/stalls.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "check/exemptions.h"

namespace flowdisk::check {
namespace {

constexpr double kMinRetainedStallSeconds = 0.05;

double get_throttle_seconds(const DiskInfo& disk, const Request& request) {
  const auto divide = [](uint64_t cost, uint64_t rate) {
    return rate == 0 ? 0 : static_cast<double>(cost) / static_cast<double>(rate);
  };
  return std::max(divide(request.get_units(), disk.limit),
                  divide(request.is_transfer() ? request.length : 0, disk.bandwidth));
}

/// Returns the period in which stalls are attributed to `fault`.
Period get_attribution_period(const CheckPlan& plan, const Fault& fault) {
  const auto next = std::ranges::upper_bound(plan.faults, fault.time, {}, &Fault::time);
  return {fault.time, next == plan.faults.end() ? std::numeric_limits<double>::max() : next->time};
}

/// Returns the time of the next failover, which is the cause of whatever stalls from then on.
double get_next_failover_time(const CheckPlan& plan, const Fault& fault) {
  const auto next = std::ranges::find_if(plan.faults, [&](const Fault& other) {
    return other.is_failover && other.time > fault.time;
  });
  return next == plan.faults.end() ? std::numeric_limits<double>::max() : next->time;
}

Period deduct_outages(const CheckPlan& plan, const DiskInfo& disk, Period stall) {
  for (const Fault& fault : plan.faults) {
    if (fault.outage_end > fault.time && stall.overlaps({fault.time, fault.outage_end}) &&
        is_affected(disk, fault)) {
      stall.start = std::min(stall.end, fault.outage_end);
    }
  }
  return stall;
}

std::vector<double> attribute_stalls(const CheckPlan& plan, const DiskInfo& disk,
                                     const std::vector<Period>& periods) {
  std::vector<double> lengths;
  for (const Fault& fault : plan.faults) {
    const Period attribution_period = get_attribution_period(plan, fault);
    const double end = get_next_failover_time(plan, fault);
    double& length = lengths.emplace_back(0);
    for (const Period& period : periods) {
      if (const Period stall = deduct_outages(plan, disk, period);
          stall.overlaps(attribution_period)) {
        length = std::max(length, std::min(stall.end, end) - stall.start);
      }
    }
  }
  return lengths;
}

Duration get_wait_end(const DiskRecord& disk, const Request& request) {
  return request.outcome == Outcome::kPending ? disk.end_time : request.completed;
}

void retain_stall(const Period& stall, double& longest_length, std::vector<Period>& periods) {
  if (stall.get_length() <= std::min(longest_length, kMinRetainedStallSeconds)) {
    return;
  }
  longest_length = std::max(longest_length, stall.get_length());
  const Period rounded{std::floor(stall.start * 1e3) / 1e3, std::ceil(stall.end * 1e3) / 1e3};
  if (periods.empty() || std::floor(periods.back().start) != std::floor(rounded.start)) {
    periods.push_back(rounded);
  } else if (rounded.get_length() > periods.back().get_length()) {
    periods.back() = rounded;
  }
}

std::vector<Period> find_completion_gaps(const DiskRecord& disk,
                                         const std::vector<const Request*>& arrivals) {
  std::vector<const Request*> completions = arrivals;
  std::ranges::sort(completions, {}, &Request::completed);
  std::vector<Period> gaps;
  double longest_length = 0;
  Duration previous_completion = Duration::min();
  auto oldest = arrivals.begin();
  for (const Request* request : completions) {
    while ((*oldest)->completed < request->completed) {
      ++oldest;
    }
    const double start = to_seconds(std::max((*oldest)->scheduled, previous_completion));
    previous_completion = get_wait_end(disk, *request);
    retain_stall(
        {start + get_throttle_seconds(disk.info, *request), to_seconds(previous_completion)},
        longest_length, gaps);
  }
  return gaps;
}

}  // namespace

StallResult check_stalls(const CheckPlan& plan, const DiskInfo& disk, const StallHistory& history) {
  StallResult result{
      .stall_by_fault = attribute_stalls(plan, disk, history.periods),
      .completion_gap_by_fault = attribute_stalls(plan, disk, history.completion_gaps)};
  for (const Period& period : history.periods) {
    result.longest_stall = std::ranges::max(
        result.longest_stall, deduct_outages(plan, disk, period), {}, &Period::get_length);
  }
  return result;
}

StallHistory find_stalls(const DiskRecord& disk) {
  StallHistory result;
  double longest_length = 0;
  std::vector<const Request*> requests;
  for (const Request& request : disk.requests) {
    if (request.is_demand()) {
      requests.push_back(&request);
    }
  }
  std::ranges::sort(requests, {}, [](const Request* request) {
    return std::pair(request->scheduled, request->completed);
  });
  Duration previous_completion = Duration::min();
  for (const Request* request : requests) {
    if (request->outcome == Outcome::kError && result.error_count++ == 0) {
      result.first_error_number = request->error_number;
      result.first_error_time = to_seconds(request->completed);
    }
    result.unanswered_count += request->outcome == Outcome::kPending ? 1 : 0;
    const Duration completion = get_wait_end(disk, *request);
    if (completion > previous_completion) {
      const double start = to_seconds(std::max(request->scheduled, previous_completion));
      retain_stall({start + get_throttle_seconds(disk.info, *request), to_seconds(completion)},
                   longest_length, result.periods);
      previous_completion = completion;
    }
  }
  result.completion_gaps = find_completion_gaps(disk, requests);
  return result;
}

}  // namespace flowdisk::check
