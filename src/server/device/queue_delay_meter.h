// Measures the queueing delay in this server's own network and CPU, from its peers' heartbeats.
// The delay that hosts report cannot tell it from a queue that they share elsewhere.
#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"
#include "protocol/client.pb.h"

namespace flowdisk {

class QueueDelayMeter {
 public:
  /// `lag` is how late the loop has started a round of heartbeats.
  void record_round(Duration lag, Time now);
  void record_round_trip(ServerId peer, Duration round_trip, Time now);

  /// As of the latest round. A round trip can fit between two pauses of a starved loop.
  Duration get_delay() const { return std::max(delay_, mean_lag_); }
  /// The heartbeats' delay without the jitter, which is up to twice the lowest delay that this
  /// process has seen.
  Duration get_standing_delay() const { return delay_ - 2 * std::min(delay_ / 2, lowest_delay_); }
  pb::Resource get_resource() const;

 private:
  struct Peer {
    Duration shortest_round_trip = Duration::max();
    Duration mean_delay{};
    Time reply_time = Time::min();
  };

  std::vector<Peer> peers_;
  Duration mean_lag_{};
  Duration delay_{};
  Duration lowest_delay_ = Duration::max();
  /// The rounds in which a peer had replied recently.
  int64_t round_count_ = 0;
};

}  // namespace flowdisk
