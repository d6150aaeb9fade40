#include "manager/restore_reconciler.h"

#include <spdlog/spdlog.h>

#include "manager/api_input.h"
#include "manager/catalog_keys.h"
#include "manager/metadata_restore.h"
#include "manager/ownership.h"
#include "protocol/attachment_token.h"

namespace flowdisk {
namespace {

/// Returns true if `attachment` on `host` shows a change after the backup.
bool is_newer(const pb::Attachment& attachment, const std::string& host,
              const pb::DiskRecord& disk) {
  return has_restored_owner(disk) &&
         (attachment.attach_epoch() > disk.attach_epoch() ||
          (attachment.attach_epoch() == disk.attach_epoch() && host == disk.host() &&
           attachment.size_bytes() > disk.size_bytes()));
}

void end_attachment(pb::DiskRecord disk, uint32_t minimum_attach_epoch, CatalogChange& change) {
  spdlog::info("attach epoch {} of disk {} ended after the backup", disk.attach_epoch(),
               disk.name());
  const pb::DiskRecord before = disk;
  disk.clear_host();
  disk.clear_standby_host();
  // The attachment may have ended by force.
  record_fenced_hosts(before, disk);
  // A host that holds a later attachment still recovers it.
  disk.set_attach_epoch(minimum_attach_epoch - 1);
  change.put_disk_and_revoke(disk, minimum_attach_epoch);
}

void repeat_revocation(const pb::DiskRecord& disk, const pb::Revocation& revocation,
                       CatalogChange& change) {
  if (revocation.is_deleted()) {
    spdlog::info("disk {} was deleted after the backup", disk.name());
    change.purge_disk(disk);
  } else if (revocation.minimum_attach_epoch() > disk.attach_epoch()) {
    end_attachment(disk, revocation.minimum_attach_epoch(), change);
  }
}

}  // namespace

RestoreReconciler::RestoreReconciler(const Catalog& catalog, CatalogWriter& writer,
                                     PeerTable& peers, AttachmentFeed& feed, OrphanTable& orphans,
                                     std::string secret, uint32_t restore_epoch)
    : catalog_(catalog),
      writer_(writer),
      peers_(peers),
      feed_(feed),
      orphans_(orphans),
      secret_(std::move(secret)),
      restore_epoch_(restore_epoch) {}

void RestoreReconciler::handle_host_connected(const std::string& host) {
  if (restore_epoch_ == 0) {
    feed_.handle_host_connected(host);
    return;
  }
  awaited_hosts_.insert(host);
  pb::ControlMessage message;
  message.mutable_inventory_request();
  peers_.send_to_host(host, message);
}

void RestoreReconciler::handle_inventory(const std::string& host, const pb::Inventory& inventory) {
  if (awaited_hosts_.erase(host) == 0) {
    return;
  }
  queued_hosts_.insert(host);
  writer_.submit(
      [this, host, inventory](CatalogChange& change) -> Result<> {
        queued_hosts_.erase(queued_hosts_.find(host));
        plan_reconciliation(host, inventory, change);
        return {};
      },
      [this, host](const Result<>&) {
        feed_.handle_host_connected(host);
        // The host may have written to an orphan since the scans, and then lost its state file.
        if (!orphans_.collect_orphans().empty()) {
          orphans_.schedule_all_scans();
        }
      });
}

void RestoreReconciler::handle_orphan_report(const pb::OrphanReport& report) {
  if (report.revocations().empty()) {
    return;
  }
  writer_.submit(
      [this, revocations = report.revocations()](CatalogChange& change) -> Result<> {
        for (const pb::Revocation& revocation : revocations) {
          if (const pb::DiskRecord* disk = catalog_.find_disk(revocation.disk());
              disk != nullptr && has_restored_owner(*disk)) {
            repeat_revocation(*disk, revocation, change);
          }
        }
        return {};
      },
      [](const Result<>&) {});
}

bool RestoreReconciler::has_inventory(const std::string& host) const {
  return peers_.is_connected(Role::kHost, host) && !awaited_hosts_.contains(host) &&
         !queued_hosts_.contains(host);
}

std::optional<pb::DiskRecord> RestoreReconciler::recover_disk(
    const pb::Attachment& attachment) const {
  if (catalog_.is_deleted(attachment.disk())) {
    return std::nullopt;
  }
  const bool is_name_free =
      validate_name("name", attachment.name()) && catalog_.find_disk(attachment.name()) == nullptr;
  pb::DiskRecord disk;
  disk.set_id(attachment.disk());
  disk.set_name(is_name_free ? attachment.name() : fmt::format("recovered-{:016x}", disk.id()));
  disk.set_attach_epoch_floor(restore_epoch_);
  *disk.mutable_rates() = attachment.policy();
  disk.mutable_rates()->DiscardUnknownFields();
  return disk;
}

void RestoreReconciler::plan_reconciliation(const std::string& host, const pb::Inventory& inventory,
                                            CatalogChange& change) const {
  DiskIdSet listed_ids;
  DiskIdSet owned_ids;
  std::set<std::string> written_names;
  for (const pb::Attachment& attachment : inventory.attachments()) {
    const DiskId id = attachment.disk();
    listed_ids.insert(id);
    if (!verify_attachment_token(attachment.token(), secret_, id, attachment.attach_epoch(),
                                 host) ||
        !owned_ids.insert(id).second) {
      continue;
    }
    const pb::DiskRecord* stored = catalog_.find_disk(id);
    std::optional<pb::DiskRecord> disk = stored != nullptr ? *stored : recover_disk(attachment);
    if (disk && is_newer(attachment, host, *disk) && written_names.insert(disk->name()).second) {
      disk->set_host(host);
      disk->clear_standby_host();
      if (stored != nullptr) {
        // The move may have been forced.
        record_fenced_hosts(*stored, *disk);
      }
      disk->set_attach_epoch(attachment.attach_epoch());
      disk->set_size_bytes(std::clamp(attachment.size_bytes(), disk->size_bytes(), kMaxDiskBytes));
      change.put_disk_and_revoke(*disk, disk->attach_epoch());
    }
  }
  // The servers miss a revocation that etcd held for less than their poll interval.
  for (const pb::Revocation& release : inventory.releases()) {
    const pb::DiskRecord* disk = catalog_.find_disk(release.disk());
    if (disk != nullptr && has_restored_owner(*disk) && disk->host() == host &&
        release.minimum_attach_epoch() > disk->attach_epoch() &&
        listed_ids.insert(disk->id()).second) {
      // A host is trusted only with its own attachment.
      end_attachment(*disk, disk->attach_epoch() + 1, change);
    }
  }
  for (const DiskId id : catalog_.get_host_disks(host)) {
    pb::DiskRecord disk = *catalog_.find_disk(id);
    if (has_restored_owner(disk) && disk.standby_host() == host &&
        disk.restored_standby_host() == host && !written_names.contains(disk.name())) {
      disk.clear_restored_standby_host();
      if (!listed_ids.contains(id)) {
        disk.clear_standby_host();
      }
      change.put_disk(std::move(disk));
    }
  }
}

}  // namespace flowdisk
