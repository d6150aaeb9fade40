#include "manager/catalog/snapshot_index.h"

#include <algorithm>

#include "manager/catalog/catalog.h"
#include "manager/catalog/catalog_keys.h"

namespace flowdisk {
namespace {

using PairSet = std::multiset<std::pair<DiskId, DiskId>>;

void update_pair(PairSet& pairs, DiskId key, DiskId value, bool is_added) {
  if (is_added) {
    pairs.emplace(key, value);
  } else {
    pairs.erase(pairs.find({key, value}));
  }
}

std::vector<DiskId> list_values(const PairSet& pairs, DiskId key) {
  std::vector<DiskId> values;
  for (auto pair = pairs.lower_bound({key, 0}); pair != pairs.end() && pair->first == key; ++pair) {
    values.push_back(pair->second);
  }
  return values;
}

}  // namespace

pb::SnapshotRecord make_snapshot(const pb::DiskRecord& disk, uint32_t layer) {
  pb::SnapshotRecord snapshot;
  snapshot.mutable_id()->set_disk(disk.id());
  snapshot.mutable_id()->set_layer(layer);
  snapshot.set_lineage(get_lineage(disk));
  snapshot.set_size_bytes(disk.size_bytes());
  return snapshot;
}

std::string format_snapshot_id(const pb::SnapshotId& id) {
  return fmt::format("{}-{:04x}", format_disk_id(id.disk()), id.layer());
}

Result<> SnapshotIndex::apply_snapshot(std::string_view id,
                                       const std::optional<std::string>& value) {
  pb::SnapshotRecord record;
  if (value && (!record.ParseFromString(*value) || format_snapshot_id(record.id()) != id)) {
    return make_error(ErrorCode::kCorrupt, "the record of snapshot {} is corrupt", id);
  }
  if (const auto entry = snapshots_.find(id); entry != snapshots_.end()) {
    const pb::SnapshotRecord& before = entry->second;
    auto& names = lineages_[before.lineage()];
    if (names.erase(before.name()); names.empty()) {
      lineages_.erase(before.lineage());
    }
    update_use(before.id(), false);
    snapshots_.erase(entry);
  }
  if (value) {
    const pb::SnapshotRecord& after = snapshots_.emplace(id, std::move(record)).first->second;
    lineages_[after.lineage()][after.name()] = &after;
    update_use(after.id(), true);
  }
  return {};
}

void SnapshotIndex::update_record(const pb::DiskRecord& disk, bool is_added) {
  if (is_reader(disk) && disk.is_retired()) {
    const DiskId parent = disk.view().ancestors(0).disk();
    update_pair(retired_readers_, parent, disk.id(), is_added);
    mark_changed(parent);
    return;
  }
  for (const auto* chain : {&disk.view().ancestors(), &disk.view().change_base()}) {
    for (const pb::SnapshotId& id : *chain) {
      update_use(id, is_added);
    }
  }
  if (disk.lineage() != 0 && !disk.is_retired()) {
    update_pair(current_disks_, disk.lineage(), disk.id(), is_added);
  }
  if (may_have_snapshots(disk) || disk.is_retired()) {
    mark_changed(disk.id());
  }
}

void SnapshotIndex::update_use(const pb::SnapshotId& id, bool is_added) {
  const DiskLayer layer = decode_snapshot_id(id);
  if (is_added) {
    ++use_counts_[layer];
  } else if (--use_counts_.at(layer) == 0) {
    use_counts_.erase(layer);
    mark_changed(layer.disk);
  }
}

void SnapshotIndex::mark_changed(DiskId disk) {
  if (changed_disks_.insert(disk).second && on_changed_) {
    on_changed_();
  }
}

const pb::SnapshotRecord* SnapshotIndex::find_snapshot(const pb::SnapshotId& id) const {
  return find_value(snapshots_, format_snapshot_id(id));
}

const pb::SnapshotRecord* SnapshotIndex::find_snapshot(DiskId lineage,
                                                       const std::string& name) const {
  const auto* names = find_value(lineages_, lineage);
  const auto* snapshot = names != nullptr ? find_value(*names, name) : nullptr;
  return snapshot != nullptr ? *snapshot : nullptr;
}

size_t SnapshotIndex::count_snapshots(DiskId lineage) const {
  const auto* names = find_value(lineages_, lineage);
  return names != nullptr ? names->size() : 0;
}

std::vector<const pb::SnapshotRecord*> SnapshotIndex::list_snapshots(DiskId lineage) const {
  std::vector<const pb::SnapshotRecord*> snapshots;
  if (const auto* names = find_value(lineages_, lineage)) {
    for (const auto& [name, snapshot] : *names) {
      snapshots.push_back(snapshot);
    }
  }
  std::ranges::sort(snapshots, {}, &pb::SnapshotRecord::sequence);
  return snapshots;
}

std::set<LayerId> SnapshotIndex::list_used_layers(DiskId disk) const {
  std::set<LayerId> layers;
  for (auto entry = use_counts_.lower_bound({disk, 0});
       entry != use_counts_.end() && entry->first.disk == disk; ++entry) {
    layers.insert(layers.end(), entry->first.layer);
  }
  return layers;
}

std::vector<DiskId> SnapshotIndex::list_retired_readers(DiskId disk) const {
  return list_values(retired_readers_, disk);
}

DiskId SnapshotIndex::get_current_disk(DiskId lineage) const {
  const std::vector<DiskId> disks = list_values(current_disks_, lineage);
  return disks.empty() ? lineage : disks.front();
}

}  // namespace flowdisk
