// Decides which host may use which disk: attachment tokens, revocations and fences.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/lifetime.h"
#include "protocol/client.pb.h"
#include "protocol/frame.h"
#include "runtime/event_loop.h"
#include "runtime/metadata_store.h"
#include "server/membership/metadata_log.h"
#include "server/requests/session_history.h"

namespace flowdisk {

class AccessControl {
 public:
  AccessControl(EventLoop& loop, MetadataStore& metadata, BlockStore& store);

  /// Starts to read etcd, which must hold this server's pool by now.
  void start() { secret_timer_.start_soon(); }
  /// Returns true once the secret and all revocations have been read. `open_session` requires that.
  bool is_loaded() const { return revocation_log_.has_caught_up(); }
  /// Raises the disk's fence and authorizes the session on this process. Fails with
  /// `ErrorCode::kConflict` if another session owns the disk.
  Result<> open_session(const pb::OpenRequest& request, const std::string& host_name);
  /// Returns `kOk`, `kNotOpen` or `kFenced`.
  IoStatus check_session(DiskId disk, Session session, const std::string& host_name) const;
  /// Also checks the request's layer, which may be `kRetryLater`, and the session's view.
  IoStatus check_request(const IoRequest& request, const std::string& host_name) const;
  /// Requires that `check_session` succeeds for the disk. Valid until the next call that is not
  /// const.
  const pb::DiskView& get_view(DiskId disk) const { return owners_.at(disk).view; }
  bool is_deleted(DiskId disk) const;
  /// Returns the lowest attach epoch that neither a revocation nor the fence refuses.
  uint32_t get_minimum_attach_epoch(DiskId disk) const;
  /// Returns an empty string unless a host has opened the disk on this process, and still may.
  std::string get_owner_name(DiskId disk) const;
  SessionHistory& get_history() { return history_; }
  LayerRegistry& get_layers() { return history_.get_layers(); }

 private:
  struct Owner {
    uint32_t attach_epoch = 0;
    std::string host_name;
    pb::DiskView view;
  };

  /// Returns false if the disk, or a snapshot of `view`, has been deleted.
  bool is_view_intact(DiskId disk, const pb::DiskView& view) const;
  void merge_layers(const pb::OpenRequest& request);
  void read_secret();
  void apply_revocation(const MetadataEntry& entry);

  MetadataStore& metadata_;
  BlockStore& store_;
  SessionHistory history_{store_};
  std::string secret_;
  MetadataLog revocation_log_;
  absl::flat_hash_map<DiskId, Owner> owners_;
  absl::flat_hash_map<DiskId, uint32_t> minimum_attach_epochs_;
  Timer secret_timer_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
