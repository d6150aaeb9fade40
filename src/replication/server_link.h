// Requests from a host to one server. Each is sent again, on whichever route works, until it is
// answered or cancelled. No callback runs inside a call.
#pragma once

#include <absl/container/node_hash_map.h>

#include <memory>
#include <variant>

#include "protocol/client.pb.h"
#include "qos/decaying_sum.h"
#include "qos/device_scheduler.h"
#include "qos/transit_meter.h"
#include "replication/link_window.h"
#include "replication/route_set.h"

namespace flowdisk {

class ServerLink {
 public:
  /// Never 0.
  using CallId = uint64_t;

  struct IoCall {
    IoRequest request;
    Payload payload;
    FragmentSchedule schedule;
    Callback<void(IoStatus, Buffer)> on_reply;
  };
  using OpenCallback = Callback<void(const pb::OpenReply&)>;

  class Observer {
   public:
    virtual ~Observer() = default;
    /// The server answered a request or a ping.
    virtual void handle_reply(ServerId server, Epoch map_epoch) = 0;
    virtual void handle_recorded_position(ServerId server, uint64_t incarnation,
                                          uint64_t sequence) = 0;
    virtual Result<> handle_map_reply(const pb::MapReply& reply) = 0;
    virtual void handle_policy_demands(const pb::PolicyDemands& demands) = 0;
    virtual void handle_ledger_message(ServerId server, const pb::LedgerMessage& message) = 0;
    virtual void handle_late_write(const pb::LateWrite& write) = 0;
    /// `ServerState::route` has changed.
    virtual void handle_route_change() = 0;
    /// `send_message` uses another route from now on. Earlier messages may have been lost.
    virtual void handle_new_route(ServerId server) = 0;
    /// Requests were outstanding on a route that failed.
    virtual void handle_route_failure() = 0;
    virtual void handle_overdue_ping(const Route& route) = 0;
    virtual std::optional<RouteTarget> choose_forwarder(ServerId server, size_t attempt) = 0;
    /// Returns `pb::Ping::reached_servers`.
    virtual std::vector<ServerId> handle_echo_request() = 0;
  };

  ServerLink(const RouteContext& context, ServerId server, Observer& observer);

  void set_server(ServerDescription description, bool is_up) {
    does_server_grant_credit_ = false;
    routes_.set_server(std::move(description), is_up);
  }
  RouteSet& get_routes() { return routes_; }
  /// Returns the server's address on a path that answers, if there is one.
  std::optional<RouteTarget> find_direct_target() {
    const Route* route = routes_.get_best_route();
    return route != nullptr && route->forwarder_name.empty() ? std::optional(route->target)
                                                             : std::nullopt;
  }
  const ServerState& get_state() const { return state_; }

  CallId send_io(IoCall call);
  /// The reply has all in-doubt ranges, however many messages carried them.
  CallId send_open(pb::OpenRequest request, OpenCallback on_reply);
  /// The server may still execute the request. `id` must be unanswered.
  void cancel_call(CallId id);
  /// Sends once, if a route is responsive. An `overdue_report` applies to the held requests too.
  void send_message(const pb::ClientMessage& message);

 private:
  /// A request that waits in the host for room in `surplus_window_`, or for its deadline.
  struct HeldJob : QueuedJob {
    CallId id = 0;
  };
  struct OpenCall {
    pb::ClientMessage request;
    pb::OpenReply partial_reply;
    OpenCallback on_reply;
  };
  struct Call {
    std::variant<IoCall, std::unique_ptr<OpenCall>> body;
    uint32_t units = 0;
    /// Null while unsent.
    Route* route = nullptr;
    /// `transmission_count_` before the latest transmission.
    uint64_t transmission_index = 0;
    Time send_time;
    /// See `ReplyTiming`.
    Duration credit_residence{};
    Duration credit_transit_time{};
    /// Of the latest transmission.
    bool has_priority = false;
    /// The latest transmission asked for credit, and carried no data.
    bool awaits_credit = false;
    /// Part of `uncredited_units_`.
    bool is_uncredited = false;
    /// The window that counts the request, if any.
    LinkWindow* window = nullptr;
    std::unique_ptr<HeldJob> held_job;
  };
  /// In a flat table, each call would occupy several cache lines that were not used recently.
  using CallTable = absl::node_hash_map<CallId, Call>;

  bool has_priority(const Call& call, Time now) const;
  CallId add_call(Call call);
  CallTable::node_type remove_call(CallTable::iterator entry);
  /// Counts `call` in its window. Returns false if it must be held instead.
  bool admit_call(Call& call, Time now);
  void enter_window(Call& call, LinkWindow& window);
  void hold_call(CallId id, Call& call, Time now);
  void release_held_calls();
  void transmit_call(Call& call);
  void transmit_io(Call& call, IoCall& io, Time now);
  bool needs_credit(const Call& call, Time now) const;
  void unassign_calls(const Route& route);
  /// Requires a responsive route.
  void transmit_unsent_calls();
  void handle_routes_changed();
  Result<> handle_frame(const Route& route, Frame& frame);
  void send_audits();
  void send_audit(const Route& route) const;
  Result<> check_audit(const Route& route, const pb::RequestAudit& audit) const;
  Result<> handle_io_reply(const Route& route, const IoReply& reply, Buffer data);
  void handle_open_reply(pb::OpenReply& reply);

  EventLoop& loop_;
  const ServerId server_;
  Observer& observer_;
  RouteSet routes_;
  ServerState state_;
  TransitMeter transit_meter_;
  CallTable calls_;
  /// Of the requests that are not due: those of light disks on the priority connections, and those
  /// on the surplus connections. A connection that carries both still has room for due requests.
  LinkWindow light_window_{1.0 / 8};
  LinkWindow surplus_window_{3.0 / 4};
  /// Null without a held request.
  std::unique_ptr<DeviceScheduler> held_jobs_;
  /// Servers of version 0.1 do not.
  bool does_server_grant_credit_ = false;
  /// Of the surplus writes that left without credit, and are unanswered.
  uint32_t uncredited_units_ = 0;
  DecayingSum recent_write_units_{kAveragingTime};
  CallId next_id_ = 1;
  /// The calls that were sent, and then cancelled while no route was responsive. The server may
  /// still have them queued.
  std::vector<CallId> abandoned_ids_;
  const Route* best_route_ = nullptr;
  bool has_unsent_calls_ = false;
  uint64_t transmission_count_ = 0;
  /// `transmission_count_` at the previous run of `send_audits`.
  uint64_t audited_count_ = 0;
  uint64_t audit_round_ = 0;
  Timer release_timer_{loop_, [this] { release_held_calls(); }};
  Timer audit_timer_{loop_, [this] { send_audits(); }};
};

}  // namespace flowdisk
