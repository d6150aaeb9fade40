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
  if (index.count_snapshots(get_lineage(disk)) >= kMaxDiskSnapshotCount) {
    return make_error(ErrorCode::kConflict, "disk {} has its maximum of {} snapshots",
                      quote_text(disk.name()), kMaxDiskSnapshotCount);
  }
  if (disk.layers().sealed_layer() >= kMaxLayer) {
    return make_error(ErrorCode::kConflict,
                      "disk {} has had {} snapshots since its creation or last rollback; roll it "
                      "back to its latest one, or copy it",
                      quote_text(disk.name()), kMaxLayer);
  }
  if (disk.has_reserved_space()) {
    pb::DiskRecord frozen = disk;
    frozen.mutable_layers()->set_sealed_layer(kMaxLayer);
    space_.add_disk(frozen);
  }
  ++added_count_;
  return {};
}

Result<> SnapshotAdmission::check_totals() const {
  if (!state_.upgrade.is_finalized()) {
    return make_error(ErrorCode::kConflict,
                      "snapshots need 'flowdisk upgrade finalize', because an earlier release "
                      "cannot read their disks");
  }
  if (state_.catalog.get_snapshots().get_snapshot_count() + added_count_ > kMaxPoolSnapshotCount) {
    return make_error(ErrorCode::kConflict, "the pool has its maximum of {} snapshots",
                      kMaxPoolSnapshotCount);
  }
  return space_.check();
}

Result<> check_inventories(const LeaderState& state, const pb::DiskRecord& disk) {
  for (const std::string& host : state.config.host_names) {
    if (!state.reconciler.has_inventory(host) &&
        !state.config.revocations->is_removed({"host", host})) {
      return make_error(
          ErrorCode::kConflict,
          "host {} is not connected, and may have attached disk {} after the metadata "
          "backup; start the host, or attach the disk",
          quote_text(host), quote_text(disk.name()));
    }
  }
  return {};
}

}  // namespace flowdisk
