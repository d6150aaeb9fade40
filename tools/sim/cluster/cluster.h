// A whole cluster in one thread: the production roles on the simulated runtime.
//
//   SimCluster cluster({.server_count = 4});
//   SimDisk& disk = cluster.add_disk({.name = "payments", .reservation = 500});
//   disk.start_workload({.rate = 400});
//   cluster.run_for(5s);
//   cluster.get_server(0).crash();
//   cluster.record_failover("server-0 crashes");
//   cluster.run_for(15s);
//   EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "placement/pool_version.h"
#include "sim/cluster/disk.h"
#include "sim/cluster/durability_monitor.h"
#include "sim/cluster/holder_monitor.h"
#include "sim/cluster/log_capture.h"
#include "sim/cluster/node.h"

namespace flowdisk::sim {

struct ClusterOptions {
  uint64_t seed = 1;
  uint32_t server_count = 4;
  /// Consecutive servers share the host of their addresses. Faults still select each by its name.
  uint32_t servers_per_machine = 1;
  uint32_t host_count = 2;
  uint32_t coordinator_count = 2;
  uint32_t manager_count = 1;
  PoolLayout layout{.group_count = 48};
  /// Only written pages take memory.
  uint64_t device_bytes = 256 * kMiB;
  /// The cluster fills in the names and addresses of these two.
  ServerConfig server{.device_model = DeviceModelConfig{.units_per_second = 2000}};
  ManagerConfig manager;
  DeviceOptions device;
  NetworkOptions network;
  MetadataOptions metadata;
  /// Each node's clock gets a random offset, and a rate error of up to this much.
  double max_clock_drift = 0;
  /// A lower one gives a pool whose upgrade is not finalized.
  PoolVersion pool_version = kCurrentPoolVersion;
  /// Without names, an agent takes each NBD reconnection for a new client.
  bool names_client_processes = false;
};

struct DiskOptions {
  /// Empty selects "disk-N".
  std::string name;
  /// The index of the host. No value leaves the disk detached.
  std::optional<size_t> host = 0;
  uint64_t size_bytes = 16 * kMiB;
  uint64_t reservation = 0;
  uint64_t limit = 0;
  uint64_t bandwidth = 0;
  uint32_t weight = 100;
  /// A named policy. The four rates then only tell the checks what to expect.
  std::string policy;
  bool allow_overcommit = true;
  bool reserve_space = false;
};

struct ApiResult {
  /// 0 if no leader answered in time.
  int status = 0;
  /// A JSON string if the response is not JSON.
  nlohmann::json body;
};

class SimCluster {
 public:
  /// Starts every node and runs until the pool is ready. Nodes are named "server-0", "host-0",
  /// "coordinator-0" and "manager-0".
  explicit SimCluster(ClusterOptions options = {});
  ~SimCluster();

  Simulation& get_simulation() { return simulation_; }
  SimNetwork& get_network() { return network_; }
  SimMetadata& get_metadata() { return metadata_; }
  ClientEnvironment get_client_environment() {
    return {client_process_, *client_network_,
            options_.names_client_processes ? &client_processes_ : nullptr};
  }
  const ClusterOptions& get_options() const { return options_; }

  void run_for(Duration duration) { simulation_.run_for(duration); }
  /// Evaluates `predicate`, which may call the API, every 10 ms. Returns false after `timeout`.
  bool wait_until(absl::FunctionRef<bool()> predicate, Duration timeout = 60s);
  /// Returns the current time on the axis of every record and `check::Period`.
  double get_seconds() const { return to_seconds(simulation_.get_elapsed()); }
  /// Like `run_for`, and returns the period that elapsed.
  check::Period run_period(Duration duration);

  ServerNode& get_server(size_t index) { return *servers_.at(index); }
  HostNode& get_host(size_t index) { return *hosts_.at(index); }
  CoordinatorNode& get_coordinator(size_t index) { return *coordinators_.at(index); }
  ManagerNode& get_manager(size_t index) { return *managers_.at(index); }
  const std::vector<ServerNode*>& get_servers() { return servers_; }
  const std::vector<HostNode*>& get_hosts() { return hosts_; }
  const std::vector<CoordinatorNode*>& get_coordinators() { return coordinators_; }
  const std::vector<ManagerNode*>& get_managers() { return managers_; }
  const std::vector<std::unique_ptr<Node>>& get_nodes() { return nodes_; }
  /// Returns null unless a manager that is not paused leads.
  ManagerNode* find_leader();
  /// Starts a new server and adds it to the pool through the API. If that call fails, the server
  /// never serves.
  ServerNode& add_server(Duration timeout = 60s);

  /// Silently drops the direct traffic between a host and all servers, on `path` or on both.
  /// `get_network().heal_all()` restores it.
  void cut_direct_paths(size_t host, std::optional<uint32_t> path = {});
  /// Returns the links from `machines` to every other node and to etcd.
  std::vector<LinkFilter> list_outgoing_links(const std::vector<std::string>& machines) const;
  void isolate_machines(const std::vector<std::string>& machines);

  /// Returns the committed cluster map. Valid until the simulation runs.
  const pb::ClusterMap& get_map() const { return map_; }
  /// Returns true if each group has exactly two members, both complete and serving.
  bool is_fully_replicated() const;
  bool wait_until_replicated(Duration timeout = 120s) {
    return wait_until([this] { return is_fully_replicated(); }, timeout);
  }

  /// Runs the simulation until a leader has answered. `target` may have a query: "/v1/x?a=b".
  ApiResult call_api(const std::string& method, const std::string& target,
                     const nlohmann::json& body = {}, Duration timeout = 60s);

  /// Creates and attaches a disk, and connects a client. Throws if the API refuses.
  SimDisk& add_disk(DiskOptions options = {});
  /// Registers the disk that the API has described as `created`.
  SimDisk& adopt_disk(const check::DiskInfo& info, const nlohmann::json& created);
  /// Ends the clients of `disk`, and the checks of its stored copies.
  void forget_disk(SimDisk& disk);
  /// Attaches `disk` by force and connects a new client. The previous client continues as deposed.
  /// Returns false if the API does not confirm the attachment within `timeout`.
  bool attach_disk(SimDisk& disk, size_t host, Duration timeout = 60s);
  const std::vector<std::unique_ptr<SimDisk>>& get_disks() { return disks_; }

  /// Starts the 10-second exemption from P5 now. During `outage`, stalls do not count either.
  void record_failover(std::string description, Duration outage = {});
  /// Returns the input of the functions in tools/check. Its duration ends now, or at
  /// `stop_workloads`.
  check::CheckPlan& get_plan();
  /// Ends every workload. Returns false if a current owner has requests pending after `timeout`.
  bool stop_workloads(Duration timeout = 60s);
  /// Returns the longest stall of any disk, in seconds.
  double get_longest_stall();
  /// Returns the device units of completed requests over the modelled capacity of running servers.
  double measure_utilization(check::Period period);
  HolderMonitor& get_holder_monitor() { return holder_monitor_; }
  /// Describes the violations of P1 and P2 so far.
  std::vector<std::string> list_safety_violations();
  /// Calls `stop_workloads`, then describes the violations of P1 to P5.
  std::vector<std::string> finish_and_list_violations();

  /// Optional. Runs after each commit of a map.
  Callback<void(const pb::ClusterMap& previous)> on_map_change;

 private:
  void adopt_map(std::string_view serialized);
  void create_nodes();
  ServerNode& create_server(const ServerDescription& description);
  template <typename NodeType, typename... Arguments>
  NodeType& create_node(std::vector<NodeType*>& role_nodes, Arguments&&... arguments);

  ClusterOptions options_;
  Simulation simulation_;
  LogCapture log_capture_{simulation_};
  SimNetwork network_;
  SimMetadata metadata_;
  pb::ClusterMap map_;
  DurabilityMonitor durability_monitor_;
  HolderMonitor holder_monitor_{servers_};
  ClientProcesses client_processes_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<ServerNode*> servers_;
  std::vector<HostNode*> hosts_;
  std::vector<CoordinatorNode*> coordinators_;
  std::vector<ManagerNode*> managers_;
  SimProcess client_process_{simulation_, "client"};
  std::unique_ptr<SimNetworkInterface> client_network_;
  std::vector<std::unique_ptr<SimDisk>> disks_;
  check::CheckPlan plan_;
  std::optional<double> workload_end_seconds_;
};

}  // namespace flowdisk::sim
