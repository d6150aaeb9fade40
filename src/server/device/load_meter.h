// Measures how close this server's own network and CPU are to their limit.
#pragma once

#include <functional>

#include "qos/control_periods.h"
#include "qos/decaying_sum.h"
#include "qos/server_limit.h"
#include "server/device/device_queue.h"
#include "server/device/queue_delay_meter.h"

namespace flowdisk {

class LoadMeter {
 public:
  /// See `ServerConfig::get_busy_time`.
  explicit LoadMeter(std::function<Duration()> get_busy_time)
      : get_busy_time_(std::move(get_busy_time)), busy_time_(get_busy_time_()) {}

  /// Call once per `kReportInterval`. Tells `device` the limit that the sample shows.
  void take_sample(Time now, DeviceQueue& device, const QueueDelayMeter& queue_delay);

  const LoadSample& get_sample() const { return sample_; }
  /// See `ServerNotice.is_saturated`.
  bool is_saturated() const { return is_saturated_; }

 private:
  std::function<Duration()> get_busy_time_;
  /// The cumulative values at the latest sample.
  Duration busy_time_;
  uint64_t unit_count_ = 0;
  Time sample_time_ = Time::min();
  DecayingSum elapsed_seconds_{kTrendTime};
  DecayingSum busy_seconds_{kTrendTime};
  DecayingSum units_{kTrendTime};
  LoadSample sample_;
  bool is_saturated_ = false;
};

}  // namespace flowdisk
