// Adds disks to one change, and checks the rules that depend on all of them together.
#pragma once

#include "manager/api/api_call.h"
#include "manager/api/policy_input.h"

namespace flowdisk {

/// Reads the required field "size_bytes".
uint64_t read_size(FieldReader& fields);
/// For the message of an event.
std::string format_policy(const pb::DiskRecord& disk);
DiskId generate_disk_id(const LeaderState& state);

class DiskPlanner {
 public:
  DiskPlanner(const ApiCall& call, CatalogChange& change, bool allows_overcommit = false)
      : state_(call.state),
        client_name_(call.client.name),
        change_(change),
        allows_overcommit_(allows_overcommit) {}

  /// `disk` has the identifier and the history of a disk that is recovered.
  Result<> plan_creation(const Json& input, pb::DiskRecord disk = {});
  /// Reads the remaining `fields`, and adds `disk` with its new policy to the change.
  Result<> plan_policy(pb::DiskRecord& disk, FieldReader& fields, bool leaves_policy = false);

 private:
  Result<> assign_own_rates(pb::DiskRecord& disk, const RateChange& rate_change);
  Result<> assign_named_policy(pb::DiskRecord& disk, const std::string& name);
  void reset_share(pb::DiskRecord& disk, bool uses_shares) const;

  LeaderState& state_;
  const std::string& client_name_;
  CatalogChange& change_;
  const bool allows_overcommit_;
  std::set<std::string> new_names_;
  NameMap<size_t> new_member_counts_;
  int64_t added_reservation_ = 0;
};

}  // namespace flowdisk
