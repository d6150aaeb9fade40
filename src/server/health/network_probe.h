// Measures the round trip of a message of a real request's size. It has connections of its own,
// because a path that drops large packets blocks a connection, and heartbeats must still pass.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>

#include "protocol/channel.h"
#include "server/server_context.h"

namespace flowdisk {

/// Larger than a jumbo frame, and within TCP's initial congestion window.
inline constexpr size_t kProbeBytes = 10 * kKiB;

class NetworkProbe {
 public:
  NetworkProbe(const ServerContext& context, Network& network)
      : context_(context), network_(network) {}

  /// Probes one of `peers`, which is not empty. Keeps the peer and path until a probe is late.
  void send_probe(std::span<const ServerId> peers);

  /// Returns the latest round trip, or the time without any reply if that is longer.
  Duration get_latency() const;
  /// Of this process, or `Duration::max()`.
  Duration get_shortest_round_trip() const { return shortest_round_trip_; }
  /// Returns the calls of `send_probe` since the latest reply.
  int get_unanswered_count() const { return unanswered_count_; }
  /// Returns true if every path has been tried twice since the latest reply.
  bool has_unanswered_probes() const {
    return std::cmp_greater(unanswered_count_, 2 * kMaxPathCount);
  }
  /// The same, if one of them had a connection. A handshake may only be waiting for a busy CPU.
  bool has_lost_probes() const { return has_unanswered_probes() && has_sent_probe_; }
  /// Returns when a round trip was last at most a third above the shortest one of this process.
  Time get_fast_reply_time() const { return fast_reply_time_; }

 private:
  struct Link {
    std::unique_ptr<Channel> channel;
    ServerId peer = 0;
    /// Of the probe in flight. Excludes the handshake.
    std::optional<Time> send_time;
  };

  void connect(size_t link_index, ServerId peer);
  void handle_reply(size_t link_index);

  const ServerContext context_;
  Network& network_;
  /// Two peers on each path. Only one is open while the probes are punctual.
  std::array<Link, 2 * kMaxPathCount> links_;
  size_t link_index_ = context_.maps.get_own_id() % links_.size();
  size_t peer_index_ = context_.maps.get_own_id();
  int unanswered_count_ = 0;
  /// On an established connection, since the latest reply.
  bool has_sent_probe_ = false;
  /// Valid while `unanswered_count_` is positive.
  Time silence_start_;
  Duration round_trip_{};
  Duration shortest_round_trip_ = Duration::max();
  Time fast_reply_time_ = Time::min();
};

}  // namespace flowdisk
