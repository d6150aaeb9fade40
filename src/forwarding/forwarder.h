// Relays frames between hosts and servers, on one pair of connections per host and server.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "placement/cluster_map.h"
#include "protocol/channel.h"
#include "protocol/client.pb.h"
#include "qos/surplus_gate.h"
#include "runtime/event_loop.h"

namespace flowdisk {

/// The accepting side closes a data link after one to two of these without a frame, except a host's
/// idle direct link. A host pings an idle forwarded route twice as often.
inline constexpr Duration kDataLinkSilenceTimeout = 20s;

class Forwarder {
 public:
  Forwarder(EventLoop& loop, Network& network);

  /// Takes `host_channel` unless `request` names no element of `servers`.
  Result<> start_relay(std::unique_ptr<Channel>& host_channel, const pb::ForwardRequest& request,
                       const std::vector<ServerDescription>& servers);

  uint64_t get_forwarded_units() const { return forwarded_units_; }
  size_t get_relay_count() const { return relays_.size(); }
  /// Returns true while this forwarder's own queue, and not a server's, holds surplus back.
  bool is_saturated() const;

 private:
  struct Endpoint {
    std::unique_ptr<Channel> channel;
    bool is_paused = false;
    bool has_received_since_sweep = true;
  };
  struct Relay {
    uint64_t id = 0;
    /// Of the start, or of the host's latest frame.
    Time activity_time;
    Endpoint host;
    Endpoint server;
    /// I/O requests. The difference waits at the gate.
    uint64_t received_count = 0;
    uint64_t forwarded_count = 0;
    /// How long each unanswered request waited at the gate, if it did.
    absl::flat_hash_map<uint64_t, Duration> wait_times;
    /// The server's latest `IoReply::common_delay`.
    Duration server_delay{};
    /// The latest `pb::ServerNotice::queue_delay_us`.
    Duration server_queue_delay{};
  };
  struct WaitingRequest : QueuedJob {
    uint64_t relay_id = 0;
    IoRequest request;
    Payload payload;
    Time arrival_time;
    std::list<WaitingRequest>::iterator position;
  };

  /// Adds `id` to `ids`, and closes the least recently active relay if they are too many.
  void limit_relays(std::vector<uint64_t>& ids, uint64_t id);
  static void apply_backpressure(Endpoint& source, const Endpoint& destination);
  Channel::Callbacks create_callbacks(Relay& relay, Endpoint& endpoint, Endpoint& opposite);
  void handle_host_frame(Relay& relay, Frame& frame);
  void handle_server_frame(Relay& relay, Frame& frame);
  void schedule_request(Relay& relay, const IoRequest& request, Payload payload);
  void release_request(WaitingRequest& waiting);
  void forward_request(Relay& relay, IoRequest request, const Payload& payload);
  void close_silent_relays();

  EventLoop& loop_;
  Network& network_;
  std::map<uint64_t, Relay> relays_;
  /// By host and server. May include closed relays.
  std::map<std::pair<std::string, std::string>, std::vector<uint64_t>> relay_ids_;
  uint64_t next_id_ = 0;
  uint64_t forwarded_units_ = 0;
  std::list<WaitingRequest> waiting_requests_;
  size_t waiting_bytes_ = 0;
  /// Of the relays that carry replies.
  RecentMaximum<Duration> server_queue_delay_{kTrendTime};
  SurplusGate gate_{loop_, {.on_release = [this](QueuedJob& job) {
                      release_request(static_cast<WaitingRequest&>(job));
                    }}};
  Timer sweep_timer_;
};

}  // namespace flowdisk
