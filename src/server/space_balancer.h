// Reports this server's need for space to its peers, and moves groups away before it becomes full.
#pragma once

#include <vector>

#include "server/sync_planner.h"

namespace flowdisk {

class SpaceBalancer {
 public:
  SpaceBalancer(const ServerContext& context, PeerMonitor& monitor, const SyncPlanner& planner);

 private:
  void review_space();
  /// Returns the space that each group will take here: 0 unless this server stays a member.
  std::vector<double> estimate_group_bytes() const;
  std::optional<pb::ClusterMap> compute_next_map();

  const ServerContext context_;
  PeerMonitor& monitor_;
  const SyncPlanner& planner_;
  Timer timer_{context_.loop, [this] { review_space(); }};
};

}  // namespace flowdisk
