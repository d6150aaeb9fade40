#include "config/cluster_edits.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace flowdisk {
namespace {

constexpr size_t kMaxListedNameCount = 20;

/// Returns null unless `cluster` has a node with the name and role of `node`.
const NodeEntry* find_counterpart(const ClusterConfig& cluster, const NodeEntry& node) {
  const NodeEntry* other = cluster.find_node(node.name);
  return other != nullptr && other->role == node.role ? other : nullptr;
}

/// etcd stores a member's peer address, so a member with another one must join as a new member.
bool needs_new_identity(const NodeEntry& before, const NodeEntry& after) {
  return before.get_peer_endpoint().to_string() != after.get_peer_endpoint().to_string() ||
         before.state_directory != after.state_directory;
}

std::string format_addresses(const ClusterConfig& cluster, NodeRole role) {
  std::string text;
  for (const NodeAddress& node : cluster.list_addresses(role)) {
    text += fmt::format("{}={};", node.name, node.address);
  }
  return text;
}

std::string format_own_settings(const NodeEntry& node) {
  const DeviceModelConfig model =
      node.device_model.value_or(DeviceModelConfig{.units_per_second = 0});
  return fmt::format(
      "{};{};{};{};{};{};{};{};{};{};{}", fmt::join(node.describe_server().addresses, ","),
      node.state_directory.string(), node.device.string(),
      node.role == NodeRole::kHost ? node.socket_directory.string() : "",
      node.role == NodeRole::kHost && node.has_group_access, node.io_thread_count.value_or(-1),
      node.poll_microseconds.value_or(-1), model.units_per_second, model.read_latency / 1us,
      model.write_latency / 1us, model.write_cost_factor);
}

/// Returns a text that differs if a node of `role` must restart for the rest of the file.
std::string format_shared_settings(const ClusterConfig& cluster, NodeRole role) {
  if (role == NodeRole::kEtcd) {
    return "";
  }
  std::string text =
      fmt::format("{};{};{};{};{}", cluster.is_test_cluster, cluster.is_data_plaintext,
                  cluster.priority_dscp, format_addresses(cluster, NodeRole::kManager),
                  format_addresses(
                      cluster, role == NodeRole::kHost ? NodeRole::kCoordinator : NodeRole::kEtcd));
  if (role == NodeRole::kServer) {
    text += fmt::format("{};{};{}", cluster.read_lease / 1ms, cluster.scrub_period / 1ms,
                        cluster.has_rebuild_reserve);
  } else if (role == NodeRole::kManager) {
    text += fmt::format("{};{};{};{}", cluster.deletion_retention / 1ms, cluster.report_delay / 1ms,
                        cluster.is_granting, cluster.has_rebuild_reserve);
  }
  return text;
}

std::string format_names(const std::vector<std::string>& names) {
  return names.size() <= kMaxListedNameCount
             ? fmt::format("{}", fmt::join(names, ", "))
             : fmt::format("{} nodes from {} to {}", names.size(), names.front(), names.back());
}

/// The cluster map changes one server at a time, and never gives two servers one address.
Result<> check_server_addresses(const ClusterConfig& previous, const ClusterConfig& current) {
  std::map<std::string, std::string> previous_owners;
  for (const ServerDescription& server : previous.list_servers()) {
    for (const std::string& address : server.addresses) {
      previous_owners[address] = server.name;
    }
  }
  for (const ServerDescription& server : current.list_servers()) {
    for (const std::string& address : server.addresses) {
      const auto owner = previous_owners.find(address);
      if (owner != previous_owners.end() && owner->second != server.name &&
          current.find_node(owner->second) != nullptr) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "server '{}' takes the address {} of '{}'; first move that server to a free address",
            server.name, address, owner->second);
      }
    }
  }
  return {};
}

/// Returns the step that a restart of the node does not cover, or an empty string.
std::string find_special_step(const NodeEntry& before, const NodeEntry& after) {
  if (after.role == NodeRole::kEtcd && needs_new_identity(before, after)) {
    return fmt::format("Stop {}, install its files, and start it with an empty state_directory",
                       after.name);
  }
  if (after.role == NodeRole::kServer &&
      (before.device != after.device || before.device_size != after.device_size)) {
    return fmt::format(
        "Replace the device of {}: after 'flowdisk wait', stop it, and start it with its new files "
        "and a blank device or without its file",
        after.name);
  }
  if (after.role == NodeRole::kHost && before.socket_directory != after.socket_directory) {
    return fmt::format("Stop or migrate the VMs of {} before its restart, which moves its sockets",
                       after.name);
  }
  return "";
}

}  // namespace

Result<> check_edits(const ClusterConfig& previous, const ClusterConfig& current) {
  for (const auto& [key, before, after] :
       {std::tuple<std::string_view, uint64_t, uint64_t>{"group_count", previous.layout.group_count,
                                                         current.layout.group_count},
        {"stripe_size", previous.layout.stripe_bytes, current.layout.stripe_bytes}}) {
    if (before != after) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} = {}: a pool keeps the value {} that it was created with", key, after,
                        before);
    }
  }
  const std::vector<const NodeEntry*> members = previous.list_nodes(NodeRole::kEtcd);
  const size_t kept_count = std::ranges::count_if(members, [&](const NodeEntry* member) {
    const NodeEntry* after = find_counterpart(current, *member);
    return after != nullptr && !needs_new_identity(*member, *after);
  });
  if (2 * kept_count <= members.size()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "etcd: only {} of {} members keep their name, peer_address and state_directory, "
        "which is no quorum; change fewer at a time, or restore the metadata into the new ones",
        kept_count, members.size());
  }
  return check_server_addresses(previous, current);
}

std::vector<std::string> list_edit_steps(const ClusterConfig& previous,
                                         const ClusterConfig& current) {
  std::vector<std::string> steps;
  for (const NodeRole role : kNodeRoles) {
    const bool is_role_affected =
        format_shared_settings(previous, role) != format_shared_settings(current, role);
    std::vector<std::string> new_names;
    std::vector<std::string> restarted_names;
    std::vector<std::string> commands;
    for (const NodeEntry* node : current.list_nodes(role)) {
      const NodeEntry* before = find_counterpart(previous, *node);
      if (role == NodeRole::kServer &&
          (before == nullptr || before->failure_domain != node->failure_domain ||
           before->describe_server().addresses != node->describe_server().addresses)) {
        commands.push_back(fmt::format("An existing pool also needs: flowdisk server {} {}",
                                       before == nullptr ? "add" : "update", node->name));
      }
      if (before == nullptr) {
        new_names.push_back(node->name);
        continue;
      }
      if (std::string step = find_special_step(*before, *node); !step.empty()) {
        steps.push_back(std::move(step));
      }
      if (is_role_affected || format_own_settings(*before) != format_own_settings(*node)) {
        restarted_names.push_back(node->name);
      }
    }
    if (!new_names.empty()) {
      steps.push_back("Install and start, one at a time: " + format_names(new_names));
    }
    if (!restarted_names.empty()) {
      steps.push_back("Install the new files and restart, one at a time: " +
                      format_names(restarted_names));
    }
    std::ranges::move(commands, std::back_inserter(steps));
  }
  for (const NodeEntry* member : previous.list_nodes(NodeRole::kEtcd)) {
    if (find_counterpart(current, *member) == nullptr) {
      steps.push_back(
          fmt::format("Stop {}, and run: flowdisk etcd remove {}", member->name, member->name));
    }
  }
  if (previous.is_data_plaintext != current.is_data_plaintext) {
    steps.emplace_back(
        "Nodes with different plaintext_data cannot connect, so I/O waits until all have "
        "restarted");
  }
  return steps;
}

}  // namespace flowdisk
