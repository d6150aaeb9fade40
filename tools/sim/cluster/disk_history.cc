#include "sim/cluster/disk_history.h"

#include <algorithm>

namespace flowdisk::sim {

uint32_t DiskHistory::add_request(check::RequestType type, ByteRange range) {
  record.requests.push_back({.scheduled = simulation_.get_elapsed(),
                             .offset = range.offset,
                             .length = static_cast<uint32_t>(range.length),
                             .type = type});
  return record.requests.size() - 1;
}

Buffer DiskHistory::create_write_data(uint32_t index) const {
  const check::Request& request = record.requests[index];
  Buffer data = Buffer::allocate(request.length);
  stamper_.stamp_sectors({reinterpret_cast<uint8_t*>(data.data()), data.size()}, request.offset,
                         index);
  return data;
}

void DiskHistory::complete_request(uint32_t index, check::Outcome outcome, ByteSpan data) {
  check::Request& request = record.requests[index];
  request.outcome = outcome;
  request.completed = simulation_.get_elapsed();
  stamper_.observe_sectors({reinterpret_cast<const uint8_t*>(data.data()), data.size()},
                           request.offset, index, record.observations);
  if (outcome == check::Outcome::kSuccess && request.type == check::RequestType::kWrite &&
      on_write_acknowledged) {
    on_write_acknowledged(index);
  }
}

Measurement DiskHistory::measure_period(check::Period period) const {
  Measurement result;
  std::vector<Duration> latencies;
  for (const check::Request& request : record.requests) {
    if (request.outcome == check::Outcome::kSuccess &&
        period.contains(to_seconds(request.completed))) {
      result.units_per_second += static_cast<double>(request.get_units());
      result.device_units_per_second += static_cast<double>(request.get_device_units());
      result.bytes_per_second += request.is_transfer() ? request.length : 0;
      latencies.push_back(request.completed - request.scheduled);
    }
  }
  if (latencies.empty()) {
    return result;
  }
  std::ranges::sort(latencies);
  result.request_count = latencies.size();
  result.units_per_second /= period.get_length();
  result.device_units_per_second /= period.get_length();
  result.bytes_per_second /= period.get_length();
  result.p50_latency = latencies[latencies.size() / 2];
  result.p99_latency = latencies[latencies.size() * 99 / 100];
  result.max_latency = latencies.back();
  return result;
}

}  // namespace flowdisk::sim
