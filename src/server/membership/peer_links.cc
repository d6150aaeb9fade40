#include "server/membership/peer_links.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace flowdisk {
namespace {

constexpr Duration kSilenceTimeout = 2s;
/// A path that drops large packets answers heartbeats on each new connection, until a call blocks
/// that connection too. After a timeout, the other path is therefore preferred for this long.
constexpr Duration kPathAvoidanceTime = 60s;
/// Paths whose latest frames are closer together than this are equally good.
constexpr Duration kActivityTolerance = 400ms;
/// For the connections to a server that is no neighbor.
constexpr Duration kIdleTimeout = 10s;
/// A peer stops reading a connection at twice this many requests, which would stop its heartbeats.
constexpr int kMaxPriorityCallCount = 128;

bool is_awaited_by_host(const pb::SyncRequest& request) {
  return request.scan().purpose() != pb::ScanRequest::SYNCHRONIZATION ||
         !request.fetch().client_request().empty();
}

}  // namespace

PeerLinks::PeerLinks(const ServerContext& context, Network& network, Callbacks callbacks)
    : context_(context), network_(network), callbacks_(std::move(callbacks)) {}

void PeerLinks::broadcast_heartbeat(pb::PeerMessage message, std::span<const ServerId> neighbors) {
  message.set_pool_id(context_.maps.get_map().pool_id());
  message.set_connection_class(pb::CLASS_PRIORITY);
  resize_links();
  // Silence is measured up to the previous broadcast, so a pause of this process closes nothing.
  const Time previous_time = std::exchange(broadcast_time_, context_.loop.now());
  for (ServerId server = 0; server < links_.size(); ++server) {
    const pb::ServerEntry& entry = context_.maps.get_map().servers(server);
    const bool is_needed = std::ranges::binary_search(neighbors, server) ||
                           (entry.mode() != pb::ServerEntry::REMOVED &&
                            use_times_[server] > previous_time - kIdleTimeout);
    for (int path = 0; path < entry.addresses_size(); ++path) {
      Link& link = links_[server][path];
      close_silent_link(server, path, link, previous_time);
      if (!is_needed && link.call_count == 0) {
        link = {};
        continue;
      }
      if (!link.channel) {
        connect(server, path);
      }
      link.channel->send(MessageType::kPeer, message);
    }
  }
  for (ServerId server = 0; server < sync_links_.size(); ++server) {
    for (uint32_t path = 0; path < kMaxPathCount; ++path) {
      maintain_sync_link(server, path, previous_time, message);
    }
  }
}

void PeerLinks::resize_links() {
  links_.resize(context_.maps.get_map().servers_size());
  sync_links_.resize(links_.size());
  use_times_.resize(links_.size(), Time::min());
}

void PeerLinks::maintain_sync_link(ServerId server, uint32_t path, Time previous_time,
                                   const pb::PeerMessage& heartbeat) {
  Link& link = sync_links_[server].links[path];
  const bool is_needed =
      previous_time - sync_links_[server].request_time <= kSilenceTimeout ||
      std::ranges::any_of(calls_, [&](const auto& call) { return call.second.link == &link; });
  close_silent_link(server, path, link, previous_time);
  if (link.channel && !is_needed) {
    close_link(link);
  }
  if (!link.channel && is_needed && choose_link(server) == &links_[server][path] &&
      links_[server][path].has_answered &&
      std::cmp_less(path, context_.maps.get_map().servers(server).addresses_size())) {
    connect(server, path, TrafficClass::kSurplus);
  }
  if (link.channel) {
    pb::PeerMessage message = heartbeat;
    message.set_connection_class(pb::CLASS_SURPLUS);
    link.channel->send(MessageType::kPeer, message);
  }
}

void PeerLinks::send(ServerId server, const pb::PeerMessage& message) {
  if (Link* link = open_link(server)) {
    link->channel->send(MessageType::kPeer, message);
  }
}

bool PeerLinks::is_handshaking(ServerId server) const {
  return server < links_.size() &&
         std::ranges::any_of(
             links_[server],
             [](const Link& link) { return link.channel && link.channel->is_handshaking(); });
}

void PeerLinks::send_sync_request(ServerId server, pb::SyncRequest request, SyncCallback on_reply) {
  Link* link = open_link(server);
  // Writes wait for the fences, and the periodic request for cursors needs no further connection.
  if (link != nullptr && !request.has_fences() && !request.has_cursors() &&
      !(is_awaited_by_host(request) && link->call_count < kMaxPriorityCallCount)) {
    link = &choose_sync_link(server, *link);
  }
  request.set_id(next_call_id_++);
  calls_.emplace(request.id(), SyncCall{link, std::move(on_reply)});
  if (link == nullptr) {
    failure_timer_.start_soon();
    return;
  }
  ++link->call_count;
  pb::PeerMessage message;
  message.set_pool_id(context_.maps.get_map().pool_id());
  *message.mutable_sync_request() = std::move(request);
  link->channel->send(MessageType::kPeer, message);
}

PeerLinks::Link* PeerLinks::open_link(ServerId server) {
  resize_links();
  const pb::ServerEntry& entry = context_.maps.get_map().servers(server);
  if (server == context_.maps.get_own_id() || entry.mode() == pb::ServerEntry::REMOVED) {
    return nullptr;
  }
  // A server that refuses connections costs one attempt per round of heartbeats.
  if (std::exchange(use_times_[server], context_.loop.now()) < broadcast_time_ &&
      choose_link(server) == nullptr) {
    for (int path = 0; path < entry.addresses_size(); ++path) {
      connect(server, path);
    }
  }
  return choose_link(server);
}

PeerLinks::Link* PeerLinks::choose_link(ServerId server) {
  // Half of the server pairs prefer each path.
  static_assert(kMaxPathCount == 2);
  uint32_t path = (server + context_.maps.get_own_id()) % kMaxPathCount;
  if (get_timeout_time(server, path) > get_timeout_time(server, 1 - path)) {
    path = 1 - path;
  }
  Link* best = nullptr;
  for (Link* link : {&links_[server][path], &links_[server][1 - path]}) {
    if (link->channel && (best == nullptr ||
                          std::pair(link->has_answered, link->activity_time - kActivityTolerance) >
                              std::pair(best->has_answered, best->activity_time))) {
      best = link;
    }
  }
  return best;
}

Time PeerLinks::get_timeout_time(ServerId server, uint32_t path) const {
  const auto entry = timeout_times_.find({server, path});
  return entry != timeout_times_.end() && entry->second > context_.loop.now() - kPathAvoidanceTime
             ? entry->second
             : Time::min();
}

void PeerLinks::close_silent_link(ServerId server, uint32_t path, Link& link, Time previous_time) {
  // The network ends a handshake that does not advance. Another one would only add to the load.
  if (link.channel && link.channel->is_handshaking()) {
    link.activity_time = context_.loop.now();
  } else if (link.channel && previous_time - link.activity_time > kSilenceTimeout) {
    if (link.has_answered) {
      timeout_times_[{server, path}] = previous_time;
    }
    close_link(link);
  }
}

PeerLinks::Link& PeerLinks::choose_sync_link(ServerId server, Link& link) {
  sync_links_[server].request_time = context_.loop.now();
  Link& sync_link = sync_links_[server].links[&link - links_[server].data()];
  return sync_link.has_answered ? sync_link : link;
}

void PeerLinks::connect(ServerId server, uint32_t path, TrafficClass traffic_class) {
  const pb::ServerEntry& entry = context_.maps.get_map().servers(server);
  const bool is_sync_link = traffic_class == TrafficClass::kSurplus;
  Link& link = (is_sync_link ? sync_links_[server].links : links_[server])[path];
  link.activity_time = context_.loop.now();
  link.channel = std::make_unique<Channel>(
      network_.connect(entry.addresses(path),
                       {.peer = {Role::kServer, entry.name()}, .path = path}),
      Channel::Callbacks{
          .on_frame = [this, server, &link, is_sync_link](
                          Frame& frame) { return handle_frame(server, link, is_sync_link, frame); },
          .on_closed =
              [this, server, path, &link, is_sync_link](const Error& error) {
                if (is_sync_link) {
                  close_link(link);
                } else {
                  handle_closed(server, path, error);
                }
              }});
  link.channel->set_traffic_class(traffic_class);
}

Result<> PeerLinks::handle_frame(ServerId server, Link& link, bool is_sync_link, Frame& frame) {
  pb::PeerMessage message;
  if (frame.type != MessageType::kPeer || !frame.parse(message)) {
    return make_error(ErrorCode::kCorrupt, "server {} sent a malformed peer message", server);
  }
  link.has_answered = true;
  link.activity_time = context_.loop.now();
  if (message.has_heartbeat_reply()) {
    if (is_sync_link) {
      return {};  // It may have waited behind data, and is older than the other replies.
    }
    pb::PeerHeartbeatReply& reply = *message.mutable_heartbeat_reply();
    if (reply.has_map()) {
      if (Result<> valid = validate_cluster_map(reply.map()); !valid) {
        return valid;
      }
      context_.maps.offer_map(std::move(*reply.mutable_map()));
      reply.clear_map();
    }
    callbacks_.on_heartbeat_reply(server, reply);
  } else if (auto call = calls_.extract(message.sync_reply().id())) {
    link.call_count -= call.mapped().link == &link ? 1 : 0;
    call.mapped().on_reply(std::move(*message.mutable_sync_reply()), std::move(frame.payload.data));
  }
  return {};
}

void PeerLinks::handle_closed(ServerId server, uint32_t path, const Error& error) {
  const bool is_refused = error.code == ErrorCode::kConnectionRefused;
  const bool had_answered = links_[server][path].has_answered;
  close_link(links_[server][path]);
  if (std::cmp_greater_equal(path, context_.maps.get_map().servers(server).addresses_size())) {
    return;  // An update of the server has removed the path.
  }
  if (had_answered) {
    // A refusal then reveals a crash long before the heartbeat timeout.
    connect(server, path);
  } else if (is_refused && std::ranges::none_of(links_[server], &Link::has_answered)) {
    callbacks_.on_refused(server);
  }
}

void PeerLinks::close_link(Link& link) {
  link = {};
  for (auto& [id, call] : calls_) {
    if (call.link == &link) {
      call.link = nullptr;
      failure_timer_.start_soon();
    }
  }
}

void PeerLinks::fail_unlinked_calls() {
  std::vector<SyncCallback> callbacks;
  for (auto call = calls_.begin(); call != calls_.end();) {
    if (call->second.link == nullptr) {
      callbacks.push_back(std::move(call->second.on_reply));
      call = calls_.erase(call);
    } else {
      ++call;
    }
  }
  pb::SyncReply reply;
  reply.set_status(pb::SyncReply::UNAVAILABLE);
  for (SyncCallback& on_reply : callbacks) {
    on_reply(reply, {});
  }
}

}  // namespace flowdisk
