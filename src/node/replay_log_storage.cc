#include "node/replay_log_storage.h"

#include <spdlog/spdlog.h>

#include <future>
#include <limits>
#include <thread>

#include "config/failure.h"
#include "node/persistent_memory.h"

namespace flowdisk {
namespace {

/// A file system that hangs must not delay the next process for longer.
constexpr Duration kSaveTimeout = 1500ms;

}  // namespace

ReplayLogStorage::ReplayLogStorage(const Path& state_directory, const Path& socket_directory)
    : final_path_(state_directory / "replay-log"), mapped_path_(socket_directory / ".replay-log") {
  if (auto memory = SharedSegment::attach_segment(final_path_)) {
    shared_memory_ = std::move(*memory);
  } else {
    spdlog::warn("{}; only '{}' passes the replay log to the next process after a crash",
                 memory.error().message, mapped_path_.native());
  }
}

ReplayLogConfig ReplayLogStorage::load_config() const {
  ReplayLogConfig config{.memories = {map_persistent_memory(mapped_path_)}};
  if (shared_memory_) {
    config.memories.emplace_back(std::bind_front(&SharedSegment::extend_bytes, shared_memory_));
  }
  if (std::error_code error; std::filesystem::exists(final_path_, error)) {
    try {
      config.final_records = read_file(final_path_, std::numeric_limits<int32_t>::max());
      config.on_final_records_unneeded = [path = final_path_] { unlink(path.c_str()); };
    } catch (const Failure& failure) {
      spdlog::error("{}; continuing without that replay log", failure.what());
    }
  }
  return config;
}

void ReplayLogStorage::save_final_records(std::string records) const {
  if (!records.empty()) {
    std::packaged_task<void()> task(
        [path = final_path_, records = std::move(records)] { write_private_file(path, records); });
    std::future<void> result = task.get_future();
    // No call interrupts a hanging file system, so the thread ends with the process.
    std::thread(std::move(task)).detach();
    if (result.wait_for(kSaveTimeout) != std::future_status::ready) {
      return spdlog::error("a write of '{}' has taken over {} ms", final_path_.native(),
                           kSaveTimeout / 1ms);
    }
    try {
      result.get();
    } catch (const Failure& failure) {
      return spdlog::error("{}; a reboot loses the replay log", failure.what());
    }
  }
  if (shared_memory_) {
    shared_memory_->remove_segment();
  }
}

}  // namespace flowdisk
