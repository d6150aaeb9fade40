#include "host/cause_analyzer.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <span>
#include <utility>

#include "placement/pool_version.h"
#include "qos/control_periods.h"
#include "qos/rate_budget.h"
#include "qos/reservation_clock.h"
#include "qos/saturation.h"

namespace flowdisk::host {
namespace {

/// An incident explains the windows that overlap it and the catch-up after it.
constexpr Duration kIncidentDuration = kPolicyWindow + 2s;
/// Admission allows 90%, so a server whose due requests take less has room for a slow peer's.
constexpr double kBusyPermille = 800;
/// In a large pool, the slowest tenth of the servers count together.
constexpr size_t kServersPerSlowServer = 10;

/// Pings time out behind a queue this long, although the server keeps answering. After a pause or a
/// partition, the delay is long for fewer periods.
constexpr Duration kLongTransitDelay = 50ms;
constexpr int kLongDelayPeriodCount = 3;

/// A cause must account for this part of the latency. Without one, nothing is saturated or slow,
/// and more requests in flight would reach the reservation.
constexpr double kMinLossFraction = 1.0 / 3;
/// The standard deviation of a standing queue's delay is below this part of its mean. That of
/// jitter is about its mean.
constexpr double kMaxQueueDeviation = 0.5;
/// An agent with this mean lag does not run for about half of the time.
constexpr Duration kStarvedLoopLag = 4ms;
/// An incident that comes this long after the start of a miss has not caused it.
constexpr Duration kMaxOnsetDelay = 1s;

/// A server that sees little of the `delay` itself has it in the network.
pb::UnmetCause get_path_cause(const ServerState& state, Duration delay) {
  return state.is_cpu_bound && 8 * state.queue_delay.value_or(0s) >= delay
             ? pb::CAUSE_SERVER_CPU
             : pb::CAUSE_SERVER_NETWORK;
}

/// Returns the mean delay at the median server. The host's own network delays all servers alike.
Duration find_typical_delay(const std::vector<DueTotals>& totals) {
  std::vector<Duration> delays;
  for (const DueTotals& due : totals) {
    if (due.count > 0) {
      delays.push_back(due.transit_delay / due.count);
    }
  }
  std::ranges::sort(delays);
  return delays[(delays.size() - 1) / 2];
}

/// Late jobs with a skew level cause no lag, and shallow queues can fill a device without a
/// backlog.
bool is_device_overloaded(const ServerLoad& load) {
  return load.deadline_lag_ms > 0 || load.urgent_backlog.get_value() >= kLagResolution ||
         load.reserved_permille > 1000 * kMaxReservedFraction;
}

/// Each period counts with its mean latency, so that a brief incident outweighs the time around it.
Diagnosis find_largest_loss(auto&& periods, bool has_overlaps) {
  double total = 0;
  std::map<pb::UnmetCause, double> cause_losses;
  std::map<Diagnosis, double> losses;
  for (const auto& period : periods) {
    total += period.mean_latency * period.total;
    for (const auto& [diagnosis, seconds] : period.losses) {
      cause_losses[diagnosis.cause] += period.mean_latency * seconds;
      losses[diagnosis] += period.mean_latency * seconds;
    }
  }
  // The nodes with one cause count together, under the name of the worst.
  losses.try_emplace({pb::CAUSE_QUEUE_DEPTH});
  // So far it has the device time of the periods in which no server was slower than its peers.
  double& unexplained_loss = cause_losses[pb::CAUSE_QUEUE_DEPTH];
  unexplained_loss = has_overlaps ? unexplained_loss : kMinLossFraction * total;
  const auto get_rank = [&](const auto& entry) {
    return std::pair(cause_losses.at(entry.first.cause), entry.second);
  };
  return std::ranges::max_element(losses, {}, get_rank)->first;
}

}  // namespace

void CauseAnalyzer::sample_pool(Time now) {
  const pb::ClusterMap* map = pool_.get_map();
  if (map == nullptr) {
    return;
  }
  totals_.resize(map->servers_size());
  membership_.observe_map(*map, now);
  detect_congested_server(now);
  std::vector<DueTotals> period_totals(totals_.size());
  DueTotals sum;
  uint64_t completed_units = 0;
  for (ServerId server = 0; server < totals_.size(); ++server) {
    const ServerState& state = pool_.get_server_state(server);
    period_totals[server] = state.due_totals - std::exchange(totals_[server], state.due_totals);
    sum = sum + period_totals[server];
    completed_units += state.completed_units;
    if (!map->servers(server).is_up() && state.outstanding_units == 0) {
      continue;
    }
    if (state.load.deadline_lag_ms > 0) {
      last_saturation_time_ = now;
    }
    if (state.is_unresponsive || state.route == RouteKind::kNone) {
      last_unresponsive_time_ = now;
      unresponsive_server_name_ = map->servers(server).name();
    }
  }
  const double rate = (completed_units - std::exchange(completed_units_, completed_units)) /
                      to_seconds(now - std::exchange(sample_time_, now) + 1ns);
  std::erase_if(periods_,
                [now](const Period& period) { return period.end_time < now - kIncidentDuration; });
  is_host_saturated_ = false;
  if (sum.count > 0) {
    const double seconds = to_seconds(sum.residence + sum.transit_time);
    Period& period = periods_.emplace_back(now, seconds / sum.count, seconds);
    const Duration host_delay = attribute_paths(period_totals, period);
    attribute_host(sum, host_delay, period);
    is_host_saturated_ = to_seconds(host_delay) > kMinLossFraction * seconds &&
                         is_saturated(sum.transit_delay / sum.count, rate);
  }
}

// A route failure resets the link's `TransitMeter`, whose new base then includes a standing queue.
// The earlier base of the direct route therefore applies for `kIncidentDuration` after a failover.
Duration CauseAnalyzer::measure_transit_delay(ServerId server, Time now) {
  const ServerState& state = pool_.get_server_state(server);
  if (state.route != RouteKind::kDirect || state.transit_time == 0s) {
    return state.transit_delay;
  }
  const Duration current_base = state.transit_time - state.transit_delay;
  const bool is_failover_recent =
      pool_.get_last_failover_time().value_or(Time::min()) >= now - kIncidentDuration;
  std::optional<Duration>& base = base_transit_times_[server];
  base = base && is_failover_recent ? std::min(*base, current_base) : current_base;
  return state.transit_time - *base;
}

// The server's own report of its queue waits in that queue, so the host compares the servers.
void CauseAnalyzer::detect_congested_server(Time now) {
  long_delay_counts_.resize(totals_.size());
  base_transit_times_.resize(totals_.size());
  std::vector<std::pair<ServerId, Duration>> delayed_servers;
  for (ServerId server = 0; server < totals_.size(); ++server) {
    const ServerState& state = pool_.get_server_state(server);
    const Duration delay = measure_transit_delay(server, now);
    if (int& count = long_delay_counts_[server]; state.reply_time > sample_time_) {
      count = delay > kLongTransitDelay ? count + 1 : 0;
    }
    if (delay > kLongTransitDelay / 2) {
      delayed_servers.emplace_back(server, delay);
    }
  }
  if (delayed_servers.size() != 1) {
    return;
  }
  const auto [server, delay] = delayed_servers.front();
  if (const ServerState& state = pool_.get_server_state(server);
      state.reply_time > sample_time_ && long_delay_counts_[server] >= kLongDelayPeriodCount) {
    last_congestion_time_ = now;
    congestion_ = {get_path_cause(state, delay), pool_.get_map()->servers(server).name()};
  }
}

Duration CauseAnalyzer::attribute_paths(const std::vector<DueTotals>& totals,
                                        Period& period) const {
  const Duration typical_delay = find_typical_delay(totals);
  Duration device_time{};
  Duration host_delay{};
  for (ServerId server = 0; server < totals.size(); ++server) {
    const DueTotals& due = totals[server];
    if (due.count == 0) {
      continue;
    }
    const ServerState& state = pool_.get_server_state(server);
    const Duration claimed_delay = state.queue_delay
                                       ? std::min(due.transit_delay, *state.queue_delay * due.count)
                                       : due.transit_delay;
    const Duration forwarder_delay =
        state.route == RouteKind::kRedirected
            ? std::clamp<Duration>(due.common_delay, 0s, due.transit_delay - claimed_delay)
            : 0s;
    // The notice of a server's delay is late, and its peers may not share the hosts' queue.
    const Duration excess =
        std::max<Duration>(0s, due.transit_delay - forwarder_delay - typical_delay * due.count);
    const Duration server_delay = std::max(claimed_delay, excess);
    const Diagnosis path{get_path_cause(state, server_delay / due.count),
                         pool_.get_map()->servers(server).name()};
    // Inside the server, a request waits for a busy loop again.
    const Duration loop_delay =
        path.cause == pb::CAUSE_SERVER_CPU ? std::min(due.residence, server_delay) : 0s;
    period.losses[path] += to_seconds(state.is_saturated ? server_delay + loop_delay
                                                         : excess + std::min(excess, loop_delay));
    period.losses[{pb::CAUSE_COORDINATOR_CAPACITY, state.forwarder_name}] +=
        to_seconds(forwarder_delay);
    device_time += due.residence - loop_delay;
    host_delay += due.transit_delay - server_delay - forwarder_delay;
  }
  period.losses[diagnose_devices(totals)] += to_seconds(device_time);
  return host_delay;
}

void CauseAnalyzer::attribute_host(const DueTotals& sum, Duration host_delay,
                                   Period& period) const {
  const double mean = to_seconds(sum.transit_delay) / sum.count;
  const double variance = sum.squared_delay / sum.count - mean * mean;
  const Duration lag = loop_lag_.get_mean_lag();
  const bool is_starved =
      lag >= kStarvedLoopLag || loop_lag_.get_stall_time() > period.end_time - kReportInterval;
  if (is_starved || variance < std::pow(kMaxQueueDeviation * mean, 2)) {
    const bool is_loop = is_starved || is_caused_by_loop(host_delay / sum.count, lag);
    period.losses[{is_loop ? pb::CAUSE_HOST_STALLED : pb::CAUSE_HOST_NETWORK}] +=
        to_seconds(host_delay);
  }
}

Diagnosis CauseAnalyzer::diagnose_periods(bool has_overlaps) const {
  Diagnosis diagnosis = find_largest_loss(periods_, has_overlaps);
  if (diagnosis.cause != pb::CAUSE_QUEUE_DEPTH && diagnosis.cause != pb::CAUSE_OVERCOMMITTED) {
    return diagnosis;
  }
  // In a busy pool, the queueing before a miss outweighs the first second of a slow server.
  const auto is_old = [this](const Period& period) {
    return period.end_time <= sample_time_ - kMaxOnsetDelay;
  };
  if (Diagnosis recent = find_largest_loss(periods_ | std::views::drop_while(is_old), has_overlaps);
      recent.cause == pb::CAUSE_SLOW_SERVER) {
    return recent;
  }
  return has_overlaps && diagnosis.cause == pb::CAUSE_QUEUE_DEPTH &&
                 is_upgrade_finalized(*pool_.get_map())
             ? Diagnosis{pb::CAUSE_OVERLAPPING_REQUESTS}
             : diagnosis;
}

// Striping spreads requests evenly, so they accumulate at the servers that are slower than the
// rest.
Diagnosis CauseAnalyzer::diagnose_devices(const std::vector<DueTotals>& totals) const {
  std::vector<ServerId> servers;
  bool is_overloaded = false;
  for (ServerId server = 0; server < totals.size(); ++server) {
    if (totals[server].count > 0) {
      servers.push_back(server);
      is_overloaded |= is_device_overloaded(pool_.get_server_state(server).load);
    }
  }
  std::ranges::sort(servers, std::greater(),
                    [&](ServerId server) { return totals[server].residence; });
  const ServerId slowest = servers.front();
  const size_t slow_count = std::max<size_t>(1, servers.size() / kServersPerSlowServer);
  Duration slow_residence{};
  for (const ServerId server : std::span(servers).first(slow_count)) {
    slow_residence += totals[server].residence;
  }
  Duration other_residence{};
  double other_permille = 0;
  bool is_other_late = false;
  for (const ServerId server : std::span(servers).subspan(slow_count)) {
    const ServerLoad& load = pool_.get_server_state(server).load;
    other_residence += totals[server].residence;
    other_permille += load.reserved_permille;
    is_other_late |= load.deadline_lag_ms > 0;
  }
  // In a small pool, the slowest server has half of the time by chance.
  const bool is_large_pool = slow_count > 1;
  const bool has_room = other_permille <= kBusyPermille * (servers.size() - slow_count) ||
                        (is_large_pool && !is_other_late);
  if (slow_residence > (is_large_pool ? 1 : 2) * other_residence && has_room) {
    const bool is_starved =
        get_path_cause(pool_.get_server_state(slowest),
                       totals[slowest].residence / totals[slowest].count) == pb::CAUSE_SERVER_CPU;
    return {is_starved ? pb::CAUSE_SERVER_CPU : pb::CAUSE_SLOW_SERVER,
            pool_.get_map()->servers(slowest).name()};
  }
  return {is_overloaded ? pb::CAUSE_OVERCOMMITTED : pb::CAUSE_QUEUE_DEPTH};
}

Diagnosis CauseAnalyzer::diagnose_failover(Time now) const {
  const auto is_recent = [now](Time time) { return time >= now - kIncidentDuration; };
  const std::optional<ServerId> slow_server = membership_.get_slow_server();
  if (slow_server && !is_recent(membership_.get_failure_time()) &&
      last_unresponsive_time_ < sample_time_) {
    // Another server may be the slowest by now. In a large pool, some server is always on leave,
    // which must not hide this host's own delays.
    if (Diagnosis diagnosis = periods_.empty() ? Diagnosis{} : diagnose_periods();
        diagnosis.cause == pb::CAUSE_SLOW_SERVER || diagnosis.cause == pb::CAUSE_SERVER_CPU ||
        diagnosis.cause == pb::CAUSE_SERVER_NETWORK || diagnosis.cause == pb::CAUSE_HOST_STALLED ||
        diagnosis.cause == pb::CAUSE_HOST_NETWORK) {
      return diagnosis;
    }
    if (is_recent(membership_.get_leave_time())) {
      return {pb::CAUSE_SLOW_SERVER, pool_.get_map()->servers(*slow_server).name()};
    }
  }
  return {pb::CAUSE_FAILOVER, is_recent(last_unresponsive_time_) ? unresponsive_server_name_ : ""};
}

Diagnosis CauseAnalyzer::find_cause(const FlowMeter::Sample& sample, Time now) const {
  const auto is_recent = [now](Time time) { return time >= now - kIncidentDuration; };
  if (sample.report.throttle() == pb::FlowReport::THROTTLE_POOL_FULL) {
    return {pb::CAUSE_POOL_FULL};
  }
  if (sample.lacks_manager) {
    return {pb::CAUSE_MANAGER_UNAVAILABLE};
  }
  if (const Time time = loop_lag_.get_stall_time();
      is_recent(time) && time < sample.miss_start_time + kMaxOnsetDelay) {
    return {pb::CAUSE_HOST_STALLED};
  }
  if (is_recent(last_congestion_time_)) {
    return congestion_;
  }
  if (is_recent(last_unresponsive_time_) ||
      is_recent(pool_.get_last_failover_time().value_or(Time::min()))) {
    return diagnose_failover(now);
  }
  if (is_recent(sample.recovery_time)) {
    return {pb::CAUSE_FAILOVER};
  }
  if (sample.is_withheld || (sample.is_limit_bound && !is_recent(last_saturation_time_))) {
    return {pb::CAUSE_LIMIT};
  }
  // A backlogged flow's requests are due, so without any only its own limit has held it back.
  if (periods_.empty()) {
    return {sample.is_unlimited ? pb::CAUSE_QUEUE_DEPTH : pb::CAUSE_LIMIT};
  }
  return diagnose_periods(sample.has_overlaps);
}

}  // namespace flowdisk::host
