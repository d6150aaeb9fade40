#pragma once

#include <memory>
#include <optional>
#include <string>

#include "protocol/channel.h"

namespace flowdisk {

/// A request may wait long in the device queue, so only an unanswered ping condemns a route. A
/// route that has had a frame within this time needs none.
inline constexpr Duration kPingDelay = 100ms;
/// The interval of the checks of a route with requests or an unanswered ping.
inline constexpr Duration kBusyCheckInterval = 50ms;

struct RouteTarget {
  Identity identity;
  std::string address;
  std::optional<uint32_t> path;
  /// Of a forwarder: the lowest is preferred. Each lower rank is a coordinator, and is the attempt
  /// in which `choose_forwarder` returns it.
  size_t rank = 0;
  /// Of a forwarder: `pb::ForwardRequest::path`. The route set chooses it.
  uint32_t relay_path = 0;
};

/// What the routes to different servers share and can lose together: a network, or a forwarder.
struct FirstHop {
  /// Empty for a direct path.
  std::string forwarder_name;
  std::optional<uint32_t> path;

  auto operator<=>(const FirstHop&) const = default;
};

/// One connection from a host to a server.
struct Route {
  /// Null while closed.
  std::unique_ptr<Channel> channel;
  RouteTarget target;
  /// Empty for a direct path.
  std::string forwarder_name;
  /// Held until the handshake ends, or the route is silent. See `ConnectionLimiter`.
  std::shared_ptr<const void> handshake_permit;
  /// The target's machine has accepted the connection.
  bool has_reached_target = false;
  bool has_answered = false;
  /// A ping has gone unanswered for the path timeout.
  bool is_silent = false;
  /// An earlier connection failed after it had answered, so this one must answer a test write.
  bool is_suspect = false;
  /// The latest attempt ended early because another route was responsive. `ready_time` delays the
  /// next one only while that holds.
  bool is_deferred = false;
  /// While closed: something needs this route, which is opened on demand.
  bool is_requested = false;
  /// The requests that wait for a reply on this route. The owner of the set maintains it.
  uint32_t request_count = 0;
  /// The time of the latest answer to a ping or request.
  Time answer_time = Time::min();
  /// The same, or the time of the first request after none was outstanding, or of the opening.
  Time activity_time;
  /// The send time of the latest I/O request.
  Time request_time = Time::min();
  /// The send time of a ping after which no frame has arrived.
  std::optional<Time> ping_time;
  /// While closed: when to connect. While open: when to prefer it to a forwarder.
  Time ready_time;
  int failure_count = 0;

  bool is_responsive() const { return has_answered && !is_silent; }
  /// Returns true if the target is reachable, and has yet to complete the handshake or to give a
  /// direct route its first answer. Another connection would only add to its work.
  bool is_opening() const {
    return channel && !has_answered &&
           (channel->is_handshaking() ||
            (has_reached_target && !is_suspect && forwarder_name.empty()));
  }
  bool uses_hop(const FirstHop& hop) const {
    return target.path == hop.path && forwarder_name == hop.forwarder_name;
  }
};

}  // namespace flowdisk
