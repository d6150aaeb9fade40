// The clients of a disk that an earlier agent process had, and that may still reconnect.
#pragma once

#include <set>
#include <string>

#include "host/host_context.h"

namespace flowdisk::host {

/// Shorter than a detachment's wait for a client that has just exited.
inline constexpr Duration kProcessCheckInterval = 500ms;

class ExpectedClients {
 public:
  /// `on_expired` runs when the last client is no longer expected.
  ExpectedClients(HostContext& context, const pb::StoredDisk& stored, Task on_expired);

  /// Starts the timeout. Call it once the export listens.
  void start();
  /// `processes` have NBD connections. `has_guest` says that a VM has connected.
  void record_connections(const std::set<std::string>& processes, bool has_guest);
  bool has_clients() const { return has_clients_; }
  const std::set<std::string>& get_processes() const { return processes_; }

 private:
  void check_processes();

  HostContext& context_;
  Task on_expired_;
  bool has_clients_;
  /// An idle QEMU reconnects over NBD only for its next request, so these have no timeout.
  std::set<std::string> processes_;
  Timer check_timer_{context_.loop, [this] { check_processes(); }};
};

}  // namespace flowdisk::host
