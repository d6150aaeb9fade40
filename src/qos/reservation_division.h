// Divides the reservation of an aggregated policy max-min fairly, as a pure function. Each host
// knows its own disks' demands and a summary of the others'. Repeated rounds converge.
#pragma once

#include <cstdint>
#include <vector>

namespace flowdisk {

struct DemandSummary {
  /// The units per second of the disks that demand less than the fair share.
  double satisfied_rate = 0;
  /// The disks that demand more, and the disks of both kinds.
  uint32_t saturated_count = 0;
  uint32_t active_count = 0;
};

struct ReservationDivision {
  /// The most units per second that one disk gets, apart from `spare_share`.
  double fair_share = 0;
  /// For each active disk, of what none demands.
  double spare_share = 0;
  /// Of this host's disks.
  DemandSummary summary;
};

/// `demands` has the units per second of this host's active disks, which may be infinite.
ReservationDivision divide_reservation(double reservation, std::vector<double> demands,
                                       const DemandSummary& other_hosts);

}  // namespace flowdisk
