#include "qos/rate_budget.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// A whole budget, with room for floating-point rounding.
constexpr double kFullFraction = 1 + 1e-11;

}  // namespace

void RateBudget::set_rate(uint64_t rate, Duration burst, Time now) {
  burst_ = burst;
  if (rate_ == 0) {
    restart(Duration::zero(), now);
  } else if (rate > rate_) {
    rescale_history(static_cast<double>(rate_) / static_cast<double>(rate), now);
  }
  // After a decrease the history keeps its fractions, so the flow slows down without a pause.
  rate_ = rate;
}

void RateBudget::restart(Duration lead, Time now) {
  ledger_.clear();
  used_fraction_ = 0;
  pacing_time_ = accrual_time_ = now + lead;
  accrual_end_ = now + kLedgerWindow;
}

Time RateBudget::get_release_time(uint64_t amount, Time arrival_time, Time now) {
  const double fraction = get_fraction(amount);
  if (fraction == 0) {
    return Time{};
  }
  expire_entries(now);
  const Duration cost = convert_to_duration(fraction);
  Time release_time = fraction > kFullFraction
                          ? std::max(pacing_time_, arrival_time) + cost
                          : std::max(pacing_time_, std::min(accrual_time_ + cost, accrual_end_));
  double excess = used_fraction_ + fraction - kFullFraction;
  for (auto entry = ledger_.begin(); excess > 0 && entry != ledger_.end(); ++entry) {
    excess -= entry->fraction;
    release_time = std::max(release_time, entry->expiry);
  }
  return release_time;
}

void RateBudget::charge(uint64_t amount, Time now) {
  double fraction = get_fraction(amount);
  if (fraction == 0) {
    return;
  }
  if (fraction > kFullFraction) {
    fraction = 1;
    pacing_time_ = now;
  } else {
    pacing_time_ = std::max(pacing_time_, now - burst_) + convert_to_duration(fraction);
  }
  accrual_time_ = std::min(now, accrual_time_ + convert_to_duration(fraction));
  const Time expiry = std::chrono::ceil<std::chrono::milliseconds>(now + kLedgerWindow);
  if (ledger_.empty() || ledger_.back().expiry != expiry) {
    ledger_.push_back({expiry, 0});
  }
  ledger_.back().fraction += fraction;
  used_fraction_ += fraction;
}

Duration RateBudget::compute_lead(Time now) const {
  if (rate_ == 0) {
    return Duration::zero();
  }
  Duration lead = std::max(Duration::zero(), accrual_time_ - now);
  double suffix_fraction = used_fraction_;
  for (const Entry& entry : ledger_) {
    const Duration age = now - (entry.expiry - kLedgerWindow);
    lead = std::max(lead, convert_to_duration(suffix_fraction) - age);
    suffix_fraction -= entry.fraction;
  }
  return lead;
}

double RateBudget::get_fraction(uint64_t amount) const {
  return rate_ == 0 ? 0
                    : static_cast<double>(amount) /
                          (static_cast<double>(rate_) * to_seconds(kPolicyWindow));
}

void RateBudget::expire_entries(Time now) {
  while (!ledger_.empty() && ledger_.front().expiry <= now) {
    used_fraction_ -= ledger_.front().fraction;
    ledger_.pop_front();
  }
  if (ledger_.empty()) {
    used_fraction_ = 0;
  }
}

void RateBudget::rescale_history(double ratio, Time now) {
  // Credit and debt keep their amounts. The higher rate must not apply to the past, in which other
  // members of an aggregated policy may have used it.
  expire_entries(now);
  const auto scale = [ratio](Duration time) { return from_seconds(to_seconds(time) * ratio); };
  Duration credit = convert_to_duration(1 - used_fraction_);
  if (now < accrual_end_) {
    credit = std::min(credit, std::max(Duration::zero(), now - accrual_time_));
  }
  accrual_time_ = now - scale(credit - compute_lead(now));
  accrual_end_ = now + kLedgerWindow;
  pacing_time_ = now + scale(pacing_time_ - now);
  for (Entry& entry : ledger_) {
    entry.fraction *= ratio;
  }
  used_fraction_ *= ratio;
}

}  // namespace flowdisk
