#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "sim/cluster/cluster.h"
#include "sim/cluster/stored_data.h"
#include "sim/seeds/counters.h"
#include "sim/seeds/fault_excuses.h"
#include "sim/seeds/guest.h"

namespace flowdisk::sim {

/// Injects overlapping random faults, each with its own duration, until `heal_faults`. Each run
/// uses a random subset of the kinds, so that rare combinations occur often in some runs.
class FaultInjector {
 public:
  /// With `is_single`, there is one fault that leaves a path and a replica, and it lasts.
  /// `has_leaves` adds planned stops, and enables the two final steps with a leave.
  FaultInjector(SimCluster& cluster, std::vector<Guest>& guests, Counters& counters, bool is_single,
                bool has_leaves);

  /// May bring the next fault forward, into the recovery that the map change starts.
  void handle_map_change(const pb::ClusterMap& previous);
  /// Replaces the single fault, and runs the simulation up to the last of two or three failures. No
  /// two servers are down together, but hardly a synchronization ends. The last failure lasts.
  /// Alternatively every server restarts at once.
  void fail_servers_in_turn();
  /// Ends every fault, starts every node and injects no more.
  void heal_faults();
  /// Follows `heal_faults`. The pool loses its power, one server starts from a recent image, and a
  /// partner starts once it has been evicted. Returns false if the pool cannot bear that.
  /// `run_operations` runs before the image is taken, before the power loss, and while the partner
  /// is down.
  bool roll_back_without_partner(absl::FunctionRef<void()> run_operations);
  /// Follows `heal_faults`. A server crashes, then the hosts, and then its partner before the
  /// rebuild has ended. The first server starts from a recent image. `run_operations` runs after
  /// each server's crash. Returns false if the pool cannot bear that.
  bool roll_back_former_member(absl::FunctionRef<void()> run_operations);
  /// Follows `heal_faults`. One member of a group leaves, and returns after the others have failed
  /// for good. They are abandoned, unless the manager refuses. `run_operations` runs before and
  /// during its absence. Returns false if the pool cannot bear that.
  bool accept_loss(absl::FunctionRef<void()> run_operations);
  /// Soon crashes a host whose latest writes have reached only one server.
  void interrupt_writes() {
    counters_[Counter::kPartialWrite] +=
        !is_verifying_image_ && crash_after_partial_writes() ? 1 : 0;
  }
  /// Follows `heal_faults`. A server goes on leave, and returns with an old image or an empty
  /// device while a partner is down. Returns false if it has not done so.
  bool roll_back_during_leave();
  /// Follows `heal_faults`. One or two servers become slow, and nodes crash during their leaves.
  /// Returns false if it has not done so.
  bool crash_during_slow_leaves();
  const FaultExcuses& get_excuses() const { return excuses_; }
  /// Returns what the faults' own checks have found.
  const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  static constexpr const char* kNoSuperblockMessage = "no superblock is readable";
  /// `SlowErrorCache` repeats a read error of the device with this.
  static constexpr const char* kCachedErrorMessage = "has an unreadable page";

  struct FaultKind {
    Counter counter;
    /// Returns false unless the fault has started.
    bool (FaultInjector::*inject)();
    double weight;
    /// By itself, the fault may stall a disk for as long as it lasts.
    bool is_outage = false;
  };

  struct RemovedDevice {
    ServerId server;
    /// Of the last process that used the device.
    uint64_t incarnation;
    DeviceImage image;
  };

  void start_bursts();
  void inject_fault();
  /// Logs the fault and runs `undo` after `min_duration` plus a random time.
  bool schedule_undo(const std::string& description, Task undo, Duration min_duration = {});
  void undo_faults();
  /// Returns the latest time up to which the servers must have recorded their positions in etcd.
  Duration get_recorded_time() const;
  /// Returns a duration whose logarithm is uniformly distributed.
  Duration choose_duration(Duration minimum, Duration maximum);
  CrashKind choose_crash_kind();
  ServerNode& choose_server() { return *random_.choose_element(cluster_.get_servers()); }
  Node& choose_node() { return *random_.choose_element(cluster_.get_nodes()); }
  /// Returns a server whose stored data may be destroyed, because all of it has an intact copy.
  ServerNode* choose_redundant_server();
  /// Returns false from the replacement of a device until its groups have been rebuilt.
  bool has_two_stored_copies();
  /// Returns a server whose sectors may be damaged, because another server stores them too.
  ServerNode* choose_damaged_server();
  /// Chooses among the last `candidate_count` sectors on the device of `server`, which may be null.
  std::optional<StoredSector> choose_damaged_sector(const ServerNode* server,
                                                    size_t candidate_count);
  bool flip_bit_of(ServerNode* server, size_t candidate_count);
  void damage_log_tail(ServerNode& server);
  bool crash_after_partial_writes_to(ServerNode& receiver);
  /// Runs `end_allowance` once no failed read can end the process of `server` any more.
  void end_exit_allowance(ServerNode& server, Task end_allowance);
  bool replace_device(ServerNode& server, const DeviceImage& image);
  bool crash_node(Node& node);
  bool crash_host(HostNode& host);
  bool pause_node(Node& node);
  bool isolate_machines(const std::vector<std::string>& machines, Duration min_duration = {});
  bool block_links(const std::string& description, const std::vector<LinkFilter>& links,
                   Duration min_duration = {});

  bool crash_server() { return crash_node(choose_server()); }
  bool pause_server() { return pause_node(choose_server()); }
  bool pause_any_node() { return pause_node(choose_node()); }
  bool cut_pool_power();
  bool crash_any_host() { return crash_host(*random_.choose_element(cluster_.get_hosts())); }
  bool crash_after_partial_writes() { return crash_after_partial_writes_to(choose_server()); }
  bool crash_during_large_trim();
  bool crash_coordinator_or_manager();
  bool reconnect_client();
  bool fail_state_file();

  bool reboot_servers();
  bool is_pool_balanced() const;
  void run_bursts();

  bool stall_synchronizations();
  void set_scans_dropped(bool is_dropped);
  /// Returns a server that a group with fewer than two complete members needs, or null.
  ServerNode* choose_needed_server();
  bool crash_needed_server();
  /// Crashes `servers` with requests in flight. A host that crashes with them restarts by itself.
  void crash_machines(const std::vector<ServerNode*>& servers, bool has_host);

  bool partition_link();
  bool partition_cluster();
  bool isolate_owner();
  bool delay_backfill();
  bool cut_paths();
  bool reset_connections();
  bool hang_connects();
  bool delay_and_duplicate();
  bool reorder_frames();
  bool drop_requests();
  bool stop_metadata();
  bool time_out_metadata();
  bool lose_metadata();

  bool block_device();
  bool slow_device();
  bool starve_server();
  bool slow_link();
  bool drop_large_packets();
  bool fail_machine();
  bool block_outgoing_connections();
  bool fail_network();
  bool restart_without_address();
  bool fail_sync();
  bool flip_bit();
  bool corrupt_partial_write();
  bool damage_last_commit();
  bool make_page_unreadable();
  bool make_index_unreadable(ServerNode& server);
  /// Does nothing if the parity must replace the `page_count` adjacent pages that become
  /// unreadable.
  void allow_index_exits(ServerNode& server, uint64_t page_count);
  /// Acts as the service manager, for the exits after the first `error_count`.
  void restart_after_index_exit(ServerNode& server, size_t error_count);
  bool fail_reads();
  bool swap_devices();
  bool wipe_device();
  bool restore_old_image();
  /// If a wiped server's partner was evicted first, the pool waits for the original device.
  void return_last_copies();
  /// Ends the media errors in logs and superblocks, which may keep a last copy from starting.
  void restore_last_log();
  /// Counts the run if the old image has become a complete copy for lack of a partner. Two copies
  /// cannot survive that.
  void detect_unverified_image(const pb::ClusterMap& previous);

  SimCluster& cluster_;
  std::vector<Guest>& guests_;
  Counters& counters_;
  bool is_single_;
  bool has_leaves_;
  SimProcess process_;
  Random random_;
  std::vector<FaultKind> kinds_;
  Duration max_interval_;
  Timer burst_timer_;
  Timer fault_timer_;
  absl::btree_map<uint64_t, Task> undo_tasks_;
  uint64_t next_undo_id_ = 0;
  bool is_healed_ = false;
  /// When a fault last ended.
  Duration undo_time_{};
  /// `get_recorded_time` when a fault last started.
  Duration recorded_time_{};

  FaultExcuses excuses_{cluster_};
  std::vector<std::string> violations_;
  std::vector<uint64_t> unreadable_metadata_offsets_;
  bool has_replaced_device_ = false;
  /// The only server with damaged sectors, which may be undetected until the run ends.
  ServerNode* corrupted_server_ = nullptr;
  std::vector<RemovedDevice> removed_devices_;
  ServerNode* imaged_server_ = nullptr;
  DeviceImage old_image_;
  Duration image_time_{};
  /// The writes that the image under verification may lack without being detected.
  std::pair<Duration, Duration> rollback_period_;
  /// No fault starts until the server with an old image has verified its copies.
  bool is_verifying_image_ = false;
};

}  // namespace flowdisk::sim
