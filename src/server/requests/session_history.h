// What this process knows about each disk's recent sessions, beyond the stored fence. It proves for
// most in-doubt writes that no later session has read past them. A restart forgets it, which can
// only add disputes (server/sync/dispute_ledger.h).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "server/layers/layer_registry.h"
#include "server/limits/limit_record_table.h"
#include "store/block_store.h"

namespace flowdisk {

/// A source's fences at a time after this server joined the group, ascending by disk. A lower
/// session is superseded.
using FenceSnapshot = std::vector<std::pair<DiskId, Session>>;

inline bool is_superseded(const FenceSnapshot& fences, const Extent& extent) {
  const auto fence = std::ranges::lower_bound(fences, std::pair(extent.disk, Session{}));
  return fence != fences.end() && fence->first == extent.disk &&
         extent.version.session < fence->second;
}

struct RecentSessions {
  /// See `SessionHistory::get_predecessor`.
  Session predecessor;
  /// Of the latest sessions, in ascending order.
  absl::InlinedVector<Version, 1> watermarks;
};

class SessionHistory {
 public:
  explicit SessionHistory(BlockStore& store) : store_(store) {}

  /// Raises the stored fence. `predecessor` bounds the lower sessions that another server has seen.
  void raise_fence(DiskId disk, Session session, Session predecessor = {});
  /// Returns a bound on the sessions below the fence: the fence itself if none is known.
  Session get_predecessor(DiskId disk) const;
  /// Also advances the store's watermark.
  void advance_watermark(DiskId disk, Version watermark);
  bool is_acknowledged(DiskId disk, Version version) const;
  bool has_watermark(DiskId disk) const;
  absl::flat_hash_map<DiskId, Version> list_latest_watermarks() const;
  void drop_disk(DiskId disk);
  /// The fences carry it to other servers.
  LayerRegistry& get_layers() { return layers_; }
  const LayerRegistry& get_layers() const { return layers_; }
  LimitRecordTable& get_limit_records() { return limit_records_; }

  /// These three serve server/sync/fence_transfer.h. `fence` is the stored one.
  FenceSnapshot list_fences() const;
  RecentSessions get_recent_sessions(DiskId disk, Session fence) const;
  /// Takes over what another server knows of `disk`.
  void adopt_fence(DiskId disk, Session session, const RecentSessions& recent);

  /// Keeps the first `fences` that a complete member has sent in the membership of `join_epoch`.
  void record_join(GroupId group, Epoch join_epoch, std::shared_ptr<const FenceSnapshot> fences);
  void drop_join(GroupId group) { joins_.erase(group); }
  /// Returns true if every session after that of `extent` has fenced `group` with this server,
  /// which has been a member since `join_epoch`, and so has listed `extent` if it was in doubt.
  bool is_listed_to_later_sessions(GroupId group, Epoch join_epoch, const Extent& extent) const;

 private:
  struct Disk {
    /// `predecessor` is valid while this is the stored fence.
    Session fence;
    Session predecessor;
    /// Of the latest sessions, in ascending order.
    absl::InlinedVector<Version, 1> watermarks;
  };
  struct Join {
    Epoch epoch = 0;
    std::shared_ptr<const FenceSnapshot> fences;
  };

  BlockStore& store_;
  LayerRegistry layers_{store_};
  LimitRecordTable limit_records_;
  absl::flat_hash_map<DiskId, Disk> disks_;
  absl::flat_hash_map<GroupId, Join> joins_;
};

}  // namespace flowdisk
