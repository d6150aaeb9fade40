// Holds the surplus that a node's budget does not admit yet. Servers, forwarders and hosts each
// have one.
#pragma once

#include "qos/device_scheduler.h"
#include "qos/surplus_budget.h"
#include "runtime/event_loop.h"

namespace flowdisk {

/// A job passes at its deadline, or earlier within the budget in the order of `DeviceScheduler`.
class SurplusGate {
 public:
  struct Callbacks {
    /// Receives each job that has waited. May call the gate.
    Callback<void(QueuedJob&)> on_release;
    /// Optional: false holds all surplus. Call `release_jobs` when it may have become true.
    Callback<bool()> has_room;
  };

  SurplusGate(EventLoop& loop, Callbacks callbacks);

  /// Returns true if the job passes now. Otherwise the caller queues it with `push`.
  bool try_pass(const JobTag& tag);
  void push(QueuedJob& job);
  void erase(QueuedJob& job) { scheduler_.erase(job); }
  void release_jobs();
  /// In units per second.
  void set_min_rebuild_rate(double rate) { min_rebuild_rate_ = rate; }

  bool has_backlog() const { return scheduler_.get_queued_units() > 0; }
  DeviceScheduler& get_scheduler() { return scheduler_; }
  const DeviceScheduler& get_scheduler() const { return scheduler_; }
  SurplusBudget& get_budget() { return budget_; }
  const SurplusBudget& get_budget() const { return budget_; }

 private:
  Time get_surplus_time(Time now);

  EventLoop& loop_;
  Callbacks callbacks_;
  DeviceScheduler scheduler_;
  SurplusBudget budget_;
  double min_rebuild_rate_ = 0;
  Timer timer_{loop_, [this] { release_jobs(); }};
};

}  // namespace flowdisk
