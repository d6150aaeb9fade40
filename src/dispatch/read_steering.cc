#include "dispatch/read_steering.h"

#include <algorithm>
#include <limits>

namespace flowdisk {
namespace {

/// Each delay is multiplied by a random factor from 1 to this value. All hosts see the same loads,
/// and would otherwise all move to the same server at once.
constexpr double kMaxDelayJitter = 4;

}  // namespace

std::optional<ServerId> choose_read_server(EventLoop& loop, const PoolClient& pool,
                                           const DiskSession& session, GroupId group) {
  const pb::ClusterMap& map = *pool.get_map();
  std::optional<ServerId> best_server;
  double best_delay = 0;
  for (const pb::Member& member : map.groups(static_cast<int>(group)).members()) {
    const ServerId server = member.server();
    if (member.state() != pb::Member::COMPLETE || !map.servers(static_cast<int>(server)).is_up()) {
      continue;
    }
    const ServerState& state = pool.get_server_state(server);
    double delay = std::numeric_limits<double>::infinity();
    if (state.route != RouteKind::kNone && !state.is_unresponsive) {
      const double jitter =
          1 + (kMaxDelayJitter - 1) * static_cast<double>(loop.generate_random()) * 0x1p-64;
      delay = jitter * (1 + session.get_outstanding_units(server));
    }
    if (!best_server || delay < best_delay) {
      best_delay = delay;
      best_server = server;
    }
  }
  return best_server;
}

}  // namespace flowdisk
