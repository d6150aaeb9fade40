#include "manager/pool/pool_creation.h"

#include "protocol/metadata_keys.h"

namespace flowdisk {

Result<MetadataTransaction> plan_pool_creation(const ManagerConfig& config,
                                               const NameMap<uint64_t>& server_pool_ids,
                                               uint64_t pool_id) {
  for (const auto& [name, server_pool_id] : server_pool_ids) {
    if (server_pool_id != 0) {
      return make_error(ErrorCode::kConflict,
                        "etcd is empty, but server '{}' belongs to pool {:016x}; run 'flowdisk "
                        "metadata restore'",
                        name, server_pool_id);
    }
  }
  for (const ServerDescription& server : config.servers) {
    if (!server_pool_ids.contains(server.name)) {
      return make_error(ErrorCode::kUnavailable,
                        "etcd is empty, and a new pool waits until server '{}' has reported a "
                        "blank store",
                        server.name);
    }
  }
  const Result<pb::ClusterMap> map = create_cluster_map(pool_id, config.layout, config.servers);
  FLOWDISK_RETURN_IF_ERROR(map);
  const std::string map_key(kMapKey);
  const std::string secret_key(kSecretKey);
  return MetadataTransaction{
      .conditions = {{map_key, 0}, {secret_key, 0}},
      .mutations = {{map_key, map->SerializeAsString()}, {secret_key, config.initial_secret}}};
}

}  // namespace flowdisk
