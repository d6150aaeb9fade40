#include "manager/catalog_writer.h"

#include "manager/catalog_keys.h"
#include "protocol/cluster_map.pb.h"
#include "protocol/metadata_keys.h"

namespace flowdisk {

std::vector<Mutation>& CatalogChange::get_open_transaction() {
  // The record, its new revocation and the deletion of its previous one.
  constexpr size_t kMaxDiskMutations = 3;
  if (transactions_.empty() ||
      transactions_.back().mutations.size() + kMaxDiskMutations +
              kEventMutationCount * (transactions_.back().events.size() + 1) >
          kMaxLeaderMutations) {
    transactions_.emplace_back();
  }
  return transactions_.back().mutations;
}

uint64_t CatalogChange::add_revocation(std::vector<Mutation>& mutations, const pb::DiskRecord& disk,
                                       uint32_t minimum_attach_epoch, bool is_deleted) {
  pb::Revocation revocation;
  revocation.set_disk(disk.id());
  revocation.set_minimum_attach_epoch(minimum_attach_epoch);
  revocation.set_is_deleted(is_deleted);
  const uint64_t sequence = leadership_.allocate_revision();
  mutations.push_back({make_key(kRevocationPrefix, sequence), revocation.SerializeAsString()});
  if (disk.revocation_sequence() != 0) {
    mutations.push_back({make_key(kRevocationPrefix, disk.revocation_sequence()), std::nullopt});
  }
  return sequence;
}

void CatalogChange::put_disk(pb::DiskRecord disk) {
  disk.set_revision(revision_);
  get_open_transaction().push_back(make_put(disk));
}

void CatalogChange::put_disk_and_revoke(pb::DiskRecord disk, uint32_t minimum_attach_epoch) {
  std::vector<Mutation>& mutations = get_open_transaction();
  disk.set_revocation_sequence(add_revocation(mutations, disk, minimum_attach_epoch, false));
  disk.set_revision(revision_);
  mutations.push_back(make_put(disk));
}

void CatalogChange::delete_disk(const pb::DiskRecord& disk) {
  std::vector<Mutation>& mutations = get_open_transaction();
  mutations.push_back({make_key(kDiskPrefix, disk.name()), std::nullopt});
  mutations.push_back(
      {make_key(kDeletedDiskPrefix, format_disk_id(disk.id())), disk.SerializeAsString()});
}

void CatalogChange::finish_recovery(DiskId id) {
  transactions_.back().mutations.push_back(
      {make_key(kDeletedDiskPrefix, format_disk_id(id)), std::nullopt});
}

void CatalogChange::purge_disk(const pb::DiskRecord& disk) {
  std::vector<Mutation>& mutations = get_open_transaction();
  // A disk that was never attached has neither data nor tokens. A restored record cannot show that.
  if (disk.attach_epoch() != 0 || disk.attach_epoch_floor() != 0) {
    add_revocation(mutations, disk, disk.attach_epoch() + 1, true);
  }
  // Another disk may have the name of a deleted one.
  mutations.push_back({disk.deletion_time_ms() != 0
                           ? make_key(kDeletedDiskPrefix, format_disk_id(disk.id()))
                           : make_key(kDiskPrefix, disk.name()),
                       std::nullopt});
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
  event.set_disk_name(disk.name());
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
