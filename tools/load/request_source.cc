#include "load/request_source.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/checksum.h"

namespace flowdisk::load {
namespace {

using check::RequestType;

constexpr uint64_t kBlockBytes = 4 * kKiB;

/// Inverts the distribution function of a density proportional to x^-exponent on [1, count + 1).
uint64_t get_zipf_index(double fraction, uint64_t count, double exponent) {
  const double end = static_cast<double>(count) + 1;
  const double power = 1 - exponent;
  const double rank = std::abs(power) < 1e-6
                          ? std::pow(end, fraction)
                          : std::pow(1 + fraction * (std::pow(end, power) - 1), 1 / power);
  return std::clamp<uint64_t>(static_cast<uint64_t>(rank), 1, count) - 1;
}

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
  const double factor = phase.is_poisson ? std::exponential_distribution()(random_) : 1;
  return from_seconds(std::clamp(mean_seconds * factor, 1e-9, 1e6));
}

Duration RequestSource::draw_first_interval(const Phase& phase) {
  // The start falls into the interval after a request with a probability that is proportional to
  // the request's units. The remainder of an exponential interval is distributed like a whole one.
  const uint64_t largest_units = count_units(std::ranges::max(phase.sizes));
  check::Request predecessor;
  do {
    predecessor = {.length = draw_length(phase), .type = draw_type(phase)};
  } while (random_() % largest_units >= get_pacing_units(predecessor));
  const double remaining_share = phase.is_poisson ? 1 : draw_fraction();
  return from_seconds(remaining_share * to_seconds(draw_interval(phase, predecessor)));
}

RequestType RequestSource::draw_type(const Phase& phase) {
  double remaining = draw_fraction();
  for (const auto& [type, share] : {std::pair(RequestType::kWrite, phase.write_share),
                                    std::pair(RequestType::kTrim, phase.trim_share),
                                    std::pair(RequestType::kZero, phase.zero_share),
                                    std::pair(RequestType::kFlush, phase.flush_share)}) {
    remaining -= share;
    if (remaining < 0) {
      return type;
    }
  }
  return RequestType::kRead;
}

uint32_t RequestSource::draw_length(const Phase& phase) {
  const std::vector<double>& weights = phase.size_weights;
  double remaining = draw_fraction() * std::reduce(weights.begin(), weights.end());
  size_t index = 0;
  for (; index + 1 < weights.size() && remaining >= weights[index]; ++index) {
    remaining -= weights[index];
  }
  return phase.sizes[index];
}

uint64_t RequestSource::draw_offset(const Phase& phase, Duration time, uint32_t length) {
  ByteRange range = disk_.working_set;
  if (phase.hot_range_bytes > 0) {
    const uint64_t position_count = (range.length - phase.hot_range_bytes) / kUnitBytes + 1;
    const uint64_t move_count = time / from_seconds(phase.hot_range_seconds);
    range = {range.offset + mix_bits(disk_.seed + move_count) % position_count * kUnitBytes,
             phase.hot_range_bytes};
  }
  if (phase.is_sequential) {
    const bool starts_pass = sequential_offset_ == 0 || sequential_offset_ + length > range.length;
    const uint64_t offset =
        starts_pass ? draw_shifted_offset(phase, 0, range.length - length) : sequential_offset_;
    sequential_offset_ = offset + length;
    return range.offset + offset;
  }
  const uint64_t alignment = std::min(kUnitBytes, uint64_t{1} << std::countr_zero(length));
  const uint64_t position_count = (range.length - length) / alignment + 1;
  const uint64_t index = phase.zipf_exponent > 0
                             ? get_zipf_index(draw_fraction(), position_count, phase.zipf_exponent)
                             : random_() % position_count;
  return range.offset + draw_shifted_offset(phase, index * alignment, range.length - length);
}

uint64_t RequestSource::draw_shifted_offset(const Phase& phase, uint64_t offset,
                                            uint64_t last_offset) {
  if (phase.unaligned_share == 0 || draw_fraction() >= phase.unaligned_share) {
    return offset;
  }
  const uint64_t shift = (1 + random_() % (kBlockBytes / kSectorBytes - 1)) * kSectorBytes;
  const uint64_t block_offset = offset / kBlockBytes * kBlockBytes;
  if (block_offset + shift <= last_offset) {
    return block_offset + shift;
  }
  return block_offset >= shift ? block_offset - shift : offset;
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
