// What a unit of the reservations costs the servers. docs/capacity.md gives the rules.
#pragma once

#include "manager/rates/flow_table.h"
#include "manager/rates/stable_estimate.h"

namespace flowdisk {

class ReservedMix {
 public:
  ReservedMix(const pb::CapacityRecord& record, double total_reservation);

  /// Call once per second. `mix` is from `FlowTable::measure_reserved_mix`, and `device_units` is
  /// the sum of the live devices' capacities.
  void add_sample(const std::optional<MeasuredMix>& mix, double total_reservation,
                  double device_units);
  void store_estimates(pb::CapacityRecord& record) const;

  /// Returns the device units per policy unit.
  double get_unit_cost() const;
  /// Returns the part of those device units that are reads.
  double get_read_fraction() const;

 private:
  StableEstimate inverse_unit_cost_;
  StableEstimate read_fraction_;
  /// Of the flows on which the estimates started.
  double measured_reservation_ = 0;
  /// From 0 to 1: how far the estimates replace the defaults.
  double weight_ = 1;
};

}  // namespace flowdisk
