#include "manager/catalog/catalog.h"

#include <limits>

#include "manager/catalog/catalog_keys.h"
#include "protocol/cluster_map.pb.h"
#include "protocol/metadata_keys.h"

namespace flowdisk {
namespace {

const DiskIdSet& get_set(const NameMap<DiskIdSet>& index, std::string_view name) {
  static const DiskIdSet kEmpty;
  const DiskIdSet* set = find_value(index, name);
  return set != nullptr ? *set : kEmpty;
}

void update_index(NameMap<DiskIdSet>& index, const std::string& name, DiskId id, bool is_added) {
  if (name.empty()) {
    return;
  }
  DiskIdSet& set = index[name];
  if (is_added) {
    set.insert(id);
  } else if (set.erase(id); set.empty()) {
    index.erase(name);
  }
}

}  // namespace

Mutation make_put(const pb::PolicyRecord& policy) {
  return {make_key(kPolicyPrefix, policy.name()), policy.SerializeAsString()};
}

Result<> Catalog::apply_mutation(const Mutation& mutation) {
  const std::string_view key = mutation.key;
  if (key.starts_with(kDiskPrefix)) {
    return apply_disk(key.substr(kDiskPrefix.size()), mutation.value);
  }
  if (key.starts_with(kDeletedDiskPrefix)) {
    return apply_former_disk(deleted_disks_, key.substr(kDeletedDiskPrefix.size()), mutation.value);
  }
  if (key.starts_with(kRetiredDiskPrefix)) {
    return apply_former_disk(retired_disks_, key.substr(kRetiredDiskPrefix.size()), mutation.value);
  }
  if (key.starts_with(kSnapshotPrefix)) {
    return snapshots_.apply_snapshot(key.substr(kSnapshotPrefix.size()), mutation.value);
  }
  if (key.starts_with(kPolicyPrefix)) {
    return apply_policy(key.substr(kPolicyPrefix.size()), mutation.value);
  }
  if (pb::Revocation revocation; key.starts_with(kRevocationPrefix) && mutation.value &&
                                 revocation.ParseFromString(*mutation.value) &&
                                 revocation.is_deleted()) {
    purged_ids_.insert(revocation.disk());
  }
  return {};
}

Result<> Catalog::apply_disk(std::string_view name, const std::optional<std::string>& value) {
  pb::DiskRecord record;
  if (value && (!record.ParseFromString(*value) || record.name() != name)) {
    return make_error(ErrorCode::kCorrupt, "the record of disk {} is corrupt", name);
  }
  std::optional<pb::DiskRecord> before;
  if (const auto entry = disks_.find(name); entry != disks_.end()) {
    update_indexes(entry->second, false);
    before = std::move(entry->second);
    disks_.erase(entry);
  }
  if (before && value && before->id() != record.id()) {
    // To the observers, a rollback deletes one disk and creates another.
    notify_observers(&*before, nullptr);
    before.reset();
  }
  const pb::DiskRecord* after = nullptr;
  if (value) {
    after = &disks_.emplace(name, std::move(record)).first->second;
    update_indexes(*after, true);
  }
  notify_observers(before ? &*before : nullptr, after);
  // The other disks' parts of an aggregated reservation follow the number of disks.
  if (!before || before->policy_name() != (after != nullptr ? after->policy_name() : "")) {
    for (const pb::DiskRecord* disk : {before ? &std::as_const(*before) : nullptr, after}) {
      if (disk != nullptr && !uses_shares_ && is_aggregated(*disk) &&
          get_configured_rates(*disk).reservation() > 0) {
        notify_policy_disks(disk->policy_name());
      }
    }
  }
  return {};
}

Result<> Catalog::apply_former_disk(NameMap<pb::DiskRecord>& disks, std::string_view id,
                                    const std::optional<std::string>& value) {
  pb::DiskRecord record;
  if (value && (!record.ParseFromString(*value) || format_disk_id(record.id()) != id)) {
    return make_error(ErrorCode::kCorrupt, "the record of deleted disk {} is corrupt", id);
  }
  if (const auto before = disks.extract(std::string(id))) {
    snapshots_.update_record(before.mapped(), false);
  }
  if (value) {
    snapshots_.update_record(record, true);
    disks.emplace(id, std::move(record));
  }
  return {};
}

bool Catalog::is_deleted(DiskId id) const {
  return purged_ids_.contains(id) || (find_disk(id) == nullptr && find_any_disk(id) != nullptr);
}

Result<> Catalog::apply_policy(std::string_view name, const std::optional<std::string>& value) {
  total_reservation_ -= get_policy_reservation(name);
  if (!value) {
    policies_.erase(std::string(name));
    return {};
  }
  pb::PolicyRecord record;
  if (!record.ParseFromString(*value) || record.name() != name) {
    return make_error(ErrorCode::kCorrupt, "the record of policy {} is corrupt", name);
  }
  policies_[std::string(name)] = std::move(record);
  total_reservation_ += get_policy_reservation(name);
  notify_policy_disks(name);
  return {};
}

void Catalog::notify_policy_disks(std::string_view name) {
  for (const DiskId id : get_policy_disks(name)) {
    notify_observers(find_disk(id), find_disk(id));
  }
}

void Catalog::end_shares() {
  uses_shares_ = false;
  for (const auto& [name, policy] : policies_) {
    if (policy.is_aggregated()) {
      notify_policy_disks(name);
    }
  }
}

void Catalog::update_indexes(const pb::DiskRecord& disk, bool is_added) {
  const uint64_t reservation = disk.policy_name().empty() ? disk.rates().reservation() : 0;
  snapshots_.update_record(disk, is_added);
  const size_t reader_count = is_reader(disk) ? 1 : 0;
  if (is_added) {
    disks_by_id_[disk.id()] = &disk;
    reader_count_ += reader_count;
    total_reservation_ += reservation;
  } else {
    disks_by_id_.erase(disk.id());
    reader_count_ -= reader_count;
    total_reservation_ -= reservation;
  }
  update_index(disks_by_host_, disk.host(), disk.id(), is_added);
  update_index(disks_by_host_, disk.standby_host(), disk.id(), is_added);
  total_reservation_ -= get_policy_reservation(disk.policy_name());
  update_index(disks_by_policy_, disk.policy_name(), disk.id(), is_added);
  total_reservation_ += get_policy_reservation(disk.policy_name());
}

void Catalog::add_observer(Observer observer) {
  for (const auto& [name, disk] : disks_) {
    observer(nullptr, &disk);
  }
  observers_.push_back(std::move(observer));
}

void Catalog::notify_observers(const pb::DiskRecord* before, const pb::DiskRecord* after) {
  for (Observer& observer : observers_) {
    observer(before, after);
  }
}

const pb::DiskRecord* Catalog::find_disk(std::string_view name) const {
  return find_value(disks_, name);
}

const pb::DiskRecord* Catalog::find_disk(DiskId id) const {
  const auto* disk = find_value(disks_by_id_, id);
  return disk != nullptr ? *disk : nullptr;
}

const pb::DiskRecord* Catalog::find_any_disk(DiskId id) const {
  if (const pb::DiskRecord* disk = find_disk(id)) {
    return disk;
  }
  const pb::DiskRecord* deleted = find_value(deleted_disks_, format_disk_id(id));
  return deleted != nullptr ? deleted : find_value(retired_disks_, format_disk_id(id));
}

const pb::DiskRecord* Catalog::find_lineage_disk(DiskId lineage) const {
  const pb::DiskRecord* disk = find_any_disk(snapshots_.get_current_disk(lineage));
  return disk != nullptr && !disk->is_retired() ? disk : nullptr;
}

std::vector<const pb::DiskRecord*> Catalog::list_readers(const std::string& name) const {
  const std::string prefix = name + "@";
  std::vector<const pb::DiskRecord*> readers;
  for (auto entry = disks_.lower_bound(prefix);
       entry != disks_.end() && entry->first.starts_with(prefix); ++entry) {
    readers.push_back(&entry->second);
  }
  return readers;
}

const pb::PolicyRecord* Catalog::find_policy(std::string_view name) const {
  return find_value(policies_, name);
}

const DiskIdSet& Catalog::get_host_disks(std::string_view host) const {
  return get_set(disks_by_host_, host);
}

const DiskIdSet& Catalog::get_policy_disks(std::string_view policy_name) const {
  return get_set(disks_by_policy_, policy_name);
}

bool Catalog::is_aggregated(const pb::DiskRecord& disk) const {
  const pb::PolicyRecord* policy = find_policy(disk.policy_name());
  return policy != nullptr && policy->is_aggregated();
}

pb::FlowPolicy Catalog::get_enforced_rates(const pb::DiskRecord& disk) const {
  if (uses_shares(disk)) {
    return disk.rates();
  }
  pb::FlowPolicy rates = get_configured_rates(disk);
  if (is_aggregated(disk)) {
    rates.set_reservation(rates.reservation() /
                          std::max<size_t>(1, get_policy_disks(disk.policy_name()).size()));
  }
  return rates;
}

const pb::FlowPolicy& Catalog::get_configured_rates(const pb::DiskRecord& disk) const {
  const pb::PolicyRecord* policy = find_policy(disk.policy_name());
  return policy != nullptr ? policy->rates() : disk.rates();
}

uint64_t Catalog::get_attachment_revision(const pb::DiskRecord& disk) const {
  const pb::PolicyRecord* policy = find_policy(disk.policy_name());
  return policy != nullptr && !uses_shares(disk) ? std::max(disk.revision(), policy->revision())
                                                 : disk.revision();
}

uint64_t Catalog::get_policy_revision(const pb::DiskRecord& disk) const {
  const pb::PolicyRecord* policy = find_policy(disk.policy_name());
  if (policy == nullptr || disk.policy_revision() >= policy->revision()) {
    return disk.policy_revision();
  }
  return uses_shares(disk) ? std::numeric_limits<uint64_t>::max() : policy->revision();
}

uint64_t Catalog::get_dedicated_reservation(const pb::DiskRecord& disk) const {
  return is_aggregated(disk) ? 0 : get_configured_rates(disk).reservation();
}

uint64_t Catalog::get_policy_reservation(std::string_view name) const {
  const pb::PolicyRecord* policy = find_policy(name);
  if (policy == nullptr) {
    return 0;
  }
  return policy->rates().reservation() *
         (policy->is_aggregated() ? 1 : get_policy_disks(name).size());
}

}  // namespace flowdisk
