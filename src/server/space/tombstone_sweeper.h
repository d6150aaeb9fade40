// Merges, in the background, the tombstones that `TombstoneMerger` could not merge at their
// request, and those that a copy or an earlier process has left.
//
// A run may be merged only if it hides no write of data that is, or will be, acknowledged:
//
// 1. A round takes a snapshot of the watermarks, and merges only lower versions. Each lower write
//    was acknowledged before the snapshot, or never will be. That includes earlier sessions,
//    because a session writes only once its predecessor has ended or is fenced in every group.
// 2. The round starts after etcd has confirmed the map. An evicted server gets watermarks too, and
//    its old map would show it as complete although it has missed such a write.
// 3. In that map and any later one, a complete member has all of those writes, and so do the
//    members of a group with live data together. Unless this server is complete and the group needs
//    no tombstones, a run therefore ends at any member's extent other than a confirmed tombstone.
// 4. While the group has uncompared servers, every member may lack such a write. A run then covers
//    a gap only after the disk's host has sent a sparse trim, which it does not while it suspects a
//    rollback.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "server/membership/peer_links.h"
#include "server/server_context.h"

namespace flowdisk {

class TombstoneSweeper {
 public:
  TombstoneSweeper(const ServerContext& context, PeerLinks& links)
      : context_(context), links_(links) {}

  /// Starts to sweep the groups that need it, unless a round is active. Called periodically.
  void start_round();
  /// `group` has a new tombstone whose merge was deferred.
  void request_sweep(GroupId group);
  /// `group` has a new tombstone. Its merge has seen only the cached neighbors, so a store with its
  /// index on the device sweeps the group once it `has_excess_tombstones`, or after many trims.
  void record_trim(GroupId group);
  /// Precedes both for a trim with `kIoFlagSparseZero`.
  void permit_gaps(GroupId group, DiskId disk);
  bool has_unswept_groups() const;

 private:
  struct Membership {
    Epoch group_epoch = 0;
    bool is_complete = false;
    bool needs_tombstones = false;
    bool has_uncompared_servers = false;

    bool needs_other_members() const { return !is_complete || needs_tombstones; }
    bool operator==(const Membership&) const = default;
  };
  /// Consecutive extents of the round's first group.
  struct Batch {
    ExtentKey start;
    /// The batch overlaps its predecessor, unless it would then reach no further.
    ExtentKey previous_end;
    ExtentKey end;
    RangePin pin;
    std::vector<ServerId> unscanned_members;
    /// Where another member has an extent other than a confirmed tombstone. Ascending and disjoint.
    absl::flat_hash_map<DiskId, std::vector<ByteRange>> excluded_ranges;
  };

  std::optional<Membership> find_membership(GroupId group) const;
  /// The scans of other members are worth their cost only while `has_excess_tombstones`.
  bool can_sweep(GroupId group) const;
  bool is_swept(GroupId group) const;
  void run_step();
  void load_batch();
  void start_batch(const Result<RangePin>& pin);
  void scan_next_member();
  void handle_scan_reply(const pb::SyncReply& reply);
  std::vector<Extent> list_mergeable_runs(std::span<const Extent> extents) const;
  void finish_batch();
  void finish_group(bool is_complete);
  Version get_watermark(DiskId disk) const;

  const ServerContext context_;
  PeerLinks& links_;
  /// The membership in which each group's latest sweep was scheduled, unless it needs another one.
  std::map<GroupId, Membership> swept_memberships_;
  /// The groups with runs of each disk for which this process has had no watermark.
  absl::btree_map<DiskId, absl::btree_set<GroupId>> groups_without_watermark_;
  /// The group epoch of the latest `permit_gaps`, in the groups with uncompared servers.
  absl::btree_map<std::pair<GroupId, DiskId>, Epoch> gap_permits_;
  absl::btree_set<GroupId> trimmed_groups_;
  /// Since `trimmed_groups_` was empty.
  uint64_t trim_count_ = 0;
  /// The remaining groups of the round.
  std::deque<std::pair<GroupId, Membership>> round_;
  absl::flat_hash_map<DiskId, Version> watermarks_;
  Time snapshot_time_;
  bool is_confirming_map_ = false;
  Batch batch_;
  /// The end of the batch, unless a member's scan has ended earlier.
  ExtentKey local_end_;
  Timer timer_{context_.loop, [this] { run_step(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
