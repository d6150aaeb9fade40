#pragma once

#include <optional>

#include "replication/pool_view.h"

namespace flowdisk {

/// Hosts that lose their paths together are often numbered consecutively. Consecutive keys make
/// them start at different coordinators and paths, where independent hashes would collide.
uint64_t compute_host_key(std::string_view name);

/// Returns the forwarder to `server` for the given attempt, counted from 0: each coordinator, then
/// two other servers, and so on. The first choices of a host's servers are spread evenly over the
/// coordinators, and so are the second choices of the servers that share a first.
std::optional<RouteTarget> select_forwarder(const PoolClientConfig& config, const PoolView& pool,
                                            ServerId server, size_t attempt);

}  // namespace flowdisk
