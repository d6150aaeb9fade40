// The times at which the promises excuse a disk.
#pragma once

#include <algorithm>

#include "check/record.h"

namespace flowdisk::check {

inline constexpr double kExemptionSeconds = 10;

inline bool is_affected(const DiskInfo& disk, const Fault& fault) {
  return fault.hosts.empty() || std::ranges::find(fault.hosts, disk.host) != fault.hosts.end();
}

/// Returns the periods in which P5 does not apply to `disk`.
inline std::vector<Period> list_exemptions(const CheckPlan& plan, const DiskInfo& disk) {
  std::vector<Period> exemptions;
  for (const Fault& fault : plan.faults) {
    if (fault.is_failover && is_affected(disk, fault)) {
      exemptions.push_back(
          {fault.time, std::max(fault.time, fault.outage_end) + kExemptionSeconds});
    }
  }
  return exemptions;
}

inline bool is_caused_by_client(const CheckPlan& plan, const DiskInfo& disk, const Period& miss) {
  return std::ranges::any_of(plan.faults, [&](const Fault& fault) {
    return Period{fault.time, fault.client_hold_end}.contains(miss.end) && is_affected(disk, fault);
  });
}

inline bool overlaps_any(const std::vector<Period>& periods, const Period& period) {
  return std::ranges::any_of(periods, [&](const Period& other) { return other.overlaps(period); });
}

}  // namespace flowdisk::check
