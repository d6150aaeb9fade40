// Measures this server's `pb::SpeedReport`.
#pragma once

#include <deque>
#include <functional>

#include "protocol/peer.pb.h"
#include "qos/recent_maximum.h"
#include "server/device/device_latency_probe.h"
#include "server/health/latency_comparison.h"
#include "server/health/network_probe.h"

namespace flowdisk {

class SpeedMeter {
 public:
  SpeedMeter(const ServerContext& context, Network& network,
             std::function<Duration()> get_cpu_time);

  void record_request(size_t data_bytes) {
    ++totals_.request_count;
    totals_.written_bytes += data_bytes;
  }
  void record_reply(size_t data_bytes) { totals_.sent_bytes += data_bytes; }
  /// Ends a round. `timer_delay` is how late the caller's timer ran. With `tracks_pauses`, the
  /// delay timer keeps running between pauses and while the probes are late, which makes a low
  /// `late_time_share` accurate too.
  pb::SpeedReport measure_speed(Duration timer_delay, bool tracks_pauses);
  /// `peers` are the servers that can answer a probe.
  void send_probes(std::span<const ServerId> peers);

  /// Returns the share of the last second for which the event loop ran on a core.
  double get_cpu_share() const { return cpu_share_; }
  /// Of the latest round.
  const WriteLatency& get_write_latency() const { return write_latency_; }
  /// Returns the units per second that the device has recently served by their deadlines.
  double get_due_units() const { return due_units_; }
  const NetworkProbe& get_network_probe() const { return network_probe_; }
  /// Returns the time that a reserved write would take.
  Duration get_probe_latency() const;

 private:
  /// Cumulative at `time`.
  struct Totals {
    Time time;
    uint64_t units = 0;
    uint64_t request_count = 0;
    uint64_t written_bytes = 0;
    uint64_t sent_bytes = 0;
    uint64_t timer_count = 0;
    Duration timer_delay{};
    double squared_delay_seconds = 0;
    Duration cpu_time{};
  };

  /// `round_start` has the totals at the end of the previous round.
  WriteLatency measure_write_latency(const Totals& round_start) const;
  void record_timer_delay(Duration delay);
  void start_delay_timer();
  void handle_delay_timer();
  pb::Throughput record_proved_throughput(const pb::Throughput& current);

  const ServerContext context_;
  std::function<Duration()> get_cpu_time_;
  double cpu_share_ = 1;
  WriteLatency write_latency_;
  double due_units_ = 0;
  NetworkProbe network_probe_;
  DeviceLatencyProbe device_probe_{context_};
  Totals totals_;
  /// At the ends of the rounds of the last second.
  std::deque<Totals> history_;
  RecentMaximum<double> proved_units_;
  RecentMaximum<double> proved_requests_;
  RecentMaximum<double> proved_written_units_;
  RecentMaximum<double> proved_transferred_units_;
  /// The end of the latest timer delay above `kMaxWriteLatency`.
  Time pause_time_ = Time::min();
  Time delay_timer_deadline_;
  /// Runs only after a late round. Its delays add up to the time for which the loop was
  /// unavailable.
  Timer delay_timer_{context_.loop, [this] { handle_delay_timer(); }};
};

}  // namespace flowdisk
