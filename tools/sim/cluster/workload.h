#pragma once

#include <vector>

#include "sim/cluster/disk_client.h"
#include "workload/request_sampler.h"

namespace flowdisk::sim {

struct WorkloadOptions {
  /// Requests per second of an open loop. 0 selects a closed loop.
  double rate = 0;
  /// Open loop: exponential instead of equal intervals.
  bool is_poisson = false;
  /// Open loop: the requests that arrive together. `rate` stays the mean.
  uint32_t batch_size = 1;
  uint32_t queue_depth = 16;
  /// Shares of the requests. The rest are reads.
  double write_share = 0.3;
  double trim_share = 0;
  double zero_share = 0;
  double flush_share = 0;
  std::vector<WeightedSize> sizes{{}};
  /// The part of the disk in use. Empty selects the whole disk.
  ByteRange range;
  /// Offsets are multiples of this, from `range.offset`.
  uint64_t alignment = kUnitBytes;
  /// 0 is uniform. Otherwise the lowest offsets of `range` are the most frequent.
  double zipf_exponent = 0;
  bool is_sequential = false;
  /// If `off_time` is not 0, arrivals alternate between these two periods.
  Duration on_time{};
  Duration off_time{};
};

/// Submits requests to `client` until its destruction.
class Workload {
 public:
  /// `options.range` must not be empty.
  Workload(SimProcess& process, DiskClient& client, WorkloadOptions options);

  /// Submits `request_count` requests now, in addition to the regular arrivals.
  void submit_batch(uint64_t request_count);

 private:
  void handle_timer();
  /// Returns true, and starts the timer, if arrivals are switched off now.
  bool wait_for_on_time();
  void submit_request(DiskClient::ReplyCallback on_reply);

  SimProcess& process_;
  DiskClient& client_;
  WorkloadOptions options_;
  RequestSampler sampler_;
  Time start_time_;
  uint32_t outstanding_count_ = 0;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace flowdisk::sim
