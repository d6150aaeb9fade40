#include "server/health/speed_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/machines.h"
#include "placement/pool_version.h"
#include "placement/voluntary_eviction.h"
#include "server/health/failure_detection.h"
#include "server/health/speed_comparison.h"
#include "server/storage_server.h"

namespace flowdisk {
namespace {

/// A server that is late or looks slow probes in every round.
constexpr Duration kIdleProbeInterval = 1s;
/// Replaces a longer `Slowness::confirmation_time` after a return to more groups, which is likely
/// to fail. After a reduction, the backlog must drain first.
constexpr Duration kTrialConfirmationTime = 1s;
/// Of the capacity. Reservations hold below it.
constexpr double kMaxReservedShare = 0.9;
/// From this size on, the leave of a machine costs at most the tenth that admission leaves free.
constexpr size_t kMinMachineCountForLateness = 10;

}  // namespace

SpeedMonitor::SpeedMonitor(const ServerContext& context, Network& network, PeerMonitor& monitor,
                           std::function<Duration()> get_cpu_time)
    : context_(context),
      monitor_(monitor),
      meter_(context, network, std::move(get_cpu_time)),
      round_deadline_(context.loop.now() + kPeerHeartbeatInterval) {
  round_timer_.start_at(round_deadline_);
}

bool SpeedMonitor::has_proved_recovery() const {
  const bool was_paused_without_load = has_requested_eviction() && !was_network_slow_ &&
                                       slow_time_ > evidence_time_ + kUnloadingTime;
  return was_device_slow_ ||
         (!was_cpu_saturated_ && (was_paused_without_load ||
                                  meter_.get_network_probe().get_fast_reply_time() > slow_time_));
}

void SpeedMonitor::run_round() {
  const Time now = context_.loop.now();
  pb::SpeedReport& own = *monitor_.get_own_report().mutable_speed() =
      meter_.measure_speed(now - std::exchange(round_deadline_, now + kPeerHeartbeatInterval),
                           /*tracks_pauses=*/is_leave_cheap());
  round_timer_.start_at(round_deadline_);
  peak_capacity_ = std::max(peak_capacity_, own.device_capacity());
  if (meter_.get_network_probe().has_unanswered_probes()) {
    // Either end may lose them. `LinkProber` finds the links, and the committer decides.
    own.clear_network_seconds();
  }
  const pb::ServerEntry& entry = context_.maps.get_own_entry();
  const uint32_t quarters = count_served_quarters(entry);
  if (const uint32_t previous = std::exchange(served_quarters_, quarters);
      previous != quarters && is_on_trial(entry)) {
    has_taken_groups_ = quarters > previous;
    // The evidence was for another load.
    evidence_ = {};
    latency_.clear_rounds();
  }
  const std::vector<ServerId> peers = list_reference_peers();
  const bool is_slow = compare_speed(peers);
  context_.device.set_awaiting_eviction(is_departing(entry) && !is_on_trial(entry));
  slow_time_ = is_slow ? now : slow_time_;
  // Without load, the device's capacity would be measured only every 5 s.
  if (is_slow && (!context_.maps.is_up() || quarters == 0) &&
      capacity_time_ <= now - kIdleProbeInterval) {
    capacity_time_ = Time::max();
    context_.device.measure_capacity(
        lifetime_.guard([this] { capacity_time_ = context_.loop.now(); }));
  }
  if (is_slow || is_on_trial(entry) || meter_.get_probe_latency() > kLateProbeLatency ||
      probe_time_ <= now - kIdleProbeInterval) {
    probe_time_ = now;
    meter_.send_probes(list_probed_peers(peers));
  }
}

std::vector<ServerId> SpeedMonitor::list_reference_peers() const {
  std::vector<ServerId> peers = monitor_.list_up_neighbors();
  std::erase_if(peers, [&](ServerId peer) {
    return !monitor_.is_responsive(peer) || !monitor_.get_peer(peer).reply.has_speed();
  });
  return peers;
}

bool SpeedMonitor::compare_speed(const std::vector<ServerId>& peers) {
  pb::PeerHeartbeatReply& report = monitor_.get_own_report();
  const pb::ServerEntry& entry = context_.maps.get_own_entry();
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
    peer_latencies_.record_report(peer, *reports.back(), elapsed);
  }
  const pb::SpeedReport median = compute_median_speed(reports);
  latency_.record_round({.duration = elapsed,
                         .latency = meter_.get_write_latency(),
                         .peer_latency = peer_latencies_.compute_median(peers),
                         .cpu_share = meter_.get_cpu_share(),
                         .is_leave_cheap = is_on_trial(entry) || is_leave_cheap()},
                        report.speed(), median);
  has_high_latency_ &= !latency_.has_recovered();
  if (lacks_headroom()) {
    congested_time_ = now;
  }
  if (was_device_slow_ && has_degraded_device(report.speed(), median, peak_capacity_)) {
    degraded_time_ = now;
  }
  std::optional<Slowness> slowness =
      diagnose_starvation(report.speed(), median, meter_.get_cpu_share());
  if (!context_.maps.is_up()) {
    has_inherited_eviction_ |= !context_.maps.has_joined() && is_out_voluntarily(entry);
    // A capacity that was measured during starvation says nothing about the device.
    if (std::exchange(was_starved_, slowness || is_starved(report.speed(), median)) &&
        !was_starved_) {
      context_.device.measure_capacity([] {});
    }
    return slowness || is_slow_without_load(median);
  }
  if (!slowness) {
    slowness = diagnose_slowness(report.speed(), median, peak_capacity_);
    // On trial, a low throughput is no evidence.
    if (slowness && is_on_trial(entry) && !slowness->is_collapse) {
      slowness.reset();
    }
  }
  // In a small pool, the peers may lack the capacity for this server's reserved load.
  const bool can_peers_take_load = is_on_trial(entry) || is_leave_cheap() ||
                                   meter_.get_due_units() * (peers.size() + 1) <
                                       kMaxReservedShare * median.device_capacity() * peers.size();
  const std::optional<Slowness> lateness =
      can_peers_take_load ? latency_.diagnose_latency(report.speed(), median) : std::nullopt;
  if (!slowness) {
    slowness = lateness;
  } else if (lateness) {
    slowness->confirmation_time =
        std::min(slowness->confirmation_time, lateness->confirmation_time);
    slowness->tolerable_share = lateness->tolerable_share;
  }
  if (!slowness) {
    return is_departing(entry) && is_slow_without_load(median) &&
           !(is_on_trial(entry) && is_hot(report.speed(), median));
  }
  if (is_on_trial(entry) && has_taken_groups_) {
    slowness->confirmation_time = std::min(slowness->confirmation_time, kTrialConfirmationTime);
  }
  evidence_time_ = now;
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
    relative_speed_ = slowness->relative_speed;
    // A degraded device's capacity tells more than the length of its queue.
    const bool is_capacity_known =
        slowness->is_device && has_degraded_device(report.speed(), median, peak_capacity_);
    tolerable_share_ = is_capacity_known ? std::nullopt : slowness->tolerable_share;
    has_high_latency_ = lateness.has_value();
    was_device_slow_ = slowness->is_device;
    was_network_slow_ = slowness->is_network;
    was_cpu_saturated_ = is_cpu_saturated(report.speed(), median, meter_.get_cpu_share());
    has_device_collapsed_ = slowness->is_collapse;
    if (was_device_slow_ && has_inherited_eviction_) {
      peak_capacity_ = std::max(peak_capacity_, median.device_capacity());
    }
  }
  return true;
}

bool SpeedMonitor::is_slow_without_load(const pb::SpeedReport& median) const {
  const pb::SpeedReport& own = monitor_.get_own_report().speed();
  return has_high_latency_ || is_still_slow(own, median, peak_capacity_) ||
         (has_frequent_pauses(own, median) && is_leave_cheap());
}

bool SpeedMonitor::lacks_headroom() const {
  // The probes look like the peers' if the same resource is saturated there too.
  return latency_.is_congested() ||
         (was_network_slow_ && meter_.get_network_probe().get_fast_reply_time() <= slow_time_) ||
         (was_cpu_saturated_ &&
          meter_.get_cpu_share() * (served_quarters_ + 1) >= served_quarters_);
}

bool SpeedMonitor::is_leave_cheap() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  return is_upgrade_finalized(map) && context_.config.leave_timeout > 0s &&
         list_machines(map).size() >= kMinMachineCountForLateness;
}

std::vector<ServerId> SpeedMonitor::list_probed_peers(std::vector<ServerId> peers) const {
  const auto is_local = [&](ServerId peer) {
    return share_machine(context_.maps.get_map(), context_.maps.get_own_id(), peer);
  };
  if (!std::ranges::all_of(peers, is_local)) {
    std::erase_if(peers, is_local);
  }
  return peers;
}

}  // namespace flowdisk
