// Compares this server's speed with its peers', and reports the result in its heartbeat replies.
#pragma once

#include <optional>
#include <vector>

#include "server/health/peer_monitor.h"
#include "server/health/speed_meter.h"

namespace flowdisk {

/// After a leave, the queues drain and the device's capacity is measured anew within this time.
inline constexpr Duration kUnloadingTime = 2s;

class SpeedMonitor {
 public:
  SpeedMonitor(const ServerContext& context, Network& network, PeerMonitor& monitor,
               std::function<Duration()> get_cpu_time);

  void record_request(size_t data_bytes) { meter_.record_request(data_bytes); }
  void record_reply(size_t data_bytes) { meter_.record_reply(data_bytes); }

  /// Returns when this server was last much slower than its peers. Without load, only a slow device
  /// or a long delay shows.
  Time get_slow_time() const { return slow_time_; }
  /// Returns when its slowness last delayed requests, which is the evidence for an eviction.
  Time get_evidence_time() const { return evidence_time_; }
  /// Returns when it last showed no room for another quarter of its groups.
  Time get_congested_time() const { return congested_time_; }
  /// Returns when its device was last degraded, if that was the cause of its slowness.
  Time get_degraded_time() const { return degraded_time_; }
  /// Returns true if the device was the cause, which the probation tests, if the cause was pauses
  /// that continued without load, or if the network has been as fast as ever since
  /// `get_slow_time()`. A round trip does not measure the CPU's speed.
  bool has_proved_recovery() const;
  bool has_requested_eviction() const { return relative_speed_.has_value(); }
  /// See `Slowness::relative_speed`, for the latest request for an eviction.
  double get_relative_speed() const { return relative_speed_.value_or(1); }
  /// See `Slowness::tolerable_share`, for the same request.
  std::optional<double> get_tolerable_share() const { return tolerable_share_; }
  /// Returns true if the pool has so many machines that it loses less by a leave than by the wait
  /// for a late server.
  bool is_leave_cheap() const;
  /// See `Slowness::is_collapse`, for the latest request for an eviction.
  bool has_device_collapsed() const { return has_device_collapsed_; }
  const NetworkProbe& get_network_probe() const { return meter_.get_network_probe(); }

 private:
  void run_round();
  /// Lists the neighbors that are up, answer heartbeats and measure their speed.
  std::vector<ServerId> list_reference_peers() const;
  /// Returns true if this server looks slow in this round.
  bool compare_speed(const std::vector<ServerId>& peers);
  /// For a server that is out or departs.
  bool is_slow_without_load(const pb::SpeedReport& median) const;
  /// For a server on trial.
  bool lacks_headroom() const;
  /// Omits the servers of this machine from `peers`, unless no other remains.
  std::vector<ServerId> list_probed_peers(std::vector<ServerId> peers) const;

  const ServerContext context_;
  PeerMonitor& monitor_;
  SpeedMeter meter_;
  double peak_capacity_ = 0;
  PeerLatencyTable peer_latencies_;
  LatencyComparison latency_;
  /// The latest request for an eviction came with a high latency, which has not recovered since.
  bool has_high_latency_ = false;
  std::optional<double> relative_speed_;
  std::optional<double> tolerable_share_;
  /// These two are of the `Slowness` of the latest request for an eviction.
  bool was_device_slow_ = false;
  bool was_network_slow_ = false;
  /// `is_cpu_saturated` at the same request.
  bool was_cpu_saturated_ = false;
  bool has_device_collapsed_ = false;
  /// This process has been out for slowness that it did not find itself, so `peak_capacity_` may be
  /// the speed of a degraded device.
  bool has_inherited_eviction_ = false;
  /// In the latest round in which this server was out.
  bool was_starved_ = false;
  /// Grows while this server is too slow, and otherwise falls at the same rate.
  Duration evidence_{};
  Time comparison_time_ = context_.loop.now();
  Time slow_time_ = Time::min();
  Time evidence_time_ = Time::min();
  Time congested_time_ = Time::min();
  Time degraded_time_ = Time::min();
  /// In the latest round. See `count_served_quarters`.
  uint32_t served_quarters_ = 0;
  /// The present trial began with a return to more groups.
  bool has_taken_groups_ = false;
  Time probe_time_ = Time::min();
  /// The end of the latest measurement of the device, or `Time::max()` during one.
  Time capacity_time_ = Time::min();
  Time round_deadline_;
  Timer round_timer_{context_.loop, [this] { run_round(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
