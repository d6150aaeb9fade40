// Start-time fair queuing of flows, by weight, in device units.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <vector>

#include "qos/job_tag.h"

namespace flowdisk {

using ListHook = boost::intrusive::list_base_hook<
    boost::intrusive::link_mode<boost::intrusive::link_mode_type::normal_link>>;

/// The caller owns a job, and keeps it at its address while it is queued.
struct QueuedJob : ListHook {
  JobTag tag;
  /// These three belong to `DeviceScheduler`.
  uint64_t sequence = 0;
  bool is_in_fair_queue = false;
  uint64_t overdue_sequence = 0;
};

/// Every operation takes logarithmic time in the number of flows with queued jobs.
class FairQueue {
 public:
  bool empty() const { return flows_by_tag_.empty(); }
  void push(QueuedJob& job);
  /// Returns the oldest job of the next flow, and charges the flow. Requires `!empty()`.
  QueuedJob& pop();
  /// Removes `job` without charging its flow.
  void erase(QueuedJob& job);
  /// Takes back the charge for a job that `pop` has returned.
  void refund_job(const JobTag& tag);
  void visit_jobs(DiskId flow, absl::FunctionRef<void(QueuedJob&)> visit);
  std::vector<QueuedJob*> list_jobs();

  /// A flow keeps the turns that it missed while its requests were at other servers. All flows
  /// together keep about `units`, which bounds the delay that they cause to the others.
  void set_credit_budget(double units) { credit_budget_units_ = units; }

 private:
  struct FlowState : ListHook {
    boost::intrusive::list<QueuedJob> jobs;
    DiskId id = 0;
    double start_tag = std::numeric_limits<double>::lowest();
    uint32_t weight = 1;
    /// `fair_service_` when the flow began to wait for its next turn.
    double wait_start_service = 0;
  };

  void activate_flow(FlowState& flow);
  void deactivate_flow(FlowState& flow);
  void drop_idle_flows();

  absl::node_hash_map<DiskId, FlowState> flows_;
  /// These two hold the flows with queued jobs.
  absl::btree_map<std::pair<double, DiskId>, FlowState*> flows_by_tag_;
  boost::intrusive::list<FlowState> flows_by_wait_;
  uint64_t active_weight_ = 0;
  double virtual_time_ = 0;
  /// The units per weight that an always waiting flow would have got without any credit.
  double fair_service_ = 0;
  double credit_budget_units_ = 0;
  bool was_last_pop_by_wait_ = false;
};

}  // namespace flowdisk
