// Estimates the units per second that a server's CPU or network can carry. A throttled throughput
// is only a lower bound of that (journal/planned-capacity.md).
#pragma once

#include <optional>

#include "protocol/client.pb.h"

namespace flowdisk {

/// About one second of a server's work.
struct LoadSample {
  /// Device units per second.
  double throughput = 0;
  /// The part of the time in which the event loop did not wait for events.
  double busy_fraction = 0;
  /// See `ServerReport.queued_units`.
  double queued_units = 0;
  pb::Resource queue_resource = pb::RESOURCE_NONE;
  /// The server or a host holds surplus back.
  bool is_throttled = false;
};

struct ServerLimit {
  double units = 0;
  pb::Resource resource = pb::RESOURCE_NONE;
};

/// Returns nothing if `sample` shows no limit.
std::optional<ServerLimit> measure_limit(const LoadSample& sample);

/// Returns the units per second that `resource` can carry at least.
double compute_proved_units(const LoadSample& sample, pb::Resource resource);

}  // namespace flowdisk
