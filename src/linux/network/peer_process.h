// Identifies the process at the other end of a Unix socket. A name has one of these forms:
//
//   PID:START_TIME
//   PID:hidden:BOOT_ID               /proc does not show it, so a reuse of PID counts as the same
//   any:user:UID:BOOT_ID             a process of that user outside this PID namespace
//   any:pidfd:INODE:user:UID:BOOT_ID exactly one such process, whose exit cannot be seen
//   any:before:START_TIME:BOOT_ID    a process that started no later
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "runtime/process_name.h"

namespace flowdisk {

/// Returns nothing for a descriptor that is no socket.
std::optional<uid_t> find_peer_user(int socket);
/// Returns an empty string if the peer has exited.
std::string identify_peer_process(int socket);
/// Like `identify_peer_process`, but adds the inode of a pidfd to a pattern. Needs Linux 6.9 for
/// that.
std::string identify_peer_instance(int socket);
/// `process` may come from an earlier process. A pattern counts as running until a reboot.
bool is_process_running(const std::string& process);
/// Returns true if `peer`, a result of `identify_peer_process`, may be `process`.
bool matches_process(const std::string& process, const std::string& peer);
/// Returns the kernel's random id of this boot, or an empty string. Containers share it.
const std::string& get_boot_id();

}  // namespace flowdisk
