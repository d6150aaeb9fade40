#include "server/membership/restart_coordinator.h"

#include <spdlog/spdlog.h>

#include "placement/planned_restart.h"

namespace flowdisk {
namespace {

constexpr Duration kLeaveTimeout = 3s;
/// The servers of a machine commit one after another. Each serves its groups until then.
constexpr Duration kLargePoolLeaveTimeout = 30s;
/// Lets the new map reach the peers and hosts, so that no request waits for this process.
constexpr Duration kExitDelay = 200ms;
constexpr Duration kReviewInterval = 1s;

}  // namespace

RestartCoordinator::RestartCoordinator(const ServerContext& context, const PeerMonitor& monitor)
    : context_(context), monitor_(monitor) {
  review_timer_.start_after(kReviewInterval);
}

void RestartCoordinator::leave_pool(Duration timeout, Task on_done) {
  if (is_leaving()) {
    return;
  }
  own_timeout_ = timeout;
  on_left_ = std::move(on_done);
  if (timeout == 0s || !context_.maps.is_up()) {
    exit_timer_.start_soon();
    return;
  }
  exit_timer_.start_after(context_.maps.is_large() ? kLargePoolLeaveTimeout : kLeaveTimeout);
  propose_leave();
}

void RestartCoordinator::propose_leave() {
  context_.maps.propose([this] { return compute_leave(); }, lifetime_.guard([this] {
    if (context_.maps.is_up() && !is_refused_) {
      propose_leave();
    } else if (exit_timer_.is_pending()) {
      exit_timer_.start_no_later_than(context_.loop.now() + (is_refused_ ? 0s : kExitDelay));
    }
  }));
}

std::optional<pb::ClusterMap> RestartCoordinator::compute_leave() {
  if (!context_.maps.is_up()) {
    return std::nullopt;
  }
  const ServerId own_id = context_.maps.get_own_id();
  Result<pb::ClusterMap> next =
      plan_restart(context_.maps.get_map(), {&own_id, 1},
                   std::chrono::ceil<std::chrono::seconds>(*own_timeout_).count());
  is_refused_ = !next;
  if (!next) {
    spdlog::warn("stopping as in a failure: {}", next.error().message);
    return std::nullopt;
  }
  monitor_.record_positions(*next);
  return std::move(*next);
}

void RestartCoordinator::review_absences() {
  const auto schedule_review = [this] { review_timer_.start_after(kReviewInterval); };
  if (list_expired_servers().empty()) {
    schedule_review();
    return;
  }
  context_.maps.propose(
      [this]() -> std::optional<pb::ClusterMap> {
        const std::vector<ServerId> servers = list_expired_servers();
        if (servers.empty()) {
          return std::nullopt;
        }
        return end_planned_restart(context_.maps.get_map(), servers,
                                   "has not returned from a planned restart");
      },
      schedule_review);
}

std::vector<ServerId> RestartCoordinator::list_expired_servers() {
  const pb::ClusterMap& map = context_.maps.get_map();
  const Time now = context_.loop.now();
  std::vector<ServerId> servers;
  for (ServerId server = 0; std::cmp_less(server, map.servers_size()); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    // A server that is down may have missed the end of one restart and the start of the next.
    if (!is_restarting(entry) || !context_.maps.is_up()) {
      absences_.erase(server);
      continue;
    }
    Absence& absence = absences_[server];
    const std::pair identity(entry.incarnation(), entry.restart_timeout_seconds());
    if (std::exchange(absence.incarnation_and_timeout, identity) != identity) {
      absence.deadline = now + 1s * entry.restart_timeout_seconds();
    }
    if (absence.deadline <= now) {
      servers.push_back(server);
    }
  }
  return servers;
}

}  // namespace flowdisk
