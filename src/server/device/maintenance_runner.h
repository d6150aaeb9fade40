// Turns the store's compaction and checkpoint steps into jobs of the device queue.
#pragma once

#include "base/lifetime.h"
#include "server/device/device_queue.h"

namespace flowdisk {

/// The cost of a step is known only after it has run. The runner then submits empty jobs of that
/// cost, each of at most one fragment, and the next step waits until they have finished.
class MaintenanceRunner {
 public:
  MaintenanceRunner(EventLoop& loop, BlockStore& store, DeviceQueue& queue);

  /// Submits steps up to the concurrency that `need` calls for.
  void submit_steps(MaintenanceNeed need);
  bool has_steps() const { return step_count_ > 0; }
  void set_paused(bool is_paused) { is_paused_ = is_paused; }

 private:
  class StepJob;
  class CostJob;

  void submit_cost(MaintenanceCost cost);
  void end_step();

  BlockStore& store_;
  DeviceQueue& queue_;
  /// Pending after a step that found nothing to do.
  Timer retry_timer_;
  int step_count_ = 0;
  bool is_paused_ = false;
  Lifetime lifetime_;
};

}  // namespace flowdisk
