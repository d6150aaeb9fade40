// Shares the servers' credits among the flows of one host.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <span>
#include <vector>

#include "replication/pool_client.h"

namespace flowdisk {

/// Flows that wait for the same server resume in weighted fair order.
class CreditGate {
 public:
  /// One flow's state. Cancel its wait before destroying it.
  struct Waiter {
    /// Unique among the waiters.
    uint64_t id = 0;
    /// Calls `try_acquire` again.
    Task on_credit;
    /// Device units sent per weight, on the scale of the gate's virtual time.
    double start_tag = 0;
    std::optional<ServerId> awaited_server;
  };

  explicit CreditGate(const PoolClient& pool) : pool_(pool) {}

  /// Returns true if a fragment may go to `servers` now, and charges `units_per_weight`. Otherwise
  /// `waiter` waits. It must not be waiting already.
  bool try_acquire(Waiter& waiter, std::span<const ServerId> servers, double units_per_weight);
  void cancel_wait(Waiter& waiter);
  /// Resumes the waiters of each server that has credit left.
  void resume_waiters();

 private:
  bool has_credit(ServerId server, uint32_t overdraft_factor) const;

  const PoolClient& pool_;
  /// Indexed by server; keyed by start tag and identifier.
  std::vector<absl::btree_map<std::pair<double, uint64_t>, Waiter*>> waiters_;
  size_t waiter_count_ = 0;
  /// The waiter whose turn it is, until it has sent one fragment.
  const Waiter* resumed_waiter_ = nullptr;
  double virtual_time_ = 0;
};

}  // namespace flowdisk
