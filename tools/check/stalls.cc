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
Period get_aftermath(const CheckPlan& plan, const Fault& fault) {
  const auto next = std::ranges::upper_bound(plan.faults, fault.time, {}, &Fault::time);
  return {fault.time, next == plan.faults.end() ? std::numeric_limits<double>::max() : next->time};
}

void add_stall(const CheckPlan& plan, const DiskInfo& disk, Period stall, StallResult& result) {
  for (const Fault& fault : plan.faults) {
    if (fault.outage_end > fault.time && stall.overlaps({fault.time, fault.outage_end}) &&
        is_affected(disk, fault)) {
      stall.start = std::min(stall.end, fault.outage_end);
    }
  }
  if (stall.get_length() > result.longest_stall.get_length()) {
    result.longest_stall = stall;
  }
  for (size_t index = 0; index < plan.faults.size(); ++index) {
    if (stall.get_length() > result.stall_by_fault[index] &&
        stall.overlaps(get_aftermath(plan, plan.faults[index]))) {
      result.stall_by_fault[index] = stall.get_length();
    }
  }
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

}  // namespace

StallResult check_stalls(const CheckPlan& plan, const DiskInfo& disk, const StallHistory& history) {
  StallResult result;
  result.stall_by_fault.resize(plan.faults.size());
  for (const Period& stall : history.periods) {
    add_stall(plan, disk, stall, result);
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
    const bool is_pending = request->outcome == Outcome::kPending;
    result.unanswered_count += is_pending ? 1 : 0;
    const Duration completion = is_pending ? disk.end_time : request->completed;
    if (completion > previous_completion) {
      const double start = to_seconds(std::max(request->scheduled, previous_completion));
      retain_stall({start + get_throttle_seconds(disk.info, *request), to_seconds(completion)},
                   longest_length, result.periods);
      previous_completion = completion;
    }
  }
  return result;
}

}  // namespace flowdisk::check
