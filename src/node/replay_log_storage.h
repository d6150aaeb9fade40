// Where an agent's replay log outlives the process, apart from the state file. See
// docs/protocol.md#write-replay.
#pragma once

#include "config/files.h"
#include "host/host_agent.h"
#include "node/shared_segment.h"

namespace flowdisk {

class ReplayLogStorage {
 public:
  /// Requires the lock of the state file. Logs a failure, and continues without that copy.
  ReplayLogStorage(const Path& state_directory, const Path& socket_directory);

  /// Call it once. The result does not refer to this object.
  ReplayLogConfig load_config() const;
  /// Makes `records`, the whole log of an agent that has stopped, outlive a reboot. Gives up after
  /// 1.5 s, and then leaves the shared memory to the next process.
  void save_final_records(std::string records) const;

 private:
  const Path final_path_;
  const Path mapped_path_;
  std::shared_ptr<SharedSegment> shared_memory_;
};

}  // namespace flowdisk
