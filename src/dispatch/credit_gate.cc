#include "dispatch/credit_gate.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// How far a flow may stay behind the leading flow and still catch up.
constexpr double kMaxCreditUnits = 64;
/// A write that has waited for one server may use this multiple of the credit of the others. It
/// would otherwise need credit on two servers at one instant, and lose every turn to reads.
constexpr uint32_t kOverdraftFactor = 2;
/// Above every limiter's target, the credit shrinks. A server cannot limit the writes on their way
/// to it, and the flows' whole windows would accumulate there when it is the slowest one.
constexpr Duration kCongestedDelay = 30ms;
constexpr uint16_t kCongestedCreditUnits = 16;

/// The target is above the servers', so that a server's own bottleneck is divided by that server,
/// which sees all flows.
constexpr CongestionLimiter::Options kCongestionOptions{.target_delay = 3ms, .quantile = 0.5};
/// Each waiting flow sends at this rate even if due fragments alone congest the route. It completes
/// a write of 1 MiB in 5 s.
constexpr double kFloorUnitsPerSecond = 50;

}  // namespace

CreditGate::CreditGate(EventLoop& loop, const PoolClient& pool)
    : loop_(loop),
      pool_(pool),
      congestion_limiter_(kCongestionOptions),
      congestion_timer_(loop, [this] { resume_waiters(); }) {}

bool CreditGate::try_acquire(Waiter& waiter, std::span<const ServerId> servers, double units,
                             double weight, Time now) {
  const bool is_resumed = std::exchange(resumed_waiter_, nullptr) == &waiter;
  waiter.start_tag = std::max(waiter.start_tag, virtual_time_ - kMaxCreditUnits / weight);
  waiter.queue = find_blocking_queue(servers, is_resumed, now);
  if (waiter.queue != nullptr) {
    waiter.queue->emplace(std::pair(waiter.start_tag, waiter.id), &waiter);
    ++waiter_count_;
    return false;
  }
  virtual_time_ = std::max(virtual_time_, waiter.start_tag);
  waiter.start_tag += units / weight;
  floor_time_ =
      now + from_seconds(units / (kFloorUnitsPerSecond * (1 + congestion_waiters_.size())));
  return true;
}

void CreditGate::cancel_wait(Waiter& waiter) {
  if (waiter.queue != nullptr) {
    std::exchange(waiter.queue, nullptr)->erase({waiter.start_tag, waiter.id});
    --waiter_count_;
  }
}

void CreditGate::resume_waiters() {
  for (ServerId server = 0; waiter_count_ > 0 && server < server_waiters_.size(); ++server) {
    while (!server_waiters_[server].empty() && has_credit(server, 1)) {
      resume_first_waiter(server_waiters_[server]);
    }
  }
  while (!congestion_waiters_.empty() && check_congestion(loop_.now())) {
    resume_first_waiter(congestion_waiters_);
  }
}

CreditGate::WaitQueue* CreditGate::find_blocking_queue(std::span<const ServerId> servers,
                                                       bool is_resumed, Time now) {
  if (!check_congestion(now) || (!is_resumed && !congestion_waiters_.empty())) {
    return &congestion_waiters_;
  }
  for (const ServerId server : servers) {
    if (server >= server_waiters_.size()) {
      server_waiters_.resize(server + 1);
    }
    WaitQueue& queue = server_waiters_[server];
    if (is_resumed ? !has_credit(server, kOverdraftFactor)
                   : !has_credit(server, 1) || !queue.empty()) {
      return &queue;
    }
  }
  return nullptr;
}

bool CreditGate::has_credit(ServerId server, uint32_t overdraft_factor) const {
  const ServerState& state = pool_.get_server_state(server);
  const uint16_t max_credit_units =
      state.transit_delay > kCongestedDelay ? kCongestedCreditUnits : UINT16_MAX;
  return state.outstanding_units <
         uint64_t{overdraft_factor} * std::min(state.load.credit_units, max_credit_units);
}

bool CreditGate::check_congestion(Time now) {
  const Time ready_time = std::min(congestion_limiter_.get_ready_time(now), floor_time_);
  if (ready_time > now) {
    congestion_timer_.start_no_later_than(std::max(ready_time, now + CongestionLimiter::kMinWait));
  }
  return ready_time <= now;
}

void CreditGate::resume_first_waiter(WaitQueue& queue) {
  Waiter& waiter = *queue.begin()->second;
  cancel_wait(waiter);
  resumed_waiter_ = &waiter;
  waiter.on_credit();
  resumed_waiter_ = nullptr;
}

}  // namespace flowdisk
