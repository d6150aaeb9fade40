// One simulated machine for each role. A node outlives its processes.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/coordinator.h"
#include "host/host_agent.h"
#include "manager/manager.h"
#include "server/storage_server.h"
#include "sim/cluster/frame_filter.h"
#include "sim/runtime/device.h"
#include "sim/runtime/file.h"
#include "sim/runtime/metadata.h"
#include "sim/runtime/network.h"

namespace flowdisk::sim {

struct Environment {
  Simulation& simulation;
  SimNetwork& network;
  SimMetadata& metadata;
};

class Node {
 public:
  Node(Environment environment, Identity identity)
      : environment_(environment), identity_(std::move(identity)) {}
  virtual ~Node() = default;

  /// Does nothing while the process runs.
  void start();
  /// Without a process, a power loss still affects the machine.
  virtual void crash(CrashKind kind = CrashKind::kProcessExit);
  void restart(CrashKind kind = CrashKind::kProcessExit);
  /// Does nothing without a process.
  void set_paused(bool is_paused);

  /// Also the machine name in a `LinkFilter`.
  const std::string& get_name() const { return identity_.name; }
  bool is_running() const { return process_ != nullptr; }
  bool is_paused() const { return is_running() && process_->is_paused(); }
  /// Returns the errors with which the role ended its processes. Nothing restarts such a process.
  const std::vector<Error>& get_fatal_errors() const { return fatal_errors_; }
  /// Returns the `Simulation::get_elapsed()` of each power loss.
  const std::vector<Duration>& get_power_loss_times() const { return power_loss_times_; }

  /// Applies from the next `start`.
  ClockOptions clock;
  /// Optional. Decides on each frame that this node receives over TCP. Applies at once.
  FrameFilter frame_filter;

 protected:
  virtual void start_role(SimProcess& process, Network& network, MetadataStore& metadata) = 0;
  virtual void destroy_role() = 0;
  Callback<void(const Error&)> make_fatal_error_handler();

 private:
  Environment environment_;
  Identity identity_;
  std::unique_ptr<SimProcess> process_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<MetadataStore> metadata_;
  std::vector<Error> fatal_errors_;
  std::vector<Duration> power_loss_times_;
};

/// A node whose process runs one `Service`.
template <typename Service, typename Config>
class RoleNode : public Node {
 public:
  RoleNode(Environment environment, Identity identity, Config initial_config)
      : Node(environment, std::move(identity)), config(std::move(initial_config)) {}

  /// Requires `is_running()`.
  Service& get_role() const {
    FLOWDISK_CHECK(service != nullptr);
    return *service;
  }

  /// Applies from the next `start`.
  Config config;

 protected:
  void destroy_role() override { service.reset(); }

  std::unique_ptr<Service> service;
};

class ServerNode final : public RoleNode<StorageServer, ServerConfig> {
 public:
  ServerNode(Environment environment, const ServerConfig& initial_config, uint64_t device_bytes,
             DeviceOptions device_options)
      : RoleNode(environment, {Role::kServer, initial_config.name}, initial_config),
        device(environment.simulation, device_bytes, device_options) {}

  void crash(CrashKind kind = CrashKind::kProcessExit) override;
  /// Ends the process as SIGTERM does, within 3 s. Does nothing without a process.
  void terminate();
  /// Returns true from `terminate` until that process has ended.
  bool is_terminating() const { return is_terminating_; }
  bool is_serving() const { return is_running() && service->is_serving(); }
  /// Pins all of `range` in the open store at once, for a check that bypasses the server.
  RangePin inspect_range(const KeyRange& range) const;

  SimDevice device;
  /// Optional. The next process opens this device instead, as if the device names had changed.
  SimDevice* foreign_device = nullptr;

 private:
  void start_role(SimProcess& process, Network& network, MetadataStore& metadata) override;
  void destroy_role() override;

  SimProcess* role_process_ = nullptr;
  bool is_terminating_ = false;
  std::unique_ptr<Storage> storage_;
};

class HostNode final : public RoleNode<HostAgent, HostConfig> {
 public:
  using RoleNode::RoleNode;

  void crash(CrashKind kind = CrashKind::kProcessExit) override;

  /// Unlinks the file of the replay log. A running agent keeps its mapping.
  void delete_replay_file() { replay_file_ = std::make_shared<std::vector<std::byte>>(); }

  /// Like SIGTERM. The agent's whole replay log then outlives a power loss.
  void terminate();

  SimFile state_file;
  /// The agent keeps a second copy of its replay log, which only a power loss ends.
  bool has_shared_memory = true;
  /// The file of the replay log cannot grow.
  bool is_socket_directory_full = false;

 private:
  void start_role(SimProcess& process, Network& network, MetadataStore& metadata) override;
  void destroy_role() override;

  std::unique_ptr<StateFile> open_state_file_;
  std::shared_ptr<std::vector<std::byte>> replay_file_ = std::make_shared<std::vector<std::byte>>();
  std::vector<std::byte> shared_memory_;
  std::string final_records_;
  /// By socket path. See `GuestLinks`.
  std::map<std::string, std::string> writer_files_;
};

class CoordinatorNode final : public RoleNode<Coordinator, CoordinatorConfig> {
 public:
  using RoleNode::RoleNode;

 private:
  void start_role(SimProcess& process, Network& network, MetadataStore& metadata) override;
};

class ManagerNode final : public RoleNode<Manager, ManagerConfig> {
 public:
  using RoleNode::RoleNode;

 private:
  void start_role(SimProcess& process, Network& network, MetadataStore& metadata) override;
};

}  // namespace flowdisk::sim
