#include "host/ownership_lease.h"

#include <algorithm>
#include <utility>

namespace flowdisk::host {

OwnershipLease::OwnershipLease(EventLoop& loop, const PoolClient& pool, DiskId disk,
                               Callback<void(IoResult)> on_probe_done)
    : loop_(loop), pool_(pool), disk_(disk), on_probe_done_(std::move(on_probe_done)) {}

void OwnershipLease::set_session(DiskSession& session) {
  session_ = &session;
  is_probing_ = false;
}

void OwnershipLease::record_success(Time dispatch_time) {
  expiry_ = std::max(expiry_, dispatch_time + kDuration);
}

bool OwnershipLease::ensure_valid(uint64_t offset) {
  const Time now = loop_.now();
  if (now < expiry_) {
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
                        record_success(now);
                      }
                      on_probe_done_(result);
                    }});
  return false;
}

}  // namespace flowdisk::host
