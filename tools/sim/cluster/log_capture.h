#pragma once

#include <spdlog/logger.h>

#include <memory>

#include "sim/runtime/simulation.h"

namespace flowdisk::sim {

/// While it exists, log lines carry the virtual time and the node's name. The log is off unless
/// the environment variable SPDLOG_LEVEL sets a level.
class LogCapture {
 public:
  explicit LogCapture(const Simulation& simulation);
  LogCapture(const LogCapture&) = delete;
  LogCapture& operator=(const LogCapture&) = delete;
  ~LogCapture();

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
};

}  // namespace flowdisk::sim
