#include "server/membership/store_owner.h"

namespace flowdisk {
namespace {

/// Returns the server that last joined with the store. Several entries have the store's id if
/// servers of version 0.1 have exchanged it. The later join has the higher position.
std::optional<ServerId> find_owner(const pb::ClusterMap& map, uint64_t store_id,
                                   std::string_view preferred_name) {
  std::optional<ServerId> owner;
  const auto get_rank = [&](ServerId server) {
    const pb::ServerEntry& entry = map.servers(server);
    return std::pair(entry.durable_position(), entry.name() == preferred_name);
  };
  for (ServerId server = 0; server < static_cast<ServerId>(map.servers_size()); ++server) {
    if (map.servers(server).store_id() == store_id &&
        (!owner || get_rank(server) > get_rank(*owner))) {
      owner = server;
    }
  }
  return owner;
}

}  // namespace

Result<> check_store_server(std::string_view server_name, uint64_t store_id,
                            const std::string& label,
                            const std::optional<pb::ClusterMap>& pool_map) {
  // Without a label, the store is new, or its server stopped right after its first join.
  std::optional<pb::ClusterMap> map = pool_map;
  if (!label.empty()) {
    Result<pb::ClusterMap> saved_map = parse_cluster_map(label);
    FLOWDISK_RETURN_IF_ERROR(saved_map);
    map = std::move(*saved_map);
  }
  const std::optional<ServerId> owner =
      map ? find_owner(*map, store_id, server_name) : std::nullopt;
  if (!owner) {
    return {};
  }
  if (const std::string& owner_name = map->servers(*owner).name(); owner_name != server_name) {
    return make_error(ErrorCode::kConflict,
                      "the device of server '{}' holds the store of server '{}' of pool {:x}; "
                      "correct the device path",
                      server_name, owner_name, map->pool_id());
  }
  if (pool_map && pool_map->pool_id() == map->pool_id() &&
      *owner < static_cast<ServerId>(pool_map->servers_size()) &&
      pool_map->servers(*owner).mode() == pb::ServerEntry::REMOVED) {
    return make_error(ErrorCode::kConflict,
                      "server '{}' was removed from the pool; erase its storage before adding it "
                      "again",
                      server_name);
  }
  return {};
}

Result<> check_store_pool(std::string_view server_name, const std::string& label,
                          const std::optional<pb::ClusterMap>& pool_map) {
  // A restore replaces a pool that no server has joined, and needs the servers' saved maps.
  if (label.empty() || !pool_map || !has_joined_server(*pool_map)) {
    return {};
  }
  const Result<pb::ClusterMap> saved_map = parse_cluster_map(label);
  FLOWDISK_RETURN_IF_ERROR(saved_map);
  if (saved_map->pool_id() != pool_map->pool_id()) {
    return make_error(ErrorCode::kUnavailable,
                      "server '{}' has a store of pool {:x}, but the cluster is pool {:x}",
                      server_name, saved_map->pool_id(), pool_map->pool_id());
  }
  return {};
}

}  // namespace flowdisk
