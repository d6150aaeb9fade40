// The control connections that wait for this manager to lead.
#pragma once

#include <map>

#include "manager/catalog/catalog.h"
#include "protocol/channel.h"
#include "runtime/event_loop.h"

namespace flowdisk {

class WaitingPeers {
 public:
  struct Callbacks {
    /// Returns true if the manager serves the peers of a role now.
    Callback<bool(Role)> can_serve;
    Callback<void(std::unique_ptr<Channel>)> serve_peer;
  };

  WaitingPeers(EventLoop& loop, Callbacks callbacks);

  /// Replaces the peer's earlier connection. Closes that of a role that has no control link.
  void add_peer(std::unique_ptr<Connection> connection);
  /// The `PoolClaim` of each waiting server that has sent one.
  const NameMap<uint64_t>& get_server_pool_ids() const { return server_pool_ids_; }

 private:
  using PeerKey = std::pair<Role, std::string>;

  Result<> handle_frame(const PeerKey& key, const Frame& frame);
  void forget_claim(const PeerKey& key);
  void handle_timer();

  EventLoop& loop_;
  Callbacks callbacks_;
  std::map<PeerKey, std::unique_ptr<Channel>> peers_;
  NameMap<uint64_t> server_pool_ids_;
  Time next_greeting_time_;
  Timer timer_{loop_, [this] { handle_timer(); }};
};

}  // namespace flowdisk
