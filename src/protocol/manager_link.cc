#include "protocol/manager_link.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "base/version.h"
#include "protocol/channel.h"
#include "protocol/metadata_history.h"
#include "protocol/pool_id.h"
#include "protocol/revocation_store.h"

namespace flowdisk {
namespace {

/// Does not close a connection whose handshake is in progress.
constexpr Duration kGreetingTimeout = 4s;
/// The mean pause between two connections to one manager.
constexpr Duration kRetryDelay = 300ms;
/// The same after a manager has turned out to lead another pool.
constexpr Duration kRefusalDelay = 2s;
constexpr size_t kMaxQueuedBytes = 4 * kMiB;

/// While it has no leader, the link holds a connection to every manager and waits for one of them
/// to lead. A failover then costs one handshake per manager (journal/manager-failover.md).
class ReconnectingManagerLink final : public ManagerLink {
 public:
  ReconnectingManagerLink(EventLoop& loop, Network& network, std::vector<NodeAddress> managers,
                          Callbacks callbacks)
      : loop_(loop), network_(network), callbacks_(std::move(callbacks)) {
    for (NodeAddress& manager : managers) {
      candidates_.emplace_back(*this, std::move(manager)).connect_timer.start_soon();
    }
  }

  bool is_connected() const override { return leader_ != nullptr; }
  uint64_t get_leader_pool_id() const override { return leader_pool_id_; }
  const pb::MetadataPosition& get_position() const override { return position_; }

  void restore_position(const pb::MetadataPosition& position) override {
    if (!position_.has_term()) {
      position_ = position;
    }
  }

  void send(const pb::ControlMessage& message) override {
    if (!is_connected()) {
      return;
    }
    const size_t queued_bytes = leader_->channel->get_queued_bytes();
    bulk_bytes_ = std::min(bulk_bytes_, queued_bytes);
    if (queued_bytes - bulk_bytes_ < kMaxQueuedBytes) {
      leader_->channel->send(MessageType::kControl, message);
      send_time_ = loop_.now();
    }
  }

  void send_bulk(const pb::ControlMessage& message) override {
    if (is_connected()) {
      leader_->channel->send(MessageType::kControl, message);
      bulk_bytes_ += message.ByteSizeLong();
    }
  }

 private:
  struct Candidate {
    Candidate(ReconnectingManagerLink& link, NodeAddress node)
        : manager(std::move(node)),
          connect_timer(link.loop_, [&link, this] { link.connect(*this); }) {}

    const NodeAddress manager;
    std::unique_ptr<Channel> channel;
    /// Also replaces a silent connection. Not pending while the link has a leader.
    Timer connect_timer;
  };

  void connect(Candidate& candidate) {
    candidate.connect_timer.start_after(kGreetingTimeout);
    if (candidate.channel && candidate.channel->is_handshaking()) {
      return;
    }
    candidate.channel = std::make_unique<Channel>(
        network_.connect(
            candidate.manager.address,
            {.peer = {Role::kManager, candidate.manager.name}, .kind = LinkKind::kControl}),
        Channel::Callbacks{
            .on_frame = [this, &candidate](Frame& frame) { return handle_frame(candidate, frame); },
            .on_closed = [this, &candidate](const Error&) { disconnect(candidate); },
            .on_connected =
                [&candidate] { candidate.connect_timer.start_after(kGreetingTimeout); }});
  }

  void disconnect(Candidate& candidate) {
    if (leader_ == &candidate) {
      leader_ = nullptr;
      for (Candidate& other : candidates_) {
        other.connect_timer.start_after(loop_.generate_jitter(kRetryDelay));
      }
    }
    candidate.connect_timer.start_after(kRetryDelay / 2 + loop_.generate_jitter(kRetryDelay));
    candidate.channel.reset();
  }

  Result<> handle_frame(Candidate& candidate, Frame& frame) {
    pb::ControlMessage message;
    if (frame.type != MessageType::kControl || !frame.parse(message)) {
      return make_error(ErrorCode::kCorrupt, "manager {} sent a malformed control message",
                        candidate.manager.name);
    }
    silent_tick_count_ = 0;
    if (!is_connected()) {
      handle_greeting(candidate, message.greeting());
    } else if (message.has_metadata_position()) {
      position_ = message.metadata_position();
    } else if (message.has_revoked_keys() && callbacks_.revocations) {
      callbacks_.revocations->merge_minimums(
          decode_revocations(message.revoked_keys()).value_or(MinimumGenerations()));
    } else if (!message.has_heartbeat() && callbacks_.on_message) {
      callbacks_.on_message(message);
    }
    return {};
  }

  void handle_greeting(Candidate& candidate, const pb::Greeting& greeting) {
    const uint64_t pool_id = callbacks_.get_pool_id ? callbacks_.get_pool_id() : 0;
    if (greeting.requests_pool_claim() && callbacks_.get_pool_id) {
      pb::ControlMessage message;
      message.mutable_pool_claim()->set_pool_id(pool_id);
      candidate.channel->send(MessageType::kControl, message);
    }
    if (!greeting.is_leader()) {
      candidate.connect_timer.start_after(kGreetingTimeout);
      return;
    }
    if (are_different_pools(pool_id, greeting.pool_id())) {
      refuse_leader(candidate, pool_id, greeting.pool_id());
      return;
    }
    // The epochs of two pools are unrelated.
    if (!are_different_pools(position_.pool_id(), greeting.pool_id()) &&
        !includes_term(greeting, greeting.leader_epoch(), position_.term())) {
      refuse_outdated_leader(candidate, greeting.leader_epoch());
      return;
    }
    advance_position(position_, greeting.pool_id(),
                     get_last_changed_term(greeting, greeting.leader_epoch()));
    leader_pool_id_ = greeting.pool_id();
    refused_pool_id_ = 0;
    leader_ = &candidate;
    for (Candidate& other : candidates_) {
      other.connect_timer.cancel();
      if (&other != leader_) {
        other.channel.reset();
      }
    }
    tick_timer_.start_after(kHeartbeatInterval);
    send_node_report();
    if (callbacks_.on_connected) {
      callbacks_.on_connected();
    }
  }

  void send_node_report() {
    pb::ControlMessage message;
    message.mutable_node_report()->set_version(std::string(get_version()));
    reported_expiry_ = network_.get_certificate_expiry();
    message.mutable_node_report()->set_certificate_expiry(reported_expiry_);
    send(message);
  }

  void refuse_leader(Candidate& candidate, uint64_t pool_id, uint64_t leader_pool_id) {
    if (std::exchange(refused_pool_id_, leader_pool_id) != leader_pool_id) {
      spdlog::error(
          "refusing manager {}: it leads pool {:016x}, but this node belongs to pool {:016x}; see "
          "'Pool identity' in operations.md",
          candidate.manager.name, leader_pool_id, pool_id);
    }
    candidate.connect_timer.start_after(kRefusalDelay);
    candidate.channel.reset();
  }

  /// A leader that has just been deposed gets here too, and may soon lead again.
  void refuse_outdated_leader(Candidate& candidate, uint64_t leader_epoch) {
    if (std::exchange(refused_leader_epoch_, leader_epoch) != leader_epoch) {
      spdlog::warn(
          "refusing manager {}: its metadata of leader epoch {} lacks change {} of leader epoch "
          "{}; "
          "if this lasts, see 'Outdated metadata' in operations.md",
          candidate.manager.name, leader_epoch, position_.term().change_count(),
          position_.term().epoch());
    }
    disconnect(candidate);
  }

  /// Silence is counted in ticks, so that a pause of this process is not taken for the manager's.
  void handle_tick() {
    if (!is_connected()) {
      return;
    }
    if (++silent_tick_count_ > kControlSilenceTimeout / kHeartbeatInterval) {
      disconnect(*leader_);
      return;
    }
    if (network_.get_certificate_expiry() != reported_expiry_) {
      send_node_report();
    }
    if (loop_.now() >= send_time_ + kHeartbeatIdleTime) {
      pb::ControlMessage message;
      message.mutable_heartbeat();
      send(message);
    }
    tick_timer_.start_after(kHeartbeatInterval);
  }

  EventLoop& loop_;
  Network& network_;
  Callbacks callbacks_;
  std::deque<Candidate> candidates_;
  Candidate* leader_ = nullptr;
  pb::MetadataPosition position_;
  uint64_t refused_leader_epoch_ = 0;
  uint64_t leader_pool_id_ = 0;
  uint64_t refused_pool_id_ = 0;
  int64_t reported_expiry_ = 0;
  Time send_time_ = Time::min();
  /// An upper bound on the part of the send queue that is from `send_bulk`.
  size_t bulk_bytes_ = 0;
  int silent_tick_count_ = 0;
  Timer tick_timer_{loop_, [this] { handle_tick(); }};
};

}  // namespace

std::unique_ptr<ManagerLink> create_manager_link(EventLoop& loop, Network& network,
                                                 std::vector<NodeAddress> managers,
                                                 ManagerLink::Callbacks callbacks) {
  return std::make_unique<ReconnectingManagerLink>(loop, network, std::move(managers),
                                                   std::move(callbacks));
}

}  // namespace flowdisk
