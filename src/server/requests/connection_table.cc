#include "server/requests/connection_table.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/connection_class.h"
#include "protocol/parse_budget.h"
#include "protocol/pool_id.h"
#include "server/requests/session_service.h"
#include "server/sync/sync_source.h"

namespace flowdisk {
namespace {

pb::ClientMessage create_unsolicited_notice(const ServerContext& context) {
  pb::ClientMessage message = create_notice(context);
  message.mutable_notice()->set_is_unsolicited(true);
  return message;
}

}  // namespace

ConnectionTable::ConnectionTable(const ServerContext& context, Network& network, IoService& io,
                                 PeerMonitor& monitor, SpeedMonitor& speed, Membership& membership)
    : context_(context),
      io_(io),
      monitor_(monitor),
      speed_(speed),
      membership_(membership),
      forwarder_(context.loop, network) {
  context.rollbacks.send_to_host = std::bind_front(&ConnectionTable::send_to_host, this);
  sweep_timer_.start_after(kDataLinkSilenceTimeout);
}

ConnectionTable::~ConnectionTable() {
  while (!connections_.empty()) {
    close_connection(connections_.begin()->first);
  }
}

void ConnectionTable::add_connection(std::unique_ptr<Connection> accepted) {
  const Identity peer = accepted->get_peer();
  if (peer.role == Role::kViewer || peer.role == Role::kHook || peer.role == Role::kProvisioner) {
    spdlog::warn("closed the connection from {}: its role may use only the REST API", peer.name);
    return;
  }
  const uint64_t id = next_id_++;
  const auto connection = std::make_shared<InboundConnection>();
  if (peer.role == Role::kHost) {
    connection->host_name = peer.name;
  }
  // `close_connection` breaks the reference cycle through the channel's callbacks.
  Channel::Callbacks callbacks;
  callbacks.on_frame = [this, id, connection](Frame& frame) {
    return connection->defer_frame(frame) ? Result<>() : handle_frame(id, connection, frame);
  };
  callbacks.on_closed = [this, id](const Error& error) { handle_error(id, error); };
  connection->resume_timer.emplace(context_.loop, [this, id] { resume_frames(id); });
  connection->on_send = [this, &sender = *connection](size_t data_bytes) {
    speed_.record_reply(data_bytes);
    // The notice shares the packet of this frame.
    if (std::exchange(sender.needs_load_notice, false)) {
      sender.send(MessageType::kClient, create_unsolicited_notice(context_));
    }
  };
  callbacks.on_drained = [connection] { connection->update_backpressure(); };
  connection->channel = std::make_unique<Channel>(std::move(accepted), std::move(callbacks));
  connection->activity_number = ++activity_count_;
  connections_.emplace(id, connection);
  if (peer.role == Role::kHost) {
    limit_connections(peer.name);
  }
}

void ConnectionTable::handle_error(uint64_t id, const Error& error) {
  if (error.code != ErrorCode::kUnavailable) {
    spdlog::warn("closed the connection from {}: {}", connections_.at(id)->channel->get_peer().name,
                 error.message);
  }
  close_connection(id);
}

void ConnectionTable::resume_frames(uint64_t id) {
  const SharedConnection connection = connections_.at(id);
  const Result<> result =
      connection->resume_frames([&](Frame& frame) { return handle_frame(id, connection, frame); });
  if (!result) {
    handle_error(id, result.error());
  }
}

void ConnectionTable::notify_active_hosts() {
  // Every host pings some connection within this time, so it gets a few notices at once, however
  // many servers send them.
  constexpr Duration kActivityLifetime = 2s;
  notify_hosts_since(context_.loop.now() - kActivityLifetime);
}

void ConnectionTable::notify_hosts_since(Time frame_time) {
  const pb::ClientMessage notice = create_unsolicited_notice(context_);
  for (const auto& [id, connection] : connections_) {
    if (!connection->host_name.empty() && connection->frame_time >= frame_time) {
      connection->send(MessageType::kClient, notice);
    }
  }
}

void ConnectionTable::send_to_host(const std::string& host_name, const pb::ClientMessage& message) {
  InboundConnection* latest = nullptr;
  for (const auto& [id, connection] : connections_) {
    if (!host_name.empty() && connection->host_name == host_name &&
        (latest == nullptr || connection->activity_number > latest->activity_number)) {
      latest = connection.get();
    }
  }
  if (latest != nullptr) {
    latest->send(MessageType::kClient, message);
  }
}

// The load only serves to explain a missed reservation, and to tell a forwarder's queue from this
// server's.
void ConnectionTable::update_load_notice(InboundConnection& connection,
                                         const Frame& request) const {
  if (connection.load_version != load_version_ &&
      (connection.channel->get_peer().role != Role::kHost ||
       request.decode<IoRequest>().value_or(IoRequest{}).deadline_delay_us != kNoDeadline)) {
    connection.load_version = load_version_;
    connection.needs_load_notice = true;
  }
}

uint32_t ConnectionTable::count_hosts() const {
  absl::flat_hash_set<std::string_view> names;
  for (const auto& [id, connection] : connections_) {
    if (connection->channel->get_peer().role == Role::kHost) {
      names.insert(connection->host_name);
    }
  }
  return names.size();
}

HostReach ConnectionTable::survey_hosts(Time start_time) {
  constexpr Duration kEchoInterval = 1s;
  constexpr Duration kEchoLifetime = 4s;
  const Time now = context_.loop.now();
  pb::ClientMessage request = create_notice(context_);
  request.mutable_notice()->set_is_unsolicited(true);
  request.mutable_notice()->set_requests_echo(true);
  absl::flat_hash_set<std::string_view> connected_names;
  // By host name: the connection with the latest echo.
  std::map<std::string_view, const InboundConnection*> reached_hosts;
  for (const auto& [id, connection] : connections_) {
    if (connection->host_name.empty() ||
        connection->channel->get_peer() == Identity{Role::kServer, connection->host_name}) {
      continue;
    }
    connected_names.insert(connection->host_name);
    if (connection->echo_time >= std::max(start_time, now - kEchoLifetime)) {
      const InboundConnection*& latest = reached_hosts[connection->host_name];
      if (latest == nullptr || latest->echo_time < connection->echo_time) {
        latest = connection.get();
      }
    }
    if (connection->echo_request_time < std::max(start_time, now - kEchoInterval)) {
      connection->echo_request_time = now;
      connection->send(MessageType::kClient, request,
                       Payload::create(Buffer::allocate_zeroed(kProbeBytes)));
    }
  }
  HostReach reach{connected_names.size(), reached_hosts.size()};
  for (int server = 0; server < context_.maps.get_map().servers_size(); ++server) {
    const size_t host_count = std::ranges::count_if(reached_hosts, [&](const auto& host) {
      const std::vector<bool>& is_reached = host.second->is_server_reached;
      return server < std::ssize(is_reached) && is_reached[server];
    });
    if (2 * host_count > reach.connected_count) {
      reach.reached_servers.insert(server);
    }
  }
  return reach;
}

Result<> ConnectionTable::handle_frame(uint64_t id, const SharedConnection& connection,
                                       Frame& frame) {
  connection->has_received_since_sweep = true;
  connection->frame_time = context_.loop.now();
  connection->activity_number = ++activity_count_;
  if (frame.type == MessageType::kIoRequest && !connection->host_name.empty()) {
    speed_.record_request(frame.payload.data.size());
    update_load_notice(*connection, frame);
    return io_.handle_request(connection, frame);
  }
  if (pb::ClientMessage message;
      frame.type == MessageType::kClient && parse_within_budget(frame.body, message)) {
    if (message.ping().is_echo()) {
      connection->echo_time = context_.loop.now();
      connection->is_server_reached.assign(context_.maps.get_map().servers_size(), false);
      for (const ServerId server : message.ping().reached_servers()) {
        if (server < connection->is_server_reached.size()) {
          connection->is_server_reached[server] = true;
        }
      }
      return {};
    }
    return handle_client_message(id, connection, message);
  }
  if (pb::PeerMessage message; frame.type == MessageType::kPeer &&
                               connection->channel->get_peer().role == Role::kServer &&
                               connection->host_name.empty() && frame.parse(message)) {
    return handle_peer_message(connection, message, frame.payload);
  }
  return make_error(
      ErrorCode::kPermissionDenied,
      "frame of type {} is malformed, has too many elements, or is not allowed from this peer",
      std::to_underlying(frame.type));
}

Result<> ConnectionTable::handle_client_message(uint64_t id, const SharedConnection& connection,
                                                const pb::ClientMessage& message) {
  const Role role = connection->channel->get_peer().role;
  if (message.has_forward_request() && role == Role::kHost) {
    Result<> started = forwarder_.start_relay(connection->channel, message.forward_request(),
                                              describe_servers(context_.maps.get_map()));
    if (started) {
      close_connection(id);
    }
    return started;
  }
  // Once the name is set, every frame comes from that host, which cannot change it.
  if (!message.forwarded_host().empty() && connection->host_name.empty() &&
      (role == Role::kCoordinator || role == Role::kServer)) {
    connection->host_name = message.forwarded_host();
    limit_connections(connection->host_name);
    return {};
  }
  // A server that introduces no host is a client itself, through its `DiskSealer`.
  if (role == Role::kServer && connection->host_name.empty()) {
    connection->host_name = connection->channel->get_peer().name;
  }
  if (message.has_audit() && !connection->host_name.empty()) {
    answer_audit(*connection, message);
    return {};
  }
  if (message.has_resend_notice() && !connection->host_name.empty()) {
    cancel_resent_requests(*connection, message.resend_notice());
    return {};
  }
  if (message.has_overdue_report()) {
    io_.handle_overdue_report(*connection, message.overdue_report());
    return {};
  }
  if (message.has_ledger() && !connection->host_name.empty()) {
    ledgers_.handle_draws(connection, message.ledger());
    return {};
  }
  if (message.has_policy_demands() && !connection->host_name.empty()) {
    pb::ClientMessage reply;
    *reply.mutable_policy_demands() = policy_demands_.exchange_demands(
        connection->host_name, context_.access.get_policy_members().filter_demands(
                                   connection->host_name, message.policy_demands()));
    connection->send(MessageType::kClient, reply);
    return {};
  }
  apply_connection_class(*connection->channel, message.ping().connection_class());
  return answer_client_message(context_, monitor_, io_.get_activator(), connection, message);
}

void ConnectionTable::answer_audit(InboundConnection& connection, pb::ClientMessage message) {
  // Only a forwarder's count is trusted, so that no host can have a server evicted.
  if (connection.channel->get_peer().role != Role::kHost &&
      message.audit().forwarded_count() >
          connection.io_reply_count + connection.get_incomplete_count()) {
    monitor_.record_dropped_request();
  }
  message.mutable_audit()->set_incomplete_count(message.audit().incomplete_count() +
                                                connection.get_incomplete_count());
  connection.send(MessageType::kClient, message);
}

void ConnectionTable::cancel_resent_requests(const InboundConnection& route,
                                             const pb::ResendNotice& notice) {
  constexpr int kMaxIdCount = 4096;
  const auto& ids = notice.request_ids();
  for (const auto& [id, connection] : connections_) {
    if (connection.get() != &route && connection->get_incomplete_count() > 0 &&
        connection->host_name == route.host_name) {
      connection->resent_request_ids.assign(ids.begin(),
                                            ids.begin() + std::min(ids.size(), kMaxIdCount));
      std::ranges::sort(connection->resent_request_ids);
      context_.device.purge_cancelled_jobs();
    }
  }
}

Result<> ConnectionTable::handle_peer_message(const SharedConnection& connection,
                                              pb::PeerMessage& message, const Payload& payload) {
  if (are_different_pools(message.pool_id(), context_.maps.get_map().pool_id())) {
    // To the sender, this server is silent. The one whose etcd is of another pool logs the cause.
    return {};
  }
  if (message.has_probe()) {
    apply_connection_class(*connection->channel, message.connection_class());
    message.clear_connection_class();
    connection->send(MessageType::kPeer, message, payload);
    return {};
  }
  if (message.has_sync_request()) {
    return answer_sync_request(context_, connection, message.sync_request());
  }
  // The sender is unknown until this server has the map that added it.
  const auto sender = find_server(context_.maps.get_map(), connection->channel->get_peer().name);
  if (!message.has_heartbeat()) {
    return sender ? membership_.handle_message(*sender, message) : Result<>();
  }
  apply_connection_class(*connection->channel, message.connection_class());
  if (sender) {
    pb::PeerMessage reply;
    *reply.mutable_heartbeat_reply() = monitor_.answer_heartbeat(*sender, message.heartbeat());
    connection->send(MessageType::kPeer, reply);
  }
  return {};
}

void ConnectionTable::limit_connections(const std::string& host_name) {
  // Several times what a host uses on all its routes together.
  constexpr size_t kMaxHostConnectionCount = 32;
  std::vector<std::pair<uint64_t, uint64_t>> activities_and_ids;
  for (const auto& [id, connection] : connections_) {
    if (connection->host_name == host_name) {
      activities_and_ids.emplace_back(connection->activity_number, id);
    }
  }
  if (activities_and_ids.size() > kMaxHostConnectionCount) {
    close_connection(std::ranges::min(activities_and_ids).second);
  }
}

void ConnectionTable::close_connection(uint64_t id) {
  const SharedConnection connection = std::move(connections_.extract(id).mapped());
  connection->channel.reset();
  connection->resume_timer->cancel();
  if (connection->get_incomplete_count() > 0) {
    context_.device.purge_cancelled_jobs();
  }
}

bool ConnectionTable::is_frame_expected(const InboundConnection& connection) {
  return connection.channel->get_peer().role != Role::kHost ||
         connection.get_incomplete_count() > 0 || connection.channel->get_queued_bytes() > 0 ||
         connection.echo_request_time > connection.echo_time;
}

void ConnectionTable::close_silent_connections() {
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    const auto& [id, connection] = *entry++;
    const bool is_silent = !std::exchange(connection->has_received_since_sweep, false);
    const bool is_expected = is_frame_expected(*connection);
    if (std::exchange(connection->was_frame_expected, is_expected) && is_expected && is_silent) {
      close_connection(id);
    }
  }
  sweep_timer_.start_after(kDataLinkSilenceTimeout);
}

}  // namespace flowdisk
