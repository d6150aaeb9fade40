#pragma once

#include <functional>
#include <string>

namespace flowdisk {

/// Keeps the process of each export's guest until a reboot, by the path of the export's socket.
/// Unlike a save of the state file, `store_process` is complete when it returns.
struct GuestLinks {
  std::function<std::string(const std::string& socket_path)> load_process = [](const auto&) {
    return std::string();
  };
  /// An empty `process` removes the entry.
  std::function<void(const std::string& socket_path, const std::string& process)> store_process =
      [](const auto&, const auto&) {};
};

}  // namespace flowdisk
