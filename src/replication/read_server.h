// The choice among the copies that can serve a read.
#pragma once

#include <optional>

#include "placement/merge.h"

namespace flowdisk {

/// Returns the first member with the lowest `compute_cost(server)`, or nothing if none can serve.
std::optional<ServerId> choose_read_server(const pb::ClusterMap& map, const pb::Group& group,
                                           auto compute_cost) {
  std::optional<ServerId> best_server;
  decltype(compute_cost(ServerId{})) best_cost{};
  for (const pb::Member& member : group.members()) {
    if (!can_serve_reads(map, group, member)) {
      continue;
    }
    if (const auto cost = compute_cost(member.server()); !best_server || cost < best_cost) {
      best_server = member.server();
      best_cost = cost;
    }
  }
  return best_server;
}

}  // namespace flowdisk
