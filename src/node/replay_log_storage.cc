#include "node/replay_log_storage.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <limits>
#include <thread>

#include "config/failure.h"
#include "linux/files/file_operations.h"
#include "node/persistent_memory.h"

namespace flowdisk {
namespace {

/// A file system that hangs must not delay the next process for longer.
constexpr Duration kSaveTimeout = 1500ms;
constexpr std::string_view kFinalFileName = "replay-log";
constexpr std::string_view kMappedFileName = ".replay-log";
constexpr std::string_view kStalledExtension = ".stalled";
constexpr size_t kMaxFileBytes = std::numeric_limits<int32_t>::max();

/// Returns the files of a stop and of stalls that exist.
std::vector<Path> list_saved_logs(const Path& final_path) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(final_path.parent_path(), error), end;
       entry != end; entry.increment(error)) {
    if (entry->path().filename() == kFinalFileName ||
        entry->path().extension() == kStalledExtension) {
      paths.push_back(entry->path());
    }
  }
  return paths;
}

}  // namespace

ReplayLogStorage::ReplayLogStorage(const Path& state_directory, const Path& socket_directory)
    : directory_(open(state_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)),
      is_locked_(lock_file(directory_, state_directory).has_value()),
      final_path_(state_directory / kFinalFileName),
      mapped_path_(socket_directory / kMappedFileName) {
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
  std::vector<Path> loaded_paths;
  for (const Path& path : list_saved_logs(final_path_)) {
    try {
      config.final_records += encode_records(decode_records(read_file(path, kMaxFileBytes)));
      loaded_paths.push_back(path);
    } catch (const Failure& failure) {
      spdlog::error("{}; continuing without that replay log", failure.what());
    }
  }
  if (!loaded_paths.empty()) {
    config.on_final_records_unneeded = [loaded_paths] {
      for (const Path& path : loaded_paths) {
        unlink(path.c_str());
      }
    };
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

bool ReplayLogStorage::save_orphaned_records() const {
  if (!is_locked_) {
    return true;
  }
  const ReplayLogConfig config = load_config();
  // After a stop, the segment is empty and the mapped file is not.
  const std::span<const std::byte> memory = config.memories.back()(0);
  std::vector<ReplayRecord> records =
      decode_records({reinterpret_cast<const char*>(memory.data()), memory.size()});
  if (records.empty()) {
    save_final_records("");
    return true;
  }
  // The agent may have been killed before it had imported all of these.
  std::ranges::copy(decode_records(config.final_records), std::back_inserter(records));
  const auto get_bytes = [](const ReplayRecord& record) { return encode_records({&record, 1}); };
  std::ranges::sort(records, {}, get_bytes);
  records.erase(std::ranges::unique(records, {}, get_bytes).begin(), records.end());
  try {
    write_private_file(final_path_, encode_records(records));
  } catch (const Failure& failure) {
    spdlog::error("{}; a reboot loses the replay log", failure.what());
    return false;
  }
  return true;
}

StalledLogSaver create_stalled_log_saver(const Path& state_directory, const Path& socket_directory,
                                         uint64_t holder_id) {
  return {
      state_directory / fmt::format("{}.{:016x}{}", kFinalFileName, holder_id, kStalledExtension),
      [segment_name = state_directory / kFinalFileName,
       mapped_path = socket_directory / kMappedFileName] {
        const auto segment = SharedSegment::attach_segment(segment_name);
        if (!segment) {
          return read_file(mapped_path, kMaxFileBytes);
        }
        const std::span<const std::byte> bytes = (*segment)->extend_bytes(0);
        return std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      }};
}

}  // namespace flowdisk
