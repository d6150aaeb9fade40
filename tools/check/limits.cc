#include "check/limits.h"

#include <algorithm>

namespace flowdisk::check {
namespace {

/// The client timestamps the ends of an oversized request's wait with this much jitter at most.
constexpr double kOversizedWaitTolerance = 0.99;

void add_window(double ratio, Duration end, LimitResult& result) {
  ++result.window_count;
  result.exceeded_count += ratio > 1 ? 1 : 0;
  if (ratio > result.peak_ratio) {
    result.peak_ratio = ratio;
    result.peak_time = to_seconds(end);
  }
}

template <typename GetCost>
void check_rate(const std::vector<const Request*>& completions, uint64_t rate, GetCost get_cost,
                LimitResult& result) {
  if (rate == 0) {
    return;
  }
  const uint64_t budget = rate * (kWindowLength / 1s);
  const auto get_window_cost = [&](const Request* request) {
    return get_cost(*request) > budget ? 0 : get_cost(*request);
  };
  Duration previous_oversized = Duration::min();
  uint64_t total = 0;
  auto oldest = completions.begin();
  for (const Request* request : completions) {
    if (get_cost(*request) > budget) {
      const Duration wait = request->completed - std::max(request->scheduled, previous_oversized);
      const double cost_seconds =
          static_cast<double>(get_cost(*request)) / static_cast<double>(rate);
      add_window(kOversizedWaitTolerance * cost_seconds / to_seconds(std::max(wait, Duration(1))),
                 request->completed, result);
      previous_oversized = request->completed;
      continue;
    }
    total += get_cost(*request);
    for (; (*oldest)->completed <= request->completed - kWindowLength; ++oldest) {
      total -= get_window_cost(*oldest);
    }
    add_window(static_cast<double>(total) / static_cast<double>(budget), request->completed,
               result);
  }
}

}  // namespace

LimitResult check_limits(const DiskRecord& disk) {
  LimitResult result;
  if (disk.info.limit == 0 && disk.info.bandwidth == 0) {
    return result;
  }
  std::vector<const Request*> completions;
  for (const Request& request : disk.requests) {
    if (request.outcome == Outcome::kSuccess && request.get_limit_units() > 0) {
      completions.push_back(&request);
    }
  }
  std::ranges::sort(completions, {}, &Request::completed);
  check_rate(
      completions, disk.info.limit,
      [](const Request& request) { return request.get_limit_units(); }, result);
  check_rate(
      completions, disk.info.bandwidth,
      [](const Request& request) { return request.is_transfer() ? uint64_t{request.length} : 0; },
      result);
  return result;
}

}  // namespace flowdisk::check
