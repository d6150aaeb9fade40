// Attributes a missed reservation to a cause and a node, from where this host's due requests spent
// their time during the window.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "host/flow_meter.h"
#include "host/membership_history.h"
#include "replication/pool_client.h"

namespace flowdisk::host {

struct Diagnosis {
  pb::UnmetCause cause = pb::CAUSE_NONE;
  /// The responsible server or forwarder. Empty for this host's own causes and the whole pool's.
  std::string node_name;

  auto operator<=>(const Diagnosis&) const = default;
};

class CauseAnalyzer {
 public:
  CauseAnalyzer(const PoolClient& pool, const LoopLagMeter& loop_lag)
      : pool_(pool), loop_lag_(loop_lag) {}

  /// Call once per report period.
  void sample_pool(Time now);
  Diagnosis find_cause(const FlowMeter::Sample& sample, Time now) const;
  /// Returns true if, in the latest period, this host's own network or CPU held a queue that made
  /// up most of its requests' latency.
  bool is_host_saturated() const { return is_host_saturated_; }

 private:
  /// The seconds that due requests spent in one period.
  struct Period {
    Time end_time;
    double mean_latency = 0;
    double total = 0;
    /// At saturated resources, and at those that were slower than their peers.
    std::map<Diagnosis, double> losses;
  };

  /// Returns the queueing delay of the latest reply from `server`, and updates the server's base.
  Duration measure_transit_delay(ServerId server, Time now);
  void detect_congested_server(Time now);
  /// `totals` is indexed by server, and covers one period. Returns the time that no other node
  /// accounts for.
  Duration attribute_paths(const std::vector<DueTotals>& totals, Period& period) const;
  void attribute_host(const DueTotals& sum, Duration host_delay, Period& period) const;
  /// A disk that `has_overlaps` cannot answer any delay with more requests.
  Diagnosis diagnose_periods(bool has_overlaps = false) const;
  /// Slow servers change the map and miss pings too, without any failure.
  Diagnosis diagnose_failover(Time now) const;
  Diagnosis diagnose_devices(const std::vector<DueTotals>& totals) const;

  const PoolClient& pool_;
  const LoopLagMeter& loop_lag_;
  /// At the previous sample: the time, each server's totals, and the sum of their completed units.
  Time sample_time_;
  std::vector<DueTotals> totals_;
  uint64_t completed_units_ = 0;

  /// By server: the consecutive periods in which it answered, but after a very long delay.
  std::vector<int> long_delay_counts_;
  /// By server: the transit time of the direct route without queueing delay.
  std::vector<std::optional<Duration>> base_transit_times_;
  Time last_congestion_time_ = Time::min();
  Diagnosis congestion_;

  MembershipHistory membership_;
  std::deque<Period> periods_;
  bool is_host_saturated_ = false;
  Time last_saturation_time_ = Time::min();
  Time last_unresponsive_time_ = Time::min();
  std::string unresponsive_server_name_;
};

}  // namespace flowdisk::host
