#pragma once

#include <functional>
#include <string>

namespace flowdisk {

/// Keeps facts about each export's clients until a reboot, by the path of the export's socket.
/// Unlike a save of the state file, a `store_*` function is complete when it returns.
struct GuestLinks {
  std::function<std::string(const std::string& socket_path)> load_process = [](const auto&) {
    return std::string();
  };
  /// An empty `process` removes the entry.
  std::function<void(const std::string& socket_path, const std::string& process)> store_process =
      [](const auto&, const auto&) {};
  /// The same for a serialized `pb::StoredWriteAccess`.
  std::function<std::string(const std::string& socket_path)> load_write_access = [](const auto&) {
    return std::string();
  };
  std::function<void(const std::string& socket_path, const std::string& contents)>
      store_write_access = [](const auto&, const auto&) {};
};

}  // namespace flowdisk
