// Draws the requests of a workload, for the load generator and the simulator. Does no I/O and reads
// no clock.
#pragma once

#include <span>

#include "base/random.h"
#include "check/record.h"

namespace flowdisk {

struct WeightedSize {
  uint64_t bytes = kUnitBytes;
  double weight = 1;
};

/// Shares of the requests. The rest are reads.
struct RequestShares {
  double write = 0;
  double trim = 0;
  double zero = 0;
  double flush = 0;
};

struct OffsetPattern {
  ByteRange range;
  /// Random offsets are multiples of this, from `range.offset`.
  uint64_t alignment = kUnitBytes;
  /// 0 is uniform. Otherwise the lowest offsets of `range` are the most frequent.
  double zipf_exponent = 0;
  bool is_sequential = false;
  /// The share of the requests, or of the sequential passes, that start inside a 4 KiB block.
  double unaligned_share = 0;
};

uint64_t find_largest_size(std::span<const WeightedSize> sizes);

class RequestSampler {
 public:
  explicit RequestSampler(uint64_t seed) : random_(seed) {}

  check::RequestType draw_type(const RequestShares& shares);
  uint64_t draw_length(std::span<const WeightedSize> sizes) {
    return random_.choose_weighted(sizes).bytes;
  }
  /// `length` is at most that of the range.
  uint64_t draw_offset(const OffsetPattern& pattern, uint64_t length);
  /// Returns the time to the next arrival, as a multiple of its mean.
  double draw_interval_factor(bool is_poisson);
  Random& get_random() { return random_; }

 private:
  /// Returns `offset`, or for `unaligned_share` a nearby offset of at most `last_offset`.
  uint64_t draw_shifted_offset(double unaligned_share, uint64_t offset, uint64_t last_offset);

  Random random_;
  uint64_t sequential_offset_ = 0;
};

}  // namespace flowdisk
