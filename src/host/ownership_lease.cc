#include "host/ownership_lease.h"

#include <algorithm>
#include <utility>

#include "protocol/lease.h"

namespace flowdisk::host {
namespace {

/// The lease lasts this long from the dispatch of a request that succeeded.
constexpr Duration kDuration = 1s;
/// An evicted server answers reads for up to `kReadLeaseWait` after the fence, so a read covers
/// only replies up to this lead. Every other operation needs all members of its group.
constexpr Duration kMaxUnconfirmedLead = 500ms;

}  // namespace

Duration OwnershipLease::compute_remaining_lead(Duration worst_lead) {
  return kDuration +
         std::max(worst_lead - kReadLeaseWait, std::min(worst_lead, kMaxUnconfirmedLead));
}

OwnershipLease::OwnershipLease(EventLoop& loop, const PoolClient& pool, DiskId disk,
                               Callback<void(IoResult)> on_probe_done)
    : loop_(loop), pool_(pool), disk_(disk), on_probe_done_(std::move(on_probe_done)) {}

void OwnershipLease::set_session(DiskSession& session) {
  session_ = &session;
  is_probing_ = false;
}

void OwnershipLease::record_success(Operation operation, Time dispatch_time) {
  expiry_ = std::max(expiry_, dispatch_time + kDuration);
  if (operation != Operation::kRead) {
    confirmed_expiry_ = std::max(confirmed_expiry_, dispatch_time + kDuration);
  }
}

bool OwnershipLease::ensure_valid(Duration lead, uint64_t offset) {
  const Time now = loop_.now();
  if (now < (lead > kMaxUnconfirmedLead ? confirmed_expiry_ : expiry_)) {
    return true;
  }
  if (std::exchange(is_probing_, true)) {
    return false;
  }
  const pb::ClusterMap& map = *pool_.get_map();
  const Striping striping(disk_, map.groups_size(), map.stripe_bytes());
  // The probe bypasses the flow and has a deadline, because a backlog may exceed `kDuration`.
  session_->submit({.operation = Operation::kBlockStatus,
                    .location = striping.locate_fragment({offset, kSectorBytes}),
                    .deadline = now,
                    .on_done = [this, now](IoResult result, const Buffer&) {
                      is_probing_ = false;
                      if (result == IoResult::kOk) {
                        record_success(Operation::kBlockStatus, now);
                      }
                      on_probe_done_(result);
                    }});
  return false;
}

}  // namespace flowdisk::host
