// The last few minutes of each flow's rate and policy, and of the pool's load, for the dashboard.
#pragma once

#include <absl/container/inlined_vector.h>

#include <bitset>
#include <deque>

#include "manager/pool/pool_monitor.h"
#include "manager/rates/capacity_planner.h"
#include "manager/rates/flow_table.h"

namespace flowdisk {

inline constexpr Duration kHistoryInterval = 2s;
inline constexpr size_t kHistorySampleCount = 150;

/// Device units per second.
struct PoolSample {
  double capacity = 0;
  double client_load = 0;
  double background_load = 0;
  double reserved_load = 0;

  /// Rebuilds and other background work occupy the devices too.
  double compute_utilization() const {
    return capacity > 0 ? (client_load + background_load) / capacity : 0;
  }
};

struct FlowSample {
  float iops = 0;
  bool is_unmet = false;
  /// The rates in force at the time. 0 means none, or that the disk was detached.
  double reservation = 0;
  double limit = 0;
};

PoolSample measure_pool(const Catalog& catalog, const PoolMonitor& pool,
                        const CapacityPlanner& capacity);

class RateHistory {
 public:
  RateHistory(EventLoop& loop, const Catalog& catalog, const FlowTable& flows,
              const PoolMonitor& pool, const CapacityPlanner& capacity);

  /// Both are ordered from the oldest sample, and have the same length.
  const std::deque<PoolSample>& get_pool_samples() const { return pool_samples_; }
  std::vector<FlowSample> list_flow_samples(DiskId disk) const;

 private:
  struct FlowSeries {
    /// A ring, indexed by the sample's number.
    std::vector<float> iops = std::vector<float>(kHistorySampleCount);
    std::bitset<kHistorySampleCount> unmet_flags;
    /// The number after that of the last stored sample. Later samples are 0.
    uint64_t end_number = 0;
  };

  struct PolicyChange {
    /// Of the first sample with these rates.
    uint64_t number = 0;
    double reservation = 0;
    double limit = 0;
  };

  void take_samples();
  void record_rate(DiskId disk, const FlowActivity& flow);
  void record_policy(DiskId disk, const FlowActivity& flow);
  uint64_t get_first_number() const { return sample_count_ - pool_samples_.size(); }

  const Catalog& catalog_;
  const FlowTable& flows_;
  const PoolMonitor& pool_;
  const CapacityPlanner& capacity_;
  uint64_t sample_count_ = 0;
  std::deque<PoolSample> pool_samples_;
  /// Only the flows that were active recently.
  absl::flat_hash_map<DiskId, FlowSeries> flow_series_;
  /// For each attached disk, from the oldest change that a sample still needs.
  absl::flat_hash_map<DiskId, absl::InlinedVector<PolicyChange, 1>> policy_changes_;
  Timer timer_;
};

}  // namespace flowdisk
