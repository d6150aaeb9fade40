// Measures how close this server's own network and CPU are to their limit, and the due writes of
// each group.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "qos/control_periods.h"
#include "qos/decaying_sum.h"
#include "qos/server_limit.h"
#include "server/device/device_queue.h"
#include "server/device/queue_delay_meter.h"

namespace flowdisk {

struct DueWrites {
  uint64_t request_count = 0;
  uint64_t units = 0;
};
using GroupWrites = absl::flat_hash_map<GroupId, DueWrites>;

class LoadMeter {
 public:
  /// See `ServerConfig::get_busy_time`.
  explicit LoadMeter(std::function<Duration()> get_busy_time)
      : get_busy_time_(std::move(get_busy_time)), busy_time_(get_busy_time_()) {}

  /// Call once per `kReportInterval`. Tells `device` the limit that the sample shows.
  void take_sample(Time now, DeviceQueue& device, const QueueDelayMeter& queue_delay);

  void record_due_write(GroupId group, uint32_t units) {
    DueWrites& writes = due_writes_[group];
    ++writes.request_count;
    writes.units += units;
  }
  /// Returns those since the previous call.
  GroupWrites take_due_writes() { return std::exchange(due_writes_, {}); }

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
  GroupWrites due_writes_;
  bool is_saturated_ = false;
};

}  // namespace flowdisk
