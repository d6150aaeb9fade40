// Makes the space of servers with different amounts of memory comparable.
#pragma once

#include <span>
#include <vector>

#include "protocol/cluster_map.pb.h"

namespace flowdisk {

/// See `SpaceUsage`. A value is 0 if it is unknown.
struct IndexUsage {
  double capacity_bytes = 0;
  double stored_bytes = 0;
  double index_bytes = 0;
  double index_capacity_bytes = 0;
};

template <typename Report>
IndexUsage decode_index_usage(const Report& report) {
  return IndexUsage(report.capacity_bytes(), report.stored_bytes(), report.index_bytes(),
                    report.index_capacity_bytes());
}

/// Returns, for each server, the share of its capacity that the pool's average data fills before
/// the index is full. A server reports its index's share as used space, so the same group takes
/// more reported bytes on a server with less memory. Its reported sizes times its factor are stored
/// bytes. `usages` is indexed by server. An unknown index capacity counts as the largest known one.
std::vector<double> compute_capacity_factors(const pb::ClusterMap& map,
                                             std::span<const IndexUsage> usages);

}  // namespace flowdisk
