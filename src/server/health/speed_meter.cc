#include "server/health/speed_meter.h"

#include <algorithm>

#include "server/health/speed_comparison.h"

namespace flowdisk {
namespace {

constexpr Duration kWindow = 1s;
/// A throughput counts as proved for one to two of these.
constexpr Duration kProofPeriod = 30s;
constexpr Duration kDelayTimerInterval = 5ms;
/// How long the delay timer runs after a pause. The caller's timer measures only the part of a
/// pause that follows its deadline. At longer intervals, pauses confirm no slowness.
constexpr Duration kPauseTrackingTime = 5s;

}  // namespace

SpeedMeter::SpeedMeter(const ServerContext& context, Network& network,
                       std::function<Duration()> get_cpu_time)
    : context_(context),
      get_cpu_time_(std::move(get_cpu_time)),
      network_probe_(context, network),
      history_{{.time = context.loop.now(), .cpu_time = get_cpu_time_()}},
      proved_units_(kProofPeriod),
      proved_requests_(kProofPeriod),
      proved_written_units_(kProofPeriod),
      proved_transferred_units_(kProofPeriod) {}

pb::SpeedReport SpeedMeter::measure_speed(Duration timer_delay, bool tracks_pauses) {
  if (!delay_timer_.is_pending()) {
    record_timer_delay(timer_delay);
  }
  const DeviceStatistics device = context_.device.get_statistics();
  totals_.time = context_.loop.now();
  totals_.units = device.client_units + device.background_units;
  totals_.cpu_time = get_cpu_time_();
  while (history_.size() > 1 && totals_.time - history_[1].time >= kWindow) {
    history_.pop_front();
  }
  const Totals start = history_.front();
  const double seconds = to_seconds(totals_.time - start.time);
  const double delay_seconds = to_seconds(totals_.timer_delay - start.timer_delay);
  cpu_share_ = to_seconds(totals_.cpu_time - start.cpu_time) / seconds;

  pb::SpeedReport report;
  report.set_network_seconds(to_seconds(network_probe_.get_latency()));
  report.set_device_wait_seconds(to_seconds(device_probe_.get_wait_time()));
  report.set_device_seconds(to_seconds(device_probe_.get_service_time()));
  report.set_late_time_share(delay_seconds / seconds);
  report.set_timer_delay_seconds(delay_seconds /
                                 std::max<double>(1, totals_.timer_count - start.timer_count));
  report.set_device_capacity(device.read_capacity_units);
  pb::Throughput& current = *report.mutable_current();
  current.set_units((totals_.units - start.units) / seconds);
  current.set_requests((totals_.request_count - start.request_count) / seconds);
  current.set_written_units((totals_.written_bytes - start.written_bytes) / seconds / kUnitBytes);
  current.set_transferred_units(current.written_units() +
                                (totals_.sent_bytes - start.sent_bytes) / seconds / kUnitBytes);
  *report.mutable_proved() = record_proved_throughput(current);
  due_units_ = context_.device.get_load().reserved_permille / 1000.0 * device.capacity_units;
  write_latency_ = measure_write_latency(history_.back());
  history_.push_back(totals_);

  const bool expects_pause = tracks_pauses && (pause_time_ > totals_.time - kPauseTrackingTime ||
                                               get_probe_latency() > kMaxWriteLatency);
  if (timer_delay <= kDelayTimerInterval && report.late_time_share() < kPausedTimeShare &&
      !expects_pause) {
    delay_timer_.cancel();
  } else if (!delay_timer_.is_pending()) {
    start_delay_timer();
  }
  return report;
}

WriteLatency SpeedMeter::measure_write_latency(const Totals& round_start) const {
  Duration round_trip = network_probe_.has_unanswered_probes() ? 0s : network_probe_.get_latency();
  // The network probe includes the delays of its one peer, which it leaves only when it is late.
  // The heartbeats reach many peers.
  if (round_trip <= kLateProbeLatency) {
    round_trip =
        std::min(round_trip, std::min(round_trip, network_probe_.get_shortest_round_trip()) +
                                 context_.queue_delay.get_delay());
  }
  return {.pause_seconds = (totals_.squared_delay_seconds - round_start.squared_delay_seconds) / 2 /
                           to_seconds(totals_.time - round_start.time),
          .device_seconds = to_seconds(device_probe_.get_service_time()),
          .device_wait_seconds = to_seconds(device_probe_.get_wait_time()),
          .network_seconds = to_seconds(round_trip)};
}

// In a queue with random arrivals, the throughput plus one probe per latency is the capacity.
pb::Throughput SpeedMeter::record_proved_throughput(const pb::Throughput& current) {
  const Time now = context_.loop.now();
  const bool has_probed =
      network_probe_.get_fast_reply_time() != Time::min() && device_probe_.get_service_time() > 0s;
  const double probe_rate = has_probed ? 1 / to_seconds(get_probe_latency()) : 0;
  proved_units_.record_value(now, current.units() + probe_rate);
  proved_requests_.record_value(now, current.requests() + probe_rate);
  proved_written_units_.record_value(now, current.written_units() + probe_rate);
  proved_transferred_units_.record_value(now, current.transferred_units() + probe_rate);
  pb::Throughput proved;
  proved.set_units(proved_units_.get_value(now));
  proved.set_requests(proved_requests_.get_value(now));
  proved.set_written_units(proved_written_units_.get_value(now));
  proved.set_transferred_units(proved_transferred_units_.get_value(now));
  return proved;
}

void SpeedMeter::send_probes(std::span<const ServerId> peers) {
  device_probe_.submit_probe();
  if (!peers.empty()) {
    network_probe_.send_probe(peers);
  }
}

Duration SpeedMeter::get_probe_latency() const {
  return network_probe_.get_latency() + device_probe_.get_wait_time() +
         device_probe_.get_service_time();
}

void SpeedMeter::record_timer_delay(Duration delay) {
  ++totals_.timer_count;
  totals_.timer_delay += delay;
  totals_.squared_delay_seconds += to_seconds(delay) * to_seconds(delay);
  if (delay > kMaxWriteLatency) {
    pause_time_ = context_.loop.now();
  }
}

void SpeedMeter::start_delay_timer() {
  delay_timer_deadline_ = context_.loop.now() + kDelayTimerInterval;
  delay_timer_.start_at(delay_timer_deadline_);
}

void SpeedMeter::handle_delay_timer() {
  record_timer_delay(context_.loop.now() - delay_timer_deadline_);
  start_delay_timer();
}

}  // namespace flowdisk
