#include "host/request_pipeline.h"

namespace flowdisk::host {
namespace {

/// Keeps a client that retries each failure at once from occupying the agent.
constexpr Duration kRejectionDelay = 50ms;
/// Per second, and as a burst. A light disk may send a flush after each write.
constexpr double kLightLocalReplyRate = 256;
constexpr RequestCost kStepCost{.units = 1};

/// `result` is a `DiskReply::result` other than success.
Error describe_failure(std::optional<IoResult> result) {
  if (!result) {
    return {ErrorCode::kPermissionDenied, "a newer connection has written to this disk"};
  }
  switch (*result) {
    case IoResult::kNoSpace:
      return {ErrorCode::kNoSpace, "the storage pool is full"};
    case IoResult::kFenced:
      return {ErrorCode::kIo, "this host no longer owns the disk"};
    default:
      return {ErrorCode::kIo, "every copy of the range failed its checksum"};
  }
}

}  // namespace

RequestPipeline::RequestPipeline(HostContext& context, DiskId disk, Callbacks callbacks)
    : context_(context),
      disk_(disk),
      on_request_held_(std::move(callbacks.on_request_held)),
      on_connection_count_changed_(std::move(callbacks.on_connection_count_changed)),
      lightness_timer_(context.loop, std::move(callbacks.on_lightness_changed)),
      advance_timer_(context.loop, [this] { advance_queues(); }),
      gate_(context.loop, context.store, advance_timer_, std::move(callbacks.has_unread_replies)),
      lease_(context.loop, context.pool, disk,
             [this](IoResult result) { handle_probe_result(result); }),
      meter_(context.meters, context.loop.now()),
      range_runner_(
          context.pool, disk,
          {.submit_step =
               [this](const frontend::Request& request, const RangeStep& step,
                      RangeRunner::StepCallback on_done) {
                 add_entry(request, kStepCost, std::make_unique<Step>(step, std::move(on_done)));
               },
           .on_success = [this] { gate_.record_reply(kStepCost); },
           .on_waiting_count =
               [this](size_t count) { meter_.set_hidden_depth(count, context_.loop.now()); }}) {}

void RequestPipeline::submit(frontend::Request request) {
  gate_.record_arrival(*request.client);
  if (has_data(request.operation)) {
    const uint64_t length = request.range.length;
    add_entry(std::move(request), {count_units(length), length});
  } else {
    range_runner_.submit(std::move(request));
  }
}

void RequestPipeline::add_entry(frontend::Request request, RequestCost cost,
                                std::unique_ptr<Step> step) {
  const Time now = context_.loop.now();
  const bool is_resent = now < resend_end_time_;
  meter_.record_arrival(cost, is_resent, now);
  if (is_resent) {
    recovery_time_ = now;
  }
  Queue& queue = mode_ == Mode::kServing ? waiting_ : held_;
  queue.push_back(
      {.request = std::move(request), .cost = cost, .arrival_time = now, .step = std::move(step)});
  if (queue.size() > 1) {
    return;
  }
  if (mode_ == Mode::kServing) {
    dispatch_requests();
  } else if (mode_ == Mode::kHolding) {
    on_request_held_();
  } else {
    advance_timer_.start_no_later_than(now + kRejectionDelay);
  }
}

void RequestPipeline::discard_requests(uint64_t client_id, bool only_writes) {
  fail_undispatched_requests(
      [&](const frontend::Request& request) {
        return request.client->get_id() == client_id &&
               (!only_writes || changes_data(request.operation));
      },
      describe_failure(std::nullopt));
  if (flow_ != nullptr) {
    flow_->discard_requests(client_id, only_writes);
  }
  advance_timer_.start_soon();
}

void RequestPipeline::record_local_reply() {
  local_reply_allowance_.refill(context_.loop.now(), kLightLocalReplyRate, kLightLocalReplyRate);
  local_reply_allowance_.charge(1, /*max_debt=*/kLightLocalReplyRate);
  update_lightness();
}

void RequestPipeline::update_lightness() {
  if (local_reply_allowance_.get_tokens() < 0) {
    local_reply_allowance_.refill(context_.loop.now(), kLightLocalReplyRate, kLightLocalReplyRate);
  }
  const bool is_light =
      local_reply_allowance_.get_tokens() >= 0 && (flow_ == nullptr || flow_->is_light());
  if (std::exchange(is_light_, is_light) != is_light) {
    lightness_timer_.start_soon();
  }
}

void RequestPipeline::set_connection_count(size_t connection_count) {
  if (std::exchange(is_reconnection_expected_, false)) {
    resend_end_time_ = context_.loop.now() + kOverdueTolerance;
  }
  connection_count_ = connection_count;
  on_connection_count_changed_();
}

void RequestPipeline::set_limits(const Limits& limits) {
  gate_.set_limits(limits);
  advance_timer_.start_soon();
}

void RequestPipeline::start(Flow& flow, DiskSession& session) {
  mode_ = Mode::kServing;
  flow_ = &flow;
  lease_.set_session(session);
  range_runner_.set_allocation_map(&session.get_allocation_map());
  last_flow_wait_time_ = {};
  waiting_.splice(waiting_.end(), held_);
  advance_timer_.start_soon();
}

void RequestPipeline::drain(Task on_drained) {
  mode_ = Mode::kHolding;
  on_drained_ = std::move(on_drained);
  // One request stays, so that two hosts that ask for the disk in turn both make progress.
  if (!waiting_.empty()) {
    held_.splice(held_.begin(), waiting_, std::next(waiting_.begin()), waiting_.end());
  }
  advance_timer_.start_soon();
}

void RequestPipeline::reject_requests() {
  mode_ = Mode::kRejecting;
  advance_timer_.start_soon();
}

void RequestPipeline::fail_fenced_requests() {
  const Error error = describe_failure(IoResult::kFenced);
  fail_undispatched_requests([](const frontend::Request&) { return true; }, error);
  // The budget now belongs to the next owner.
  while (!completed_.empty()) {
    fail_request(completed_, completed_.begin(), error);
  }
}

std::optional<FlowMeter::Sample> RequestPipeline::take_sample(bool is_session_exclusive) {
  const Time now = context_.loop.now();
  detect_recovery(is_session_exclusive, now);
  // Records the throttle of a request that has waited for the whole period.
  dispatch_requests();
  std::optional<FlowMeter::Sample> sample = meter_.take_sample(now);
  if (sample) {
    sample->recovery_time = recovery_time_;
    sample->report.set_wait_ms(measure_wait(now) / 1ms);
  }
  if (sample && flow_ != nullptr) {
    add_flow_statistics(sample->report, now);
  }
  last_sample_time_ = now;
  return sample;
}

void RequestPipeline::advance_queues() {
  if (mode_ == Mode::kRejecting) {
    fail_fenced_requests();
  }
  send_replies(context_.loop.now());
  dispatch_requests();
  if (on_drained_ && waiting_.empty() && dispatched_.empty() && completed_.empty()) {
    flow_ = nullptr;
    range_runner_.set_allocation_map(nullptr);
    std::exchange(on_drained_, {})();
  }
}

bool RequestPipeline::pass_limiter(Limiter::Stage stage, const Entry& entry) {
  const auto throttle =
      gate_.admit_request(stage, entry.cost, entry.arrival_time, entry.dispatch_time);
  if (throttle == pb::FlowReport::THROTTLE_NONE) {
    return true;
  }
  meter_.record_throttle(throttle);
  return false;
}

void RequestPipeline::dispatch_requests() {
  while (!waiting_.empty() && pass_limiter(Limiter::Stage::kDispatch, waiting_.front())) {
    const auto entry = waiting_.begin();
    dispatched_.splice(dispatched_.end(), waiting_, entry);
    entry->dispatch_time = context_.loop.now();
    DiskRequest request{
        .operation = entry->get_operation(),
        .range = entry->request.range,
        .data = entry->request.data,
        .was_limited = std::exchange(was_dispatch_limited_, false),
        .client_id = entry->request.client->get_id(),
        .on_done = [this, entry](DiskReply reply) { handle_completion(entry, std::move(reply)); }};
    if (entry->step) {
      const RangeStep& step = entry->step->step;
      request.range = step.location.range;
      request.group = step.location.group;
      request.flags = step.flags;
    }
    flow_->submit(std::move(request));
    update_lightness();
  }
  was_dispatch_limited_ = !waiting_.empty();
}

void RequestPipeline::handle_completion(Queue::iterator entry, DiskReply reply) {
  update_lightness();
  if (reply.result == IoResult::kOk) {
    const Time now = context_.loop.now();
    const Operation operation = entry->get_operation();
    context_.meters.idle_latency.record_latency(operation, now - entry->dispatch_time);
    lease_.record_success(operation, entry->dispatch_time);
    entry->reply = std::move(reply);
    entry->completion_time = now;
    completed_.splice(completed_.end(), dispatched_, entry);
    send_replies(now);
  } else if (reply.result == IoResult::kFenced && mode_ == Mode::kHolding) {
    hold_fenced_request(dispatched_, entry);
  } else {
    fail_request(dispatched_, entry, describe_failure(reply.result));
  }
  if (on_drained_) {
    advance_timer_.start_soon();
  }
}

void RequestPipeline::hold_fenced_request(Queue& queue, Queue::iterator entry) {
  if (changes_data(entry->request.operation) && !entry->request.client->is_writer()) {
    // A second run would be ordered after the writes of the newer connection.
    fail_request(queue, entry, describe_failure(std::nullopt));
    return;
  }
  // The client has not seen a reply, so it has not let the other host write yet.
  held_.splice(held_.begin(), queue, entry);
}

void RequestPipeline::handle_probe_result(IoResult result) {
  if (result == IoResult::kFenced && mode_ == Mode::kHolding) {
    while (!completed_.empty()) {
      hold_fenced_request(completed_, std::prev(completed_.end()));
    }
  }
  advance_timer_.start_soon();
}

bool RequestPipeline::admit_reply(const Entry& entry) {
  return (!gate_.is_limited() ||
          lease_.ensure_valid(gate_.compute_max_lead(entry.cost), entry.request.range.offset)) &&
         pass_limiter(Limiter::Stage::kReply, entry);
}

void RequestPipeline::send_replies(Time now) {
  while (!completed_.empty() && admit_reply(completed_.front())) {
    Entry& entry = completed_.front();
    const frontend::Request& request = entry.request;
    meter_.record_departure(request.operation, entry.cost, /*is_success=*/true, now);
    if (entry.step) {
      entry.step->on_done(nullptr);
    } else {
      gate_.record_reply(entry.cost);
      record_latency(entry, now);
      request.client->send_success(request, entry.reply.data);
    }
    completed_.pop_front();
  }
}

void RequestPipeline::record_latency(const Entry& entry, Time now) {
  // Without limits, such a wait is one for the disk's ownership.
  const Duration limit_wait =
      gate_.is_limited() ? entry.dispatch_time - entry.arrival_time + now - entry.completion_time
                         : 0s;
  context_.meters.latencies.record_request(
      disk_, entry.request.operation, {entry.arrival_time, now, limit_wait, entry.reply.timing});
}

void RequestPipeline::fail_request(Queue& queue, Queue::iterator entry, const Error& error) {
  meter_.record_departure(entry->request.operation, entry->cost, /*is_success=*/false,
                          context_.loop.now());
  const Entry failed = std::move(*entry);
  queue.erase(entry);
  if (failed.step) {
    failed.step->on_done(&error);
  } else {
    failed.request.client->send_error(failed.request, error);
  }
}

void RequestPipeline::fail_undispatched_requests(
    absl::FunctionRef<bool(const frontend::Request&)> predicate, const Error& error) {
  range_runner_.fail_requests(predicate, error);
  // The failure of a step may add and dispatch other steps.
  Queue failed;
  for (Queue* queue : {&waiting_, &held_}) {
    for (auto next = queue->begin(); next != queue->end();) {
      if (const auto entry = next++; predicate(entry->request)) {
        failed.splice(failed.end(), *queue, entry);
      }
    }
  }
  while (!failed.empty()) {
    fail_request(failed, failed.begin(), error);
  }
}

void RequestPipeline::detect_recovery(bool is_session_exclusive, Time now) {
  const auto has_waited_until = [](const Queue& queue, Time end_time) {
    return !queue.empty() && queue.front().arrival_time + kOverdueTolerance < end_time;
  };
  if ((meter_.is_overdue(now) && !is_session_exclusive) || has_waited_until(held_, now) ||
      has_waited_until(waiting_, std::min(now, gate_.get_start_time()))) {
    recovery_time_ = now;
  }
}

Duration RequestPipeline::measure_wait(Time now) const {
  return now - std::min({held_.empty() ? now : held_.front().arrival_time,
                         dispatched_.empty() ? now : dispatched_.front().dispatch_time,
                         completed_.empty() ? now
                                            : std::clamp(lease_.get_wait_start_time(),
                                                         completed_.front().dispatch_time, now)});
}

void RequestPipeline::add_flow_statistics(pb::FlowReport& report, Time now) {
  const FlowStatistics statistics = flow_->get_statistics();
  report.set_completed_device_units(statistics.completed_device_units);
  report.set_grant_wait_us(statistics.grant_wait_time / 1us);
  report.set_credit_wait_us(statistics.credit_wait_time / 1us);
  const Duration wait_time = statistics.grant_wait_time + statistics.credit_wait_time;
  if (2 * (wait_time - std::exchange(last_flow_wait_time_, wait_time)) > now - last_sample_time_) {
    report.set_throttle(pb::FlowReport::THROTTLE_FAIR_SHARE);
  }
}

}  // namespace flowdisk::host
