#include "host/cause_analyzer.h"

#include <algorithm>
#include <map>
#include <utility>

#include "qos/rate_budget.h"
#include "qos/saturation.h"

namespace flowdisk::host {
namespace {

/// An incident explains the windows that overlap it and the catch-up after it.
constexpr Duration kIncidentDuration = kPolicyWindow + 2s;
/// Admission allows 90%, so a server whose due requests take less has room for a slow peer's.
constexpr double kBusyPermille = 800;

/// Pings time out behind a queue this long, although the server keeps answering. After a pause or a
/// partition, the delay is long for fewer periods.
constexpr Duration kLongTransitDelay = 50ms;
constexpr int kLongDelayPeriodCount = 3;

bool is_own_cause(pb::UnmetCause cause) {
  return cause == pb::CAUSE_HOST_STALLED || cause == pb::CAUSE_HOST_NETWORK;
}

pb::UnmetCause get_path_cause(const ServerState& state) {
  return state.is_cpu_bound ? pb::CAUSE_SERVER_CPU : pb::CAUSE_SERVER_NETWORK;
}

/// The time that requests lost to one cause, and the node with the largest part.
struct Loss {
  Duration total{};
  Duration largest_part{};
  std::string node_name;

  void add_part(Duration part, const std::string& name = {}) {
    total += part;
    if (part > largest_part) {
      largest_part = part;
      node_name = name;
    }
  }
};

}  // namespace

void CauseAnalyzer::sample_pool(Time now) {
  const pb::ClusterMap* map = pool_.get_map();
  if (map == nullptr) {
    return;
  }
  totals_.resize(map->servers_size());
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
    periods_.push_back({now, diagnose_latency(period_totals), seconds * seconds / sum.count});
    is_host_saturated_ = is_own_cause(periods_.back().diagnosis.cause) &&
                         is_saturated(sum.transit_delay / sum.count, rate);
  }
}

// The server's own report of its queue waits in that queue, so the host compares the servers.
void CauseAnalyzer::detect_congested_server(Time now) {
  long_delay_counts_.resize(totals_.size());
  std::vector<ServerId> delayed_servers;
  for (ServerId server = 0; server < totals_.size(); ++server) {
    const ServerState& state = pool_.get_server_state(server);
    if (int& count = long_delay_counts_[server]; state.reply_time > sample_time_) {
      count = state.transit_delay > kLongTransitDelay ? count + 1 : 0;
    }
    if (state.transit_delay > kLongTransitDelay / 2) {
      delayed_servers.push_back(server);
    }
  }
  if (delayed_servers.size() != 1) {
    return;
  }
  const ServerId server = delayed_servers.front();
  if (const ServerState& state = pool_.get_server_state(server);
      state.reply_time > sample_time_ && long_delay_counts_[server] >= kLongDelayPeriodCount) {
    last_congestion_time_ = now;
    congestion_ = {get_path_cause(state), pool_.get_map()->servers(server).name()};
  }
}

Diagnosis CauseAnalyzer::diagnose_latency(const std::vector<DueTotals>& totals) const {
  // Keyed by cause, where `CAUSE_OVERCOMMITTED` stands for all time in the devices' queues.
  std::map<pb::UnmetCause, Loss> losses;
  int64_t count = 0;
  for (ServerId server = 0; server < totals.size(); ++server) {
    const ServerState& state = pool_.get_server_state(server);
    const DueTotals& due = totals[server];
    count += due.count;
    losses[pb::CAUSE_QUEUE_DEPTH].add_part(due.transit_time - due.transit_delay);
    const Duration server_delay = state.queue_delay
                                      ? std::min(due.transit_delay, *state.queue_delay * due.count)
                                      : due.transit_delay;
    // Inside the server, a request waits for a busy loop again.
    const Duration loop_delay = state.is_cpu_bound ? std::min(due.residence, server_delay) : 0s;
    losses[pb::CAUSE_OVERCOMMITTED].add_part(due.residence - loop_delay);
    losses[get_path_cause(state)].add_part(server_delay + loop_delay,
                                           pool_.get_map()->servers(server).name());
    const Duration forwarder_delay =
        state.route == RouteKind::kRedirected
            ? std::clamp<Duration>(due.common_delay, 0s, due.transit_delay - server_delay)
            : 0s;
    losses[pb::CAUSE_COORDINATOR_CAPACITY].add_part(forwarder_delay, state.forwarder_name);
    losses[pb::CAUSE_HOST_NETWORK].add_part(due.transit_delay - server_delay - forwarder_delay);
  }
  const auto& [cause, loss] =
      *std::ranges::max_element(losses, {}, [](const auto& entry) { return entry.second.total; });
  if (cause == pb::CAUSE_OVERCOMMITTED) {
    return diagnose_devices(totals);
  }
  if (cause == pb::CAUSE_HOST_NETWORK &&
      is_caused_by_loop(loss.total / count, loop_lag_.get_mean_lag())) {
    return {pb::CAUSE_HOST_STALLED};
  }
  return {cause, loss.node_name};
}

// Striping spreads requests evenly, so they accumulate at a server that is slower than the rest.
Diagnosis CauseAnalyzer::diagnose_devices(const std::vector<DueTotals>& totals) const {
  const auto slowest = static_cast<ServerId>(
      std::ranges::max_element(totals, {}, &DueTotals::residence) - totals.begin());
  Duration other_residence{};
  double other_permille = 0;
  int other_count = 0;
  bool is_late = false;
  for (ServerId server = 0; server < totals.size(); ++server) {
    if (totals[server].count == 0) {
      continue;
    }
    const ServerLoad& load = pool_.get_server_state(server).load;
    is_late |= load.deadline_lag_ms > 0;
    if (server != slowest) {
      other_residence += totals[server].residence;
      other_permille += load.reserved_permille;
      ++other_count;
    }
  }
  // With twice the time of all others, a pool of two servers needs a real difference too.
  if (totals[slowest].residence > 2 * other_residence &&
      other_permille <= kBusyPermille * other_count) {
    return {pb::CAUSE_SLOW_SERVER, pool_.get_map()->servers(slowest).name()};
  }
  return {is_late ? pb::CAUSE_OVERCOMMITTED : pb::CAUSE_QUEUE_DEPTH};
}

Diagnosis CauseAnalyzer::find_cause(const FlowMeter::Sample& sample, Time now) const {
  const auto is_recent = [now](Time time) { return time >= now - kIncidentDuration; };
  if (sample.is_withheld) {
    return {pb::CAUSE_MANAGER_UNAVAILABLE};
  }
  if (is_recent(loop_lag_.get_stall_time())) {
    return {pb::CAUSE_HOST_STALLED};
  }
  if (is_recent(last_congestion_time_)) {
    return congestion_;
  }
  if (is_recent(last_unresponsive_time_)) {
    return {pb::CAUSE_FAILOVER, unresponsive_server_name_};
  }
  if (is_recent(sample.recovery_time) ||
      is_recent(pool_.get_last_failover_time().value_or(Time::min()))) {
    return {pb::CAUSE_FAILOVER};
  }
  if (sample.is_limit_bound && !is_recent(last_saturation_time_)) {
    return {pb::CAUSE_LIMIT};
  }
  // A backlogged flow's requests are due, so without any only its own limit has held it back.
  return periods_.empty() ? Diagnosis{pb::CAUSE_LIMIT}
                          : std::ranges::max(periods_, {}, &Period::severity).diagnosis;
}

}  // namespace flowdisk::host
