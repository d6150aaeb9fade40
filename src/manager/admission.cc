#include "manager/admission.h"

namespace flowdisk {
namespace {

constexpr int kAdmissionPercent = 90;

/// Returns the factor by which slow writes lower the capacity at the reserved flows' mix.
double compute_mix_factor(const LeaderState& state) {
  double capacity = 0;
  double capacity_at_mix = 0;
  for (int server = 0; server < state.pool.get_map().servers_size(); ++server) {
    capacity += state.pool.get_capacity(server);
    capacity_at_mix +=
        state.pool.get_capacity_at_mix(server, state.flows.get_reserved_write_fraction());
  }
  return capacity > 0 ? capacity_at_mix / capacity : 1;
}

}  // namespace

double convert_to_policy_iops(const LeaderState& state, double device_capacity) {
  return device_capacity * compute_mix_factor(state) / state.flows.get_reserved_unit_cost();
}

Result<> check_reservations_fit(const LeaderState& state, uint64_t reserved_iops,
                                double device_capacity) {
  const double capacity_iops = convert_to_policy_iops(state, device_capacity);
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
  const Result<> fits = check_reservations_fit(
      state, state.catalog.get_total_reservation() + added_iops, state.pool.get_active_capacity());
  if (!fits) {
    return make_error(fits.error().code, "cannot add a reservation of {} IOPS: {}", added_iops,
                      fits.error().message);
  }
  return {};
}

bool can_survive_server_loss(const LeaderState& state) {
  const pb::ClusterMap& map = state.pool.get_map();
  double highest_capacity = 0;
  int live_count = 0;
  for (int server = 0; server < map.servers_size(); ++server) {
    if (map.servers(server).is_up() && map.servers(server).mode() == pb::ServerEntry::ACTIVE) {
      highest_capacity = std::max(highest_capacity, state.pool.get_capacity(server));
      ++live_count;
    }
  }
  // A write needs two servers.
  return live_count > 2 &&
         check_reservations_fit(state, state.catalog.get_total_reservation(),
                                state.pool.get_active_capacity() - highest_capacity);
}

}  // namespace flowdisk
