#include "manager/catalog/restored_owner_renewer.h"

#include "manager/catalog/metadata_restore.h"
#include "manager/leader_state.h"

namespace flowdisk {
namespace {

constexpr Duration kReviewInterval = 1s;

/// Requires the servers' scans, after which the record has every revocation that a server knows.
bool has_confirmed_owner(const LeaderState& state, const pb::DiskRecord& disk) {
  if (!has_restored_owner(disk) || is_reader(disk) || !disk.standby_host().empty() ||
      !state.feed.is_serving(disk, 0)) {
    return false;
  }
  const AccessTable::DiskAccess access = state.access.get_access(disk.id());
  // An export of generation 0 ends with its attach epoch.
  return state.feed.find_status(disk, disk.host())->export_generation() != 0 &&
         access.owner_attach_epoch <= disk.attach_epoch() &&
         access.migration_epoch <= disk.migration_epoch();
}

}  // namespace

RestoredOwnerRenewer::RestoredOwnerRenewer(LeaderState& state)
    : state_(state), review_timer_(state.loop, [this] { review_owners(); }) {
  if (state.reconciler.get_restore_epoch() != 0) {
    review_timer_.start_after(kReviewInterval);
  }
}

void RestoredOwnerRenewer::review_owners() {
  state_.writer.submit(
      [this](CatalogChange& change) -> Result<> {
        plan_renewals(change);
        return {};
      },
      [this](const Result<>&) { review_timer_.start_after(kReviewInterval); });
}

void RestoredOwnerRenewer::plan_renewals(CatalogChange& change) const {
  if (!state_.access.has_every_report(state_.pool.get_map()) ||
      !(state_.orphans.has_scanned_every_store() || state_.orphans.check_scans_complete())) {
    return;
  }
  for (const auto& [name, disk] : state_.catalog.get_disks()) {
    // An agent of release 0.3.0 would take the epoch for a takeover, and drop its logged writes.
    if (has_confirmed_owner(state_, disk) &&
        state_.host_processes.has_upgraded_agent(disk.host())) {
      change.put_disk(renew_attach_epoch(disk));
    }
  }
}

}  // namespace flowdisk
