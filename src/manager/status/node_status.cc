#include "manager/status/node_status.h"

#include <fmt/format.h>

#include <cstring>

#include "base/version.h"
#include "manager/status/pool_status.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxListedNameCount = 10;

NodeStatus describe_peer(const LeaderState& state, Role role, std::string_view role_name,
                         const std::string& name) {
  NodeStatus node{role_name, name, state.peers.is_connected(role, name)};
  if (const pb::NodeReport* report = state.peers.find_node_report(role, name)) {
    // A host is not trusted, and the version becomes a label of a metric.
    node.version = sanitize_node_name(report->version());
    node.certificate_expiry = report->certificate_expiry();
  }
  return node;
}

/// Returns the remedy for a node of `version`, or an empty string if it can run in this pool.
std::string advise_upgrade(const std::string& version, bool is_finalized) {
  const auto precedes = [&](std::string_view other) {
    return strverscmp(version.c_str(), std::string(other).c_str()) < 0;
  };
  if (is_finalized && precedes(get_version())) {
    return "; the pool is finalized, so upgrade at once";
  }
  // The pool version does not tell 0.2.0 from 0.2.1.
  return precedes(kPreviousVersion)
             ? fmt::format("; only {} runs beside it, so upgrade at once", kPreviousVersion)
             : "";
}

}  // namespace

std::vector<NodeStatus> collect_nodes(const LeaderState& state) {
  std::vector<NodeStatus> nodes = state.config.list_probed_nodes();
  std::erase_if(nodes, [&](const NodeStatus& node) {
    return state.config.revocations->is_removed({std::string(node.role), node.name});
  });
  nodes.push_back({"manager", state.config.name, true, std::string(get_version()),
                   state.config.get_certificate_expiry()});
  for (const auto& [name, server] : index_servers(state.pool.get_map())) {
    nodes.push_back(describe_peer(state, Role::kServer, "server", name));
  }
  for (const auto& [name, coordinator] : collect_coordinators(state)) {
    nodes.push_back(describe_peer(state, Role::kCoordinator, "coordinator", name));
  }
  for (const auto& [name, host] : collect_hosts(state)) {
    nodes.push_back(describe_peer(state, Role::kHost, "host", name));
  }
  return nodes;
}

NameMap<std::vector<std::string>> group_by_version(const std::vector<NodeStatus>& nodes) {
  NameMap<std::vector<std::string>> names;
  for (const NodeStatus& node : nodes) {
    if (!node.version.empty()) {
      names[node.version].push_back(node.name);
    }
  }
  return names;
}

std::string abbreviate_names(std::span<const std::string> names) {
  const size_t listed_count = std::min(names.size(), kMaxListedNameCount);
  return fmt::format(
      "{}{}", fmt::join(names.first(listed_count), ", "),
      listed_count < names.size() ? fmt::format(" and {} more", names.size() - listed_count) : "");
}

void add_node_problems(const LeaderState& state, const std::vector<NodeStatus>& nodes,
                       std::vector<std::string>& problems) {
  for (const NodeStatus& node : nodes) {
    if (!node.problem.empty()) {
      problems.push_back(fmt::format("{}: {}", node.name, node.problem));
    } else if (!node.is_connected && node.role == "etcd") {
      problems.push_back(fmt::format("{}: is down or outside the etcd quorum", node.name));
    } else if (!node.is_connected && node.role == "manager") {
      problems.push_back(fmt::format("{}: is down", node.name));
    }
  }
  for (const auto& [version, names] : group_by_version(nodes)) {
    if (version != get_version()) {
      problems.push_back(fmt::format("{}: version {}, but the leader has {}{}",
                                     abbreviate_names(names), version, get_version(),
                                     advise_upgrade(version, state.upgrade.is_finalized())));
    }
  }
}

}  // namespace flowdisk
