#include "manager/restore_guard.h"

#include "manager/api_input.h"
#include "manager/metadata_restore.h"
#include "manager/pool_status.h"

namespace flowdisk {
namespace {

constexpr std::string_view kForceRemedy = "attach the disk with force (--force)";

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
  if (!has_restored_owner(disk) || !disk.host().empty()) {
    return {};
  }
  const bool is_name_released =
      state.access.get_access(disk.id()).deletion_attach_epoch > disk.attach_epoch();
  // Every server reads every revocation, so any report shows a deletion.
  if (is_name_released || !state.access.has_any_report()) {
    FLOWDISK_RETURN_IF_ERROR(state.orphans.check_scans_complete());
  }
  // An operator has chosen the name of a disk without `restored_name_revision`.
  if (is_name_released && disk.restored_name_revision() != 0 &&
      !state.orphans.collect_orphans().empty()) {
    return make_error(ErrorCode::kConflict,
                      "disk {} was deleted before the restore, and an orphan may have taken its "
                      "name; delete it again and see 'flowdisk orphan list', or {}",
                      quote_text(disk.name()), kForceRemedy);
  }
  return {};
}

}  // namespace flowdisk
