#include "host/cause_analyzer.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "qos/rate_budget.h"

namespace flowdisk::host {
namespace {

/// An incident explains the windows that overlap it and the catch-up after it.
constexpr Duration kIncidentDuration = kPolicyWindow + 2s;
/// Per report period.
constexpr double kBacklogDecay = 0.75;
/// Striping spreads requests evenly, so they accumulate at a server that is slower than the rest.
/// Such a server has this multiple of the other servers' mean backlog.
constexpr double kSlowServerFactor = 6;
/// Pings time out behind a queue this long, although the server keeps answering. After a pause or a
/// partition, the transit time is long for fewer samples.
constexpr Duration kSlowTransitTime = 50ms;
constexpr int kSlowTransitSampleCount = 3;

}  // namespace

void CauseAnalyzer::sample_pool(bool was_host_stalled, Time now) {
  if (was_host_stalled) {
    last_stall_time_ = now;
  }
  const pb::ClusterMap* map = pool_.get_map();
  if (map == nullptr) {
    return;
  }
  backlogs_.resize(map->servers_size());
  size_t live_server_count = 0;
  for (ServerId server = 0; server < backlogs_.size(); ++server) {
    const ServerState& state = pool_.get_server_state(server);
    backlogs_[server] = kBacklogDecay * backlogs_[server] + state.outstanding_units;
    if (!map->servers(server).is_up() && state.outstanding_units == 0) {
      continue;
    }
    ++live_server_count;
    if (state.load.deadline_lag_ms > 0) {
      last_saturation_time_ = now;
    }
    if (state.is_unresponsive || state.route == RouteKind::kNone) {
      last_unresponsive_time_ = now;
    } else if (state.route == RouteKind::kRedirected) {
      last_redirect_time_ = now;
    }
  }
  sample_transit_times(now);
  if (has_slow_server(live_server_count)) {
    last_slow_server_time_ = now;
  }
}

void CauseAnalyzer::sample_transit_times(Time now) {
  slow_transit_counts_.resize(backlogs_.size());
  const Time previous_sample_time = std::exchange(sample_time_, now);
  size_t slow_server_count = 0;
  bool has_lasting_delay = false;
  for (ServerId server = 0; server < backlogs_.size(); ++server) {
    const ServerState& state = pool_.get_server_state(server);
    int& count = slow_transit_counts_[server];
    if (state.reply_time > previous_sample_time) {
      count = state.transit_time > kSlowTransitTime ? count + 1 : 0;
      has_lasting_delay |= count >= kSlowTransitSampleCount;
    }
    slow_server_count += state.transit_time > kSlowTransitTime / 2 ? 1 : 0;
  }
  if (slow_server_count == 1 && has_lasting_delay) {
    last_slow_transit_time_ = now;
  }
}

pb::UnmetCause CauseAnalyzer::find_cause(const FlowMeter::Sample& sample, Time now) const {
  const auto is_recent = [now](Time time) { return time >= now - kIncidentDuration; };
  if (sample.is_withheld) {
    return pb::CAUSE_MANAGER_UNAVAILABLE;
  }
  if (is_recent(last_stall_time_)) {
    return pb::CAUSE_HOST_STALLED;
  }
  if (is_recent(last_slow_transit_time_)) {
    return pb::CAUSE_SLOW_SERVER;
  }
  if (is_recent(sample.recovery_time) || is_recent(last_unresponsive_time_) ||
      is_recent(pool_.get_last_failover_time().value_or(Time::min()))) {
    return pb::CAUSE_FAILOVER;
  }
  if (sample.is_limit_bound && !is_recent(last_saturation_time_)) {
    return pb::CAUSE_LIMIT;
  }
  if (is_recent(last_slow_server_time_)) {
    return pb::CAUSE_SLOW_SERVER;
  }
  return is_recent(last_redirect_time_) && !is_recent(last_saturation_time_)
             ? pb::CAUSE_COORDINATOR_CAPACITY
             : pb::CAUSE_OVERCOMMITTED;
}

bool CauseAnalyzer::has_slow_server(size_t live_server_count) const {
  if (live_server_count < 2) {
    return false;
  }
  const double largest = std::ranges::max(backlogs_);
  const double others = std::accumulate(backlogs_.begin(), backlogs_.end(), 0.0) - largest;
  return largest > kSlowServerFactor * (others + 1) / static_cast<double>(live_server_count - 1);
}

}  // namespace flowdisk::host
