// Where an agent's replay log outlives the process, apart from the state file. See
// docs/protocol.md#write-replay.
#pragma once

#include "config/files.h"
#include "host/host_agent.h"
#include "linux/file_descriptor.h"
#include "node/shared_segment.h"
#include "node/stalled_log_saver.h"

namespace flowdisk {

class ReplayLogStorage {
 public:
  /// Waits up to 1 s for another object of `state_directory` to end. Logs a failure, and continues
  /// without that copy.
  ReplayLogStorage(const Path& state_directory, const Path& socket_directory);

  /// Call it once. The result does not refer to this object.
  ReplayLogConfig load_config() const;
  /// Makes `records`, the whole log of an agent that has stopped, outlive a reboot. Gives up after
  /// 1.5 s, and then leaves the shared memory to the next process.
  void save_final_records(std::string records) const;
  /// Makes the log in the memory of an agent that was killed outlive a reboot. Does nothing if
  /// another agent has started, which continues that log. Returns false if the save has failed.
  bool save_orphaned_records() const;

 private:
  const FileDescriptor directory_;
  const bool is_locked_;
  const Path final_path_;
  const Path mapped_path_;
  std::shared_ptr<SharedSegment> shared_memory_;
};

/// Takes no lock. Each `holder_id` has its own file, which `ReplayLogStorage::load_config` reads.
StalledLogSaver create_stalled_log_saver(const Path& state_directory, const Path& socket_directory,
                                         uint64_t holder_id);

}  // namespace flowdisk
