#pragma once

#include <prometheus/metric_family.h>

#include <vector>

#include "manager/leader_state.h"

namespace flowdisk {

/// Returns the latency metrics of the pool, the servers and the reserved disks.
std::vector<prometheus::MetricFamily> collect_latency_metrics(const LeaderState& state);

}  // namespace flowdisk
