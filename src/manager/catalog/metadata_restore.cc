#include "manager/catalog/metadata_restore.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "manager/catalog/catalog_keys.h"
#include "manager/catalog/disk_revival.h"
#include "manager/catalog/free_name.h"
#include "manager/catalog/snapshot_index.h"
#include "placement/group_reconciler.h"
#include "placement/holdings.h"
#include "placement/pool_version.h"
#include "protocol/catalog.pb.h"
#include "protocol/metadata_keys.h"

namespace flowdisk {
namespace {

using EntryMap = std::map<std::string, std::string, std::less<>>;

/// Above the number of elections, or attachments of one disk, that follow a backup or restore, and
/// of maps that follow the newest saved one.
constexpr uint32_t kMinEpochIncrease = 1 << 20;
/// Leaves the range of a 32-bit epoch for over a century.
constexpr std::chrono::sys_days kEpochOrigin = std::chrono::year(2020) / 1 / 1;

/// `epoch` is the highest that the backup and the servers know. The result also grows with the
/// time, because a restore by release 88abd4d or earlier has left no epoch in the map.
Result<uint32_t> choose_restore_epoch(uint32_t epoch, WallTime now) {
  const int64_t result = std::max<int64_t>(epoch, (now - kEpochOrigin) / 1s) + kMinEpochIncrease;
  if (result + kMinEpochIncrease > std::numeric_limits<uint32_t>::max()) {
    return make_error(ErrorCode::kConflict,
                      "restore epoch {} is too high for 32 bits; check this machine's date",
                      result);
  }
  return static_cast<uint32_t>(result);
}

/// The lost site may have continued the pool with its own etcd, so its data must never return.
void declare_store_lost(pb::ServerEntry& entry, Epoch epoch) {
  entry.set_minimum_saved_epoch(epoch);
  entry.set_is_up(false);
  entry.set_down_reason("a restore has declared its store lost");
  entry.clear_leave_timeout_ms();
  entry.clear_is_evicted_voluntarily();
}

/// A host may hold a later map that no server has saved, so every epoch must exceed those of it.
pb::ClusterMap create_restored_map(const pb::ClusterMap& map, uint32_t restore_epoch,
                                   const std::set<std::string>& lost_servers) {
  pb::ClusterMap next = map;
  next.set_epoch(map.epoch() + kMinEpochIncrease);
  next.set_restore_epoch(restore_epoch);
  for (const std::string& name : lost_servers) {
    if (const std::optional<ServerId> server = find_server(next, name)) {
      declare_store_lost(*next.mutable_servers(static_cast<int>(*server)), next.epoch());
    }
  }
  for (pb::Group& group : *next.mutable_groups()) {
    group.set_epoch(next.epoch());
    // A later map may have ended it.
    group.clear_unused_epoch();
  }
  reconcile_groups(map, next);
  return next;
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

/// A deleted disk may have been recovered since the backup, so it must not expire. Without a record
/// it becomes an orphan, but snapshots need one.
void restore_deleted_disk(const std::string& value, EntryMap& values) {
  if (pb::DiskRecord disk; disk.ParseFromString(value) && may_have_snapshots(disk)) {
    disk.set_name(choose_free_name("recovered", disk.id(), [&](const std::string& name) {
      return !values.contains(make_key(kDiskPrefix, name));
    }));
    clear_deletion_state(disk);
    values[make_key(kDiskPrefix, disk.name())] = disk.SerializeAsString();
  }
}

Result<> restore_retired_disks(EntryMap& values, bool precedes_restore) {
  for (auto entry = values.lower_bound(kRetiredDiskPrefix);
       entry->first.starts_with(kRetiredDiskPrefix); ++entry) {
    pb::DiskRecord disk;
    if (!disk.ParseFromString(entry->second)) {
      return make_error(ErrorCode::kCorrupt, "the record {} is corrupt", entry->first);
    }
    disk.set_has_unknown_layers(!is_reader(disk));
    if (precedes_restore && !is_reader(disk)) {
      disk.set_is_retirement_unconfirmed(true);
    }
    entry->second = disk.SerializeAsString();
  }
  return {};
}

template <typename Record>
void clear_released_layers(std::string& value) {
  if (Record record; record.ParseFromString(value) && record.layers().released_size() > 0) {
    record.mutable_layers()->clear_released();
    value = record.SerializeAsString();
  }
}

/// Removes everything that makes a server drop data. An earlier restore may have undone it, and
/// the servers report what they have stored of it.
void remove_purges(EntryMap& values) {
  std::erase_if(values, [](const auto& entry) {
    pb::Revocation revocation;
    return entry.first.starts_with(kRevocationPrefix) && revocation.ParseFromString(entry.second) &&
           revocation.is_deleted() && !revocation.has_read_snapshot();
  });
  for (auto& [key, value] : values) {
    if (key.starts_with(kRevocationPrefix)) {
      clear_released_layers<pb::Revocation>(value);
    } else if (key.starts_with(kDiskPrefix) || key.starts_with(kRetiredDiskPrefix)) {
      clear_released_layers<pb::DiskRecord>(value);
    }
  }
}

}  // namespace

Result<std::vector<MetadataEntry>> prepare_restore(std::vector<MetadataEntry> backup,
                                                   const std::vector<pb::ClusterMap>& server_maps,
                                                   WallTime now,
                                                   const std::set<std::string>& lost_servers) {
  EntryMap values;
  std::vector<std::string> deleted_disks;
  for (MetadataEntry& entry : backup) {
    if (entry.key.starts_with(kDeletedDiskPrefix)) {
      deleted_disks.push_back(std::move(entry.value));
    } else if (!entry.key.starts_with(kSpaceReservationPrefix)) {
      values[std::move(entry.key)] = std::move(entry.value);
    }
  }
  for (const std::string& value : deleted_disks) {
    restore_deleted_disk(value, values);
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
  if (!leader.ParseFromString(leader_value) || leader.format_version() > kMaxCatalogFormatVersion) {
    return make_error(ErrorCode::kCorrupt, "{} is corrupt or has a format_version above {}",
                      kLeaderKey, kMaxCatalogFormatVersion);
  }

  const bool precedes_restore = map->restore_epoch() > leader.restore_epoch();
  if (precedes_restore) {
    remove_purges(values);
  }

  uint32_t highest_epoch = std::max(leader.epoch(), map->restore_epoch());
  std::vector<pb::DiskRecord> disks;
  for (auto entry = values.lower_bound(kDiskPrefix); entry->first.starts_with(kDiskPrefix);
       ++entry) {
    pb::DiskRecord& disk = disks.emplace_back();
    if (!disk.ParseFromString(entry->second) ||
        entry->first != make_key(kDiskPrefix, disk.name())) {
      return make_error(ErrorCode::kCorrupt, "the record {} is corrupt", entry->first);
    }
    highest_epoch = std::max({highest_epoch, disk.attach_epoch(), disk.attach_epoch_floor()});
  }
  const Result<uint32_t> epoch = choose_restore_epoch(highest_epoch, now);
  FLOWDISK_RETURN_IF_ERROR(epoch);

  leader.set_epoch(*epoch);
  leader.set_restore_epoch(*epoch);
  leader.clear_name();
  leader.clear_api_url();
  leader.clear_outdated_reason();
  leader_value = leader.SerializeAsString();
  // A running server has read later entries, so this empty one ends them, and the others follow it.
  uint64_t space_sequence = make_revision(*epoch, 0);
  values[make_key(kSpaceReservationPrefix, space_sequence)];
  for (pb::DiskRecord& disk : disks) {
    if (disk.has_reserved_space()) {
      disk.set_space_reservation_sequence(++space_sequence);
      values[make_key(kSpaceReservationPrefix, space_sequence)] =
          disk.space_reservation().SerializeAsString();
    }
    if (!has_restored_name(disk)) {
      disk.set_restored_name_revision(disk.revision());
    }
    disk.set_revision(make_revision(*epoch, 0));
    disk.set_attach_epoch_floor(*epoch);
    disk.clear_restored_attach_epoch();
    // Another host may have used the disk since, so its hook needs the domain's UUID.
    disk.set_is_previous_host_fenced(true);
    disk.set_is_share_estimated(!disk.policy_name().empty() && !disk.host().empty() &&
                                disk.policy_revision() != 0);
    disk.set_restored_standby_host(disk.standby_host());
    disk.set_has_unknown_layers(is_upgrade_finalized(*map) && !is_reader(disk));
    values[make_key(kDiskPrefix, disk.name())] = disk.SerializeAsString();
  }
  FLOWDISK_RETURN_IF_ERROR(restore_retired_disks(values, precedes_restore));

  std::vector<MetadataEntry> entries;
  entries.reserve(values.size() + 1);
  for (auto& [key, value] : values) {
    entries.push_back({key, std::move(value)});
  }
  entries.push_back(
      {std::string(kMapKey), create_restored_map(*map, *epoch, lost_servers).SerializeAsString()});
  return entries;
}

Result<> check_lost_servers(const pb::ClusterMap& map, std::set<std::string> lost_servers) {
  std::erase_if(lost_servers, [&](const std::string& name) {
    return !find_server(map, name) &&
           std::ranges::count(map.servers(), name, &pb::ServerEntry::name) > 0;
  });
  // Any other server gets a group only from a holder, which saves that map first.
  const auto holds_data = [&](const std::string& name) {
    const std::optional<ServerId> server = find_server(map, name);
    return server && std::ranges::any_of(map.groups(), [&](const pb::Group& group) {
             return is_holder(group, *server);
           });
  };
  if (lost_servers.size() < 2 || std::ranges::none_of(lost_servers, holds_data)) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the lost servers {} may have held both copies of acknowledged writes, and the "
                    "only map that shows it; such sectors can return older data, so this restore "
                    "requires --accept-data-loss",
                    fmt::join(lost_servers, ", "));
}

}  // namespace flowdisk
