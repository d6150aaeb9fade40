// Executes one disk's trim, write-zeroes and block status requests as steps of one unit each.
// Only a few steps are in the pipeline at a time, so other requests never wait for a whole one.
#pragma once

#include <list>

#include "frontend/request.h"
#include "host/range_plan.h"
#include "replication/pool_client.h"

namespace flowdisk::host {

class RangeRunner {
 public:
  /// The argument is null on success.
  using StepCallback = Callback<void(const Error*)>;

  struct Callbacks {
    /// Must not call `on_done` inside this call.
    Callback<void(const frontend::Request& request, const RangeStep& step, StepCallback on_done)>
        submit_step;
    /// Runs before each successful reply, which always follows a step of its request at once.
    Callback<void(frontend::Client&)> on_success;
    /// Receives the number of requests that have no step yet, whenever that may have changed.
    Callback<void(size_t)> on_waiting_count;
  };

  RangeRunner(const PoolClient& pool, DiskId placement_seed, Callbacks callbacks)
      : pool_(pool), placement_seed_(placement_seed), callbacks_(std::move(callbacks)) {}

  void submit(frontend::Request request);
  /// The requests that satisfy `predicate` start no more steps, and fail with `error`.
  void fail_requests(absl::FunctionRef<bool(const frontend::Request&)> predicate,
                     const Error& error);
  /// Sets the session that executes the steps, or null if there is none.
  void set_session(const DiskSession* session);

 private:
  struct Job {
    frontend::Request request;
    /// Set once the job has started and the cluster map is known.
    std::optional<RangePlan> plan;
    int step_count = 0;
    /// A step has succeeded in the current session. Only then may the job rely on that session's
    /// map: the disk may have had another owner since before the request arrived.
    bool is_confirmed = false;
    /// A query that serves only to confirm the job is in the pipeline.
    bool has_probe = false;
    std::optional<Error> error;
  };
  using JobList = std::list<Job>;

  std::optional<Striping> get_striping() const;
  /// Returns the session's map that answers `job`, or null without a session.
  const AllocationMap* find_map(const Job& job) const;
  /// Returns true if `job` may fill the window by itself.
  bool is_large(const Job& job) const;
  bool can_start(const Job& job) const;
  /// Starts steps, of the request with the fewest first, until the window is full.
  void start_steps();
  void fill_pipeline();
  /// Returns false if `job` needs no step now.
  bool start_step(JobList::iterator job);
  /// The same for a job that is not confirmed.
  bool start_query(JobList::iterator job);
  void submit_step(JobList::iterator job, RangeStep step);
  void complete_step(JobList::iterator job, const RangeStep& step, const Error* error);
  void send_reply(Job& job);

  const PoolClient& pool_;
  const DiskId placement_seed_;
  Callbacks callbacks_;
  const DiskSession* session_ = nullptr;
  JobList waiting_jobs_;
  /// Each has a step in the pipeline.
  JobList started_jobs_;
  int step_count_ = 0;
};

}  // namespace flowdisk::host
