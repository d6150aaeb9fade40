// Decides whether every server has room for the space reservations of one change.
#pragma once

#include "manager/leader_state.h"

namespace flowdisk {

class SpaceAdmission {
 public:
  explicit SpaceAdmission(const LeaderState& state) : state_(state) {}

  /// `disk` is the record that the change will store. A disk without reserved space adds nothing.
  void add_disk(const pb::DiskRecord& disk);
  /// Fails with `ErrorCode::kConflict`.
  Result<> check() const;

 private:
  /// Returns the part of each server's reported room that earlier changes have taken since.
  std::vector<double> list_unreported_bytes() const;

  const LeaderState& state_;
  /// Indexed by group. Empty while nothing is added.
  std::vector<double> group_bytes_;
  size_t disk_count_ = 0;
  std::string first_disk_name_;
};

inline Result<> admit_disk_space(const LeaderState& state, const pb::DiskRecord& disk) {
  SpaceAdmission admission(state);
  admission.add_disk(disk);
  return admission.check();
}

}  // namespace flowdisk
