#pragma once

#include "base/types.h"

namespace flowdisk {

/// Parameters of the simulated device. Only the model reads them.
struct DeviceModelConfig {
  double units_per_second = 10'000;
  Duration read_latency = 100us;
  Duration write_latency = 200us;
  double write_cost_factor = 1;
};

}  // namespace flowdisk
