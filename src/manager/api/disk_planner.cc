#include "manager/api/disk_planner.h"

#include "manager/api/api_handlers.h"
#include "manager/snapshots/clones.h"

namespace flowdisk {
namespace {

/// Keeps the catalog far below etcd's default quota of 2 GiB.
constexpr size_t kMaxDiskCount = 1'000'000;

/// Makes `disk` a clone of the snapshot `origin`.
Result<> read_origin(const Catalog& catalog, const std::string& origin, FieldReader& fields,
                     pb::DiskRecord& disk) {
  const auto resolved = resolve_snapshot(catalog, "from", origin);
  FLOWDISK_RETURN_IF_ERROR(resolved);
  disk = derive_disk(catalog, *resolved->snapshot);
  if (fields.read_integer("size_bytes", kSectorBytes, kMaxDiskBytes)) {
    const uint64_t size = read_size(fields);
    if (size < disk.size_bytes()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "size_bytes {} is below the size {} of snapshot {}", size,
                        disk.size_bytes(), quote_text(origin));
    }
    disk.set_size_bytes(size);
  }
  return check_generation_count(disk, origin);
}

}  // namespace

uint64_t read_size(FieldReader& fields) {
  fields.require_fields({"size_bytes"});
  const uint64_t size = fields.read_integer("size_bytes", kSectorBytes, kMaxDiskBytes).value_or(0);
  if (size % kSectorBytes != 0) {
    fields.add_result(make_error(ErrorCode::kInvalidArgument,
                                 "size_bytes must be a multiple of {}, got {}", kSectorBytes,
                                 size));
  }
  return size;
}

std::string format_policy(const pb::DiskRecord& disk) {
  return disk.policy_name().empty() ? format_rates(disk.rates()) : "policy " + disk.policy_name();
}

DiskId generate_disk_id(const LeaderState& state) {
  DiskId id = 0;
  while (id == 0 || state.catalog.find_any_disk(id) != nullptr) {
    id = state.loop.generate_random();
  }
  return id;
}

Result<> DiskPlanner::plan_creation(const Json& input, pb::DiskRecord disk) {
  const bool is_recovery = disk.id() != 0;
  FieldReader fields(input);
  fields.require_fields({"name"});
  if (const std::string origin = fields.read_text("from"); !origin.empty()) {
    FLOWDISK_RETURN_IF_ERROR(read_origin(state_.catalog, origin, fields, disk));
  } else {
    disk.set_size_bytes(read_size(fields));
  }
  disk.set_name(fields.read_name("name"));
  if (const std::string serial = fields.read_name("serial"); !serial.empty()) {
    fields.add_result(validate_serial(serial));
    fields.add_result(state_.upgrade.check_finalized("serial"));
    disk.set_serial(serial);
  }
  if (fields.read_flag("reserve_space")) {
    fields.add_result(state_.upgrade.check_finalized("reserve_space"));
    disk.set_has_reserved_space(true);
    change_.require_space();
  }
  disk.set_id(is_recovery ? disk.id() : generate_disk_id(state_));
  if (state_.catalog.find_disk(disk.name()) != nullptr || !new_names_.insert(disk.name()).second) {
    fields.add_result(
        make_error(ErrorCode::kConflict, "disk {} already exists", quote_text(disk.name())));
  }
  if (state_.catalog.get_disks().size() + new_names_.size() > kMaxDiskCount) {
    fields.add_result(
        make_error(ErrorCode::kConflict, "the pool has its maximum of {} disks", kMaxDiskCount));
  }
  FLOWDISK_RETURN_IF_ERROR(plan_policy(disk, fields));
  change_.add_event(
      is_recovery ? pb::EventRecord::DISK_RECOVERED : pb::EventRecord::DISK_CREATED, client_name_,
      disk,
      fmt::format("{} disk {} with {} {}bytes and {}{}", is_recovery ? "recovered" : "created",
                  disk.name(), disk.size_bytes(), disk.has_reserved_space() ? "reserved " : "",
                  format_policy(disk),
                  input.contains("from") && disk.has_view()
                      ? ", from snapshot " + input.at("from").get<std::string>()
                      : ""));
  return {};
}

Result<> DiskPlanner::plan_policy(pb::DiskRecord& disk, FieldReader& fields, bool leaves_policy) {
  const auto [rate_change, policy_name, allows_overcommit] = PolicyInput(fields);
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  if (!policy_name.empty() && !rate_change.is_empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "policy {} excludes reservation, limit, bandwidth and weight",
                      quote_text(policy_name));
  }
  if (!policy_name.empty() && leaves_policy) {
    return make_error(ErrorCode::kInvalidArgument, "policy {} excludes leave_policy",
                      quote_text(policy_name));
  }
  if (!rate_change.is_empty() && state_.catalog.is_aggregated(disk) && !leaves_policy) {
    return make_error(
        ErrorCode::kConflict,
        "disk {} shares the rates of aggregated policy {}; change that policy, or use "
        "leave_policy (--leave-policy) to give the disk all of those rates as its own",
        quote_text(disk.name()), quote_text(disk.policy_name()));
  }
  const uint64_t old_reservation = state_.catalog.get_dedicated_reservation(disk);
  if (!policy_name.empty()) {
    FLOWDISK_RETURN_IF_ERROR(assign_named_policy(disk, policy_name));
  } else if (!rate_change.is_empty() || leaves_policy || disk.revision() == 0) {
    FLOWDISK_RETURN_IF_ERROR(assign_own_rates(disk, rate_change));
  }
  const uint64_t new_reservation = state_.catalog.get_dedicated_reservation(disk);
  added_reservation_ += static_cast<int64_t>(new_reservation - old_reservation);
  if (new_reservation > old_reservation && !allows_overcommit && !allows_overcommit_) {
    FLOWDISK_RETURN_IF_ERROR(admit_reservation(state_, added_reservation_));
  }
  change_.put_disk(disk);
  return {};
}

Result<> DiskPlanner::assign_own_rates(pb::DiskRecord& disk, const RateChange& rate_change) {
  auto rates = rate_change.apply_to(state_.catalog.get_configured_rates(disk));
  FLOWDISK_RETURN_IF_ERROR(rates);
  *disk.mutable_rates() = std::move(*rates);
  disk.clear_policy_name();
  reset_share(disk, false);
  return {};
}

Result<> DiskPlanner::assign_named_policy(pb::DiskRecord& disk, const std::string& name) {
  if (disk.policy_name() == name) {
    return {};
  }
  const auto policy = resolve_policy(state_.catalog, name);
  FLOWDISK_RETURN_IF_ERROR(policy);
  // The host keeps enforcing these until the disk has a share of an aggregated policy.
  *disk.mutable_rates() = state_.catalog.get_enforced_rates(disk);
  disk.set_policy_name(name);
  reset_share(disk, state_.catalog.uses_shares(disk));
  return check_share_sizes(
      **policy, state_.catalog.get_policy_disks(name).size() + ++new_member_counts_[name]);
}

void DiskPlanner::reset_share(pb::DiskRecord& disk, bool uses_shares) const {
  disk.clear_share_ceiling();
  disk.clear_is_share_estimated();
  disk.set_policy_revision(uses_shares ? 0 : change_.get_revision());
  disk.set_is_awaiting_share(uses_shares && (disk.host().empty() || disk.is_awaiting_share()));
}

}  // namespace flowdisk
