// Runs changes to the catalog one at a time, each against the committed result of the previous.
#pragma once

#include <deque>
#include <vector>

#include "manager/catalog/catalog.h"
#include "manager/catalog/event_log.h"
#include "manager/leadership.h"
#include "manager/pool/space_holder.h"

namespace flowdisk {

/// The mutations of one operation. Each disk's are atomic; a large change spans transactions.
///
/// It keeps two invariants. The operation fails if it writes or removes a name that another
/// identifier holds. And a reader ends when its name no longer leads to its snapshots.
class CatalogChange {
 public:
  CatalogChange(Leadership& leadership, const Catalog& catalog)
      : leadership_(leadership), catalog_(catalog), revision_(leadership.allocate_revision()) {}

  /// The revision of the records that this change writes.
  uint64_t get_revision() const { return revision_; }
  /// Returns true if no disk has `name` after the mutations so far.
  bool is_name_free(const std::string& name) const { return get_name_holder(name) == 0; }
  /// Calls `choose_free_name` with `is_name_free`.
  std::string choose_name(std::string_view prefix, DiskId id) const;

  /// Also for a deleted or a retired disk. Tells the servers of a new clone.
  void put_disk(pb::DiskRecord disk);
  /// Also makes the servers refuse every attach epoch below `minimum_attach_epoch`.
  void put_disk_and_revoke(pb::DiskRecord disk, uint32_t minimum_attach_epoch);
  /// Moves the record to the deleted disks, which keep their data.
  void delete_disk(pb::DiskRecord disk);
  /// No disk may have `name` before this change.
  void rename_disk(pb::DiskRecord disk, const std::string& name);
  /// Follows the `put_disk` of a disk that was deleted, in its transaction.
  void finish_recovery(DiskId id);
  /// Replaces the retired record of the same identifier.
  void revive_disk(pb::DiskRecord disk);
  /// Removes a disk, deleted or not, with its snapshots. The servers drop the data that no clone
  /// uses, and refuse a reader.
  void purge_disk(pb::DiskRecord disk);
  /// Retires `disk`, whose snapshots pass to `successor`.
  void replace_disk(pb::DiskRecord disk, pb::DiskRecord successor);
  /// Removes the record, under any prefix, and makes the servers drop all its layers.
  void drop_disk(pb::DiskRecord disk);
  /// Removes the record of a reader, retired or not, and its revocation.
  void remove_reader(const pb::DiskRecord& reader);
  /// Also tells the servers of `disk.layers()`, and of a new size. Ends no attachment.
  void put_layers(pb::DiskRecord disk);
  /// Both in one transaction.
  void put_layers(pb::DiskRecord disk, pb::SnapshotRecord snapshot);
  void put_snapshot(pb::SnapshotRecord snapshot);
  void delete_snapshot(const pb::SnapshotRecord& snapshot);
  /// Makes the servers drop the data of a disk that has no record.
  void delete_orphan(DiskId id);
  void put_policy(pb::PolicyRecord policy);
  /// Keeps the revision, for a change that outdates no share.
  void put_policy_state(const pb::PolicyRecord& policy);
  void delete_policy(const std::string& name);
  /// Makes the operation fail unless the servers have room for the reserved space of its disks.
  void require_space() { requires_space_ = true; }
  /// Makes the operation wait for a commit, even if it changes nothing.
  void require_commit() { get_open_transaction(); }
  /// Follows a change, in its transaction, at most once. `action` is a predicate, such as "created
  /// disk a". `disk` is empty for a policy.
  void add_event(pb::EventRecord::Type type, const std::string& client_name,
                 const pb::DiskRecord& disk, std::string_view action, const std::string& host = {});

 private:
  friend class CatalogWriter;

  struct Transaction {
    std::vector<Mutation> mutations;
    std::vector<pb::EventRecord> events;
  };

  /// Returns a transaction with room for one disk's mutations and its event.
  std::vector<Mutation>& get_open_transaction();
  /// Returns 0 for a free name.
  DiskId get_name_holder(const std::string& name) const;
  /// Passes the name of `disk` to `next_holder`, which is 0 or `disk`. A deleted or retired disk
  /// has no name to pass.
  void assign_name(const pb::DiskRecord& disk, DiskId next_holder);
  /// Ends the readers of the snapshots of `disk`: all, or those that use `snapshot`.
  void end_readers(const pb::DiskRecord& disk, const pb::SnapshotRecord* snapshot = nullptr);
  /// Fails if an invariant is broken, or etcd would refuse a transaction.
  Result<> check_mutations() const;
  void add_record(std::vector<Mutation>& mutations, pb::DiskRecord disk);
  /// Removes the record of `disk` from its present key.
  void add_removal(std::vector<Mutation>& mutations, const pb::DiskRecord& disk);
  /// Replaces the disk's previous space reservation if that has changed, and notes it in `disk`.
  void add_space_reservation(std::vector<Mutation>& mutations, pb::DiskRecord& disk);
  void add_snapshot(std::vector<Mutation>& mutations, pb::SnapshotRecord snapshot);
  /// Leaves the record's previous key in place.
  void add_retired_record(std::vector<Mutation>& mutations, pb::DiskRecord disk);
  /// Replaces the disk's previous revocation, and notes that in `disk`.
  void add_revocation(std::vector<Mutation>& mutations, pb::DiskRecord& disk,
                      uint32_t minimum_attach_epoch, bool is_deleted);

  Leadership& leadership_;
  const Catalog& catalog_;
  uint64_t revision_;
  std::deque<Transaction> transactions_;
  /// The names that this change has written or removed.
  NameMap<DiskId> name_holders_;
  Result<> name_conflict_;
  /// Earlier sequence numbers are still uncommitted, so this change may append to no log.
  bool is_overtaking_ = false;
  SpaceDemand space_demand_;
  bool requires_space_ = false;
};

class CatalogWriter {
 public:
  /// Fills the change, or fails and changes nothing.
  using Planner = Callback<Result<>(CatalogChange&)>;

  CatalogWriter(EventLoop& loop, Leadership& leadership, Catalog& catalog, EventLog& events,
                SpaceHolder& space_holder)
      : leadership_(leadership),
        catalog_(catalog),
        events_(events),
        space_holder_(space_holder),
        start_timer_(loop, [this] { advance_operations(); }) {}

  /// Calls `on_done` after the catalog has changed, never inside this call. The caller bounds the
  /// number of operations in progress.
  void submit(Planner plan, Callback<void(Result<>)> on_done);
  /// Like `submit`, for a change of the record of `disk_name` alone, for which I/O waits. It
  /// overtakes the waiting operations, and the rest of a bulk change of other disks.
  void submit_urgent(const std::string& disk_name, Planner plan, Callback<void(Result<>)> on_done);
  /// Calls `on_confirmed` after the earlier operations, and after a commit that starts later than
  /// this call. Consecutive calls share that commit.
  void confirm_quorum(Task on_confirmed);

 private:
  struct PendingOperation {
    /// Empty once it has run.
    Planner plan;
    Callback<void(Result<>)> on_done;
    /// Not yet committed.
    std::deque<CatalogChange::Transaction> transactions;
    std::optional<uint64_t> space_hold_id;
    bool is_overtaking = false;
    /// The arguments of `confirm_quorum`. They run after `on_done`.
    std::vector<Task> quorum_callbacks;
  };
  struct UrgentOperation {
    std::string disk_key;
    PendingOperation operation;
  };

  bool can_overtake(const std::string& disk_key) const;
  void advance_operations();
  void hold_space(SpaceDemand demand);
  void commit_next_transaction();
  void finish_operation(Result<> result);

  Leadership& leadership_;
  Catalog& catalog_;
  EventLog& events_;
  SpaceHolder& space_holder_;
  std::deque<PendingOperation> operations_;
  std::deque<UrgentOperation> urgent_operations_;
  bool is_committing_ = false;
  Timer start_timer_;
};

}  // namespace flowdisk
