// What the servers know about the attachments and deletions of the restored disks.
#pragma once

#include "manager/catalog/catalog.h"
#include "protocol/cluster_map.pb.h"

namespace flowdisk {

class AccessTable {
 public:
  struct DiskAccess {
    /// Of the latest session of which a server knows no revocation, or 0.
    uint32_t owner_attach_epoch = 0;
    /// Empty if no server knows it.
    std::string owner_name;
    /// A revocation or a later session has ended each lower attach epoch.
    uint32_t minimum_attach_epoch = 0;
    uint32_t migration_epoch = 0;
    uint32_t deletion_count = 0;
    bool is_purged = false;
  };

  void handle_report(const std::string& server, const pb::AccessReport& report);

  DiskAccess get_access(DiskId disk) const;
  /// Returns true if each server that is up in `map` has reported. One of release 88abd4d or
  /// earlier never does.
  bool has_every_report(const pb::ClusterMap& map) const;

 private:
  absl::flat_hash_map<DiskId, DiskAccess> disks_;
  std::set<std::string> reported_servers_;
};

}  // namespace flowdisk
