// Probes the routes on which no request waits, at a rate that does not depend on the number of
// servers. A `RouteSet` probes the others. See journal/connection-cost.md.
#pragma once

#include <map>

#include "replication/pool_view.h"

namespace flowdisk {

class RouteMonitor {
 public:
  /// Both arguments outlive the monitor.
  RouteMonitor(const PoolView& pool, std::string_view host_name);

  /// A network or forwarder usually fails for all servers at once, and its timeouts must not run
  /// one after another. Finds out whether the first hop of `route` has failed, and if so pings all
  /// routes that use it.
  void handle_overdue_ping(const Route& route);
  /// A server suspects a fault, and relies on the servers that this host reports as reached.
  void handle_echo_request();

 private:
  void run_rotation_step();
  void send_periodic_pings();

  const PoolView& pool_;
  const std::string_view host_name_;
  /// The next links of the rotations.
  size_t ping_index_ = pool_.loop.generate_random() % (1 << 16);
  size_t standby_index_ = ping_index_;
  size_t witness_index_ = ping_index_;
  uint64_t step_count_ = 0;
  std::map<FirstHop, Time> next_diagnosis_times_;
  Time next_refresh_time_;
  Timer rotation_timer_{pool_.loop, [this] { run_rotation_step(); }};
};

}  // namespace flowdisk
