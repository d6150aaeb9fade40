// The leader's copy of the committed disks and policies.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "manager/catalog/snapshot_index.h"
#include "protocol/catalog.pb.h"
#include "runtime/metadata_store.h"

namespace flowdisk {

using Mutation = MetadataTransaction::Mutation;
template <typename Value>
using NameMap = std::map<std::string, Value, std::less<>>;
using DiskIdSet = std::set<DiskId>;

class Catalog {
 public:
  /// Runs after a disk or its named policy has changed. One of the two may be null.
  using Observer = Callback<void(const pb::DiskRecord* before, const pb::DiskRecord* after)>;

  /// Applies a committed mutation, or an entry that was read. Ignores other keys.
  Result<> apply_mutation(const Mutation& mutation);
  /// Calls `observer` for each existing disk, and then for each change.
  void add_observer(Observer observer);

  /// Includes the readers.
  const NameMap<pb::DiskRecord>& get_disks() const { return disks_; }
  /// Excludes the readers.
  size_t get_disk_count() const { return disks_.size() - reader_count_; }
  const NameMap<pb::PolicyRecord>& get_policies() const { return policies_; }
  /// The disks that can be recovered, by `format_disk_id`.
  const NameMap<pb::DiskRecord>& get_deleted_disks() const { return deleted_disks_; }
  const NameMap<pb::DiskRecord>& get_retired_disks() const { return retired_disks_; }
  const SnapshotIndex& get_snapshots() const { return snapshots_; }
  SnapshotIndex& get_snapshots() { return snapshots_; }
  /// Returns the readers of the snapshot DISK@NAME, or of all snapshots of DISK.
  std::vector<const pb::DiskRecord*> list_readers(const std::string& name) const;
  /// These return null if there is no such record.
  const pb::DiskRecord* find_disk(std::string_view name) const;
  const pb::DiskRecord* find_disk(DiskId id) const;
  /// Includes the deleted and the retired disks.
  const pb::DiskRecord* find_any_disk(DiskId id) const;
  /// Returns the disk, deleted or not, to which the snapshots of `lineage` belong.
  const pb::DiskRecord* find_lineage_disk(DiskId lineage) const;
  const pb::PolicyRecord* find_policy(std::string_view name) const;
  /// Returns true if the disk is deleted, retired or purged. Covers the purges of earlier leaders
  /// only in a pool whose metadata was restored.
  bool is_deleted(DiskId id) const;

  /// The disks that each host owns or stands by for. Has no empty sets.
  const NameMap<DiskIdSet>& get_disks_by_host() const { return disks_by_host_; }
  const DiskIdSet& get_host_disks(std::string_view host) const;
  const DiskIdSet& get_policy_disks(std::string_view policy_name) const;

  bool is_aggregated(const pb::DiskRecord& disk) const;
  /// From now on the servers' ledgers enforce the aggregated limits. Until the pool's upgrade is
  /// finalized, each disk has a share of them instead.
  void end_shares();
  bool uses_shares(const pb::DiskRecord& disk) const { return uses_shares_ && is_aggregated(disk); }
  bool is_awaiting_share(const pb::DiskRecord& disk) const {
    return uses_shares_ && disk.is_awaiting_share();
  }
  /// Returns what the disk's host enforces. Under an aggregated policy, that is an even part of the
  /// reservation, and the limits of the policy or the disk's shares of them.
  pb::FlowPolicy get_enforced_rates(const pb::DiskRecord& disk) const;
  /// Returns the disk's own or named policy.
  const pb::FlowPolicy& get_configured_rates(const pb::DiskRecord& disk) const;
  /// Returns the revision of the disk together with its named policy.
  uint64_t get_attachment_revision(const pb::DiskRecord& disk) const;
  /// Returns the first attachment revision with the current policy, or `UINT64_MAX` if none has it.
  uint64_t get_policy_revision(const pb::DiskRecord& disk) const;

  /// Returns the disk's part of `get_total_reservation`, which is 0 under an aggregated policy.
  uint64_t get_dedicated_reservation(const pb::DiskRecord& disk) const;
  /// Includes detached disks, and each aggregated policy once.
  uint64_t get_total_reservation() const { return total_reservation_; }

 private:
  uint64_t get_policy_reservation(std::string_view name) const;
  Result<> apply_disk(std::string_view name, const std::optional<std::string>& value);
  /// For a deleted or a retired disk.
  Result<> apply_former_disk(NameMap<pb::DiskRecord>& disks, std::string_view id,
                             const std::optional<std::string>& value);
  Result<> apply_policy(std::string_view name, const std::optional<std::string>& value);
  void notify_policy_disks(std::string_view name);
  void update_indexes(const pb::DiskRecord& disk, bool is_added);
  void notify_observers(const pb::DiskRecord* before, const pb::DiskRecord* after);

  NameMap<pb::DiskRecord> disks_;
  NameMap<pb::DiskRecord> deleted_disks_;
  NameMap<pb::DiskRecord> retired_disks_;
  NameMap<pb::PolicyRecord> policies_;
  SnapshotIndex snapshots_;
  size_t reader_count_ = 0;
  absl::flat_hash_map<DiskId, const pb::DiskRecord*> disks_by_id_;
  absl::flat_hash_set<DiskId> purged_ids_;
  NameMap<DiskIdSet> disks_by_host_;
  NameMap<DiskIdSet> disks_by_policy_;
  uint64_t total_reservation_ = 0;
  bool uses_shares_ = true;
  std::vector<Observer> observers_;
};

Mutation make_put(const pb::PolicyRecord& policy);

/// Returns null if `map` has no such key.
template <typename Map, typename Key>
auto* find_value(Map& map, const Key& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

}  // namespace flowdisk
