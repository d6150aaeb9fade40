#include "replication/route_monitor.h"

#include <absl/functional/function_ref.h>

#include "placement/pool_version.h"
#include "runtime/tick_time.h"

namespace flowdisk {
namespace {

/// Each step pings one idle route, and opens one standby route.
constexpr Duration kRotationInterval = 250ms;
/// A route that has answered within this time counts as known to work.
constexpr Duration kAnswerLifetime = 1500ms;
constexpr uint64_t kStepsPerPeriodicPing = 8;
/// Forwarders, and servers of release 0.2.1, close a connection that is silent for twice as long.
constexpr Duration kKeepalivePingDelay = 10s;
constexpr Duration kMinPingRoundInterval = 1s;
/// The routes that are pinged to tell a failed server from a failed first hop.
constexpr size_t kWitnessCount = 2;

/// Calls `visit` for the links from `index` on, at most once each, until it has returned true
/// `count` times. Advances `index`.
void rotate_links(const PoolView& pool, size_t& index, size_t count,
                  absl::FunctionRef<bool(RouteSet&)> visit) {
  for (size_t step = 0; step < pool.links.size() && count > 0; ++step) {
    count -= visit(pool.links[index++ % pool.links.size()]->get_routes()) ? 1 : 0;
  }
}

}  // namespace

RouteMonitor::RouteMonitor(const PoolView& pool, std::string_view host_name)
    : pool_(pool), host_name_(host_name) {
  rotation_timer_.start_after(pool_.loop.generate_jitter(kRotationInterval));
}

void RouteMonitor::run_rotation_step() {
  rotation_timer_.start_at(compute_next_tick(pool_.loop.now(), kRotationInterval, host_name_));
  rotate_links(pool_, ping_index_, 1,
               [](RouteSet& routes) { return routes.ping_oldest_route(kAnswerLifetime); });
  rotate_links(pool_, standby_index_, 1, [](RouteSet& routes) { return routes.open_standby(); });
  if (++step_count_ % kStepsPerPeriodicPing == 0) {
    send_periodic_pings();
  }
}

void RouteMonitor::send_periodic_pings() {
  const bool allows_silence = pool_.map && is_upgrade_finalized(*pool_.map);
  for (const auto& link : pool_.links) {
    // Writes are refused without a request while a server is full, so a lost notice must not last.
    if (link->get_state().is_full) {
      link->get_routes().ping_idle_routes(kAnswerLifetime);
    } else if (!allows_silence || link->get_state().route == RouteKind::kRedirected) {
      link->get_routes().ping_idle_routes(kKeepalivePingDelay);
    }
  }
}

void RouteMonitor::handle_echo_request() {
  if (pool_.loop.now() >= next_refresh_time_) {
    next_refresh_time_ = pool_.loop.now() + kMinPingRoundInterval;
    for (const auto& link : pool_.links) {
      while (link->get_routes().ping_oldest_route(kMinPingRoundInterval / 2)) {
      }
    }
  }
}

void RouteMonitor::handle_overdue_ping(const Route& route) {
  const Time now = pool_.loop.now();
  const FirstHop hop{route.forwarder_name, route.target.path};
  Time& next_time = next_diagnosis_times_[hop];
  if (now < next_time) {
    return;
  }
  next_time = now + kBusyCheckInterval / 2;
  size_t overdue_count = 0;
  size_t pending_count = 0;
  for (const auto& link : pool_.links) {
    const Route* other = link->get_routes().find_route(hop);
    if (other == nullptr) {
      continue;
    }
    if (other->answer_time > *route.ping_time) {
      return;
    }
    if (other->ping_time) {
      ++(now - *other->ping_time >= kPingDelay ? overdue_count : pending_count);
    }
  }
  const auto ping_hop = [&](RouteSet& routes) { return routes.ping_hop(hop); };
  if (overdue_count > 1) {
    next_time = now + kMinPingRoundInterval;
    rotate_links(pool_, witness_index_, pool_.links.size(), ping_hop);
  } else if (pending_count < kWitnessCount) {
    rotate_links(pool_, witness_index_, kWitnessCount - pending_count, ping_hop);
  }
}

}  // namespace flowdisk
