// Evidence that no other host has fenced a disk's session. A limited disk needs it for each reply,
// because a deposed host would otherwise spend its successor's budget (journal/limiter.md).
#pragma once

#include "replication/pool_client.h"

namespace flowdisk::host {

class OwnershipLease {
 public:
  /// Returns the lead that a predecessor may still have when its successor's session becomes
  /// exclusive. `worst_lead` is that of the largest reply.
  static Duration compute_remaining_lead(Duration worst_lead);

  /// `on_probe_done` receives the result of each probe.
  OwnershipLease(EventLoop& loop, const PoolClient& pool, Callback<void(IoResult)> on_probe_done);

  /// `session` must be valid in each later call of `ensure_valid`. It replaces a destroyed one.
  void set_session(DiskSession& session);
  void record_success(Operation operation, Time dispatch_time);
  /// Returns true if the lease covers a reply that leaves the disk `lead` ahead of its limit.
  /// Otherwise probes a server of the sector at `offset`.
  bool ensure_valid(Duration lead, uint64_t offset);
  /// Returns since when `ensure_valid` has failed, or `Time::max()` if its latest call succeeded.
  Time get_wait_start_time() const { return wait_start_time_; }

 private:
  EventLoop& loop_;
  const PoolClient& pool_;
  Callback<void(IoResult)> on_probe_done_;
  DiskSession* session_ = nullptr;
  Time expiry_ = Time::min();
  /// The same, from the requests that every member of a group has confirmed.
  Time confirmed_expiry_ = Time::min();
  Time wait_start_time_ = Time::max();
  bool is_probing_ = false;
};

}  // namespace flowdisk::host
