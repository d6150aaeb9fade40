#include "load/request_source.h"

#include <algorithm>
#include <bit>

#include "base/checksum.h"

namespace flowdisk::load {
namespace {

using check::RequestType;

uint64_t get_pacing_units(const check::Request& request) {
  return std::max<uint64_t>(1, request.get_units());
}

}  // namespace

Burst RequestSource::find_burst(Duration time) const {
  for (const Phase& phase : disk_.group->phases) {
    Burst burst{&phase, from_seconds(phase.period.start), from_seconds(phase.period.end)};
    if (phase.off_seconds > 0) {
      const Duration on_length = from_seconds(phase.on_seconds);
      const Duration cycle_length = on_length + from_seconds(phase.off_seconds);
      const Duration shift(phase.is_staggered ? mix_bits(disk_.seed) % cycle_length.count() : 0);
      const Duration earliest = std::max(time, burst.start);
      Duration cycle_start = earliest - (earliest - burst.start + shift) % cycle_length;
      if (cycle_start + on_length <= earliest) {
        cycle_start += cycle_length;
      }
      burst.start = std::max(burst.start, cycle_start);
      burst.end = std::min(burst.end, cycle_start + on_length);
    }
    if (burst.end > std::max(time, burst.start)) {
      return burst;
    }
  }
  return {};
}

check::Request RequestSource::draw_request(const Phase& phase, Duration time) {
  check::Request request{.scheduled = time, .type = draw_type(phase)};
  if (request.type != RequestType::kFlush) {
    request.length = draw_length(phase);
    request.offset = draw_offset(phase, time, request.length);
  }
  return request;
}

Duration RequestSource::draw_interval(const Phase& phase, const check::Request& request) {
  const double mean_seconds =
      static_cast<double>(get_pacing_units(request)) / (phase.rate * disk_.rate_factor);
  const double factor = sampler_.draw_interval_factor(phase.is_poisson);
  return from_seconds(std::clamp(mean_seconds * factor, 1e-9, 1e6));
}

Duration RequestSource::draw_first_interval(const Phase& phase) {
  // The start falls into the interval after a request with a probability that is proportional to
  // the request's units. The remainder of an exponential interval is distributed like a whole one.
  const uint64_t largest_units = count_units(find_largest_size(phase.sizes));
  check::Request predecessor;
  do {
    predecessor = {.length = draw_length(phase), .type = draw_type(phase)};
  } while (sampler_.get_random().generate_below(largest_units) >= get_pacing_units(predecessor));
  const double remaining_share = phase.is_poisson ? 1 : sampler_.get_random().generate_fraction();
  return from_seconds(remaining_share * to_seconds(draw_interval(phase, predecessor)));
}

RequestType RequestSource::draw_type(const Phase& phase) {
  return sampler_.draw_type(
      {phase.write_share, phase.trim_share, phase.zero_share, phase.flush_share});
}

uint32_t RequestSource::draw_length(const Phase& phase) {
  return static_cast<uint32_t>(sampler_.draw_length(phase.sizes));
}

uint64_t RequestSource::draw_offset(const Phase& phase, Duration time, uint32_t length) {
  ByteRange range = disk_.working_set;
  if (phase.hot_range_bytes > 0) {
    const uint64_t position_count = (range.length - phase.hot_range_bytes) / kUnitBytes + 1;
    const uint64_t move_count = time / from_seconds(phase.hot_range_seconds);
    range = {range.offset + mix_bits(disk_.seed + move_count) % position_count * kUnitBytes,
             phase.hot_range_bytes};
  }
  return sampler_.draw_offset(
      {.range = range,
       .alignment = std::min(kUnitBytes, uint64_t{1} << std::countr_zero(length)),
       .zipf_exponent = phase.zipf_exponent,
       .is_sequential = phase.is_sequential,
       .unaligned_share = phase.unaligned_share},
      length);
}

std::vector<ByteRange> list_mutated_ranges(const check::DiskRecord& record) {
  std::vector<ByteRange> ranges;
  for (const check::Request& request : record.requests) {
    if (request.is_mutation() && request.issued != check::kNever) {
      ranges.push_back({request.offset, request.length});
    }
  }
  std::ranges::sort(ranges);
  std::vector<ByteRange> merged;
  for (const ByteRange& range : ranges) {
    if (merged.empty() || range.offset > merged.back().end()) {
      merged.push_back(range);
    } else {
      merged.back().length = std::max(merged.back().length, range.end() - merged.back().offset);
    }
  }
  return merged;
}

}  // namespace flowdisk::load
