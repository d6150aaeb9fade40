// Reports this server's need for space to its peers, sets its `DataLimit`, and moves groups away
// before it becomes full.
#pragma once

#include <array>
#include <vector>

#include "server/sync_planner.h"

namespace flowdisk {

class SpaceBalancer {
 public:
  SpaceBalancer(const ServerContext& context, PeerMonitor& monitor, const SyncPlanner& planner);

 private:
  void review_space();
  void update_data_limit();
  /// Returns the space that each group will take here: 0 unless this server stays a member.
  std::vector<double> estimate_group_bytes() const;
  std::optional<pb::ClusterMap> compute_next_map();

  const ServerContext context_;
  PeerMonitor& monitor_;
  const SyncPlanner& planner_;
  /// The needed bytes at the last two reviews, oldest first.
  std::array<double, 2> earlier_needed_bytes_{};
  Timer timer_{context_.loop, [this] { review_space(); }};
};

}  // namespace flowdisk
