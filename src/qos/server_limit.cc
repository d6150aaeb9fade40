#include "qos/server_limit.h"

namespace flowdisk {
namespace {

/// Below this, heartbeats and wake-ups account for too much of a loop's busy time.
constexpr double kMinBusyFraction = 0.35;
/// A queue with random arrivals is this long from a utilization of about 80%.
constexpr double kShortQueueUnits = 2;
/// Eight fragments. Jitter does not look like a queue of this length.
constexpr double kLongQueueUnits = 64;

}  // namespace

std::optional<ServerLimit> measure_limit(const LoadSample& sample) {
  const bool has_long_queue = sample.queued_units >= kLongQueueUnits;
  if (sample.throughput <= 0 || !(sample.is_throttled || has_long_queue)) {
    return std::nullopt;
  }
  const bool is_loop_busy = sample.busy_fraction >= kMinBusyFraction;
  // A link has no batching, so it carries no more than it does while a queue stands at it.
  if (sample.queue_resource == pb::RESOURCE_NETWORK &&
      sample.queued_units >= (is_loop_busy ? kLongQueueUnits : kShortQueueUnits)) {
    return ServerLimit{sample.throughput, pb::RESOURCE_NETWORK};
  }
  if (!is_loop_busy) {
    return std::nullopt;
  }
  // Batches grow with the load, so the busy time grows with about its square root.
  return ServerLimit{sample.throughput / (sample.busy_fraction * sample.busy_fraction),
                     pb::RESOURCE_CPU};
}

double compute_proved_units(const LoadSample& sample, pb::Resource resource) {
  return resource == pb::RESOURCE_CPU && sample.busy_fraction > 0
             ? sample.throughput / sample.busy_fraction
             : sample.throughput;
}

}  // namespace flowdisk
