#include "manager/metadata_restore.h"

#include <algorithm>

#include "manager/catalog_keys.h"
#include "placement/map_transitions.h"
#include "protocol/catalog.pb.h"
#include "protocol/metadata_keys.h"

namespace flowdisk {
namespace {

/// Above the number of elections, or attachments of one disk, that follow a backup.
constexpr uint32_t kMinEpochIncrease = 1 << 20;
/// Leaves the range of a 32-bit epoch for over a century.
constexpr std::chrono::sys_days kEpochOrigin = std::chrono::year(2020) / 1 / 1;

/// An earlier restore of the same backup has used `epoch + kMinEpochIncrease` already, so the
/// result also grows with the time.
uint32_t raise_epoch(uint32_t epoch, WallTime now) {
  const int64_t seconds = std::max<int64_t>(0, (now - kEpochOrigin) / 1s);
  return std::max(epoch, static_cast<uint32_t>(seconds)) + kMinEpochIncrease;
}

Result<pb::ClusterMap> select_newest_map(std::string_view stored,
                                         const std::vector<pb::ClusterMap>& server_maps) {
  Result<pb::ClusterMap> newest = parse_cluster_map(stored);
  FLOWDISK_RETURN_IF_ERROR(newest);
  for (const pb::ClusterMap& map : server_maps) {
    FLOWDISK_RETURN_IF_ERROR(validate_cluster_map(map));
    if (map.pool_id() != newest->pool_id()) {
      return make_error(ErrorCode::kConflict,
                        "the backup is of pool {:016x}, but a server belongs to pool {:016x}",
                        newest->pool_id(), map.pool_id());
    }
    if (map.epoch() > newest->epoch()) {
      newest = map;
    }
  }
  return newest;
}

}  // namespace

Result<std::vector<MetadataEntry>> prepare_restore(std::vector<MetadataEntry> backup,
                                                   const std::vector<pb::ClusterMap>& server_maps,
                                                   WallTime now) {
  std::map<std::string, std::string, std::less<>> values;
  for (MetadataEntry& entry : backup) {
    // A deleted disk may have been recovered since, so it must not expire. It becomes an orphan.
    if (!entry.key.starts_with(kDeletedDiskPrefix)) {
      values[std::move(entry.key)] = std::move(entry.value);
    }
  }
  for (const std::string_view key : {kMapKey, kSecretKey, kLeaderKey}) {
    if (!values.contains(key)) {
      return make_error(ErrorCode::kCorrupt, "the backup lacks the key {}", key);
    }
  }
  const auto map = select_newest_map(values.extract(std::string(kMapKey)).mapped(), server_maps);
  FLOWDISK_RETURN_IF_ERROR(map);

  std::string& leader_value = values.find(kLeaderKey)->second;
  pb::LeaderRecord leader;
  if (!leader.ParseFromString(leader_value) || leader.format_version() > kCatalogFormatVersion) {
    return make_error(ErrorCode::kCorrupt, "{} is corrupt or has a format_version above {}",
                      kLeaderKey, kCatalogFormatVersion);
  }
  leader.set_epoch(raise_epoch(leader.epoch(), now));
  leader.set_restore_epoch(leader.epoch());
  leader.clear_name();
  leader.clear_api_url();
  leader_value = leader.SerializeAsString();

  for (auto entry = values.lower_bound(kDiskPrefix); entry->first.starts_with(kDiskPrefix);
       ++entry) {
    pb::DiskRecord disk;
    if (!disk.ParseFromString(entry->second) ||
        entry->first != make_key(kDiskPrefix, disk.name())) {
      return make_error(ErrorCode::kCorrupt, "the record {} is corrupt", entry->first);
    }
    disk.set_revision(make_revision(leader.epoch(), 0));
    disk.set_attach_epoch_floor(
        raise_epoch(std::max(disk.attach_epoch(), disk.attach_epoch_floor()), now));
    disk.set_restored_standby_host(disk.standby_host());
    entry->second = disk.SerializeAsString();
  }

  std::vector<MetadataEntry> entries;
  entries.reserve(values.size() + 1);
  for (auto& [key, value] : values) {
    entries.push_back({key, std::move(value)});
  }
  entries.push_back({std::string(kMapKey), advance_epoch(*map).SerializeAsString()});
  return entries;
}

}  // namespace flowdisk
