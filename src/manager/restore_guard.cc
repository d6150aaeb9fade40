#include "manager/restore_guard.h"

#include "manager/api_input.h"
#include "manager/metadata_restore.h"
#include "manager/pool_status.h"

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

Result<> check_no_unreported_owner(const LeaderState& state, const pb::DiskRecord& disk) {
  if (!has_restored_owner(disk) || state.feed.is_serving(disk, 0)) {
    return {};
  }
  const AccessTable::DiskAccess access = state.access.get_access(disk.id());
  if (access.owner_attach_epoch > disk.attach_epoch()) {
    if (access.owner_name.empty()) {
      return make_error(ErrorCode::kConflict,
                        "disk {} was attached after the restored backup, and no host has reported "
                        "that attachment; start every host, or {}",
                        quote_text(disk.name()), kForceRemedy);
    }
    FLOWDISK_RETURN_IF_ERROR(check_host_reported(state, disk, access.owner_name));
  }
  if (!state.access.has_every_report(state.pool.get_map())) {
    for (const auto& [name, host] : collect_hosts(state)) {
      FLOWDISK_RETURN_IF_ERROR(check_host_reported(state, disk, name));
    }
  }
  return {};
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

pb::DiskRecord assume_unreported_owner(const LeaderState& state, const pb::DiskRecord& stored) {
  if (check_no_unreported_owner(state, stored)) {
    return stored;
  }
  pb::DiskRecord disk = stored;
  const AccessTable::DiskAccess access = state.access.get_access(disk.id());
  if (access.owner_attach_epoch > disk.attach_epoch()) {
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
