// The connections from a host to one server. Detects failed routes and chooses the route of each
// request.
//
// One standing route is always open, on the *home* path. The other path is opened when that route
// fails or is busy, or as a standby, and forwarders while no direct path answers. Each target has a
// priority route, whose pings decide whether the target is used. A surplus route to the same target
// is opened for the first request without priority. Only a route with requests is pinged unasked.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>

#include "replication/connection_limiter.h"
#include "replication/pool_client.h"
#include "replication/route.h"

namespace flowdisk {

/// What the route sets of one host share. Everything outlives them.
struct RouteContext {
  EventLoop& loop;
  Network& network;
  ConnectionLimiter& limiter;
  /// Selects the home paths, together with the server's index.
  uint64_t host_key = 0;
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
    /// A priority route that had answered has left a ping unanswered for half of the timeout.
    Callback<void(const Route&)> on_ping_overdue;
    /// Sends a `pb::RequestAudit`, which serves as the ping of a surplus route with requests.
    Callback<void(const Route&)> send_audit;
    /// Returns the forwarder to use in the given attempt, counted from 0, if there is any.
    Callback<std::optional<RouteTarget>(size_t attempt)> choose_forwarder;
    /// The server asks for an echo. Returns `pb::Ping::reached_servers`.
    Callback<std::vector<ServerId>()> on_echo_request;
  };

  RouteSet(const RouteContext& context, ServerId server, Callbacks callbacks);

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
  bool record_request(Route& route, Time now);
  /// Returns the priority route that uses `hop` and has answered, if there is one.
  const Route* find_route(const FirstHop& hop) const;

  // These three skip a route that awaits a ping's answer, or was active within `min_idle_time`.
  void ping_idle_routes(Duration min_idle_time);
  /// Pings the priority route that has been idle for longest. Returns false if there is none.
  bool ping_oldest_route(Duration min_idle_time);
  /// Pings all priority routes if one uses `hop`. Returns true if that one was not skipped.
  bool ping_hop(const FirstHop& hop);
  /// See `PoolClient::probe_server`. Uses the best route only.
  bool probe_server(Duration min_silence);
  /// Opens the other path of a server that has had I/O, so that a failover needs no handshake.
  /// Returns false if that is unnecessary.
  bool open_standby();
  /// `Callbacks::choose_forwarder` returns the coordinators in the order of `names` from now on.
  /// Requests leave a coordinator at once if it is not among the first `fast_count`.
  void rerank_coordinators(std::span<const std::string_view> names, size_t fast_count);

 private:
  static constexpr size_t kMaxRedirectCount = 4;
  static constexpr size_t kTargetCount = kMaxPathCount + kMaxRedirectCount;

  /// Returns the route for a request without priority. `best` is `*get_best_route()`.
  Route& choose_surplus_route(Route& best);
  /// Chooses the direct path of the next requests.
  void update_preferred_path();
  /// Opens the closed `route` as soon as its back-off allows.
  void request_route(Route& route);
  void request_direct_routes();
  void check_routes();
  void probe_routes(Time now);
  /// Returns the time without a frame after which a priority route is pinged.
  Duration get_priority_ping_delay(Time now) const;
  Duration get_surplus_ping_delay(const Route& route) const;
  Duration get_ping_timeout(const Route& route) const;
  void probe_route(Route& route, Time now, Duration ping_delay);
  /// Returns true for a silent attempt to connect directly while another route is responsive.
  bool is_deferrable(const Route& route);
  void probe_opening_route(Route& route, Time now);
  /// Returns false if `route` was skipped.
  bool ping_idle_route(Route& route, Duration min_idle_time);
  void open_direct_routes(Time now);
  void open_surplus_routes(Time now);
  void maintain_redirects(Time now);
  /// Opens a route through a coordinator that is preferred to the forwarder of `best`.
  void probe_preferred_forwarder(const Route& best, Time now);
  /// See `ConnectionLimiter::admit_speculative_redirect`.
  bool is_redirect_speculative() const;
  /// Returns null if all are open.
  Route* find_closed_redirect();
  void schedule_check(Time now);
  // These two return false, and do nothing, if the limiter has no permit.
  bool open_redirect(Route& route, RouteTarget forwarder);
  bool open_route(Route& route, RouteTarget target, bool is_redirected);
  void send_greeting(Route& route);
  void send_ping(Route& route);
  Result<> handle_frame(Route& route, Frame& frame);
  void record_answer(Route& route, Time now);
  /// Returns the delay before `route`, which is about to be closed, is opened again.
  Duration generate_reconnect_delay(const Route& route, ErrorCode cause);
  void handle_closed(Route& route, ErrorCode cause);
  void handle_surplus_closed(Route& route, ErrorCode cause);
  /// A priority route is closed together with its surplus route.
  void close_route(Route& route);

  std::span<Route> get_direct_routes() {
    return std::span(routes_).first(description_.addresses.size());
  }
  bool is_home(const Route& route) const { return &route == &routes_[home_path_]; }
  std::span<Route> get_priority_routes() { return std::span(routes_).first(kTargetCount); }
  std::span<Route> get_redirected_routes() { return get_priority_routes().subspan(kMaxPathCount); }
  bool is_surplus(const Route& route) const { return &route >= &routes_[kTargetCount]; }
  /// Returns the other route to the same target.
  Route& get_sibling(const Route& route) {
    return routes_[(&route - routes_.data() + kTargetCount) % routes_.size()];
  }

  EventLoop& loop_;
  const RouteContext context_;
  /// The time of the latest frame on any route, and of the latest one that ended a silence.
  Time frame_time_ = Time::min();
  Time silence_end_time_ = Time::min();
  /// No frame has arrived since `probe_server` found the server silent.
  bool is_probe_pending_ = false;
  const ServerId server_;
  Callbacks callbacks_;
  ServerDescription description_;
  bool is_up_ = true;
  /// The priority routes, and then the surplus routes in the same order.
  std::array<Route, 2 * kTargetCount> routes_;
  uint32_t home_path_ = 0;
  uint32_t preferred_path_ = 0;
  uint64_t assigned_count_ = 0;
  bool has_had_io_ = false;
  /// A request has found no responsive route, and none has answered since.
  bool is_route_awaited_ = false;
  /// By path: the latest connection was refused.
  std::array<bool, kMaxPathCount> is_refused_{};
  /// Decaying maxima of the recent ping round trips.
  Duration priority_round_trip_{};
  Duration surplus_round_trip_{};
  Time throttle_end_time_;
  /// By rank. Consecutive relays through one forwarder use different networks.
  std::map<size_t, uint32_t> relay_counts_;
  const uint32_t first_relay_path_ = loop_.generate_random() % kMaxPathCount;
  size_t redirect_attempt_count_ = 0;
  int redirect_failure_count_ = 0;
  /// Of the redirects that have reached their forwarder, and not the server.
  size_t relay_failure_count_ = 0;
  Time earliest_redirect_time_;
  size_t failback_attempt_count_ = 0;
  /// The attempts below this number do not wait for `earliest_failback_time_`.
  size_t urgent_failback_count_ = 0;
  Time earliest_failback_time_;
  /// The maximum while no check is needed.
  Time check_time_;
  bool is_checking_often_ = false;
  Timer check_timer_{loop_, [this] { check_routes(); }};
};

}  // namespace flowdisk
