// What each I/O request needs of its group, in one cache line. The map spreads it over five.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "server/membership/map_replica.h"

namespace flowdisk {

struct alignas(64) LocalGroup {
  Epoch epoch = 0;
  /// These two are false unless `MapReplica::find_own_member` has a result.
  bool is_member = false;
  bool is_complete_member = false;
  bool is_epoch_unused = false;
  /// The members other than this server.
  absl::InlinedVector<ServerId, 4> partners;
};

class GroupTable {
 public:
  explicit GroupTable(const MapReplica& maps) : maps_(maps) {}

  /// `group` is in the current map. The result is valid until the map changes.
  const LocalGroup& get_group(GroupId group) {
    if (map_count_ != maps_.get_adopted_count()) {
      load_map();
    }
    FLOWDISK_CHECK(group < groups_.size());
    return groups_[group];
  }

 private:
  void load_map();

  const MapReplica& maps_;
  /// `MapReplica::get_adopted_count` of `groups_`.
  uint64_t map_count_ = 0;
  std::vector<LocalGroup> groups_;
};

}  // namespace flowdisk
