// The rates in API requests, and the rules that they must satisfy.
#pragma once

#include "manager/api/api_input.h"
#include "manager/catalog/catalog.h"

namespace flowdisk {

struct RateChange {
  explicit RateChange(FieldReader& fields);

  bool is_empty() const { return !reservation && !limit && !bandwidth && !weight; }
  /// Returns `rates` with the given values replaced, and with the default for a missing weight.
  Result<pb::FlowPolicy> apply_to(pb::FlowPolicy rates) const;

  std::optional<uint64_t> reservation;
  std::optional<uint64_t> limit;
  std::optional<uint64_t> bandwidth;
  std::optional<uint64_t> weight;
};

/// The fields that give a flow its policy.
struct PolicyInput {
  explicit PolicyInput(FieldReader& fields)
      : rate_change(fields),
        policy_name(fields.read_name("policy")),
        allows_overcommit(fields.read_flag("allow_overcommit")) {}

  RateChange rate_change;
  std::string policy_name;
  bool allows_overcommit;
};

Result<const pb::PolicyRecord*> resolve_policy(const Catalog& catalog, std::string_view name);

/// Fails if `policy` is aggregated and too small to give each of `disk_count` disks a share.
Result<> check_share_sizes(const pb::PolicyRecord& policy, size_t disk_count);

}  // namespace flowdisk
