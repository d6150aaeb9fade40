#include "server/write_load_meter.h"

#include <algorithm>

namespace flowdisk {

WriteLoadMeter::WriteLoadMeter(const ServerContext& context)
    : context_(context),
      sample_{.write_units = std::vector<uint32_t>(context.maps.get_map().groups_size())} {}

void WriteLoadMeter::record_due_request(GroupId group, uint32_t units, bool is_write) {
  const pb::ClusterMap& map = context_.maps.get_map();
  if (!is_write && count_live_copies(map, map.groups(group)) > 1) {
    sample_.read_units += units;
  } else {
    sample_.write_units[group] += units;
    sample_.squared_write_units += uint64_t{units} * units;
  }
}

WriteLoadMeter::Measurement WriteLoadMeter::finish_sample(const DeviceStatistics& device) {
  const Time now = context_.loop.now();
  const uint64_t units = device.client_units + device.background_units;
  sample_.delivered_units = units - std::exchange(delivered_units_, units);
  sample_.deadline_lag = device.deadline_lag;
  sample_.seconds = to_seconds(now - std::exchange(sample_start_, now));
  samples_.push_back(
      std::exchange(sample_, {.write_units = std::vector<uint32_t>(sample_.write_units.size())}));
  if (std::ssize(samples_) > kWindowSampleCount) {
    samples_.pop_front();
  }
  return summarize_samples();
}

WriteLoadMeter::Measurement WriteLoadMeter::summarize_samples() const {
  GroupRates group_units;
  for (GroupId group = 0; group < sample_.write_units.size(); ++group) {
    if (context_.maps.find_own_member(group) != nullptr) {
      group_units[group] = 0;
    }
  }
  double seconds = 0;
  double read_units = 0;
  double squared_units = 0;
  uint64_t delivered_units = 0;
  std::vector<double> throughputs;
  for (const Sample& sample : samples_) {
    seconds += sample.seconds;
    read_units += sample.read_units;
    squared_units += sample.squared_write_units;
    delivered_units += sample.delivered_units;
    throughputs.push_back(std::max<uint64_t>(1, sample.delivered_units) / sample.seconds);
    for (auto& [group, units] : group_units) {
      units += sample.write_units[group];
    }
  }
  std::ranges::sort(throughputs);
  Measurement measurement{
      .group_rates = estimate_group_rates(std::move(group_units), squared_units, seconds),
      .read_rate = read_units / seconds,
      .median_throughput = throughputs[throughputs.size() / 2],
      .min_throughput = throughputs.front(),
      .lag_change = samples_.back().deadline_lag - samples_.front().deadline_lag,
      .timer_delay = from_seconds(samples_.back().seconds) - kPeerHeartbeatInterval,
      .is_idle = delivered_units == 0};
  measurement.write_rate = sum_rates(measurement.group_rates);
  return measurement;
}

}  // namespace flowdisk
