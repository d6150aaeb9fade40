#include "placement/leave.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <ranges>

#include "placement/holdings.h"
#include "placement/machines.h"
#include "placement/pool_version.h"
#include "placement/voluntary_eviction.h"

namespace flowdisk {
namespace {

constexpr size_t kMinAbsentMachineLimit = 2;
constexpr size_t kMachinesPerAbsentMachine = 10;

Result<> check_absent_machines(const pb::ClusterMap& map,
                               absl::FunctionRef<bool(ServerId)> is_leaving) {
  const auto is_absent = [&](ServerId server) {
    const pb::ServerEntry& entry = map.servers(static_cast<int>(server));
    return is_leaving(server) || is_on_leave(entry) || is_out_voluntarily(entry);
  };
  const std::vector<std::vector<ServerId>> machines = list_machines(map);
  const size_t absent_count = std::ranges::count_if(
      machines, [&](const auto& machine) { return std::ranges::any_of(machine, is_absent); });
  const size_t limit =
      std::max(kMinAbsentMachineLimit, machines.size() / kMachinesPerAbsentMachine);
  if (absent_count > limit) {
    return make_error(ErrorCode::kConflict, "{} machines would be out by choice; the limit is {}",
                      absent_count, limit);
  }
  return {};
}

}  // namespace

Result<> check_leave(const pb::ClusterMap& map, ServerId server,
                     std::span<const ServerId> unavailable_servers) {
  if (!is_upgrade_finalized(map)) {
    return make_error(ErrorCode::kConflict,
                      "a planned restart requires 'flowdisk upgrade finalize'");
  }
  const auto is_leaving = [&](ServerId other) {
    return other == server || std::ranges::count(unavailable_servers, other) > 0;
  };
  const auto is_staying = [&](ServerId other) {
    return map.servers(static_cast<int>(other)).is_up() && !is_leaving(other);
  };
  const std::string& name = map.servers(static_cast<int>(server)).name();
  if (std::ranges::count_if(
          std::views::iota(ServerId{0}, static_cast<ServerId>(map.servers_size())), is_staying) <
      2) {
    return make_error(ErrorCode::kConflict,
                      "without server '{}', writes would have no second server", name);
  }
  const auto is_staying_copy = [&](const pb::Member& member) {
    return member.state() == pb::Member::COMPLETE && is_staying(member.server());
  };
  for (int index = 0; index < map.groups_size(); ++index) {
    const pb::Group& group = map.groups(index);
    if (find_member(group, server) != nullptr &&
        std::ranges::none_of(group.members(), is_staying_copy)) {
      return make_error(ErrorCode::kConflict,
                        "without server '{}', group {} would have no complete copy", name, index);
    }
  }
  return check_absent_machines(map, is_leaving);
}

void start_leave(pb::ClusterMap& next, const Leave& leave) {
  pb::ServerEntry& entry = *next.mutable_servers(static_cast<int>(leave.server));
  entry.set_is_up(false);
  entry.set_down_reason("planned restart");
  entry.set_leave_timeout_ms(leave.timeout_ms);
  entry.clear_is_evicted_voluntarily();
  for (pb::Group& group : *next.mutable_groups()) {
    if (is_home_server(group, leave.server) && !group.has_absent_server()) {
      group.set_absent_server(leave.server);
    }
  }
}

void end_expired_leaves(pb::ClusterMap& next) {
  for (pb::ServerEntry& entry : *next.mutable_servers()) {
    if (is_on_leave(entry) && entry.leave_time_ms() >= entry.leave_timeout_ms()) {
      entry.set_down_reason(fmt::format("its planned restarts have exceeded the timeout of {} s",
                                        entry.leave_timeout_ms() / 1000));
      entry.clear_leave_timeout_ms();
    }
  }
}

bool can_continue_leave(const pb::ClusterMap& map, const pb::Group& group) {
  const auto copy = std::ranges::find_if(group.members(), [&](const pb::Member& member) {
    return is_full_copy(member) && map.servers(static_cast<int>(member.server())).is_up();
  });
  if (copy == group.members().end() || !is_home_server(group, group.absent_server()) ||
      !is_on_leave(map.servers(static_cast<int>(group.absent_server())))) {
    return false;
  }
  std::vector<Holding> holdings = list_holdings(group);
  std::erase_if(holdings, [&](const Holding& holding) {
    const pb::ServerEntry& entry = map.servers(static_cast<int>(holding.server));
    return holding.server == copy->server() || !(entry.is_up() || is_on_leave(entry));
  });
  return find_cover(holdings).has_value();
}

}  // namespace flowdisk
