#include "manager/manager.h"

#include <list>

#include "manager/api_router.h"
#include "manager/leader_state.h"

namespace flowdisk {
namespace {

constexpr size_t kMinSecretBytes = 32;
/// A follower's peers close their connections after its greeting. This bounds those that do not.
constexpr size_t kMaxRedirectedPeerCount = 2048;

class PolicyManager final : public Manager {
 public:
  PolicyManager(EventLoop& loop, MetadataStore& metadata, ManagerConfig config)
      : loop_(loop),
        metadata_(metadata),
        config_(std::move(config)),
        leadership_(
            loop, metadata, config_.name, config_.api_url,
            {.on_elected = [this] { load_state(); }, .on_deposed = [this] { discard_state(); }}) {}

  Result<> start_listening(Network& network) {
    auto listener = network.listen(config_.listen_address, LinkKind::kControl,
                                   std::bind_front(&PolicyManager::accept_peer, this));
    if (!listener) {
      return std::unexpected(listener.error());
    }
    listener_ = std::move(*listener);
    return {};
  }

  bool is_leader() const override { return state_ != nullptr && leadership_.has_lease(); }

  void handle_request(ApiRequest request, ApiCallback on_done) override {
    router_.handle_request(is_leader() ? state_.get() : nullptr, request, std::move(on_done));
  }

 private:
  void load_state() {
    loader_ = std::make_unique<StateLoader>(
        loop_, metadata_, leadership_, config_, [this](StoredState stored) {
          state_ = std::make_unique<LeaderState>(loop_, metadata_, leadership_, config_,
                                                 std::move(stored));
          loader_.reset();
        });
  }

  void discard_state() {
    loader_.reset();
    state_.reset();
    router_.fail_pending_changes();
  }

  void accept_peer(std::unique_ptr<Connection> connection) {
    const Role role = connection->get_peer().role;
    if (role != Role::kHost && role != Role::kServer && role != Role::kCoordinator) {
      return;
    }
    // After the loss of etcd's data, the empty catalog would make the hosts close every export.
    if (is_leader() && (role != Role::kHost || has_joined_server(state_->pool.get_map()))) {
      state_->peers.add_peer(std::move(connection));
    } else {
      redirect_peer(std::move(connection));
    }
  }

  void redirect_peer(std::unique_ptr<Connection> connection) {
    if (redirected_peers_.size() >= kMaxRedirectedPeerCount) {
      redirected_peers_.pop_front();
    }
    const auto peer = redirected_peers_.emplace(redirected_peers_.end());
    *peer = std::make_unique<Channel>(
        std::move(connection),
        Channel::Callbacks{
            .on_frame = [](Frame&) -> Result<> {
              return make_error(ErrorCode::kConflict, "this manager does not lead");
            },
            .on_closed = [this, peer](const Error&) { redirected_peers_.erase(peer); }});
    pb::ControlMessage message;
    message.mutable_greeting()->set_leader_name(leadership_.get_live_leader_name());
    (*peer)->send(MessageType::kControl, message);
  }

  EventLoop& loop_;
  MetadataStore& metadata_;
  const ManagerConfig config_;
  Leadership leadership_;
  ApiRouter router_{config_, leadership_};
  std::unique_ptr<StateLoader> loader_;
  std::unique_ptr<LeaderState> state_;
  std::list<std::unique_ptr<Channel>> redirected_peers_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

Result<std::unique_ptr<Manager>> start_manager(EventLoop& loop, Network& network,
                                               MetadataStore& metadata, ManagerConfig config) {
  if (config.initial_secret.size() < kMinSecretBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "initial_secret must have at least {} bytes, got {}", kMinSecretBytes,
                      config.initial_secret.size());
  }
  if (const auto map = create_cluster_map(1, config.layout, config.servers); !map) {
    return std::unexpected(map.error());
  }
  auto manager = std::make_unique<PolicyManager>(loop, metadata, std::move(config));
  if (const Result<> listening = manager->start_listening(network); !listening) {
    return std::unexpected(listening.error());
  }
  return manager;
}

}  // namespace flowdisk
