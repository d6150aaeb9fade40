#include "load/status_monitor.h"

#include "config/failure.h"
#include "load/clock.h"

namespace flowdisk::load {

StatusMonitor::StatusMonitor(const Administrator& administrator, Duration start_time)
    : thread_([this, &administrator, start_time](const std::stop_token& stop) {
        for (; !stop.stop_requested(); std::this_thread::sleep_for(500ms)) {
          try {
            samples_.push_back(administrator.get_resource("/v1/status"));
          } catch (const Failure&) {
            continue;  // The scenario has stopped the managers.
          }
          samples_.back()["time"] = to_seconds(read_monotonic_clock() - start_time);
        }
      }) {}

Json StatusMonitor::stop_sampling() {
  thread_.request_stop();
  thread_.join();
  return std::move(samples_);
}

std::map<std::string, double> summarize_samples(const Json& samples) {
  if (samples.empty()) {
    return {};
  }
  const auto get_change = [&](const char* key) {
    return samples.back().at(key).get<double>() - samples.front().at(key).get<double>();
  };
  double healthy_time = samples.front().at("time");
  double longest_degraded_seconds = 0;
  bool was_degraded = false;
  for (const Json& sample : samples) {
    const double time = sample.at("time");
    if (was_degraded) {
      longest_degraded_seconds = std::max(longest_degraded_seconds, time - healthy_time);
    }
    was_degraded = sample.at("degraded_groups") != 0 || sample.at("unavailable_groups") != 0;
    healthy_time = was_degraded ? healthy_time : time;
  }
  return {{"map_changes", get_change("map_epoch")},
          {"leader_changes", get_change("leader_epoch")},
          {"longest_degraded_seconds", longest_degraded_seconds},
          {"final_degraded_groups", samples.back().at("degraded_groups")}};
}

}  // namespace flowdisk::load
