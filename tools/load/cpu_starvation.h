// Takes CPU time from a process in irregular pauses, as a busy hypervisor does.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <thread>

namespace flowdisk::load {

/// Alternates SIGSTOP and SIGCONT, at exponentially distributed intervals, so that process `pid`
/// runs for `running_share` of the time. The returned thread's destructor leaves it running.
std::jthread starve_process(pid_t pid, double running_share, double mean_pause_seconds,
                            uint64_t seed);

}  // namespace flowdisk::load
