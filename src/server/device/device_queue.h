// The only way to a server's device: scheduler, capacity estimator and optional device model.
#pragma once

#include <memory>
#include <optional>

#include "base/types.h"
#include "protocol/frame.h"
#include "qos/job_tag.h"
#include "runtime/event_loop.h"
#include "store/block_store.h"
#include "store/device_model_config.h"

namespace flowdisk {

class DeviceJob {
 public:
  virtual ~DeviceJob() = default;

  /// Checked before `start`. A cancelled job gets only `finish`, and costs no device time.
  virtual bool is_cancelled() const { return false; }
  /// Does the store work, then calls `on_done`, possibly inside this call.
  virtual void start(Task on_done) = 0;
  /// Called after `on_done` once the device model, if any, has completed the job too.
  virtual void finish() = 0;

  /// Set before `start`: the job is served by its deadline, and not from the surplus.
  bool is_due = false;
  /// Set before `on_done`: the device units that the job has read of the store's index.
  uint32_t index_read_units = 0;
};

struct DeviceStatistics {
  /// Measured units per second; 0 until the first probe has ended.
  double capacity_units = 0;
  /// The same without the limit that a congested network or CPU sets.
  double device_capacity_units = 0;
  /// `device_capacity_units` if all jobs were reads, and if all were writes.
  double read_capacity_units = 0;
  double write_capacity_units = 0;
  /// See `IndexReadMeter`. The capacities include those reads.
  double index_reads_per_unit = 0;
  /// The highest sustained `device_capacity_units` of this process.
  double peak_capacity_units = 0;
  /// The part of `capacity_units` that has passed the network in about the last minute.
  double proved_capacity_units = 0;
  /// See `ServerReport.budget_units`.
  std::optional<double> budget_units;
  /// Cumulative.
  uint64_t client_units = 0;
  uint64_t background_units = 0;
  /// How long the oldest started job has been in progress.
  Duration oldest_job_age{};
};

/// Also schedules the store's maintenance steps, and holds back write jobs while the store waits
/// for maintenance to free log space.
class DeviceQueue {
 public:
  virtual ~DeviceQueue() = default;

  /// Never starts `job` inside this call. The callers bound the queue. A request for credit starts
  /// when it is granted, and must complete inside `DeviceJob::start`.
  virtual void submit(const JobTag& tag, std::unique_ptr<DeviceJob> job) = 0;
  /// See `DeviceScheduler::mark_overdue`.
  virtual void mark_overdue(DiskId flow, GroupId group) = 0;
  /// Soon removes the clients' cancelled jobs, which would otherwise use up their flows' turns.
  virtual void purge_cancelled_jobs() = 0;
  /// Measures the capacity with probe reads and then durable probe writes (about 300 ms).
  virtual void measure_capacity(Task on_done) = 0;
  /// The units per second that the CPU or the network allows. The floor of the surplus follows it.
  virtual void set_server_limit(double units) = 0;
  /// A server that is too slow stays until its last copies are rebuilt, so that rebuild goes first.
  virtual void set_awaiting_eviction(bool is_awaiting) = 0;
  /// Called for every reply, so it is cheap.
  virtual ServerLoad get_load() const = 0;
  /// See `IoReply::common_delay`.
  virtual Duration get_common_delay() const = 0;
  /// See `StorageServer::compute_delay_tolerance`.
  virtual Duration compute_delay_tolerance() const = 0;
  virtual DeviceStatistics get_statistics() const = 0;
  /// Changes the speed of the device model only; 1 is the configured speed.
  virtual void set_model_speed(double speed) = 0;
  virtual void set_maintenance_paused(bool is_paused) = 0;
  /// From now on the store may mirror its commits, while the device has bandwidth to spare.
  virtual void permit_mirrors() = 0;
};

std::unique_ptr<DeviceQueue> create_device_queue(EventLoop& loop, BlockStore& store,
                                                 const std::optional<DeviceModelConfig>& model);

}  // namespace flowdisk
