#include "qos/reservation_division.h"

#include <algorithm>

namespace flowdisk {

ReservationDivision divide_reservation(double reservation, std::vector<double> demands,
                                       const DemandSummary& other_hosts) {
  const auto own_count = static_cast<uint32_t>(demands.size());
  const double active_count =
      std::max(1.0, static_cast<double>(own_count) + other_hosts.active_count);
  DemandSummary own{.saturated_count = own_count, .active_count = own_count};
  const auto get_remainder = [&] {
    return std::max(0.0, reservation - other_hosts.satisfied_rate - own.satisfied_rate);
  };
  // The other hosts may count a disk as satisfied under a fair share that has since fallen.
  const auto get_fair_share = [&] {
    const double count = static_cast<double>(own.saturated_count) + other_hosts.saturated_count;
    return std::max(get_remainder() / count, reservation / active_count);
  };
  std::ranges::sort(demands);
  for (const double demand : demands) {
    if (demand > get_fair_share()) {
      break;
    }
    own.satisfied_rate += demand;
    --own.saturated_count;
  }
  if (own.saturated_count == 0 && other_hosts.saturated_count == 0) {
    return {
        .fair_share = reservation, .spare_share = get_remainder() / active_count, .summary = own};
  }
  return {.fair_share = get_fair_share(), .summary = own};
}

}  // namespace flowdisk
