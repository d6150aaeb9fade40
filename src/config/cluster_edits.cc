#include "config/cluster_edits.h"

#include <absl/strings/match.h>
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

std::string format_api_urls(const ClusterConfig& cluster) {
  std::string text;
  for (const NodeEntry* manager : cluster.list_nodes(NodeRole::kManager)) {
    text += manager->get_api_endpoint().to_url() + ";";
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
    // A member bootstraps with the members of its file, and rejoins through them.
    std::string text = format_addresses(cluster, role);
    for (const NodeEntry* member : cluster.list_nodes(role)) {
      text += member->get_peer_endpoint().to_string() + ";";
    }
    return text;
  }
  std::string text =
      fmt::format("{};{};{};{};{}", cluster.is_test_cluster, cluster.is_data_plaintext,
                  cluster.priority_dscp, format_addresses(cluster, NodeRole::kManager),
                  format_addresses(
                      cluster, role == NodeRole::kHost ? NodeRole::kCoordinator : NodeRole::kEtcd));
  if (role == NodeRole::kServer) {
    text += fmt::format("{};{};{};{}", cluster.read_lease / 1ms, cluster.scrub_period / 1ms,
                        cluster.has_rebuild_reserve, cluster.leave_timeout / 1ms);
  } else if (role == NodeRole::kManager) {
    text += fmt::format("{};{};{};{}", cluster.deletion_retention / 1ms, cluster.report_delay / 1ms,
                        cluster.is_granting, cluster.has_rebuild_reserve);
    text += format_api_urls(cluster);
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

bool has_new_device(const ClusterConfig& previous, const NodeEntry& server) {
  const NodeEntry* before = find_counterpart(previous, server);
  return before != nullptr &&
         (before->device != server.device || before->device_size != server.device_size);
}

/// The pool refuses every reissued server at once, so two of them may hold a group's only copies.
Result<> check_reissued_devices(const ClusterConfig& previous, const ClusterConfig& current,
                                const std::vector<std::string>& reissued_names) {
  std::vector<std::string> names;
  for (const NodeEntry* server : current.list_nodes(NodeRole::kServer)) {
    if (has_new_device(previous, *server) && std::ranges::count(reissued_names, server->name) > 0) {
      names.push_back(server->name);
    }
  }
  if (names.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--reissue would disconnect {} together, so their new devices could not be "
                      "rebuilt; make these edits one at a time",
                      format_names(names));
  }
  return {};
}

bool has_moved(const NodeEntry& before, const NodeEntry& after) {
  if (after.role == NodeRole::kManager || after.role == NodeRole::kCoordinator) {
    return before.endpoints.front().to_string() != after.endpoints.front().to_string();
  }
  return after.role == NodeRole::kServer &&
         before.describe_server().addresses != after.describe_server().addresses;
}

/// The running nodes reach only the nodes of their own files.
Result<> check_kept_addresses(const ClusterConfig& previous, const ClusterConfig& current) {
  for (const NodeRole role : {NodeRole::kEtcd, NodeRole::kManager}) {
    const std::vector<const NodeEntry*> nodes = previous.list_nodes(role);
    const size_t kept_count = std::ranges::count_if(nodes, [&](const NodeEntry* node) {
      const NodeEntry* after = find_counterpart(current, *node);
      return after != nullptr &&
             after->endpoints.front().to_string() == node->endpoints.front().to_string();
    });
    const size_t required_count = role == NodeRole::kEtcd ? nodes.size() / 2 + 1 : 1;
    if (kept_count < required_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}: {} of {} nodes keep their name and address, but the running nodes "
                        "need {}; change fewer at a time, or first add more",
                        get_role_name(role), kept_count, nodes.size(), required_count);
    }
  }
  return {};
}

/// The nodes of one role, by what the edits mean for them.
struct RoleEdits {
  std::vector<std::string> new_names;
  /// These need more than a restart.
  std::vector<std::string> moved_names;
  std::vector<std::string> restarted_names;
};

RoleEdits classify_nodes(const ClusterConfig& previous, const ClusterConfig& current, NodeRole role,
                         const std::set<std::string>& reissued_names = {}) {
  const bool is_role_affected =
      format_shared_settings(previous, role) != format_shared_settings(current, role);
  RoleEdits edits;
  for (const NodeEntry* node : current.list_nodes(role)) {
    const NodeEntry* before = find_counterpart(previous, *node);
    if (before == nullptr) {
      edits.new_names.push_back(node->name);
    } else if (role == NodeRole::kEtcd ? needs_new_identity(*before, *node)
                                       : has_moved(*before, *node)) {
      edits.moved_names.push_back(node->name);
    } else if (is_role_affected || reissued_names.contains(node->name) ||
               format_own_settings(*before) != format_own_settings(*node) ||
               (role == NodeRole::kServer && has_new_device(previous, *node))) {
      edits.restarted_names.push_back(node->name);
    }
  }
  return edits;
}

/// Removes the names that satisfy `predicate` from `names`, and returns them.
std::vector<std::string> extract_names(std::vector<std::string>& names, const auto& predicate) {
  std::vector<std::string> extracted;
  std::ranges::copy_if(names, std::back_inserter(extracted), predicate);
  std::erase_if(names, predicate);
  return extracted;
}

/// Removes the nodes that are down from `edits`, and returns them.
RoleEdits extract_down_nodes(RoleEdits& edits, const NodeStates& states) {
  const auto is_down = [&](const std::string& name) { return states.is_down(name); };
  return {extract_names(edits.new_names, is_down), extract_names(edits.moved_names, is_down),
          extract_names(edits.restarted_names, is_down)};
}

constexpr std::string_view kStartStep = "Install and start, one at a time";
constexpr std::string_view kRestartStep = "Install the new files and restart, one at a time";
constexpr std::string_view kRestartWithoutWaitStep =
    "Install the new files and restart, one at a time and without 'flowdisk wait'";

void add_step(std::vector<std::string>& steps, std::string_view action,
              const std::vector<std::string>& names) {
  if (!names.empty()) {
    steps.push_back(fmt::format("{}: {}", action, format_names(names)));
  }
}

void add_command(std::vector<std::string>& steps, std::string_view arguments) {
  steps.push_back(fmt::format("An existing pool also needs: flowdisk {}", arguments));
}

void add_etcd_and_manager_steps(const ClusterConfig& previous, const ClusterConfig& current,
                                const std::set<std::string>& removed_etcd_names,
                                const NodeStates& states, std::vector<std::string>& steps) {
  // The revocation of such a member's key removes it from etcd.
  for (const NodeEntry* member : previous.list_nodes(NodeRole::kEtcd)) {
    if (find_counterpart(current, *member) == nullptr) {
      steps.push_back("Stop " + member->name);
    }
  }
  RoleEdits members = classify_nodes(previous, current, NodeRole::kEtcd);
  for (const std::string& name : removed_etcd_names) {
    if (std::erase(members.new_names, name) > 0) {
      members.moved_names.push_back(name);
    }
  }
  std::ranges::transform(members.moved_names, std::back_inserter(steps), format_etcd_rejoin_step);
  add_step(steps, kStartStep, members.new_names);
  RoleEdits managers = classify_nodes(previous, current, NodeRole::kManager, states.reissued_names);
  const auto is_down = [&](const std::string& name) { return states.is_down(name); };
  add_step(steps, kRestartWithoutWaitStep, extract_names(managers.restarted_names, is_down));
  // A manager at a new address must not lead before the other nodes know it. The command waits for
  // another leader.
  for (const std::string& name : managers.moved_names) {
    steps.push_back(fmt::format("Stop {}, and run: flowdisk status", name));
  }
  add_step(steps, kRestartWithoutWaitStep, managers.restarted_names);
  add_step(steps, kStartStep, managers.moved_names);
  // 'flowdisk wait' awaits the nodes of the leader's file, except servers that are not in the pool.
  for (const NodeRole role : {NodeRole::kManager, NodeRole::kCoordinator, NodeRole::kHost}) {
    add_step(steps, kStartStep, classify_nodes(previous, current, role).new_names);
  }
  // A coordinator may get its new address because its machine has failed.
  add_step(steps, kRestartWithoutWaitStep,
           classify_nodes(previous, current, NodeRole::kCoordinator).moved_names);
}

void add_address_step(std::vector<std::string>& steps, const std::string& server) {
  steps.push_back(fmt::format("Stop {0}, and run: flowdisk server update {0}", server));
}

constexpr std::string_view kBlankDeviceClause =
    "with its new files and a blank device or without its file";

/// Starts the servers of `edits`, which are in the pool but down, without 'flowdisk wait'.
void add_down_server_steps(const ClusterConfig& previous, const ClusterConfig& current,
                           RoleEdits edits, std::vector<std::string>& steps) {
  // --force has deleted such a server from the cluster file, and its address may differ now.
  std::ranges::copy(edits.new_names, std::back_inserter(edits.moved_names));
  const auto is_replaced = [&](const std::string& name) {
    return has_new_device(previous, *current.find_node(name));
  };
  std::vector<std::string> replaced_names = extract_names(edits.restarted_names, is_replaced);
  add_step(steps, kRestartWithoutWaitStep, edits.restarted_names);
  for (const std::string& name : edits.moved_names) {
    add_address_step(steps, name);
    if (is_replaced(name)) {
      replaced_names.push_back(name);
    } else {
      add_step(steps, kStartStep, {name});
    }
  }
  // These come last, because the rebuild may need the servers that keep their data.
  for (const std::string& name : replaced_names) {
    steps.push_back(fmt::format(
        "Replace the device of {}: stop it, wait until 'flowdisk status' shows no unavailable "
        "group and, if the other servers can rebuild, no degraded one, and start it {}",
        name, kBlankDeviceClause));
  }
}

/// `edits` has the servers that run or are not in the pool.
void add_server_steps(const ClusterConfig& previous, const ClusterConfig& current, RoleEdits edits,
                      bool can_wait, std::vector<std::string>& steps) {
  const auto is_replaced = [&](const std::string& name) {
    return has_new_device(previous, *current.find_node(name));
  };
  for (const std::string& name : extract_names(edits.restarted_names, is_replaced)) {
    steps.push_back(fmt::format(
        "Replace the device of {0}: after 'flowdisk wait', stop it, and start it {1}. To keep two "
        "copies meanwhile, run 'flowdisk server drain {0} --wait' before the stop, and "
        "'flowdisk server undrain {0}' after the start",
        name, kBlankDeviceClause));
  }
  add_step(steps, kStartStep, edits.new_names);
  // A server is unreachable while its address differs from the cluster map's.
  for (const std::string& name : edits.moved_names) {
    if (can_wait || is_replaced(name)) {
      add_command(steps, "wait");
    }
    add_address_step(steps, name);
    if (is_replaced(name)) {
      steps.push_back(fmt::format("Start {} {}", name, kBlankDeviceClause));
    } else {
      add_step(steps, kStartStep, {name});
    }
  }
  add_step(steps, can_wait ? kRestartStep : kRestartWithoutWaitStep, edits.restarted_names);
  for (const NodeEntry* node : current.list_nodes(NodeRole::kServer)) {
    const NodeEntry* before = find_counterpart(previous, *node);
    if (std::ranges::count(edits.new_names, node->name) > 0) {
      add_command(steps, "server add " + node->name);
    } else if (before != nullptr && before->failure_domain != node->failure_domain &&
               !has_moved(*before, *node)) {
      add_command(steps, "server update " + node->name);
    }
  }
}

/// Restarts the coordinators or hosts in `names`.
void add_restart_steps(const ClusterConfig& previous, const ClusterConfig& current,
                       const std::vector<std::string>& names, bool can_wait,
                       std::vector<std::string>& steps) {
  for (const std::string& name : names) {
    const NodeEntry& node = *current.find_node(name);
    if (node.role == NodeRole::kHost &&
        previous.find_node(name)->socket_directory != node.socket_directory) {
      steps.push_back(fmt::format(
          "Stop or migrate the VMs of {} before its restart, which moves its sockets", name));
    }
  }
  add_step(steps, can_wait ? kRestartStep : kRestartWithoutWaitStep, names);
}

/// Starts the nodes that are down, which 'flowdisk wait' awaits, and then restarts the others.
void add_rolling_steps(const ClusterConfig& previous, const ClusterConfig& current,
                       const NodeStates& states, std::vector<std::string>& steps) {
  RoleEdits servers = classify_nodes(previous, current, NodeRole::kServer, states.reissued_names);
  const size_t previous_step_count = steps.size();
  add_down_server_steps(previous, current, extract_down_nodes(servers, states), steps);
  const bool has_started_server = steps.size() > previous_step_count;
  std::vector<RoleEdits> other_roles;
  for (const NodeRole role : {NodeRole::kCoordinator, NodeRole::kHost}) {
    other_roles.push_back(classify_nodes(previous, current, role, states.reissued_names));
    add_restart_steps(previous, current,
                      extract_down_nodes(other_roles.back(), states).restarted_names,
                      /*can_wait=*/false, steps);
  }
  // Servers with different values cannot replicate, so 'flowdisk wait' blocks from the first
  // server's start with its new files until the last one's.
  const bool can_wait = previous.is_data_plaintext == current.is_data_plaintext;
  const bool is_wait_blocked = !can_wait && has_started_server;
  const RoleEdits members = classify_nodes(previous, current, NodeRole::kEtcd);
  if (!is_wait_blocked) {
    add_step(steps, kRestartStep, members.restarted_names);
    if (!can_wait) {
      add_command(steps, "wait");
    }
  }
  for (const std::string& name : servers.new_names) {
    if (states.removed_server_names.contains(name)) {
      steps.push_back(fmt::format(
          "Stop {}, and erase its device or delete its file: the pool has removed that store",
          name));
    }
  }
  add_server_steps(previous, current, servers, can_wait, steps);
  for (const RoleEdits& edits : other_roles) {
    add_restart_steps(previous, current, edits.restarted_names, can_wait, steps);
  }
  if (is_wait_blocked) {
    add_step(steps, kRestartStep, members.restarted_names);
  }
}

/// Each client.toml lists the managers. An admin's also lists etcd, and a hook's its sockets.
void add_client_steps(const ClusterConfig& previous, const ClusterConfig& current,
                      const std::set<std::string>& reissued_names,
                      std::vector<std::string>& steps) {
  const bool has_new_managers = format_api_urls(previous) != format_api_urls(current);
  const bool has_new_admin_settings = previous.list_etcd_urls() != current.list_etcd_urls() ||
                                      previous.is_data_plaintext != current.is_data_plaintext;
  std::vector<std::string> directories;
  for (const NodeEntry* host : current.list_nodes(NodeRole::kHost)) {
    const NodeEntry* before = find_counterpart(previous, *host);
    if (host->has_libvirt_hook &&
        (has_new_managers || reissued_names.contains(host->name) || before == nullptr ||
         !before->has_libvirt_hook || before->socket_directory != host->socket_directory)) {
      directories.push_back("hooks/" + host->name);
    }
  }
  for (const ClientEntry& client : current.clients) {
    if (has_new_managers || reissued_names.contains(client.name) ||
        (client.is_admin() && has_new_admin_settings)) {
      directories.push_back("clients/" + client.name);
    }
  }
  add_step(steps, "Replace every copy of these directories", directories);
}

}  // namespace

Result<> check_device_locations(const ClusterConfig& cluster) {
  for (const NodeEntry* member : cluster.list_nodes(NodeRole::kEtcd)) {
    const Path directory = (member->state_directory / "").lexically_normal();
    const auto is_member_host = [&](const Endpoint& endpoint) {
      return std::ranges::any_of(member->endpoints, [&](const Endpoint& other) {
        return absl::EqualsIgnoreCase(endpoint.host, other.host);
      });
    };
    for (const NodeEntry* server : cluster.list_nodes(NodeRole::kServer)) {
      if (directory.is_absolute() &&
          server->device.lexically_normal().native().starts_with(directory.native()) &&
          std::ranges::any_of(server->endpoints, is_member_host)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the device '{}' of '{}' is in the state_directory of '{}', whose data a "
                          "metadata restore erases; move the device out of '{}'",
                          server->device.string(), server->name, member->name,
                          directory.parent_path().string());
      }
    }
  }
  return {};
}

Result<> check_edits(const ClusterConfig& previous, const ClusterConfig& current,
                     const std::vector<std::string>& reissued_names) {
  // Without the key, the count follows the servers that the file had at the pool's creation.
  const auto get_group_count = [](const ClusterConfig& config) {
    return config.has_group_count ? config.layout.group_count : PoolLayout().group_count;
  };
  if (!previous.has_group_count && get_group_count(current) != get_group_count(previous)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "group_count = {}: a pool keeps the value that it was created with; omit the key",
        current.layout.group_count);
  }
  for (const auto& [key, before, after] :
       {std::tuple<std::string_view, uint64_t, uint64_t>{"group_count", get_group_count(previous),
                                                         get_group_count(current)},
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
        "which is no quorum; change fewer at a time, or use --force and restore the metadata into "
        "the new ones",
        kept_count, members.size());
  }
  for (const NodeEntry* server : current.list_nodes(NodeRole::kServer)) {
    if (previous.is_data_plaintext != current.is_data_plaintext &&
        has_new_device(previous, *server)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "server '{}' cannot rebuild a new device while the servers differ in "
                        "plaintext_data; make these edits one at a time",
                        server->name);
    }
  }
  FLOWDISK_RETURN_IF_ERROR(check_reissued_devices(previous, current, reissued_names));
  FLOWDISK_RETURN_IF_ERROR(check_kept_addresses(previous, current));
  return check_server_addresses(previous, current);
}

std::string format_etcd_rejoin_step(const std::string& name) {
  return fmt::format(
      "Stop {}, install its files, and start it with an empty directory 'etcd' in its "
      "state_directory",
      name);
}

std::vector<std::string> list_edit_steps(const ClusterConfig& previous,
                                         const ClusterConfig& current,
                                         const std::set<std::string>& removed_etcd_names,
                                         const NodeStates& states) {
  std::vector<std::string> steps;
  add_etcd_and_manager_steps(previous, current, removed_etcd_names, states, steps);
  add_rolling_steps(previous, current, states, steps);
  // A restarted agent finds the cluster map only at the servers of its file.
  if (!std::ranges::equal(previous.list_servers(), current.list_servers(),
                          [](const auto& before, const auto& after) {
                            return before.name == after.name && before.addresses == after.addresses;
                          })) {
    std::vector<std::string> names;
    for (const NodeRole role : {NodeRole::kCoordinator, NodeRole::kHost}) {
      std::ranges::transform(current.list_nodes(role), std::back_inserter(names), &NodeEntry::name);
    }
    add_step(steps, "Install the new files, which apply at the next start", names);
  }
  // A manager misses a host that is down and has no disk unless its own file lists it.
  if (!classify_nodes(previous, current, NodeRole::kHost).new_names.empty()) {
    std::vector<std::string> names;
    std::ranges::transform(current.list_nodes(NodeRole::kManager), std::back_inserter(names),
                           &NodeEntry::name);
    add_step(steps, "Install the new files, which apply at the next start", names);
  }
  add_client_steps(previous, current, states.reissued_names, steps);
  if (previous.is_data_plaintext != current.is_data_plaintext) {
    steps.emplace_back(
        "Nodes with different plaintext_data cannot connect, so I/O waits until all have "
        "restarted");
  }
  return steps;
}

}  // namespace flowdisk
