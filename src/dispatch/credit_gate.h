// Shares the servers' credits, and a congested route to them, among the flows of one host.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <span>

#include "qos/congestion_limiter.h"
#include "replication/pool_client.h"

namespace flowdisk {

/// Flows that wait for the same resource resume in weighted fair order.
class CreditGate {
 public:
  struct Waiter;
  /// Keyed by start tag and identifier.
  using WaitQueue = absl::btree_map<std::pair<double, uint64_t>, Waiter*>;

  /// One flow's state. Cancel its wait before destroying it.
  struct Waiter {
    /// Unique among the waiters.
    uint64_t id = 0;
    /// Calls `try_acquire` again.
    Task on_credit;
    /// Device units sent per weight, on the scale of the gate's virtual time.
    double start_tag = 0;
    WaitQueue* queue = nullptr;
  };

  CreditGate(EventLoop& loop, const PoolClient& pool);

  /// Returns true if a fragment that is not due, and needs the credit of `servers`, may leave now.
  /// Otherwise `waiter` waits. It must not be waiting already.
  bool try_acquire(Waiter& waiter, std::span<const ServerId> servers, double units, double weight,
                   Time now);
  void cancel_wait(Waiter& waiter);
  /// Resumes the waiters of each resource that has become available.
  void resume_waiters();

  /// The caller charges every fragment to it, and records the delay of every reply.
  CongestionLimiter& get_congestion_limiter() { return congestion_limiter_; }

 private:
  WaitQueue* find_blocking_queue(std::span<const ServerId> servers, bool is_resumed, Time now);
  bool has_credit(ServerId server, uint32_t overdraft_factor) const;
  /// If it returns false, `resume_waiters` runs when that changes.
  bool check_congestion(Time now);
  void resume_first_waiter(WaitQueue& queue);

  EventLoop& loop_;
  const PoolClient& pool_;
  /// Indexed by server.
  std::deque<WaitQueue> server_waiters_;
  WaitQueue congestion_waiters_;
  size_t waiter_count_ = 0;
  /// The waiter whose turn it is, until it has sent one fragment.
  const Waiter* resumed_waiter_ = nullptr;
  double virtual_time_ = 0;
  /// From this time on, one fragment may leave despite the congestion.
  Time floor_time_{};
  CongestionLimiter congestion_limiter_;
  Timer congestion_timer_;
};

}  // namespace flowdisk
