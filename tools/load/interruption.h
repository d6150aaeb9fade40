#pragma once

#include "base/types.h"
#include "config/interruption.h"

namespace flowdisk::load {

/// Sleeps until `time` on the monotonic clock. Throws `Failure` once a signal has arrived.
void sleep_until(Duration time);

}  // namespace flowdisk::load
