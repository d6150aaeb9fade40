#include "qos/fair_queue.h"

#include <algorithm>

namespace flowdisk {
namespace {

constexpr double kMaxCreditUnits = 256;
/// However many flows wait, a request of a nearly idle flow needs no second round on one server.
constexpr double kMinCreditUnits = 2 * count_units(kMaxFragmentBytes);
/// While other flows spend their credit, a waiting flow still gets one in this many of its turns.
constexpr double kMaxSkippedTurns = 3;
constexpr size_t kMaxIdleFlowCount = 65'536;

}  // namespace

void FairQueue::push(QueuedJob& job) {
  drop_idle_flows();
  FlowState& flow = flows_[job.tag.flow];
  flow.id = job.tag.flow;
  flow.jobs.push_back(job);
  if (flow.jobs.size() == 1) {
    activate_flow(flow);
  }
}

QueuedJob& FairQueue::pop() {
  const FlowState& oldest = flows_by_wait_.front();
  const bool was_skipped = (fair_service_ - oldest.wait_start_service) * oldest.weight >=
                           kMaxSkippedTurns * oldest.jobs.front().tag.units;
  was_last_pop_by_wait_ = !was_last_pop_by_wait_ && was_skipped;
  FlowState& first_by_tag = *flows_by_tag_.begin()->second;
  FlowState& flow = was_last_pop_by_wait_ ? flows_by_wait_.front() : first_by_tag;
  virtual_time_ = std::max(virtual_time_, first_by_tag.start_tag);

  QueuedJob& job = flow.jobs.front();
  flow.jobs.pop_front();
  fair_service_ += job.tag.units / static_cast<double>(active_weight_);
  deactivate_flow(flow);
  flow.start_tag += static_cast<double>(job.tag.units) / flow.weight;
  if (!flow.jobs.empty()) {
    activate_flow(flow);
  }
  return job;
}

void FairQueue::erase(QueuedJob& job) {
  FlowState& flow = flows_.at(job.tag.flow);
  flow.jobs.erase(flow.jobs.iterator_to(job));
  if (flow.jobs.empty()) {
    deactivate_flow(flow);
  }
}

void FairQueue::refund_job(const JobTag& tag) {
  const auto entry = flows_.find(tag.flow);
  if (entry == flows_.end()) {
    return;
  }
  FlowState& flow = entry->second;
  const bool is_active = flows_by_tag_.erase({flow.start_tag, flow.id}) > 0;
  flow.start_tag -= static_cast<double>(tag.units) / flow.weight;
  if (is_active) {
    flows_by_tag_.emplace(std::pair(flow.start_tag, flow.id), &flow);
  }
}

void FairQueue::visit_jobs(DiskId flow, absl::FunctionRef<void(QueuedJob&)> visit) {
  if (const auto entry = flows_.find(flow); entry != flows_.end()) {
    std::ranges::for_each(entry->second.jobs, visit);
  }
}

std::vector<QueuedJob*> FairQueue::list_jobs() {
  std::vector<QueuedJob*> jobs;
  for (const auto& [tag, flow] : flows_by_tag_) {
    visit_jobs(flow->id, [&](QueuedJob& job) { jobs.push_back(&job); });
  }
  return jobs;
}

void FairQueue::activate_flow(FlowState& flow) {
  flow.weight = std::max(1U, flow.jobs.back().tag.weight);
  active_weight_ += flow.weight;
  const double credit = std::clamp(credit_budget_units_ / static_cast<double>(active_weight_),
                                   kMinCreditUnits / flow.weight, kMaxCreditUnits / flow.weight);
  flow.start_tag = std::max(flow.start_tag, virtual_time_ - credit);
  flow.wait_start_service = fair_service_;
  flows_by_tag_.emplace(std::pair(flow.start_tag, flow.id), &flow);
  flows_by_wait_.push_back(flow);
}

void FairQueue::deactivate_flow(FlowState& flow) {
  active_weight_ -= flow.weight;
  flows_by_tag_.erase({flow.start_tag, flow.id});
  flows_by_wait_.erase(flows_by_wait_.iterator_to(flow));
}

void FairQueue::drop_idle_flows() {
  if (flows_.size() > 2 * flows_by_tag_.size() + kMaxIdleFlowCount) {
    absl::erase_if(flows_, [](const auto& entry) { return entry.second.jobs.empty(); });
  }
}

}  // namespace flowdisk
