// Turns SIGINT and SIGTERM into an exception, so that destructors stop the local cluster.
#pragma once

#include "base/types.h"

namespace flowdisk::load {

void install_interruption_handlers();

/// Sleeps until `time` on the monotonic clock. Throws `Failure` once a signal has arrived.
void sleep_until(Duration time);

}  // namespace flowdisk::load
