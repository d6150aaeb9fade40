// The loss of etcd's data in a `FaultInjector`.
#include "sim/cluster/metadata_backup.h"
#include "sim/seeds/fault_injector.h"

namespace flowdisk::sim {

/// Every node keeps running, the managers too, and none may write to the empty store.
bool FaultInjector::lose_metadata() {
  std::vector<MetadataEntry> backup = read_metadata(cluster_);
  // A restore ends the migration if the standby host has lost its state file.
  if (backup.empty() || std::ranges::any_of(guests_, &Guest::is_migrating)) {
    return false;
  }
  erase_metadata(cluster_);
  return schedule_undo("etcd has lost its data", [this, backup = std::move(backup)] {
    FLOWDISK_CHECK(restore_metadata(cluster_, backup, cluster_.get_map()).has_value());
  });
}

}  // namespace flowdisk::sim
