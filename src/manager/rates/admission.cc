#include "manager/rates/admission.h"

#include <numeric>

#include "placement/machines.h"

namespace flowdisk {
namespace {

constexpr int kAdmissionPercent = 90;
/// Of the servers' median capacity. Unequal devices of one pool stay above it.
constexpr double kLowCapacityFraction = 0.25;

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

Result<> check_machine_loss(const LeaderState& state) {
  const pb::ClusterMap& map = state.pool.get_map();
  const std::vector<double> rates = list_server_iops(state);
  double capacity_iops = std::reduce(rates.begin(), rates.end());
  std::string server_name;
  for (const std::vector<ServerId>& lost_servers : list_machine_losses(map)) {
    std::vector<double> remaining_rates = rates;
    for (const ServerId server : lost_servers) {
      remaining_rates[server] = 0;
    }
    // A write needs two servers.
    const bool can_write = std::ssize(rates) - std::ranges::count(remaining_rates, 0) >= 2;
    const double remaining_iops =
        can_write ? std::reduce(remaining_rates.begin(), remaining_rates.end()) : 0;
    if (server_name.empty() || remaining_iops < capacity_iops) {
      capacity_iops = remaining_iops;
      server_name = map.servers(lost_servers.front()).name();
    }
  }
  const uint64_t reserved_iops = state.catalog.get_total_reservation();
  if (capacity_iops > 0 && check_reservations_fit(reserved_iops, capacity_iops)) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the total reservation of {} IOPS would exceed {}% of the {:.0f} IOPS that "
                    "remain after the loss of the machine of {}",
                    reserved_iops, kAdmissionPercent, capacity_iops, server_name);
}

void add_capacity_problems(const LeaderState& state, std::vector<std::string>& problems) {
  const std::vector<ServerCapacity> capacities = state.capacity.list_capacities();
  std::vector<double> rates;
  for (const ServerCapacity& capacity : capacities) {
    if (capacity.planned > 0) {
      rates.push_back(capacity.planned);
    }
  }
  const double median = rates.empty() ? 0 : compute_median(std::move(rates));
  for (ServerId server = 0; server < capacities.size(); ++server) {
    if (const double rate = capacities[server].planned;
        rate > 0 && rate < kLowCapacityFraction * median) {
      problems.push_back(
          fmt::format("{}: its planned capacity is {:.0f} units/s, and the servers' median {:.0f}",
                      state.pool.get_map().servers(server).name(), rate, median));
    }
  }
}

}  // namespace flowdisk
