// Moves this server's hottest groups to its neighbors when reserved writes alone nearly fill the
// device, and have done so for as long as the move will take.
#pragma once

#include <array>
#include <vector>

#include "placement/hot_group_exchange.h"
#include "server/health/peer_monitor.h"

namespace flowdisk {

class HotGroupMover {
 public:
  HotGroupMover(const ServerContext& context, PeerMonitor& monitor);

 private:
  void end_interval();
  void report_load(const GroupWrites& writes, double seconds);
  /// Adds one interval to the overload. Returns false if the interval was not overloaded.
  bool track_overload(const GroupWrites& writes, Duration elapsed);
  /// Returns the hottest first.
  std::vector<HotGroup> list_hot_groups() const;
  /// Returns true if `server` can hold `byte_count` more during a move.
  bool has_room(ServerId server, double byte_count) const;
  void propose_exchange(std::vector<HotGroup> hot_groups);

  const ServerContext context_;
  PeerMonitor& monitor_;
  Time interval_start_ = context_.loop.now();
  /// Of the latest intervals, the newest first. A neighbor that compared itself with one low sample
  /// would pass a hot group back and forth.
  std::array<double, 8> utilizations_{};
  /// Of this server's groups, at the end of the latest interval.
  Epoch group_epoch_ = 0;
  /// Grows while the device is nearly full of due writes, and otherwise falls at the same rate.
  Duration evidence_{};
  /// The overloaded intervals since `evidence_` was 0.
  Duration overload_time_{};
  GroupWrites overload_writes_;
  bool is_proposing_ = false;
  Timer timer_{context_.loop, [this] { end_interval(); }};
};

}  // namespace flowdisk
