#include "workload/request_sampler.h"

#include <algorithm>
#include <cmath>

namespace flowdisk {
namespace {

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

}  // namespace

uint64_t find_largest_size(std::span<const WeightedSize> sizes) {
  return std::ranges::max(sizes, {}, &WeightedSize::bytes).bytes;
}

check::RequestType RequestSampler::draw_type(const RequestShares& shares) {
  using enum check::RequestType;
  double remainder = random_.generate_fraction();
  for (const auto& [type, share] :
       {std::pair(kWrite, shares.write), std::pair(kTrim, shares.trim),
        std::pair(kZero, shares.zero), std::pair(kFlush, shares.flush)}) {
    remainder -= share;
    if (remainder < 0) {
      return type;
    }
  }
  return kRead;
}

uint64_t RequestSampler::draw_offset(const OffsetPattern& pattern, uint64_t length) {
  const uint64_t last_offset = pattern.range.length - length;
  if (pattern.is_sequential) {
    const bool starts_pass = sequential_offset_ == 0 || sequential_offset_ > last_offset;
    const uint64_t offset = starts_pass
                                ? draw_shifted_offset(pattern.unaligned_share, 0, last_offset)
                                : sequential_offset_;
    sequential_offset_ = offset + length;
    return pattern.range.offset + offset;
  }
  const uint64_t offset_count = last_offset / pattern.alignment + 1;
  const uint64_t index =
      pattern.zipf_exponent > 0
          ? get_zipf_index(random_.generate_fraction(), offset_count, pattern.zipf_exponent)
          : random_.generate_below(offset_count);
  return pattern.range.offset +
         draw_shifted_offset(pattern.unaligned_share, index * pattern.alignment, last_offset);
}

double RequestSampler::draw_interval_factor(bool is_poisson) {
  return is_poisson ? -std::log(1 - random_.generate_fraction()) : 1;
}

uint64_t RequestSampler::draw_shifted_offset(double unaligned_share, uint64_t offset,
                                             uint64_t last_offset) {
  if (!random_.generate_bool(unaligned_share)) {
    return offset;
  }
  const uint64_t shift = random_.generate_between(1, kBlockBytes / kSectorBytes - 1) * kSectorBytes;
  const uint64_t block_offset = offset / kBlockBytes * kBlockBytes;
  if (block_offset + shift <= last_offset) {
    return block_offset + shift;
  }
  return block_offset >= shift ? block_offset - shift : offset;
}

}  // namespace flowdisk
