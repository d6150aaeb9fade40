// Measures the queueing delay in this server's own network and CPU, from its peers' heartbeats.
// The delay that hosts report cannot tell it from a queue that they share elsewhere.
#pragma once

#include <vector>

#include "base/types.h"
#include "protocol/client.pb.h"

namespace flowdisk {

class QueueDelayMeter {
 public:
  /// `lag` is how late the loop has started a round of heartbeats.
  void record_round(Duration lag, Time now);
  void record_round_trip(ServerId peer, Duration round_trip, Time now);

  /// As of the latest round.
  Duration get_delay() const { return delay_; }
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
};

}  // namespace flowdisk
