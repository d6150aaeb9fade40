#include "server/health/speed_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/machines.h"
#include "placement/voluntary_eviction.h"
#include "server/health/failure_detection.h"
#include "server/health/speed_comparison.h"

namespace flowdisk {
namespace {

/// A server that is late or looks slow probes in every round.
constexpr Duration kIdleProbeInterval = 1s;
constexpr Duration kSuccessorProbeInterval = 2s;
/// 3 s, in which every path has been tried twice.
constexpr int kMaxUnansweredProbeCount = 12;
/// Ends before this server would report its successor.
constexpr Duration kLargeEchoTimeout = 1500ms;
/// An idle host checks its routes every 2 s, so its forwarded routes to two servers of one rack
/// can open that far apart.
constexpr Duration kRedirectSkew = 2500ms;
/// By then, the peers have started their surveys and reported the hosts that were redirected.
constexpr Duration kEchoCountTimeout = kLargeEchoTimeout + kRedirectSkew;
/// A server stops reporting lost packets as soon as it probes a neighbor behind the same uplink.
constexpr Duration kLossReportLifetime = 10s;

}  // namespace

SpeedMonitor::SpeedMonitor(const ServerContext& context, Network& network, PeerMonitor& monitor,
                           std::function<Duration()> get_cpu_time, HostSurvey survey_hosts)
    : context_(context),
      network_(network),
      monitor_(monitor),
      survey_hosts_(std::move(survey_hosts)),
      meter_(context, network, std::move(get_cpu_time)),
      round_deadline_(context.loop.now() + kPeerHeartbeatInterval) {
  round_timer_.start_at(round_deadline_);
}

void SpeedMonitor::run_round() {
  const Time now = context_.loop.now();
  pb::SpeedReport& own = *monitor_.get_own_report().mutable_speed() =
      meter_.measure_speed(now - std::exchange(round_deadline_, now + kPeerHeartbeatInterval));
  round_timer_.start_at(round_deadline_);
  peak_capacity_ = std::max(peak_capacity_, own.device_capacity());
  const int unanswered_count = meter_.get_network_probe().get_unanswered_count();
  const bool is_answered = unanswered_count < kMaxUnansweredProbeCount / 3;
  const std::vector<ServerId> peers = list_reference_peers();
  answered_time_ = is_answered ? now : answered_time_;
  is_network_suspect_ = !is_answered && !is_cleared_by_hosts(peers);
  if (!is_answered && !is_network_suspect_) {
    // The probes are lost in the peers' networks.
    own.clear_network_seconds();
  }
  probe_successor(is_answered);
  const bool drops_large_echoes = check_large_echoes();
  report_echo_count();
  monitor_.set_drops_large_messages(
      drops_large_echoes || (is_network_suspect_ && unanswered_count >= kMaxUnansweredProbeCount));
  if (drops_large_echoes) {
    is_network_suspect_ = true;
    monitor_.set_dropping_peer(std::nullopt);
  }
  const bool is_slow = compare_speed(peers);
  context_.device.set_awaiting_eviction(is_departing(context_.maps.get_own_entry()));
  slow_time_ = is_slow ? now : slow_time_;
  // Without load, the device's capacity would be measured only every 5 s.
  if (is_slow && !context_.maps.is_up() && capacity_time_ <= now - kIdleProbeInterval) {
    capacity_time_ = Time::max();
    context_.device.measure_capacity(
        lifetime_.guard([this] { capacity_time_ = context_.loop.now(); }));
  }
  if (is_slow || meter_.get_probe_latency() > kLateProbeLatency ||
      probe_time_ <= now - kIdleProbeInterval) {
    probe_time_ = now;
    meter_.send_probes(list_probed_peers(peers));
  }
}

bool SpeedMonitor::is_cleared_by_hosts(const std::vector<ServerId>& peers) {
  const auto has_probed_peer = [&](const std::vector<ServerId>& machine) {
    return std::ranges::count(machine, context_.maps.get_own_id()) == 0 &&
           std::ranges::find_first_of(machine, peers) != machine.end();
  };
  if (std::ranges::count_if(list_machines(context_.maps.get_map()), has_probed_peer) > 1 &&
      meter_.get_network_probe().has_tried_all(list_probed_peers(peers))) {
    return false;
  }
  const HostReach hosts = survey_hosts_(EchoSize::kLarge, answered_time_);
  const EchoCounts counts = count_echoes(hosts);
  needs_echo_counts_ |= counts.needs_comparison();
  return hosts.has_most_hosts() ||
         (counts.needs_comparison() && counts.has_all_reports && !counts.is_deficient() &&
          2 * hosts.reached_count > counts.peer_count);
}

bool SpeedMonitor::check_large_echoes() {
  const Time now = context_.loop.now();
  const pb::ClusterMap& map = context_.maps.get_map();
  int lossy_count = 0;
  bool has_report = false;
  for (int server = 0; server < map.servers_size(); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    lossy_count += !entry.is_up() && entry.down_reason() == kLargePacketProblem ? 1 : 0;
    has_report |= monitor_.is_responsive(server) &&
                  monitor_.get_peer(server).reply.device_problem() == kLargePacketProblem;
  }
  const int previous_count = std::exchange(lossy_server_count_, lossy_count).value_or(lossy_count);
  if (has_report || lossy_count > previous_count) {
    loss_report_time_ = now;
  }
  const bool has_recent_report = loss_report_time_ > now - kLossReportLifetime;
  const bool has_lost_probes =
      successor_ && successor_probe_->get_unanswered_count() >= kMaxUnansweredProbeCount / 3;
  lossless_time_ = has_recent_report || has_lost_probes ? lossless_time_ : now;
  successor_reply_time_ = has_lost_probes ? successor_reply_time_ : now;
  awaits_large_echoes_ = false;
  if (lossless_time_ == now) {
    return false;
  }
  const EchoCounts counts = count_echoes(survey_hosts_(EchoSize::kLarge, lossless_time_));
  needs_echo_counts_ |= counts.needs_comparison();
  awaits_large_echoes_ = has_recent_report && counts.may_be_deficient();
  bool lacks_echoes = lacks_large_echoes(counts, lossless_time_);
  if (has_lost_probes) {
    // The echoes that an earlier report has caused may predate this server's own fault.
    const EchoCounts new_counts =
        count_echoes(survey_hosts_(EchoSize::kLarge, successor_reply_time_));
    needs_echo_counts_ |= new_counts.needs_comparison();
    lacks_echoes |= lacks_large_echoes(new_counts, successor_reply_time_);
    if (should_defer_report(new_counts)) {
      monitor_.set_dropping_peer(std::nullopt);
    }
  }
  return lacks_echoes;
}

EchoCounts SpeedMonitor::count_echoes(const HostReach& hosts) const {
  EchoCounts counts{.own_count = hosts.reached_count + hosts.unsupported_count,
                    .connected_count = hosts.connected_count};
  for (const ServerId peer : monitor_.list_up_peers()) {
    const pb::PeerHeartbeatReply& reply = monitor_.get_peer(peer).reply;
    if (answers_probes(peer)) {
      // A TLS handshake has large packets too, so the hosts may be unable to connect.
      counts.connected_count = std::max<size_t>(counts.connected_count, reply.host_count());
    }
    counts.peer_count = std::max<size_t>(counts.peer_count, reply.echoing_host_count());
    counts.has_all_reports &= reply.has_echoing_host_count();
  }
  return counts;
}

bool SpeedMonitor::lacks_large_echoes(const EchoCounts& counts, Time start_time) const {
  const Time now = context_.loop.now();
  // Hosts open no forwarded route to a server that is down, so it cannot match its peers' counts.
  return now - start_time >= kLargeEchoTimeout &&
         (counts.is_deficient() || (counts.may_be_deficient() && context_.maps.is_up() &&
                                    now - sufficient_count_time_ >= kRedirectSkew));
}

bool SpeedMonitor::should_defer_report(const EchoCounts& counts) const {
  return counts.needs_comparison() &&
         (counts.may_be_deficient() ||
          (monitor_.get_peer(*successor_).reply.echoing_host_count() >= counts.own_count &&
           context_.loop.now() - successor_reply_time_ < kEchoCountTimeout));
}

void SpeedMonitor::report_echo_count() {
  const Time now = context_.loop.now();
  pb::PeerHeartbeatReply& report = monitor_.get_own_report();
  report.set_requests_echo_count(std::exchange(needs_echo_counts_, false));
  report.clear_echoing_host_count();
  bool is_requested = report.requests_echo_count();
  for (int server = 0; server < context_.maps.get_map().servers_size(); ++server) {
    is_requested |=
        monitor_.is_responsive(server) && monitor_.get_peer(server).reply.requests_echo_count();
  }
  if (!is_requested) {
    count_request_time_.reset();
    sufficient_count_time_ = now;
    return;
  }
  count_request_time_ = count_request_time_.value_or(now);
  const EchoCounts counts = count_echoes(survey_hosts_(EchoSize::kLarge, *count_request_time_));
  sufficient_count_time_ = counts.may_be_deficient() ? sufficient_count_time_ : now;
  // The first round only asks for the echoes.
  if (*count_request_time_ < now) {
    report.set_echoing_host_count(counts.own_count);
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
  std::optional<Slowness> slowness =
      diagnose_starvation(report.speed(), median, meter_.get_cpu_share());
  if (!context_.maps.is_up()) {
    has_inherited_eviction_ |=
        !context_.maps.has_joined() && is_out_voluntarily(context_.maps.get_own_entry());
    // A capacity that was measured during starvation says nothing about the device.
    if (std::exchange(was_starved_, slowness || is_starved(report.speed(), median)) &&
        !was_starved_) {
      context_.device.measure_capacity([] {});
    }
    return slowness || is_still_slow(report.speed(), median, peak_capacity_);
  }
  if (!slowness) {
    slowness = diagnose_slowness(report.speed(), median, peak_capacity_);
  }
  if (!slowness) {
    return is_departing(context_.maps.get_own_entry()) &&
           is_still_slow(report.speed(), median, peak_capacity_);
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
    was_device_slow_ = slowness->is_device;
    if (was_device_slow_ && has_inherited_eviction_) {
      peak_capacity_ = std::max(peak_capacity_, median.device_capacity());
    }
  }
  return true;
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
