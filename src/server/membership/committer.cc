#include "server/membership/committer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/pool_version.h"
#include "placement/voluntary_eviction.h"

namespace flowdisk {
namespace {

constexpr Duration kMinProposalInterval = 20ms;
/// Every server adopts each map, so a large pool collects more changes per map.
constexpr Duration kProposalIntervalPerServer = 500us;
/// Batches the promotions of a rebuild into few map changes.
constexpr Duration kPromotionDelay = 500ms;
/// A metadata restore knows only the positions in the map.
constexpr Duration kPositionRefreshInterval = 15s;
/// The next server takes over from a committer whose read takes longer, unless the previous one was
/// slow too.
constexpr Duration kMinReadTimeout = 2 * kPeerHeartbeatInterval;
/// Just above the period at which a server of a small pool reads the map anyway.
constexpr Duration kIdleReadInterval = 2250ms;
/// The side of a partition learns of the other side's commits from etcd only.
constexpr Duration kPartitionReadInterval = 2 * kPeerHeartbeatInterval;

}  // namespace

bool Committer::reaches_etcd() const {
  return context_.maps.get_confirmation_time() >= request_time_ ||
         context_.loop.now() - request_time_ < std::max(kMinReadTimeout, 2 * read_latency_);
}

void Committer::review() {
  const PoolReports reports = collect_reports();
  if (is_proposing_ || (!tree_.is_root() && reaches_etcd())) {
    return;
  }
  const Time now = context_.loop.now();
  const Time read_time = std::max(proposal_time_, context_.maps.get_confirmation_time());
  if (now - read_time < (exchange_.is_active() ? kPartitionReadInterval : kIdleReadInterval) &&
      (!tree_.is_root() || !is_refresh_due()) &&
      (reports.local_reports.empty() ||
       plan_membership(context_.maps.get_map(), monitor_.get_neighborhood(), reports).is_empty())) {
    return;
  }
  is_proposing_ = true;
  if (context_.maps.get_confirmation_time() >= request_time_) {
    request_time_ = now;
  }
  context_.maps.propose([this] { return compute_next_map(); },
                        [this] {
                          is_proposing_ = false;
                          proposal_time_ = context_.loop.now();
                          earliest_review_time_ =
                              proposal_time_ + std::max(kMinProposalInterval,
                                                        kProposalIntervalPerServer *
                                                            context_.maps.get_map().servers_size());
                          review_timer_.start_at(earliest_review_time_);
                        });
}

bool Committer::is_refresh_due() const {
  return context_.loop.now() - refresh_time_ >= kPositionRefreshInterval ||
         leave_clock_.has_expired_leave(context_.maps.get_map(), context_.loop.now());
}

PoolReports Committer::collect_reports() {
  leave_clock_.observe_map(context_.maps.get_map(), context_.loop.now());
  PoolReports reports;
  if (tree_.is_root()) {
    reports.local_reports = relay_.list_reports();
    add_reports_of_previous_release(reports.local_reports);
  }
  exchange_.set_local_reports(reports.local_reports);
  reports.remote_reports = exchange_.list_remote_reports();
  const Time now = context_.loop.now();
  const auto has_promotions = [](const pb::MembershipReport& report) {
    return !report.promotions().empty();
  };
  promotion_time_ = std::ranges::any_of(reports.local_reports, has_promotions)
                        ? std::optional(promotion_time_.value_or(now))
                        : std::nullopt;
  reports.are_promotions_due = promotion_time_ && now - *promotion_time_ >= kPromotionDelay;
  if (!reports.local_reports.empty()) {
    reports.spaces = monitor_.list_spaces();
    reports.reserved_load = estimate_reserved_load();
  }
  return reports;
}

double Committer::estimate_reserved_load() const {
  std::vector<double> capacities{context_.device.get_statistics().device_capacity_units};
  double reserved_units = get_reserved_units(context_.device.get_load());
  for (const ServerId server : monitor_.list_up_neighbors()) {
    if (const pb::PeerHeartbeatReply& reply = monitor_.get_peer(server).reply;
        reply.has_reserved_units()) {
      capacities.push_back(reply.capacity_units());
      reserved_units += reply.reserved_units();
    }
  }
  std::ranges::sort(capacities);
  const double up_count =
      std::ranges::count_if(context_.maps.get_map().servers(), &pb::ServerEntry::is_up);
  return up_count * reserved_units / static_cast<double>(capacities.size()) /
         std::max(1.0, capacities[capacities.size() / 2]);
}

void Committer::add_reports_of_previous_release(std::vector<pb::MembershipReport>& reports) const {
  if (is_upgrade_finalized(context_.maps.get_map())) {
    return;
  }
  for (const ServerId server : monitor_.list_up_neighbors()) {
    const pb::PeerHeartbeatReply& reply = monitor_.get_peer(server).reply;
    if (monitor_.is_responsive(server) && !reply.has_can_commit() &&
        !(reply.device_problem().empty() && reply.slowness().empty())) {
      pb::MembershipReport& report = reports.emplace_back();
      report.set_server(server);
      report.set_incarnation(reply.incarnation());
      report.set_eviction_count(context_.maps.get_map().servers(server).eviction_count());
      report.set_slowness(reply.slowness());
      add_device_fault({reply.device_problem(), reply.is_stuck()},
                       context_.loop.now() - monitor_.get_peer(server).problem_time, report);
    }
  }
}

std::optional<pb::ClusterMap> Committer::compute_next_map() {
  const pb::ClusterMap& map = context_.maps.get_map();
  const Time now = context_.loop.now();
  read_latency_ = now - context_.maps.get_confirmation_time();
  PoolReports reports = collect_reports();
  if (!tree_.is_root()) {
    return std::nullopt;
  }
  reports.spaces = monitor_.list_spaces();
  reports.reserved_load = estimate_reserved_load();
  MembershipChange change = plan_membership(map, monitor_.get_neighborhood(), reports);
  if (change.is_empty() && !is_refresh_due()) {
    return std::nullopt;
  }
  change.leave_times = leave_clock_.list_leave_times(map, now);
  refresh_time_ = now;
  if (!change.promotions.empty()) {
    promotion_time_.reset();
  }
  for (const Eviction& eviction : change.evictions) {
    spdlog::warn("proposing to evict {}: {}", map.servers(eviction.server).name(), eviction.reason);
  }
  pb::ClusterMap next = change_membership(map, change);
  const bool has_new_positions = monitor_.record_positions(next);
  return has_new_positions || !change.is_empty() ? std::optional(std::move(next)) : std::nullopt;
}

}  // namespace flowdisk
