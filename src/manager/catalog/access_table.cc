#include "manager/catalog/access_table.h"

#include <algorithm>

namespace flowdisk {

void AccessTable::handle_report(const std::string& server, const pb::AccessReport& report) {
  reported_servers_.insert(server);
  for (const pb::AccessReport::Owner& owner : report.owners()) {
    DiskAccess& access = disks_[owner.disk()];
    if (std::pair(owner.attach_epoch(), owner.host()) >
        std::pair(access.owner_attach_epoch, access.owner_name)) {
      access.owner_attach_epoch = owner.attach_epoch();
      access.owner_name = owner.host();
    }
  }
  for (const pb::Revocation& deletion : report.deletions()) {
    DiskAccess& access = disks_[deletion.disk()];
    access.deletion_count = std::max(access.deletion_count, deletion.deletion_count());
    access.is_purged |= deletion.is_deleted();
  }
  for (const pb::Revocation& revocation : report.revocations()) {
    DiskAccess& access = disks_[revocation.disk()];
    access.minimum_attach_epoch =
        std::max(access.minimum_attach_epoch, revocation.minimum_attach_epoch());
    access.migration_epoch = std::max(access.migration_epoch, revocation.migration_epoch());
  }
}

AccessTable::DiskAccess AccessTable::get_access(DiskId disk) const {
  const DiskAccess* access = find_value(disks_, disk);
  return access != nullptr ? *access : DiskAccess();
}

bool AccessTable::has_every_report(const pb::ClusterMap& map) const {
  return std::ranges::all_of(map.servers(), [this](const pb::ServerEntry& server) {
    return !server.is_up() || reported_servers_.contains(server.name());
  });
}

}  // namespace flowdisk
