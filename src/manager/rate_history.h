// The last few minutes of each flow's rate and of the pool's load, for the dashboard.
#pragma once

#include <deque>

#include "manager/capacity_planner.h"
#include "manager/flow_table.h"
#include "manager/pool_monitor.h"

namespace flowdisk {

inline constexpr Duration kHistoryInterval = 2s;
inline constexpr size_t kHistorySampleCount = 150;

/// Device units per second.
struct PoolSample {
  double capacity = 0;
  double client_load = 0;
  double background_load = 0;
};

PoolSample measure_pool(const PoolMonitor& pool, const CapacityPlanner& capacity);

class RateHistory {
 public:
  RateHistory(EventLoop& loop, const FlowTable& flows, const PoolMonitor& pool,
              const CapacityPlanner& capacity);

  /// Both are ordered from the oldest sample, and have the same length.
  const std::deque<PoolSample>& get_pool_samples() const { return pool_samples_; }
  std::vector<float> list_flow_samples(DiskId disk) const;

 private:
  struct FlowSeries {
    /// A ring, indexed by the sample's number.
    std::vector<float> iops = std::vector<float>(kHistorySampleCount);
    /// The number after that of the last stored sample. Later samples are 0.
    uint64_t end_number = 0;
  };

  void take_samples();

  const FlowTable& flows_;
  const PoolMonitor& pool_;
  const CapacityPlanner& capacity_;
  uint64_t sample_count_ = 0;
  std::deque<PoolSample> pool_samples_;
  /// Only the flows that were active recently.
  absl::flat_hash_map<DiskId, FlowSeries> flow_series_;
  Timer timer_;
};

}  // namespace flowdisk
