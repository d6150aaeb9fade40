// Measures, over the last second, the reserved writes of each group and what the server delivered.
#pragma once

#include <deque>
#include <vector>

#include "placement/load_shedding.h"
#include "qos/control_periods.h"
#include "server/failure_detection.h"
#include "server/server_context.h"

namespace flowdisk {

class WriteLoadMeter {
 public:
  static constexpr int kWindowSampleCount = kTrendTime / kPeerHeartbeatInterval;

  /// Rates are units per second.
  struct Measurement {
    /// Of this server's groups, and their sum.
    GroupRates group_rates;
    double write_rate = 0;
    /// Of the due reads that another copy could have served.
    double read_rate = 0;
    /// Of all jobs. The median ignores a single pause.
    double median_throughput = 0;
    double min_throughput = 0;
    Duration lag_change{};
    /// Of the latest sample.
    Duration timer_delay{};
    bool is_idle = false;
  };

  explicit WriteLoadMeter(const ServerContext& context);

  /// Records a request that was served by its deadline. A read of a group's only complete copy
  /// counts as a write, because it has no choice of server either.
  void record_due_request(GroupId group, uint32_t units, bool is_write);
  /// Called once per `kPeerHeartbeatInterval`.
  Measurement finish_sample(const DeviceStatistics& device);

 private:
  struct Sample {
    /// Indexed by group.
    std::vector<uint32_t> write_units;
    uint64_t squared_write_units = 0;
    uint32_t read_units = 0;
    uint64_t delivered_units = 0;
    double seconds = 0;
    /// At the end.
    Duration deadline_lag{};
  };

  Measurement summarize_samples() const;

  const ServerContext context_;
  Sample sample_;
  Time sample_start_ = context_.loop.now();
  uint64_t delivered_units_ = 0;
  std::deque<Sample> samples_;
};

}  // namespace flowdisk
