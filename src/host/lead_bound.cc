#include "host/lead_bound.h"

#include <algorithm>

#include "qos/rate_budget.h"

namespace flowdisk::host {

LeadBound::LeadBound(EventLoop& loop, StateStore& store, Task on_raised)
    : store_(store),
      on_raised_(std::move(on_raised)),
      reset_timer_(loop, [this] { reset_value(); }) {}

bool LeadBound::ensure_covers(Duration lead) {
  if (lead <= kMinimum) {
    return true;
  }
  reset_timer_.start_after(2 * kLedgerWindow);
  if (lead > value_) {
    // The headroom bounds the number of writes that growing requests cause.
    value_ = std::max(lead, std::min(lead * 5 / 4, kLedgerWindow));
    store_.save_state(lifetime_.guard([this, saved_value = value_] {
      durable_value_ = std::min(saved_value, value_);
      on_raised_();
    }));
  }
  return lead <= durable_value_;
}

void LeadBound::reset_value() {
  value_ = durable_value_ = kMinimum;
  store_.save_state();
}

}  // namespace flowdisk::host
