// Start-time fair queuing of flows, by weight, in device units.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <vector>

#include "qos/job_tag.h"

namespace flowdisk {

/// A flow's first window, and its window per server once it is fast. It keeps the flow in every
/// server's fair queue, and the rest of its backlog in the host.
inline constexpr double kFlowWindowUnits = 4 * count_units(kMaxFragmentBytes);

using ListHook = boost::intrusive::list_base_hook<
    boost::intrusive::link_mode<boost::intrusive::link_mode_type::normal_link>>;

/// The caller owns a job, and keeps it at its address while it is queued.
struct QueuedJob : ListHook {
  JobTag tag;
  /// These four belong to `DeviceScheduler`.
  uint64_t sequence = 0;
  bool is_in_fair_queue = false;
  uint64_t overdue_sequence = 0;
  /// When a scheduler of this node first held the job as overdue. The owner resets it for reuse.
  std::optional<Time> overdue_time;
};

/// A flow keeps up to half a window of the turns that it missed while its requests were at other
/// servers. Every operation takes logarithmic time in the number of flows with queued jobs.
class FairQueue {
 public:
  bool empty() const { return flows_by_tag_.empty(); }
  void push(QueuedJob& job);
  /// Returns the oldest job of the next flow, and charges the flow. Requires `!empty()`.
  QueuedJob& pop();
  /// Removes `job` without charging its flow.
  void erase(QueuedJob& job);
  /// Adds `units`, which may be negative, to the charge for a job that `pop` has returned.
  void charge_job(const JobTag& tag, double units);
  void visit_jobs(DiskId flow, absl::FunctionRef<void(QueuedJob&)> visit);
  std::vector<QueuedJob*> list_jobs();

 private:
  struct FlowState {
    boost::intrusive::list<QueuedJob> jobs;
    DiskId id = 0;
    double start_tag = std::numeric_limits<double>::lowest();
    uint32_t weight = 1;
  };

  void activate_flow(FlowState& flow);
  /// Forgets the flows that would return with their whole credit, as new ones do.
  void drop_idle_flows();

  absl::node_hash_map<DiskId, FlowState> flows_;
  /// The flows with queued jobs.
  absl::btree_map<std::pair<double, DiskId>, FlowState*> flows_by_tag_;
  double virtual_time_ = 0;
  size_t kept_flow_count_ = 0;
};

}  // namespace flowdisk
