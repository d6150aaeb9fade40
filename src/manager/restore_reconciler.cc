#include "manager/restore_reconciler.h"

#include <spdlog/spdlog.h>

#include "manager/api_input.h"
#include "manager/catalog_keys.h"
#include "protocol/attachment_token.h"

namespace flowdisk {
namespace {

/// Returns true if the disk was restored, and no owner has been assigned since.
bool has_restored_owner(const pb::DiskRecord& disk) {
  return disk.attach_epoch() < disk.attach_epoch_floor();
}

/// Returns true if `attachment` on `host` shows a change after the backup.
bool is_newer(const pb::Attachment& attachment, const std::string& host,
              const pb::DiskRecord& disk) {
  return has_restored_owner(disk) &&
         (attachment.attach_epoch() > disk.attach_epoch() ||
          (attachment.attach_epoch() == disk.attach_epoch() && host == disk.host() &&
           attachment.size_bytes() > disk.size_bytes()));
}

/// Applies the first inventory of `host` to a record that has that host from the backup.
void confirm_host(pb::DiskRecord disk, const std::string& host, bool is_confirmed,
                  CatalogChange& change) {
  auto& hosts = *disk.mutable_unreconciled_hosts();
  hosts.erase(std::ranges::find(hosts, host));
  if (is_confirmed) {
    change.put_disk(std::move(disk));
    return;
  }
  spdlog::info("disk {} was detached from host {} after the backup", disk.name(), host);
  disk.clear_standby_host();
  if (host != disk.host()) {
    change.put_disk(std::move(disk));
    return;
  }
  disk.clear_host();
  disk.clear_unreconciled_hosts();
  change.put_disk_and_revoke(disk, disk.attach_epoch() + 1);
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
  if (inventory.is_incomplete()) {
    // The host may have written to a disk since the scans, and forgotten it.
    orphans_.schedule_all_scans();
  }
  writer_.submit(
      [this, host, inventory](CatalogChange& change) -> Result<> {
        plan_reconciliation(host, inventory, change);
        return {};
      },
      [this, host](const Result<>&) { feed_.handle_host_connected(host); });
}

void RestoreReconciler::handle_orphan_report(const pb::OrphanReport& report) {
  if (report.deleted_disks().empty()) {
    return;
  }
  writer_.submit(
      [this, ids = report.deleted_disks()](CatalogChange& change) -> Result<> {
        for (const DiskId id : ids) {
          if (const pb::DiskRecord* disk = catalog_.find_disk(id);
              disk != nullptr && has_restored_owner(*disk)) {
            spdlog::info("disk {} was deleted after the backup", disk->name());
            change.delete_disk(*disk);
          }
        }
        return {};
      },
      [](const Result<>&) {});
}

bool RestoreReconciler::has_inventory(const std::string& host) const {
  return peers_.is_connected(Role::kHost, host) && !awaited_hosts_.contains(host);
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
      disk->clear_unreconciled_hosts();
      disk->set_attach_epoch(attachment.attach_epoch());
      disk->set_size_bytes(std::clamp(attachment.size_bytes(), disk->size_bytes(), kMaxDiskBytes));
      change.put_disk_and_revoke(*disk, disk->attach_epoch());
    }
  }
  for (const DiskId id : catalog_.get_host_disks(host)) {
    const pb::DiskRecord& disk = *catalog_.find_disk(id);
    if (has_restored_owner(disk) && std::ranges::count(disk.unreconciled_hosts(), host) > 0 &&
        !written_names.contains(disk.name())) {
      const bool is_listed = (disk.host() == host ? owned_ids : listed_ids).contains(id);
      confirm_host(disk, host, is_listed || inventory.is_incomplete(), change);
    }
  }
}

}  // namespace flowdisk
