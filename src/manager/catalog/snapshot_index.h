// The committed snapshots, and what refers to each layer. docs/protocol.md describes layers.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/layers.h"
#include "protocol/catalog.pb.h"

namespace flowdisk {

/// Returns the identifier that a disk keeps through its rollbacks.
inline DiskId get_lineage(const pb::DiskRecord& disk) {
  return disk.lineage() != 0 ? disk.lineage() : disk.id();
}

/// Returns true for the record of an attached snapshot.
inline bool is_reader(const pb::DiskRecord& disk) { return disk.view().is_read_only(); }

/// Returns the name of a disk, or DISK@NAME for a reader, whose record is named DISK@NAME@HOST.
inline std::string get_export_name(const pb::DiskRecord& disk) {
  return is_reader(disk) ? disk.name().substr(0, disk.name().rfind('@')) : disk.name();
}

/// Returns true if other records may depend on the disk's layers.
inline bool may_have_snapshots(const pb::DiskRecord& disk) {
  return disk.layers().sealed_layer() > 0 || disk.lineage() != 0 || disk.has_unknown_layers();
}

/// Returns true if a server may have a session of the detached `disk`, for a snapshot.
inline bool has_open_sealer_epoch(const pb::DiskRecord& disk) {
  return disk.sealer_attach_epoch() == disk.attach_epoch() &&
         disk.sealed_attach_epoch() != disk.attach_epoch() &&
         disk.minimum_attach_epoch() <= disk.attach_epoch();
}

inline DiskLayer decode_snapshot_id(const pb::SnapshotId& id) {
  return {id.disk(), static_cast<LayerId>(id.layer())};
}

/// Returns the record of a snapshot of `disk` at `layer`, without a name, time or sequence.
pb::SnapshotRecord make_snapshot(const pb::DiskRecord& disk, uint32_t layer);
/// The suffix of the snapshot's key, and its identifier in the API.
std::string format_snapshot_id(const pb::SnapshotId& id);

class SnapshotIndex {
 public:
  Result<> apply_snapshot(std::string_view id, const std::optional<std::string>& value);
  /// Counts or discounts a record under any prefix.
  void update_record(const pb::DiskRecord& disk, bool is_added);

  size_t get_snapshot_count() const { return snapshots_.size(); }
  /// These return null if there is no such snapshot.
  const pb::SnapshotRecord* find_snapshot(const pb::SnapshotId& id) const;
  const pb::SnapshotRecord* find_snapshot(DiskId lineage, const std::string& name) const;
  size_t count_snapshots(DiskId lineage) const;
  /// The oldest first.
  std::vector<const pb::SnapshotRecord*> list_snapshots(DiskId lineage) const;

  /// Returns the layers of `disk` at which a snapshot, a clone or a reader ends.
  std::set<LayerId> list_used_layers(DiskId disk) const;
  /// Returns the retired readers of the snapshots of `disk`.
  std::vector<DiskId> list_retired_readers(DiskId disk) const;
  /// Returns the disk that the latest rollback gave to `lineage`, or else `lineage`.
  DiskId get_current_disk(DiskId lineage) const;

  /// The disks whose layers may have become unused. `on_changed` runs when one is added.
  std::set<DiskId>& get_changed_disks() { return changed_disks_; }
  void set_change_callback(Task on_changed) { on_changed_ = std::move(on_changed); }

 private:
  void update_use(const pb::SnapshotId& id, bool is_added);
  void mark_changed(DiskId disk);

  std::map<std::string, pb::SnapshotRecord, std::less<>> snapshots_;
  /// By lineage and name. Has no empty maps.
  std::map<DiskId, std::map<std::string, const pb::SnapshotRecord*>> lineages_;
  std::map<DiskLayer, size_t> use_counts_;
  /// These two are pairs of a key and a value. A record is counted twice while it changes its
  /// prefix.
  std::multiset<std::pair<DiskId, DiskId>> retired_readers_;
  std::multiset<std::pair<DiskId, DiskId>> current_disks_;
  std::set<DiskId> changed_disks_;
  Task on_changed_;
};

}  // namespace flowdisk
