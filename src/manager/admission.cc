#include "manager/admission.h"

#include <numeric>

namespace flowdisk {
namespace {

constexpr int kAdmissionPercent = 90;

/// Indexed by server: the policy IOPS that reservations can count on.
std::vector<double> list_server_iops(const LeaderState& state) {
  std::vector<double> rates;
  for (const ServerCapacity& capacity : state.capacity.list_capacities()) {
    const pb::ServerEntry& entry = state.pool.get_map().servers(static_cast<int>(rates.size()));
    const bool is_active = entry.mode() == pb::ServerEntry::ACTIVE;
    rates.push_back(is_active ? capacity.planned / state.capacity.get_unit_cost() : 0);
  }
  return rates;
}

}  // namespace

double compute_capacity_iops(const LeaderState& state, std::optional<ServerId> excluded_server) {
  const std::vector<double> rates = list_server_iops(state);
  return std::reduce(rates.begin(), rates.end()) - (excluded_server ? rates[*excluded_server] : 0);
}

Result<> check_reservations_fit(uint64_t reserved_iops, double capacity_iops) {
  if (100.0 * reserved_iops > kAdmissionPercent * capacity_iops) {
    return make_error(ErrorCode::kConflict,
                      "the total reservation of {} IOPS would exceed {}% of the measured capacity "
                      "of {:.0f} IOPS; allow_overcommit (--allow-overcommit) overrides this",
                      reserved_iops, kAdmissionPercent, capacity_iops);
  }
  return {};
}

Result<> admit_reservation(const LeaderState& state, int64_t added_iops) {
  if (added_iops <= 0) {
    return {};
  }
  const Result<> fits = check_reservations_fit(state.catalog.get_total_reservation() + added_iops,
                                               compute_capacity_iops(state));
  if (!fits) {
    return make_error(fits.error().code, "cannot add a reservation of {} IOPS: {}", added_iops,
                      fits.error().message);
  }
  return {};
}

bool can_survive_server_loss(const LeaderState& state) {
  const std::vector<double> rates = list_server_iops(state);
  // A write needs two servers.
  return std::ranges::count_if(rates, [](double rate) { return rate > 0; }) > 2 &&
         check_reservations_fit(state.catalog.get_total_reservation(),
                                std::reduce(rates.begin(), rates.end()) - std::ranges::max(rates));
}

}  // namespace flowdisk
