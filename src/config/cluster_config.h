// The cluster file, which describes every node. A node's configuration file is the cluster file
// with one more key, `node`, that selects an entry. docs/configuration.md lists the keys.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/files.h"
#include "config/values.h"
#include "placement/cluster_map.h"
#include "protocol/lease.h"
#include "runtime/network.h"
#include "runtime/role.h"
#include "store/device_model_config.h"

namespace flowdisk {

enum class NodeRole : uint8_t { kEtcd, kManager, kServer, kCoordinator, kHost };

inline constexpr NodeRole kNodeRoles[] = {NodeRole::kEtcd, NodeRole::kManager, NodeRole::kServer,
                                          NodeRole::kCoordinator, NodeRole::kHost};
inline constexpr uint64_t kMinDeviceBytes = 16 * kMiB;
inline constexpr uint64_t kMaxDeviceBytes = 1024 * kTiB;

std::string_view get_role_name(NodeRole role);

struct NodeEntry {
  NodeRole role = NodeRole::kHost;
  std::string name;
  /// Server: one per network. Coordinator: one. Manager: control link, REST API. etcd: clients,
  /// peers. Host: none.
  std::vector<Endpoint> endpoints;
  /// Paths may be relative to the node's configuration directory.
  Path state_directory;
  Path socket_directory;
  /// Lets the process's group connect to a host's NBD sockets.
  bool has_group_access = false;
  /// The host gets a credential for its libvirt hook.
  bool has_libvirt_hook = false;
  std::optional<int64_t> io_thread_count;
  std::optional<int64_t> poll_microseconds;

  /// The remaining fields describe a server.
  std::string failure_domain;
  /// Set if the server is one of the `drives` of its section's `name`.
  std::string machine_name;
  Path device;
  /// Set if `device` is a file that the server creates.
  std::optional<uint64_t> device_size;
  std::optional<DeviceModelConfig> device_model;

  const Endpoint& get_api_endpoint() const { return endpoints.at(1); }
  const Endpoint& get_peer_endpoint() const { return endpoints.at(1); }
  ServerDescription describe_server() const;
};

struct ClientEntry {
  std::string name;
  Role role = Role::kViewer;

  bool is_admin() const { return role == Role::kAdmin; }
};

struct ClusterConfig {
  /// Enables the fault controls.
  bool is_test_cluster = false;
  bool is_data_plaintext = false;
  /// See `NetworkConfig`.
  uint8_t priority_dscp = 0;
  PoolLayout layout;
  /// False if `layout.group_count` follows the servers, so that an existing pool may have another.
  bool has_group_count = false;
  Duration read_lease = kReadLease;
  Duration scrub_period = 7 * 24h;
  /// For these two, see `ServerConfig`.
  Duration leave_timeout = 15min;
  bool has_rebuild_reserve = true;
  /// See `ManagerConfig`.
  Duration deletion_retention = 24h;
  Duration report_delay{};
  bool is_granting = true;
  /// Ordered by role, then as in the file.
  std::vector<NodeEntry> nodes;
  /// Starts with "admin" and "viewer".
  std::vector<ClientEntry> clients;

  /// Returns null if no node has that name.
  const NodeEntry* find_node(std::string_view name) const;
  std::vector<const NodeEntry*> list_nodes(NodeRole role) const;
  /// Returns the name and first endpoint of each node of `role`.
  std::vector<NodeAddress> list_addresses(NodeRole role) const;
  std::vector<ServerDescription> list_servers() const;
  std::vector<std::string> list_etcd_urls() const;
};

struct NodeConfig {
  ClusterConfig cluster;
  /// With absolute paths.
  NodeEntry self;
  /// Holds the node's configuration file and credentials.
  Path directory;
};

/// These throw `Failure`. `source_path` appears in its message.
ClusterConfig parse_cluster_config(std::string_view text, const Path& source_path);
NodeConfig load_node_config(const Path& path);

}  // namespace flowdisk
