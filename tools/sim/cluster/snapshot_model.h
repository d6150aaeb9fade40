// Takes, reads and clones snapshots through the API, and checks what they hold. A snapshot counts
// as one read of its whole disk, which lasts as long as the API call. Its result is what the first
// read of each sector returns, and every later read of any copy must return the same.
#pragma once

#include <list>
#include <map>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

struct SimSnapshot {
  /// "DISK@NAME".
  std::string name;
  SimDisk* disk = nullptr;
  DiskLayer id;
  Duration issue_time{};
  Duration completion_time = check::kNever;
  /// Valid in the sectors that are set in `known_sectors`.
  Buffer contents;
  std::vector<bool> known_sectors;

  bool is_created() const { return completion_time != check::kNever; }
  bool is_fully_read() const {
    return !contents.empty() && std::ranges::count(known_sectors, false) == 0;
  }
};

/// `text` is an `id` of the API.
DiskLayer parse_snapshot_id(const std::string& text);

class SnapshotModel {
 public:
  /// Returns true if faults outside the fault model excuse wrong contents at that offset.
  using Excuse = absl::FunctionRef<bool(const SimSnapshot&, uint64_t offset)>;

  explicit SnapshotModel(SimCluster& cluster) : cluster_(cluster) {}

  /// Returns a snapshot of each disk, whether or not the call has succeeded.
  std::vector<SimSnapshot*> take_snapshots(const std::vector<SimDisk*>& disks,
                                           Duration timeout = 60s);
  SimSnapshot& take_snapshot(SimDisk& disk) { return *take_snapshots({&disk}).front(); }
  /// Finds out whether a call without a reply has created `snapshot` by now.
  bool confirm_creation(SimSnapshot& snapshot, Duration timeout = 60s);
  /// Returns the latest time at which a call that was issued by `time` may have frozen the top
  /// layer of `disk`. The manager may repeat a failed attempt at any later time.
  Duration get_freeze_time(const SimDisk& disk, Duration time) const;
  /// Returns a disk with a connected client, whose reads are checked, or null. `options` are
  /// further fields of the call.
  SimDisk* attach_snapshot(SimSnapshot& snapshot, size_t host,
                           nlohmann::json options = nlohmann::json::object(),
                           Duration timeout = 60s);
  /// These two require `snapshot.is_fully_read()`, and return null on failure. The result is
  /// detached.
  SimDisk* create_clone(const SimSnapshot& snapshot, Duration timeout = 60s);
  /// The disk that had the name must be detached, and is unusable afterwards, even on failure.
  SimDisk* roll_back_disk(const SimSnapshot& snapshot, Duration timeout = 60s);

  /// Reads `snapshot` from the store of each complete member. Returns the number of fragments that
  /// could not be read.
  uint64_t read_every_copy(SimSnapshot& snapshot);
  /// After an accepted loss: the next read of each sector of `group` defines its contents anew.
  void forget_contents(GroupId group);
  /// Describes the first sector that has changed, or that a list of changes has omitted.
  std::optional<std::string> describe_mismatch(Excuse is_excused) const;
  /// `changed_ranges` must have every sector in which the snapshots are known to differ.
  void check_changes(const SimSnapshot& snapshot, const SimSnapshot& base,
                     const std::vector<ByteRange>& changed_ranges);
  std::vector<std::string> list_violations(Excuse is_excused) const;
  std::vector<std::string> list_violations() const {
    return list_violations([](const SimSnapshot&, uint64_t) { return false; });
  }

 private:
  struct Mismatch {
    const SimSnapshot* snapshot;
    /// Null unless the mismatch is in the changes since it.
    const SimSnapshot* base;
    uint64_t offset;
    std::string description;
  };

  void record_contents(SimSnapshot& snapshot, uint64_t offset, ByteSpan data);
  SimDisk* adopt_clone(const SimSnapshot& snapshot, const ApiResult& result);

  SimCluster& cluster_;
  std::list<SimSnapshot> snapshots_;
  std::list<SimDisk> readers_;
  std::vector<Mismatch> mismatches_;
  std::map<DiskId, Duration> clone_times_;
  size_t clone_count_ = 0;
};

}  // namespace flowdisk::sim
