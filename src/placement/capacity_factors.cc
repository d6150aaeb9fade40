#include "placement/capacity_factors.h"

#include <algorithm>

#include "base/types.h"

namespace flowdisk {

std::vector<double> compute_capacity_factors(const pb::ClusterMap& map,
                                             std::span<const IndexUsage> usages) {
  double stored_bytes = 0;
  double index_bytes = 0;
  double max_index_capacity_bytes = 0;
  for (ServerId server = 0; server < usages.size(); ++server) {
    if (const IndexUsage& usage = usages[server]; map.servers(server).is_up()) {
      stored_bytes += usage.stored_bytes;
      index_bytes += usage.index_bytes;
      max_index_capacity_bytes = std::max(max_index_capacity_bytes, usage.index_capacity_bytes);
    }
  }
  std::vector<double> factors(usages.size(), 1);
  if (stored_bytes == 0 || index_bytes == 0) {
    return factors;
  }
  for (ServerId server = 0; server < usages.size(); ++server) {
    const IndexUsage& usage = usages[server];
    const double index_capacity_bytes =
        usage.index_capacity_bytes > 0 ? usage.index_capacity_bytes : max_index_capacity_bytes;
    const double capacity_bytes =
        usage.capacity_bytes > 0 ? usage.capacity_bytes : map.servers(server).capacity_bytes();
    if (const double max_stored_bytes = index_capacity_bytes * stored_bytes / index_bytes;
        max_stored_bytes < capacity_bytes) {
      factors[server] = max_stored_bytes / capacity_bytes;
    }
  }
  return factors;
}

}  // namespace flowdisk
