#include "dispatch/read_steering.h"

#include <algorithm>

namespace flowdisk {
namespace {

constexpr double kMinHeadroomFraction = 0.01;
constexpr Duration kMaxLoadAge = 500ms;
/// The transit time that halves a score.
constexpr Duration kHalvingTime = 10ms;
/// Each score is multiplied by a random factor from 1 to this value. All hosts see the same loads,
/// and would otherwise all move to the same server at once.
constexpr double kMaxScoreJitter = 4;

/// Returns the units per second that reservations leave on a server.
double get_headroom(const ServerLoad& load) {
  const double fraction = std::max(kMinHeadroomFraction, 1 - load.reserved_permille / 1000.0);
  return std::max(1U, load.capacity_units) * fraction;
}

/// Returns the divisor of a score. It is steep because a server with a slow network has an idle
/// device.
double get_transit_penalty(const ServerState& state, Time now) {
  // Without a request in flight, no reply will tell that a queue has drained.
  const Duration drain_time = state.outstanding_units == 0 ? now - state.reply_time : 0s;
  const double ratio =
      std::max(0.0, to_seconds(state.transit_time - drain_time)) / to_seconds(kHalvingTime);
  return 1 + ratio * ratio * ratio * ratio;
}

}  // namespace

std::optional<ServerId> choose_read_server(EventLoop& loop, const PoolClient& pool,
                                           const DiskSession& session, GroupId group) {
  const pb::ClusterMap& map = *pool.get_map();
  std::optional<ServerId> best_server;
  double best_score = -1;
  for (const pb::Member& member : map.groups(static_cast<int>(group)).members()) {
    const ServerId server = member.server();
    if (member.state() != pb::Member::COMPLETE || !map.servers(static_cast<int>(server)).is_up()) {
      continue;
    }
    const ServerState& state = pool.get_server_state(server);
    double score = 0;
    if (state.route != RouteKind::kNone && !state.is_unresponsive) {
      // Loads arrive only with replies, so a server that the host avoids needs a read now and then.
      const bool is_load_unknown =
          state.outstanding_units == 0 && loop.now() - state.reply_time > kMaxLoadAge;
      const double headroom = is_load_unknown ? UINT32_MAX : get_headroom(state.load);
      const double jitter =
          1 + (kMaxScoreJitter - 1) * static_cast<double>(loop.generate_random()) * 0x1p-64;
      // The square outweighs the queue lengths, and so leaves a slow server to the writes.
      score = jitter * headroom * headroom / (1 + session.get_outstanding_units(server)) /
              get_transit_penalty(state, loop.now());
    }
    if (score > best_score) {
      best_score = score;
      best_server = server;
    }
  }
  return best_server;
}

}  // namespace flowdisk
