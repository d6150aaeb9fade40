// Attributes a missed reservation to a cause, from what this host saw during the window.
#pragma once

#include <vector>

#include "host/flow_meter.h"
#include "replication/pool_client.h"

namespace flowdisk::host {

class CauseAnalyzer {
 public:
  explicit CauseAnalyzer(const PoolClient& pool) : pool_(pool) {}

  /// Call once per report period.
  void sample_pool(bool was_host_stalled, Time now);
  pb::UnmetCause find_cause(const FlowMeter::Sample& sample, Time now) const;

 private:
  void sample_transit_times(Time now);
  bool has_slow_server(size_t live_server_count) const;

  const PoolClient& pool_;
  /// By server: an exponentially decaying sum of the sampled outstanding units.
  std::vector<double> backlogs_;
  /// By server: the consecutive samples in which it answered, but with a very long transit time.
  std::vector<int> slow_transit_counts_;
  Time sample_time_ = Time::min();
  Time last_slow_transit_time_ = Time::min();
  Time last_stall_time_ = Time::min();
  Time last_unresponsive_time_ = Time::min();
  Time last_saturation_time_ = Time::min();
  Time last_redirect_time_ = Time::min();
  Time last_slow_server_time_ = Time::min();
};

}  // namespace flowdisk::host
