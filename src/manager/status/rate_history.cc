#include "manager/status/rate_history.h"

namespace flowdisk {

PoolSample measure_pool(const Catalog& catalog, const PoolMonitor& pool,
                        const CapacityPlanner& capacity) {
  PoolSample sample{.reserved_load = catalog.get_total_reservation() * capacity.get_unit_cost()};
  const std::vector<ServerCapacity> capacities = capacity.list_capacities();
  for (int server = 0; server < pool.get_map().servers_size(); ++server) {
    if (pool.get_map().servers(server).is_up()) {
      sample.capacity += capacities[server].current;
      sample.client_load += pool.get_server(server).client_rate.get_rate();
      sample.background_load += pool.get_server(server).background_rate.get_rate();
    }
  }
  return sample;
}

RateHistory::RateHistory(EventLoop& loop, const Catalog& catalog, const FlowTable& flows,
                         const PoolMonitor& pool, const CapacityPlanner& capacity)
    : catalog_(catalog), flows_(flows), pool_(pool), capacity_(capacity), timer_(loop, [this] {
        take_samples();
      }) {
  timer_.start_after(kHistoryInterval);
}

void RateHistory::take_samples() {
  timer_.start_after(kHistoryInterval);
  pool_samples_.push_back(measure_pool(catalog_, pool_, capacity_));
  if (pool_samples_.size() > kHistorySampleCount) {
    pool_samples_.pop_front();
  }
  ++sample_count_;
  for (const auto& [disk, flow] : flows_.get_flows()) {
    record_policy(disk, flow);
    if (flow.is_active() && flows_.is_current(*flow.host)) {
      record_rate(disk, flow);
    }
  }
  absl::erase_if(flow_series_,
                 [&](const auto& entry) { return entry.second.end_number <= get_first_number(); });
  if (policy_changes_.size() > flows_.get_flows().size()) {
    absl::erase_if(policy_changes_,
                   [&](const auto& entry) { return flows_.find_flow(entry.first) == nullptr; });
  }
}

void RateHistory::record_rate(DiskId disk, const FlowActivity& flow) {
  FlowSeries& series = flow_series_[disk];
  for (uint64_t number = std::max(series.end_number, get_first_number()); number < sample_count_;
       ++number) {
    const bool is_latest = number + 1 == sample_count_;
    series.iops[number % kHistorySampleCount] = is_latest ? static_cast<float>(flow.iops) : 0;
    series.unmet_flags[number % kHistorySampleCount] =
        is_latest && flow.unmet_cause != pb::CAUSE_NONE;
  }
  series.end_number = sample_count_;
}

void RateHistory::record_policy(DiskId disk, const FlowActivity& flow) {
  auto& changes = policy_changes_[disk];
  if (changes.empty() || changes.back().reservation != flow.reservation ||
      changes.back().limit != flow.limit) {
    changes.push_back({sample_count_ - 1, flow.reservation, flow.limit});
  }
  if (changes.size() > 1 && changes[1].number <= get_first_number()) {
    changes.erase(changes.begin());
  }
}

std::vector<FlowSample> RateHistory::list_flow_samples(DiskId disk) const {
  std::vector<FlowSample> samples(pool_samples_.size());
  const uint64_t first_number = get_first_number();
  if (const FlowSeries* series = find_value(flow_series_, disk)) {
    for (uint64_t number = first_number; number < series->end_number; ++number) {
      samples[number - first_number] = {series->iops[number % kHistorySampleCount],
                                        series->unmet_flags[number % kHistorySampleCount]};
    }
  }
  if (const auto* changes = find_value(policy_changes_, disk)) {
    for (const PolicyChange& change : *changes) {
      for (FlowSample& sample :
           std::span(samples).subspan(std::max(change.number, first_number) - first_number)) {
        sample.reservation = change.reservation;
        sample.limit = change.limit;
      }
    }
  }
  return samples;
}

}  // namespace flowdisk
