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
  /// The connected hosts that do not answer requests for an echo.
  size_t unsupported_count = 0;

  bool has_most_hosts() const { return 2 * reached_count > connected_count; }
  bool has_lost_all_hosts() const { return reached_count == 0 && connected_count > 0; }
};

/// Any frame of a host that does not support echoes counts as a small one.
enum class EchoSize : uint8_t { kSmall, kLarge, kLargeIfSupported };

/// Counts the hosts that have recently returned an echo of that size, and not before the given
/// time. Also asks for new echoes, which a later call counts.
using HostSurvey = std::function<HostReach(EchoSize, Time)>;

}  // namespace flowdisk
