// How full the servers may be if the pool is to rebuild after the loss of its largest machine.
#pragma once

#include <vector>

#include "base/types.h"
#include "protocol/cluster_map.pb.h"

namespace flowdisk {

struct RebuildSpace {
  /// The highest used share of the capacity at which both copies of all data fit without any one
  /// machine or failure domain, in whole groups.
  double max_used_share = 1;
  /// Indexed by server: the share of its capacity that counts. More would not let the pool rebuild
  /// more data, so counting it would only lower the limits of the other servers.
  std::vector<double> usable_shares;
  /// The share of the usable capacity at which new data is refused. It leaves room for uneven
  /// groups and the writes in flight.
  double data_limit_share = 1;
  /// Both copies of the data that the servers accept below their limits.
  double data_limit_bytes = 0;
  /// Some loss leaves fewer than two servers. The shares cover the other losses.
  bool lacks_servers = false;

  /// Returns the share of the server's whole capacity at which it refuses new data.
  double get_limit_share(ServerId server) const { return data_limit_share * usable_shares[server]; }
};

/// Considers the active servers. `capacity_bytes` is indexed by server. A server with 0 counts as
/// the mean of the others. A pool on one machine plans for the loss of one server.
RebuildSpace compute_rebuild_space(const pb::ClusterMap& map, std::vector<double> capacity_bytes);

/// Returns the bytes of both copies that the active servers can store, with the copies as far apart
/// as placement puts them. `machines` is the result of `list_machines`, without the servers that
/// are not to count.
double compute_mirrored_capacity(const pb::ClusterMap& map,
                                 std::vector<std::vector<ServerId>> machines,
                                 std::vector<double> capacity_bytes);

}  // namespace flowdisk
