// Aligns the periodic timers of a process, so that they share their wake-ups.
#pragma once

#include <string_view>

#include "base/checksum.h"
#include "base/types.h"

namespace flowdisk {

/// Returns the multiple of `interval` that is nearest to `now + interval`. It counts from an offset
/// that `node_name` selects, so that the processes of one machine wake up at different times.
inline Time compute_next_tick(Time now, Duration interval, std::string_view node_name) {
  const Duration offset(compute_crc32c(std::as_bytes(std::span(node_name))));
  const Time latest_time = now + 3 * interval / 2;
  return latest_time - (latest_time.time_since_epoch() + offset) % interval;
}

}  // namespace flowdisk
