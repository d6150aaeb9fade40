// Compares this server's speed with its peers', and reports the result in its heartbeat replies.
#pragma once

#include <optional>
#include <vector>

#include "server/health/host_reach.h"
#include "server/health/peer_monitor.h"
#include "server/health/speed_meter.h"

namespace flowdisk {

class SpeedMonitor {
 public:
  SpeedMonitor(const ServerContext& context, Network& network, PeerMonitor& monitor,
               std::function<Duration()> get_cpu_time, HostSurvey survey_hosts);

  void record_request(size_t data_bytes) { meter_.record_request(data_bytes); }
  void record_reply(size_t data_bytes) { meter_.record_reply(data_bytes); }

  /// Returns when this server was last much slower than its peers. Without load, only a slow device
  /// or a long delay shows.
  Time get_slow_time() const { return slow_time_; }
  /// Returns true if the device was the cause, which the probation tests, or if the
  /// network and CPU have been as fast as ever since `get_slow_time()`.
  bool has_proved_recovery() const {
    return was_device_slow_ || meter_.get_network_probe().get_fast_reply_time() > slow_time_;
  }
  /// Returns true if large packets are being lost, and this server's network may be the cause.
  bool is_network_suspect() const { return is_network_suspect_; }
  /// Returns true if a server has recently had `kLargePacketProblem`, and too few hosts have
  /// returned a large echo to this one.
  bool awaits_large_echoes() const { return awaits_large_echoes_; }

 private:
  void run_round();
  /// Probes of a single other machine cannot tell which of the two drops large packets, and those
  /// of only some peers may all have crossed another rack's uplink.
  bool is_cleared_by_hosts(const std::vector<ServerId>& peers);
  /// Behind a rack's faulty uplink, the probes of a neighbor pass. So while any server loses large
  /// packets, this asks the hosts, and returns true if too few of them return a large echo.
  bool check_large_echoes();
  EchoCounts count_echoes(const HostReach& hosts) const;
  /// `counts` covers the echoes since `start_time`.
  bool lacks_large_echoes(const EchoCounts& counts, Time start_time) const;
  /// Returns true if the successor, whose probes are lost, may yet prove to reach more hosts.
  bool should_defer_report(const EchoCounts& counts) const;
  /// Reports this server's count of echoes while any server requests it.
  void report_echo_count();
  bool answers_probes(ServerId peer) const;
  /// Returns the next server in index order that answers probes, even if it is down.
  std::optional<ServerId> find_successor() const;
  /// A server's own probes miss a fault that affects only the connections that it accepts.
  void probe_successor(bool is_own_network_healthy);
  /// Lists the servers that are up, answer heartbeats and measure their speed.
  std::vector<ServerId> list_reference_peers() const;
  /// Returns true if this server looks slow in this round.
  bool compare_speed(const std::vector<ServerId>& peers);
  /// Omits the servers of this machine from `peers`, unless no other remains.
  std::vector<ServerId> list_probed_peers(std::vector<ServerId> peers) const;

  const ServerContext context_;
  Network& network_;
  PeerMonitor& monitor_;
  const HostSurvey survey_hosts_;
  SpeedMeter meter_;
  std::optional<ServerId> successor_;
  std::optional<NetworkProbe> successor_probe_;
  Time successor_probe_time_ = Time::min();
  double peak_capacity_ = 0;
  /// `Slowness::is_device` of the latest request for an eviction.
  bool was_device_slow_ = false;
  /// This process has been out for slowness that it did not find itself, so `peak_capacity_` may be
  /// the speed of a degraded device.
  bool has_inherited_eviction_ = false;
  /// Of the latest round in which this server's probes were answered.
  Time answered_time_ = context_.loop.now();
  bool is_network_suspect_ = false;
  /// Of the latest round in which no server seemed to lose large packets.
  Time lossless_time_ = context_.loop.now();
  /// Of the latest round in which the probes of the successor did not count as lost.
  Time successor_reply_time_ = context_.loop.now();
  /// Of the latest round in which a server reported `kLargePacketProblem` or was evicted for it.
  Time loss_report_time_ = Time::min();
  /// The servers that were down for that problem in the latest round.
  std::optional<int> lossy_server_count_;
  bool awaits_large_echoes_ = false;
  /// A survey of the current round had `EchoCounts::needs_comparison`.
  bool needs_echo_counts_ = false;
  /// Since when any server has requested the counts of echoes.
  std::optional<Time> count_request_time_;
  /// Of the latest round in which no requested count had `EchoCounts::may_be_deficient`.
  Time sufficient_count_time_ = context_.loop.now();
  /// In the latest round in which this server was out.
  bool was_starved_ = false;
  /// Grows while this server is too slow, and otherwise falls at the same rate.
  Duration evidence_{};
  Time comparison_time_ = context_.loop.now();
  Time slow_time_ = Time::min();
  Time probe_time_ = Time::min();
  /// The end of the latest measurement of the device, or `Time::max()` during one.
  Time capacity_time_ = Time::min();
  Time round_deadline_;
  Timer round_timer_{context_.loop, [this] { run_round(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
