// Carries one disk's requests through the limiter to its flow, and their replies back:
//
//   held (no ownership) -> waiting (limiter) -> dispatched (flow) -> completed (limiter) -> reply
//
// A trim, write-zeroes or block status passes as the steps of a `RangeRunner`.
// Each front end bounds the requests of all stages together, in count and bytes.
#pragma once

#include <list>

#include "frontend/request.h"
#include "host/host_context.h"
#include "host/limit_gate.h"
#include "host/ownership_lease.h"
#include "host/range_runner.h"
#include "qos/token_bucket.h"

namespace flowdisk::host {

/// Holds every request until `start`.
class RequestPipeline final : public frontend::Backend {
 public:
  struct Callbacks {
    /// Runs when `has_held_requests` becomes true.
    Task on_request_held;
    Task on_connection_count_changed;
    /// Runs soon after `is_light` has changed.
    Task on_lightness_changed;
    Callback<bool()> has_unread_replies;
  };

  RequestPipeline(HostContext& context, DiskId disk, Callbacks callbacks);

  void submit(frontend::Request request) override;
  void discard_requests(uint64_t client_id, bool only_writes) override;
  void record_local_reply() override;
  void set_connection_count(size_t connection_count) override;

  size_t get_connection_count() const { return connection_count_; }
  /// Declares that the previous process had clients, which may be waiting to resend requests.
  void expect_reconnection() { is_reconnection_expected_ = true; }

  /// Returns true unless the flow is greedy, or a client floods its front end.
  bool is_light() const { return is_light_; }

  void set_limits(const Limits& limits);
  FlowMeter& get_meter() { return meter_; }
  LimitGate& get_gate() { return gate_; }
  const LimitGate& get_gate() const { return gate_; }

  /// Sends requests to `flow`. It and its `session` must stay valid until a drain ends.
  void start(Flow& flow, DiskSession& session);
  /// Holds new and waiting requests. Runs `on_drained` once the others have their replies, never
  /// inside a call from the flow.
  void drain(Task on_drained);
  /// Fails every request that is not dispatched, from now until `start` or `drain`.
  void reject_requests();
  bool has_held_requests() const { return !held_.empty(); }

  /// See `FlowMeter::take_sample`.
  std::optional<FlowMeter::Sample> take_sample(bool is_session_exclusive);

 private:
  enum class Mode : uint8_t { kHolding, kServing, kRejecting };

  struct Step {
    RangeStep step;
    RangeRunner::StepCallback on_done;
  };
  struct Entry {
    frontend::Request request;
    RequestCost cost;
    Time arrival_time;
    Time dispatch_time;
    Time completion_time;
    DiskReply reply;
    /// If set, the entry is one step of `request`, and gets no reply of its own.
    std::unique_ptr<Step> step;

    Operation get_operation() const { return step ? step->step.operation : request.operation; }
  };
  using Queue = std::list<Entry>;

  void add_entry(frontend::Request request, RequestCost cost, std::unique_ptr<Step> step = nullptr);
  void advance_queues();
  /// Charges `entry` and returns true, or arranges a later `advance_queues`.
  bool pass_limiter(Limiter::Stage stage, const Entry& entry);
  void dispatch_requests();
  void handle_completion(Queue::iterator entry, DiskReply reply);
  /// For a request that a drain could not complete before the fence.
  void hold_fenced_request(Queue& queue, Queue::iterator entry);
  void handle_probe_result(IoResult result);
  /// Like `pass_limiter`, and also requires the lease of a limited disk.
  bool admit_reply(const Entry& entry);
  void send_replies(Time now);
  void record_latency(const Entry& entry, Time now);
  void fail_request(Queue& queue, Queue::iterator entry, const Error& error);
  void fail_fenced_requests();
  void fail_undispatched_requests(absl::FunctionRef<bool(const frontend::Request&)> predicate,
                                  const Error& error);
  void update_lightness();
  void detect_recovery(bool is_session_exclusive, Time now);
  /// See `pb::FlowReport::wait_ms`.
  Duration measure_wait(Time now) const;
  void add_flow_statistics(pb::FlowReport& report, Time now);

  HostContext& context_;
  const DiskId disk_;
  Task on_request_held_;
  Task on_connection_count_changed_;
  Mode mode_ = Mode::kHolding;
  Flow* flow_ = nullptr;
  Task on_drained_;
  Queue held_;
  Queue waiting_;
  Queue dispatched_;
  Queue completed_;
  bool was_dispatch_limited_ = false;
  size_t connection_count_ = 0;
  bool is_reconnection_expected_ = false;
  /// A request that arrives before this time was sent to the previous process first.
  Time resend_end_time_ = Time::min();
  TokenBucket local_reply_allowance_;
  bool is_light_ = true;
  Timer lightness_timer_;
  Timer advance_timer_;
  LimitGate gate_;
  OwnershipLease lease_;
  FlowMeter meter_;
  RangeRunner range_runner_;
  Time recovery_time_ = Time::min();
  Time last_sample_time_;
  Duration last_flow_wait_time_{};
};

}  // namespace flowdisk::host
