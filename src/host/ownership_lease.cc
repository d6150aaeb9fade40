#include "host/ownership_lease.h"

#include <algorithm>
#include <utility>

#include "protocol/lease.h"
#include "qos/reservation_clock.h"

namespace flowdisk::host {
namespace {

/// The lease lasts this long from the dispatch of a request that succeeded.
constexpr Duration kDuration = 1s;
/// An evicted server answers reads for up to `kReadLeaseWait` after the fence, so a read covers
/// only replies up to this lead. Every other operation needs all members of its group.
constexpr Duration kMaxUnconfirmedLead = 500ms;

Duration get_deadline_lag(const PoolClient& pool, GroupId group) {
  Duration lag{};
  for (const pb::Member& member : pool.get_map()->groups(static_cast<int>(group)).members()) {
    lag =
        std::max<Duration>(lag, pool.get_server_state(member.server()).load.deadline_lag_ms * 1ms);
  }
  return lag;
}

}  // namespace

Duration OwnershipLease::compute_remaining_lead(Duration worst_lead) {
  return kDuration +
         std::max(worst_lead - kReadLeaseWait, std::min(worst_lead, kMaxUnconfirmedLead));
}

OwnershipLease::OwnershipLease(EventLoop& loop, const PoolClient& pool,
                               Callback<void(IoResult)> on_probe_done)
    : loop_(loop), pool_(pool), on_probe_done_(std::move(on_probe_done)) {}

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
    wait_start_time_ = Time::max();
    return true;
  }
  wait_start_time_ = std::min(wait_start_time_, now);
  if (std::exchange(is_probing_, true)) {
    return false;
  }
  const pb::ClusterMap& map = *pool_.get_map();
  const Striping striping(session_->get_placement_seed(), map.groups_size(), map.stripe_bytes());
  const Striping::Location location = striping.locate_fragment({offset, kSectorBytes});
  // The probe overtakes the flow and the servers' due jobs. Either backlog may exceed `kDuration`,
  // and the lease would then expire before each reply.
  const Time deadline =
      now - get_deadline_lag(pool_, location.group) - 2 * ReservationClock::kMaxCredit;
  session_->submit({.operation = Operation::kBlockStatus,
                    .location = location,
                    .schedule = {.deadline = deadline},
                    .is_probe = true,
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
