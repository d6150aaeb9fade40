// Checks that the map can find two copies of each acknowledged write, less the devices that were
// destroyed. A write that the map has lost track of survives until one more device fails, so no
// read shows the fault.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <string>
#include <vector>

#include "placement/striping.h"
#include "protocol/cluster_map.pb.h"
#include "sim/cluster/disk.h"
#include "sim/cluster/node.h"
#include "store/format.h"

namespace flowdisk::sim {

class HolderMonitor {
 public:
  /// `servers` is indexed by `ServerId`, and may grow.
  explicit HolderMonitor(const std::vector<ServerNode*>& servers) : servers_(servers) {}

  void record_durable_page(ServerId server, ByteSpan page);
  /// Records the acknowledgement of the write `index` of `disk`.
  void record_write(SimDisk& disk, uint32_t index);
  void forget_disk(const SimDisk& disk);
  /// Checks the groups that `map` has changed.
  void check_map(const pb::ClusterMap& map);
  /// For a fault after which the map takes an old image for a complete copy of `group`.
  void excuse_group(GroupId group) { excused_groups_.insert(group); }
  /// Describes the first violation of each group.
  std::vector<std::string> list_violations() const;

 private:
  struct Copy {
    check::SectorValue value;
    ServerId server;
    /// The copy is destroyed once `count_destructions` differs.
    uint64_t destruction_count;

    bool operator==(const Copy&) const = default;
  };
  struct VersionedValue {
    Version version;
    check::SectorValue value;

    bool operator==(const VersionedValue&) const = default;
  };
  struct Sector {
    /// Null until a write is acknowledged.
    SimDisk* disk = nullptr;
    /// Of the latest acknowledged write.
    check::SectorValue value = check::kZeroValue;
    Duration issue_time{};
    absl::InlinedVector<Copy, 2> copies;
    /// The durable values other than `value`. A lost marker has only a version, and may precede the
    /// acknowledgement of a write that has several fragments.
    absl::InlinedVector<VersionedValue, 1> other_values;
  };

  uint64_t count_destructions(ServerId server) const;
  void add_copy(Sector& sector, check::SectorValue value, ServerId server) const;
  /// A lost marker has no stamp, and counts as a copy: the damage is not the map's fault.
  /// It reads the commits, because the index lacks a marker whose repair is not yet durable.
  void collect_lost_markers();
  /// Adds the stamps in `data`, which a commit stores under `version`, to `Sector::other_values`.
  void record_version(Version version, ByteSpan data);
  void add_lost_marker(ServerId server, GroupId group, DiskId disk, ByteRange range,
                       Version version);
  /// Returns the holders that store the acknowledged write of `sector` or a later one, and the
  /// servers that did and were destroyed or abandoned.
  std::vector<ServerId> list_copies(const Sector& sector, const pb::ClusterMap& map,
                                    const Striping::Location& location) const;

  const std::vector<ServerNode*>& servers_;
  /// By `StampHeader::disk_key` and `StampHeader::sector`.
  absl::btree_map<std::pair<uint64_t, uint64_t>, Sector> sectors_;
  /// Of the commits that have become durable since `collect_lost_markers`.
  std::vector<std::pair<ServerId, store::CommitHeader>> new_commits_;
  absl::btree_map<DiskId, const SimDisk*> disks_;
  GroupId group_count_ = 0;
  uint64_t stripe_bytes_ = 0;
  absl::btree_map<GroupId, std::string> violations_;
  /// A server whose log is unreadable declares its store outdated. One element per map that says
  /// so.
  std::vector<ServerId> outdated_servers_;
  absl::btree_set<GroupId> excused_groups_;
};

}  // namespace flowdisk::sim
