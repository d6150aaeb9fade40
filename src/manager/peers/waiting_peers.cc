#include "manager/peers/waiting_peers.h"

#include <spdlog/spdlog.h>

#include "manager/peers/peer_table.h"
#include "protocol/manager_link.h"

namespace flowdisk {
namespace {

constexpr Duration kCheckInterval = 20ms;
/// Each host gets all its attachments at once. Batches let the leader renew its record in between.
constexpr size_t kMaxBatchPeerCount = 32;

void send_greeting(Channel& channel) {
  pb::ControlMessage message;
  message.mutable_greeting()->set_requests_pool_claim(channel.get_peer().role == Role::kServer);
  channel.send(MessageType::kControl, message);
}

}  // namespace

WaitingPeers::WaitingPeers(EventLoop& loop, Callbacks callbacks)
    : loop_(loop), callbacks_(std::move(callbacks)) {}

void WaitingPeers::add_peer(std::unique_ptr<Connection> connection) {
  const Role role = connection->get_peer().role;
  if (role != Role::kHost && role != Role::kServer && role != Role::kCoordinator) {
    return;
  }
  auto key = std::pair(role, connection->get_peer().name);
  if (peers_.contains(key)) {
    log_replaced_connection(key.second);
  }
  Channel::Callbacks callbacks;
  callbacks.on_frame = [this, key](Frame& frame) { return handle_frame(key, frame); };
  callbacks.on_closed = [this, key](const Error& error) {
    // Every peer closes its connections to the followers when it has found the leader.
    if (error.code != ErrorCode::kUnavailable) {
      spdlog::info("{} disconnected: {}", key.second, error.message);
    }
    forget_claim(key);
    peers_.erase(key);
  };
  forget_claim(key);
  peers_[key] = std::make_unique<Channel>(std::move(connection), std::move(callbacks));
  if (role == Role::kServer) {
    send_greeting(*peers_[key]);
  }
  timer_.start_no_later_than(loop_.now() + kCheckInterval);
}

Result<> WaitingPeers::handle_frame(const PeerKey& key, const Frame& frame) {
  pb::ControlMessage message;
  if (key.first != Role::kServer || frame.type != MessageType::kControl || !frame.parse(message) ||
      !message.has_pool_claim()) {
    return make_error(ErrorCode::kConflict, "it sent a message before a leader's greeting");
  }
  server_pool_ids_[key.second] = message.pool_claim().pool_id();
  return {};
}

void WaitingPeers::forget_claim(const PeerKey& key) {
  if (key.first == Role::kServer) {
    server_pool_ids_.erase(key.second);
  }
}

void WaitingPeers::handle_timer() {
  size_t served_count = 0;
  for (auto peer = peers_.begin(); peer != peers_.end() && served_count < kMaxBatchPeerCount;) {
    if (callbacks_.can_serve(peer->first.first)) {
      forget_claim(peer->first);
      callbacks_.serve_peer(std::move(peer->second));
      peer = peers_.erase(peer);
      ++served_count;
    } else {
      ++peer;
    }
  }
  if (loop_.now() >= next_greeting_time_) {
    next_greeting_time_ = loop_.now() + kHeartbeatInterval;
    for (const auto& [key, channel] : peers_) {
      send_greeting(*channel);
    }
  }
  if (!peers_.empty()) {
    timer_.start_after(kCheckInterval);
  }
}

}  // namespace flowdisk
