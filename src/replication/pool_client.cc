#include "replication/pool_client.h"

#include <algorithm>

#include "placement/map_delta.h"
#include "protocol/pool_id.h"
#include "replication/forwarder_choice.h"
#include "replication/replicated_session.h"
#include "replication/route_monitor.h"

namespace flowdisk {
namespace {

constexpr Duration kMapRequestTimeout = 100ms;
/// Writes carry the watermark too. This delay bounds how long the last ones stay in doubt.
constexpr Duration kWatermarkDelay = 1s;

class ReplicatedPoolClient final : public PoolClient, private ServerLink::Observer {
 public:
  ReplicatedPoolClient(EventLoop& loop, Network& network, PoolClientConfig config)
      : network_(network),
        config_(std::move(config)),
        pool_{.loop = loop, .replay_log = ReplayLog(config_.replay_log)} {
    pool_.on_watermark_owed = [this] {
      watermark_timer_.start_no_later_than(pool_.loop.now() + kWatermarkDelay);
    };
    for (ServerId server = 0; server < config_.servers.size(); ++server) {
      update_link(server, config_.servers[server], true);
    }
  }

  void set_pool_id(uint64_t pool_id) override { pool_id_ = pool_id; }
  const pb::ClusterMap* get_map() const override { return pool_.map ? &*pool_.map : nullptr; }
  const ServerState& get_server_state(ServerId server) const override {
    return pool_.links[server]->get_state();
  }
  std::optional<Time> get_last_failover_time() const override { return last_failover_time_; }
  void set_progress_callback(Task on_progress) override { on_progress_ = std::move(on_progress); }
  void set_demands_callback(Callback<void(const pb::PolicyDemands&)> on_demands) override {
    on_demands_ = std::move(on_demands);
  }

  void send_policy_demands(ServerId server, pb::PolicyDemands demands) override {
    pb::ClientMessage message;
    *message.mutable_policy_demands() = std::move(demands);
    pool_.links[server]->send_message(message);
  }

  void set_ledger_callback(
      Callback<void(ServerId, const pb::LedgerMessage&)> on_receipts) override {
    on_receipts_ = std::move(on_receipts);
  }

  void send_ledger_message(ServerId server, const pb::LedgerMessage& draws) override {
    pb::ClientMessage message;
    *message.mutable_ledger() = draws;
    pool_.links[server]->send_message(message);
  }

  void send_unsaved_writes(ServerId server, const pb::UnsavedWrites& writes) override {
    pb::ClientMessage message;
    *message.mutable_ping()->mutable_unsaved_writes() = writes;
    pool_.links[server]->send_message(message);
  }

  ReplayLog* get_replay_log() override { return &pool_.replay_log; }

  bool probe_server(ServerId server, Duration min_silence) override {
    return pool_.links[server]->get_routes().probe_server(min_silence);
  }

  void start_replays() override {
    for (ReplicatedSession* session : sessions_) {
      if (Replicator* replicator = session->get_replicator()) {
        replicator->start_replays();
      }
    }
  }

  std::unique_ptr<DiskSession> open_session(SessionOptions options) override {
    auto session = std::make_unique<ReplicatedSession>(pool_, std::move(options),
                                                       [this](ReplicatedSession* closed) {
                                                         send_watermarks({closed});
                                                         std::erase(sessions_, closed);
                                                       });
    sessions_.push_back(session.get());
    return session;
  }

 private:
  Epoch get_epoch() const { return pool_.map ? pool_.map->epoch() : 0; }

  void handle_reply(ServerId server, Epoch map_epoch) override {
    progress_timer_.start_soon();
    server_epochs_[server] = map_epoch;
    if (map_epoch > get_epoch() && !map_timer_.is_pending()) {
      next_map_source_ = server;
      map_timer_.start_soon();
    }
  }

  void handle_recorded_position(ServerId server, uint64_t incarnation, uint64_t sequence) override {
    if (pool_.map) {
      pool_.replay_log.raise_recorded_position(*pool_.map, server, incarnation, sequence);
    }
  }

  /// Asks the servers that have a newer map in turn, until one answers.
  void request_map() {
    for (size_t step = 0; step < pool_.links.size(); ++step) {
      const size_t server = next_map_source_++ % pool_.links.size();
      if (server_epochs_[server] > get_epoch()) {
        pb::ClientMessage message;
        message.mutable_map_request()->set_known_epoch(get_epoch());
        pool_.links[server]->send_message(message);
        map_timer_.start_after(kMapRequestTimeout);
        return;
      }
    }
  }

  Result<> handle_map_reply(const pb::MapReply& reply) override {
    if (reply.map().epoch() <= get_epoch() ||
        are_different_pools(reply.map().pool_id(), pool_id_)) {
      return {};
    }
    Result<pb::ClusterMap> map = decode_map_reply(reply, get_map());
    if (!map) {
      return std::unexpected(map.error());
    }
    adopt_map(std::move(*map));
    return {};
  }

  void adopt_map(pb::ClusterMap map) {
    const std::optional<pb::ClusterMap> previous = std::exchange(pool_.map, std::move(map));
    std::vector<ServerDescription> descriptions = describe_servers(*pool_.map);
    for (int server = 0; server < pool_.map->servers_size(); ++server) {
      const pb::ServerEntry& entry = pool_.map->servers(server);
      if (entry.mode() == pb::ServerEntry::REMOVED) {
        update_link(server, {}, false);
      } else if (!previous || server >= previous->servers_size() ||
                 get_process_state(previous->servers(server)) != get_process_state(entry) ||
                 !std::ranges::equal(previous->servers(server).addresses(), entry.addresses())) {
        update_link(server, std::move(descriptions[server]), entry.is_up());
      }
    }
    // The configuration may list more servers than the pool has.
    for (ServerId server = descriptions.size(); server < pool_.links.size(); ++server) {
      update_link(server, {}, false);
    }
    if (previous && std::ranges::any_of(pool_.map->groups(), [&](const pb::Group& group) {
          return group.epoch() > previous->epoch();
        })) {
      last_failover_time_ = pool_.loop.now();
    }
    pool_.replay_log.handle_map(*pool_.map);
    for (ReplicatedSession* session : sessions_) {
      session->handle_map();
    }
    map_timer_.start_soon();
    progress_timer_.start_soon();
  }

  void update_link(ServerId server, ServerDescription description, bool is_up) {
    if (server == pool_.links.size()) {
      ServerLink::Observer& observer = *this;
      const RouteContext context{pool_.loop, network_, limiter_,
                                 compute_host_key(config_.host_name)};
      pool_.links.push_back(std::make_unique<ServerLink>(context, server, observer));
      server_epochs_.push_back(0);
    }
    pool_.links[server]->set_server(std::move(description), is_up);
  }

  void handle_policy_demands(const pb::PolicyDemands& demands) override {
    if (on_demands_) {
      on_demands_(demands);
    }
  }

  void handle_ledger_message(ServerId server, const pb::LedgerMessage& message) override {
    if (on_receipts_) {
      on_receipts_(server, message);
    }
  }

  void handle_late_write(const pb::LateWrite& write) override {
    for (ReplicatedSession* session : sessions_) {
      session->handle_late_write(write);
    }
  }

  void handle_route_change() override {
    forwarders_.handle_route_change();
    for (ReplicatedSession* session : sessions_) {
      if (Replicator* replicator = session->get_replicator()) {
        replicator->reroute_reads();
      }
    }
    progress_timer_.start_soon();
  }

  void handle_new_route(ServerId server) override {
    for (ReplicatedSession* session : sessions_) {
      if (Replicator* replicator = session->get_replicator()) {
        replicator->owe_watermark(server);
      }
    }
  }

  void handle_route_failure() override { last_failover_time_ = pool_.loop.now(); }

  void handle_overdue_ping(const Route& route) override { monitor_.handle_overdue_ping(route); }

  std::optional<RouteTarget> choose_forwarder(ServerId server, size_t attempt) override {
    return forwarders_.select_forwarder(server, attempt);
  }

  std::vector<ServerId> handle_echo_request() override {
    monitor_.handle_echo_request();
    std::vector<ServerId> servers;
    for (ServerId server = 0; pool_.map && server < pool_.links.size(); ++server) {
      if (get_server_state(server).route != RouteKind::kNone) {
        servers.push_back(server);
      }
    }
    return servers;
  }

  void send_watermarks(const std::vector<ReplicatedSession*>& sessions) {
    for (ServerId server = 0; pool_.map && server < pool_.links.size(); ++server) {
      pb::ClientMessage message;
      for (ReplicatedSession* session : sessions) {
        session->get_replicator()->collect_watermark(server, *message.mutable_ping());
      }
      if (!message.ping().watermarks().empty()) {
        pool_.links[server]->send_message(message);
      }
    }
  }

  void report_progress() {
    if (on_progress_) {
      on_progress_();
    }
  }

  Network& network_;
  const PoolClientConfig config_;
  uint64_t pool_id_ = 0;
  ConnectionLimiter limiter_;
  PoolView pool_;
  RouteMonitor monitor_{pool_};
  ForwarderSelector forwarders_{config_, pool_};
  /// The map epoch of each server's latest reply.
  std::vector<Epoch> server_epochs_;
  size_t next_map_source_ = 0;
  std::vector<ReplicatedSession*> sessions_;
  std::optional<Time> last_failover_time_;
  Task on_progress_;
  Callback<void(const pb::PolicyDemands&)> on_demands_;
  Callback<void(ServerId, const pb::LedgerMessage&)> on_receipts_;
  Timer map_timer_{pool_.loop, [this] { request_map(); }};
  Timer watermark_timer_{pool_.loop, [this] { send_watermarks(sessions_); }};
  Timer progress_timer_{pool_.loop, [this] { report_progress(); }};
};

}  // namespace

std::vector<ByteRange> decode_block_status(const Buffer& data) {
  std::vector<ByteRange> ranges(data.size() / sizeof(ByteRange));
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(ranges));
  std::ranges::copy(data.span().first(bytes.size()), bytes.begin());
  return ranges;
}

std::unique_ptr<PoolClient> create_pool_client(EventLoop& loop, Network& network,
                                               PoolClientConfig config) {
  return std::make_unique<ReplicatedPoolClient>(loop, network, std::move(config));
}

}  // namespace flowdisk
