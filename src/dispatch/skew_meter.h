// Measures how much of a disk's reservation each server carries.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "qos/fair_queue.h"
#include "qos/reservation_clock.h"

namespace flowdisk {

class SkewMeter {
 public:
  /// `server` carries `units` of the reservation. Each copy of a write counts as an equal part.
  void record_load(Time now, ServerId server, double units) {
    units_.try_emplace(server, kBurstTime).first->second.add(now, units);
  }

  /// See `RequestHints::skew_level`. `even_rate` is the reservation divided by the server count.
  uint8_t get_level(Time now, ServerId server, double even_rate) const {
    const auto entry = units_.find(server);
    double units = entry != units_.end() ? entry->second.get_sum(now) : 0;
    uint8_t level = 0;
    for (; level < kMaxSkewLevel &&
           units > kAheadFactor * even_rate * to_seconds(kBurstTime) + kVariationUnits;
         units /= 2) {
      ++level;
    }
    return level;
  }

 private:
  /// The random variation of a small reservation's load on one server.
  static constexpr double kVariationUnits = count_units(kMaxFragmentBytes);

  absl::flat_hash_map<ServerId, DecayingSum> units_;
};

}  // namespace flowdisk
