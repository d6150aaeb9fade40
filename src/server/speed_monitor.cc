#include "server/speed_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/machines.h"
#include "server/speed_comparison.h"

namespace flowdisk {
namespace {

/// A server that is late or looks slow probes in every round.
constexpr Duration kIdleProbeInterval = 1s;
constexpr Duration kSuccessorProbeInterval = 2s;
/// 3 s, in which every path has been tried twice.
constexpr int kMaxUnansweredProbeCount = 12;

}  // namespace

SpeedMonitor::SpeedMonitor(const ServerContext& context, Network& network, PeerMonitor& monitor,
                           std::function<Duration()> get_cpu_time)
    : context_(context),
      network_(network),
      monitor_(monitor),
      meter_(context, network, std::move(get_cpu_time)),
      round_deadline_(context.loop.now() + kPeerHeartbeatInterval) {
  round_timer_.start_at(round_deadline_);
}

void SpeedMonitor::run_round() {
  const Time now = context_.loop.now();
  const pb::SpeedReport& own = *monitor_.get_own_report().mutable_speed() =
      meter_.measure_speed(now - std::exchange(round_deadline_, now + kPeerHeartbeatInterval));
  round_timer_.start_at(round_deadline_);
  peak_capacity_ = std::max(peak_capacity_, own.device_capacity());
  const int unanswered_count = meter_.get_network_probe().get_unanswered_count();
  monitor_.set_drops_large_messages(unanswered_count >= kMaxUnansweredProbeCount);
  probe_successor(unanswered_count < kMaxUnansweredProbeCount / 3);
  const std::vector<ServerId> peers = list_reference_peers();
  const bool is_slow = compare_speed(peers);
  slow_time_ = is_slow ? now : slow_time_;
  if (is_slow || meter_.get_probe_latency() > kLateProbeLatency ||
      probe_time_ <= now - kIdleProbeInterval) {
    probe_time_ = now;
    send_probes(peers);
  }
}

bool SpeedMonitor::answers_probes(ServerId peer) const {
  return monitor_.is_responsive(peer) && monitor_.get_peer(peer).reply.has_speed();
}

std::optional<ServerId> SpeedMonitor::find_successor() const {
  const auto server_count = static_cast<ServerId>(context_.maps.get_map().servers_size());
  for (ServerId step = 1; step < server_count; ++step) {
    if (const ServerId peer = (context_.maps.get_own_id() + step) % server_count;
        answers_probes(peer)) {
      return peer;
    }
  }
  return std::nullopt;
}

void SpeedMonitor::probe_successor(bool is_own_network_healthy) {
  const std::optional<ServerId> successor =
      is_own_network_healthy ? find_successor() : std::nullopt;
  if (std::exchange(successor_, successor) != successor) {
    successor_probe_.emplace(context_, network_);
  }
  const int unanswered_count = successor ? successor_probe_->get_unanswered_count() : 0;
  monitor_.set_dropping_peer(unanswered_count >= kMaxUnansweredProbeCount ? successor
                                                                          : std::nullopt);
  const Time now = context_.loop.now();
  if (successor &&
      (unanswered_count > 0 || successor_probe_time_ <= now - kSuccessorProbeInterval)) {
    successor_probe_time_ = now;
    successor_probe_->send_probe({&*successor, 1});
  }
}

std::vector<ServerId> SpeedMonitor::list_reference_peers() const {
  std::vector<ServerId> peers = monitor_.list_up_peers();
  std::erase_if(peers, [&](ServerId peer) { return !answers_probes(peer); });
  return peers;
}

bool SpeedMonitor::compare_speed(const std::vector<ServerId>& peers) {
  pb::PeerHeartbeatReply& report = monitor_.get_own_report();
  const std::string previous_reason = std::exchange(*report.mutable_slowness(), {});
  const Time now = context_.loop.now();
  const Duration elapsed = now - std::exchange(comparison_time_, now);
  const Duration evidence = std::exchange(evidence_, std::max<Duration>(evidence_ - elapsed, 0s));
  // One peer could be unusually fast, and a full log holds the probes back with all other writes.
  if (peers.size() < 2 || !context_.store.can_accept(ExtentKind::kData)) {
    return false;
  }
  std::vector<const pb::SpeedReport*> reports;
  reports.reserve(peers.size());
  for (const ServerId peer : peers) {
    reports.push_back(&monitor_.get_peer(peer).reply.speed());
  }
  const pb::SpeedReport median = compute_median_speed(reports);
  if (!context_.maps.is_up()) {
    return is_still_slow(report.speed(), median, peak_capacity_);
  }
  std::optional<Slowness> slowness =
      diagnose_starvation(report.speed(), median, meter_.get_cpu_share());
  if (!slowness) {
    slowness = diagnose_slowness(report.speed(), median, peak_capacity_);
  }
  if (!slowness) {
    return false;
  }
  // One pause of this process is one observation.
  evidence_ = std::min(evidence + std::min(elapsed, 2 * kPeerHeartbeatInterval),
                       slowness->confirmation_time + kPeerHeartbeatInterval);
  if (evidence_ > slowness->confirmation_time) {
    if (previous_reason.empty()) {
      spdlog::warn(
          "this server asks for its eviction, because {}; it measured {}, and its peers {}",
          slowness->reason, report.speed().ShortDebugString(), median.ShortDebugString());
    }
    report.set_slowness(slowness->reason);
  }
  return true;
}

void SpeedMonitor::send_probes(std::vector<ServerId> peers) {
  const auto is_local = [&](ServerId peer) {
    return share_machine(context_.maps.get_map(), context_.maps.get_own_id(), peer);
  };
  if (!std::ranges::all_of(peers, is_local)) {
    std::erase_if(peers, is_local);
  }
  meter_.send_probes(peers);
}

}  // namespace flowdisk
