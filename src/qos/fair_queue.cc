#include "qos/fair_queue.h"

#include <algorithm>
#include <utility>

namespace flowdisk {
namespace {

/// Two fragments, so that a small request of a nearly idle flow needs no second round.
constexpr double kCreditUnits = kFlowWindowUnits / 2;

}  // namespace

void FairQueue::push(QueuedJob& job) {
  drop_idle_flows();
  FlowState& flow = flows_[job.tag.flow];
  flow.id = job.tag.flow;
  flow.jobs.push_back(job);
  if (flow.jobs.size() == 1) {
    activate_flow(flow);
  } else if (job.tag.weight > flow.weight) {
    flows_by_tag_.erase({flow.start_tag, flow.id});
    activate_flow(flow);
  }
}

QueuedJob& FairQueue::pop() {
  FlowState& flow = *flows_by_tag_.begin()->second;
  flows_by_tag_.erase(flows_by_tag_.begin());
  virtual_time_ = std::max(virtual_time_, flow.start_tag);
  QueuedJob& job = flow.jobs.front();
  flow.jobs.pop_front();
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
    flows_by_tag_.erase({flow.start_tag, flow.id});
  }
}

void FairQueue::charge_job(const JobTag& tag, double units) {
  const auto entry = flows_.find(tag.flow);
  if (entry == flows_.end()) {
    return;
  }
  FlowState& flow = entry->second;
  const bool is_active = flows_by_tag_.erase({flow.start_tag, flow.id}) > 0;
  flow.start_tag += units / flow.weight;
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
  const uint32_t old_weight = std::exchange(flow.weight, std::max(1U, flow.jobs.back().tag.weight));
  if (flow.weight > old_weight && flow.start_tag > virtual_time_) {
    // The remaining charge at `old_weight` would delay the effect of the new weight.
    flow.start_tag = virtual_time_ + (flow.start_tag - virtual_time_) * old_weight / flow.weight;
  }
  flow.start_tag = std::max(flow.start_tag, virtual_time_ - kCreditUnits / flow.weight);
  flows_by_tag_.emplace(std::pair(flow.start_tag, flow.id), &flow);
}

void FairQueue::drop_idle_flows() {
  if (flows_.size() <= 2 * kept_flow_count_) {
    return;
  }
  absl::erase_if(flows_, [this](const auto& entry) {
    const FlowState& flow = entry.second;
    return flow.jobs.empty() && flow.start_tag < virtual_time_ - kCreditUnits / flow.weight;
  });
  kept_flow_count_ = flows_.size();
}

}  // namespace flowdisk
