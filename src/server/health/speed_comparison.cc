#include "server/health/speed_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace flowdisk {
namespace {

constexpr Duration kConfirmationTime = 2500ms;
/// For a device whose capacity estimate, itself the median of a second, agrees with its queue.
constexpr Duration kDeviceConfirmationTime = 1500ms;
/// For a device below `1 / kCollapsedDeviceFactor`. With the five slow samples that its estimate
/// needs, this is about the timeout of a device request.
constexpr Duration kCollapseConfirmationTime = 400ms;

/// Shared machines lose up to 40% of their time to the hypervisor.
constexpr double kStarvedTimeShare = 0.7;
/// A loop that its own work makes late runs for 60% of the time or more.
constexpr double kStarvedCpuShare = 0.25;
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
/// Above the imbalance of the placement.
constexpr double kEqualWriteFactor = 1.25;
/// A device this much slower than expected has failed, even if no reservation is late.
constexpr double kSlowDeviceFactor = 6;
constexpr double kCollapsedDeviceFactor = 30;
/// Moving the reads away is enough for a server above this fraction of its speed.
constexpr double kFailedSpeedFactor = 2;
/// Half of the queue that the surplus budget allows in a link, and above that of a device's window.
constexpr Duration kStandingQueueLatency = 25ms;
/// Of the data of a server that the reads have left.
constexpr double kMinWrittenShare = 0.9;
/// Processors differ by a factor of 2, and a hypervisor takes up to half of the time.
constexpr double kCpuCostFactor = 4;

constexpr std::array kRateGetters{&pb::Throughput::units, &pb::Throughput::requests,
                                  &pb::Throughput::written_units,
                                  &pb::Throughput::transferred_units};

double get_latency(const pb::SpeedReport& report) {
  return report.network_seconds() + report.device_wait_seconds() + report.device_seconds();
}

bool is_late(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  const double late_seconds = to_seconds(kLateProbeLatency);
  return get_latency(peers) < late_seconds &&
         get_latency(own) > std::max(late_seconds, kLatencyFactor * get_latency(peers));
}

/// Probes pass the overdue jobs, and do not show their wait.
bool has_backlog(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  return own.backlog_seconds() >
         std::max(to_seconds(kLateProbeLatency), kLatencyFactor * peers.backlog_seconds());
}

/// Shallow queues cannot make a server late, but they too stand inside a slow device.
bool has_device_queue(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  constexpr double kMinQueuedRequestCount = 4;
  return own.device_seconds() * own.current().requests() > kMinQueuedRequestCount &&
         own.device_seconds() > std::max({to_seconds(kStandingQueueLatency),
                                          kLatencyFactor * kLatencyFactor * peers.device_seconds(),
                                          kLatencyFactor * own.timer_delay_seconds()});
}

bool is_starved(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  return own.late_time_share() > std::max(kStarvedTimeShare, 2 * peers.late_time_share());
}

/// A device that has always been slower than the others is no failure, within limits.
double compute_expected_capacity(const pb::SpeedReport& peers, double peak_capacity) {
  return std::clamp(peak_capacity,
                    peers.device_capacity() * kSlowDeviceFactor / kCollapsedDeviceFactor,
                    peers.device_capacity());
}

/// Returns the highest ratio of a present rate to the peers'. Allows for the few requests of an
/// idle pool, which the probes' share of `proved` exceeds.
double compute_load_factor(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  constexpr double kNegligibleShare = 0.005;
  double factor = 0;
  for (const auto get_rate : kRateGetters) {
    const double peer_rate =
        (peers.current().*get_rate)() + kNegligibleShare * (peers.proved().*get_rate)();
    factor = std::max(factor, (own.current().*get_rate)() / std::max(peer_rate, 1.0));
  }
  return factor;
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
         own.current().written_units() < kEqualWriteFactor * peers.current().written_units();
}

/// The capacity estimate also falls while a busy event loop starts few jobs. Its timers are then
/// late too. A probe may wait behind the due jobs for seconds, so a job in progress counts as one.
bool has_slow_service(const pb::SpeedReport& own, const pb::SpeedReport& peers,
                      Duration oldest_job_age) {
  const double seconds = std::max(own.device_seconds(), to_seconds(oldest_job_age));
  return seconds > kLatencyFactor * own.timer_delay_seconds() &&
         seconds > 2 * peers.device_seconds();
}

/// Reads have left such a device, and its writes wait: due ones, or the overdue ones of a disk
/// without a reservation. Small durable writes lower the estimate of a healthy device too, but then
/// the peers have not proved more writes.
bool is_device_below_its_writes(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  return (is_late(own, peers) || has_backlog(own, peers)) &&
         kFailedSpeedFactor * own.current().units() < compute_expected_units(peers) &&
         kWrittenUnitFactor * own.current().written_units() < peers.proved().written_units();
}

/// The same for a link. The budget keeps its queue short, so the writes wait in the server. A
/// budget that is low for another reason leaves no queue in the link, and does not move the reads
/// away.
bool is_link_below_its_writes(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  const pb::Throughput& current = own.current();
  const bool exceeds_budget = own.network_seconds() > 2 * to_seconds(kStandingQueueLatency) &&
                              get_latency(peers) < to_seconds(kLateProbeLatency);
  return (exceeds_budget || has_backlog(own, peers)) &&
         own.network_seconds() > std::max(to_seconds(kStandingQueueLatency),
                                          kLatencyFactor * peers.network_seconds()) &&
         own.network_seconds() > kLatencyFactor * own.timer_delay_seconds() &&
         current.written_units() > kMinWrittenShare * current.transferred_units() &&
         kFailedSpeedFactor * current.units() < compute_expected_units(peers) &&
         kRequestFactor * current.requests() < peers.proved().requests() &&
         kTransferFactor * current.written_units() < peers.proved().written_units();
}

/// Compares the CPU time for the same work, so it holds whatever a tenant sends to this server. An
/// idle loop costs more per request than a busy one, which only hides a slow CPU.
bool has_slow_cpu(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  const double load_factor = std::max(1.0, compute_load_factor(own, peers));
  return is_starved(own, peers) &&
         own.cpu_share() > kCpuCostFactor * load_factor * peers.cpu_share();
}

/// Finds a process that has work and gets no core, whatever it completes in its short turns.
bool lacks_cpu_time(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  return is_starved(own, peers) && own.cpu_share() < kStarvedCpuShare;
}

std::string describe_slowness(std::string_view resource, double rate, double expected_rate) {
  return fmt::format("its {} is too slow: {:.0f} units/s, expected {:.0f}", resource, rate,
                     expected_rate);
}

std::string_view name_slow_resource(const pb::SpeedReport& own, const pb::SpeedReport& peers) {
  if (is_starved(own, peers)) {
    return "CPU";
  }
  return own.network_seconds() > get_latency(own) / 2 ? "network" : "device";
}

template <typename Getter>
double compute_median(std::span<const pb::SpeedReport* const> reports, Getter get_value) {
  std::vector<double> values;
  values.reserve(reports.size());
  for (const pb::SpeedReport* report : reports) {
    values.push_back(std::invoke(get_value, *report));
  }
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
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

pb::SpeedReport compute_median_speed(std::span<const pb::SpeedReport* const> reports) {
  using Report = pb::SpeedReport;
  Report median;
  median.set_network_seconds(compute_median(reports, &Report::network_seconds));
  median.set_device_wait_seconds(compute_median(reports, &Report::device_wait_seconds));
  median.set_device_seconds(compute_median(reports, &Report::device_seconds));
  median.set_late_time_share(compute_median(reports, &Report::late_time_share));
  median.set_cpu_share(compute_median(reports, &Report::cpu_share));
  median.set_backlog_seconds(compute_median(reports, &Report::backlog_seconds));
  median.set_device_capacity(compute_median(reports, &Report::device_capacity));
  *median.mutable_current() = compute_median_throughput(reports, &Report::current);
  *median.mutable_proved() = compute_median_throughput(reports, &Report::proved);
  return median;
}

std::optional<Slowness> diagnose_slowness(const pb::SpeedReport& own, const pb::SpeedReport& peers,
                                          double peak_capacity, Duration oldest_job_age) {
  if (lacks_cpu_time(own, peers)) {
    return Slowness{fmt::format("its CPU is too slow: the process runs for {:.0f}% of the time",
                                100 * own.cpu_share()),
                    kConfirmationTime};
  }
  if (has_slow_cpu(own, peers)) {
    return Slowness{describe_slowness("CPU", own.current().units(), compute_expected_units(peers)),
                    kConfirmationTime};
  }
  if (compute_load_factor(own, peers) > kHotLoadFactor) {
    return std::nullopt;
  }
  const double expected_capacity = compute_expected_capacity(peers, peak_capacity);
  const auto describe_device = [&](Duration confirmation_time) {
    return Slowness{describe_slowness("device", own.device_capacity(), expected_capacity),
                    confirmation_time};
  };
  const auto is_device_slower = [&](double factor) {
    return factor * own.device_capacity() < expected_capacity &&
           has_slow_service(own, peers, oldest_job_age);
  };
  if (is_device_slower(kCollapsedDeviceFactor)) {
    return describe_device(kCollapseConfirmationTime);
  }
  if (is_device_slower(kFailedSpeedFactor) && is_device_below_its_writes(own, peers)) {
    return describe_device(kDeviceConfirmationTime);
  }
  if (is_device_slower(kSlowDeviceFactor)) {
    return describe_device(kConfirmationTime);
  }
  if (is_link_below_its_writes(own, peers) ||
      (has_device_queue(own, peers) && has_low_throughput(own.current(), peers)) ||
      ((is_late(own, peers) || is_starved(own, peers)) &&
       (has_low_throughput(own.current(), peers) || has_under_half_the_throughput(own, peers)))) {
    return Slowness{describe_slowness(name_slow_resource(own, peers), own.current().units(),
                                      compute_expected_units(peers)),
                    kConfirmationTime};
  }
  return std::nullopt;
}

bool is_still_slow(const pb::SpeedReport& own, const pb::SpeedReport& peers, double peak_capacity) {
  return is_late(own, peers) || is_starved(own, peers) ||
         kFailedSpeedFactor * own.device_capacity() <
             compute_expected_capacity(peers, peak_capacity);
}

}  // namespace flowdisk
