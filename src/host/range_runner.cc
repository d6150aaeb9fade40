#include "host/range_runner.h"

namespace flowdisk::host {
namespace {

/// Also bounds the ranges that a crash of the agent leaves in doubt on one member only.
constexpr int kMaxStepCount = 32;

}  // namespace

void RangeRunner::submit(frontend::Request request) {
  waiting_jobs_.push_back({std::move(request)});
  start_steps();
}

void RangeRunner::fail_requests(absl::FunctionRef<bool(const frontend::Request&)> predicate,
                                const Error& error) {
  for (Job& job : started_jobs_) {
    if (!job.error && predicate(job.request)) {
      job.error = error;
    }
  }
  waiting_jobs_.remove_if([&](const Job& job) {
    const bool is_failed = predicate(job.request);
    if (is_failed) {
      job.request.client->send_error(job.request, error);
    }
    return is_failed;
  });
  callbacks_.on_waiting_count(waiting_jobs_.size());
}

void RangeRunner::set_session(const DiskSession* session) {
  session_ = session;
  for (Job& job : started_jobs_) {
    job.is_confirmed = false;
  }
}

std::optional<Striping> RangeRunner::get_striping() const {
  const pb::ClusterMap* map = pool_.get_map();
  return map != nullptr
             ? std::optional(Striping(placement_seed_, map->groups_size(), map->stripe_bytes()))
             : std::nullopt;
}

const AllocationMap* RangeRunner::find_map(const Job& job) const {
  if (session_ == nullptr) {
    return nullptr;
  }
  return job.request.lists_changes ? &session_->get_change_map() : &session_->get_allocation_map();
}

void RangeRunner::start_steps() {
  fill_pipeline();
  callbacks_.on_waiting_count(waiting_jobs_.size());
}

bool RangeRunner::is_large(const Job& job) const {
  const std::optional<Striping> striping = get_striping();
  return !striping || std::cmp_greater(striping->count_stripes(job.request.range), kMaxStepCount);
}

bool RangeRunner::can_start(const Job& job) const {
  // Similar requests that ran side by side would send the same queries.
  return std::ranges::none_of(started_jobs_, [&](const Job& other) {
    return other.request.operation == job.request.operation && !other.error &&
           (!other.plan || other.plan->has_parts()) && (!is_large(other) || is_large(job));
  });
}

void RangeRunner::fill_pipeline() {
  const auto is_startable = [this](const Job& job) { return can_start(job); };
  while (step_count_ < kMaxStepCount) {
    const auto next = std::ranges::find_if(waiting_jobs_, is_startable);
    if (next != waiting_jobs_.end()) {
      started_jobs_.splice(started_jobs_.begin(), waiting_jobs_, next);
    }
    started_jobs_.sort(
        [](const Job& left, const Job& right) { return left.step_count < right.step_count; });
    auto job = started_jobs_.begin();
    while (job != started_jobs_.end() && !start_step(job)) {
      ++job;
    }
    // A plan may have lost its last parts without a step.
    if (job == started_jobs_.end() && std::ranges::none_of(waiting_jobs_, is_startable)) {
      return;
    }
  }
}

bool RangeRunner::start_step(JobList::iterator job) {
  if (job->error) {
    return false;
  }
  const ByteRange range = job->request.range;
  const std::optional<Striping> striping = get_striping();
  if (striping && !job->plan) {
    job->plan.emplace(*striping, job->request.operation, range);
  }
  if (!job->plan || (job->plan->uses_allocation_map() && !job->is_confirmed)) {
    return start_query(job);
  }
  const std::optional<RangeStep> step = job->plan->take_step(*pool_.get_map(), find_map(*job));
  if (step) {
    submit_step(job, *step);
  }
  return step.has_value();
}

// A group whose in-doubt repair waits for space answers no query. The request must still reach its
// other groups, because it may free that space.
bool RangeRunner::start_query(JobList::iterator job) {
  if (const auto query = job->plan ? job->plan->take_query(find_map(*job)) : std::nullopt) {
    submit_step(job, *query);
    return true;
  }
  const bool has_parts = job->plan && job->plan->has_parts();
  if (job->has_probe || (!has_parts && job->step_count > 0)) {
    return false;
  }
  Striping::Location sector{0, {job->request.range.offset, kSectorBytes}};
  if (job->plan) {
    sector =
        has_parts ? job->plan->get_next_sector() : get_striping()->locate_fragment(sector.range);
  }
  job->has_probe = true;
  // Unlike a plain block status, a query does not wait for a write that waits for space.
  submit_step(job, {Operation::kBlockStatus, sector, kIoFlagPartialStatus});
  return true;
}

void RangeRunner::submit_step(JobList::iterator job, RangeStep step) {
  step.flags |= job->request.lists_changes ? kIoFlagListChanges : 0;
  ++job->step_count;
  ++step_count_;
  callbacks_.submit_step(job->request, step,
                         std::bind_front(&RangeRunner::complete_step, this, job, step));
}

void RangeRunner::complete_step(JobList::iterator job, const RangeStep& step, const Error* error) {
  --job->step_count;
  --step_count_;
  job->has_probe = false;
  if (error != nullptr) {
    job->error = job->error.value_or(*error);
  } else {
    job->is_confirmed = true;
    if (job->plan) {
      job->plan->complete_step(step);
    }
  }
  if (job->step_count == 0 && !start_step(job)) {
    send_reply(*job);
    started_jobs_.erase(job);
  }
  start_steps();
}

void RangeRunner::send_reply(Job& job) {
  frontend::Request& request = job.request;
  if (job.error) {
    request.client->send_error(request, *job.error);
    return;
  }
  callbacks_.on_success(*request.client);
  if (request.operation == Operation::kZero) {
    request.client->send_success(request, {});
    return;
  }
  const BlockStatus status = list_allocated_ranges(*get_striping(), *find_map(job), request.range);
  // NBD allows a reply that describes only a prefix of the range.
  request.range.length = status.length;
  request.client->send_block_status(request, status.allocated_ranges);
}

}  // namespace flowdisk::host
