#include "replication/route_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/client.pb.h"
#include "protocol/connection_class.h"
#include "protocol/lease.h"

namespace flowdisk {
namespace {

/// While a route is silent or redirected, and no request waits.
constexpr Duration kIdleCheckInterval = 2s;
constexpr Duration kMinPingTimeout = 200ms;
/// For surplus requests that the server holds back. A failed path then stalls them for under 1 s.
constexpr Duration kThrottledPingDelay = 2 * kMinPingTimeout;
constexpr Duration kMaxPingTimeout = 1s;
constexpr Duration kCloseTimeout = 3s;
constexpr Duration kMinReconnectDelay = 20ms;
constexpr Duration kMaxReconnectDelay = 1s;
/// The same after an attempt that has cost the peer a handshake.
constexpr Duration kMinHandshakeRetryDelay = 250ms;
constexpr Duration kMaxHandshakeRetryDelay = 4s;
/// While requests wait, an opening route gets this long before another is tried beside it. The
/// peer may be frozen, or the path may drop the large packets of a handshake.
constexpr Duration kSlowOpeningTimeout = 3s;
/// A path that damages or drops frames stays closed this long, so that forwarders are tried.
constexpr Duration kFaultyRouteDelay = 3s;
/// Larger than a jumbo frame.
constexpr uint64_t kTestWriteBytes = 16 * kKiB;
/// Lets a host that has just started resolve the names, and a new server start.
constexpr Duration kConnectGracePeriod = 1s;
/// A refusal usually means a crash, which an eviction resolves and a forwarder does not.
constexpr Duration kRefusalGracePeriod = 300ms;
/// The time that a forwarder gets before the next one is tried beside it.
constexpr Duration kRedirectInterval = 400ms;
constexpr Duration kMinFailbackDelay = 1s;
constexpr Duration kFailbackJitter = 3s;
/// Consecutive requests share a path, so that they share a system call.
constexpr uint64_t kRequestsPerPath = 32;
/// Below this number of outstanding requests, a second path only adds system calls.
constexpr uint32_t kMinMultipathRequestCount = 16;

/// Exponential back-off: returns between half and all of the nominal delay.
Duration generate_backoff(EventLoop& loop, Duration minimum, Duration maximum, int failure_count) {
  const Duration delay = std::min(maximum, minimum * (1 << std::min(failure_count, 8)));
  return delay / 2 + loop.generate_jitter(delay / 2);
}

/// Its answer shows that the route carries large packets in both directions.
void send_large_ping(Channel& channel, pb::ClientMessage message = {}) {
  message.mutable_ping()->set_reply_data_bytes(kTestWriteBytes);
  channel.send(MessageType::kClient, message,
               Payload::create(Buffer::allocate_zeroed(kTestWriteBytes)));
}

/// A path may carry pings and still drop requests or large packets, in either direction. The server
/// refuses this write, because no session is open on disk 0. Its reply follows a large notice.
void send_test_write(Channel& channel) {
  send_large_ping(channel);
  const IoRequest request{
      .length = kTestWriteBytes, .sequence = 1, .weight = 1, .operation = Operation::kWrite};
  channel.send(MessageType::kIoRequest, view_bytes(request),
               Payload::create(Buffer::allocate_zeroed(kTestWriteBytes)));
}

/// Aligned times let the checks of all servers share one wake-up.
Time round_up(Time time, Duration interval) {
  return time + interval - time.time_since_epoch() % interval;
}

}  // namespace

RouteSet::RouteSet(const RouteContext& context, ServerId server, Callbacks callbacks)
    : loop_(context.loop), context_(context), server_(server), callbacks_(std::move(callbacks)) {}

void RouteSet::set_server(ServerDescription description, bool is_up) {
  const bool has_moved =
      description.name != description_.name || description.addresses != description_.addresses;
  description_ = std::move(description);
  is_up_ = is_up;
  for (Route& route : routes_) {
    if (has_moved && route.channel) {
      close_route(route);
    }
    if (!route.channel) {
      route.ready_time = {};
    }
  }
  if (has_moved) {
    earliest_redirect_time_ = loop_.now() + kConnectGracePeriod;
    home_path_ = preferred_path_ =
        (context_.host_key + server_) % std::max<size_t>(description_.addresses.size(), 1);
    is_refused_ = {};
  }
  // The connections of a machine that has lost its power are closed only by an attempt to use them.
  ping_idle_routes(kPingDelay);
  relay_failure_count_ = 0;
  redirect_attempt_count_ = 0;
  redirect_failure_count_ = 0;
  check_timer_.start_soon();
}

Route* RouteSet::get_best_route() {
  const std::span<Route> direct_routes = get_direct_routes();
  Route* recovering = nullptr;
  for (size_t step = 0; step < direct_routes.size(); ++step) {
    Route& route = direct_routes[(preferred_path_ + step) % direct_routes.size()];
    if (route.is_responsive()) {
      if (route.ready_time == Time{}) {
        return &route;
      }
      recovering = &route;
    }
  }
  Route& redirected = *std::ranges::min_element(
      get_redirected_routes(), {},
      [](const Route& route) { return std::pair(!route.is_responsive(), route.target.rank); });
  return redirected.is_responsive() ? &redirected : recovering;
}

Route& RouteSet::choose_surplus_route(Route& best) {
  Route& sibling = get_sibling(best);
  if (sibling.is_responsive()) {
    return sibling;
  }
  for (const Route& route : get_direct_routes()) {
    if (best.forwarder_name.empty() && route.is_responsive() &&
        get_sibling(route).is_responsive()) {
      return get_sibling(route);
    }
  }
  // A silent surplus route may only be congested, which must not spread to the priority route.
  return sibling.has_answered ? sibling : best;
}

Route* RouteSet::assign_request(bool has_priority) {
  if (++assigned_count_ % kRequestsPerPath == 0) {
    update_preferred_path();
  }
  Route* route = get_best_route();
  if (route == nullptr) {
    is_route_awaited_ = true;
    return nullptr;
  }
  if (!has_priority) {
    request_route(get_sibling(*route));
    route = &choose_surplus_route(*route);
  }
  if (route->request_count++ == 0) {
    route->activity_time = loop_.now();
    if (!is_checking_often_) {
      schedule_check(route->activity_time);
    }
  }
  return route;
}

void RouteSet::update_preferred_path() {
  uint32_t request_count = 0;
  for (const Route& route : routes_) {
    request_count += route.request_count > 0 && !is_throttled(route) ? route.request_count : 0;
  }
  if (request_count < kMinMultipathRequestCount) {
    preferred_path_ = home_path_;
  } else {
    preferred_path_ = (preferred_path_ + 1) % kMaxPathCount;
    request_direct_routes();
  }
}

void RouteSet::request_route(Route& route) {
  if (!route.channel && !std::exchange(route.is_requested, true)) {
    check_timer_.start_soon();
  }
}

void RouteSet::request_direct_routes() {
  for (Route& route : get_direct_routes()) {
    request_route(route);
  }
}

bool RouteSet::record_request(Route& route, Time now) {
  has_had_io_ = true;
  return std::exchange(route.request_time, now) <= silence_end_time_ ||
         frame_time_ <= now - kMaxLeaseSilence;
}

const Route* RouteSet::find_route(const FirstHop& hop) const {
  const auto routes = std::span(routes_).first(kTargetCount);
  const auto route = std::ranges::find_if(
      routes, [&](const Route& other) { return other.has_answered && other.uses_hop(hop); });
  return route != routes.end() ? &*route : nullptr;
}

bool RouteSet::ping_idle_route(Route& route, Duration min_idle_time) {
  if (!route.channel || route.ping_time || loop_.now() - route.activity_time < min_idle_time) {
    return false;
  }
  send_ping(route);
  schedule_check(loop_.now());
  return true;
}

void RouteSet::ping_idle_routes(Duration min_idle_time) {
  for (Route& route : routes_) {
    ping_idle_route(route, min_idle_time);
  }
}

bool RouteSet::ping_oldest_route(Duration min_idle_time) {
  Route& oldest = *std::ranges::min_element(get_priority_routes(), {}, [](const Route& route) {
    return route.channel && !route.ping_time ? route.activity_time : Time::max();
  });
  return ping_idle_route(oldest, min_idle_time);
}

// The alternatives are pinged too, so that a failed route has a proven one.
bool RouteSet::ping_hop(const FirstHop& hop) {
  bool has_pinged_hop = false;
  if (find_route(hop) != nullptr) {
    for (Route& route : get_priority_routes()) {
      has_pinged_hop |= ping_idle_route(route, kPingDelay) && route.uses_hop(hop);
    }
  }
  return has_pinged_hop;
}

bool RouteSet::probe_server(Duration min_silence) {
  if (frame_time_ > loop_.now() - min_silence) {
    return true;
  }
  if (Route* best = get_best_route()) {
    ping_idle_route(*best, 0s);
  }
  return !std::exchange(is_probe_pending_, true);
}

bool RouteSet::open_standby() {
  if (!has_had_io_ || !routes_[home_path_].is_responsive() ||
      std::ranges::all_of(get_direct_routes(),
                          [](const Route& route) { return route.channel || route.is_requested; })) {
    return false;
  }
  request_direct_routes();
  return true;
}

void RouteSet::rerank_coordinators(std::span<const std::string_view> names, size_t fast_count) {
  for (Route& route : get_redirected_routes()) {
    route.target.rank = std::ranges::find(names, route.forwarder_name) - names.begin();
  }
  const Route* best = get_best_route();
  if (best == nullptr || best->target.identity.role != Role::kCoordinator) {
    return;
  }
  failback_attempt_count_ = 0;
  urgent_failback_count_ = best->target.rank >= fast_count ? fast_count : 0;
  // The first routes that return to a coordinator measure it for the others.
  earliest_failback_time_ = loop_.now() + loop_.generate_jitter(kFailbackJitter);
  check_timer_.start_soon();
}

void RouteSet::check_routes() {
  const Time now = loop_.now();
  probe_routes(now);
  open_direct_routes(now);
  maintain_redirects(now);
  open_surplus_routes(now);
  is_route_awaited_ &= get_best_route() == nullptr;
  callbacks_.on_routes_changed();
  schedule_check(now);
}

void RouteSet::open_direct_routes(Time now) {
  for (uint32_t path = 0; path < description_.addresses.size(); ++path) {
    Route& route = routes_[path];
    if (route.ready_time > now && (!route.is_deferred || get_best_route() != nullptr)) {
      continue;
    }
    route.ready_time = {};
    const bool is_needed = is_home(route) || route.is_requested;
    if (!route.channel && is_needed &&
        !open_route(route, {{Role::kServer, description_.name}, description_.addresses[path], path},
                    false)) {
      route.ready_time = round_up(now, kBusyCheckInterval);
      earliest_redirect_time_ = std::max(earliest_redirect_time_, now + kPingDelay);
    }
  }
}

void RouteSet::probe_routes(Time now) {
  const Duration priority_ping_delay = get_priority_ping_delay(now);
  for (Route& route : routes_) {
    route.has_reached_target |= route.channel && route.channel->is_handshaking();
    if (route.is_opening()) {
      probe_opening_route(route, now);
    } else if (route.channel) {
      probe_route(route, now,
                  is_surplus(route) ? get_surplus_ping_delay(route) : priority_ping_delay);
    }
  }
  Route* best = get_best_route();
  if (best == nullptr) {
    is_route_awaited_ |=
        std::ranges::any_of(routes_, [](const Route& route) { return route.request_count > 0; });
    return;
  }
  for (const Route& route : routes_) {
    if (is_surplus(route) && route.is_silent && route.request_count > 0) {
      for (Route& direct : get_direct_routes()) {
        request_route(direct.is_responsive() ? get_sibling(direct) : direct);
      }
    }
    const bool has_failed = is_surplus(route)
                                ? get_sibling(route).is_silent ||
                                      (route.is_silent && !choose_surplus_route(*best).is_silent)
                                : route.is_silent;
    if (has_failed && route.request_count > 0) {
      callbacks_.on_route_failed(route);
    }
  }
}

// All priority routes are pinged together, so that a failed one has a proven alternative.
Duration RouteSet::get_priority_ping_delay(Time now) const {
  Duration delay = Duration::max();
  for (const Route& route : routes_) {
    if (route.request_count == 0 || now - route.activity_time < kPingDelay) {
      continue;
    }
    if (!is_surplus(route)) {
      return kPingDelay;
    }
    // A busy server answers priority pings first, so frequent ones would delay surplus further.
    if (!is_throttled(route) ||
        (route.ping_time && now - *route.ping_time >= get_ping_timeout(route) / 2)) {
      delay = kThrottledPingDelay;
    }
  }
  return delay;
}

Duration RouteSet::get_surplus_ping_delay(const Route& route) const {
  if (route.request_count == 0) {
    return Duration::max();
  }
  return is_throttled(route) ? kThrottledPingDelay : kPingDelay;
}

Duration RouteSet::get_ping_timeout(const Route& route) const {
  const Duration round_trip = is_surplus(route) ? surplus_round_trip_ : priority_round_trip_;
  return std::clamp(3 * round_trip, kMinPingTimeout, kMaxPingTimeout);
}

void RouteSet::probe_route(Route& route, Time now, Duration ping_delay) {
  if (!route.ping_time) {
    if (now - route.activity_time >= ping_delay) {
      send_ping(route);
    }
    return;
  }
  const Duration ping_timeout = get_ping_timeout(route);
  // The requests of a silent surplus route may have no alternative until it is closed.
  const bool is_blocking = is_surplus(route) && route.has_answered &&
                           get_sibling(route).is_responsive() && !is_throttled(route);
  if (now - check_time_ > kMinPingTimeout) {
    // This process was paused, and the reply may be waiting in the socket.
    route.ping_time = now;
  } else if (now - *route.ping_time > (is_blocking ? kMaxPingTimeout : kCloseTimeout) ||
             is_deferrable(route)) {
    route.is_silent = true;
    handle_closed(route, ErrorCode::kUnavailable);
  } else if (now - *route.ping_time >= ping_timeout / 2 && !route.is_silent) {
    route.is_silent = now - *route.ping_time >= ping_timeout;
    if (route.is_silent) {
      route.handshake_permit.reset();
    }
    if (is_home(route) && (route.has_answered || route.is_silent)) {
      // The handshake of the alternative overlaps the second half of the timeout.
      request_direct_routes();
    }
    if (!is_surplus(route) && route.has_answered) {
      callbacks_.on_ping_overdue(route);
    }
  }
}

// A pending connection request completes when its network returns, together with those of all other
// hosts and servers. Their handshakes would take the CPU time of the established connections.
bool RouteSet::is_deferrable(const Route& route) {
  return route.is_silent && !route.has_reached_target && !route.has_answered &&
         !is_surplus(route) && route.forwarder_name.empty() && get_best_route() != nullptr;
}

// Only the network's own timeout ends a handshake.
void RouteSet::probe_opening_route(Route& route, Time now) {
  if (route.channel->is_handshaking() || now - check_time_ > kMinPingTimeout) {
    route.ping_time = now;
  }
  if (now - route.activity_time >= kSlowOpeningTimeout) {
    route.handshake_permit.reset();
    if (is_route_awaited_ && !std::exchange(route.is_silent, true) && is_home(route)) {
      request_direct_routes();
    }
  }
  if (now - *route.ping_time > kCloseTimeout) {
    route.is_silent = true;
    handle_closed(route, ErrorCode::kUnavailable);
  }
}

void RouteSet::open_surplus_routes(Time now) {
  for (const Route& priority_route : get_priority_routes()) {
    Route& route = get_sibling(priority_route);
    if (priority_route.is_responsive() && !route.channel && route.is_requested &&
        route.ready_time <= now) {
      open_route(route, priority_route.target, !priority_route.forwarder_name.empty());
    }
  }
}

void RouteSet::maintain_redirects(Time now) {
  if (const Route* best = get_best_route(); best != nullptr || !is_up_) {
    const bool is_redirected = best != nullptr && !best->forwarder_name.empty();
    for (Route& route : get_redirected_routes()) {
      const bool is_needed = &route == best || route.request_count > 0 ||
                             get_sibling(route).request_count > 0 ||
                             (is_redirected && route.target.rank < best->target.rank);
      if (route.channel && !is_needed) {
        close_route(route);
      }
    }
    redirect_failure_count_ = 0;
    relay_failure_count_ = 0;
    if (!is_redirected) {
      redirect_attempt_count_ = 0;
      return;
    }
    if (best->target.identity.role == Role::kCoordinator) {
      redirect_attempt_count_ = best->target.rank + 1;
    }
    probe_preferred_forwarder(*best, now);
    return;
  }
  Route* route = find_closed_redirect();
  const bool is_connecting = std::ranges::any_of(get_priority_routes(), [](const Route& other) {
    return other.channel && !other.is_silent &&
           (other.is_opening() || (other.forwarder_name.empty() && other.failure_count == 0));
  });
  if (route == nullptr || is_connecting || now < earliest_redirect_time_ ||
      (is_redirect_speculative() && !context_.limiter.admit_speculative_redirect(now))) {
    return;
  }
  auto forwarder = callbacks_.choose_forwarder(redirect_attempt_count_);
  if (!forwarder || open_redirect(*route, std::move(*forwarder))) {
    ++redirect_attempt_count_;
    earliest_redirect_time_ = now + kRedirectInterval;
  }
}

bool RouteSet::is_redirect_speculative() const {
  return relay_failure_count_ >= kMaxRedirectCount ||
         std::ranges::all_of(std::span(is_refused_).first(description_.addresses.size()),
                             std::identity());
}

void RouteSet::probe_preferred_forwarder(const Route& best, Time now) {
  // The other slots stay free for a failure of `best`.
  const bool is_only_redirect =
      std::ranges::all_of(get_redirected_routes(),
                          [&](const Route& route) { return &route == &best || !route.channel; });
  if (best.target.rank == 0 || !is_only_redirect ||
      (now < earliest_failback_time_ && failback_attempt_count_ >= urgent_failback_count_)) {
    return;
  }
  if (auto forwarder = callbacks_.choose_forwarder(failback_attempt_count_++ % best.target.rank)) {
    Route& route = *find_closed_redirect();
    // It has failed before, so it must answer a test write, and a further failure is not logged.
    route.is_suspect = true;
    route.failure_count = 1;
    open_redirect(route, std::move(*forwarder));
  }
}

Route* RouteSet::find_closed_redirect() {
  const std::span<Route> routes = get_redirected_routes();
  const auto route = std::ranges::find_if(routes, [](const Route& slot) { return !slot.channel; });
  return route != routes.end() ? &*route : nullptr;
}

void RouteSet::schedule_check(Time now) {
  const Route* best = get_best_route();
  is_checking_often_ =
      (is_up_ && best == nullptr) ||
      std::ranges::any_of(routes_, [](const Route& route) { return route.request_count > 0; });
  // A pending check keeps its time, which reveals a pause of this process.
  check_time_ = std::min(check_timer_.is_pending() ? check_time_ : Time::max(),
                         is_checking_often_ ? round_up(now, kBusyCheckInterval) : Time::max());
  for (const Route& route : routes_) {
    if (route.ping_time || !route.forwarder_name.empty()) {
      const bool is_probing = route.ping_time && !route.is_silent;
      check_time_ = std::min(check_time_,
                             round_up(now, is_probing ? kBusyCheckInterval : kIdleCheckInterval));
    }
  }
  for (const Route& route : get_direct_routes()) {
    if (route.ready_time != Time{}) {
      check_time_ = std::min(check_time_, std::max(now, route.ready_time));
    }
  }
  if (check_time_ != Time::max()) {
    check_timer_.start_no_later_than(check_time_);
  }
}

bool RouteSet::open_redirect(Route& route, RouteTarget forwarder) {
  uint32_t& relay_count = relay_counts_[forwarder.rank];
  forwarder.relay_path = (first_relay_path_ + forwarder.rank + relay_count) % kMaxPathCount;
  const bool has_opened = open_route(route, std::move(forwarder), true);
  relay_count += has_opened ? 1 : 0;
  return has_opened;
}

bool RouteSet::open_route(Route& route, RouteTarget target, bool is_redirected) {
  std::string forwarder_name = is_redirected ? target.identity.name : "";
  route.handshake_permit = context_.limiter.acquire_permit({forwarder_name, target.path});
  if (!route.handshake_permit) {
    return false;
  }
  route.channel = std::make_unique<Channel>(
      context_.network.connect(target.address, {.peer = target.identity, .path = target.path}),
      Channel::Callbacks{
          .on_frame = [this, &route](Frame& frame) { return handle_frame(route, frame); },
          .on_closed =
              [this, &route](const Error& error) {
                // A lost peer closes both routes, and is logged once.
                if (route.failure_count == 0 &&
                    (!is_surplus(route) || error.code == ErrorCode::kCorrupt)) {
                  spdlog::warn("connection to {} failed: {}", route.target.identity.name,
                               error.message);
                }
                handle_closed(route, error.code);
              },
          .on_connected =
              [this, &route] {
                route.handshake_permit.reset();
                route.has_reached_target = true;
                route.ping_time = loop_.now();
                if (!is_surplus(route) && !route.forwarder_name.empty()) {
                  // The forwarder's handshake with the server starts now.
                  earliest_redirect_time_ =
                      std::max(earliest_redirect_time_, loop_.now() + kRedirectInterval);
                }
              }});
  route.target = std::move(target);
  route.forwarder_name = std::move(forwarder_name);
  route.is_requested = false;
  send_greeting(route);
  route.ping_time = route.activity_time = loop_.now();
  return true;
}

void RouteSet::send_greeting(Route& route) {
  const bool is_redirected = !route.forwarder_name.empty();
  pb::ClientMessage message;
  if (is_redirected) {
    message.mutable_forward_request()->set_server(server_);
    message.mutable_forward_request()->set_server_name(description_.name);
    message.mutable_forward_request()->set_path(route.target.relay_path);
    route.channel->send(MessageType::kClient, message);
  }
  const pb::ConnectionClass connection_class =
      is_surplus(route) ? pb::CLASS_SURPLUS : pb::CLASS_PRIORITY;
  apply_connection_class(*route.channel, connection_class);
  message.mutable_ping()->set_connection_class(connection_class);
  message.mutable_ping()->set_supports_echo(true);
  if (is_redirected && !is_surplus(route)) {
    send_large_ping(*route.channel, message);
  } else {
    route.channel->send(MessageType::kClient, message);
  }
  if (route.is_suspect) {
    send_test_write(*route.channel);
  }
}

void RouteSet::send_ping(Route& route) {
  if (route.is_suspect) {
    send_test_write(*route.channel);
  } else if (is_surplus(route) && route.request_count > 0) {
    callbacks_.send_audit(route);
  } else {
    pb::ClientMessage message;
    message.mutable_ping();
    route.channel->send(MessageType::kClient, message);
  }
  route.ping_time = loop_.now();
}

Result<> RouteSet::handle_frame(Route& route, Frame& frame) {
  const Time now = loop_.now();
  is_probe_pending_ = false;
  if (std::exchange(frame_time_, now) <= now - kMaxLeaseSilence) {
    silence_end_time_ = now;
  }
  if (frame.type != MessageType::kIoReply) {
    // `on_frame` refuses a malformed frame.
    pb::ClientMessage message;
    const bool is_answer = frame.parse(message) && !message.notice().is_unsolicited();
    if (const std::string& name = message.notice().server_name();
        !name.empty() && name != description_.name) {
      return make_error(ErrorCode::kCorrupt, "the route to server '{}' leads to server '{}'",
                        description_.name, name);
    }
    if (message.notice().requests_echo()) {
      pb::ClientMessage echo;
      echo.mutable_ping()->set_is_echo(true);
      const std::vector<ServerId> servers = callbacks_.on_echo_request();
      echo.mutable_ping()->mutable_reached_servers()->Assign(servers.begin(), servers.end());
      route.channel->send(MessageType::kClient, echo, frame.payload);
    }
    if (route.is_suspect || !is_answer) {
      return callbacks_.on_frame(route, frame);
    }
  }
  record_answer(route, now);
  return callbacks_.on_frame(route, frame);
}

void RouteSet::record_answer(Route& route, Time now) {
  route.activity_time = route.answer_time = now;
  if (route.ping_time && route.has_answered) {
    if (is_surplus(route) && route.request_count > 0) {
      throttle_end_time_ = route.activity_time + kCloseTimeout;
    }
    Duration& round_trip = is_surplus(route) ? surplus_round_trip_ : priority_round_trip_;
    round_trip = std::max(round_trip / 2,
                          std::min(route.activity_time - *route.ping_time, kMaxPingTimeout / 2));
  }
  route.ping_time.reset();
  if (!route.is_responsive()) {
    if (!is_surplus(route) && route.forwarder_name.empty() && get_best_route() != nullptr &&
        (route.is_silent || route.failure_count > 0)) {
      // The attempts of a deferred route have the jitter already.
      route.ready_time = route.activity_time + kMinFailbackDelay +
                         (route.is_deferred ? 0ns : loop_.generate_jitter(kFailbackJitter));
    }
    if (!route.forwarder_name.empty() && is_redirect_speculative()) {
      context_.limiter.record_speculative_success(now);
    }
    if (!is_surplus(route) && route.forwarder_name.empty()) {
      is_refused_[*route.target.path] = false;
    }
    if (is_home(route) && !route.has_answered) {
      // The other path was requested in place of this one.
      for (Route& other : get_direct_routes()) {
        other.is_requested = false;
      }
    }
    route.has_answered = true;
    route.is_silent = false;
    route.is_suspect = false;
    route.is_deferred = false;
    route.failure_count = 0;
    check_timer_.start_soon();
  }
}

Duration RouteSet::generate_reconnect_delay(const Route& route, ErrorCode cause) {
  if (is_deferrable(route)) {
    return kFailbackJitter / 2 + loop_.generate_jitter(kFailbackJitter / 2);
  }
  if (route.has_answered || (route.is_silent && !route.has_reached_target)) {
    return {};
  }
  return route.has_reached_target || cause == ErrorCode::kPermissionDenied
             ? generate_backoff(loop_, kMinHandshakeRetryDelay, kMaxHandshakeRetryDelay,
                                route.failure_count)
             : generate_backoff(loop_, kMinReconnectDelay, kMaxReconnectDelay,
                                route.failure_count + 1);
}

void RouteSet::handle_closed(Route& route, ErrorCode cause) {
  if (is_surplus(route)) {
    handle_surplus_closed(route, cause);
    return;
  }
  const Time now = loop_.now();
  const bool has_answered = route.has_answered;
  const int failure_count = has_answered ? 0 : route.failure_count + 1;
  const bool is_direct = route.forwarder_name.empty();
  const bool is_suspect =
      route.is_suspect || (has_answered && (route.is_silent || cause == ErrorCode::kCorrupt));
  const bool is_deferred = is_deferrable(route);
  const Duration delay =
      cause == ErrorCode::kCorrupt ? kFaultyRouteDelay : generate_reconnect_delay(route, cause);
  relay_failure_count_ += !is_direct && route.has_reached_target && !has_answered ? 1 : 0;
  is_route_awaited_ |= route.request_count + get_sibling(route).request_count > 0;
  close_route(route);
  route.failure_count = failure_count;
  route.is_suspect = is_direct && is_suspect;
  route.is_deferred = is_deferred;
  check_timer_.start_soon();
  if (!is_direct) {
    earliest_redirect_time_ = now + generate_backoff(loop_, kMinReconnectDelay, kMaxReconnectDelay,
                                                     redirect_failure_count_++);
    earliest_failback_time_ = now + kFaultyRouteDelay + loop_.generate_jitter(kFailbackJitter);
    return;
  }
  const bool is_refused = cause == ErrorCode::kConnectionRefused;
  is_refused_[&route - routes_.data()] = is_refused;
  route.failure_count += cause == ErrorCode::kCorrupt ? 1 : 0;
  if (is_refused && failure_count == 1) {
    earliest_redirect_time_ = std::max(earliest_redirect_time_, now + kRefusalGracePeriod);
  }
  // Each failure of the home path causes one attempt on the other. With a back-off of its own, a
  // server that starts would get two handshakes from half of the hosts.
  route.ready_time = delay > 0ns && (is_home(route) || !is_refused) ? now + delay : Time{};
  if (is_home(route) ? route.failure_count > 0 || is_suspect
                     : has_answered && !routes_[home_path_].is_responsive()) {
    request_direct_routes();
  }
}

void RouteSet::handle_surplus_closed(Route& route, ErrorCode cause) {
  const int failure_count = route.has_answered ? 0 : route.failure_count + 1;
  const bool is_suspect = route.is_suspect || route.is_silent || cause == ErrorCode::kCorrupt;
  if (cause == ErrorCode::kCorrupt) {
    // The path or the peer damages or drops frames.
    handle_closed(get_sibling(route), cause);
  } else {
    close_route(route);
  }
  route.failure_count = failure_count;
  route.is_suspect = is_suspect;
  route.ready_time =
      loop_.now() + generate_backoff(loop_, kMinReconnectDelay, kMaxReconnectDelay, failure_count);
  check_timer_.start_soon();
}

void RouteSet::close_route(Route& route) {
  const bool has_requests = route.request_count > 0;
  route = {.request_count = route.request_count};
  if (has_requests) {
    callbacks_.on_route_failed(route);
  }
  if (!is_surplus(route) && get_sibling(route).channel) {
    close_route(get_sibling(route));
  }
}

}  // namespace flowdisk
