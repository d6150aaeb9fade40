// The listing of all nodes, and the end of an upgrade.
#include "base/version.h"
#include "manager/api/api_handlers.h"
#include "manager/status/node_status.h"
#include "manager/status/space_status.h"

namespace flowdisk {
namespace {

/// Covers the nodes' search for a new leader, and the next probe of the other managers.
constexpr Duration kVersionTimeout = 5s;

Result<> check_versions(const LeaderState& state, bool is_forced) {
  std::vector<std::string> other_names;
  std::vector<std::string> unknown_names;
  for (const NodeStatus& node : collect_nodes(state)) {
    if (node.role != "etcd" && node.version != get_version()) {
      (node.version.empty() ? unknown_names : other_names).push_back(node.name);
    }
  }
  if (!other_names.empty()) {
    return make_error(ErrorCode::kConflict, "these nodes do not run version {}: {}", get_version(),
                      abbreviate_names(other_names));
  }
  if (!unknown_names.empty() && !is_forced) {
    return make_error(ErrorCode::kConflict,
                      "these nodes have not reported their version: {}; start them, or use force "
                      "(--force) and upgrade them before their next start",
                      abbreviate_names(unknown_names));
  }
  return {};
}

/// From the second pool version on, the servers refuse the data for which a rebuild has no room.
Result<> check_rebuild_reserve(const LeaderState& state) {
  std::vector<std::string> problems;
  if (state.upgrade.get_pool_version() < kSecondPoolVersion && state.config.has_rebuild_reserve &&
      collect_space_status(state, problems).is_above_data_limit) {
    return make_error(
        ErrorCode::kConflict,
        "the pool is too full to keep room for a rebuild, and would refuse new data; "
        "add servers, or set rebuild_reserve = false and restart the managers and servers");
  }
  return {};
}

}  // namespace

Result<Json> list_nodes(const ApiCall& call) {
  NameMap<NodeStatus> nodes;
  for (const NodeStatus& node : collect_nodes(call.state)) {
    nodes[node.name] = node;
  }
  return list_by_name(call, nodes, [](const std::string& name, const NodeStatus& node) {
    return Json{{"name", name},
                {"role", node.role},
                {"connected", node.is_connected},
                {"version", make_nullable(node.version)},
                {"certificate_expiry", make_nullable(node.certificate_expiry != 0
                                                         ? format_unix_time(node.certificate_expiry)
                                                         : "")}};
  });
}

void finalize_upgrade(const ApiCall& call, ReplyCallback reply) {
  FieldReader fields(call.input);
  const bool is_forced = fields.read_flag("force");
  if (const Result<> valid = fields.finish(); !valid) {
    return reply(std::unexpected(valid.error()));
  }
  LeaderState& state = call.state;
  if (state.upgrade.is_finalized()) {
    return reply(describe_nothing(call));
  }
  // With force too, a node that is only about to connect gets the time to report an old version.
  state.feed.wait_until(
      [&state] { return check_versions(state, /*is_forced=*/false).has_value(); }, kVersionTimeout,
      [&call, &state, is_forced, reply = std::move(reply)](bool) mutable {
        for (const Result<>& check :
             {check_versions(state, is_forced), check_rebuild_reserve(state)}) {
          if (!check) {
            return reply(std::unexpected(check.error()));
          }
        }
        state.upgrade.raise_pool_version(
            kCurrentPoolVersion,
            [&call, &state, reply = std::move(reply)](const Result<>& result) mutable {
              if (!result) {
                return reply(std::unexpected(result.error()));
              }
              state.events.add_event(pb::EventRecord::UPGRADE_FINALIZED, state.config.name,
                                     fmt::format("{} finalized the upgrade to version {}",
                                                 call.client.name, get_version()));
              reply(describe_nothing(call));
            });
      });
}

}  // namespace flowdisk
