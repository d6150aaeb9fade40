// Draws the requests of one disk. Does no I/O and reads no clock.
#pragma once

#include "load/scenario.h"

namespace flowdisk::load {

/// A period without interruption in which one phase produces requests.
struct Burst {
  /// Null after the last burst.
  const Phase* phase = nullptr;
  Duration start = check::kNever;
  Duration end = check::kNever;
};

class RequestSource {
 public:
  /// `disk` outlives the source.
  explicit RequestSource(const DiskPlan& disk) : disk_(disk), sampler_(disk.seed) {}

  /// Returns the first burst that ends after `time`.
  Burst find_burst(Duration time) const;
  /// Returns a request that arrives at `time`.
  check::Request draw_request(const Phase& phase, Duration time);
  /// Returns the time from `request` to the next arrival of a paced phase.
  Duration draw_interval(const Phase& phase, const check::Request& request);
  /// Returns the time from the start of a paced burst to its first arrival, such that a burst of
  /// any length has the phase's rate on average.
  Duration draw_first_interval(const Phase& phase);

 private:
  check::RequestType draw_type(const Phase& phase);
  uint32_t draw_length(const Phase& phase);
  uint64_t draw_offset(const Phase& phase, Duration time, uint32_t length);

  const DiskPlan& disk_;
  RequestSampler sampler_;
};

/// Returns the sorted, disjoint ranges that the writes, trims and write-zeroes of `record` cover.
std::vector<ByteRange> list_mutated_ranges(const check::DiskRecord& record);

}  // namespace flowdisk::load
