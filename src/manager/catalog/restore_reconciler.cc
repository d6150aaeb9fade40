#include "manager/catalog/restore_reconciler.h"

#include <spdlog/spdlog.h>

#include "manager/api/api_input.h"
#include "manager/catalog/catalog_keys.h"
#include "manager/catalog/disk_revival.h"
#include "manager/catalog/epoch_renewer.h"
#include "manager/catalog/export_generation.h"
#include "manager/catalog/metadata_restore.h"
#include "manager/catalog/migration_record.h"
#include "manager/catalog/ownership.h"
#include "protocol/attachment_token.h"

namespace flowdisk {
namespace {

/// Returns true if `attachment` on `host` shows a change after the backup.
bool is_newer(const pb::Attachment& attachment, const std::string& host,
              const pb::DiskRecord& disk) {
  return has_restored_owner(disk) && attachment.attach_epoch() >= disk.minimum_attach_epoch() &&
         (attachment.attach_epoch() > disk.attach_epoch() ||
          (attachment.attach_epoch() == disk.attach_epoch() && host == disk.host() &&
           (attachment.size_bytes() > disk.size_bytes() ||
            attachment.has_reserved_space() != disk.has_reserved_space() ||
            disk.is_awaiting_share())));
}

/// Returns true if `disk` has begun or ended a migration since `attachment`, whose record is
/// `migration`. An operator can do both before the owner has reported.
bool has_outdated_migration(const pb::Attachment& attachment,
                            const std::optional<pb::DiskRecord>& migration,
                            const pb::DiskRecord& disk) {
  // The record keeps the generation of a standby export that has ended.
  const uint64_t generation = disk.standby_export_generation();
  return attachment.attach_epoch() == disk.attach_epoch() &&
         disk.generation_attach_epoch() == disk.attach_epoch() &&
         (generation > attachment.revision() ||
          (migration && disk.standby_host().empty() &&
           generation == migration->standby_export_generation()));
}

/// Returns true if `attachment` may be the last one before the restore, and has a larger size. It
/// may have ended by force since.
bool has_lost_resize(const pb::Attachment& attachment, const pb::DiskRecord& disk) {
  const uint32_t last_epoch =
      has_restored_owner(disk) ? disk.attach_epoch() : disk.restored_attach_epoch();
  // See `assume_unreported_owner`.
  const bool is_last_epoch_unknown = last_epoch + 1 == disk.attach_epoch_floor();
  return attachment.size_bytes() > disk.size_bytes() &&
         attachment.attach_epoch() < disk.attach_epoch_floor() &&
         (attachment.attach_epoch() >= last_epoch || is_last_epoch_unknown);
}

/// Returns an empty string unless `attachment` has a share of an aggregated policy.
const std::string& get_policy_token(const pb::Attachment& attachment) {
  return attachment.has_shared_reservation() ? attachment.shared_reservation().policy_token()
                                             : attachment.policy_token();
}

bool has_policy_share(const pb::Attachment& attachment, const std::string& secret,
                      const std::string& policy_name) {
  const std::string& token = get_policy_token(attachment);
  return !token.empty() && are_tokens_equal(token, compute_policy_token(secret, policy_name));
}

/// The host enforces a share of an aggregated policy already, and must not wait for a new one.
void adopt_share(const pb::Attachment& attachment, pb::DiskRecord& disk) {
  *disk.mutable_rates() = attachment.policy();
  disk.mutable_rates()->DiscardUnknownFields();
  disk.set_policy_revision(kReportedShareRevision);
  disk.clear_is_share_estimated();
  disk.clear_share_ceiling();
  disk.clear_is_awaiting_share();
}

void adopt_ownership(const pb::Attachment& attachment,
                     const std::optional<pb::DiskRecord>& migration, const std::string& host,
                     pb::DiskRecord& disk) {
  if (migration) {
    copy_ownership(*migration, disk);
  } else {
    disk.set_host(host);
    disk.clear_standby_host();
    disk.set_attach_epoch(attachment.attach_epoch());
  }
  disk.set_restored_standby_host(disk.standby_host() == host ? "" : disk.standby_host());
}

/// Unlike `raise_migration_epoch`, it leaves a later migration that no host has reported yet.
void end_recorded_migration(pb::DiskRecord& disk) {
  disk.clear_standby_host();
  disk.clear_restored_standby_host();
  if (is_migration_open(disk.migration_epoch())) {
    disk.set_migration_epoch(disk.migration_epoch() + 1);
  }
}

void end_attachment(pb::DiskRecord disk, uint32_t minimum_attach_epoch, CatalogChange& change) {
  spdlog::info("attach epoch {} of disk {} ended after the backup", disk.attach_epoch(),
               disk.name());
  if (is_reader(disk)) {
    change.purge_disk(std::move(disk));
    return;
  }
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
  if (revocation.is_deleted() && disk.has_unknown_layers() && disk.lineage() != 0) {
    // `recover_layers` saves the snapshots of its predecessors.
    return;
  }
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
                                     const AccessTable& access, const PoolMonitor& pool,
                                     std::string manager_name, std::string secret,
                                     uint32_t restore_epoch)
    : catalog_(catalog),
      writer_(writer),
      peers_(peers),
      feed_(feed),
      orphans_(orphans),
      access_(access),
      pool_(pool),
      manager_name_(std::move(manager_name)),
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
  const bool has_unknown_disk =
      std::ranges::any_of(inventory.attachments(), [this](const pb::Attachment& attachment) {
        return catalog_.find_disk(attachment.disk()) == nullptr;
      });
  // Each step plans against the committed result of the previous one.
  for (const auto step :
       {&RestoreReconciler::plan_revivals, &RestoreReconciler::plan_reconciliation,
        &RestoreReconciler::plan_name_releases}) {
    writer_.submit(
        [this, host, inventory, step](CatalogChange& change) -> Result<> {
          (this->*step)(host, inventory, change);
          return {};
        },
        [](const Result<>&) {});
  }
  writer_.submit(
      [this, host, inventory](CatalogChange& change) -> Result<> {
        queued_hosts_.erase(queued_hosts_.find(host));
        plan_name_recovery(host, inventory, change);
        return {};
      },
      [this, host, has_unknown_disk](const Result<>&) {
        feed_.handle_host_connected(host);
        // The host may have written to an orphan since the scans, and then lost its state file.
        // A disk that it has brought back may have been purged.
        if (has_unknown_disk || !orphans_.collect_orphans().empty()) {
          orphans_.schedule_all_scans();
        }
      });
}

void RestoreReconciler::handle_access_report(const pb::AccessReport& report) {
  std::set<DiskId> ids;
  for (const pb::Revocation& revocation : report.revocations()) {
    if (revocation.migration_epoch() != 0) {
      ids.insert(revocation.disk());
    }
  }
  if (ids.empty()) {
    return;
  }
  writer_.submit(
      [this, ids = std::move(ids)](CatalogChange& change) -> Result<> {
        for (const DiskId id : ids) {
          const pb::DiskRecord* stored = catalog_.find_disk(id);
          if (stored != nullptr && has_restored_owner(*stored) && !stored->standby_host().empty() &&
              has_migration_ended(*stored, *stored)) {
            pb::DiskRecord disk = *stored;
            disk.clear_standby_host();
            disk.clear_restored_standby_host();
            // The migration may have ended by force.
            record_fenced_hosts(*stored, disk);
            change.put_disk(std::move(disk));
          }
        }
        return {};
      },
      [](const Result<>&) {});
}

void RestoreReconciler::handle_orphan_report(const pb::OrphanReport& report) {
  if (report.revocations().empty()) {
    return;
  }
  writer_.submit(
      [this, revocations = report.revocations()](CatalogChange& change) -> Result<> {
        const std::map<DiskId, pb::Orphan> orphans = orphans_.collect_orphans();
        for (const pb::Revocation& revocation : revocations) {
          if (const pb::DiskRecord* disk = catalog_.find_disk(revocation.disk());
              disk != nullptr && has_restored_owner(*disk)) {
            repeat_revocation(*disk, revocation, change);
          } else if (revocation.is_deleted() && orphans.contains(revocation.disk())) {
            change.delete_orphan(revocation.disk());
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

bool RestoreReconciler::has_migration_ended(const pb::DiskRecord& migration,
                                            const pb::DiskRecord& stored) const {
  return migration.migration_epoch() <
         std::max(stored.migration_epoch(), access_.get_access(stored.id()).migration_epoch);
}

bool RestoreReconciler::is_migration_confirmed(const pb::DiskRecord& migration,
                                               const pb::DiskRecord& stored) const {
  return is_migration_open(migration.migration_epoch()) &&
         access_.has_every_report(pool_.get_map()) && !has_migration_ended(migration, stored);
}

bool RestoreReconciler::has_newer_migration(const pb::Attachment& attachment,
                                            const std::optional<pb::DiskRecord>& migration,
                                            const std::string& host,
                                            const pb::DiskRecord& disk) const {
  const bool is_lasting = migration && is_migration_open(migration->migration_epoch()) &&
                          !has_migration_ended(*migration, disk);
  if (disk.host().empty()) {
    // The owner was detached while the record lacked its standby host.
    return is_lasting && has_restored_owner(disk) &&
           has_detachment_after(disk, migration->host(), attachment.revision());
  }
  // A migration begins and ends within one attach epoch.
  return has_restored_name(disk) && attachment.attach_epoch() == disk.attach_epoch() &&
         attachment.revision() > disk.restored_name_revision() &&
         attachment.revision() < make_revision(restore_epoch_, 0) &&
         (attachment.is_migrating() || !disk.standby_host().empty()) &&
         (host == disk.host() || is_lasting);
}

bool RestoreReconciler::can_promote_standby_host(const pb::DiskRecord& reported,
                                                 const pb::DiskRecord& stored) const {
  // The detachment of a standby host also revokes the attach epochs that it has owned.
  const AccessTable::DiskAccess access = access_.get_access(stored.id());
  const auto is_unrevoked_owner = [&](const std::string& host, uint32_t attach_epoch) {
    return host == reported.standby_host() && attach_epoch >= access.minimum_attach_epoch &&
           attach_epoch < reported.attach_epoch() && access_.has_every_report(pool_.get_map());
  };
  return is_migration_confirmed(reported, stored) ||
         is_unrevoked_owner(stored.host(), stored.attach_epoch()) ||
         is_unrevoked_owner(access.owner_name, access.owner_attach_epoch);
}

void RestoreReconciler::repeat_later_commands(const pb::DiskRecord& stored,
                                              uint64_t reported_revision, uint64_t revision,
                                              pb::DiskRecord& disk) const {
  const bool is_forced = has_detachment_after(stored, "", reported_revision);
  const auto is_detached = [&](const std::string& host) {
    return has_detachment_after(stored, host, reported_revision) ||
           (is_forced && host != stored.host());
  };
  const pb::DiskRecord reported = disk;
  std::vector<std::string> hosts = list_export_hosts(reported);
  std::erase_if(hosts, is_detached);
  if (is_detached(reported.host()) ? !can_promote_standby_host(reported, stored)
                                   : has_migration_ended(reported, stored)) {
    std::erase(hosts, reported.standby_host());
  }
  if (hosts.empty() && is_forced && !stored.host().empty()) {
    hosts.push_back(stored.host());
  }
  if (hosts.empty()) {
    disk.clear_host();
  } else if (hosts.front() != disk.host()) {
    assign_owner(disk, hosts.front(), revision);
  }
  if (hosts.size() < 2) {
    disk.clear_standby_host();
    disk.clear_restored_standby_host();
  }

  // The source of a migration that another owner has replaced may run a fenced VM.
  const std::string& destination = stored.standby_host();
  const uint64_t generation = get_export_generation(stored, destination);
  if (!destination.empty() && generation > reported_revision && disk.host() == stored.host()) {
    disk.set_standby_host(destination);
    disk.clear_restored_standby_host();
    set_export_generation(disk, destination, generation);
  }
  disk.set_migration_epoch(std::max(disk.migration_epoch(), stored.migration_epoch()));
  if (disk.standby_host().empty()) {
    end_recorded_migration(disk);
  }
  record_fenced_hosts(reported, disk);
}

std::optional<pb::DiskRecord> RestoreReconciler::recover_disk(const pb::Attachment& attachment,
                                                              const CatalogChange& change) const {
  if (catalog_.is_deleted(attachment.disk()) || attachment.view().is_read_only()) {
    return std::nullopt;
  }
  const bool is_name_free =
      validate_name("name", attachment.name()) && change.is_name_free(attachment.name());
  pb::DiskRecord disk;
  disk.set_id(attachment.disk());
  disk.set_name(is_name_free ? attachment.name() : change.choose_name("recovered", disk.id()));
  disk.set_attach_epoch_floor(restore_epoch_);
  disk.set_has_unknown_layers(is_upgrade_finalized(pool_.get_map()));
  if (validate_serial(attachment.serial())) {
    disk.set_serial(attachment.serial());
  }
  if (!attachment.view().ancestors().empty()) {
    *disk.mutable_view() = attachment.view();
    disk.mutable_view()->DiscardUnknownFields();
  }
  return disk;
}

void RestoreReconciler::adopt_size(const pb::Attachment& attachment, pb::DiskRecord& disk) const {
  if (attachment.size_bytes() > disk.size_bytes()) {
    disk.set_size_bytes(std::min(attachment.size_bytes(), kMaxDiskBytes));
    // The servers may lack that size, which the next restore needs.
    disk.set_is_resized(is_upgrade_finalized(pool_.get_map()));
  }
}

void RestoreReconciler::adopt_policy(const pb::Attachment& attachment, pb::DiskRecord& disk) const {
  *disk.mutable_rates() = attachment.policy();
  disk.mutable_rates()->DiscardUnknownFields();
  for (const auto& [name, policy] : catalog_.get_policies()) {
    if (policy.is_aggregated() && has_policy_share(attachment, secret_, name)) {
      disk.set_policy_name(name);
      break;
    }
  }
}

NameMap<const pb::Attachment*> RestoreReconciler::list_misnamed_attachments(
    const std::string& host, const pb::Inventory& inventory) const {
  NameMap<const pb::Attachment*> attachments;
  DiskIdSet listed_ids;
  for (const pb::Attachment& attachment : inventory.attachments()) {
    const pb::DiskRecord* disk = catalog_.find_disk(attachment.disk());
    // The event token proves that the disk had this name.
    if (disk != nullptr && !is_reader(*disk) && has_restored_owner(*disk) && disk->host() == host &&
        disk->attach_epoch() == attachment.attach_epoch() && disk->name() != attachment.name() &&
        are_tokens_equal(attachment.event_token(),
                         compute_event_token(secret_, disk->id(), attachment.name(), host)) &&
        listed_ids.insert(disk->id()).second) {
      attachments[attachment.name()] = &attachment;
    }
  }
  return attachments;
}

void RestoreReconciler::plan_name_releases(const std::string& host, const pb::Inventory& inventory,
                                           CatalogChange& change) const {
  for (const auto& [name, attachment] : list_misnamed_attachments(host, inventory)) {
    const pb::DiskRecord* holder = catalog_.find_disk(name);
    if (holder == nullptr || !has_restored_name(*holder) ||
        holder->restored_name_revision() >= attachment->revision()) {
      continue;
    }
    // The holder may have been recovered under another name, so it must not expire.
    const std::string new_name = change.choose_name("replaced", holder->id());
    change.rename_disk(*holder, new_name);
    change.add_event(
        pb::EventRecord::DISK_CHANGED, manager_name_, *holder,
        fmt::format("renamed disk {} to {}, because a later disk has its name", name, new_name));
  }
}

void RestoreReconciler::plan_name_recovery(const std::string& host, const pb::Inventory& inventory,
                                           CatalogChange& change) const {
  for (const auto& [name, attachment] : list_misnamed_attachments(host, inventory)) {
    pb::DiskRecord disk = *catalog_.find_disk(attachment->disk());
    std::string action;
    if (change.is_name_free(name)) {
      disk.set_restored_name_revision(attachment->revision());
      change.rename_disk(disk, name);
      action =
          fmt::format("renamed disk {} to {}, as it was before the restore", disk.name(), name);
    } else {
      change.put_disk(disk);
      action = fmt::format("recovered disk {} as {}, because another disk has its name", name,
                           disk.name());
    }
    change.add_event(pb::EventRecord::DISK_CHANGED, manager_name_, disk, action, host);
  }
}

void RestoreReconciler::plan_revivals(const std::string& host, const pb::Inventory& inventory,
                                      CatalogChange& change) const {
  DiskIdSet listed_ids;
  for (const pb::Attachment& attachment : inventory.attachments()) {
    const pb::DiskRecord* disk = catalog_.find_any_disk(attachment.disk());
    if (disk != nullptr && is_attached_after_retirement(*disk, attachment.attach_epoch()) &&
        verify_attachment_token(attachment.token(), secret_, disk->id(), attachment.attach_epoch(),
                                host, attachment.view()) &&
        listed_ids.insert(disk->id()).second) {
      revive_retired_disk(catalog_, *disk, restore_epoch_, change);
    }
  }
}

void RestoreReconciler::plan_reconciliation(const std::string& host, const pb::Inventory& inventory,
                                            CatalogChange& change) const {
  DiskIdSet listed_ids;
  DiskIdSet owned_ids;
  std::set<std::string> written_names;
  for (const pb::Attachment& attachment : inventory.attachments()) {
    const DiskId id = attachment.disk();
    listed_ids.insert(id);
    const std::optional<pb::DiskRecord> migration =
        verify_migration_record(secret_, attachment, host);
    if ((!migration &&
         !verify_attachment_token(attachment.token(), secret_, id, attachment.attach_epoch(), host,
                                  attachment.view())) ||
        !owned_ids.insert(id).second) {
      continue;
    }
    const pb::DiskRecord* stored = catalog_.find_disk(id);
    std::optional<pb::DiskRecord> disk =
        stored != nullptr ? *stored : recover_disk(attachment, change);
    const bool is_outdated = disk && has_outdated_migration(attachment, migration, *disk);
    if (disk &&
        (is_newer(attachment, host, *disk) ||
         (!is_outdated && has_newer_migration(attachment, migration, host, *disk))) &&
        written_names.insert(disk->name()).second) {
      const pb::DiskRecord before = *disk;
      if (!is_outdated) {
        adopt_ownership(attachment, migration, host, *disk);
      }
      set_export_generation(*disk, host, attachment.export_generation());
      if (!is_outdated) {
        repeat_later_commands(before, attachment.revision(), change.get_revision(), *disk);
        // The move may have been forced.
        record_fenced_hosts(before, *disk);
      }
      if (migration && !is_outdated) {
        for (const std::string& export_host : list_export_hosts(*disk)) {
          // A later export does not continue the VM of the reported one.
          if (get_export_generation(*disk, export_host) <= attachment.revision()) {
            remove_fenced_host(*disk, export_host);
          }
        }
      }
      adopt_size(attachment, *disk);
      disk->set_has_reserved_space(attachment.has_reserved_space());
      if (disk->name() == attachment.name()) {
        disk->set_restored_name_revision(attachment.revision());
      }
      disk->set_deletion_count(std::max(disk->deletion_count(), attachment.deletion_count()));
      // The backup lacks the disk, or has it as a deleted one.
      const bool lacks_policy = disk->policy_name().empty() && disk->policy_revision() == 0;
      if (lacks_policy) {
        adopt_policy(attachment, *disk);
      }
      if (catalog_.uses_shares(*disk)) {
        adopt_share(attachment, *disk);
      }
      change.put_disk_and_revoke(*disk, get_oldest_owner_epoch(*disk));
      if (lacks_policy && disk->policy_name().empty() && !get_policy_token(attachment).empty()) {
        change.add_event(
            pb::EventRecord::DISK_CHANGED, manager_name_, *disk,
            fmt::format("recovered disk {} with its share as its own rates, because the backup "
                        "lacks its aggregated policy; run flowdisk disk set-policy",
                        disk->name()),
            host);
      }
    } else if (disk && has_lost_resize(attachment, *disk) &&
               written_names.insert(disk->name()).second) {
      adopt_size(attachment, *disk);
      disk->is_resized() ? change.put_layers(*disk) : change.put_disk(*disk);
      change.add_event(pb::EventRecord::DISK_CHANGED, manager_name_, *disk,
                       fmt::format("resized disk {} to {} bytes, as it was before the restore",
                                   disk->name(), disk->size_bytes()),
                       host);
    } else if (disk && disk->is_share_estimated() && disk->host() == host &&
               disk->attach_epoch() == attachment.attach_epoch() && catalog_.uses_shares(*disk) &&
               has_policy_share(attachment, secret_, disk->policy_name()) &&
               written_names.insert(disk->name()).second) {
      adopt_share(attachment, *disk);
      change.put_disk(*disk);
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
