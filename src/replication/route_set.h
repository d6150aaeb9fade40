// The connections from a host to one server: on each direct path, and through forwarders while no
// direct path answers. Detects failed routes and chooses the route of each request.
//
// Each target has a priority route, whose pings decide whether the target is used. Once it answers,
// a surplus route to the same target carries the requests without priority.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>

#include "protocol/channel.h"
#include "replication/pool_client.h"

namespace flowdisk {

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

/// One connection.
struct Route {
  /// Null while closed.
  std::unique_ptr<Channel> channel;
  RouteTarget target;
  /// Empty for a direct path.
  std::string forwarder_name;
  bool has_answered = false;
  /// A ping has gone unanswered for the path timeout.
  bool is_silent = false;
  /// An earlier connection failed after it had answered, so this one must answer a test write.
  bool is_suspect = false;
  /// The requests that wait for a reply on this route. The owner of the set maintains it.
  uint32_t request_count = 0;
  /// The time of the latest frame, or of the first request after none was outstanding.
  Time activity_time;
  /// The send time of the latest I/O request.
  Time request_time = Time::min();
  /// The send time of a ping after which no frame has arrived.
  std::optional<Time> ping_time;
  /// While closed: when to connect. While open: when to prefer it to a forwarder.
  Time ready_time;
  int failure_count = 0;

  bool is_responsive() const { return has_answered && !is_silent; }
};

class RouteSet {
 public:
  struct Callbacks {
    /// `ErrorCode::kCorrupt` closes the route and keeps it closed for a while.
    Callback<Result<>(const Route&, Frame&)> on_frame;
    /// The requests on `route` must be sent again.
    Callback<void(const Route& route)> on_route_failed;
    /// The result of `get_best_route` may have changed.
    Task on_routes_changed;
    /// A route with requests has left a ping unanswered for half of the timeout.
    Task on_ping_overdue;
    /// Sends a `pb::RequestAudit`, which serves as the ping of a surplus route with requests.
    Callback<void(const Route&)> send_audit;
    /// Returns the forwarder to use in the given attempt, counted from 0, if there is any.
    Callback<std::optional<RouteTarget>(size_t attempt)> choose_forwarder;
    /// Returns `pb::Ping::reached_servers`.
    Callback<std::vector<ServerId>()> list_reached_servers;
  };

  RouteSet(EventLoop& loop, Network& network, ServerId server, Callbacks callbacks);

  /// Called at first, and whenever the server's process or state in the map has changed. A
  /// description without addresses closes all routes.
  void set_server(ServerDescription description, bool is_up);
  /// Returns a priority route, or null if none is responsive.
  Route* get_best_route();
  /// Counts one more request on the result, which is null if `get_best_route()` is.
  Route* assign_request(bool has_priority);
  /// Returns true for a surplus route while the server is known to hold such requests back.
  bool is_throttled(const Route& route) const {
    return is_surplus(route) && loop_.now() < throttle_end_time_;
  }
  /// Records an I/O request on `route`. Returns its `RequestHints::follows_silence`.
  bool record_request(Route& route, Time now) const;
  /// Pings each open route that has had neither a frame nor a ping recently.
  void ping_idle_routes();

 private:
  static constexpr size_t kMaxRedirectCount = 4;
  static constexpr size_t kTargetCount = kMaxPathCount + kMaxRedirectCount;

  /// Returns the route for a request without priority. `best` is `*get_best_route()`.
  Route& choose_surplus_route(Route& best);
  void check_routes();
  void probe_routes(Time now);
  /// Returns the time without a frame after which a priority route is pinged.
  Duration get_priority_ping_delay(Time now) const;
  Duration get_surplus_ping_delay(const Route& route) const;
  Duration get_ping_timeout(const Route& route) const;
  void probe_route(Route& route, Time now, Duration ping_delay);
  void open_surplus_routes(Time now);
  void maintain_redirects(Time now);
  /// Opens a route through a coordinator that is preferred to the forwarder of `best`.
  void probe_preferred_forwarder(const Route& best, Time now);
  /// Returns null if all are open.
  Route* find_closed_redirect();
  void schedule_check(Time now);
  void open_redirect(Route& route, RouteTarget forwarder);
  void open_route(Route& route, RouteTarget target, bool is_redirected);
  void send_ping(Route& route);
  Result<> handle_frame(Route& route, Frame& frame);
  void handle_closed(Route& route, ErrorCode cause);
  void handle_surplus_closed(Route& route, ErrorCode cause);
  /// A priority route is closed together with its surplus route.
  void close_route(Route& route);

  std::span<Route> get_direct_routes() {
    return std::span(routes_).first(description_.addresses.size());
  }
  std::span<Route> get_priority_routes() { return std::span(routes_).first(kTargetCount); }
  std::span<Route> get_redirected_routes() { return get_priority_routes().subspan(kMaxPathCount); }
  bool is_surplus(const Route& route) const { return &route >= &routes_[kTargetCount]; }
  /// Returns the other route to the same target.
  Route& get_sibling(const Route& route) {
    return routes_[(&route - routes_.data() + kTargetCount) % routes_.size()];
  }

  EventLoop& loop_;
  Network& network_;
  /// The time of the latest frame on any route, and of the latest one that ended a silence.
  Time frame_time_ = Time::min();
  Time silence_end_time_ = Time::min();
  const ServerId server_;
  Callbacks callbacks_;
  ServerDescription description_;
  bool is_up_ = true;
  /// The priority routes, and then the surplus routes in the same order.
  std::array<Route, 2 * kTargetCount> routes_;
  uint64_t assigned_count_ = loop_.generate_random();
  /// Decaying maxima of the recent ping round trips.
  Duration priority_round_trip_{};
  Duration surplus_round_trip_{};
  Time throttle_end_time_;
  /// By rank. Consecutive relays through one forwarder use different networks.
  std::map<size_t, uint32_t> relay_counts_;
  const uint32_t first_relay_path_ = assigned_count_ % kMaxPathCount;
  size_t redirect_attempt_count_ = 0;
  int redirect_failure_count_ = 0;
  Time earliest_redirect_time_;
  size_t failback_attempt_count_ = 0;
  Time earliest_failback_time_;
  Time check_time_;
  bool is_checking_often_ = false;
  Timer check_timer_{loop_, [this] { check_routes(); }};
};

}  // namespace flowdisk
