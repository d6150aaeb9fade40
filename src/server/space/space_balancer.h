// Reports this server's need for space to its peers, sets its `DataLimit`, and moves groups away
// before it becomes full.
#pragma once

#include <array>
#include <vector>

#include "placement/rebuild_space.h"
#include "protocol/control.pb.h"
#include "server/layers/extent_collector.h"
#include "server/sync/sync_planner.h"

namespace flowdisk {

class SpaceBalancer {
 public:
  SpaceBalancer(const ServerContext& context, PeerMonitor& monitor, SyncPlanner& planner,
                const ExtentCollector& collector);

  /// Sets the fields of `report` that describe this server's space.
  void report_space(pb::ServerReport& report, bool has_unmerged_tombstones);
  /// The next report has the reply, so that it agrees with the totals.
  void request_disk_usages(const pb::DiskUsageRequest& request) { usage_request_ = request; }

 private:
  void review_space();
  void update_data_limit();
  uint64_t count_data_bytes() const;
  /// See `pb::DiskUsages`.
  uint64_t count_discarded_bytes(const pb::DiskUsageRequest& request) const;
  /// Returns the ratio of the store's used bytes to its data bytes.
  double compute_metadata_factor() const;
  /// Returns the space that each group will take here, with its reserved space: 0 unless this
  /// server is a home server of the group or stays a member. `capacity_factor` is this server's.
  std::vector<double> estimate_group_bytes(double capacity_factor) const;
  std::optional<pb::ClusterMap> compute_next_map();

  const ServerContext context_;
  PeerMonitor& monitor_;
  SyncPlanner& planner_;
  const ExtentCollector& collector_;
  RebuildSpace rebuild_space_;
  /// An active server has not reported its capacity since this process started.
  bool is_limit_estimated_ = true;
  /// See `pb::ServerReport`.
  bool is_limit_reduced_ = false;
  std::optional<pb::DiskUsageRequest> usage_request_;
  /// The needed bytes at the last two reviews, oldest first.
  std::array<double, 2> earlier_needed_bytes_{};
  Timer timer_{context_.loop, [this] { review_space(); }};
};

}  // namespace flowdisk
