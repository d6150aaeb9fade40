// The host agent role: serves this machine's attached disks over NBD and enforces their policies.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "host/guest_links.h"
#include "placement/cluster_map.h"
#include "protocol/host_state.pb.h"
#include "replication/pool_client.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/revocation_list.h"
#include "runtime/storage.h"

namespace flowdisk {

struct HostConfig {
  /// The name in this node's identity.
  std::string name;
  /// An existing directory, as an absolute path. Each attached disk has one Unix socket in it.
  std::string socket_directory;
  std::vector<NodeAddress> managers;
  /// Asked for the first cluster map, which then supplies all servers.
  std::vector<ServerDescription> servers;
  std::vector<NodeAddress> coordinators;
  /// The process's list, which its network enforces. The manager adds to it.
  std::shared_ptr<RevocationList> revocations = std::make_shared<RevocationList>();
  /// Takes the peer's name of a connection to a Unix socket.
  std::function<bool(const std::string&)> is_process_running = [](const auto&) { return false; };
  GuestLinks guest_links;
  ReplayLogConfig replay_log;
  /// Takes the same name as `is_process_running`, and returns a text for an operator.
  std::function<std::string(const std::string&)> describe_process = [](const auto&) {
    return std::string("a process");
  };
};

class HostAgent {
 public:
  virtual ~HostAgent() = default;

  /// Returns true while the agent listens on the socket of the disk named `disk_name`.
  virtual bool is_exporting(std::string_view disk_name) const = 0;
  /// Returns the export that has the socket `path`, or an empty entry.
  virtual pb::ExportList::Export find_export(std::string_view path) const = 0;
  virtual pb::ExportList list_exports() const = 0;
  virtual bool is_manager_connected() const = 0;
  /// See `Dispatcher::compute_delay_tolerance`.
  virtual Duration compute_delay_tolerance() const = 0;
  /// Makes the pool's status show `problem`, a `SocketHolder::get_problem`, unless it is empty.
  virtual void set_holder_problem(std::string problem) = 0;
  /// Runs `task` once the exports that the agent has restored or received so far have started.
  virtual void run_after_exports(Task task) = 0;
  /// Returns the next process's `ReplayLogConfig::final_records`, if the event loop has stopped.
  virtual std::string encode_replay_log() const = 0;
};

/// `on_fatal_error` reports a state file of another host or format version, never inside this call.
/// The caller then ends the process. The references outlive the agent.
std::unique_ptr<HostAgent> start_host_agent(EventLoop& loop, Network& network,
                                            StateFile& state_file, HostConfig config,
                                            Callback<void(const Error&)> on_fatal_error);

/// Like the above, with `pool` instead of a client for `config.servers`.
std::unique_ptr<HostAgent> start_host_agent(EventLoop& loop, Network& network,
                                            StateFile& state_file, HostConfig config,
                                            std::unique_ptr<PoolClient> pool,
                                            Callback<void(const Error&)> on_fatal_error);

}  // namespace flowdisk
