// The leader's control connections: at most one for each host, server and coordinator.
#pragma once

#include <memory>
#include <string_view>

#include "manager/catalog/catalog.h"
#include "manager/leadership.h"
#include "protocol/channel.h"
#include "runtime/event_loop.h"

namespace flowdisk {

void log_replaced_connection(std::string_view name);

class PeerTable {
 public:
  static constexpr size_t kMaxBulkBytes = 64 * kMiB;

  struct Callbacks {
    Callback<void(const Identity&)> on_connected;
    /// Also runs, before `on_connected`, when a connection replaces an older one.
    Callback<void(const Identity&)> on_disconnected;
    /// An error closes the connection.
    Callback<Result<>(const Identity&, const pb::ControlMessage&)> on_message;
  };

  PeerTable(EventLoop& loop, const Leadership& leadership, Callbacks callbacks);

  /// Greets the peer, whose role is that of a host, server or coordinator.
  void add_peer(std::unique_ptr<Channel> channel);
  bool is_connected(Role role, std::string_view name) const;
  /// Returns null unless the peer is connected and has sent a message.
  const pb::NodeReport* find_node_report(Role role, std::string_view name) const;
  std::vector<std::string> list_names(Role role) const;
  /// Drops `message` if the peer is not connected. A peer that does not read is disconnected, and
  /// gets the whole state when it returns.
  void send_to_peer(Role role, std::string_view name, const pb::ControlMessage& message);
  void send_to_host(std::string_view name, const pb::ControlMessage& message) {
    send_to_peer(Role::kHost, name, message);
  }
  /// `message` does not count toward the queue's limit, up to `kMaxBulkBytes` in the queue.
  void send_bulk_to_peer(const Identity& identity, const pb::ControlMessage& message);

 private:
  struct Peer {
    std::unique_ptr<Channel> channel;
    std::optional<pb::NodeReport> node_report;
    Time send_time;
    /// Of the latest position that the peer has been sent.
    uint64_t change_count = 0;
    /// An upper bound on the part of the send queue that is from `send_bulk_to_peer`.
    size_t bulk_bytes = 0;
    bool is_overflowed = false;
    int silent_tick_count = 0;
  };

  /// Tells the peer of the changes that the next message may depend on.
  void send_position(Peer& peer);
  void send(Peer& peer, const pb::ControlMessage& message);
  Result<> handle_frame(const Identity& identity, Peer& peer, const Frame& frame);
  void handle_tick();

  EventLoop& loop_;
  const Leadership& leadership_;
  Callbacks callbacks_;
  std::map<Role, NameMap<Peer>> peers_;
  /// Reused, so that parsing a report allocates nothing.
  std::vector<char> arena_block_;
  Timer tick_timer_;
};

}  // namespace flowdisk
