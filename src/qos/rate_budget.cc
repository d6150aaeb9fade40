#include "qos/rate_budget.h"

#include <algorithm>
#include <utility>

namespace flowdisk {
namespace {

/// A whole budget, with room for floating-point rounding.
constexpr double kFullFraction = 1 + 1e-11;
constexpr int kHistoryStepCount = 1000;
/// A confirmed charge expires after this time. The excess allows for a slewed clock.
constexpr Duration kConfirmedWindow = kPolicyWindow + 3ms;
/// A window lacks what was charged during the ledger's margin, which these two keep below 1% of the
/// budget.
constexpr double kPeakRateFactor = 1.2;
constexpr Duration kPeakBurst = 5ms;

}  // namespace

void RateBudget::set_rate(uint64_t rate, bool is_tight, Time now) {
  is_tight_ = is_tight;
  const uint64_t previous_rate = std::exchange(rate_, rate);
  if (previous_rate == 0 || rate == 0) {
    restart(Duration::zero(), now);
  } else if (rate > previous_rate) {
    const double ratio = static_cast<double>(previous_rate) / static_cast<double>(rate);
    pacing_time_ = now + from_seconds(to_seconds(pacing_time_ - now) * ratio);
    peak_time_ = {};
    fill_history(ratio, Duration::zero(), now);
  }
  // After a decrease the ledger keeps its fractions, so the flow slows down without a pause.
}

void RateBudget::restart(Duration lead, Time now) {
  ledger_.clear();
  used_fraction_ = 0;
  pacing_time_ = now + lead;
  peak_time_ = {};
  if (rate_ != 0) {
    fill_history(0, lead, now);
  }
}

Time RateBudget::get_release_time(uint64_t amount, Time arrival_time, Time now) {
  const double fraction = get_fraction(amount);
  if (fraction == 0) {
    return Time{};
  }
  expire_entries(now);
  const Duration cost = convert_to_duration(fraction);
  Time release_time = fraction > kFullFraction ? std::max(pacing_time_, arrival_time) + cost
                                               : std::max(pacing_time_, peak_time_);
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
  } else if (is_tight_) {
    const double seconds = fraction * to_seconds(kConfirmedWindow);
    pacing_time_ = std::max(pacing_time_, now - kLimitBurst) + from_seconds(seconds);
    peak_time_ = std::max(peak_time_, now - kPeakBurst) + from_seconds(seconds / kPeakRateFactor);
  } else {
    pacing_time_ = std::max(pacing_time_, now - kLimitBurst) + convert_to_duration(fraction);
  }
  append_entry(now + kLedgerWindow, fraction);
}

void RateBudget::postpone_charges(uint64_t amount, Time now) {
  double fraction = 0;
  for (double remainder = get_fraction(amount); remainder > 0 && !ledger_.empty();) {
    const double moved = std::min(remainder, ledger_.back().fraction);
    remainder -= moved;
    fraction += moved;
    ledger_.back().fraction -= moved;
    if (ledger_.back().fraction == 0) {
      ledger_.pop_back();
    }
  }
  if (fraction > 0) {
    used_fraction_ -= fraction;
    append_entry(now + kLedgerWindow, fraction);
  }
}

void RateBudget::confirm_charges(Time end_time, Time now) {
  const Time expiry = std::chrono::ceil<std::chrono::milliseconds>(now + kConfirmedWindow);
  for (auto entry = ledger_.rbegin(); entry != ledger_.rend() && entry->expiry > expiry; ++entry) {
    if (entry->expiry < end_time + kLedgerWindow + 1ms) {
      entry->expiry = expiry;
    }
  }
}

Duration RateBudget::compute_lead(Time now) const {
  Duration lead{};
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

void RateBudget::append_entry(Time expiry, double fraction) {
  expiry = std::chrono::ceil<std::chrono::milliseconds>(expiry);
  if (ledger_.empty() || ledger_.back().expiry != expiry) {
    ledger_.push_back({expiry, 0});
  }
  ledger_.back().fraction += fraction;
  used_fraction_ += fraction;
}

void RateBudget::fill_history(double owned_fraction, Duration lead, Time now) {
  expire_entries(now);
  std::deque<Entry> entries = std::exchange(ledger_, {});
  used_fraction_ = 0;
  for (int step = 1; step <= kHistoryStepCount; ++step) {
    const Time expiry = std::chrono::ceil<std::chrono::milliseconds>(
        now + std::min(lead + kLedgerWindow * step / kHistoryStepCount, kLedgerWindow));
    for (; !entries.empty() && entries.front().expiry <= expiry; entries.pop_front()) {
      append_entry(entries.front().expiry, entries.front().fraction * owned_fraction);
    }
    append_entry(expiry, (1 - owned_fraction) / kHistoryStepCount);
  }
}

}  // namespace flowdisk
