#include "replication/forwarder_choice.h"

#include <algorithm>
#include <charconv>

namespace flowdisk {
namespace {

constexpr size_t kServerAttemptCount = 2;

}  // namespace

uint64_t compute_host_key(std::string_view name) {
  const std::string_view prefix = name.substr(0, name.find_last_not_of("0123456789") + 1);
  uint32_t number = 0;
  std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
  return uint64_t{compute_crc32c(std::as_bytes(std::span(prefix)))} + number;
}

std::optional<RouteTarget> select_forwarder(const PoolClientConfig& config, const PoolView& pool,
                                            ServerId server, size_t attempt) {
  std::vector<RouteTarget> reachable_servers;
  for (ServerId other = 0; pool.map && other < static_cast<ServerId>(pool.map->servers_size());
       ++other) {
    if (auto target = pool.links[other]->find_direct_target();
        config.forwards_through_servers && target && other != server) {
      reachable_servers.push_back(std::move(*target));
    }
  }
  const size_t count = config.coordinators.size();
  const size_t cycle_length = count + std::min(reachable_servers.size(), kServerAttemptCount);
  if (cycle_length == 0) {
    return std::nullopt;
  }
  if (const size_t rank = attempt % cycle_length; rank < count) {
    const uint64_t key = compute_host_key(config.host_name) + server;
    const size_t distance = rank == 0 ? 0 : 1 + (key / count + rank) % (count - 1);
    const NodeAddress& coordinator = config.coordinators[(key + distance) % count];
    return RouteTarget{{Role::kCoordinator, coordinator.name}, coordinator.address, {}, rank};
  }
  RouteTarget target = reachable_servers[pool.loop.generate_random() % reachable_servers.size()];
  target.rank = count;
  return target;
}

}  // namespace flowdisk
