#include "manager/peers/peer_table.h"

#include <google/protobuf/arena.h>
#include <spdlog/spdlog.h>

#include "base/version.h"
#include "protocol/manager_link.h"
#include "protocol/parse_budget.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxQueuedBytes = 8 * kMiB;
constexpr size_t kMaxNodeReportBytes = 256;
constexpr size_t kArenaBlockBytes = 256 * kKiB;

}  // namespace

void log_replaced_connection(std::string_view name) {
  spdlog::warn(
      "{} replaced its open connection; if this repeats, two processes use that node's credentials",
      name);
}

PeerTable::PeerTable(EventLoop& loop, const Leadership& leadership, Callbacks callbacks)
    : loop_(loop),
      leadership_(leadership),
      callbacks_(std::move(callbacks)),
      arena_block_(kArenaBlockBytes),
      tick_timer_(loop, [this] { handle_tick(); }) {
  for (const Role role : {Role::kHost, Role::kServer, Role::kCoordinator}) {
    peers_[role];
  }
  tick_timer_.start_after(kHeartbeatInterval);
}

void PeerTable::add_peer(std::unique_ptr<Channel> channel) {
  Identity identity = channel->get_peer();
  if (is_connected(identity.role, identity.name)) {
    log_replaced_connection(identity.name);
    callbacks_.on_disconnected(identity);
  }
  Peer& peer = peers_.at(identity.role)[identity.name] = {};
  peer.channel = std::move(channel);
  peer.channel->set_callbacks(
      {.on_frame = [this, identity,
                    &peer](Frame& frame) { return handle_frame(identity, peer, frame); },
       .on_closed =
           [this, identity](const Error& error) {
             spdlog::info("{} disconnected: {}", identity.name, error.message);
             callbacks_.on_disconnected(identity);
             peers_.at(identity.role).erase(identity.name);
           }});
  pb::ControlMessage message;
  const pb::LeaderRecord& leader = leadership_.get_leader();
  pb::Greeting& greeting = *message.mutable_greeting();
  greeting.set_is_leader(true);
  greeting.set_leader_epoch(leader.epoch());
  greeting.set_pool_id(leader.pool_id());
  greeting.set_restore_epoch(leader.restore_epoch());
  *greeting.mutable_terms() = leader.terms();
  // The record may count a change that is not committed yet.
  *greeting.mutable_terms()->rbegin() = leadership_.get_position().term();
  send(peer, message);
  callbacks_.on_connected(identity);
}

bool PeerTable::is_connected(Role role, std::string_view name) const {
  return peers_.at(role).contains(name);
}

const pb::NodeReport* PeerTable::find_node_report(Role role, std::string_view name) const {
  const Peer* peer = find_value(peers_.at(role), name);
  return peer != nullptr && peer->node_report ? &*peer->node_report : nullptr;
}

std::vector<std::string> PeerTable::list_names(Role role) const {
  std::vector<std::string> names;
  for (const auto& [name, peer] : peers_.at(role)) {
    names.push_back(name);
  }
  return names;
}

void PeerTable::send_to_peer(Role role, std::string_view name, const pb::ControlMessage& message) {
  if (Peer* peer = find_value(peers_.at(role), name)) {
    send(*peer, message);
  }
}

void PeerTable::send_bulk_to_peer(const Identity& identity, const pb::ControlMessage& message) {
  if (Peer* peer = find_value(peers_.at(identity.role), identity.name)) {
    send(*peer, message);
    peer->bulk_bytes = std::min(peer->bulk_bytes + message.ByteSizeLong(), kMaxBulkBytes);
  }
}

void PeerTable::send_position(Peer& peer) {
  const pb::MetadataPosition& position = leadership_.get_position();
  if (const uint64_t change_count = position.term().change_count();
      std::exchange(peer.change_count, change_count) != change_count) {
    pb::ControlMessage message;
    *message.mutable_metadata_position() = position;
    peer.channel->send(MessageType::kControl, message);
  }
}

void PeerTable::send(Peer& peer, const pb::ControlMessage& message) {
  const size_t queued_bytes = peer.channel->get_queued_bytes();
  peer.bulk_bytes = std::min(peer.bulk_bytes, queued_bytes);
  peer.is_overflowed |= queued_bytes - peer.bulk_bytes > kMaxQueuedBytes;
  if (!peer.is_overflowed) {
    if (!message.has_greeting()) {
      send_position(peer);
    }
    peer.channel->send(MessageType::kControl, message);
    peer.send_time = loop_.now();
  }
}

Result<> PeerTable::handle_frame(const Identity& identity, Peer& peer, const Frame& frame) {
  google::protobuf::Arena arena(arena_block_.data(), arena_block_.size());
  auto& message = *google::protobuf::Arena::CreateMessage<pb::ControlMessage>(&arena);
  if (frame.type != MessageType::kControl ||
      !(identity.role == Role::kHost ? parse_within_budget(frame.body, message)
                                     : frame.parse(message))) {
    return make_error(ErrorCode::kCorrupt,
                      "malformed control message, or one with too many elements");
  }
  peer.silent_tick_count = 0;
  // A claim answers a greeting from before this manager led.
  if (message.has_pool_claim()) {
    return {};
  }
  if (message.has_node_report()) {
    if (message.node_report().ByteSizeLong() > kMaxNodeReportBytes) {
      return make_error(ErrorCode::kCorrupt, "its node report exceeds {} bytes",
                        kMaxNodeReportBytes);
    }
    peer.node_report = message.node_report();
    return {};
  }
  if (!peer.node_report) {
    peer.node_report.emplace().set_version(std::string(kLegacyVersion));
  }
  return message.has_heartbeat() ? Result<>() : callbacks_.on_message(identity, message);
}

void PeerTable::handle_tick() {
  pb::ControlMessage heartbeat;
  heartbeat.mutable_heartbeat();
  for (auto& [role, peers] : peers_) {
    for (auto entry = peers.begin(); entry != peers.end();) {
      Peer& peer = entry->second;
      if (peer.is_overflowed ||
          ++peer.silent_tick_count > kControlSilenceTimeout / kHeartbeatInterval) {
        spdlog::info("{} disconnected: it is silent or does not read", entry->first);
        callbacks_.on_disconnected({role, entry->first});
        entry = peers.erase(entry);
        continue;
      }
      if (loop_.now() >= peer.send_time + kHeartbeatIdleTime) {
        send(peer, heartbeat);
      }
      ++entry;
    }
  }
  tick_timer_.start_after(kHeartbeatInterval);
}

}  // namespace flowdisk
