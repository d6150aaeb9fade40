#include "node/stalled_log_saver.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <utility>

#include "config/failure.h"
#include "replication/replay_record.h"

namespace flowdisk {
namespace {

/// A save thus begins at most 750 ms after the start of a stall, like that of a running agent after
/// a failure of the servers.
constexpr int kStallHeartbeatCount = 2;
/// Covers those 750 ms, and the 1.5 s after which a save of the state file has failed.
constexpr uint64_t kRemovalHeartbeatCount = 12;

}  // namespace

void StalledLogSaver::check_agent(uint64_t heartbeat_count) {
  if (std::exchange(heartbeat_count_, heartbeat_count) != heartbeat_count) {
    missed_heartbeat_count_ = 0;
    if (heartbeat_count >= saved_heartbeat_count_ + kRemovalHeartbeatCount) {
      remove_file();
    }
  } else if (heartbeat_count > 0 && ++missed_heartbeat_count_ >= kStallHeartbeatCount &&
             saved_heartbeat_count_ != heartbeat_count) {
    save_records();
  }
}

void StalledLogSaver::save_records() {
  try {
    const std::string slots = read_slots_();
    // An agent that has resumed may have torn a record of that copy.
    if (slots != read_slots_()) {
      return;
    }
    if (const std::vector<ReplayRecord> records = decode_records(slots); !records.empty()) {
      write_private_file(path_, encode_records(records));
    } else {
      remove_file();
    }
    saved_heartbeat_count_ = heartbeat_count_;
  } catch (const std::exception& error) {
    if (std::exchange(logged_error_, error.what()) != error.what()) {
      spdlog::error("{}; a reboot loses the replay log of the stalled agent", error.what());
    }
  }
}

void StalledLogSaver::remove_file() {
  if (std::exchange(saved_heartbeat_count_, 0) != 0) {
    unlink(path_.c_str());
  }
}

}  // namespace flowdisk
