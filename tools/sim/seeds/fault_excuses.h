// What the fault model (docs/protocol.md) allows after the injected faults, by disk, sector and
// time.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/cluster/snapshot_model.h"

namespace flowdisk::sim {

class FaultExcuses {
 public:
  explicit FaultExcuses(SimCluster& cluster) : cluster_(cluster) {}

  /// A store that lacks what it received up to `restore_time` has become the only full copy of
  /// `group`. No position of it is known to have been recorded after `start_time`.
  void add_rollback(GroupId group, Duration start_time, Duration restore_time);
  /// The partners of the latest rollback are back. Only a new session of `disk` could have kept
  /// them from restoring its writes, and it had none.
  void end_rollback(const SimDisk& disk, Duration restore_time);
  /// Records that `machine` is down, paused or cut off. Returns a task that ends that period.
  Task start_silence(const std::string& machine);
  bool has_rollback() const { return !rollbacks_.empty(); }
  /// Removes from the history the sectors that reads returned while a rollback left them stale,
  /// and no host could replay their writes.
  void remove_rolled_back_observations(SimDisk& disk) const;
  /// Returns true if that would remove a read of the disk during the creation of `snapshot`.
  bool is_snapshot_rolled_back(const SimSnapshot& snapshot, uint64_t offset) const;

  /// Allows `node` to end up to `max_count` processes with an error that contains one of `texts`.
  /// Returns a task that ends the allowance.
  Task allow_exits(const Node& node, std::vector<std::string> texts, size_t max_count = SIZE_MAX);
  /// Returns the errors of `node` that no fault allows.
  std::vector<Error> list_unexpected_exits(const Node& node) const;

 private:
  struct Rollback {
    GroupId group;
    Duration start_time;
    Duration restore_time;
    /// By disk.
    std::map<DiskId, Duration> end_times;
  };
  struct Silence {
    std::string machine;
    Duration start_time;
    Duration end_time = Duration::max();
  };
  struct ExitAllowance {
    const Node* node;
    std::vector<std::string> texts;
    size_t max_count;
    /// The allowed part of the node's list of errors.
    size_t first_index;
    size_t end_index = SIZE_MAX;
  };

  const HostNode& find_host(SimDisk& disk, const check::Request& request) const;
  bool was_silent(const HostNode& host, Duration start_time, Duration end_time) const;
  /// Returns true if, before `read` completed, the host that served `write` has lost its power
  /// without having run for a second after `crash_time`, or was silent when it lost the disk.
  bool is_replay_log_lost(SimDisk& disk, const check::Request& write, const check::Request& read,
                          Duration crash_time) const;
  bool is_rolled_back(SimDisk& disk, const check::Request& read, uint64_t offset) const;

  SimCluster& cluster_;
  std::vector<Rollback> rollbacks_;
  std::vector<Silence> silences_;
  std::vector<ExitAllowance> exit_allowances_;
};

}  // namespace flowdisk::sim
