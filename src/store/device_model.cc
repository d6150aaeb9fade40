#include "store/device_model.h"

#include <algorithm>

#include "base/error.h"

namespace flowdisk {

Time DeviceModel::add_job(Time arrival_time, uint32_t units, bool is_write) {
  const double cost = units * (is_write ? config_.write_cost_factor : 1);
  const Duration latency = is_write ? config_.write_latency : config_.read_latency;
  const Time transfer_start = std::max(arrival_time, transfer_end_);
  transfer_end_ = transfer_start + from_seconds(cost / (config_.units_per_second * speed_));
  return std::max(transfer_end_, transfer_start + from_seconds(to_seconds(latency) / speed_));
}

void DeviceModel::set_speed(double speed) {
  FLOWDISK_CHECK(speed > 0);
  speed_ = speed;
}

}  // namespace flowdisk
