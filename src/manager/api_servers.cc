// Listing, adding, draining and removing storage servers.
#include <absl/strings/numbers.h>

#include "manager/admission.h"
#include "manager/api_handlers.h"
#include "manager/pool_status.h"
#include "placement/map_transitions.h"

namespace flowdisk {
namespace {

bool can_stop(const pb::ClusterMap& map, ServerId server) {
  if (!map.servers(server).is_up()) {
    return true;
  }
  // The others must be able to take both copies of each write.
  const auto target_count = std::ranges::count_if(map.servers(), [&](const pb::ServerEntry& entry) {
    return entry.is_up() && entry.mode() == pb::ServerEntry::ACTIVE &&
           &entry != &map.servers(server);
  });
  return std::ranges::all_of(map.groups(), [&](const pb::Group& group) {
    const pb::Member* member = find_member(group, server);
    return member == nullptr ||
           (target_count >= 2 &&
            count_live_copies(map, group) > (member->state() == pb::Member::COMPLETE ? 1 : 0));
  });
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

Json describe_server(const LeaderState& state, ServerId server, const ServerCapacity& capacity) {
  const pb::ClusterMap& map = state.pool.get_map();
  const pb::ServerEntry& entry = map.servers(server);
  const ServerActivity& activity = state.pool.get_server(server);
  const pb::ServerReport report = activity.report.value_or(pb::ServerReport());
  const uint32_t group_count = count_memberships(map, server);
  const char* drain_mode = group_count > 0 ? "draining" : "drained";
  const auto get_rate = [&](const RateMeter& meter) {
    return entry.is_up() ? round_rate(meter.get_rate()) : 0;
  };
  return {{"name", entry.name()},
          {"addresses", Json::array_t(entry.addresses().begin(), entry.addresses().end())},
          {"failure_domain", entry.failure_domain()},
          {"state", entry.is_up() ? "up" : "down"},
          {"mode", entry.mode() == pb::ServerEntry::ACTIVE ? "active" : drain_mode},
          {"can_stop", can_stop(map, server)},
          {"problem", make_nullable(find_server_problem(state, server))},
          {"group_count", group_count},
          {"capacity_device_iops", round_rate(capacity.current)},
          {"planned_device_iops", round_rate(capacity.planned)},
          {"bottleneck", get_resource_name(capacity.bottleneck)},
          {"device_iops", get_rate(activity.client_rate)},
          {"background_device_iops", get_rate(activity.background_rate)},
          {"latency", summarize_latency(state.latencies.get_server_latency(server))},
          {"used_bytes", report.used_bytes()},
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
  for (const pb::ServerEntry& entry : map.servers()) {
    if (entry.mode() != pb::ServerEntry::REMOVED && entry.name() != server_name &&
        std::ranges::count(entry.addresses(), address) > 0) {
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

Result<pb::ClusterMap> plan_addition(const ApiCall& call, const pb::ClusterMap& map) {
  FieldReader fields(call.input);
  fields.require_fields({"name"});
  const ServerDescription server = read_server(fields, fields.read_name("name"), map);
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  return add_server(map, server);
}

Result<pb::ClusterMap> plan_update(const ApiCall& call, const pb::ClusterMap& map) {
  FieldReader fields(call.input);
  const ServerDescription server = read_server(fields, call.name, map);
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  if (server.addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "addresses must have 1 or 2 elements, got 0");
  }
  return update_server(map, server);
}

Result<pb::ClusterMap> plan_undrain(const ApiCall& call, const pb::ClusterMap& map) {
  return undrain_server(map, call.name);
}

/// Fails if the active servers of `map` lack the space for all stored data.
Result<> check_space(const PoolMonitor& pool, const pb::ClusterMap& map) {
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  for (int server = 0; server < map.servers_size(); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    if (const auto& report = pool.get_server(server).report; report && entry.is_up()) {
      used_bytes += report->used_bytes();
      capacity_bytes += entry.mode() == pb::ServerEntry::ACTIVE ? report->capacity_bytes() : 0;
    }
  }
  if (used_bytes > capacity_bytes) {
    return make_error(ErrorCode::kConflict,
                      "the pool stores {} bytes, but the remaining servers hold only {}",
                      used_bytes, capacity_bytes);
  }
  return {};
}

Result<pb::ClusterMap> plan_drain(const ApiCall& call, const pb::ClusterMap& map) {
  FieldReader fields(call.input);
  const bool allows_overcommit = fields.read_flag("allow_overcommit");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  Result<pb::ClusterMap> next = drain_server(map, call.name);
  FLOWDISK_RETURN_IF_ERROR(next);
  const PoolMonitor& pool = call.state.pool;
  const ServerId server = *find_server(map, call.name);
  const pb::ServerEntry& entry = map.servers(server);
  if (entry.is_up() && entry.mode() == pb::ServerEntry::ACTIVE && !allows_overcommit) {
    FLOWDISK_RETURN_IF_ERROR(check_space(pool, *next));
    FLOWDISK_RETURN_IF_ERROR(check_reservations_fit(call.state.catalog.get_total_reservation(),
                                                    compute_capacity_iops(call.state, server)));
  }
  return next;
}

Result<pb::ClusterMap> plan_removal(const ApiCall& call, const pb::ClusterMap& map) {
  return remove_server(map, call.name);
}

Result<pb::ClusterMap> plan_abandonment(const ApiCall& call, const pb::ClusterMap& map) {
  FieldReader fields(call.input);
  const bool accepts_data_loss = fields.read_flag("accept_data_loss");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  return abandon_server(map, call.name, accepts_data_loss);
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
  return list_by_name(call, index_servers(call.state.pool.get_map()),
                      [&](const auto&, ServerId server) {
                        return describe_server(call.state, server, capacities[server]);
                      });
}

Result<Json> show_server(const ApiCall& call) {
  if (const std::optional<ServerId> server = find_server(call.state.pool.get_map(), call.name)) {
    return describe_server(call.state, *server, call.state.capacity.list_capacities()[*server]);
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
