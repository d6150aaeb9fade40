#include "placement/leave.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "placement/machines.h"
#include "placement/merge.h"
#include "placement/partition.h"
#include "placement/pool_version.h"
#include "placement/server_stop.h"
#include "placement/voluntary_eviction.h"

namespace flowdisk {
namespace {

constexpr double kMinAbsentMachineLimit = 2;
constexpr double kMachinesPerAbsentMachine = 10;
/// A server on trial is still busy with the groups that it keeps, so the pool loses little
/// capacity.
constexpr double kMachinesPerAbsentShare = 5;
/// Of the capacity in service. Substitutes spread the load less evenly than home servers do.
constexpr double kMaxReservedShare = 0.95;

/// Returns true if servers other than `copy`, each up or on leave, hold every write of `group`.
bool has_second_copy(const pb::ClusterMap& map, const pb::Group& group, ServerId copy) {
  std::vector<Holding> holdings = list_holdings(group);
  std::erase_if(holdings, [&](const Holding& holding) {
    const pb::ServerEntry& entry = map.servers(static_cast<int>(holding.server));
    return holding.server == copy || !(entry.is_up() || is_on_leave(entry));
  });
  return find_cover(holdings).has_value();
}

/// Returns true if a server other than `leaving` can share the writes of `group` with `copy`.
bool has_second_server(const pb::ClusterMap& map, const pb::Group& group, ServerId copy,
                       ServerId leaving) {
  const auto is_separate = [&, has_one_machine = is_on_one_machine(map, group)](ServerId server) {
    return server != copy && server != leaving &&
           (has_one_machine || !share_machine(map, copy, server));
  };
  if (group.members_size() > 2) {
    return std::ranges::any_of(group.members(), is_separate, &pb::Member::server);
  }
  return std::ranges::any_of(
      std::views::iota(ServerId{0}, static_cast<ServerId>(map.servers_size())),
      [&](ServerId server) {
        const pb::ServerEntry& entry = map.servers(static_cast<int>(server));
        return entry.is_up() && entry.mode() == pb::ServerEntry::ACTIVE && !is_departing(entry) &&
               !are_partitioned(map, copy, server) && is_separate(server);
      });
}

bool has_absent_server_returned(const pb::Group& group) {
  const pb::Member* member = find_member(group, group.absent_server());
  return member != nullptr && is_full_copy(*member);
}

/// A slow substitute departs from all its groups, and has none to return to.
bool can_return_to_group(const pb::ClusterMap& map, const pb::Group& group, ServerId server) {
  const pb::ServerEntry& entry = map.servers(static_cast<int>(server));
  return is_home_server(group, server) ||
         (is_restarting(entry) && entry.mode() == pb::ServerEntry::ACTIVE &&
          lacks_home_server(map, group));
}

/// Returns the quarters that each machine serves by choice, if the servers for which `is_leaving`
/// holds serve `served_quarters`.
std::vector<uint32_t> list_machine_quarters(const pb::ClusterMap& map,
                                            absl::FunctionRef<bool(ServerId)> is_leaving,
                                            uint32_t served_quarters) {
  const auto get_quarters = [&](ServerId server) {
    const pb::ServerEntry& entry = map.servers(static_cast<int>(server));
    const bool is_absent = is_on_leave(entry) || is_out_voluntarily(entry) || is_departing(entry);
    return is_leaving(server) ? served_quarters
           : is_absent        ? count_served_quarters(entry)
                              : kAllQuarters;
  };
  std::vector<uint32_t> quarters;
  for (const std::vector<ServerId>& machine : list_machine_losses(map)) {
    quarters.push_back(std::ranges::min(machine | std::views::transform(get_quarters)));
  }
  return quarters;
}

/// In machines.
double compute_absent_share(const std::vector<uint32_t>& machine_quarters) {
  return static_cast<double>(machine_quarters.size()) -
         std::accumulate(machine_quarters.begin(), machine_quarters.end(), 0.0) / kAllQuarters;
}

double compute_absent_machine_limit(size_t machine_count) {
  return std::max(kMinAbsentMachineLimit,
                  static_cast<double>(machine_count) / kMachinesPerAbsentMachine);
}

bool is_within_restart_limit(const pb::ClusterMap& map,
                             absl::FunctionRef<bool(ServerId)> is_leaving) {
  const std::vector<uint32_t> quarters = list_machine_quarters(map, is_leaving, 0);
  const double machine_count = quarters.size();
  return std::ranges::count(quarters, 0) <= compute_absent_machine_limit(quarters.size()) &&
         compute_absent_share(quarters) <=
             std::max(kMinAbsentMachineLimit, machine_count / kMachinesPerAbsentShare);
}

}  // namespace

bool lacks_home_server(const pb::ClusterMap& map, const pb::Group& group) {
  return std::ranges::any_of(group.home_servers(), [&](ServerId home) {
    const pb::ServerEntry& entry = map.servers(static_cast<int>(home));
    return !is_on_leave(entry) &&
           (!entry.is_up() || is_departing(entry) || is_partitioned_from_group(map, group, home));
  });
}

uint32_t count_served_quarters(const pb::ServerEntry& entry) {
  if (!is_departing(entry)) {
    return entry.is_up() ? kAllQuarters : 0;
  }
  return is_on_leave(entry) ? std::min(entry.served_quarters(), kAllQuarters) : 0;
}

// Each cycle of consecutive groups has every server twice. The served cycles alternate, so that a
// disk's hot range gains too, and differ between servers, so that partners seldom leave the same.
bool is_departing_from(const pb::ClusterMap& map, GroupId index, ServerId server) {
  const pb::ServerEntry& entry = map.servers(static_cast<int>(server));
  const uint32_t cycle = index / map.servers_size();
  return is_departing(entry) && ((cycle + server) % kAllQuarters >= count_served_quarters(entry) ||
                                 !is_home_server(map.groups(static_cast<int>(index)), server));
}

bool is_within_slow_leave_limit(const pb::ClusterMap& map, ServerId server,
                                uint32_t served_quarters, double reserved_load) {
  const std::vector<uint32_t> quarters = list_machine_quarters(
      map, [server](ServerId other) { return other == server; }, served_quarters);
  // Admission leaves the capacity for these.
  if (compute_absent_share(quarters) <= compute_absent_machine_limit(quarters.size())) {
    return true;
  }
  double serving_share = 0;
  for (ServerId other = 0; std::cmp_less(other, map.servers_size()); ++other) {
    serving_share +=
        (other == server ? served_quarters
                         : count_served_quarters(map.servers(static_cast<int>(other)))) /
        double{kAllQuarters};
  }
  // Slowness is relative to the median server, and only servers in full service are substitutes.
  return 2 * std::ranges::count(quarters, kAllQuarters) > std::ssize(quarters) &&
         reserved_load <= kMaxReservedShare * serving_share;
}

Result<> check_planned_restart(const pb::ClusterMap& map, ServerId server,
                               std::span<const ServerId> unavailable_servers) {
  if (!is_upgrade_finalized(map)) {
    return make_error(ErrorCode::kConflict,
                      "a planned restart requires 'flowdisk upgrade finalize'");
  }
  const auto is_leaving = [&](ServerId other) {
    return other == server || std::ranges::count(unavailable_servers, other) > 0;
  };
  const std::string& name = map.servers(static_cast<int>(server)).name();
  // Only the groups of `server` count, and the others' servers may be down already.
  pb::ClusterMap observed = map;
  for (const ServerId other : unavailable_servers) {
    observed.mutable_servers(static_cast<int>(other))->set_is_up(false);
  }
  if (const Result<> stopped = check_stop(observed, {&server, 1}); !stopped) {
    return make_error(ErrorCode::kConflict, "without server '{}', {}", name,
                      stopped.error().message);
  }
  if (!is_within_restart_limit(map, is_leaving)) {
    return make_error(ErrorCode::kConflict,
                      "with server '{}', over two machines and over a tenth would be out by choice",
                      name);
  }
  return {};
}

bool can_leave_group(const pb::ClusterMap& map, const pb::Group& group, ServerId server) {
  const auto copy = std::ranges::find_if(group.members(), [&](const pb::Member& member) {
    return member.server() != server && member.state() == pb::Member::COMPLETE &&
           map.servers(static_cast<int>(member.server())).is_up();
  });
  return copy != group.members().end() &&
         (count_live_copies(map, group) >= 2 ||
          ((is_home_server(group, server) || group.has_absent_server()) &&
           has_second_copy(map, group, copy->server()))) &&
         has_second_server(map, group, copy->server(), server);
}

bool can_leave_all_groups(const pb::ClusterMap& map, ServerId server) {
  return std::ranges::all_of(map.groups(), [&](const pb::Group& group) {
    return find_member(group, server) == nullptr ? !is_needed_by_group(map, group, server)
                                                 : can_leave_group(map, group, server);
  });
}

void start_planned_restart(pb::ClusterMap& next, const PlannedRestart& restart) {
  pb::ServerEntry& entry = *next.mutable_servers(static_cast<int>(restart.server));
  entry.set_is_up(false);
  entry.set_down_reason("planned restart");
  entry.set_leave_timeout_ms(restart.timeout_ms);
  entry.clear_is_evicted_voluntarily();
}

void end_expired_leaves(pb::ClusterMap& next) {
  for (pb::ServerEntry& entry : *next.mutable_servers()) {
    if (entry.leave_time_ms() < entry.leave_timeout_ms()) {
      continue;
    }
    if (is_restarting(entry)) {
      entry.set_down_reason(fmt::format("its planned restarts have exceeded the timeout of {} s",
                                        entry.leave_timeout_ms() / 1000));
    }
    entry.clear_leave_timeout_ms();
  }
}

void remove_members_on_leave(const pb::ClusterMap& map, GroupId index, pb::Group& group) {
  for (int member_index = group.members_size() - 1; member_index >= 0; --member_index) {
    const ServerId server = group.members(member_index).server();
    const pb::ServerEntry& entry = map.servers(static_cast<int>(server));
    if (is_on_leave(entry) && (!entry.is_up() || (is_departing_from(map, index, server) &&
                                                  can_leave_group(map, group, server)))) {
      remove_member(map, group, server);
      if (can_return_to_group(map, group, server) &&
          (!group.has_absent_server() || has_absent_server_returned(group))) {
        group.set_absent_server(server);
      }
    }
  }
}

void add_restarted_substitute(const pb::ClusterMap& map, pb::Group& group) {
  const ServerId server = group.absent_server();
  if (group.has_absent_server() && !is_home_server(group, server) &&
      map.servers(static_cast<int>(server)).mode() == pb::ServerEntry::ACTIVE &&
      lacks_home_server(map, group) && count_live_copies(map, group) < 2 &&
      !is_partitioned_from_group(map, group, server)) {
    add_backfilling_members(map, group, {server});
  }
}

void remove_relieved_substitutes(const pb::ClusterMap& map, pb::Group& group) {
  if (!group.has_absent_server() || find_member(group, group.absent_server()) == nullptr) {
    return;
  }
  for (int index = group.members_size() - 1; index >= 0 && group.members_size() > 2; --index) {
    if (is_copy_deferred(group, group.members(index))) {
      remove_member(map, group, group.members(index).server());
    }
  }
}

bool can_continue_leave(const pb::ClusterMap& map, const pb::Group& group) {
  const auto copy = std::ranges::find_if(group.members(), [&](const pb::Member& member) {
    return is_full_copy(member) && map.servers(static_cast<int>(member.server())).is_up();
  });
  return copy != group.members().end() && can_return_to_group(map, group, group.absent_server()) &&
         is_on_leave(map.servers(static_cast<int>(group.absent_server()))) &&
         !has_absent_server_returned(group) && has_second_copy(map, group, copy->server());
}

}  // namespace flowdisk
