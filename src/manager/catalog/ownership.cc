#include "manager/catalog/ownership.h"

#include "manager/catalog/export_generation.h"
#include "manager/catalog/metadata_restore.h"

namespace flowdisk {
namespace {

/// Lets each host make progress if both have requests, and bounds the writes to etcd.
constexpr Duration kMinOwnershipDuration = 200ms;
/// Covers a host's search for a new leader. Until then, an owner that is not connected may be well.
constexpr Duration kOwnerConnectionTimeout = 3s;
/// Bounds the size of a disk's record.
constexpr int kMaxDetachedExportCount = 32;

bool remove_name(google::protobuf::RepeatedPtrField<std::string>& names, const std::string& name) {
  const auto entry = std::ranges::find(names, name);
  if (entry == names.end()) {
    return false;
  }
  names.erase(entry);
  return true;
}

bool needs_write_access(const pb::DiskRecord& disk, const std::string& host,
                        const pb::OwnershipRequest& request) {
  return request.has_write() && get_write_access(disk, host) == pb::Attachment::WRITE_ON_REQUEST;
}

pb::DiskRecord grant_request(const pb::DiskRecord& stored, const std::string& host,
                             const pb::OwnershipRequest& request, uint64_t revision) {
  pb::DiskRecord disk = stored;
  if (needs_write_access(stored, host, request)) {
    disk.set_writer_export_generation(get_export_generation(stored, host));
  }
  if (host != stored.host()) {
    assign_owner(disk, host, revision);
    disk.set_standby_host(stored.host());
    set_export_generation(disk, stored.host(), get_export_generation(stored, stored.host()));
  }
  return disk;
}

}  // namespace

std::vector<std::string> list_export_hosts(const pb::DiskRecord& disk) {
  std::vector<std::string> hosts{disk.host(), disk.standby_host()};
  std::erase(hosts, "");
  return hosts;
}

void record_fenced_hosts(const pb::DiskRecord& before, pb::DiskRecord& disk) {
  for (const std::string& host : list_export_hosts(before)) {
    if (host != disk.host() && host != disk.standby_host()) {
      remove_fenced_host(disk, host);
      disk.add_fenced_hosts(host);
    }
  }
}

bool remove_fenced_host(pb::DiskRecord& disk, const std::string& host) {
  return remove_name(*disk.mutable_fenced_hosts(), host);
}

bool record_fenced_image(pb::DiskRecord& disk, const std::string& host) {
  const bool is_new = std::ranges::count(disk.fenced_hosts(), host) > 0 &&
                      std::ranges::count(disk.fenced_image_hosts(), host) == 0;
  if (is_new) {
    disk.add_fenced_image_hosts(host);
  }
  return is_new;
}

bool remove_fenced_image(pb::DiskRecord& disk, const std::string& host) {
  return remove_name(*disk.mutable_fenced_image_hosts(), host);
}

void copy_fenced_hosts(const pb::DiskRecord& disk, pb::DiskRecord& successor) {
  *successor.mutable_fenced_hosts() = disk.fenced_hosts();
  *successor.mutable_fenced_image_hosts() = disk.fenced_image_hosts();
  successor.set_is_previous_host_fenced(disk.is_previous_host_fenced());
}

void record_detached_export(DetachedExports& exports, const std::string& host,
                            uint64_t generation) {
  if (const auto entry = std::ranges::find(exports, host, &pb::DiskRecord::DetachedExport::host);
      entry != exports.end()) {
    exports.erase(entry);
  } else if (exports.size() >= kMaxDetachedExportCount) {
    exports.erase(exports.begin());
  }
  pb::DiskRecord::DetachedExport& added = *exports.Add();
  added.set_host(host);
  added.set_generation(generation);
}

bool record_detachment_since_restore(pb::DiskRecord& disk, const std::string& host,
                                     uint64_t revision) {
  if (!has_restored_owner(disk)) {
    return false;
  }
  record_detached_export(*disk.mutable_detachments_since_restore(), host, revision);
  return true;
}

bool has_detachment_after(const pb::DiskRecord& disk, const std::string& host, uint64_t revision) {
  return std::ranges::any_of(disk.detachments_since_restore(), [&](const auto& entry) {
    return entry.host() == host && entry.generation() > revision;
  });
}

void raise_migration_epoch(pb::DiskRecord& disk) {
  const uint32_t epoch = std::max(disk.migration_epoch(), disk.attach_epoch_floor()) + 1;
  disk.set_migration_epoch(is_migration_open(epoch) == disk.standby_host().empty() ? epoch + 1
                                                                                   : epoch);
}

void advance_attach_epoch(pb::DiskRecord& disk) {
  disk.clear_detachments_since_restore();
  // The epoch 0 would pass for a release.
  if (has_restored_owner(disk) && disk.attach_epoch() != 0) {
    disk.set_restored_attach_epoch(disk.attach_epoch());
  }
  disk.set_attach_epoch(std::max(disk.attach_epoch(), disk.attach_epoch_floor()) + 1);
}

void assign_owner(pb::DiskRecord& disk, std::string host, uint64_t revision) {
  const uint64_t generation =
      host == disk.standby_host() ? get_export_generation(disk, host) : revision;
  if (!disk.host().empty()) {
    disk.set_previous_host(disk.host());
  }
  disk.set_host(std::move(host));
  disk.clear_standby_host();
  advance_attach_epoch(disk);
  set_export_generation(disk, disk.host(), generation);
}

MigrationArbiter::MigrationArbiter(EventLoop& loop, Catalog& catalog, CatalogWriter& writer,
                                   const PeerTable& peers, const AttachmentFeed& feed,
                                   DiskPredicate is_transferable)
    : loop_(loop),
      catalog_(catalog),
      writer_(writer),
      peers_(peers),
      feed_(feed),
      is_transferable_(std::move(is_transferable)) {
  catalog.add_observer([this](const pb::DiskRecord* before, const pb::DiskRecord* after) {
    if (before != nullptr && (after == nullptr || after->standby_host().empty())) {
      next_transfer_times_.erase(before->id());
    } else if (before != nullptr && before->host() != after->host()) {
      next_transfer_times_[after->id()] = loop_.now() + kMinOwnershipDuration;
    }
  });
}

bool MigrationArbiter::can_grant(const pb::DiskRecord* disk, const std::string& host,
                                 const pb::OwnershipRequest& request) const {
  if (disk == nullptr) {
    return false;
  }
  if (needs_write_access(*disk, host, request)) {
    // Until `host` has reported its current export, `request` may be that of an earlier one.
    const pb::AttachmentStatus* reported = feed_.find_status(*disk, host);
    const uint64_t generation = get_export_generation(*disk, host);
    if (reported == nullptr ||
        (reported->export_generation() != generation && reported->revision() < generation)) {
      return false;
    }
  }
  if (disk->host() == host) {
    return needs_write_access(*disk, host, request);
  }
  // An agent that ignores its write access would use the ownership for writes too.
  const bool ignores_revocation =
      !request.has_has_write() && get_write_access(*disk, host) == pb::Attachment::WRITE_REVOKED;
  const Time* transfer_time = find_value(next_transfer_times_, disk->id());
  if (disk->standby_host() != host || ignores_revocation || feed_.is_release_pending(disk->id()) ||
      (transfer_time != nullptr && loop_.now() < *transfer_time) || !is_transferable_(*disk)) {
    return false;
  }
  const pb::AttachmentStatus* status = feed_.find_status(*disk, disk->host());
  const bool has_owner_answered = status != nullptr &&
                                  status->attach_epoch() == disk->attach_epoch() &&
                                  status->state() != pb::AttachmentStatus::STANDBY;
  const bool has_owner_failed =
      !peers_.is_connected(Role::kHost, disk->host()) &&
      (status != nullptr || loop_.now() >= start_time_ + kOwnerConnectionTimeout);
  return has_owner_answered || has_owner_failed;
}

void MigrationArbiter::handle_request(const std::string& host,
                                      const pb::OwnershipRequest& request) {
  const DiskId id = request.disk();
  const pb::DiskRecord* disk = catalog_.find_disk(id);
  if (!can_grant(disk, host, request) || !queued_disks_.insert(id).second) {
    return;
  }
  writer_.submit_urgent(
      disk->name(),
      [this, host, request, name = disk->name()](CatalogChange& change) -> Result<> {
        if (const pb::DiskRecord* stored = catalog_.find_disk(request.disk());
            can_grant(stored, host, request) && stored->name() == name) {
          // No revocation: the previous owner first completes the requests that it has started.
          change.put_disk(grant_request(*stored, host, request, change.get_revision()));
        }
        return {};
      },
      [this, id](const Result<>&) { queued_disks_.erase(id); });
}

}  // namespace flowdisk
