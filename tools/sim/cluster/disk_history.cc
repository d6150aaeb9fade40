#include "sim/cluster/disk_history.h"

#include <fmt/core.h>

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
  if (!on_read) {
    observe_data(data, request.offset, index, record.observations);
  } else if (!data.empty()) {
    on_read(request.offset, data);
  }
  if (outcome == check::Outcome::kSuccess && request.type == check::RequestType::kWrite &&
      on_write_acknowledged) {
    on_write_acknowledged(index);
  }
}

void DiskHistory::observe_data(ByteSpan data, uint64_t offset, uint32_t index,
                               std::deque<check::Observation>& observations) const {
  Buffer stamped;
  if (!initial_contents_.empty() && !data.empty()) {
    stamped = Buffer::copy_from(data);
    for (size_t start = 0; start < data.size(); start += kSectorBytes) {
      if (std::memcmp(&data[start], initial_contents_.data() + offset + start, kSectorBytes) == 0) {
        std::copy_n(stamped_initial_contents_.data() + offset + start, kSectorBytes,
                    stamped.data() + start);
      }
    }
    data = stamped.span();
  }
  stamper_.observe_sectors({reinterpret_cast<const uint8_t*>(data.data()), data.size()}, offset,
                           index, observations);
}

void DiskHistory::set_initial_contents(Buffer contents, DiskId id) {
  stamper_ = check::SectorStamper(kStampRunId, fmt::format("{}-{:x}", record.info.name, id));
  initial_contents_ = std::move(contents);
  stamped_initial_contents_ = Buffer::allocate_zeroed(initial_contents_.size());
  const auto has_data = [&](uint64_t offset) {
    return offset < initial_contents_.size() &&
           decode_stamp_header(initial_contents_.data() + offset).has_value();
  };
  for (ByteRange range; range.end() < initial_contents_.size();
       range = {range.end() + kSectorBytes}) {
    while (has_data(range.end())) {
      range.length += kSectorBytes;
    }
    if (range.length > 0) {
      const uint32_t index = add_request(check::RequestType::kWrite, range);
      check::Request& write = record.requests[index];
      write.issued = write.completed = write.scheduled;
      write.outcome = check::Outcome::kSuccess;
      std::ranges::copy(create_write_data(index).span(),
                        stamped_initial_contents_.data() + range.offset);
    }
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
