#include "manager/catalog/epoch_renewer.h"

#include "manager/catalog/export_generation.h"
#include "manager/catalog/metadata_restore.h"
#include "manager/catalog/ownership.h"

namespace flowdisk {

pb::DiskRecord renew_attach_epoch(const pb::DiskRecord& stored) {
  pb::DiskRecord disk = stored;
  advance_attach_epoch(disk);
  disk.set_renewed_attach_epoch(disk.attach_epoch());
  disk.set_previous_host(disk.host());
  for (const std::string& host : list_export_hosts(disk)) {
    set_export_generation(disk, host, get_export_generation(stored, host));
  }
  return disk;
}

bool EpochRenewer::needs_renewal(const pb::DiskRecord* disk) const {
  // After a restore, a host that has not reported may own a later epoch.
  if (disk == nullptr || has_restored_owner(*disk)) {
    return false;
  }
  // An export of generation 0 ends with its attach epoch.
  const pb::AttachmentStatus* status = feed_.find_status(*disk, disk->host());
  return status != nullptr && status->needs_new_attach_epoch() &&
         status->attach_epoch() == disk->attach_epoch() && status->export_generation() != 0;
}

void EpochRenewer::handle_report(const pb::AttachmentStatusReport& report) {
  for (const pb::AttachmentStatus& status : report.statuses()) {
    if (!status.needs_new_attach_epoch() || !needs_renewal(catalog_.find_disk(status.disk()))) {
      continue;
    }
    if (pending_disks_.empty()) {
      writer_.submit(
          [this](CatalogChange& change) -> Result<> {
            plan_renewals(change);
            return {};
          },
          [](const Result<>&) {});
    }
    pending_disks_.insert(status.disk());
  }
}

void EpochRenewer::plan_renewals(CatalogChange& change) {
  for (const DiskId id : std::exchange(pending_disks_, {})) {
    const pb::DiskRecord* stored = catalog_.find_disk(id);
    if (needs_renewal(stored)) {
      change.put_disk(renew_attach_epoch(*stored));
    }
  }
}

}  // namespace flowdisk
