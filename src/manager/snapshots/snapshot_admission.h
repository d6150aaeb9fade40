// The conditions under which a snapshot may be taken.
#pragma once

#include "manager/space/space_admission.h"

namespace flowdisk {

class SnapshotAdmission {
 public:
  explicit SnapshotAdmission(const LeaderState& state) : state_(state), space_(state) {}

  Result<> add_snapshot(const pb::DiskRecord& disk, const std::string& name);
  /// Follows the last `add_snapshot`.
  Result<> check_totals() const;

 private:
  const LeaderState& state_;
  SpaceAdmission space_;
  size_t added_count_ = 0;
};

/// Fails while a host that has not reported its attachments may be using the restored `disk`.
Result<> check_inventories(const LeaderState& state, const pb::DiskRecord& disk);

}  // namespace flowdisk
