// Tests the device of a server that is down for a device problem, and so has no traffic that would
// show a recovery.
#pragma once

#include <optional>

#include "server/health/peer_monitor.h"

namespace flowdisk {

/// Long enough to use up the burst that a throttled device allows.
inline constexpr Duration kProbationTime = 5s;

class DeviceProbation {
 public:
  DeviceProbation(const ServerContext& context, const PeerMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  /// Alternates capacity probes and batches of durable writes until they have passed for 5 s from
  /// now, or the server is up.
  void restart();
  bool is_running() const { return end_time_.has_value(); }

 private:
  void probe_capacity();
  void submit_writes();
  void complete_write();

  const ServerContext context_;
  const PeerMonitor& monitor_;
  std::optional<Time> end_time_;
  int pending_write_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace flowdisk
