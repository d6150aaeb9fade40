// Listing, adding, draining and removing storage servers.
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include "manager/api/api_handlers.h"
#include "manager/rates/admission.h"
#include "manager/status/pool_status.h"
#include "manager/status/space_status.h"
#include "placement/machines.h"
#include "placement/map_transitions.h"
#include "placement/partition.h"
#include "placement/pool_version.h"
#include "placement/rebuild_space.h"
#include "placement/server_stop.h"

namespace flowdisk {
namespace {

/// An overwrite waits for a substitute that has no room for it.
class RoomCheck {
 public:
  explicit RoomCheck(const PoolMonitor& pool)
      : map_(pool.get_map()), machines_(list_machines(map_)), size_(estimate_pool_size(pool)) {}

  bool has_room_without(ServerId stopped_server) const {
    std::vector<std::vector<ServerId>> survivors = machines_;
    for (std::vector<ServerId>& machine : survivors) {
      std::erase_if(machine, [&](ServerId server) {
        return server == stopped_server || !map_.servers(server).is_up() ||
               are_partitioned(map_, stopped_server, server);
      });
    }
    return size_ && size_->data_bytes <= compute_mirrored_capacity(map_, std::move(survivors),
                                                                   size_->capacity_bytes);
  }

 private:
  const pb::ClusterMap& map_;
  const std::vector<std::vector<ServerId>> machines_;
  const std::optional<PoolSize> size_;
};

bool can_stop(const pb::ClusterMap& map, ServerId server, const RoomCheck& room) {
  if (!map.servers(server).is_up() || count_memberships(map, server) == 0) {
    return true;
  }
  if (!room.has_room_without(server)) {
    return false;
  }
  // The others must be able to take both copies of each write.
  const auto target_count = std::ranges::count_if(map.servers(), [&](const pb::ServerEntry& entry) {
    return entry.is_up() && entry.mode() == pb::ServerEntry::ACTIVE &&
           &entry != &map.servers(server);
  });
  return target_count >= 2 && check_stop(map, {&server, 1});
}

std::string_view get_resource_name(pb::Resource resource) {
  switch (resource) {
    case pb::RESOURCE_NETWORK:
      return "network";
    case pb::RESOURCE_CPU:
      return "cpu";
    default:
      return "device";
  }
}

Json describe_server(const LeaderState& state, const pb::ClusterMap& observed_map, ServerId server,
                     const ServerCapacity& capacity, const RoomCheck& room) {
  const pb::ClusterMap& map = state.pool.get_map();
  const pb::ServerEntry& entry = observed_map.servers(server);
  const ServerActivity& activity = state.pool.get_server(server);
  const pb::ServerReport report = activity.report.value_or(pb::ServerReport());
  const uint32_t group_count = count_memberships(map, server);
  const char* drain_mode = group_count > 0 || (entry.mode() != pb::ServerEntry::ACTIVE &&
                                               count_dependent_groups(map, server) > 0)
                               ? "draining"
                               : "drained";
  const auto get_rate = [&](const RateMeter& meter) {
    return entry.is_up() ? round_rate(meter.get_rate()) : 0;
  };
  return {{"name", entry.name()},
          {"addresses", Json::array_t(entry.addresses().begin(), entry.addresses().end())},
          {"failure_domain", entry.failure_domain()},
          {"state", entry.is_up() ? "up" : "down"},
          {"on_leave", is_on_leave(entry)},
          {"mode", entry.mode() == pb::ServerEntry::ACTIVE ? "active" : drain_mode},
          {"can_stop", can_stop(map, server, room) && can_stop(observed_map, server, room)},
          {"problem", make_nullable(find_server_problem(state, server))},
          {"group_count", group_count},
          {"capacity_device_iops", round_rate(capacity.current)},
          {"planned_device_iops", round_rate(capacity.planned)},
          {"bottleneck", get_resource_name(capacity.bottleneck)},
          {"device_iops", get_rate(activity.client_rate)},
          {"background_device_iops", get_rate(activity.background_rate)},
          {"latency", summarize_latency(state.latencies.get_server_latency(server))},
          {"used_bytes", report.used_bytes()},
          {"reserved_bytes", report.reserved_bytes()},
          {"capacity_bytes", report.capacity_bytes()},
          {"corrupt_extents", report.corrupt_extent_count()},
          {"repaired_extents", report.repaired_extent_count()},
          {"rebuild", describe_rebuild(state.pool.get_rebuild(server))}};
}

Result<> validate_address(const pb::ClusterMap& map, const std::string& server_name,
                          const std::string& address) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  constexpr size_t kMaxAddressBytes = 260;
  if (address.size() > kMaxAddressBytes || colon == 0 || colon == std::string::npos ||
      !absl::SimpleAtoi(address.substr(colon + 1), &port) || port == 0 || port > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "addresses must be \"host:port\", got {}",
                      quote_text(address));
  }
  // Addresses are compared as text, so a port has one spelling.
  if (address.substr(colon + 1) != std::to_string(port)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "addresses must have a port without a leading zero, sign or space, got {}",
                      quote_text(address));
  }
  const auto is_same = [&](const std::string& other) {
    return absl::EqualsIgnoreCase(other, address);
  };
  for (const pb::ServerEntry& entry : map.servers()) {
    if (entry.mode() != pb::ServerEntry::REMOVED && entry.name() != server_name &&
        std::ranges::any_of(entry.addresses(), is_same)) {
      return make_error(ErrorCode::kConflict, "address {} belongs to server {}",
                        quote_text(address), quote_text(entry.name()));
    }
  }
  return {};
}

ServerDescription read_server(FieldReader& fields, std::string name, const pb::ClusterMap& map) {
  fields.require_fields({"addresses"});
  ServerDescription server{.name = std::move(name),
                           .failure_domain = fields.read_text("failure_domain")};
  for (const Json& address : fields.read_array("addresses", kMaxPathCount)) {
    server.addresses.push_back(address.is_string() ? address.get<std::string>() : address.dump());
    fields.add_result(validate_address(map, server.name, server.addresses.back()));
  }
  return server;
}

/// Returns the bytes of both copies that the active servers of `map` accept.
double compute_open_bytes(const LeaderState& state, const pb::ClusterMap& map,
                          std::vector<double> capacity_bytes) {
  capacity_bytes.resize(map.servers_size());
  return state.config.has_rebuild_reserve && map.pool_version() >= kSecondPoolVersion
             ? compute_rebuild_space(map, capacity_bytes).data_limit_bytes
             : compute_mirrored_capacity(map, list_machines(map), capacity_bytes);
}

/// Fails if the pool's data would make the active servers of `next` nearly full.
Result<> check_space(const LeaderState& state, const pb::ClusterMap& next,
                     std::string_view action = "drain this one") {
  const std::optional<PoolSize> size = estimate_pool_size(state.pool);
  if (!size) {
    return make_error(ErrorCode::kConflict,
                      "no server has reported its used space; retry, or drain the server with "
                      "allow_overcommit (--allow-overcommit)");
  }
  const double open_bytes = compute_open_bytes(state, next, size->capacity_bytes);
  if (size->data_bytes > kNearlyFullFraction * open_bytes) {
    return make_error(ErrorCode::kConflict,
                      "the pool stores {:.0f} bytes, but the remaining servers hold only {:.0f} "
                      "before they are nearly full and deleted disks are purged; add a server, or "
                      "{} with allow_overcommit (--allow-overcommit)",
                      size->data_bytes, kNearlyFullFraction * open_bytes, action);
  }
  return {};
}

/// Returns `next`, unless it lowers the data limit of `map` and fails `check_space`. Without any
/// report it passes, because the change may be what lets the servers start.
Result<pb::ClusterMap> check_lowered_limit(const LeaderState& state, const pb::ClusterMap& map,
                                           Result<pb::ClusterMap> next, bool allows_overcommit) {
  constexpr double kRoundingBytes = kMiB;
  const std::optional<PoolSize> size = estimate_pool_size(state.pool);
  if (next && size && !allows_overcommit &&
      compute_open_bytes(state, *next, size->capacity_bytes) + kRoundingBytes <
          compute_open_bytes(state, map, size->capacity_bytes)) {
    FLOWDISK_RETURN_IF_ERROR(check_space(state, *next, "repeat this change"));
  }
  return next;
}

Result<pb::ClusterMap> plan_addition(const ApiCall& call, const pb::ClusterMap& map) {
  FieldReader fields(call.input);
  fields.require_fields({"name"});
  const ServerDescription server = read_server(fields, fields.read_name("name"), map);
  const bool allows_overcommit = fields.read_flag("allow_overcommit");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  return check_lowered_limit(call.state, map, add_server(map, server), allows_overcommit);
}

Result<pb::ClusterMap> plan_update(const ApiCall& call, const pb::ClusterMap& map) {
  FieldReader fields(call.input);
  const ServerDescription server = read_server(fields, call.name, map);
  const bool allows_overcommit = fields.read_flag("allow_overcommit");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  if (server.addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "addresses must have 1 or 2 elements, got 0");
  }
  return check_lowered_limit(call.state, map, update_server(map, server), allows_overcommit);
}

Result<pb::ClusterMap> plan_undrain(const ApiCall& call, const pb::ClusterMap& map) {
  FieldReader fields(call.input);
  const bool allows_overcommit = fields.read_flag("allow_overcommit");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  return check_lowered_limit(call.state, map, undrain_server(map, call.name), allows_overcommit);
}

bool is_active(const pb::ClusterMap& map, std::string_view name) {
  return map.servers(*find_server(map, name)).mode() == pb::ServerEntry::ACTIVE;
}

/// The servers that have failed take none of the groups of a server that is drained while it is up.
Result<> check_live_space(const LeaderState& state, pb::ClusterMap next, std::string_view name) {
  std::vector<std::string> failed_names;
  for (pb::ServerEntry& entry : *next.mutable_servers()) {
    if (entry.mode() == pb::ServerEntry::ACTIVE && !entry.is_up() && !is_on_leave(entry)) {
      entry.set_mode(pb::ServerEntry::DRAINING);
      failed_names.push_back(entry.name());
    }
  }
  if (std::ranges::count(next.servers(), pb::ServerEntry::ACTIVE, &pb::ServerEntry::mode) < 2) {
    return make_error(ErrorCode::kConflict,
                      "draining server '{}' would leave fewer than 2 active servers, because "
                      "these are down: {}",
                      name, fmt::join(failed_names, ", "));
  }
  return check_space(state, next);
}

Result<pb::ClusterMap> plan_drain(const ApiCall& call, const pb::ClusterMap& map) {
  FieldReader fields(call.input);
  const bool allows_overcommit = fields.read_flag("allow_overcommit");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  Result<pb::ClusterMap> next = drain_server(map, call.name);
  FLOWDISK_RETURN_IF_ERROR(next);
  const ServerId server = *find_server(map, call.name);
  if (is_active(map, call.name) && !allows_overcommit) {
    FLOWDISK_RETURN_IF_ERROR(map.servers(server).is_up()
                                 ? check_live_space(call.state, *next, call.name)
                                 : check_space(call.state, *next));
    FLOWDISK_RETURN_IF_ERROR(check_reservations_fit(call.state.catalog.get_total_reservation(),
                                                    compute_capacity_iops(call.state, server)));
  }
  return next;
}

Result<pb::ClusterMap> plan_removal(const ApiCall& call, const pb::ClusterMap& map) {
  FLOWDISK_RETURN_IF_ERROR(call.state.damage.check_not_awaited(call.name));
  FLOWDISK_RETURN_IF_ERROR(call.state.released_writes.check_server_unneeded(map, call.name));
  Result<pb::ClusterMap> next = remove_server(map, call.name);
  // A failed server holds no group after the rebuild, and needs no drain.
  if (next && is_active(map, call.name)) {
    FLOWDISK_RETURN_IF_ERROR(check_space(call.state, *next));
  }
  return next;
}

/// Returns false if no server is left to evict the others. One that is down does not rejoin then.
bool has_running_server(const LeaderState& state, const pb::ClusterMap& map) {
  constexpr Duration kConnectTimeout = 10s;
  return state.loop.now() - state.start_time < kConnectTimeout ||
         std::ranges::any_of(
             index_servers(map),
             [&](const auto& entry) {
               const auto& [name, server] = entry;
               const auto& report = state.pool.get_server(server).report;
               return map.servers(server).is_up() &&
                      state.peers.is_connected(Role::kServer, name) &&
                      !(report && report->is_starting());
             });
}

Result<pb::ClusterMap> plan_abandonment(const ApiCall& call, const pb::ClusterMap& map) {
  FieldReader fields(call.input);
  const bool accepts_data_loss = fields.read_flag("accept_data_loss");
  const bool allows_overcommit = fields.read_flag("allow_overcommit");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  if (!accepts_data_loss) {
    FLOWDISK_RETURN_IF_ERROR(call.state.damage.check_not_awaited(call.name));
    FLOWDISK_RETURN_IF_ERROR(call.state.released_writes.check_server_unneeded(map, call.name));
  }
  const std::optional<ServerId> server = find_server(map, call.name);
  if (!server || !map.servers(*server).is_up() || has_running_server(call.state, map)) {
    if (!accepts_data_loss) {
      // The other copy's server may have failed without an eviction.
      FLOWDISK_RETURN_IF_ERROR(
          abandon_server(compute_observed_map(call.state), call.name, accepts_data_loss));
    }
    return check_lowered_limit(call.state, map, abandon_server(map, call.name, accepts_data_loss),
                               allows_overcommit || accepts_data_loss);
  }
  if (!accepts_data_loss) {
    return make_error(ErrorCode::kConflict,
                      "no running server can confirm that server '{}' is down; abandoning it "
                      "requires accept_data_loss",
                      call.name);
  }
  return abandon_server(evict_servers(map, std::array{Eviction{*server, "abandoned"}}), call.name,
                        accepts_data_loss);
}

void change_map_and_reply(const ApiCall& call,
                          Result<pb::ClusterMap> (*plan)(const ApiCall&, const pb::ClusterMap&),
                          Result<Json> (*describe)(const ApiCall&), ReplyCallback reply) {
  call.state.pool.change_map([&call, plan](const pb::ClusterMap& map) { return plan(call, map); },
                             describe_after_success(call, describe, std::move(reply)));
}

}  // namespace

Json describe_rebuild(const std::optional<RebuildProgress>& rebuild) {
  if (!rebuild) {
    return nullptr;
  }
  const std::optional<double> seconds_left = rebuild->seconds_left;
  return {{"remaining_groups", rebuild->remaining_group_count},
          {"remaining_bytes", rebuild->remaining_bytes},
          {"bytes_per_second", round_rate(rebuild->bytes_per_second)},
          {"progress", rebuild->fraction},
          {"seconds_left", seconds_left ? Json(round_rate(*seconds_left)) : Json()}};
}

Result<Json> list_servers(const ApiCall& call) {
  const std::vector<ServerCapacity> capacities = call.state.capacity.list_capacities();
  const RoomCheck room(call.state.pool);
  const pb::ClusterMap observed_map = compute_observed_map(call.state);
  return list_by_name(
      call, index_servers(call.state.pool.get_map()), [&](const auto&, ServerId server) {
        return describe_server(call.state, observed_map, server, capacities[server], room);
      });
}

Result<Json> show_server(const ApiCall& call) {
  if (const std::optional<ServerId> server = find_server(call.state.pool.get_map(), call.name)) {
    return describe_server(call.state, compute_observed_map(call.state), *server,
                           call.state.capacity.list_capacities()[*server],
                           RoomCheck(call.state.pool));
  }
  return make_error(ErrorCode::kNotFound, "server {} does not exist", quote_text(call.name));
}

void create_server(const ApiCall& call, ReplyCallback reply) {
  change_map_and_reply(call, plan_addition, show_created<show_server>, std::move(reply));
}

void start_server_drain(const ApiCall& call, ReplyCallback reply) {
  change_map_and_reply(call, plan_drain, show_server, std::move(reply));
}

void cancel_server_drain(const ApiCall& call, ReplyCallback reply) {
  change_map_and_reply(call, plan_undrain, show_server, std::move(reply));
}

void change_server(const ApiCall& call, ReplyCallback reply) {
  change_map_and_reply(call, plan_update, show_server, std::move(reply));
}

void declare_server_lost(const ApiCall& call, ReplyCallback reply) {
  change_map_and_reply(call, plan_abandonment, describe_nothing, std::move(reply));
}

void reset_capacity(const ApiCall& call, ReplyCallback reply) {
  call.state.capacity.reset_estimates(
      describe_after_success(call, describe_nothing, std::move(reply)));
}

void delete_server(const ApiCall& call, ReplyCallback reply) {
  change_map_and_reply(call, plan_removal, describe_nothing, std::move(reply));
}

}  // namespace flowdisk
