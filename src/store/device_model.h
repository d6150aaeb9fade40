// The timing of the simulated device. The data always goes to the real store.
#pragma once

#include "base/types.h"
#include "store/device_model_config.h"

namespace flowdisk {

/// A pipeline that transfers jobs in arrival order at `units_per_second`. A job completes when its
/// transfer has ended and its base latency has passed since the transfer began. Latency is thus
/// flat up to a queue depth of `units_per_second x latency`, and grows linearly from there.
class DeviceModel {
 public:
  explicit DeviceModel(const DeviceModelConfig& config) : config_(config) {}

  /// Returns the completion time of a job that reaches the device at `arrival_time`.
  Time add_job(Time arrival_time, uint32_t units, bool is_write);
  /// Scales the rate by `speed` and the latencies by its inverse, for later jobs. Positive.
  void set_speed(double speed);

 private:
  DeviceModelConfig config_;
  double speed_ = 1;
  Time transfer_end_{};
};

}  // namespace flowdisk
