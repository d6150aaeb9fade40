#include "server/health/speed_comparison.h"

#include <fmt/format.h>

#include <algorithm>

namespace flowdisk {
namespace {

/// For a device below `1 / kCollapsedDeviceFactor`. About the timeout of a device request.
constexpr Duration kCollapseConfirmationTime = 750ms;

/// Shared machines lose up to 40% of their time to the hypervisor.
constexpr double kStarvedTimeShare = 0.7;
/// For a process that hardly runs, so that its own work explains none of the delay.
constexpr double kFrozenTimeShare = 0.5;
/// A late server's probes take this many times as long as its peers'.
constexpr double kLatencyFactor = 4;
/// A server with this many times its peers' load may be late because of that load.
constexpr double kHotLoadFactor = 2;
/// A late server has failed if its peers have proved this many times its units.
constexpr double kUnitFactor = 3;
/// The same for the other rates, one of which a change of the workload would raise.
/// Writes cannot avoid a slow server, so they fall less than its units do.
constexpr double kRequestFactor = 2.5;
constexpr double kTransferFactor = 2.5;
constexpr double kWrittenUnitFactor = 1.5;
/// A device this much slower than expected has failed, even if no reservation is late.
constexpr double kSlowDeviceFactor = 6;
constexpr double kCollapsedDeviceFactor = 30;
/// A device is too slow while due jobs wait for it if it has under this fraction of its own peak
/// and of the peers' capacity, or under the next fraction of the peers' alone.
constexpr double kMinPeakFraction = 0.85;
constexpr double kMinPeerFraction = 0.1;

bool is_late(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  return get_latency(peers) < to_seconds(kLateProbeLatency) &&
         get_latency(own) >
             std::max(to_seconds(kLateProbeLatency), kLatencyFactor * get_latency(peers));
}

bool has_late_timers(const pb::SpeedReport& own, const pb::SpeedReport& peers, double time_share) {
  return own.late_time_share() > std::max(time_share, 2 * peers.late_time_share());
}

/// A device that has always been slower than the others is no failure, within limits.
double compute_expected_capacity(const pb::SpeedReport& peers, double peak_capacity) {
  return std::clamp(peak_capacity,
                    peers.device_capacity() * kSlowDeviceFactor / kCollapsedDeviceFactor,
                    peers.device_capacity());
}

/// What the peers have proved no longer holds if their devices have slowed down since.
double compute_expected_units(const pb::SpeedReport& peers) {
  return std::min(peers.proved().units(), peers.device_capacity());
}

bool has_low_throughput(const pb::Throughput& current, const pb::SpeedReport& peers) {
  return kUnitFactor * current.units() < compute_expected_units(peers) &&
         kRequestFactor * current.requests() < peers.proved().requests() &&
         kTransferFactor * current.transferred_units() < peers.proved().transferred_units() &&
         kWrittenUnitFactor * current.written_units() < peers.proved().written_units();
}

/// Needs no allowance for a change of the workload, because it compares the same second.
bool has_under_half_the_throughput(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  return get_latency(own) > 2 * to_seconds(kLateProbeLatency) &&
         2 * own.current().units() < peers.current().units() &&
         2 * own.current().requests() < peers.current().requests() &&
         2 * own.current().transferred_units() < peers.current().transferred_units() &&
         own.current().written_units() < kEqualLoadFactor * peers.current().written_units();
}

/// Disks that wait for this server send less to its peers, whose throughput then understates the
/// difference in speed. An expensive workload lowers the estimate of the busiest device too, but
/// that device serves more units than its peers.
bool is_device_bottleneck(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  return is_late(own, peers) &&
         own.device_wait_seconds() >
             kLatencyFactor * std::max(own.timer_delay_seconds(), own.network_seconds()) &&
         own.current().units() < peers.current().units() &&
         own.current().requests() < kEqualLoadFactor * peers.current().requests() &&
         own.current().written_units() < kEqualLoadFactor * peers.current().written_units();
}

/// The capacity estimate also falls while a busy event loop starts few jobs. Its timers are then
/// late too.
bool has_slow_device_probes(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  return own.device_seconds() > kLatencyFactor * own.timer_delay_seconds() &&
         own.device_seconds() > 2 * peers.device_seconds();
}

std::string describe_slowness(std::string_view resource, double rate, double expected_rate) {
  return fmt::format("its {} is too slow: {:.0f} units/s, expected {:.0f}", resource, rate,
                     expected_rate);
}

template <typename Getter>
double compute_median(std::span<const pb::SpeedReport* const> reports, Getter get_value) {
  std::vector<double> values;
  values.reserve(reports.size());
  for (const pb::SpeedReport* report : reports) {
    values.push_back(std::invoke(get_value, *report));
  }
  return compute_median_value(std::move(values));
}

pb::Throughput compute_median_throughput(std::span<const pb::SpeedReport* const> reports,
                                         const pb::Throughput& (pb::SpeedReport::*get_throughput)()
                                             const) {
  const auto compute_rate = [&](double (pb::Throughput::*get_rate)() const) {
    return compute_median(reports, [&](const pb::SpeedReport& report) {
      return ((report.*get_throughput)().*get_rate)();
    });
  };
  pb::Throughput median;
  median.set_units(compute_rate(&pb::Throughput::units));
  median.set_requests(compute_rate(&pb::Throughput::requests));
  median.set_written_units(compute_rate(&pb::Throughput::written_units));
  median.set_transferred_units(compute_rate(&pb::Throughput::transferred_units));
  return median;
}

}  // namespace

double get_latency(const pb::SpeedReport& report) {
  return report.network_seconds() + report.device_wait_seconds() + report.device_seconds();
}

bool is_starved(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  return has_late_timers(own, peers, kStarvedTimeShare);
}

bool is_cpu_saturated(const pb::SpeedReport& own, const pb::SpeedReport& peers, double cpu_share) {
  return is_starved(own, peers) && cpu_share >= kSaturatedCpuShare;
}

double compute_median_value(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

pb::SpeedReport compute_median_speed(std::span<const pb::SpeedReport* const> reports) {
  using Report = pb::SpeedReport;
  Report median;
  median.set_network_seconds(compute_median(reports, &Report::network_seconds));
  median.set_device_wait_seconds(compute_median(reports, &Report::device_wait_seconds));
  median.set_device_seconds(compute_median(reports, &Report::device_seconds));
  median.set_late_time_share(compute_median(reports, &Report::late_time_share));
  median.set_device_capacity(compute_median(reports, &Report::device_capacity));
  *median.mutable_current() = compute_median_throughput(reports, &Report::current);
  *median.mutable_proved() = compute_median_throughput(reports, &Report::proved);
  return median;
}

std::optional<Slowness> diagnose_starvation(const pb::SpeedReport& own,
                                            const pb::SpeedReport& peers, double cpu_share) {
  if (!has_late_timers(own, peers, kFrozenTimeShare) || cpu_share >= kStarvedCpuShare) {
    return std::nullopt;
  }
  return Slowness{
      fmt::format("its CPU is too slow: the process runs for {:.0f}% of the time", 100 * cpu_share),
      kConfirmationTime};
}

std::optional<Slowness> diagnose_slowness(const pb::SpeedReport& own, const pb::SpeedReport& peers,
                                          double peak_capacity) {
  if (is_hot(own, peers)) {
    return std::nullopt;
  }
  const double expected_capacity = compute_expected_capacity(peers, peak_capacity);
  // On a saturated event loop, the estimate can fall below the present throughput.
  const double capacity = own.late_time_share() > kStarvedTimeShare
                              ? std::max(own.device_capacity(), own.current().units())
                              : own.device_capacity();
  if ((kSlowDeviceFactor * capacity < expected_capacity && has_slow_device_probes(own, peers)) ||
      (has_degraded_device(own, peers, peak_capacity) && is_device_bottleneck(own, peers))) {
    // A probe write takes several iterations of a saturated event loop.
    const std::string_view resource =
        has_frequent_pauses(own, peers) ? kCpuResource : kDeviceResource;
    const bool has_collapsed = kCollapsedDeviceFactor * own.device_capacity() < expected_capacity;
    return Slowness{
        .reason = describe_slowness(resource, own.device_capacity(), expected_capacity),
        .confirmation_time = has_collapsed ? kCollapseConfirmationTime : kConfirmationTime,
        .is_device = resource == kDeviceResource,
        .is_collapse = has_collapsed && !is_starved(own, peers),
        .relative_speed = own.device_capacity() / peers.device_capacity()};
  }
  // Without requests, a late server's throughput is that of its probes, and says nothing.
  const bool delays_requests = is_late(own, peers) && own.current().requests() > 0;
  if ((delays_requests || is_starved(own, peers)) &&
      (has_low_throughput(own.current(), peers) || has_under_half_the_throughput(own, peers))) {
    const std::string_view resource =
        name_slow_resource(own, peers, own.network_seconds() > get_latency(own) / 2);
    return Slowness{
        .reason = describe_slowness(resource, own.current().units(), compute_expected_units(peers)),
        .confirmation_time = kConfirmationTime,
        .is_device = resource == kDeviceResource,
        .is_network = resource == kNetworkResource,
        .relative_speed = compute_relative_speed(own, peers)};
  }
  return std::nullopt;
}

double compute_relative_speed(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  return own.current().units() / std::max(1.0, compute_expected_units(peers));
}

std::string_view name_slow_resource(const pb::SpeedReport& own, const pb::SpeedReport& peers,
                                    bool is_network_late) {
  if (has_frequent_pauses(own, peers)) {
    return kCpuResource;
  }
  return is_network_late ? kNetworkResource : kDeviceResource;
}

// Allows for the few requests of an idle pool, which the probes' share of `proved` exceeds.
bool is_hot(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  constexpr double kNegligibleShare = 0.01;
  return std::ranges::any_of(
      std::array{&pb::Throughput::units, &pb::Throughput::requests, &pb::Throughput::written_units,
                 &pb::Throughput::transferred_units},
      [&](auto get_rate) {
        return (own.current().*get_rate)() > kHotLoadFactor * (peers.current().*get_rate)() +
                                                 kNegligibleShare * (peers.proved().*get_rate)();
      });
}

bool has_degraded_device(const pb::SpeedReport& own, const pb::SpeedReport& peers,
                         double peak_capacity) {
  return own.device_capacity() <
         std::max(kMinPeakFraction * std::min(peak_capacity, peers.device_capacity()),
                  kMinPeerFraction * peers.device_capacity());
}

bool has_frequent_pauses(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  return has_late_timers(own, peers, kPausedTimeShare);
}

bool is_still_slow(const pb::SpeedReport& own, const pb::SpeedReport& peers, double peak_capacity) {
  return is_late(own, peers) || is_starved(own, peers) ||
         has_degraded_device(own, peers, peak_capacity);
}

}  // namespace flowdisk
