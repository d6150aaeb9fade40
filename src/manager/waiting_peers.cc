#include "manager/waiting_peers.h"

#include <spdlog/spdlog.h>

#include "manager/peer_table.h"
#include "protocol/manager_link.h"

namespace flowdisk {
namespace {

constexpr Duration kCheckInterval = 20ms;
/// Each host gets all its attachments at once. Batches let the leader renew its record in between.
constexpr size_t kMaxBatchPeerCount = 32;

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
  callbacks.on_frame = [](Frame&) -> Result<> {
    return make_error(ErrorCode::kConflict, "it sent a message before a leader's greeting");
  };
  callbacks.on_closed = [this, key](const Error& error) {
    // Every peer closes its connections to the followers when it has found the leader.
    if (error.code != ErrorCode::kUnavailable) {
      spdlog::info("{} disconnected: {}", key.second, error.message);
    }
    peers_.erase(key);
  };
  peers_[key] = std::make_unique<Channel>(std::move(connection), std::move(callbacks));
  timer_.start_no_later_than(loop_.now() + kCheckInterval);
}

void WaitingPeers::handle_timer() {
  size_t served_count = 0;
  for (auto peer = peers_.begin(); peer != peers_.end() && served_count < kMaxBatchPeerCount;) {
    if (callbacks_.can_serve(peer->first.first)) {
      callbacks_.serve_peer(std::move(peer->second));
      peer = peers_.erase(peer);
      ++served_count;
    } else {
      ++peer;
    }
  }
  if (loop_.now() >= next_greeting_time_) {
    next_greeting_time_ = loop_.now() + kHeartbeatInterval;
    pb::ControlMessage message;
    message.mutable_greeting();
    for (const auto& [key, channel] : peers_) {
      channel->send(MessageType::kControl, message);
    }
  }
  if (!peers_.empty()) {
    timer_.start_after(kCheckInterval);
  }
}

}  // namespace flowdisk
