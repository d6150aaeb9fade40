// Relays frames between hosts and servers, on one pair of connections per host and server. It keeps
// no queue of its own, so each fragment reaches the server's scheduler with its deadline, and the
// server's credits bound the surplus in transit as they do on a direct path.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "placement/cluster_map.h"
#include "protocol/channel.h"
#include "protocol/client.pb.h"
#include "runtime/event_loop.h"

namespace flowdisk {

/// The accepting side closes a data link after one to two of these without a frame. A live host
/// pings far more often.
inline constexpr Duration kDataLinkSilenceTimeout = 20s;

class Forwarder {
 public:
  Forwarder(EventLoop& loop, Network& network);

  /// Takes `host_channel` unless `request` names no element of `servers`.
  Result<> start_relay(std::unique_ptr<Channel>& host_channel, const pb::ForwardRequest& request,
                       const std::vector<ServerDescription>& servers);

  uint64_t get_forwarded_units() const { return forwarded_units_; }
  size_t get_relay_count() const { return relays_.size(); }

 private:
  struct Endpoint {
    std::unique_ptr<Channel> channel;
    /// The I/O requests that this endpoint has received.
    uint64_t request_count = 0;
    bool is_paused = false;
    bool has_received_since_sweep = true;
  };
  struct Relay {
    Endpoint host;
    Endpoint server;
  };

  Channel::Callbacks create_callbacks(uint64_t id, Endpoint& endpoint, Endpoint& opposite);
  void close_silent_relays();

  Network& network_;
  std::map<uint64_t, Relay> relays_;
  uint64_t next_id_ = 0;
  uint64_t forwarded_units_ = 0;
  Timer sweep_timer_;
};

}  // namespace flowdisk
