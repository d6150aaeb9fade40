// The policy manager role.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "manager/api/api_message.h"
#include "placement/cluster_map.h"
#include "runtime/event_loop.h"
#include "runtime/metadata_store.h"
#include "runtime/network.h"
#include "runtime/revocation_list.h"

namespace flowdisk {

struct NodeStatus {
  /// As in the cluster file: "etcd", "manager", "server", "coordinator" or "host".
  std::string_view role;
  std::string name;
  bool is_connected = false;
  /// Empty while unknown, and for an etcd member.
  std::string version;
  /// Unix time in seconds at which the first of its certificates expires; 0 while unknown.
  int64_t certificate_expiry = 0;
  /// False for a probed node until its first answer, and from its first failed probe.
  bool is_confirmed = true;
  /// Why a probed node that answers does not count as connected.
  std::string problem;
};

struct ManagerConfig {
  std::string name;
  /// Where hosts, servers and coordinators connect.
  std::string listen_address;
  /// "https://host:port" of this manager's REST API. Followers pass the leader's to clients.
  std::string api_url;
  /// A pool is created from these three if the metadata store and these servers' stores are empty.
  std::vector<ServerDescription> servers;
  PoolLayout layout;
  /// At least 32 bytes from a cryptographic generator. Becomes the key of attachment tokens.
  std::string initial_secret;
  /// Listed as disconnected until they connect. Other nodes with valid credentials may join too.
  std::vector<std::string> host_names;
  std::vector<std::string> coordinator_names;
  /// The process's list, which its network enforces.
  std::shared_ptr<RevocationList> revocations = std::make_shared<RevocationList>();
  /// A test cluster runs on one machine, so copies that share it are no problem of its health.
  bool is_test_cluster = false;
  /// See `ServerConfig`.
  bool has_rebuild_reserve = true;
  /// How long a deleted disk can be recovered.
  Duration deletion_retention = 24h;
  /// Returns the etcd members and the other managers.
  std::function<std::vector<NodeStatus>()> list_probed_nodes = [] {
    return std::vector<NodeStatus>();
  };
  /// See `Network::get_certificate_expiry`.
  std::function<int64_t()> get_certificate_expiry = [] { return 0; };
  /// The name and the `api_url` of every manager, this one included.
  std::vector<NodeAddress> managers;
  /// For experiments: demand reports reach the allocator this much later. Gains nothing in
  /// production; it shows that no guarantee waits for the manager
  /// (journal/manager-control-loop.md).
  Duration report_delay{};
  /// For experiments: false sends no grants, which leaves the surplus to the servers' credits.
  bool is_granting = true;
};

class Manager {
 public:
  virtual ~Manager() = default;

  /// Returns true while this process leads and has loaded the catalog.
  virtual bool is_leader() const = 0;
  /// Calls `on_done` once, possibly inside this call, unless the manager is destroyed first.
  virtual void handle_request(ApiRequest request, ApiCallback on_done) = 0;
};

/// The references outlive the manager.
Result<std::unique_ptr<Manager>> start_manager(EventLoop& loop, Network& network,
                                               MetadataStore& metadata, ManagerConfig config);

}  // namespace flowdisk
