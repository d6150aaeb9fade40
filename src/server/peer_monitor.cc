#include "server/peer_monitor.h"

#include <algorithm>

#include "base/safety_rule.h"
namespace flowdisk {
namespace {

constexpr Duration kRoundInterval = 250ms;
/// A server or device that is silent for the failure timeout counts as failed. The timeout grows
/// with the lateness of this process's timers: on a busy machine, healthy peers are late too.
constexpr Duration kMinFailureTimeout = 1100ms;
/// Below `kReadLease`, so that reads continue through the eviction of a silent partner.
constexpr Duration kMaxFailureTimeout = 1700ms;
constexpr int kFailureTimeoutPerRoundDelay = 100;
/// For the servers that are up in the first map: after a power loss they start at different times.
constexpr Duration kStartTimeout = 6s;
/// For a server of a new pool.
constexpr Duration kFirstStartTimeout = 20s;
/// Only traffic can show that a server no longer drops requests, and each trial stalls the hosts.
constexpr Duration kDroppedRequestMemory = 60s;
/// A device this much slower than both its own peak and the median peer counts as failed.
constexpr double kSlowDeviceFactor = 10;
/// The same for a device that reservations have filled for `kSaturationTimeout`. It misses their
/// deadlines, and its floor is too small to keep every other disk from stalling.
constexpr double kSaturatedSlowDeviceFactor = 3;
constexpr Duration kSaturationTimeout = 3s;
/// A device that holds jobs this long is saturated even if none waits in the scheduler. The
/// capacity estimate then comes from probe reads, which do not show a cap on writes.
constexpr Duration kSlowJobDelay = 200ms;
constexpr Duration kDeliveredRateTimeConstant = 1s;
/// A faster device never counts as failed. A peak may come from the read probe, and a healthy
/// device's durable writes can be over 10 times slower than that.
constexpr double kMaxFailedDeviceUnits = 1000;
/// A network or CPU this much slower than the median peer's counts as failed once it has delayed
/// reservations for `kSaturationTimeout`. Only traffic can show a recovery, so the diagnosis lasts
/// for `kSlowNetworkMemory`, doubled for each earlier eviction.
constexpr double kSlowNetworkFactor = 2.5;
constexpr Duration kSlowNetworkMemory = 30s;
constexpr int kMaxSlowNetworkDoublings = 5;
/// A process whose timers run this late on average measures its share of a CPU, not its device.
constexpr Duration kMaxMeanRoundDelay = 10ms;
constexpr int kRoundDelaySampleCount = 16;
constexpr double kMaxDeliveredToEstimatedRatio = 1.5;

}  // namespace

PeerMonitor::PeerMonitor(const ServerContext& context, Network& network, Duration read_lease,
                         Callbacks callbacks)
    : context_(context),
      read_lease_(read_lease),
      callbacks_(std::move(callbacks)),
      links_(context, network,
             {.on_heartbeat_reply = std::bind_front(&PeerMonitor::handle_reply, this),
              .on_refused = std::bind_front(&PeerMonitor::handle_process_exit, this)}) {
  handle_map();
}

bool PeerMonitor::is_suspected(ServerId server) const {
  return server != context_.maps.get_own_id() && context_.maps.get_map().servers(server).is_up() &&
         peers_[server].suspicion_time <= round_time_;
}

bool PeerMonitor::is_responsive(ServerId server) const {
  return peers_[server].reply_time > round_time_ - get_failure_timeout();
}

bool PeerMonitor::check_read_lease(const pb::Group& group, Time time, bool needs_confirmation) {
  const Time earliest_time = needs_confirmation ? time : time - read_lease_;
  bool is_valid = true;
  for (const pb::Member& member : group.members()) {
    Peer& peer = peers_[member.server()];
    if (member.server() != context_.maps.get_own_id() && peer.confirmation_time < earliest_time) {
      is_valid = false;
      // One extra heartbeat per peer is in flight at most.
      if (peer.request_time <= peer.confirmation_time) {
        peer.needs_confirmation = true;
        confirmation_timer_.start_soon();
      }
    }
  }
  return is_valid || !is_enforced(SafetyRule::kReadLease);
}

bool PeerMonitor::record_positions(pb::ClusterMap& map) const {
  bool has_grown = false;
  for (ServerId server = 0; server < peers_.size(); ++server) {
    pb::ServerEntry& entry = *map.mutable_servers(server);
    const pb::PeerHeartbeatReply& reply = peers_[server].reply;
    const bool is_self = server == context_.maps.get_own_id();
    const uint64_t incarnation = is_self ? context_.maps.get_incarnation() : reply.incarnation();
    const uint64_t position = is_self ? written_position_ : reply.durable_position();
    if (incarnation == entry.incarnation() && position > entry.durable_position()) {
      entry.set_durable_position(position);
      has_grown = true;
    }
  }
  return has_grown;
}

uint64_t PeerMonitor::get_witnessed_position() const {
  uint64_t position = 0;
  for (const Peer& peer : peers_) {
    if (peer.reply.sender_incarnation() == context_.maps.get_own_entry().incarnation()) {
      position = std::max(position, peer.reply.sender_position());
    }
  }
  return position;
}

pb::PeerHeartbeatReply PeerMonitor::answer_heartbeat(ServerId sender,
                                                     const pb::PeerHeartbeat& heartbeat) {
  peers_[sender].heartbeat_incarnation = heartbeat.incarnation();
  peers_[sender].heartbeat_time = context_.loop.now();
  if (!std::ranges::equal(peers_[sender].suspects, heartbeat.suspects())) {
    peers_[sender].suspects.assign(heartbeat.suspects().begin(), heartbeat.suspects().end());
    callbacks_.on_health_update();
  }
  const pb::ClusterMap& map = context_.maps.get_map();
  pb::PeerHeartbeatReply reply = own_report_;
  reply.set_send_time_ns(heartbeat.send_time_ns());
  reply.set_map_epoch(map.epoch());
  reply.set_incarnation(context_.maps.get_incarnation());
  reply.set_durable_position(written_position_);
  const DeviceStatistics device = context_.device.get_statistics();
  // Peers compare their devices with this rate, so a slowdown that most share evicts none.
  reply.set_capacity_units(slow_job_time_ > round_time_ - kSaturationTimeout
                               ? delivered_rate_
                               : device.device_capacity_units);
  reply.set_proved_capacity_units(device.proved_capacity_units);
  reply.set_sender_incarnation(peers_[sender].reply.incarnation());
  reply.set_sender_position(peers_[sender].reply.durable_position());
  reply.set_device_problem(device_problem_);
  reply.set_is_stuck(is_device_stuck());
  if (heartbeat.map_epoch() < map.epoch()) {
    *reply.mutable_map() = map;
  }
  return reply;
}

void PeerMonitor::handle_map() {
  const pb::ClusterMap& map = context_.maps.get_map();
  peers_.resize(map.servers_size());
  for (ServerId server = 0; server < peers_.size(); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    Peer& peer = peers_[server];
    const auto process = get_process_state(entry);
    if (peer.process == process) {
      continue;
    }
    // Until this server is up, a change may be an old one that it had missed.
    const bool has_just_joined = peer.process && context_.maps.is_up();
    const Duration timeout = entry.store_id() == 0 ? kFirstStartTimeout
                             : has_just_joined     ? kMaxFailureTimeout
                                                   : kStartTimeout;
    if (peer.reply.incarnation() != entry.incarnation()) {
      peer = {};
    }
    peer.process = process;
    peer.reply.clear_device_problem();
    peer.suspicion_time = context_.loop.now() + timeout;
    round_timer_.start_soon();
  }
}

void PeerMonitor::send_heartbeats() {
  const Time now = context_.loop.now();
  // The time for which this process did not run is not the peers' silence.
  if (const Duration delay = now - round_time_ - kRoundInterval; delay > kRoundInterval) {
    for (Peer& peer : peers_) {
      peer.suspicion_time = std::max(
          peer.suspicion_time, std::min(peer.suspicion_time + delay, now + get_failure_timeout()));
    }
  }
  validate_capacity_estimate(now - round_time_);
  const Duration running_time = std::min(now - round_time_, kRoundInterval);
  job_delay_ = std::min(job_delay_ + running_time, context_.device.get_statistics().oldest_job_age);
  if (job_delay_ > kSlowJobDelay) {
    slow_job_time_ = now;
  }
  if (commit_delay_) {
    *commit_delay_ += running_time;
  } else {
    commit_delay_ = 0s;
    context_.store.wait_until_durable(lifetime_.guard([this] { commit_delay_.reset(); }));
  }
  round_time_ = now;
  round_timer_.start_after(kRoundInterval);
  // Brief gaps in a saturation delay the diagnosis, but do not restart it.
  const bool is_saturated =
      context_.device.get_statistics().deadline_lag > 0s || job_delay_ > kSlowJobDelay;
  saturation_time_ = std::clamp<Duration>(
      saturation_time_ + (is_saturated ? kRoundInterval : -kRoundInterval), 0s, kSaturationTimeout);
  check_network_speed();
  device_problem_ = diagnose_device();
  links_.broadcast_heartbeat(create_heartbeat());
  callbacks_.on_health_update();
}

void PeerMonitor::request_confirmations() {
  const Time now = context_.loop.now();
  const pb::PeerMessage heartbeat = create_heartbeat();
  for (ServerId server = 0; server < peers_.size(); ++server) {
    if (std::exchange(peers_[server].needs_confirmation, false)) {
      peers_[server].request_time = now;
      links_.send(server, heartbeat);
    }
  }
}

pb::PeerMessage PeerMonitor::create_heartbeat() const {
  pb::PeerMessage message;
  pb::PeerHeartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_send_time_ns(context_.loop.now().time_since_epoch().count());
  heartbeat.set_incarnation(context_.maps.get_incarnation());
  heartbeat.set_map_epoch(context_.maps.get_map().epoch());
  for (ServerId server = 0; server < peers_.size(); ++server) {
    if (is_suspected(server)) {
      heartbeat.add_suspects(server);
    }
  }
  return message;
}

void PeerMonitor::handle_reply(ServerId server, const pb::PeerHeartbeatReply& reply) {
  const pb::ClusterMap& map = context_.maps.get_map();
  if (reply.incarnation() != map.servers(server).incarnation()) {
    handle_process_exit(server);
    return;
  }
  Peer& peer = peers_[server];
  peer.reply = reply;
  peer.reply_time = context_.loop.now();
  peer.suspicion_time = peer.reply_time + get_failure_timeout();
  if (!reply.device_problem().empty() || !context_.maps.is_up()) {
    callbacks_.on_health_update();
  }
  const Time send_time{Duration(reply.send_time_ns())};
  if (reply.map_epoch() <= map.epoch() && send_time > peer.confirmation_time) {
    peer.confirmation_time = send_time;
    callbacks_.on_confirmation();
  }
}

void PeerMonitor::handle_process_exit(ServerId server) {
  // A process that never answered may be starting, and gets its whole timeout.
  if (is_responsive(server)) {
    peers_[server].reply_time = Time::min();
    peers_[server].suspicion_time = context_.loop.now();
    round_timer_.start_soon();
  }
}

void PeerMonitor::validate_capacity_estimate(Duration round_length) {
  const Duration delay =
      std::clamp<Duration>(round_length - kRoundInterval, 0s, kRoundInterval / 2);
  mean_round_delay_ += (delay - mean_round_delay_) / kRoundDelaySampleCount;
  const DeviceStatistics device = context_.device.get_statistics();
  const uint64_t units = device.client_units - std::exchange(client_units_, device.client_units);
  const uint64_t all_units =
      units + device.background_units - std::exchange(background_units_, device.background_units);
  delivered_rate_ = (delivered_rate_ * to_seconds(kDeliveredRateTimeConstant) + all_units) /
                    to_seconds(kDeliveredRateTimeConstant + round_length);
  const double max_units =
      kMaxDeliveredToEstimatedRatio * device.device_capacity_units * to_seconds(round_length) +
      count_units(kMaxFragmentBytes);
  is_estimate_credible_ =
      mean_round_delay_ < kMaxMeanRoundDelay && static_cast<double>(units) <= max_units;
}

Duration PeerMonitor::get_failure_timeout() const {
  return std::min(kMaxFailureTimeout,
                  kMinFailureTimeout + kFailureTimeoutPerRoundDelay * mean_round_delay_);
}

Duration PeerMonitor::get_device_delay() const {
  return std::max(job_delay_, commit_delay_.value_or(0s));
}

bool PeerMonitor::is_device_stuck() const {
  // On a device that has long been slow, a job of several writes is late without being stuck.
  return get_device_delay() >
         (saturation_time_ == kSaturationTimeout ? kMaxFailureTimeout : get_failure_timeout());
}

bool PeerMonitor::are_most_peers_faster(double (pb::PeerHeartbeatReply::*get_rate)() const,
                                        double threshold) const {
  int balance = 0;
  for (ServerId server = 0; server < peers_.size(); ++server) {
    if (is_responsive(server)) {
      balance += (peers_[server].reply.*get_rate)() > threshold ? 1 : -1;
    }
  }
  return balance > 0;
}

bool PeerMonitor::has_slowed(double capacity, double earlier_capacity, double factor) const {
  return are_most_peers_faster(&pb::PeerHeartbeatReply::capacity_units, factor * capacity) &&
         earlier_capacity > factor * capacity && capacity < kMaxFailedDeviceUnits;
}

bool PeerMonitor::is_write_rate_slow(double units_per_second) const {
  return has_slowed(units_per_second, initial_write_capacity_, kSaturatedSlowDeviceFactor);
}

void PeerMonitor::check_network_speed() {
  const DeviceStatistics device = context_.device.get_statistics();
  const bool is_slow = device.overloaded_network_units &&
                       are_most_peers_faster(&pb::PeerHeartbeatReply::proved_capacity_units,
                                             kSlowNetworkFactor * *device.overloaded_network_units);
  network_delay_time_ = std::clamp<Duration>(
      network_delay_time_ + (is_slow ? kRoundInterval : -kRoundInterval), 0s, kSaturationTimeout);
  // Heartbeats may time out in the same queue first, and the server would then rejoin at once.
  if (network_delay_time_ >= (context_.maps.is_up() ? kSaturationTimeout : kRoundInterval)) {
    const int earlier_count = static_cast<int>(context_.maps.get_own_entry().eviction_count()) -
                              (context_.maps.is_up() ? 0 : 1);
    slow_network_expiry_ =
        round_time_ +
        kSlowNetworkMemory * (1 << std::clamp(earlier_count, 0, kMaxSlowNetworkDoublings));
  }
}

std::string PeerMonitor::diagnose_device() const {
  const DeviceStatistics device = context_.device.get_statistics();
  if (is_device_stuck()) {
    return fmt::format("a device request has been incomplete for {:.1f} s",
                       to_seconds(get_device_delay()));
  }
  if (drop_time_ > round_time_ - kDroppedRequestMemory) {
    return "the server dropped requests";
  }
  if (saturation_time_ == kSaturationTimeout && job_delay_ > kSlowJobDelay &&
      mean_round_delay_ < kMaxMeanRoundDelay &&
      has_slowed(delivered_rate_, device.peak_capacity_units, kSaturatedSlowDeviceFactor)) {
    return fmt::format("the device completes {:.0f} units/s, and takes over {:.1f} s for a request",
                       delivered_rate_, to_seconds(kSlowJobDelay));
  }
  if (round_time_ < slow_network_expiry_) {
    return "the server's network or CPU is too slow for the reservations";
  }
  if (!is_estimate_credible_ && device_problem_.empty()) {
    return {};
  }
  // The eviction ends the saturation, so the diagnosis lasts until the device is faster.
  const bool is_strict = saturation_time_ == kSaturationTimeout || !device_problem_.empty();
  if (has_slowed(device.device_capacity_units, device.peak_capacity_units,
                 is_strict ? kSaturatedSlowDeviceFactor : kSlowDeviceFactor)) {
    return fmt::format("the device slowed from {:.0f} to {:.0f} units/s",
                       device.peak_capacity_units, device.device_capacity_units);
  }
  return {};
}

}  // namespace flowdisk
