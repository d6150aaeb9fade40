// Measures the reserved writes of each group. Sheds groups while they make this server late, and
// restores them when it has recovered.
#pragma once

#include <deque>
#include <vector>

#include "placement/load_shedding.h"
#include "qos/recent_maximum.h"
#include "server/peer_monitor.h"

namespace flowdisk {

class LoadShedder {
 public:
  LoadShedder(const ServerContext& context, PeerMonitor& monitor);

  /// Records a request that was served by its deadline. A read of a group's only complete copy
  /// counts as a write, because it has no choice of server either.
  void record_due_request(GroupId group, uint32_t units, bool is_write);

 private:
  /// What the server did between two heartbeats.
  struct Sample {
    /// Of due requests. Indexed by group.
    std::vector<uint32_t> write_units;
    uint64_t squared_write_units = 0;
    uint32_t read_units = 0;
    /// Of all jobs.
    uint64_t delivered_units = 0;
    double seconds = 0;
    /// At the end.
    Duration deadline_lag{};
  };

  using CapacityBound = double (pb::ReservedLoad::*)() const;

  void finish_sample();
  void measure_load(const DeviceStatistics& device);
  void report_load(const DeviceStatistics& device);
  std::vector<ServerWriteLoad> list_loads(CapacityBound bound) const;
  GroupRates list_shed_rates() const;
  /// Returns true soon after a restoration, which may have exceeded the capacity.
  bool is_on_trial() const;
  int get_late_sample_threshold() const;
  /// Returns nothing unless reserved writes make this server late and peers can take some.
  std::optional<MapKeeper::Transition> plan_shedding(const DeviceStatistics& device) const;
  void start_shedding(MapKeeper::Transition transition);
  void delay_restoration();
  void propose_restoration();
  void propose_map(MapKeeper::Transition transition);

  const ServerContext context_;
  PeerMonitor& monitor_;
  Sample sample_;
  Time sample_start_ = context_.loop.now();
  uint64_t delivered_units_ = 0;
  /// The finished samples of the measurement window.
  std::deque<Sample> samples_;

  /// Over the measurement window.
  GroupRates group_rates_;
  double due_read_rate_ = 0;
  ServerWriteLoad load_;
  /// The latest values of `load_.rate` since groups were last shed.
  std::deque<double> recent_write_rates_;
  RecentMaximum<double> peak_throughput_;

  /// Consecutive samples.
  int late_sample_count_ = 0;
  int overloaded_sample_count_ = 0;
  int punctual_sample_count_ = 0;
  double kept_fraction_ = kKeptLoadFraction;
  double late_capacity_ = 0;
  Duration restoration_delay_;
  Time restoration_time_;
  Time last_restoration_time_ = Time::min();
  /// No value while this server is down.
  std::optional<Time> join_time_;
  /// Of this process.
  int eviction_count_ = 0;
  int proposal_count_ = 0;
  Timer timer_{context_.loop, [this] { finish_sample(); }};
};

}  // namespace flowdisk
