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

/// The hosts that return a large echo, or do not support echoes. A failed host stays connected for
/// up to 40 s, so only the peers' counts tell it from a host that this server alone cannot reach.
struct EchoCounts {
  size_t own_count = 0;
  /// The highest number of hosts that are connected to this server or to a peer.
  size_t connected_count = 0;
  /// The highest `own_count` that a peer reports.
  size_t peer_count = 0;
  bool has_all_reports = true;

  bool needs_comparison() const { return own_count > 0 && 2 * own_count <= connected_count; }
  /// Returns true for under half of the hosts, unless no peer does substantially better.
  bool is_deficient() const {
    return 2 * own_count < connected_count &&
           (2 * own_count <= peer_count || 2 * peer_count >= connected_count);
  }
  /// Also returns true if a missing report could show that, or a peer has twice as many hosts.
  bool may_be_deficient() const {
    return is_deficient() || (2 * own_count < connected_count && !has_all_reports) ||
           (needs_comparison() && 2 * own_count <= peer_count);
  }
};

/// Any frame of a host that does not support echoes counts as a small one.
enum class EchoSize : uint8_t { kSmall, kLarge, kLargeIfSupported };

/// Counts the hosts that have recently returned an echo of that size, and not before the given
/// time. Also asks for new echoes, which a later call counts.
using HostSurvey = std::function<HostReach(EchoSize, Time)>;

}  // namespace flowdisk
