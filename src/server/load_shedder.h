// Sheds groups while their reserved writes make this server late, and restores them when it has
// recovered.
#pragma once

#include <deque>
#include <vector>

#include "qos/recent_maximum.h"
#include "server/peer_monitor.h"
#include "server/write_load_meter.h"

namespace flowdisk {

class LoadShedder {
 public:
  LoadShedder(const ServerContext& context, PeerMonitor& monitor);

  void record_due_request(GroupId group, uint32_t units, bool is_write) {
    meter_.record_due_request(group, units, is_write);
  }

 private:
  using CapacityBound = double (pb::ReservedLoad::*)() const;

  void review_load();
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
  void handle_eviction();
  void delay_restoration();
  void review_restoration();
  void propose_map(MapKeeper::Transition transition);

  const ServerContext context_;
  PeerMonitor& monitor_;
  WriteLoadMeter meter_{context_};
  WriteLoadMeter::Measurement measurement_;
  ServerWriteLoad load_;
  /// The latest values of `load_.rate` since groups were last shed.
  std::deque<double> recent_write_rates_;
  RecentMaximum<double> peak_throughput_;

  /// Consecutive samples.
  int late_sample_count_ = 0;
  int overloaded_sample_count_ = 0;
  int punctual_sample_count_ = 0;
  double kept_fraction_ = kKeptLoadFraction;
  /// When groups were last shed: the capacity, and whether the device's own estimate was as low.
  double late_capacity_ = 0;
  bool is_device_slow_ = false;
  Duration restoration_delay_;
  Time review_time_;
  /// The earliest time for a restoration without a measured recovery.
  Time trial_time_;
  Time last_restoration_time_ = Time::min();
  /// No value while this server is down.
  std::optional<Time> join_time_;
  /// Of this process.
  int eviction_count_ = 0;
  int proposal_count_ = 0;
  Timer timer_{context_.loop, [this] { review_load(); }};
};

}  // namespace flowdisk
