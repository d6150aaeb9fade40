// Lets the socket holder save the replay log of an agent that exists but does not run. See
// journal/STALE-26-replay-log-of-a-stalled-agent.md.
#pragma once

#include <functional>
#include <string>

#include "base/types.h"
#include "config/files.h"

namespace flowdisk {

/// Of `SocketHolder::record_heartbeat`, which the agent's event loop calls once it has loaded its
/// log.
inline constexpr Duration kAgentHeartbeatInterval = 250ms;

class StalledLogSaver {
 public:
  /// `read_slots` copies the agent's `ReplayRecord` slots.
  StalledLogSaver(Path path, std::function<std::string()> read_slots)
      : path_(std::move(path)), read_slots_(std::move(read_slots)) {}

  /// Call it every `kAgentHeartbeatInterval`. Saves the log during a stall, and removes the file
  /// once the agent has run again for long enough to save the writes at risk itself.
  void check_agent(uint64_t heartbeat_count);
  void remove_file();

 private:
  void save_records();

  const Path path_;
  const std::function<std::string()> read_slots_;
  uint64_t heartbeat_count_ = 0;
  int missed_heartbeat_count_ = 0;
  /// The heartbeat count of the latest save, or 0 without a file.
  uint64_t saved_heartbeat_count_ = 0;
  std::string logged_error_;
};

}  // namespace flowdisk
