#include "manager/snapshots/snapshot_admission.h"

#include "manager/api/api_input.h"
#include "manager/leader_state.h"

namespace flowdisk {
namespace {

/// These two keep the catalog far below etcd's default quota of 2 GiB.
constexpr size_t kMaxDiskSnapshotCount = 1000;
constexpr size_t kMaxPoolSnapshotCount = 1'000'000;

}  // namespace

Result<> SnapshotAdmission::add_snapshot(const pb::DiskRecord& disk, const std::string& name) {
  const SnapshotIndex& index = state_.catalog.get_snapshots();
  if (index.find_snapshot(get_lineage(disk), name) != nullptr) {
    return make_error(ErrorCode::kConflict, "snapshot {} already exists",
                      quote_text(disk.name() + "@" + name));
  }
  if (!name.empty() && index.count_snapshots(get_lineage(disk)) >= kMaxDiskSnapshotCount) {
    return make_error(ErrorCode::kConflict, "disk {} has its maximum of {} snapshots",
                      quote_text(disk.name()), kMaxDiskSnapshotCount);
  }
  if (disk.layers().sealed_layer() >= kMaxLayer) {
    return make_error(ErrorCode::kConflict,
                      "disk {} has had {} snapshots since its creation or last rollback; roll it "
                      "back to its latest one, or copy it",
                      quote_text(disk.name()), kMaxLayer);
  }
  if (!disk.standby_host().empty()) {
    return make_error(ErrorCode::kConflict,
                      "disk {} is migrating between hosts {} and {}; repeat the command after that",
                      quote_text(disk.name()), quote_text(disk.host()),
                      quote_text(disk.standby_host()));
  }
  added_count_ += name.empty() ? 0 : 1;
  return {};
}

Result<> SnapshotAdmission::check_totals() const {
  FLOWDISK_RETURN_IF_ERROR(state_.upgrade.check_finalized("a snapshot"));
  if (state_.catalog.get_snapshots().get_snapshot_count() + added_count_ > kMaxPoolSnapshotCount) {
    return make_error(ErrorCode::kConflict, "the pool has its maximum of {} snapshots",
                      kMaxPoolSnapshotCount);
  }
  return {};
}

}  // namespace flowdisk
