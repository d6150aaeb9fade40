#include "manager/rates/reserved_mix.h"

#include <algorithm>
#include <cmath>

namespace flowdisk {
namespace {

constexpr double kDefaultUnitCost = 1;
/// Matters only for a device with slow writes.
constexpr double kDefaultReadFraction = 0.5;
/// Flows that reserve less of the devices than this are no sample of the rest.
constexpr double kRepresentativeFraction = 0.01;

}  // namespace

ReservedMix::ReservedMix(const pb::CapacityRecord& record, double total_reservation) {
  if (record.unit_cost() > 0) {
    inverse_unit_cost_ = StableEstimate(1 / record.unit_cost());
    read_fraction_ = StableEstimate(record.read_fraction());
    measured_reservation_ =
        record.has_measured_reservation() ? record.measured_reservation() : total_reservation;
  }
}

void ReservedMix::add_sample(const std::optional<MeasuredMix>& mix, double total_reservation,
                             double device_units) {
  const double reservation = mix ? mix->reservation : 0;
  // Most of the reservations are no longer those on which the estimates started.
  if (reservation > 2 * measured_reservation_ || 2 * total_reservation < measured_reservation_) {
    inverse_unit_cost_ = read_fraction_ = {};
    measured_reservation_ = reservation;
  }
  if (mix) {
    inverse_unit_cost_.add_sample(1 / mix->unit_cost);
    // Each write goes to two servers.
    read_fraction_.add_sample((1 - mix->write_share) / (1 + mix->write_share));
  }
  if (device_units > 0) {
    weight_ = std::min(1.0, std::max(measured_reservation_, reservation) /
                                (kRepresentativeFraction * device_units));
  }
}

void ReservedMix::store_estimates(pb::CapacityRecord& record) const {
  if (const std::optional<double> inverse_cost = inverse_unit_cost_.get_provisional_value()) {
    record.set_unit_cost(1 / *inverse_cost);
    record.set_read_fraction(read_fraction_.get_provisional_value().value_or(kDefaultReadFraction));
    record.set_measured_reservation(measured_reservation_);
  }
}

double ReservedMix::get_unit_cost() const {
  const std::optional<double> inverse_cost = inverse_unit_cost_.get_provisional_value();
  return inverse_cost ? std::lerp(kDefaultUnitCost, 1 / *inverse_cost, weight_) : kDefaultUnitCost;
}

double ReservedMix::get_read_fraction() const {
  return std::lerp(kDefaultReadFraction,
                   read_fraction_.get_provisional_value().value_or(kDefaultReadFraction), weight_);
}

}  // namespace flowdisk
