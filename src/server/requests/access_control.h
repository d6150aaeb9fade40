// Decides which host may use which disk: attachment tokens, revocations and fences.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <string>

#include "base/lifetime.h"
#include "protocol/client.pb.h"
#include "protocol/frame.h"
#include "protocol/metadata_keys.h"
#include "runtime/event_loop.h"
#include "runtime/metadata_store.h"
#include "server/limits/policy_member_cache.h"
#include "server/membership/log_cursor.h"
#include "server/requests/revocation_table.h"

namespace flowdisk {

class AccessControl {
 public:
  /// `on_polled` runs after each read of the revocations, before they are saved.
  AccessControl(EventLoop& loop, MetadataStore& metadata, BlockStore& store, Task on_polled);

  /// Starts to read etcd, which must hold this server's pool by now. `restore_epoch` is that of its
  /// map.
  void start(uint32_t restore_epoch);
  /// Lets revocations change the store. A commit before the server has joined would raise the
  /// durable position, and could hide a rollback.
  void handle_joined();
  /// Returns true once the secret and all revocations have been read. `open_session` requires that.
  bool is_loaded() const { return is_loaded_; }
  /// Empty until it has been read.
  const std::string& get_secret() const { return secret_; }
  /// Raises the disk's fence and authorizes the session on this process. Fails with
  /// `ErrorCode::kConflict` if another session owns the disk.
  Result<> open_session(const pb::OpenRequest& request, const std::string& host_name);
  /// Returns true if `session` is the first, and so the lowest, writing session of `disk` that this
  /// process has authorized.
  bool is_first_session(DiskId disk, Session session) const {
    const auto entry = first_sessions_.find(disk);
    return entry != first_sessions_.end() && entry->second == session;
  }
  /// Returns `kOk`, `kNotOpen` or `kFenced`.
  IoStatus check_session(DiskId disk, Session session, const std::string& host_name) const;
  /// Returns true if `check_session` accepts the session, and its view is not read-only.
  bool may_write(DiskId disk, Session session, const std::string& host_name) const {
    return check_session(disk, session, host_name) == IoStatus::kOk &&
           !get_view(disk).is_read_only();
  }
  /// Also checks the request's layer, which may be `kSealed`, and the session's view.
  IoStatus check_request(const IoRequest& request, const std::string& host_name) const;
  /// Returns the view of the session that `check_session` accepts for `disk`. Valid until the next
  /// call that is not const.
  const pb::DiskView& get_view(DiskId disk) const;
  bool is_deleted(DiskId disk) const { return revocations_.is_purged(disk); }
  const RevocationTable& get_revocations() const { return revocations_; }
  /// Returns the sequence number of the latest revocation that has been applied, or 0.
  uint64_t get_revocation_sequence() const { return revocation_cursor_.get_sequence(); }
  /// Returns the lowest attach epoch that neither a revocation nor the fence refuses.
  uint32_t get_minimum_attach_epoch(DiskId disk) const;
  /// Returns an empty string unless a host has opened the disk on this process, and still may.
  std::string get_owner_name(DiskId disk) const;
  PolicyMemberCache& get_policy_members() { return policy_members_; }
  SessionHistory& get_history() { return history_; }
  LayerRegistry& get_layers() { return history_.get_layers(); }

 private:
  struct Owner {
    uint32_t attach_epoch = 0;
    std::string host_name;
    /// Null for the default.
    std::unique_ptr<const pb::DiskView> view;

    const pb::DiskView& get_view() const { return view ? *view : pb::DiskView::default_instance(); }
  };

  /// Includes the revocation of a reader's series.
  bool is_revoked(DiskId disk, uint32_t attach_epoch, const pb::DiskView& view) const;
  /// Returns false if the disk, or a snapshot of `view`, has been deleted.
  bool is_view_intact(DiskId disk, const pb::DiskView& view) const;
  void merge_layers(const pb::OpenRequest& request);
  void drop_expired_readers();
  void poll();
  void read_revocations();
  void handle_revocations(const std::vector<MetadataEntry>& entries);
  void apply_revocation(const pb::Revocation& revocation);

  EventLoop& loop_;
  MetadataStore& metadata_;
  BlockStore& store_;
  Task on_polled_;
  SessionHistory history_{store_};
  std::string secret_;
  LogCursor revocation_cursor_{kRevocationPrefix};
  bool is_loaded_ = false;
  bool has_joined_ = false;
  absl::flat_hash_map<DiskId, Owner> owners_;
  /// Unlike `owners_`, it keeps the disks whose sessions are revoked.
  absl::flat_hash_map<DiskId, Session> first_sessions_;
  /// When each read-only session was opened, ascending.
  std::deque<std::pair<Time, DiskId>> reader_open_times_;
  RevocationTable revocations_{store_, history_};
  PolicyMemberCache policy_members_{loop_};
  Timer poll_timer_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
