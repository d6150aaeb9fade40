// The control connections that wait for this manager to lead.
#pragma once

#include <map>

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

 private:
  void handle_timer();

  EventLoop& loop_;
  Callbacks callbacks_;
  std::map<std::pair<Role, std::string>, std::unique_ptr<Channel>> peers_;
  Time next_greeting_time_;
  Timer timer_{loop_, [this] { handle_timer(); }};
};

}  // namespace flowdisk
