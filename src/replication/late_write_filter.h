// A *late write* is a write in doubt of the previous session that only a returning server has. It
// may have been acknowledged before the rollback of its other copy, so it should take effect. It
// can do that only in the sectors that this session has neither read nor changed. See
// journal/STALE-32-write-in-doubt-on-a-late-partner.md.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "placement/striping.h"
#include "protocol/cluster_map.pb.h"

namespace flowdisk {

class LateWriteFilter {
 public:
  /// In `map_epoch`, `server` has known no session between `previous_fence` and this one.
  void record_previous_fence(ServerId server, Epoch map_epoch, Session previous_fence);
  /// Precedes the session's first request to `group`.
  void start_group(const pb::ClusterMap& map, GroupId group);
  void handle_map(const pb::ClusterMap& map);
  /// `location` is plain.
  void record_access(const Striping::Location& location) {
    if (!groups_.empty()) {
      insert_range(location);
    }
  }
  /// No late write takes effect afterwards.
  void stop() {
    is_stopped_ = true;
    groups_.clear();
  }
  /// Returns the parts of the plain `location` in which a write of `session` may still take effect.
  std::vector<ByteRange> list_unaccessed_ranges(const Striping::Location& location,
                                                Session session) const;

 private:
  struct Group {
    /// The only server that has been uncompared.
    std::optional<ServerId> partner;
    /// The end of each accessed range by its offset. No two are adjacent.
    absl::btree_map<uint64_t, uint64_t> range_ends;
  };

  /// Returns false if no late write of `group` can take effect any more.
  static bool update_partner(const pb::Group& entry, Group& group);
  void insert_range(const Striping::Location& location);

  Session previous_fence_;
  /// The arguments of `record_previous_fence`, by server. 0 without a call.
  std::vector<Epoch> open_epochs_;
  absl::btree_map<GroupId, Group> groups_;
  /// Of `groups_`, and of those that have ended.
  size_t range_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace flowdisk
