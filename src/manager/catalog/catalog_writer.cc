#include "manager/catalog/catalog_writer.h"

#include "manager/catalog/catalog_keys.h"
#include "manager/catalog/space_reservation.h"
#include "protocol/cluster_map.pb.h"
#include "protocol/metadata_keys.h"

namespace flowdisk {
namespace {

std::string make_record_key(const pb::DiskRecord& disk) {
  if (disk.is_retired() || disk.deletion_time_ms() != 0) {
    return make_key(disk.is_retired() ? kRetiredDiskPrefix : kDeletedDiskPrefix,
                    format_disk_id(disk.id()));
  }
  return make_key(kDiskPrefix, disk.name());
}

/// Returns at least the minimum of the disk's latest revocation, unless version 0.1.0 wrote that
/// and a live migration is in progress.
uint32_t get_minimum_attach_epoch(const pb::DiskRecord& disk) {
  if (!disk.standby_host().empty()) {
    return disk.minimum_attach_epoch();
  }
  const bool has_session =
      !disk.host().empty() || disk.sealer_attach_epoch() == disk.attach_epoch();
  return std::max(disk.minimum_attach_epoch(), disk.attach_epoch() + (has_session ? 0 : 1));
}

}  // namespace

std::vector<Mutation>& CatalogChange::get_open_transaction(size_t disk_count) {
  // The record, its new revocation and space reservation, the deletions of the previous ones, and a
  // snapshot or the record's previous key.
  constexpr size_t kMaxDiskMutations = 6;
  if (transactions_.empty() ||
      transactions_.back().mutations.size() + disk_count * kMaxDiskMutations + kEventMutationCount >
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
  if (disk.has_layers() && !is_deleted) {
    *revocation.mutable_layers() = disk.layers();
  }
  const uint64_t sequence = leadership_.allocate_revision();
  mutations.push_back({make_key(kRevocationPrefix, sequence), revocation.SerializeAsString()});
  if (disk.revocation_sequence() != 0) {
    mutations.push_back({make_key(kRevocationPrefix, disk.revocation_sequence()), std::nullopt});
  }
  disk.set_revocation_sequence(sequence);
  disk.set_minimum_attach_epoch(minimum_attach_epoch);
}

void CatalogChange::publish_space_reservation(std::vector<Mutation>& mutations,
                                              pb::DiskRecord& disk) {
  if (!disk.has_reserved_space() && disk.space_reservation().size_bytes() == 0) {
    return;
  }
  pb::SpaceReservation reservation = derive_space_reservation(disk);
  std::string value = reservation.SerializeAsString();
  if (value == disk.space_reservation().SerializeAsString()) {
    return;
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
  publish_space_reservation(mutations, disk);
  disk.set_revision(revision_);
  mutations.push_back({make_record_key(disk), disk.SerializeAsString()});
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
  get_open_transaction().push_back(
      {make_key(kSnapshotPrefix, format_snapshot_id(snapshot.id())), std::nullopt});
}

void CatalogChange::delete_disk(pb::DiskRecord disk) {
  std::vector<Mutation>& mutations = get_open_transaction();
  publish_space_reservation(mutations, disk);
  mutations.push_back({make_key(kDiskPrefix, disk.name()), std::nullopt});
  mutations.push_back(
      {make_key(kDeletedDiskPrefix, format_disk_id(disk.id())), disk.SerializeAsString()});
}

void CatalogChange::finish_recovery(DiskId id) {
  transactions_.back().mutations.push_back(
      {make_key(kDeletedDiskPrefix, format_disk_id(id)), std::nullopt});
}

void CatalogChange::add_retired_record(std::vector<Mutation>& mutations, pb::DiskRecord disk) {
  disk.set_is_retired(true);
  disk.clear_has_reserved_space();
  disk.clear_host();
  disk.clear_standby_host();
  if (is_reader(disk)) {
    add_revocation(mutations, disk, disk.attach_epoch() + 1, true);
  }
  add_record(mutations, std::move(disk));
}

void CatalogChange::purge_disk(pb::DiskRecord disk) {
  if (!may_have_snapshots(disk) && !is_reader(disk)) {
    drop_disk(std::move(disk));
    return;
  }
  // `LayerCollector` does the rest.
  std::vector<Mutation>& mutations = get_open_transaction();
  mutations.push_back({make_record_key(disk), std::nullopt});
  add_retired_record(mutations, std::move(disk));
}

void CatalogChange::replace_disk(pb::DiskRecord disk, pb::DiskRecord successor) {
  std::vector<Mutation>& mutations = get_open_transaction(2);
  if (make_record_key(disk) != make_record_key(successor)) {
    mutations.push_back({make_record_key(disk), std::nullopt});
  }
  add_retired_record(mutations, std::move(disk));
  add_record(mutations, std::move(successor));
}

void CatalogChange::drop_disk(pb::DiskRecord disk) {
  std::vector<Mutation>& mutations = get_open_transaction();
  disk.clear_has_reserved_space();
  publish_space_reservation(mutations, disk);
  // A disk that was never attached has neither data nor tokens. A restored record cannot show that.
  if (disk.attach_epoch() != 0 || disk.attach_epoch_floor() != 0 ||
      disk.revocation_sequence() != 0) {
    add_revocation(mutations, disk, disk.attach_epoch() + 1, true);
  }
  mutations.push_back({make_record_key(disk), std::nullopt});
}

void CatalogChange::remove_reader(const pb::DiskRecord& reader) {
  std::vector<Mutation>& mutations = get_open_transaction();
  mutations.push_back({make_key(kRevocationPrefix, reader.revocation_sequence()), std::nullopt});
  mutations.push_back({make_record_key(reader), std::nullopt});
}

void CatalogChange::delete_orphan(DiskId id) {
  pb::DiskRecord disk;
  disk.set_id(id);
  add_revocation(get_open_transaction(), disk, 0, true);
}

void CatalogChange::put_policy(pb::PolicyRecord policy) {
  policy.set_revision(revision_);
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
  if (operations_.size() == 1) {
    start_timer_.start_soon();
  }
}

void CatalogWriter::start_next() {
  CatalogChange change(leadership_);
  if (Result<> planned = operations_.front().plan(change); !planned) {
    finish_operation(std::move(planned));
    return;
  }
  transactions_ = std::move(change.transactions_);
  commit_next_transaction();
}

void CatalogWriter::commit_next_transaction() {
  if (transactions_.empty()) {
    finish_operation({});
    return;
  }
  CatalogChange::Transaction& next = transactions_.front();
  events_.commit_with_events(next.mutations, std::move(next.events), [this] {
    for (const Mutation& mutation : transactions_.front().mutations) {
      FLOWDISK_CHECK(catalog_.apply_mutation(mutation).has_value());
    }
    transactions_.pop_front();
    commit_next_transaction();
  });
}

void CatalogWriter::finish_operation(Result<> result) {
  auto on_done = std::move(operations_.front().on_done);
  operations_.pop_front();
  if (!operations_.empty()) {
    start_timer_.start_soon();
  }
  on_done(std::move(result));
}

}  // namespace flowdisk
