#include "manager/ownership.h"

#include "manager/export_generation.h"

namespace flowdisk {
namespace {

/// Lets each host make progress if both have requests, and bounds the writes to etcd.
constexpr Duration kMinOwnershipDuration = 200ms;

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
  const auto entry = std::ranges::find(disk.fenced_hosts(), host);
  if (entry == disk.fenced_hosts().end()) {
    return false;
  }
  disk.mutable_fenced_hosts()->erase(entry);
  return true;
}

void assign_owner(pb::DiskRecord& disk, std::string host, uint64_t revision) {
  const uint64_t generation =
      host == disk.standby_host() ? get_export_generation(disk, host) : revision;
  if (!disk.host().empty()) {
    disk.set_previous_host(disk.host());
  }
  disk.set_host(std::move(host));
  disk.clear_standby_host();
  disk.set_attach_epoch(std::max(disk.attach_epoch(), disk.attach_epoch_floor()) + 1);
  set_export_generation(disk, disk.host(), generation);
}

MigrationArbiter::MigrationArbiter(EventLoop& loop, Catalog& catalog, CatalogWriter& writer,
                                   const PeerTable& peers, const AttachmentFeed& feed)
    : loop_(loop), catalog_(catalog), writer_(writer), peers_(peers), feed_(feed) {
  catalog.add_observer([this](const pb::DiskRecord* before, const pb::DiskRecord* after) {
    if (before != nullptr && (after == nullptr || after->standby_host().empty())) {
      next_transfer_times_.erase(before->id());
    }
  });
}

bool MigrationArbiter::can_transfer(const pb::DiskRecord* disk, const std::string& host) const {
  if (disk == nullptr || disk->standby_host() != host || feed_.is_release_pending(disk->id())) {
    return false;
  }
  const pb::AttachmentStatus* status = feed_.find_status(*disk, disk->host());
  const bool has_owner_answered = status != nullptr &&
                                  status->attach_epoch() == disk->attach_epoch() &&
                                  status->state() != pb::AttachmentStatus::STANDBY;
  return has_owner_answered || !peers_.is_connected(Role::kHost, disk->host());
}

void MigrationArbiter::handle_request(const std::string& host, DiskId disk) {
  if (!can_transfer(catalog_.find_disk(disk), host) || loop_.now() < next_transfer_times_[disk]) {
    return;
  }
  next_transfer_times_[disk] = Time::max();
  writer_.submit(
      [this, host, disk](CatalogChange& change) -> Result<> {
        if (const pb::DiskRecord* stored = catalog_.find_disk(disk); can_transfer(stored, host)) {
          pb::DiskRecord record = *stored;
          assign_owner(record, host, change.get_revision());
          record.set_standby_host(stored->host());
          set_export_generation(record, stored->host(),
                                get_export_generation(*stored, stored->host()));
          // No revocation: the previous owner first completes the requests that it has started.
          change.put_disk(std::move(record));
        }
        return {};
      },
      [this, disk](const Result<>&) {
        if (Time* time = find_value(next_transfer_times_, disk)) {
          *time = loop_.now() + kMinOwnershipDuration;
        }
      });
}

}  // namespace flowdisk
