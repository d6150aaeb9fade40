// Takes snapshots. The session that writes a disk freezes its layer first, and one change of the
// catalog then names that layer. A failure in between leaves only a layer that nothing uses.
// Even an unused disk gets a session, so that no metadata restore loses a seal or its size.
#pragma once

#include <list>

#include "manager/catalog/catalog_writer.h"
#include "runtime/network.h"

namespace flowdisk {

struct LeaderState;

struct SnapshotName {
  std::string disk;
  /// Empty seals the disk's layers without a snapshot.
  std::string name;

  std::string format() const { return disk + "@" + name; }
};

class SnapshotCreator {
 public:
  /// Receives the number of instants: the attached disks of one host share one.
  using DoneCallback = Callback<void(Result<size_t>)>;

  explicit SnapshotCreator(LeaderState& state);
  ~SnapshotCreator();

  /// Takes all of `names`, which are of different disks, or none. The caller bounds the operations.
  void create_snapshots(std::vector<SnapshotName> names, std::string client_name,
                        DoneCallback on_done);
  bool is_locked(DiskId disk) const { return locked_disks_.contains(disk); }
  void handle_reply(const Identity& peer, const pb::FreezeReply& reply);
  void handle_disconnected(const Identity& peer);

 private:
  struct Entry;
  struct Creation;
  struct Request {
    Identity peer;
    Creation* creation;
    std::vector<Entry*> entries;
  };

  /// A frozen disk overwrites nothing in place, so its reserved space must grow before the freeze.
  void hold_space(Creation& creation);
  void advance_creations();
  /// Returns the result once `creation` has ended.
  std::optional<Result<>> advance_creation(Creation& creation);
  /// Returns false while another creation has one of the disks.
  bool lock_disks(Creation& creation);
  Result<> freeze_layers(Creation& creation);
  void send_to_sealers(Creation& creation, std::span<Entry*> entries);
  void send_request(Creation& creation, Identity peer, std::span<Entry*> entries);
  void finish_request(const Request& request, const pb::FreezeReply& reply);
  /// Ends `creation` if `plan` fails.
  void submit_change(Creation& creation, CatalogWriter::Planner plan);
  void finish_change(Creation& creation, Result<> result);
  Result<> plan_sealer_epochs(const Creation& creation, CatalogChange& change) const;
  Result<> plan_snapshots(Creation& creation, CatalogChange& change) const;
  Result<> check_creation(const Creation& creation) const;

  LeaderState& state_;
  std::list<Creation> creations_;
  /// The snapshots of one disk are committed in the order of their layers.
  DiskIdSet locked_disks_;
  std::map<uint64_t, Request> requests_;
  uint64_t last_request_id_ = 0;
  size_t next_sealer_index_ = 0;
  Timer advance_timer_;
};

}  // namespace flowdisk
