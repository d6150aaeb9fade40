// Samples the pool's own status during a run, for what a client cannot see. No promise is judged
// from these samples.
#pragma once

#include <thread>

#include "load/flowdisk_command.h"

namespace flowdisk::load {

class StatusMonitor {
 public:
  /// `administrator` outlives the monitor. `start_time` is on the monotonic clock.
  StatusMonitor(const Administrator& administrator, Duration start_time);

  /// Returns the answers of /v1/status, each with its "time" in seconds from `start_time`.
  Json stop_sampling();

 private:
  Json samples_ = Json::array();
  std::jthread thread_;
};

/// Returns the figures on map changes, leader changes and rebuild time.
std::map<std::string, double> summarize_samples(const Json& samples);

}  // namespace flowdisk::load
