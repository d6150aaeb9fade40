#include "dispatch/credit_gate.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// How far a flow's start tag may stay behind the leading flow's, in units per weight.
constexpr double kMaxTagLag = 256;
/// A write that has waited for one server may use this multiple of the credit of the others. It
/// would otherwise need credit on two servers at one instant, and lose every turn to reads.
constexpr uint32_t kOverdraftFactor = 2;

}  // namespace

bool CreditGate::try_acquire(Waiter& waiter, std::span<const ServerId> servers,
                             double units_per_weight) {
  const bool is_resumed = resumed_waiter_ == &waiter;
  resumed_waiter_ = nullptr;
  waiter.start_tag = std::max(waiter.start_tag, virtual_time_ - kMaxTagLag);
  for (const ServerId server : servers) {
    if (server >= waiters_.size()) {
      waiters_.resize(server + 1);
    }
    const bool may_send = is_resumed ? has_credit(server, kOverdraftFactor)
                                     : has_credit(server, 1) && waiters_[server].empty();
    if (!may_send) {
      waiter.awaited_server = server;
      waiters_[server].emplace(std::pair(waiter.start_tag, waiter.id), &waiter);
      ++waiter_count_;
      return false;
    }
  }
  virtual_time_ = std::max(virtual_time_, waiter.start_tag);
  waiter.start_tag += units_per_weight;
  return true;
}

void CreditGate::cancel_wait(Waiter& waiter) {
  if (waiter.awaited_server) {
    waiters_[*waiter.awaited_server].erase({waiter.start_tag, waiter.id});
    waiter.awaited_server.reset();
    --waiter_count_;
  }
}

void CreditGate::resume_waiters() {
  for (ServerId server = 0; waiter_count_ > 0 && server < waiters_.size(); ++server) {
    while (!waiters_[server].empty() && has_credit(server, 1)) {
      Waiter& waiter = *waiters_[server].begin()->second;
      cancel_wait(waiter);
      resumed_waiter_ = &waiter;
      waiter.on_credit();
      resumed_waiter_ = nullptr;
    }
  }
}

bool CreditGate::has_credit(ServerId server, uint32_t overdraft_factor) const {
  const ServerState& state = pool_.get_server_state(server);
  return state.outstanding_units < uint64_t{overdraft_factor} * state.load.credit_units;
}

}  // namespace flowdisk
