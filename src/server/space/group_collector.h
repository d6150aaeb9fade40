// Drops the data of the groups that have moved away from this server.
#pragma once

#include <map>
#include <vector>

#include "server/repair/redundancy_check.h"

namespace flowdisk {

class GroupCollector {
 public:
  GroupCollector(const ServerContext& context, PeerLinks& links);

 private:
  void drop_unneeded_groups();
  void start_checks();
  void finish_check(GroupId group, bool is_redundant);
  bool is_unneeded(GroupId group) const;

  const ServerContext context_;
  PeerLinks& links_;
  /// For each group, the latest time at which it was needed or empty.
  std::vector<Time> needed_times_;
  /// For each group, the earliest time of its next check.
  std::vector<Time> check_times_;
  /// The groups whose retention time has passed, and that wait for their check.
  std::vector<GroupId> expired_groups_;
  std::map<GroupId, RedundancyCheck> checks_;
  /// The latest time at which this server was not up.
  Time down_time_ = context_.loop.now();
  Timer timer_{context_.loop, [this] { drop_unneeded_groups(); }};
};

}  // namespace flowdisk
