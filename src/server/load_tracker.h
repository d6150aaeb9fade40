// Computes the `ServerLoad` that a server sends with every reply.
#pragma once

#include "protocol/frame.h"
#include "qos/device_scheduler.h"

namespace flowdisk {

class LoadTracker {
 public:
  static constexpr uint32_t kMinCreditUnits = 16;
  static constexpr uint32_t kMaxCreditUnits = 512;
  /// The credit per host shrinks while the scheduler holds more than this: 128 MiB of writes.
  static constexpr uint64_t kTargetQueuedUnits = 16'384;

  void record_due_units(uint32_t units) { due_units_ += units; }
  void update_load(Time now, const DeviceScheduler& scheduler, double capacity);
  ServerLoad get_load() const { return load_; }

 private:
  ServerLoad load_{.credit_units = kMaxCreditUnits};
  Time interval_start_{};
  uint64_t due_units_ = 0;
  double due_rate_ = 0;
};

}  // namespace flowdisk
