#pragma once

namespace flowdisk {

/// Asks the kernel for the shortest time slice, for this thread and those that it starts. They get
/// the same share of a busy core, but sooner after a wake-up. Has no effect before Linux 6.12. See
/// journal/polling.md.
void request_short_time_slice();

}  // namespace flowdisk
