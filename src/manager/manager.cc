#include "manager/manager.h"

#include "manager/api/api_router.h"
#include "manager/leader_state.h"
#include "manager/peers/waiting_peers.h"
#include "manager/pool/pool_creation.h"
#include "protocol/history_guard.h"

namespace flowdisk {
namespace {

constexpr size_t kMinSecretBytes = 32;

class PolicyManager final : public Manager {
 public:
  PolicyManager(EventLoop& loop, MetadataStore& metadata, ManagerConfig config)
      : loop_(loop),
        metadata_(metadata, config.name),
        config_(std::move(config)),
        leadership_(loop, metadata_, config_.name, config_.api_url,
                    {.on_elected = [this] { load_state(); },
                     .on_deposed = [this] { discard_state(); },
                     .plan_first_election =
                         [this] {
                           return plan_pool_creation(config_, waiting_peers_.get_server_pool_ids(),
                                                     loop_.generate_random() | 1);
                         }}) {}

  Result<> start_listening(Network& network) {
    auto listener = network.listen(config_.listen_address, LinkKind::kControl,
                                   std::bind_front(&WaitingPeers::add_peer, &waiting_peers_));
    if (!listener) {
      return std::unexpected(listener.error());
    }
    listener_ = std::move(*listener);
    return {};
  }

  bool is_leader() const override { return state_ != nullptr && leadership_.has_lease(); }

  void handle_request(ApiRequest request, ApiCallback on_done) override {
    router_.handle_request(is_leader() ? state_.get() : nullptr,
                           loader_ != nullptr ? loader_->get_record_count() : 0, request,
                           std::move(on_done));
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

  bool can_serve(Role role) const {
    // A host commits to the pool of its first manager, so that pool must have servers.
    return is_leader() && (role != Role::kHost || has_joined_server(state_->pool.get_map()));
  }

  EventLoop& loop_;
  HistoryGuard metadata_;
  const ManagerConfig config_;
  Leadership leadership_;
  ApiRouter router_{config_, leadership_};
  std::unique_ptr<StateLoader> loader_;
  std::unique_ptr<LeaderState> state_;
  WaitingPeers waiting_peers_{
      loop_,
      {.can_serve = [this](Role role) { return can_serve(role); },
       .serve_peer = [this](auto channel) { state_->peers.add_peer(std::move(channel)); }}};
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
