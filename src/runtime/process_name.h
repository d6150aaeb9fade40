// The names by which a host agent knows the processes of its clients. See
// linux/network/peer_process.h.
#pragma once

#include <string>
#include <string_view>

namespace flowdisk {

inline constexpr std::string_view kProcessPatternPrefix = "any:";
inline constexpr std::string_view kProcessInstancePrefix = "any:pidfd:";

/// A pattern stands for a process that cannot be identified, and matches several.
inline bool is_process_pattern(std::string_view process) {
  return process.starts_with(kProcessPatternPrefix);
}

/// Returns true if no other process of this boot can have the name `process`.
inline bool is_unique_process(std::string_view process) {
  return process.starts_with(kProcessInstancePrefix) ||
         (!process.empty() && !is_process_pattern(process));
}

/// Converts a result of `identify_peer_instance` to that of `identify_peer_process`.
inline std::string remove_process_instance(std::string_view process) {
  if (!process.starts_with(kProcessInstancePrefix)) {
    return std::string(process);
  }
  process.remove_prefix(process.find(':', kProcessInstancePrefix.size()) + 1);
  return std::string(kProcessPatternPrefix).append(process);
}

}  // namespace flowdisk
