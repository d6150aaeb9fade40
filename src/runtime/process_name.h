// The names by which a host agent knows the processes of its clients. See
// linux/network/peer_process.h.
#pragma once

#include <string_view>

namespace flowdisk {

inline constexpr std::string_view kProcessPatternPrefix = "any:";

/// A pattern stands for a process that cannot be identified, and matches several.
inline bool is_process_pattern(std::string_view process) {
  return process.starts_with(kProcessPatternPrefix);
}

}  // namespace flowdisk
