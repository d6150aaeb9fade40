// Turns SIGINT and SIGTERM into an exception, so that a command's destructors clean up.
#pragma once

namespace flowdisk {

void install_interruption_handlers();
/// Throws `Failure` once a signal has arrived.
void check_interruption();

}  // namespace flowdisk
