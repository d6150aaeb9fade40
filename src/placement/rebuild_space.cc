#include "placement/rebuild_space.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <string>

#include "placement/machines.h"

namespace flowdisk {
namespace {

constexpr double kDataLimitFactor = 0.95;

/// Servers that fail together.
struct ServerSet {
  size_t server_count = 0;
  double capacity_bytes = 0;

  void add_server(double bytes) {
    ++server_count;
    capacity_bytes += bytes;
  }
};

/// Keyed by a failure domain's name, or by an index.
using Partition = std::map<std::pair<std::string, size_t>, ServerSet>;

void add_losses(const Partition& partition, const ServerSet& pool, RebuildSpace& space) {
  for (const auto& [key, lost] : partition) {
    if (pool.server_count - lost.server_count < 2) {
      space.lacks_servers = true;
      continue;
    }
    const double remaining_bytes = pool.capacity_bytes - lost.capacity_bytes;
    double usable_bytes = remaining_bytes;
    // While two sets remain, each group has one of its copies outside any one of them.
    for (const auto& [other_key, other] : partition) {
      if (other_key != key && partition.size() > 2) {
        usable_bytes = std::min(usable_bytes, 2 * (remaining_bytes - other.capacity_bytes));
      }
    }
    space.max_used_share = std::min(space.max_used_share, usable_bytes / pool.capacity_bytes);
    space.data_limit_share = kDataLimitFactor * space.max_used_share;
  }
}

}  // namespace

RebuildSpace compute_rebuild_space(const pb::ClusterMap& map, std::vector<double> capacity_bytes) {
  const auto known_count = static_cast<double>(capacity_bytes.size()) -
                           static_cast<double>(std::ranges::count(capacity_bytes, 0));
  const double total_bytes = std::reduce(capacity_bytes.begin(), capacity_bytes.end());
  std::ranges::replace(capacity_bytes, 0, known_count > 0 ? total_bytes / known_count : 1);

  ServerSet pool;
  Partition domains;
  Partition machines;
  Partition servers;
  for (const std::vector<ServerId>& machine : list_machines(map)) {
    for (const ServerId server : machine) {
      const pb::ServerEntry& entry = map.servers(server);
      if (entry.mode() == pb::ServerEntry::ACTIVE) {
        const std::string& domain = entry.failure_domain();
        for (ServerSet* set : {&pool, &domains[{domain, domain.empty() ? machine.front() : 0}],
                               &machines[{"", machine.front()}], &servers[{"", server}]}) {
          set->add_server(capacity_bytes[server]);
        }
      }
    }
  }
  RebuildSpace space;
  if (domains.size() > 1) {
    add_losses(domains, pool, space);
  }
  add_losses(machines.size() > 1 ? machines : servers, pool, space);
  return space;
}

}  // namespace flowdisk
