// This server's part in planned restarts: it announces its own, and ends those of the others
// when their timeouts expire.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "server/health/peer_monitor.h"

namespace flowdisk {

class RestartCoordinator {
 public:
  RestartCoordinator(const ServerContext& context, const PeerMonitor& monitor);

  /// Leaves the pool with `timeout`. Runs `on_done` within 3 s, or 30 s in a large pool, also if
  /// that is refused or etcd does not answer. Only the first call counts.
  void leave_pool(Duration timeout, Task on_done);
  /// Returns true from `leave_pool` on.
  bool is_leaving() const { return own_timeout_.has_value(); }

 private:
  struct Absence {
    /// From the map. A new value starts a new timeout.
    std::pair<uint64_t, uint32_t> incarnation_and_timeout;
    Time deadline;
  };

  void propose_leave();
  std::optional<pb::ClusterMap> compute_leave();
  void review_absences();
  /// Also starts the timeouts of the restarts that are new in the map.
  std::vector<ServerId> list_expired_servers();

  const ServerContext context_;
  const PeerMonitor& monitor_;
  std::optional<Duration> own_timeout_;
  bool is_refused_ = false;
  Task on_left_;
  std::map<ServerId, Absence> absences_;
  Timer exit_timer_{context_.loop, [this] { on_left_(); }};
  Timer review_timer_{context_.loop, [this] { review_absences(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
