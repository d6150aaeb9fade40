#include "manager/rate_history.h"

namespace flowdisk {

PoolSample measure_pool(const PoolMonitor& pool, const CapacityPlanner& capacity) {
  PoolSample sample;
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

RateHistory::RateHistory(EventLoop& loop, const FlowTable& flows, const PoolMonitor& pool,
                         const CapacityPlanner& capacity)
    : flows_(flows), pool_(pool), capacity_(capacity), timer_(loop, [this] { take_samples(); }) {
  timer_.start_after(kHistoryInterval);
}

void RateHistory::take_samples() {
  timer_.start_after(kHistoryInterval);
  pool_samples_.push_back(measure_pool(pool_, capacity_));
  if (pool_samples_.size() > kHistorySampleCount) {
    pool_samples_.pop_front();
  }
  const uint64_t number = sample_count_++;
  const uint64_t first_number = sample_count_ - pool_samples_.size();
  for (const auto& [disk, flow] : flows_.get_flows()) {
    if (flow.is_active() && flows_.is_current(*flow.host)) {
      FlowSeries& series = flow_series_[disk];
      for (uint64_t idle = std::max(series.end_number, first_number); idle < number; ++idle) {
        series.iops[idle % kHistorySampleCount] = 0;
      }
      series.iops[number % kHistorySampleCount] = static_cast<float>(flow.iops);
      series.end_number = sample_count_;
    }
  }
  absl::erase_if(flow_series_,
                 [&](const auto& entry) { return entry.second.end_number <= first_number; });
}

std::vector<float> RateHistory::list_flow_samples(DiskId disk) const {
  std::vector<float> samples(pool_samples_.size());
  if (const FlowSeries* series = find_value(flow_series_, disk)) {
    const uint64_t first_number = sample_count_ - samples.size();
    for (uint64_t number = first_number; number < series->end_number; ++number) {
      samples[number - first_number] = series->iops[number % kHistorySampleCount];
    }
  }
  return samples;
}

}  // namespace flowdisk
