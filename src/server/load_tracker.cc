#include "server/load_tracker.h"

#include <algorithm>
#include <utility>

namespace flowdisk {
namespace {

constexpr Duration kUpdateInterval = 10ms;
/// Hosts steer reads by the due rate. A time constant far above their feedback delay damps that.
constexpr Duration kDueRateTimeConstant = 500ms;
constexpr Duration kBacklogTime = 25ms;

}  // namespace

void LoadTracker::update_load(Time now, const DeviceScheduler& scheduler, double capacity) {
  load_.capacity_units = static_cast<uint32_t>(capacity);
  load_.deadline_lag_ms =
      static_cast<uint16_t>(std::min<int64_t>(scheduler.get_deadline_lag() / 1ms, UINT16_MAX));
  load_.has_backlog = scheduler.get_queued_units() > capacity * to_seconds(kBacklogTime);
  if (now - interval_start_ < kUpdateInterval) {
    return;
  }
  const double elapsed = to_seconds(now - std::exchange(interval_start_, now));
  const double rate = static_cast<double>(std::exchange(due_units_, 0)) / elapsed;
  due_rate_ += (rate - due_rate_) * std::min(1.0, elapsed / to_seconds(kDueRateTimeConstant));
  load_.reserved_permille =
      capacity > 0 ? static_cast<uint16_t>(1000 * std::min(1.0, due_rate_ / capacity)) : 0;

  const uint32_t credit = load_.credit_units;
  const bool is_queue_long = scheduler.get_queued_units() > kTargetQueuedUnits;
  load_.credit_units = std::clamp(is_queue_long ? credit - credit / 16 : credit + 1,
                                  kMinCreditUnits, kMaxCreditUnits);
}

}  // namespace flowdisk
