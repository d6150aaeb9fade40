#include "manager/catalog/restore_guard.h"

#include "manager/api/api_input.h"
#include "manager/catalog/metadata_restore.h"
#include "manager/status/pool_status.h"

namespace flowdisk {
namespace {

constexpr std::string_view kForceRemedy = "attach or detach the disk with force (--force)";

Result<> check_host_reported(const LeaderState& state, const pb::DiskRecord& disk,
                             const std::string& host) {
  if (state.reconciler.has_inventory(host)) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "host {} is not connected and may have attached disk {} after the restored "
                    "backup; start the host, or {}",
                    quote_text(host), quote_text(disk.name()), kForceRemedy);
}

Result<> check_every_host_reported(const LeaderState& state, const pb::DiskRecord& disk) {
  for (const auto& [name, host] : collect_hosts(state)) {
    FLOWDISK_RETURN_IF_ERROR(check_host_reported(state, disk, name));
  }
  return {};
}

/// Returns true if a migration that `disk` lacks may have left an export without a session: that of
/// its standby host, which may have become the owner at its end.
bool has_unreported_migration(const AccessTable::DiskAccess& access, const pb::DiskRecord& disk) {
  const bool is_open = is_migration_open(access.migration_epoch);
  if (access.migration_epoch == disk.migration_epoch()) {
    return is_open && disk.host().empty();
  }
  return access.migration_epoch > disk.migration_epoch() && (is_open || disk.host().empty());
}

/// A server opens only a detached disk, for a snapshot, so its session is no attachment.
bool has_later_owner(const LeaderState& state, const AccessTable::DiskAccess& access,
                     const pb::DiskRecord& disk) {
  return access.owner_attach_epoch > disk.attach_epoch() &&
         !find_server(state.pool.get_map(), access.owner_name);
}

Result<> make_hosts_changed_error(const pb::DiskRecord& disk) {
  return make_error(
      ErrorCode::kConflict,
      "the hosts of disk {} have changed after the restored backup; repeat the command",
      quote_text(disk.name()));
}

bool has_restored_migration(const pb::DiskRecord& disk) {
  return has_restored_owner(disk) && !disk.standby_host().empty() &&
         disk.migration_epoch() < disk.attach_epoch_floor();
}

}  // namespace

std::vector<std::string> list_unreported_hosts(const LeaderState& state) {
  std::vector<std::string> names;
  for (const auto& [name, host] : collect_hosts(state)) {
    if (!state.reconciler.has_inventory(name)) {
      names.push_back(name);
    }
  }
  return names;
}

Result<> check_no_unreported_migration(const LeaderState& state, const pb::DiskRecord& disk) {
  return has_restored_owner(disk) &&
                 has_unreported_migration(state.access.get_access(disk.id()), disk)
             ? check_every_host_reported(state, disk)
             : Result<>();
}

Result<> check_no_unreported_owner(const LeaderState& state, const pb::DiskRecord& disk) {
  FLOWDISK_RETURN_IF_ERROR(check_no_unreported_migration(state, disk));
  if (!has_restored_owner(disk) || state.feed.is_serving(disk, 0)) {
    return {};
  }
  const AccessTable::DiskAccess access = state.access.get_access(disk.id());
  if (has_later_owner(state, access, disk)) {
    if (access.owner_name.empty()) {
      return make_error(ErrorCode::kConflict,
                        "disk {} was attached after the restored backup, and no host has reported "
                        "that attachment; start every host, or {}",
                        quote_text(disk.name()), kForceRemedy);
    }
    FLOWDISK_RETURN_IF_ERROR(check_host_reported(state, disk, access.owner_name));
  }
  return state.access.has_every_report(state.pool.get_map())
             ? Result<>()
             : check_every_host_reported(state, disk);
}

Result<> check_restored_export(const LeaderState& state, const pb::DiskRecord& disk,
                               const std::string& host) {
  if (!has_restored_owner(disk) || (host != disk.host() && host != disk.standby_host())) {
    return {};
  }
  const AccessTable::DiskAccess access = state.access.get_access(disk.id());
  if (access.minimum_attach_epoch > disk.attach_epoch() ||
      (host == disk.standby_host() && access.migration_epoch > disk.migration_epoch())) {
    return make_hosts_changed_error(disk);
  }
  return state.access.has_every_report(state.pool.get_map()) ? Result<>()
                                                             : state.orphans.check_scans_complete();
}

Result<> check_restored_migration(const LeaderState& state, const pb::DiskRecord& disk) {
  if (!has_restored_owner(disk) || disk.standby_host().empty()) {
    return {};
  }
  const AccessTable::DiskAccess access = state.access.get_access(disk.id());
  if (access.minimum_attach_epoch > disk.attach_epoch() ||
      access.migration_epoch > disk.migration_epoch()) {
    return make_hosts_changed_error(disk);
  }
  const bool has_every_report = state.access.has_every_report(state.pool.get_map());
  if (!has_restored_migration(disk) ||
      (has_every_report && is_migration_open(disk.migration_epoch()))) {
    return {};
  }
  // With a server or manager of release 88abd4d, only the hosts know whether the migration lasts.
  for (const std::string& host : list_export_hosts(disk)) {
    if (!state.reconciler.has_inventory(host)) {
      return make_error(ErrorCode::kConflict,
                        "host {} has not confirmed the restored migration of disk {}; start the "
                        "host, or detach the disk with force (--force) and without a host",
                        quote_text(host), quote_text(disk.name()));
    }
  }
  return has_every_report ? Result<>() : state.orphans.check_scans_complete();
}

bool can_transfer_ownership(const LeaderState& state, const pb::DiskRecord& disk) {
  // Only a destination that owns the disk knows whether it has begun to write.
  const bool may_have_written =
      has_restored_migration(disk) && !state.reconciler.has_inventory(disk.host()) &&
      get_write_access(disk, disk.host()) == pb::Attachment::WRITE_ON_REQUEST;
  return !may_have_written && check_restored_migration(state, disk);
}

Result<> check_restored_attachment(const LeaderState& state, const pb::DiskRecord& disk) {
  FLOWDISK_RETURN_IF_ERROR(check_no_unreported_owner(state, disk));
  if (!has_restored_owner(disk)) {
    return {};
  }
  const AccessTable::DiskAccess access = state.access.get_access(disk.id());
  if (access.is_purged) {
    return make_error(ErrorCode::kConflict, "disk {} was purged after the restored backup",
                      quote_text(disk.name()));
  }
  // An operator has chosen the name of a disk without `restored_name_revision`.
  if (access.deletion_count > disk.deletion_count() && disk.restored_name_revision() != 0) {
    return make_error(
        ErrorCode::kConflict,
        "disk {} was deleted after the restored backup, and another disk or an orphan "
        "may have taken its name; see 'flowdisk orphan list' and delete it again, or "
        "if it is the expected disk, attach it with force (--force)",
        quote_text(disk.name()));
  }
  return state.feed.is_serving(disk, 0) || state.access.has_every_report(state.pool.get_map())
             ? Result<>()
             : state.orphans.check_scans_complete();
}

bool adopt_deletion_count(const LeaderState& state, pb::DiskRecord& disk) {
  const uint32_t count = disk.deletion_count();
  disk.set_deletion_count(std::max(count, state.access.get_access(disk.id()).deletion_count));
  return disk.deletion_count() != count;
}

void adopt_ended_migration(const LeaderState& state, pb::DiskRecord& disk) {
  const AccessTable::DiskAccess access = state.access.get_access(disk.id());
  if (access.minimum_attach_epoch > disk.attach_epoch()) {
    // The record was outdated, so its owner may have been a standby host.
    raise_migration_epoch(disk);
  } else if (!is_migration_open(access.migration_epoch)) {
    disk.set_migration_epoch(std::max(access.migration_epoch, disk.migration_epoch()));
  }
}

pb::DiskRecord assume_unreported_owner(const LeaderState& state, const pb::DiskRecord& stored) {
  if (check_no_unreported_owner(state, stored)) {
    return stored;
  }
  pb::DiskRecord disk = stored;
  const AccessTable::DiskAccess access = state.access.get_access(disk.id());
  if (has_later_owner(state, access, disk)) {
    disk.set_host(access.owner_name);
    disk.clear_standby_host();
    record_fenced_hosts(stored, disk);
    // No attachment from before the restore has a higher one.
    disk.set_attach_epoch(disk.attach_epoch_floor() - 1);
  } else if (disk.host().empty()) {
    disk.set_attach_epoch(disk.attach_epoch_floor() - 1);
  }
  return disk;
}

}  // namespace flowdisk
