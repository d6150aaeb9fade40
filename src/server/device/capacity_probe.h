// Creates the jobs that saturate an idle device while its capacity is measured.
#pragma once

#include <vector>

#include "qos/capacity_estimator.h"
#include "server/device/device_queue.h"

namespace flowdisk {

class CapacityProbe {
 public:
  struct Job {
    JobTag tag;
    std::unique_ptr<DeviceJob> job;
    /// The start of the probe: all its jobs count as ready from then on.
    Time arrival_time;
  };

  CapacityProbe(EventLoop& loop, BlockStore& store, CapacityEstimator& estimator)
      : loop_(loop), store_(store), estimator_(estimator) {}

  /// Starts a full probe, and calls `on_done` from the `finish_probe` that follows it.
  void start_probe(Task on_done);
  /// Call when the estimator has stopped probing.
  void finish_probe();

  bool needs_job() const { return estimator_.is_probing() && job_count_ < depth_; }
  Job create_job();

 private:
  class ProbeJob;

  EventLoop& loop_;
  BlockStore& store_;
  CapacityEstimator& estimator_;
  std::vector<Task> waiters_;
  std::optional<Time> start_time_;
  uint32_t job_count_ = 0;
  /// Doubles with each round trip, so that the first probe of a slow device ends soon.
  uint64_t depth_ = 4;
};

}  // namespace flowdisk
