#pragma once

#include <sys/types.h>

#include <optional>
#include <span>

#include "config/generator.h"
#include "node/injected_faults.h"

namespace flowdisk {

enum class ProcessState : uint8_t { kStopped, kRunning, kPaused };

/// One process of a local cluster. The process holds a record lock for its lifetime, and the kernel
/// reports the lock's owner, so a stale process id is never signalled. Methods throw `Failure`.
class LocalNode {
 public:
  LocalNode(const ClusterDirectory& directory, const std::string& name);

  const NodeConfig& get_config() const { return config_; }
  const std::string& get_name() const { return config_.self.name; }
  NodeRole get_role() const { return config_.self.role; }
  std::optional<pid_t> find_pid() const;
  ProcessState get_state() const;

  /// Starts a detached process for each of `nodes` that has none. They share one new session.
  static void spawn_nodes(std::span<const LocalNode> nodes);
  void wait_until_started() const;
  /// Throws, with the last line of the log, if there is no process.
  void check_alive() const;
  /// Does nothing if there is no process.
  void send_signal(int signal_number) const;
  /// Returns false after `timeout`. A process that has ended satisfies every `state`.
  bool wait_for_state(ProcessState state, Duration timeout) const;
  void erase_state() const;
  /// Returns once the process has applied `faults`. A paused or stopped one applies them later.
  void set_faults(const InjectedFaults& faults) const;

 private:
  void wait_until_ports_are_free() const;
  bool call_control_socket() const;

  NodeConfig config_;
  Path log_path_;
  Path lock_path_;
};

}  // namespace flowdisk
