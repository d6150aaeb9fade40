// Identifies the process at the other end of a Unix socket.
#pragma once

#include <string>

namespace flowdisk {

/// Returns "PID:START_TIME", or an empty string if this process cannot see the peer.
std::string identify_peer_process(int socket);
/// `process` is a result of `identify_peer_process`, possibly in an earlier process.
bool is_process_running(const std::string& process);

}  // namespace flowdisk
