// Runs the workload of a set of disks on one machine: prefill, workload, read-back and summary.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "check/summary.h"
#include "load/worker.h"

namespace flowdisk::load {

/// The blocking methods throw `Failure` after SIGINT or SIGTERM.
class Generator {
 public:
  /// `scenario` outlives the generator.
  Generator(const Scenario& scenario, std::vector<DiskPlan> disks, unsigned thread_count);

  /// Connects and prefills until `deadline` at most. Throws if a disk is not connected by then.
  void prefill_disks(Duration deadline = check::kNever);
  /// Returns at once. `start_time` is on the monotonic clock.
  void start_workload(Duration start_time);
  /// Connects the drivers of `snapshots` to their `address`. With `creation`, the period of the
  /// command that took them, their data is checked against the writes to their disks. Thread-safe.
  void connect_snapshots(const std::vector<DiskPlan>& snapshots,
                         std::optional<check::Period> creation);
  /// Waits for the end of the workload and for its replies.
  void finish_workload();
  /// Reads back every modified sector, stops and checks the records.
  check::Summary verify_and_summarize();

  /// Calls `visit` for one driver after another, each on its own thread. Thread-safe.
  void visit_drivers(const std::function<void(DiskDriver&)>& visit);
  const std::vector<DiskPlan>& get_disks() const { return disks_; }
  Duration get_start_time() const { return start_time_; }

 private:
  /// Also returns at `deadline`, or when no request has completed for the drain timeout.
  void wait_until_idle(Duration deadline = check::kNever);

  const Scenario& scenario_;
  std::vector<DiskPlan> disks_;
  std::vector<std::unique_ptr<Worker>> workers_;
  Duration start_time_{};
  double start_unix_time_ = 0;
  /// By the name of a snapshot.
  std::map<std::string, check::Period> creations_;
  std::mutex creation_mutex_;
};

}  // namespace flowdisk::load
