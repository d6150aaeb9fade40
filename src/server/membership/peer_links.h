// The server's outgoing connections to its neighbors, and to the other servers while it sends them
// requests, one per path. While it copies data from a server, a second connection per path keeps
// that data from delaying the heartbeats.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "protocol/channel.h"
#include "protocol/peer.pb.h"
#include "server/server_context.h"

namespace flowdisk {

class PeerLinks {
 public:
  struct Callbacks {
    Callback<void(ServerId, const pb::PeerHeartbeatReply&)> on_heartbeat_reply;
    /// The peer's machine refused a connection, and no other path is connected.
    Callback<void(ServerId)> on_refused;
  };
  /// Gets `pb::SyncReply::UNAVAILABLE` if the connection fails. Never runs inside a call.
  using SyncCallback = Callback<void(pb::SyncReply, Buffer)>;

  PeerLinks(const ServerContext& context, Network& network, Callbacks callbacks);

  /// Sends on every path to `neighbors`, which ascend, and to the other servers that are in use,
  /// after it has replaced the failed and silent connections.
  void broadcast_heartbeat(pb::PeerMessage message, std::span<const ServerId> neighbors);
  /// Sends on one path. The message is lost if the connection fails.
  void send(ServerId server, const pb::PeerMessage& message);
  /// Returns true if the TLS handshake of a heartbeat connection to `server` is in progress.
  bool is_handshaking(ServerId server) const;
  void send_sync_request(ServerId server, pb::SyncRequest request, SyncCallback on_reply);

 private:
  struct Link {
    std::unique_ptr<Channel> channel;
    bool has_answered = false;
    int call_count = 0;
    /// The time of the latest frame, or of the connection attempt.
    Time activity_time;
  };
  struct SyncLinks {
    std::array<Link, kMaxPathCount> links;
    /// The time of the latest scan or fetch request.
    Time request_time;
  };
  struct SyncCall {
    /// Null once the call has no connection.
    const Link* link;
    SyncCallback on_reply;
  };

  void resize_links();
  /// Connects first if no path has a connection. Returns null for a removed server.
  Link* open_link(ServerId server);
  Link* choose_link(ServerId server);
  /// Returns `Time::min()` unless the path is still avoided.
  Time get_timeout_time(ServerId server, uint32_t path) const;
  void close_silent_link(ServerId server, uint32_t path, Link& link, Time previous_time);
  /// Returns the link for a scan or fetch that would otherwise use `link`.
  Link& choose_sync_link(ServerId server, Link& link);
  /// Opens, checks and closes the sync link on `path`.
  void maintain_sync_link(ServerId server, uint32_t path, Time previous_time,
                          const pb::PeerMessage& heartbeat);
  void connect(ServerId server, uint32_t path,
               TrafficClass traffic_class = TrafficClass::kPriority);
  Result<> handle_frame(ServerId server, Link& link, bool is_sync_link, Frame& frame);
  void handle_closed(ServerId server, uint32_t path, const Error& error);
  void close_link(Link& link);
  void fail_unlinked_calls();

  const ServerContext context_;
  Network& network_;
  Callbacks callbacks_;
  /// Indexed by server. A deque keeps references valid as the pool grows.
  std::deque<std::array<Link, kMaxPathCount>> links_;
  std::deque<SyncLinks> sync_links_;
  /// Indexed by server: the time of the latest message outside a round of heartbeats.
  std::vector<Time> use_times_;
  /// When a connection that had answered last timed out, by server and path.
  absl::btree_map<std::pair<ServerId, uint32_t>, Time> timeout_times_;
  absl::btree_map<uint64_t, SyncCall> calls_;
  uint64_t next_call_id_ = 1;
  Time broadcast_time_;
  Timer failure_timer_{context_.loop, [this] { fail_unlinked_calls(); }};
};

}  // namespace flowdisk
