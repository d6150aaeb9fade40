#include "protocol/manager_link.h"

#include <algorithm>

#include "protocol/channel.h"

namespace flowdisk {
namespace {

/// Covers the TLS handshakes of a thousand hosts that reach a new leader together.
constexpr Duration kGreetingTimeout = kControlSilenceTimeout;
/// The mean pause after every manager has been tried once.
constexpr Duration kRetryDelay = 300ms;
constexpr size_t kMaxQueuedBytes = 4 * kMiB;

class ReconnectingManagerLink final : public ManagerLink {
 public:
  ReconnectingManagerLink(EventLoop& loop, Network& network, std::vector<NodeAddress> managers,
                          Callbacks callbacks)
      : loop_(loop),
        network_(network),
        managers_(std::move(managers)),
        callbacks_(std::move(callbacks)) {
    if (!managers_.empty()) {
      connect_timer_.start_soon();
    }
  }

  bool is_connected() const override { return is_connected_; }

  void send(const pb::ControlMessage& message) override {
    if (is_connected_ && channel_->get_queued_bytes() < kMaxQueuedBytes) {
      channel_->send(MessageType::kControl, message);
      has_sent_since_tick_ = true;
    }
  }

 private:
  void connect() {
    const NodeAddress& manager = managers_[manager_index_];
    channel_ = std::make_unique<Channel>(
        network_.connect(manager.address,
                         {.peer = {Role::kManager, manager.name}, .kind = LinkKind::kControl}),
        Channel::Callbacks{.on_frame = [this](Frame& frame) { return handle_frame(frame); },
                           .on_closed = [this](const Error&) { try_next_manager(); }});
    tick_timer_.start_after(kGreetingTimeout);
  }

  /// Closes the connection. `leader_name` is a follower's hint.
  void try_next_manager(const std::string& leader_name = {}) {
    const auto leader = std::ranges::find(managers_, leader_name, &NodeAddress::name);
    const size_t leader_index = leader - managers_.begin();
    const bool is_hint_usable = leader != managers_.end() && leader_index != manager_index_;
    manager_index_ = is_hint_usable ? leader_index : (manager_index_ + 1) % managers_.size();
    is_connected_ = false;
    tick_timer_.cancel();
    const bool has_tried_all = ++attempt_count_ % managers_.size() == 0;
    connect_timer_.start_after(has_tried_all ? kRetryDelay / 2 + loop_.generate_jitter(kRetryDelay)
                                             : Duration::zero());
    channel_.reset();
  }

  Result<> handle_frame(Frame& frame) {
    pb::ControlMessage message;
    if (frame.type != MessageType::kControl || !frame.parse(message)) {
      return make_error(ErrorCode::kCorrupt, "manager {} sent a malformed control message",
                        managers_[manager_index_].name);
    }
    silent_tick_count_ = 0;
    if (!is_connected_) {
      handle_greeting(message.greeting());
    } else if (!message.has_heartbeat() && callbacks_.on_message) {
      callbacks_.on_message(message);
    }
    return {};
  }

  void handle_greeting(const pb::Greeting& greeting) {
    if (!greeting.is_leader() || greeting.leader_epoch() < highest_leader_epoch_) {
      try_next_manager(greeting.leader_name());
      return;
    }
    highest_leader_epoch_ = greeting.leader_epoch();
    is_connected_ = true;
    attempt_count_ = 0;
    tick_timer_.start_after(kHeartbeatInterval);
    if (callbacks_.on_connected) {
      callbacks_.on_connected();
    }
  }

  /// Silence is counted in ticks, so that a pause of this process is not taken for the manager's.
  void handle_tick() {
    if (!is_connected_ || ++silent_tick_count_ > kControlSilenceTimeout / kHeartbeatInterval) {
      try_next_manager();
      return;
    }
    if (!has_sent_since_tick_) {
      pb::ControlMessage message;
      message.mutable_heartbeat();
      send(message);
    }
    has_sent_since_tick_ = false;
    tick_timer_.start_after(kHeartbeatInterval);
  }

  EventLoop& loop_;
  Network& network_;
  const std::vector<NodeAddress> managers_;
  Callbacks callbacks_;
  size_t manager_index_ = 0;
  size_t attempt_count_ = 0;
  uint64_t highest_leader_epoch_ = 0;
  std::unique_ptr<Channel> channel_;
  bool is_connected_ = false;
  bool has_sent_since_tick_ = false;
  int silent_tick_count_ = 0;
  Timer connect_timer_{loop_, [this] { connect(); }};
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
