#include "server/health/latency_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "server/health/failure_detection.h"

namespace flowdisk {
namespace {

constexpr Duration kWindow = 2s;
/// The mean age of the window's samples, so that all means rise together in a pool that slows down.
constexpr Duration kPeerAveragingTime = kWindow / 2;
/// The limit is this many times the peers' latency, and at least `kMaxWriteLatency`.
constexpr double kLimitFactor = 2;
/// A sample counts with at most this many times the limit.
constexpr double kMaxSampleFactor = 3;
/// Of the limit. An idle device lacks the wait for the previous commit.
constexpr double kRecoveryFraction = 0.75;
/// A congested server has this many times its peers' latency, beyond `kProbeJitter`.
constexpr double kCongestedLatencyFactor = 1.5;
constexpr Duration kProbeJitter = 5ms;
/// Above this, short tasks queue in the event loop although its timers are punctual.
constexpr double kBusyCpuShare = 0.8;

/// Returns true if the units and requests are under `factor` times the peers', and the data is not
/// above theirs. Each rate may exceed its bound by `spare_rate`.
bool has_load_below(const pb::Throughput& own, const pb::Throughput& peers, double factor,
                    double spare_rate = 0) {
  return own.units() < factor * peers.units() + spare_rate &&
         own.requests() < factor * peers.requests() + spare_rate &&
         own.transferred_units() < kEqualLoadFactor * peers.transferred_units() + spare_rate &&
         own.written_units() < kEqualLoadFactor * peers.written_units() + spare_rate;
}

/// In a queue with random arrivals, the latency doubles with this many more jobs per second.
double compute_spare_rate(const WriteLatency& latency) {
  const double seconds = latency.device_seconds + latency.device_wait_seconds;
  return seconds > 0 ? 0.5 / seconds : 0;
}

/// Scales `first` and `second` down to a sum of at most `max_sum`.
void limit_sum(double& first, double& second, double max_sum) {
  const double scale = first + second > max_sum ? max_sum / (first + second) : 1;
  first *= scale;
  second *= scale;
}

}  // namespace

void PeerLatencyTable::record_report(ServerId peer, const pb::SpeedReport& report,
                                     Duration duration) {
  const auto [entry, is_new] = means_.try_emplace(peer);
  const double weight =
      is_new ? 1 : std::min(1.0, to_seconds(duration) / to_seconds(kPeerAveragingTime));
  WriteLatency& mean = entry->second;
  mean.device_seconds = std::lerp(mean.device_seconds, report.device_seconds(), weight);
  mean.device_wait_seconds =
      std::lerp(mean.device_wait_seconds, report.device_wait_seconds(), weight);
  mean.network_seconds = std::lerp(mean.network_seconds, report.network_seconds(), weight);
}

WriteLatency PeerLatencyTable::compute_median(std::span<const ServerId> peers) const {
  WriteLatency median;
  for (const auto part : {&WriteLatency::device_seconds, &WriteLatency::device_wait_seconds,
                          &WriteLatency::network_seconds}) {
    std::vector<double> values(peers.size());
    std::ranges::transform(peers, values.begin(),
                           [&](ServerId peer) { return means_.at(peer).*part; });
    median.*part = compute_median_value(std::move(values));
  }
  return median;
}

void LatencyComparison::record_round(const Round& round, const pb::SpeedReport& own,
                                     const pb::SpeedReport& peers) {
  peer_seconds_ = round.peer_latency.get_total_seconds();
  is_leave_cheap_ = round.is_leave_cheap;
  // A closed loop queues at the slowest server, however small its deficit. Less work or late timers
  // show that the deficit is real.
  const bool has_deficit =
      round.is_leave_cheap &&
      has_load_below(own.current(), peers.current(),
                     has_frequent_pauses(own, peers) ? kEqualLoadFactor : 1 / kEqualLoadFactor);
  // The long iterations of a busy loop look like pauses, and delay the device's completions.
  const bool has_punctual_loop =
      own.late_time_share() < kPausedTimeShare && round.cpu_share < kBusyCpuShare;
  const bool has_idle_loop = round.cpu_share < kStarvedCpuShare;
  const bool has_unsaturated_loop = has_punctual_loop || has_idle_loop ||
                                    (round.is_leave_cheap && round.cpu_share < kSaturatedCpuShare);
  const bool is_service_unexplained =
      has_unsaturated_loop && has_load_below(own.current(), peers.current(), kEqualLoadFactor,
                                             compute_spare_rate(round.peer_latency));

  WriteLatency unexplained = round.latency;
  if (own.late_time_share() <= 2 * peers.late_time_share()) {
    unexplained.pause_seconds = 0;
  }
  if (!has_deficit) {
    limit_sum(unexplained.device_wait_seconds, unexplained.network_seconds,
              round.peer_latency.get_queue_seconds());
  }
  if (!has_deficit && !is_service_unexplained) {
    limit_sum(unexplained.pause_seconds, unexplained.device_seconds,
              round.peer_latency.get_service_seconds());
  }
  samples_.push_back({.duration = round.duration,
                      .latency = round.latency,
                      .unexplained_latency = unexplained,
                      .is_load_independent =
                          (has_punctual_loop || has_idle_loop) &&
                          unexplained.get_service_seconds() >= unexplained.get_queue_seconds()});
  Duration duration{};
  for (const Sample& sample : samples_) {
    duration += sample.duration;
  }
  for (; duration - samples_.front().duration >= kWindow; samples_.pop_front()) {
    duration -= samples_.front().duration;
  }
}

std::optional<Slowness> LatencyComparison::diagnose_latency(const pb::SpeedReport& own,
                                                            const pb::SpeedReport& peers) const {
  const WriteLatency mean = compute_mean(&Sample::unexplained_latency);
  // Groups gain nothing by a move to peers that are late themselves.
  if (own.current().requests() == 0 || peer_seconds_ >= to_seconds(kLateProbeLatency) ||
      mean.get_total_seconds() <= compute_limit_seconds()) {
    return std::nullopt;
  }
  const std::string_view resource =
      mean.pause_seconds > mean.device_seconds + mean.get_queue_seconds()
          ? kCpuResource
          : name_slow_resource(own, peers, mean.network_seconds > mean.get_total_seconds() / 2);
  // The greater the harm, the sooner the leave. It gains nothing once the delays have ended.
  const double limit_seconds = compute_limit_seconds();
  const Sample& latest = samples_.back();
  const Sample& previous = samples_[samples_.size() - std::min<size_t>(2, samples_.size())];
  const double urgency =
      is_leave_cheap_ && latest.unexplained_latency.get_total_seconds() > limit_seconds
          ? mean.get_total_seconds() / limit_seconds
          : 1;
  const bool is_load_independent =
      2 * std::ranges::count(samples_, true, &Sample::is_load_independent) > std::ssize(samples_);
  // The mean lags behind a growing queue.
  const double present_seconds = std::max(
      mean.get_total_seconds(), std::min(latest.unexplained_latency.get_total_seconds(),
                                         previous.unexplained_latency.get_total_seconds()));
  return Slowness{
      .reason = fmt::format("its {} is too slow: a write takes {:.0f} ms or more, expected {:.0f}",
                            resource, 1000 * mean.get_total_seconds(), 1000 * peer_seconds_),
      .confirmation_time = from_seconds(to_seconds(kConfirmationTime) / urgency),
      .is_device = resource == kDeviceResource,
      .is_network = resource == kNetworkResource,
      .relative_speed = is_load_independent ? 0 : compute_relative_speed(own, peers),
      .tolerable_share = is_load_independent ? 0 : limit_seconds / present_seconds};
}

bool LatencyComparison::has_recovered() const {
  return compute_mean(&Sample::unexplained_latency).get_total_seconds() <
         kRecoveryFraction * compute_limit_seconds();
}

bool LatencyComparison::is_congested() const {
  return compute_mean(&Sample::latency).get_total_seconds() >
         kCongestedLatencyFactor * peer_seconds_ + to_seconds(kProbeJitter);
}

WriteLatency LatencyComparison::compute_mean(WriteLatency Sample::* latency) const {
  Duration duration{};
  for (const Sample& sample : samples_) {
    duration += sample.duration;
  }
  const double max_seconds = kMaxSampleFactor * compute_limit_seconds();
  WriteLatency mean;
  for (const Sample& sample : samples_) {
    const WriteLatency& value = sample.*latency;
    // One pause of this process is one observation.
    const double weight = to_seconds(std::min(sample.duration, 2 * kPeerHeartbeatInterval)) /
                          to_seconds(std::max(duration, kWindow / 2)) * max_seconds /
                          std::max(max_seconds, value.get_total_seconds());
    mean.pause_seconds += weight * value.pause_seconds;
    mean.device_seconds += weight * value.device_seconds;
    mean.device_wait_seconds += weight * value.device_wait_seconds;
    mean.network_seconds += weight * value.network_seconds;
  }
  return mean;
}

double LatencyComparison::compute_limit_seconds() const {
  return std::max(to_seconds(kMaxWriteLatency), kLimitFactor * peer_seconds_);
}

}  // namespace flowdisk
