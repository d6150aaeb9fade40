// A symbolic link beside an export's sockets that names a process for the next agent process.
#pragma once

#include <string>

#include "config/files.h"

namespace flowdisk {

/// Returns an empty string if there is no such link.
inline std::string load_process_link(const Path& link) {
  std::error_code error;
  return std::filesystem::read_symlink(link, error);
}

/// Replaces `link` atomically. An empty `process` removes it, and so does a failure, because a full
/// socket directory must not lock a VM out.
inline void store_process_link(const Path& link, const std::string& process) {
  if (load_process_link(link) == process) {
    return;
  }
  std::error_code error;
  if (!process.empty()) {
    const Path temporary_link = link.native() + ".new";
    std::filesystem::remove(temporary_link, error);
    std::filesystem::create_symlink(process, temporary_link, error);
    std::filesystem::rename(temporary_link, link, error);
  }
  if (process.empty() || error) {
    std::filesystem::remove(link, error);
  }
}

}  // namespace flowdisk
