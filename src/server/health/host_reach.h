// When the servers cannot tell which side of a network fault is the faulty one, the hosts decide.
#pragma once

#include <functional>
#include <set>

#include "base/types.h"

namespace flowdisk {

struct HostReach {
  /// The hosts that have a connection, direct or forwarded, which may have fallen silent.
  size_t connected_count = 0;
  size_t reached_count = 0;
  /// The servers to which most of the connected hosts report a route.
  std::set<ServerId> reached_servers;

  bool has_lost_all_hosts() const { return reached_count == 0 && connected_count > 0; }
};

/// Counts the hosts that have recently returned a large echo, and not before the given time. Also
/// asks for new echoes, which a later call counts.
using HostSurvey = std::function<HostReach(Time)>;

}  // namespace flowdisk
