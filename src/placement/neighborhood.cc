#include "placement/neighborhood.h"

#include <algorithm>

#include "placement/holdings.h"
#include "placement/machines.h"
#include "placement/pool_version.h"

namespace flowdisk {
namespace {

/// A server's 16 neighbors on the ring span as many failure domains, if the pool has them.
constexpr size_t kDomainRingRadius = 8;
constexpr size_t kIndexRingRadius = 2;

bool is_removed(const pb::ServerEntry& entry) { return entry.mode() == pb::ServerEntry::REMOVED; }

}  // namespace

bool is_large_pool(const pb::ClusterMap& map) {
  return map.servers_size() > kMaxFullMeshServerCount && is_upgrade_finalized(map) &&
         map.servers_size() - std::ranges::count_if(map.servers(), is_removed) >
             kMaxFullMeshServerCount;
}

Neighborhood::Neighborhood(const pb::ClusterMap& map) {
  std::ranges::transform(map.servers(), std::back_inserter(is_removed_), is_removed);
  if (!is_large_pool(map)) {
    return;
  }
  pairs_.resize(is_removed_.size() * is_removed_.size());
  std::vector<ServerId> servers = interleave_domains(map);
  add_ring(servers, kDomainRingRadius);
  std::ranges::sort(servers);
  add_ring(servers, kIndexRingRadius);
  for (const ServerId server : servers) {
    const ServerId start = get_block_start(server);
    for (ServerId recorder = start; recorder < std::min(server, start + kRecorderCount);
         ++recorder) {
      add_pair(recorder, server);
    }
  }
  for (const pb::Group& group : map.groups()) {
    servers.assign(group.home_servers().begin(), group.home_servers().end());
    std::ranges::transform(list_holdings(group), std::back_inserter(servers), &Holding::server);
    for (size_t index = 0; index < servers.size(); ++index) {
      for (size_t earlier = 0; earlier < index; ++earlier) {
        add_pair(servers[earlier], servers[index]);
      }
    }
  }
}

std::vector<ServerId> Neighborhood::list_neighbors(ServerId server) const {
  std::vector<ServerId> neighbors;
  for (ServerId other = 0; other < is_removed_.size(); ++other) {
    if (are_neighbors(server, other)) {
      neighbors.push_back(other);
    }
  }
  return neighbors;
}

void Neighborhood::add_pair(ServerId first, ServerId second) {
  pairs_[first * is_removed_.size() + second] = true;
  pairs_[second * is_removed_.size() + first] = true;
}

void Neighborhood::add_ring(std::vector<ServerId> order, size_t radius) {
  std::erase_if(order, [&](ServerId server) { return is_removed_[server]; });
  for (size_t index = 0; index < order.size(); ++index) {
    for (size_t step = 1; step <= radius; ++step) {
      add_pair(order[index], order[(index + step) % order.size()]);
    }
  }
}

}  // namespace flowdisk
