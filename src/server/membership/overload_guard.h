// Makes a slow server take groups back while the reservations saturate the servers in full service.
// The committer cannot foresee this when it grants a leave: the load may rise, and a server counts
// a request as reserved only if it has waited for its deadline. See
// journal/QOS-64-leaves-exceed-capacity.md.
#pragma once

#include "server/health/speed_monitor.h"

namespace flowdisk {

class OverloadGuard {
 public:
  OverloadGuard(const ServerContext& context, const PeerMonitor& monitor, const SpeedMonitor& speed)
      : context_(context), monitor_(monitor), speed_(speed) {}

  /// Precedes the other call of each review.
  void update_state();
  /// Returns the fewest quarters of its groups that this server must serve, however slow it is.
  uint32_t get_required_quarters() const { return required_quarters_; }

 private:
  /// Returns true if reservations saturate the neighbors that serve all of their groups, and this
  /// server can relieve them. Within the fixed limit, one that serves no group stays out.
  bool should_take_groups() const;
  /// Returns false if a measurement puts this server below `kMinServingSpeed` of `peers`.
  bool has_serving_speed(const pb::SpeedReport& peers) const;
  /// Extrapolates the units per second of all servers from this one and its neighbors.
  double estimate_pool_throughput() const;

  const ServerContext context_;
  const PeerMonitor& monitor_;
  const SpeedMonitor& speed_;
  Time update_time_ = context_.loop.now();
  uint32_t required_quarters_ = 0;
  /// When `required_quarters_` last rose, and the pool's throughput at that time.
  Time step_time_;
  double saturated_throughput_ = 0;
  /// Each grows while its condition holds, and otherwise shrinks as fast.
  Duration saturation_duration_{};
  Duration low_throughput_duration_{};
  /// How many consecutive steps have lowered the pool's throughput.
  int failure_count_ = 0;
};

}  // namespace flowdisk
