#include "server/device/load_meter.h"

#include <algorithm>
#include <utility>

namespace flowdisk {
namespace {

/// Admission allows 90% of a limit whose estimate may be a quarter too high.
constexpr double kSaturatedDueFraction = 0.7;

}  // namespace

void LoadMeter::take_sample(Time now, DeviceQueue& device, const QueueDelayMeter& queue_delay) {
  const DeviceStatistics statistics = device.get_statistics();
  const uint64_t unit_count = statistics.client_units + statistics.background_units;
  const Duration busy_time = get_busy_time_();
  const uint64_t units = unit_count - std::exchange(unit_count_, unit_count);
  const Duration new_busy_time = busy_time - std::exchange(busy_time_, busy_time);
  const Time previous_time = std::exchange(sample_time_, now);
  if (previous_time == Time::min()) {
    return;
  }
  elapsed_seconds_.add(now, to_seconds(now - previous_time));
  busy_seconds_.add(now, to_seconds(new_busy_time));
  units_.add(now, static_cast<double>(units));

  const double seconds = std::max(elapsed_seconds_.get_sum(now), to_seconds(kReportInterval));
  const double throughput = units_.get_sum(now) / seconds;
  // Requests also wait behind others of their connection, which heartbeats do not. A still longer
  // delay is in a host or a forwarder.
  const bool is_own_queue = 4 * queue_delay.get_delay() >= device.get_common_delay();
  sample_ = {
      .throughput = throughput,
      .busy_fraction = std::min(1.0, busy_seconds_.get_sum(now) / seconds),
      .queued_units = is_own_queue ? to_seconds(queue_delay.get_standing_delay()) * throughput : 0,
      .queue_resource = queue_delay.get_resource(),
      .is_throttled = true};
  const std::optional<ServerLimit> limit = measure_limit(sample_);
  if (limit) {
    device.set_server_limit(limit->units);
  }
  const ServerLoad load = device.get_load();
  const double due_rate = load.reserved_permille / 1000.0 * load.capacity_units;
  is_saturated_ = limit && due_rate >= kSaturatedDueFraction * limit->units;
  sample_.is_throttled = statistics.budget_units.has_value();
}

}  // namespace flowdisk
