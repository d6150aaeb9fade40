// Decides whether a server may use the store on its device.
//
// A store's label is the cluster map, which its server saves only after it has joined with that
// store. The label therefore names the store's pool and, by the store id, its server.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "placement/cluster_map.h"

namespace flowdisk {

/// Fails if the store belongs to another server than `server_name`. `pool_map` is etcd's map, if it
/// is known.
Result<> check_store_server(std::string_view server_name, uint64_t store_id,
                            const std::string& label,
                            const std::optional<pb::ClusterMap>& pool_map);
/// Fails if the store belongs to another pool than `pool_map`.
Result<> check_store_pool(std::string_view server_name, const std::string& label,
                          const std::optional<pb::ClusterMap>& pool_map);

}  // namespace flowdisk
