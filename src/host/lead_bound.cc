#include "host/lead_bound.h"

#include <algorithm>
#include <functional>

#include "qos/rate_budget.h"

namespace flowdisk::host {
namespace {

constexpr Duration kCountdownInterval = 500ms;

}  // namespace

LeadBound::LeadBound(EventLoop& loop, StateStore& store, Task on_raised)
    : loop_(loop),
      store_(store),
      on_raised_(std::move(on_raised)),
      reset_timer_(loop, [this] { lower_value(); }) {}

bool LeadBound::ensure_covers(Duration lead) {
  if (lead <= kMinimum) {
    return true;
  }
  end_time_ = loop_.now() + 2 * kLedgerWindow;
  reset_timer_.start_at(end_time_);
  if (lead > value_) {
    // The headroom bounds the number of writes that growing requests cause.
    value_ = std::max(lead, std::min(lead * 5 / 4, kLedgerWindow));
    store_.save_state(lifetime_.guard(std::bind_front(&LeadBound::handle_saved, this, value_)));
  }
  return lead <= durable_value_;
}

void LeadBound::start_countdown(Duration lead) {
  if (lead > kMinimum) {
    ensure_covers(lead);
    end_time_ = loop_.now() + lead;
    reset_timer_.start_after(kCountdownInterval);
  }
}

void LeadBound::handle_saved(Duration saved_value, bool is_durable) {
  if (is_durable) {
    durable_value_ = std::max(durable_value_, std::min(saved_value, value_));
    on_raised_();
  } else if (saved_value >= value_ && durable_value_ < value_) {
    // A countdown may have lowered `value_` meanwhile. A higher `value_` has its own save pending.
    // The fallback costs a round trip to every server, so it covers all later requests too.
    value_ = std::max(value_, kLedgerWindow);
    fallback_(lifetime_.guard([this, value = value_] { handle_saved(value, true); }));
  }
}

void LeadBound::lower_value() {
  value_ = std::clamp(end_time_ - loop_.now(), kMinimum, value_);
  durable_value_ = std::min(durable_value_, value_);
  store_.save_state();
  if (value_ > kMinimum) {
    reset_timer_.start_after(kCountdownInterval);
  }
}

}  // namespace flowdisk::host
