#pragma once

#include <string>

namespace flowdisk {

/// Returns a text such as "qemu-io (process 1234)" for `process`, a result of
/// `identify_peer_process`. The text has the command only while the process runs.
std::string describe_process(const std::string& process);

}  // namespace flowdisk
