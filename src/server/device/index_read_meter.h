// Measures what the misses of the store's index cache add to the cost of reserved requests.
#pragma once

#include <algorithm>

#include "qos/control_periods.h"
#include "qos/decaying_sum.h"

namespace flowdisk {

class IndexReadMeter {
 public:
  void add_due_reads(Time now, uint32_t units) { due_reads_.add(now, units); }

  /// Returns the index reads for which admission must leave room, per unit of a request.
  /// `due_rate` and `capacity` are units per second. The result is at least `random_miss_share`,
  /// because a disk may use its reservation for random requests at any time.
  double compute_reads_per_unit(Time now, double due_rate, double capacity,
                                double random_miss_share) const {
    const double request_rate = std::max({due_rate, kMinSampleShare * capacity, 1.0});
    return std::max(random_miss_share, due_reads_.get_rate(now) / request_rate);
  }
  double get_due_read_rate(Time now) const { return due_reads_.get_rate(now); }

 private:
  /// Of the capacity. A few cold requests on an idle device say nothing about a full load.
  static constexpr double kMinSampleShare = 0.1;

  DecayingSum due_reads_{kTrendTime};
};

/// Returns the units per second of requests that a device serves beside their index reads.
/// `capacity` is the rate without those, and `read_capacity` the rate of reads.
inline double deduct_index_reads(double capacity, double read_capacity, double reads_per_unit) {
  return read_capacity > 0 ? capacity / (1 + reads_per_unit * capacity / read_capacity) : capacity;
}

}  // namespace flowdisk
