// The conditions under which a snapshot may be taken.
#pragma once

#include "manager/catalog/catalog.h"

namespace flowdisk {

struct LeaderState;

class SnapshotAdmission {
 public:
  explicit SnapshotAdmission(const LeaderState& state) : state_(state) {}

  Result<> add_snapshot(const pb::DiskRecord& disk, const std::string& name);
  /// Follows the last `add_snapshot`.
  Result<> check_totals() const;

 private:
  const LeaderState& state_;
  size_t added_count_ = 0;
};

}  // namespace flowdisk
