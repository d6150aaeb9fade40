// Reports this server's need for space to its peers, sets its `DataLimit`, and moves groups away
// before it becomes full.
#pragma once

#include <array>
#include <vector>

#include "protocol/control.pb.h"
#include "server/sync/sync_planner.h"

namespace flowdisk {

class SpaceBalancer {
 public:
  SpaceBalancer(const ServerContext& context, PeerMonitor& monitor, const SyncPlanner& planner);

  /// Adds what the manager needs to know about space.
  void describe_space(pb::ServerReport& report) const;

 private:
  void review_space();
  void update_data_limit();
  double get_growth_bytes() const;
  /// Returns the space that each group will take here, reserved space included: 0 unless this
  /// server stays a member. Updates `needed_data_bytes_`.
  std::vector<double> estimate_group_bytes();
  std::optional<pb::ClusterMap> compute_next_map();

  const ServerContext context_;
  PeerMonitor& monitor_;
  const SyncPlanner& planner_;
  /// Without reserved space: now, and at the last two reviews, oldest first.
  double needed_data_bytes_ = 0;
  std::array<double, 2> earlier_data_bytes_{};
  /// The same for the used bytes.
  std::array<double, 2> earlier_used_bytes_{};
  Timer timer_{context_.loop, [this] { review_space(); }};
};

}  // namespace flowdisk
