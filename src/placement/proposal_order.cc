#include "placement/proposal_order.h"

#include <algorithm>

#include "placement/machines.h"

namespace flowdisk {
namespace {

/// Times the square of the rank: few servers propose while etcd is merely slow.
constexpr Duration kRankDelay = 100ms;
/// A broken link has one or two observers, of any rank, and stalls their groups meanwhile.
constexpr Duration kLateDelay = 2s;
constexpr Duration kLateRankDelay = 30ms;

}  // namespace

Duration compute_proposal_delay(const pb::ClusterMap& map, const Neighborhood& neighborhood,
                                ServerId observer, ServerId suspect) {
  const Topology topology(map);
  const auto server_count = static_cast<ServerId>(map.servers_size());
  const auto get_order = [&](ServerId server) {
    return std::pair(topology.get_overlap(server, suspect),
                     (server + server_count - suspect) % server_count);
  };
  int rank = 0;
  for (ServerId server = 0; server < server_count; ++server) {
    rank += neighborhood.are_neighbors(server, suspect) && map.servers(server).is_up() &&
                    get_order(server) < get_order(observer)
                ? 1
                : 0;
  }
  return std::min(rank * rank * kRankDelay, kLateDelay + rank * kLateRankDelay);
}

}  // namespace flowdisk
