#include "sim/cluster/metadata_backup.h"

#include "manager/catalog/metadata_restore.h"

namespace flowdisk::sim {

std::vector<MetadataEntry> read_metadata(SimCluster& cluster) {
  return cluster.get_metadata().read_now(
      {std::string(kMetadataPrefix), std::string(kMetadataPrefixEnd)});
}

void erase_metadata(SimCluster& cluster) {
  for (const MetadataEntry& entry : cluster.get_metadata().read_now({"/", "0"})) {
    FLOWDISK_CHECK(
        cluster.get_metadata().commit_now({.mutations = {{entry.key, std::nullopt}}}).has_value());
  }
}

Result<> restore_metadata(SimCluster& cluster, std::vector<MetadataEntry> backup,
                          const pb::ClusterMap& server_map,
                          const std::set<std::string>& lost_servers) {
  if (const std::vector<MetadataEntry> entries = read_metadata(cluster); !entries.empty()) {
    return make_error(ErrorCode::kConflict, "the store has the key {}", entries.front().key);
  }
  const auto entries = prepare_restore(std::move(backup), {server_map}, WallTime{}, lost_servers);
  FLOWDISK_RETURN_IF_ERROR(entries);
  for (const MetadataEntry& entry : *entries) {
    FLOWDISK_RETURN_IF_ERROR(
        cluster.get_metadata().commit_now({.mutations = {{entry.key, entry.value}}}));
  }
  return {};
}

}  // namespace flowdisk::sim
