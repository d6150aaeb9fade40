#include "manager/catalog/catalog_writer.h"

#include <spdlog/spdlog.h>

#include "manager/catalog/catalog_keys.h"
#include "manager/catalog/epoch_renewer.h"
#include "manager/catalog/free_name.h"
#include "protocol/cluster_map.pb.h"
#include "protocol/metadata_keys.h"

namespace flowdisk {
namespace {

bool holds_name(const pb::DiskRecord& disk) {
  return !disk.is_retired() && disk.deletion_time_ms() == 0;
}

std::string make_record_key(const pb::DiskRecord& disk) {
  if (!holds_name(disk)) {
    return make_key(disk.is_retired() ? kRetiredDiskPrefix : kDeletedDiskPrefix,
                    format_disk_id(disk.id()));
  }
  return make_key(kDiskPrefix, disk.name());
}

/// Returns the minimum for a revocation that must end no attachment.
uint32_t get_minimum_attach_epoch(const pb::DiskRecord& disk) {
  // The previous owner in a migration may still complete its requests.
  return disk.standby_host().empty() && !has_open_sealer_epoch(disk)
             ? std::max(disk.minimum_attach_epoch(), get_oldest_owner_epoch(disk))
             : disk.minimum_attach_epoch();
}

bool uses_snapshot(const pb::DiskRecord& reader, const pb::SnapshotRecord& snapshot) {
  const DiskLayer id = decode_snapshot_id(snapshot.id());
  const pb::DiskView& view = reader.view();
  return decode_snapshot_id(view.ancestors(0)) == id ||
         (!view.change_base().empty() && decode_snapshot_id(view.change_base(0)) == id);
}

}  // namespace

DiskId CatalogChange::get_name_holder(const std::string& name) const {
  if (const DiskId* holder = find_value(name_holders_, name)) {
    return *holder;
  }
  const pb::DiskRecord* disk = catalog_.find_disk(name);
  return disk != nullptr ? disk->id() : 0;
}

std::string CatalogChange::choose_name(std::string_view prefix, DiskId id) const {
  return choose_free_name(prefix, id, std::bind_front(&CatalogChange::is_name_free, this));
}

void CatalogChange::assign_name(const pb::DiskRecord& disk, DiskId next_holder) {
  if (!holds_name(disk)) {
    return;
  }
  if (const DiskId holder = get_name_holder(disk.name()); holder != 0 && holder != disk.id()) {
    name_conflict_ = make_error(ErrorCode::kConflict, "the name {} belongs to disk {}, not to {}",
                                disk.name(), format_disk_id(holder), format_disk_id(disk.id()));
  }
  name_holders_[disk.name()] = next_holder;
}

void CatalogChange::end_readers(const pb::DiskRecord& disk, const pb::SnapshotRecord* snapshot) {
  if (!holds_name(disk) || is_reader(disk)) {
    return;
  }
  for (const pb::DiskRecord* reader : catalog_.list_readers(disk.name())) {
    if (snapshot == nullptr || uses_snapshot(*reader, *snapshot)) {
      purge_disk(*reader);
    }
  }
}

Result<> CatalogChange::check_mutations() const {
  FLOWDISK_RETURN_IF_ERROR(name_conflict_);
  for (const Transaction& transaction : transactions_) {
    std::map<std::string_view, const Mutation*> mutations;
    for (const Mutation& mutation : transaction.mutations) {
      const auto [entry, is_first] = mutations.emplace(mutation.key, &mutation);
      if (!is_first && (mutation.value || entry->second->value)) {
        return make_error(ErrorCode::kConflict, "one transaction changes the key {} twice",
                          mutation.key);
      }
    }
  }
  return {};
}

std::vector<Mutation>& CatalogChange::get_open_transaction() {
  // The record, its revocation and its space reservation, the deletion of the previous key of each,
  // and a snapshot or a successor with its revocation and its space reservation.
  constexpr size_t kMaxDiskMutations = 9;
  if (transactions_.empty() ||
      transactions_.back().mutations.size() + kMaxDiskMutations +
              kEventMutationCount * (transactions_.back().events.size() + 1) >
          kMaxLeaderMutations) {
    transactions_.emplace_back();
  }
  return transactions_.back().mutations;
}

void CatalogChange::add_revocation(std::vector<Mutation>& mutations, pb::DiskRecord& disk,
                                   uint32_t minimum_attach_epoch, bool is_deleted) {
  pb::Revocation revocation;
  revocation.set_disk(disk.id());
  revocation.set_minimum_attach_epoch(minimum_attach_epoch);
  revocation.set_is_deleted(is_deleted);
  revocation.set_deletion_count(disk.deletion_count());
  revocation.set_migration_epoch(disk.migration_epoch());
  if (is_reader(disk)) {
    *revocation.mutable_read_snapshot() = disk.view().ancestors(0);
  } else if (!is_deleted) {
    if (disk.has_layers()) {
      *revocation.mutable_layers() = disk.layers();
    }
    *revocation.mutable_ancestors() = disk.view().ancestors();
    if (disk.is_resized() || !disk.view().ancestors().empty()) {
      revocation.set_size_bytes(disk.size_bytes());
    }
  }
  const uint64_t sequence = leadership_.allocate_revision();
  mutations.push_back({make_key(kRevocationPrefix, sequence), revocation.SerializeAsString()});
  if (disk.revocation_sequence() != 0) {
    mutations.push_back({make_key(kRevocationPrefix, disk.revocation_sequence()), std::nullopt});
  }
  disk.set_revocation_sequence(sequence);
  disk.set_minimum_attach_epoch(minimum_attach_epoch);
}

void CatalogChange::add_space_reservation(std::vector<Mutation>& mutations, pb::DiskRecord& disk) {
  if (!disk.has_reserved_space() && disk.space_reservation().size_bytes() == 0) {
    return;
  }
  pb::SpaceReservation reservation = derive_space_reservation(disk);
  std::string value = reservation.SerializeAsString();
  if (value == disk.space_reservation().SerializeAsString()) {
    return;
  }
  if (reservation.size_bytes() > 0) {
    space_demand_.add_disk(disk);
  }
  if (disk.space_reservation_sequence() != 0) {
    mutations.push_back(
        {make_key(kSpaceReservationPrefix, disk.space_reservation_sequence()), std::nullopt});
  }
  disk.set_space_reservation_sequence(leadership_.allocate_revision());
  *disk.mutable_space_reservation() = std::move(reservation);
  mutations.push_back(
      {make_key(kSpaceReservationPrefix, disk.space_reservation_sequence()), std::move(value)});
}

void CatalogChange::add_record(std::vector<Mutation>& mutations, pb::DiskRecord disk) {
  assign_name(disk, disk.id());
  if (!is_overtaking_) {
    // A restore must find a clone that no session has opened, and keep its ancestors. It also needs
    // the size of a recovered orphan.
    if (disk.revocation_sequence() == 0 && !is_reader(disk) &&
        (!disk.view().ancestors().empty() || disk.is_resized())) {
      add_revocation(mutations, disk, get_minimum_attach_epoch(disk), false);
    }
    add_space_reservation(mutations, disk);
  }
  disk.set_revision(revision_);
  mutations.push_back({make_record_key(disk), disk.SerializeAsString()});
}

void CatalogChange::add_removal(std::vector<Mutation>& mutations, const pb::DiskRecord& disk) {
  assign_name(disk, 0);
  mutations.push_back({make_record_key(disk), std::nullopt});
}

void CatalogChange::put_disk(pb::DiskRecord disk) {
  add_record(get_open_transaction(), std::move(disk));
}

void CatalogChange::put_disk_and_revoke(pb::DiskRecord disk, uint32_t minimum_attach_epoch) {
  std::vector<Mutation>& mutations = get_open_transaction();
  add_revocation(mutations, disk, minimum_attach_epoch, false);
  add_record(mutations, std::move(disk));
}

void CatalogChange::put_layers(pb::DiskRecord disk) {
  const uint32_t minimum_attach_epoch = get_minimum_attach_epoch(disk);
  put_disk_and_revoke(std::move(disk), minimum_attach_epoch);
}

void CatalogChange::put_layers(pb::DiskRecord disk, pb::SnapshotRecord snapshot) {
  put_layers(std::move(disk));
  add_snapshot(transactions_.back().mutations, std::move(snapshot));
}

void CatalogChange::add_snapshot(std::vector<Mutation>& mutations, pb::SnapshotRecord snapshot) {
  snapshot.set_sequence(leadership_.allocate_revision());
  mutations.push_back(
      {make_key(kSnapshotPrefix, format_snapshot_id(snapshot.id())), snapshot.SerializeAsString()});
}

void CatalogChange::put_snapshot(pb::SnapshotRecord snapshot) {
  add_snapshot(get_open_transaction(), std::move(snapshot));
}

void CatalogChange::delete_snapshot(const pb::SnapshotRecord& snapshot) {
  if (const pb::DiskRecord* disk = catalog_.find_lineage_disk(snapshot.lineage())) {
    end_readers(*disk, &snapshot);
  }
  get_open_transaction().push_back(
      {make_key(kSnapshotPrefix, format_snapshot_id(snapshot.id())), std::nullopt});
}

void CatalogChange::rename_disk(pb::DiskRecord disk, const std::string& name) {
  end_readers(disk);
  std::vector<Mutation>& mutations = get_open_transaction();
  add_removal(mutations, disk);
  disk.set_name(name);
  add_record(mutations, std::move(disk));
}

void CatalogChange::delete_disk(pb::DiskRecord disk) {
  std::vector<Mutation>& mutations = get_open_transaction();
  disk.set_deletion_count(disk.deletion_count() + 1);
  add_revocation(mutations, disk, disk.attach_epoch() + 1, false);
  add_space_reservation(mutations, disk);
  add_removal(mutations, *catalog_.find_disk(disk.id()));
  mutations.push_back(
      {make_key(kDeletedDiskPrefix, format_disk_id(disk.id())), disk.SerializeAsString()});
}

void CatalogChange::finish_recovery(DiskId id) {
  transactions_.back().mutations.push_back(
      {make_key(kDeletedDiskPrefix, format_disk_id(id)), std::nullopt});
}

void CatalogChange::revive_disk(pb::DiskRecord disk) {
  std::vector<Mutation>& mutations = get_open_transaction();
  add_removal(mutations, *catalog_.find_any_disk(disk.id()));
  add_record(mutations, std::move(disk));
}

void CatalogChange::add_retired_record(std::vector<Mutation>& mutations, pb::DiskRecord disk) {
  disk.set_is_retired(true);
  disk.clear_is_retirement_unconfirmed();
  disk.clear_host();
  disk.clear_standby_host();
  // After a metadata restore, the servers show that the disk has given up its name.
  disk.set_deletion_count(disk.deletion_count() + (is_reader(disk) ? 0 : 1));
  add_revocation(mutations, disk, disk.attach_epoch() + 1, false);
  add_record(mutations, std::move(disk));
}

void CatalogChange::purge_disk(pb::DiskRecord disk) {
  if (is_reader(disk) && get_name_holder(disk.name()) != disk.id()) {
    // This change has ended it with its disk or its snapshot.
    return;
  }
  end_readers(disk);
  if (!may_have_snapshots(disk) && !is_reader(disk) &&
      catalog_.get_snapshots().list_used_layers(disk.id()).empty()) {
    drop_disk(std::move(disk));
    return;
  }
  // `LayerCollector` does the rest.
  std::vector<Mutation>& mutations = get_open_transaction();
  add_removal(mutations, disk);
  add_retired_record(mutations, std::move(disk));
}

void CatalogChange::replace_disk(pb::DiskRecord disk, pb::DiskRecord successor) {
  const bool keeps_key = make_record_key(disk) == make_record_key(successor);
  if (!keeps_key) {
    end_readers(disk);
  }
  std::vector<Mutation>& mutations = get_open_transaction();
  if (keeps_key) {
    assign_name(disk, 0);
  } else {
    add_removal(mutations, disk);
  }
  const uint64_t growth_bytes =
      successor.size_bytes() - std::min(successor.size_bytes(), disk.size_bytes());
  const size_t demand_count = space_demand_.reservations.size();
  add_retired_record(mutations, std::move(disk));
  add_record(mutations, std::move(successor));
  // The successor takes over the room of `disk`, so only its growth needs more.
  if (space_demand_.reservations.size() > demand_count) {
    space_demand_.reservations.back().set_size_bytes(growth_bytes);
    space_demand_.reservations.back().clear_predecessors();
  }
}

void CatalogChange::drop_disk(pb::DiskRecord disk) {
  std::vector<Mutation>& mutations = get_open_transaction();
  // Also for a disk without data, which a metadata restore would put in the place of its successor.
  add_revocation(mutations, disk, disk.attach_epoch() + 1, true);
  disk.clear_has_reserved_space();
  add_space_reservation(mutations, disk);
  add_removal(mutations, disk);
}

void CatalogChange::remove_reader(const pb::DiskRecord& reader) {
  std::vector<Mutation>& mutations = get_open_transaction();
  if (reader.revocation_sequence() != 0) {
    mutations.push_back({make_key(kRevocationPrefix, reader.revocation_sequence()), std::nullopt});
  }
  add_removal(mutations, reader);
}

void CatalogChange::delete_orphan(DiskId id) {
  pb::DiskRecord disk;
  disk.set_id(id);
  add_revocation(get_open_transaction(), disk, 0, true);
}

void CatalogChange::put_policy(pb::PolicyRecord policy) {
  policy.set_revision(revision_);
  put_policy_state(policy);
}

void CatalogChange::put_policy_state(const pb::PolicyRecord& policy) {
  get_open_transaction().push_back(make_put(policy));
}

void CatalogChange::delete_policy(const std::string& name) {
  get_open_transaction().push_back({make_key(kPolicyPrefix, name), std::nullopt});
}

void CatalogChange::add_event(pb::EventRecord::Type type, const std::string& client_name,
                              const pb::DiskRecord& disk, std::string_view action,
                              const std::string& host) {
  pb::EventRecord& event = transactions_.back().events.emplace_back();
  event.set_type(type);
  event.set_client_name(client_name);
  event.set_disk_name(get_export_name(disk));
  event.set_disk_id(disk.id());
  event.set_node_name(host);
  event.set_message(fmt::format("{} {}", client_name, action));
}

void CatalogWriter::submit(Planner plan, Callback<void(Result<>)> on_done) {
  operations_.push_back({std::move(plan), std::move(on_done)});
  start_timer_.start_soon();
}

void CatalogWriter::submit_urgent(const std::string& disk_name, Planner plan,
                                  Callback<void(Result<>)> on_done) {
  urgent_operations_.push_back(
      {make_key(kDiskPrefix, disk_name), {std::move(plan), std::move(on_done)}});
  start_timer_.start_soon();
}

void CatalogWriter::confirm_quorum(Task on_confirmed) {
  if (operations_.empty() || !operations_.back().plan ||
      operations_.back().quorum_callbacks.empty()) {
    submit(
        [](CatalogChange& change) -> Result<> {
          change.require_commit();
          return {};
        },
        [](const Result<>&) {});
  }
  operations_.back().quorum_callbacks.push_back(std::move(on_confirmed));
}

bool CatalogWriter::can_overtake(const std::string& disk_key) const {
  // A disk's record and its policy must commit in the order of their revisions.
  const auto is_independent = [&](const CatalogChange::Transaction& transaction) {
    return std::ranges::all_of(transaction.mutations, [&](const Mutation& mutation) {
      return !mutation.key.starts_with(kPolicyPrefix) && mutation.key != disk_key;
    });
  };
  return operations_.empty() ||
         std::ranges::all_of(operations_.front().transactions, is_independent);
}

void CatalogWriter::advance_operations() {
  if (is_committing_) {
    return;
  }
  if (!urgent_operations_.empty() && can_overtake(urgent_operations_.front().disk_key)) {
    urgent_operations_.front().operation.is_overtaking =
        !operations_.empty() && !operations_.front().transactions.empty();
    operations_.push_front(std::move(urgent_operations_.front().operation));
    urgent_operations_.pop_front();
  }
  if (operations_.empty()) {
    return;
  }
  PendingOperation& operation = operations_.front();
  if (operation.plan) {
    CatalogChange change(leadership_, catalog_);
    change.is_overtaking_ = operation.is_overtaking;
    if (Result<> planned = std::exchange(operation.plan, {})(change);
        !planned || change.transactions_.empty()) {
      finish_operation(std::move(planned));
      return;
    }
    if (Result<> valid = change.check_mutations(); !valid) {
      spdlog::error("refusing a change of the catalog: {}", valid.error().message);
      finish_operation(std::move(valid));
      return;
    }
    operation.transactions = std::move(change.transactions_);
    if (change.requires_space_ && !change.space_demand_.reservations.empty()) {
      return hold_space(std::move(change.space_demand_));
    }
  }
  commit_next_transaction();
}

void CatalogWriter::hold_space(SpaceDemand demand) {
  is_committing_ = true;
  operations_.front().space_hold_id =
      space_holder_.hold_space(std::move(demand), [this](Result<> result) {
        is_committing_ = false;
        result ? commit_next_transaction() : finish_operation(std::move(result));
      });
}

void CatalogWriter::commit_next_transaction() {
  is_committing_ = true;
  CatalogChange::Transaction& next = operations_.front().transactions.front();
  events_.commit_with_events(next.mutations, std::move(next.events), [this] {
    std::deque<CatalogChange::Transaction>& transactions = operations_.front().transactions;
    for (const Mutation& mutation : transactions.front().mutations) {
      FLOWDISK_CHECK(catalog_.apply_mutation(mutation).has_value());
    }
    transactions.pop_front();
    is_committing_ = false;
    if (transactions.empty()) {
      finish_operation({});
    } else {
      advance_operations();
    }
  });
}

void CatalogWriter::finish_operation(Result<> result) {
  if (const std::optional<uint64_t> hold_id = operations_.front().space_hold_id) {
    space_holder_.release_space(*hold_id);
  }
  PendingOperation operation = std::move(operations_.front());
  operations_.pop_front();
  start_timer_.start_soon();
  operation.on_done(std::move(result));
  for (Task& on_confirmed : operation.quorum_callbacks) {
    on_confirmed();
  }
}

}  // namespace flowdisk
