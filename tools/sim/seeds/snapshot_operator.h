// Takes, reads, compares, clones, deletes and rolls back snapshots at random. Its calls may time
// out under the faults.
#pragma once

#include <list>
#include <map>
#include <set>

#include "sim/cluster/snapshot_model.h"
#include "sim/seeds/fault_injector.h"

namespace flowdisk::sim {

class SnapshotOperator {
 public:
  SnapshotOperator(SimCluster& cluster, std::vector<Guest>& guests, Counters& counters,
                   uint64_t seed)
      : cluster_(cluster), guests_(guests), counters_(counters), random_(seed) {}

  /// Runs the simulation for a few operations. With `injector`, it also detaches disks by force,
  /// and crashes hosts during their snapshots.
  void run_operations(FaultInjector* injector);
  void stop_workloads();
  /// Requires a healed and replicated pool. Reads every snapshot and clone, from each copy too.
  void check_final_contents();
  /// Follows `check_final_contents`. Deletes the snapshots and clones in two steps, and expects
  /// that each frees all data that nothing else reads.
  void check_deletion();
  /// Follows `check_final_contents`. Takes a metadata backup, creates and deletes snapshots and
  /// clones, and restores that backup. The catalog must then regain every snapshot.
  void check_outdated_restore();
  /// Follows an accepted loss, after which only the snapshots can be checked. They may have changed
  /// once in `lost_groups`.
  void check_accepted_loss(const std::vector<GroupId>& lost_groups);
  std::vector<std::string> take_violations();
  void set_excuses(const FaultExcuses& excuses) { excuses_ = &excuses; }
  const SnapshotModel& get_model() const { return model_; }

 private:
  static constexpr Duration kHealedTimeout = 30s;

  struct Reader {
    SimSnapshot* snapshot;
    /// May be null.
    const SimSnapshot* base;
    size_t host;
    /// Null if the attachment's outcome is unknown, or a detachment has started.
    SimDisk* disk;
  };
  struct Clone {
    SimDisk* disk;
    /// It never changes, because a call that has timed out may still take effect.
    size_t host;
    bool is_attached = false;
  };

  /// Returns true if a snapshot may hold blocks of `disk`.
  bool has_snapshot(const SimDisk& disk) const {
    return std::ranges::count(frozen_disks_, &disk) > 0;
  }
  void take_snapshots(FaultInjector* injector);
  void take_detached_snapshot();
  void record_snapshots(const std::vector<SimDisk*>& disks);
  void attach_snapshot(SimSnapshot& snapshot, Duration timeout);
  void compare_snapshots(const Reader& reader, Duration timeout);
  bool detach_reader(std::list<Reader>::iterator reader, Duration timeout);
  void delete_snapshot();
  void create_clone();
  void roll_back_clone();
  void attach_clone(Clone& clone, Duration timeout);
  bool detach_disk(SimDisk& disk);
  bool is_excused(const SimSnapshot& snapshot, uint64_t offset) const;
  /// The history of a clone needs the final contents of its snapshot.
  bool may_change(const SimSnapshot& snapshot) const;
  void read_every_snapshot();
  nlohmann::json list_items(const std::string& collection);
  std::map<DiskLayer, std::string> list_snapshot_names();
  /// Returns the layers of each disk that the API's disks and snapshots read.
  std::map<DiskId, std::set<LayerId>> list_read_layers();
  void expect_no_garbage();
  /// Repeats the call while the pool refuses it.
  void call_until_done(const std::string& method, const std::string& target,
                       const nlohmann::json& body = {});
  /// Returns a snapshot that exists and satisfies `predicate`, or null.
  SimSnapshot* choose_snapshot(absl::FunctionRef<bool(const SimSnapshot&)> predicate);
  size_t choose_host() { return random_.generate_below(cluster_.get_hosts().size()); }
  void expect(bool condition, std::string violation);

  SimCluster& cluster_;
  std::vector<Guest>& guests_;
  Counters& counters_;
  Random random_;
  const FaultExcuses* excuses_ = nullptr;
  SnapshotModel model_{cluster_};
  /// Those whose deletion has not started. Some may not exist.
  std::vector<SimSnapshot*> snapshots_;
  std::list<Reader> readers_;
  std::vector<Clone> clones_;
  std::vector<const SimDisk*> frozen_disks_;
  bool has_accepted_loss_ = false;
  std::vector<std::string> violations_;
};

}  // namespace flowdisk::sim
