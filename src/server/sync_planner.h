// Makes this server's store follow the map: copies fences, schedules the synchronization of each
// incomplete membership, and commits the promotions.
#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <memory>
#include <optional>

#include "server/group_sync.h"
#include "server/peer_monitor.h"

namespace flowdisk {

class SyncPlanner {
 public:
  SyncPlanner(const ServerContext& context, PeerMonitor& monitor);

  /// Returns true if this incomplete member may accept the group's writes.
  bool has_copied_fences(GroupId group) const;
  uint64_t get_copied_bytes() const { return copied_bytes_; }
  uint64_t estimate_remaining_bytes() const;
  /// Returns by how much the source's copy of `group` was larger than the local one is.
  uint64_t estimate_missing_bytes(GroupId group) const;
  void handle_map();

 private:
  /// One incomplete membership.
  struct Entry {
    Epoch join_epoch = 0;
    bool has_copied_fences = false;
    /// No value while the group has no usable source.
    std::optional<SyncPlan> plan;
    /// Of `plan`'s source.
    std::shared_ptr<const FenceSnapshot> fences;
    std::unique_ptr<GroupSync> sync;
    bool is_synchronized = false;
    Time retry_time;
    uint64_t source_bytes = 0;
    uint64_t remaining_bytes = 0;
  };

  void update_entry(GroupId group, const pb::Member& member);
  void schedule_work();
  void request_fences();
  void handle_fences(ServerId source, const pb::SyncReply& reply);
  void start_syncs();
  void start_sync(GroupId group, Entry& entry);
  void propose_promotions();

  const ServerContext context_;
  PeerMonitor& monitor_;
  std::map<GroupId, Entry> entries_;
  absl::btree_set<ServerId> sources_with_fence_request_;
  bool is_promoting_ = false;
  uint64_t copied_bytes_ = 0;
  Timer work_timer_{context_.loop, [this] { schedule_work(); }};
  Timer promotion_timer_{context_.loop, [this] { propose_promotions(); }};
};

}  // namespace flowdisk
