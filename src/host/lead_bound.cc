#include "host/lead_bound.h"

#include <algorithm>
#include <functional>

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
    store_.save_state(lifetime_.guard(std::bind_front(&LeadBound::handle_saved, this, value_)));
  }
  return lead <= durable_value_;
}

void LeadBound::handle_saved(Duration saved_value, bool is_durable) {
  if (is_durable) {
    durable_value_ = std::max(durable_value_, std::min(saved_value, value_));
    on_raised_();
  } else if (saved_value == value_) {
    // The fallback costs a round trip to every server, so it covers all later requests too.
    value_ = std::max(value_, kLedgerWindow);
    fallback_(lifetime_.guard([this, value = value_] { handle_saved(value, true); }));
  }
}

void LeadBound::reset_value() {
  value_ = durable_value_ = kMinimum;
  store_.save_state();
}

}  // namespace flowdisk::host
