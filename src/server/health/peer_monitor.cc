#include "server/health/peer_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/safety_rule.h"
#include "placement/capacity_factors.h"
#include "placement/map_delta.h"
#include "placement/pool_version.h"

namespace flowdisk {
namespace {

/// For the servers that are up in the first map: after a power loss they start at different times.
constexpr Duration kStartTimeout = 6s;
/// For a server of a new pool.
constexpr Duration kFirstStartTimeout = 20s;
/// For a process that has just started, and offers to join within two rounds of heartbeats.
constexpr Duration kJoinTimeout = 3 * kPeerHeartbeatInterval;
/// A later reply is recorded in the next round.
constexpr Duration kReplyCollectionTime = kPeerHeartbeatInterval / 10;
/// A peer whose own heartbeats do not arrive has no read lease. If it reaches etcd, it has acted on
/// that within these 3.5 s.
constexpr int kMaxOneWayRoundCount = 14;

}  // namespace

PeerMonitor::PeerMonitor(const ServerContext& context, Network& network, Duration read_lease,
                         Callbacks callbacks)
    : context_(context),
      read_lease_(read_lease),
      callbacks_(std::move(callbacks)),
      links_(context, network,
             {.on_heartbeat_reply = std::bind_front(&PeerMonitor::handle_reply, this),
              .on_refused = [this](ServerId server) {
                contacts_[server].reply_time = Time::min();
                handle_process_exit(server);
              }}) {
  handle_map();
}

bool PeerMonitor::is_suspected(ServerId server) const {
  return peers_[server].is_neighbor && context_.maps.get_map().servers(server).is_up() &&
         peers_[server].suspicion_time <= round_time_;
}

bool PeerMonitor::is_responsive(ServerId server) const {
  return peers_[server].reply_time > round_time_ - watchdog_.get_failure_timeout();
}

std::vector<double> PeerMonitor::list_capacity_factors() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  const SpaceUsage own_usage = context_.store.get_space_usage();
  std::vector<IndexUsage> usages(map.servers_size());
  for (ServerId server = 0; server < usages.size(); ++server) {
    usages[server] = server == context_.maps.get_own_id()
                         ? IndexUsage(own_usage.capacity_bytes, own_usage.stored_bytes,
                                      own_usage.index_bytes, own_usage.index_capacity_bytes)
                         : decode_index_usage(peers_[server].reply);
  }
  return compute_capacity_factors(map, usages);
}

std::vector<ServerSpace> PeerMonitor::list_spaces() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  const std::vector<double> factors = list_capacity_factors();
  std::vector<ServerSpace> spaces(map.servers_size());
  for (ServerId server = 0; server < spaces.size(); ++server) {
    if (map.servers(server).is_up()) {
      const pb::PeerHeartbeatReply& report =
          server == context_.maps.get_own_id() ? own_report_ : peers_[server].reply;
      spaces[server] = {report.needed_bytes(), report.capacity_bytes(), report.used_bytes()};
      spaces[server].scale_sizes(factors[server]);
    }
  }
  return spaces;
}

std::vector<ServerId> PeerMonitor::list_up_neighbors() const {
  std::vector<ServerId> servers = neighbors_;
  std::erase_if(servers,
                [&](ServerId server) { return !context_.maps.get_map().servers(server).is_up(); });
  return servers;
}

std::vector<ServerId> PeerMonitor::list_unanswered_peers() const {
  std::vector<ServerId> peers;
  for (ServerId server = 0; server < peers_.size(); ++server) {
    if (server != context_.maps.get_own_id() && !answered_peers_.contains(server)) {
      peers.push_back(server);
    }
  }
  return peers;
}

std::vector<uint64_t> PeerMonitor::list_sole_answered_incarnations() const {
  std::vector<uint64_t> incarnations;
  for (const auto& [server, incarnation] : answered_peers_) {
    if (incarnation != 0) {
      incarnations.push_back(incarnation);
    }
  }
  return incarnations;
}

bool PeerMonitor::check_read_lease(std::span<const ServerId> partners, Time time, Time start_time) {
  const Time earliest_time = std::max(start_time, time - read_lease_);
  bool is_valid = true;
  for (const ServerId partner : partners) {
    Peer& peer = peers_[partner];
    if (peer.confirmation_time < earliest_time) {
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
    const StorePosition position =
        is_self ? context_.positions.get_written_position()
                : StorePosition{reply.saved_epoch(), reply.durable_position()};
    has_grown |= incarnation == entry.incarnation() && raise_store_position(entry, position);
  }
  return has_grown;
}

StorePosition PeerMonitor::get_witnessed_position() const {
  StorePosition position = context_.positions.get_recorded_position();
  for (const Peer& peer : peers_) {
    if (peer.reply.sender_incarnation() == context_.maps.get_own_entry().incarnation()) {
      position.raise_to({peer.reply.sender_saved_epoch(), peer.reply.sender_position()});
    }
  }
  return position;
}

pb::PeerHeartbeatReply PeerMonitor::answer_heartbeat(ServerId sender,
                                                     const pb::PeerHeartbeat& heartbeat) {
  if (const auto entry = answered_peers_.try_emplace(sender, heartbeat.incarnation()).first;
      entry->second != heartbeat.incarnation()) {
    entry->second = 0;
  }
  peers_[sender].heartbeat_incarnation = heartbeat.incarnation();
  // Once only, because a process may crash again before each join.
  if (heartbeat.incarnation() != context_.maps.get_map().servers(sender).incarnation() &&
      !is_responsive(sender) && !std::exchange(peers_[sender].has_seen_successor, true)) {
    peers_[sender].suspicion_time =
        std::max(peers_[sender].suspicion_time, context_.loop.now() + kJoinTimeout);
    callbacks_.on_health_update();
  }
  peers_[sender].heartbeat_time = context_.loop.now();
  peers_[sender].one_way_round_count = 0;
  if (heartbeat.has_dropping_server() &&
      heartbeat.dropping_server() == context_.maps.get_own_id()) {
    peers_[sender].drop_report_time = context_.loop.now();
  }
  contacts_[sender].map_epoch = heartbeat.map_epoch();
  contacts_[sender].is_child =
      heartbeat.has_parent() && heartbeat.parent() == context_.maps.get_own_id();
  peers_[sender].suspects.assign(heartbeat.suspects().begin(), heartbeat.suspects().end());
  const pb::ClusterMap& map = context_.maps.get_map();
  pb::PeerHeartbeatReply reply = create_own_reply();
  reply.set_send_time_ns(heartbeat.send_time_ns());
  reply.set_map_epoch(map.epoch());
  reply.set_is_position_overdue(context_.positions.is_overdue());
  const DeviceStatistics device = context_.device.get_statistics();
  reply.set_capacity_units(device.device_capacity_units);
  reply.set_proved_capacity_units(device.proved_capacity_units);
  reply.set_sender_incarnation(peers_[sender].reply.incarnation());
  reply.set_sender_position(peers_[sender].reply.durable_position());
  reply.set_sender_saved_epoch(peers_[sender].reply.saved_epoch());
  reply.set_is_sender_duplicate(is_responsive(sender) &&
                                heartbeat.incarnation() != map.servers(sender).incarnation());
  reply.set_device_problem(get_device_problem());
  reply.set_awaits_merges(!get_device_problem().empty());
  reply.set_is_stuck(watchdog_.get_diagnosis().is_stuck);
  if (heartbeat.map_epoch() < map.epoch() && !heartbeat.omits_map()) {
    if (heartbeat.accepts_map_difference()) {
      *reply.mutable_map_difference() = encode_map_difference(map, heartbeat.map_epoch());
    } else {
      *reply.mutable_map() = map;
    }
  }
  return reply;
}

pb::PeerHeartbeatReply PeerMonitor::create_own_reply() const {
  pb::PeerHeartbeatReply reply = own_report_;
  reply.set_incarnation(context_.maps.get_incarnation());
  const StorePosition position = context_.positions.get_written_position();
  reply.set_durable_position(position.sequence);
  reply.set_saved_epoch(position.saved_epoch);
  return reply;
}

pb::PeerHeartbeatReply PeerMonitor::create_status(ServerId server) const {
  const pb::PeerHeartbeatReply reply =
      server == context_.maps.get_own_id() ? create_own_reply() : peers_[server].reply;
  pb::PeerHeartbeatReply status;
  status.set_incarnation(reply.incarnation());
  status.set_durable_position(reply.durable_position());
  status.set_saved_epoch(reply.saved_epoch());
  status.set_needed_bytes(reply.needed_bytes());
  status.set_capacity_bytes(reply.capacity_bytes());
  status.set_used_bytes(reply.used_bytes());
  status.set_is_capacity_reduced(reply.is_capacity_reduced());
  status.set_stored_bytes(reply.stored_bytes());
  status.set_index_bytes(reply.index_bytes());
  status.set_index_capacity_bytes(reply.index_capacity_bytes());
  return status;
}

void PeerMonitor::adopt_status(ServerId server, const pb::PeerHeartbeatReply& status) {
  if (server < peers_.size() && server != context_.maps.get_own_id() &&
      !peers_[server].is_neighbor &&
      status.incarnation() == context_.maps.get_map().servers(server).incarnation()) {
    peers_[server].reply = status;
  }
}

void PeerMonitor::offer_map_difference(ServerId sender, const pb::MapDifference& difference) {
  const pb::ClusterMap& known = context_.maps.get_map();
  const Epoch epoch = difference.reply().map().epoch();
  contacts_[sender].map_epoch = std::max(contacts_[sender].map_epoch, epoch);
  // After a missed difference, the next heartbeat asks for one that applies.
  if (epoch <= known.epoch() || difference.reply().base_epoch() > known.epoch()) {
    return;
  }
  if (Result<pb::ClusterMap> map = decode_map_difference(difference, known)) {
    context_.maps.offer_map(std::move(*map));
  } else if (!std::exchange(needs_whole_map_, true)) {
    spdlog::info("requesting the whole map: {}", map.error().message);
  }
}

void PeerMonitor::handle_map() {
  const pb::ClusterMap& map = context_.maps.get_map();
  peers_.resize(map.servers_size());
  contacts_.resize(peers_.size());
  needs_whole_map_ = false;
  neighborhood_ = Neighborhood(map);
  neighbors_ = neighborhood_.list_neighbors(context_.maps.get_own_id());
  for (ServerId server = 0; server < peers_.size(); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    Peer& peer = peers_[server];
    const auto process = get_process_state(entry);
    const bool is_neighbor = neighborhood_.are_neighbors(context_.maps.get_own_id(), server);
    const bool is_new_neighbor = !std::exchange(peer.is_neighbor, is_neighbor) && is_neighbor;
    if (peer.process == process && !is_new_neighbor) {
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
    peer.connection_deadline = context_.loop.now() + kStartTimeout;
    peer.process = process;
    peer.is_neighbor = is_neighbor;
    peer.has_exited = false;
    peer.reply.clear_device_problem();
    peer.reply.clear_slowness();
    peer.suspicion_time = context_.loop.now() + timeout;
    if (is_neighbor) {
      round_timer_.start_soon();
    }
  }
}

void PeerMonitor::send_heartbeats() {
  const Time now = context_.loop.now();
  const Duration delay = now - round_time_ - kPeerHeartbeatInterval;
  context_.queue_delay.record_round(delay, now);
  // The time for which this process did not run is not the peers' silence.
  if (delay > kPeerHeartbeatInterval) {
    for (Peer& peer : peers_) {
      peer.suspicion_time =
          std::max(peer.suspicion_time,
                   std::min(peer.suspicion_time + delay, now + watchdog_.get_failure_timeout()));
    }
  }
  watchdog_.observe_device(now - round_time_);
  round_time_ = now;
  for (ServerId server = 0; server < peers_.size(); ++server) {
    Peer& peer = peers_[server];
    const bool is_connecting = now < peer.connection_deadline;
    peer.one_way_round_count =
        peer.is_neighbor && is_responsive(server) ? peer.one_way_round_count + 1 : 0;
    if (is_connecting && peer.heartbeat_time == Time::min()) {
      peer.one_way_round_count = std::min(peer.one_way_round_count, kMaxOneWayRoundCount);
    }
    // A handshake takes far more CPU time than a heartbeat, and many start together.
    if (is_connecting && peer.reply_time == Time::min() && links_.is_handshaking(server)) {
      peer.suspicion_time = std::max(peer.suspicion_time, now + kMinFailureTimeout);
    }
    if (peer.one_way_round_count > kMaxOneWayRoundCount) {
      peer.suspicion_time = std::min(peer.suspicion_time, now);
    }
  }
  has_requested_map_ = false;
  records_block_ = should_record_block();
  if (records_block_) {
    context_.positions.commit_within(kReplyCollectionTime);
  }
  round_timer_.start_after(kPeerHeartbeatInterval);
  links_.broadcast_heartbeat(create_heartbeat(), neighbors_);
  callbacks_.on_health_update();
}

bool PeerMonitor::should_record_block() const {
  const ServerId own_id = context_.maps.get_own_id();
  const ServerId start = get_block_start(own_id);
  if (own_id >= start + kRecorderCount || !is_large_pool(context_.maps.get_map())) {
    return false;
  }
  return std::ranges::none_of(std::views::iota(start, own_id), [&](ServerId server) {
    return context_.maps.get_map().servers(server).is_up() &&
           peers_[server].reply_time > round_time_ - 3 * kPeerHeartbeatInterval / 2 &&
           !peers_[server].reply.is_position_overdue();
  });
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
  heartbeat.set_omits_map(true);
  heartbeat.set_accepts_map_difference(is_upgrade_finalized(context_.maps.get_map()) &&
                                       !needs_whole_map_);
  if (parent_) {
    heartbeat.set_parent(*parent_);
  }
  if (dropping_peer_) {
    heartbeat.set_dropping_server(*dropping_peer_);
  }
  for (const ServerId server : neighbors_) {
    if (is_suspected(server)) {
      heartbeat.add_suspects(server);
    }
  }
  return message;
}

void PeerMonitor::handle_reply(ServerId server, const pb::PeerHeartbeatReply& reply) {
  if (reply.has_map_difference()) {
    offer_map_difference(server, reply.map_difference());
  }
  PeerContact& contact = contacts_[server];
  const bool is_first_contact = contact.reply_time == Time::min();
  contact.reply_time = context_.loop.now();
  const auto can_commit = reply.has_can_commit() ? std::optional(reply.can_commit()) : std::nullopt;
  if (std::exchange(contact.can_commit, can_commit) != can_commit || is_first_contact) {
    callbacks_.on_health_update();
  }
  const pb::ClusterMap& map = context_.maps.get_map();
  if (reply.map_epoch() > map.epoch() && !std::exchange(has_requested_map_, true)) {
    pb::PeerMessage message = create_heartbeat();
    message.mutable_heartbeat()->clear_omits_map();
    links_.send(server, message);
  }
  if (reply.incarnation() != map.servers(server).incarnation()) {
    handle_process_exit(server);
    return;
  }
  Peer& peer = peers_[server];
  if (peer.reply.device_problem().empty()) {
    peer.problem_time = context_.loop.now();
  }
  peer.reply = reply;
  peer.reply.clear_map_difference();
  if (reply.is_position_overdue() ||
      (records_block_ && get_block_start(server) == get_block_start(context_.maps.get_own_id()))) {
    context_.positions.add_peer_position(reply.incarnation(),
                                         {reply.saved_epoch(), reply.durable_position()});
  }
  peer.reply_time = context_.loop.now();
  peer.has_exited = false;
  if (peer.one_way_round_count <= kMaxOneWayRoundCount) {
    peer.suspicion_time = peer.reply_time + watchdog_.get_failure_timeout();
  }
  if (!reply.device_problem().empty() || !context_.maps.is_up()) {
    callbacks_.on_health_update();
  }
  const Time send_time{Duration(reply.send_time_ns())};
  context_.queue_delay.record_round_trip(server, peer.reply_time - send_time, peer.reply_time);
  if (reply.map_epoch() <= map.epoch() && send_time > peer.confirmation_time) {
    peer.confirmation_time = send_time;
    callbacks_.on_confirmation();
  }
}

void PeerMonitor::handle_process_exit(ServerId server) {
  peers_[server].has_exited = true;
  // A process that never answered may be starting, and gets its whole timeout.
  if (is_responsive(server)) {
    peers_[server].reply_time = Time::min();
    peers_[server].suspicion_time = context_.loop.now();
    round_timer_.start_soon();
  }
}

}  // namespace flowdisk
