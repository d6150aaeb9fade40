#include "launcher/local_cluster.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>
#include <random>

#include "config/cluster_edits.h"
#include "config/failure.h"
#include "node/etcd_member.h"
#include "node/token_ballot.h"

namespace flowdisk {
namespace {

constexpr Duration kStopGracePeriod = 5s;
constexpr Duration kSignalTimeout = 60s;
constexpr const char* kOwnedEntries[] = {".generated.toml", "authority", "client.toml", "clients",
                                         "cluster.toml",    "nodes",     "state"};

Path get_description_path(const Path& root) { return root / "local.json"; }

/// A socket's path has at most 107 bytes, which is too few for a deep cluster directory.
Path generate_socket_root() { return fmt::format("/tmp/flowdisk-{:08x}", std::random_device()()); }

/// Creates `path` if it is missing. Refuses one that another user has put into the shared parent.
void claim_directory(const Path& path) {
  struct stat status;
  if ((mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) || lstat(path.c_str(), &status) != 0) {
    throw Failure("cannot create directory '{}': {}", path.string(), describe_errno());
  }
  if (!S_ISDIR(status.st_mode) || status.st_uid != geteuid()) {
    throw Failure("'{}': expected a directory of user {}", path.string(), geteuid());
  }
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterShape, server_count, host_count, coordinator_count,
                                   manager_count, etcd_count, server_iops, server_bytes,
                                   read_latency_us, write_latency_us, failure_domain_count,
                                   settings)

bool LocalCluster::exists(const Path& root) {
  return std::filesystem::exists(get_description_path(root));
}

void LocalCluster::create(const Path& root, const ClusterShape& shape) {
  for (const char* name : kOwnedEntries) {
    if (std::filesystem::exists(root / name)) {
      throw Failure("--dir '{}': holds '{}', which 'cluster up' did not create", root.string(),
                    name);
    }
  }
  const ClusterDirectory directory{root};
  const Path socket_root = generate_socket_root();
  const ClusterConfig config = generate_cluster(format_local_cluster_file(shape, socket_root),
                                                directory.get_cluster_file(), directory);
  const std::string token = generate_cluster_token();
  for (const NodeEntry* member : config.list_nodes(NodeRole::kEtcd)) {
    allow_etcd_bootstrap(load_node_config(directory.get_node_file(member->name)), token);
  }
  const nlohmann::json description{{"shape", shape}, {"socket_root", socket_root.string()}};
  write_private_file(get_description_path(root), description.dump(2));
}

LocalCluster::LocalCluster(const Path& root) : directory_{root} {
  if (!exists(root)) {
    throw Failure("--dir '{}': expected a directory that 'cluster up' created", root.string());
  }
  const auto description = nlohmann::json::parse(read_file(get_description_path(root)));
  description.at("shape").get_to(shape_);
  socket_root_ = description.at("socket_root").get<std::string>();
}

std::vector<LocalNode> LocalCluster::list_nodes() const {
  // The directories include a node that has been deleted from the cluster file but still runs.
  std::vector<LocalNode> nodes;
  for (const auto& entry : std::filesystem::directory_iterator(directory_.root / "nodes")) {
    nodes.emplace_back(directory_, entry.path().filename());
  }
  std::ranges::sort(nodes, {}, [](const LocalNode& node) {
    return std::tuple(node.get_role(), node.get_name().size(), node.get_name());
  });
  return nodes;
}

std::vector<LocalNode> LocalCluster::select_nodes(const std::vector<std::string>& names,
                                                  std::optional<NodeRole> role) const {
  std::vector<LocalNode> nodes;
  for (const std::string& name : names) {
    if (!validate_name(name) || !std::filesystem::exists(directory_.get_node_file(name))) {
      throw Failure("node '{}': the cluster in '{}' has no such node", name,
                    directory_.root.string());
    }
    const LocalNode& node = nodes.emplace_back(directory_, name);
    if (role && node.get_role() != *role) {
      throw Failure("node '{}': expected a {}", name, get_role_name(*role));
    }
  }
  return nodes;
}

void LocalCluster::regenerate() const {
  const Path cluster_file = directory_.get_cluster_file();
  const std::string text = read_file(cluster_file);
  if (const std::optional<ClusterConfig> previous = load_generated_cluster(directory_)) {
    get_or_throw(check_edits(*previous, parse_cluster_config(text, cluster_file)));
  }
  generate_cluster(text, cluster_file, directory_);
}

void LocalCluster::start_nodes(std::span<const LocalNode> nodes) const {
  claim_directory(socket_root_);
  signal_nodes(nodes, SIGCONT, ProcessState::kRunning);
  // A host that started before the servers listen would begin with redirected paths.
  std::vector<LocalNode> hosts;
  std::vector<LocalNode> others;
  for (const LocalNode& node : nodes) {
    (node.get_role() == NodeRole::kHost ? hosts : others).push_back(node);
  }
  for (const auto* stage : {&others, &hosts}) {
    LocalNode::spawn_nodes(*stage);
    std::ranges::for_each(*stage, &LocalNode::wait_until_started);
  }
}

void LocalCluster::shut_down() const {
  const std::vector<LocalNode> nodes = list_nodes();
  // A server that stops records its position in etcd. None may evict those that stop before it.
  std::vector<LocalNode> servers = nodes;
  std::erase_if(servers,
                [](const LocalNode& node) { return node.get_role() != NodeRole::kServer; });
  for (const int signal_number : {SIGSTOP, SIGTERM}) {
    for (const LocalNode& server : servers) {
      server.send_signal(signal_number);
    }
  }
  stop_nodes(servers);
  const auto others = std::ranges::upper_bound(nodes, NodeRole::kEtcd, {}, &LocalNode::get_role);
  signal_nodes({nodes.begin(), others}, SIGKILL, ProcessState::kStopped);
  stop_nodes(nodes);
  for (const LocalNode& node : nodes) {
    node.set_faults({});
  }
  std::filesystem::remove_all(socket_root_);
}

void LocalCluster::erase() const {
  std::filesystem::remove(get_description_path(directory_.root));
  for (const char* name : kOwnedEntries) {
    std::filesystem::remove_all(directory_.root / name);
  }
}

void signal_nodes(std::span<const LocalNode> nodes, int signal_number, ProcessState state) {
  for (const LocalNode& node : nodes) {
    node.send_signal(signal_number);
  }
  for (const LocalNode& node : nodes) {
    if (!node.wait_for_state(state, kSignalTimeout)) {
      throw Failure("node '{}' did not react to signal {} within {} s", node.get_name(),
                    signal_number, kSignalTimeout / 1s);
    }
  }
}

void stop_nodes(std::span<const LocalNode> nodes) {
  for (const LocalNode& node : nodes) {
    node.send_signal(SIGTERM);
    node.send_signal(SIGCONT);
  }
  const Time deadline = std::chrono::steady_clock::now() + kStopGracePeriod;
  for (const LocalNode& node : nodes) {
    node.wait_for_state(ProcessState::kStopped, deadline - std::chrono::steady_clock::now());
  }
  signal_nodes(nodes, SIGKILL, ProcessState::kStopped);
}

}  // namespace flowdisk
