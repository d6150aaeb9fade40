#include "qos/rate_budget.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace flowdisk {
namespace {

/// A whole budget, with room for floating-point rounding.
constexpr double kFullFraction = 1 + 1e-11;
constexpr Duration kHistoryStep = Duration(kLedgerWindow) / 1000;
/// More than the changes of a share in one window.
constexpr size_t kMaxRatePeriodCount = 256;
/// A confirmed charge expires after this time. The excess allows for a slewed clock.
constexpr Duration kConfirmedWindow = kPolicyWindow + 3ms;
/// A window lacks what was charged during the ledger's margin, which these two keep below 1% of the
/// budget.
constexpr double kPeakRateFactor = 1.2;
constexpr Duration kPeakBurst = 5ms;

Time compute_expiry(Time charge_time) {
  return std::chrono::ceil<std::chrono::milliseconds>(charge_time + kLedgerWindow);
}

}  // namespace

void RateBudget::set_rate(uint64_t rate, bool is_tight, Time now) {
  is_tight_ = is_tight;
  const uint64_t previous_rate = std::exchange(rate_, rate);
  if (previous_rate == 0 || rate == 0) {
    restart(Duration::zero(), now);
  } else if (rate != previous_rate) {
    if (rate > pacing_rate_ && pacing_time_ > now) {
      const double ratio = static_cast<double>(pacing_rate_) / static_cast<double>(rate);
      pacing_time_ = now + from_seconds(to_seconds(pacing_time_ - now) * ratio);
      pacing_rate_ = rate;
      peak_time_ = {};
    }
    record_rate(now);
    fill_history(now);
  }
}

void RateBudget::restart(Duration lead, Time now) {
  ledger_.clear();
  used_fraction_ = 0;
  pacing_time_ = now + lead;
  pacing_rate_ = rate_;
  peak_time_ = {};
  rate_periods_.clear();
  restart_lead_ = lead;
  if (rate_ != 0) {
    record_rate(now);
    fill_history(now);
  }
}

Time RateBudget::get_release_time(uint64_t amount, uint64_t unread_amount, Time arrival_time,
                                  Time now) {
  const double fraction = get_fraction(amount);
  if (fraction == 0) {
    return Time{};
  }
  expire_entries(now);
  const Time start_time = std::max(pacing_time_, arrival_time);
  if (fraction > kFullFraction) {
    return std::max(compute_accrual_time(amount, start_time),
                    find_idle_time(get_fraction(unread_amount)));
  }
  Time release_time = std::max(pacing_time_, peak_time_);
  double excess = used_fraction_ + fraction - kFullFraction;
  for (auto entry = ledger_.begin(); excess > 0 && entry != ledger_.end(); ++entry) {
    excess -= get_entry_fraction(*entry);
    release_time = std::max(release_time, entry->expiry);
  }
  if (release_time > start_time + kLedgerWindow) {
    release_time =
        std::min(release_time, std::max(compute_accrual_time(amount, start_time) + kLedgerWindow,
                                        find_idle_time(get_fraction(unread_amount))));
  }
  return release_time;
}

void RateBudget::charge(uint64_t amount, Time now) {
  const double fraction = get_fraction(amount);
  if (fraction == 0) {
    return;
  }
  pacing_rate_ = rate_;
  const Time paid_time = std::max({pacing_time_, now - kLimitBurst, credit_start_time_});
  if (fraction > kFullFraction) {
    pacing_time_ = now;
  } else if (is_tight_) {
    const double seconds = fraction * to_seconds(kConfirmedWindow);
    pacing_time_ = paid_time + from_seconds(seconds);
    peak_time_ = std::max(peak_time_, now - kPeakBurst) + from_seconds(seconds / kPeakRateFactor);
  } else {
    pacing_time_ = paid_time + convert_to_duration(fraction);
  }
  append_charge(amount, now);
}

void RateBudget::postpone_charge(uint64_t amount, Time charge_time, Time now) {
  if (get_fraction(amount) == 0) {
    return;
  }
  auto entry = std::ranges::upper_bound(ledger_, compute_expiry(charge_time), {}, &Entry::expiry);
  for (uint64_t remainder = amount; remainder > 0 && entry != ledger_.begin();) {
    --entry;
    const uint64_t moved_amount = std::min(remainder, entry->amount);
    used_fraction_ -= compute_budget_fraction(moved_amount, std::max(entry->rate, rate_));
    entry->amount -= moved_amount;
    remainder -= moved_amount;
  }
  expire_entries(now);
  append_charge(amount, now);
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
  double suffix_fraction = 0;
  for (const Entry& entry : ledger_ | std::views::reverse) {
    suffix_fraction += std::min(1.0, get_entry_fraction(entry));
    const Duration age = now - (entry.expiry - kLedgerWindow);
    lead = std::max(lead, convert_to_duration(suffix_fraction) - age);
  }
  return lead;
}

double RateBudget::get_fraction(uint64_t amount) const {
  return compute_budget_fraction(amount, rate_);
}

double RateBudget::get_entry_fraction(const Entry& entry) const {
  return compute_budget_fraction(entry.amount, std::max(entry.rate, rate_)) +
         entry.unowned_fraction;
}

Time RateBudget::compute_accrual_time(uint64_t amount, Time start_time) const {
  Time accrual_time = start_time + get_cost(amount);
  for (size_t index = 0; index + 1 < rate_periods_.size(); ++index) {
    const RatePeriod& period = rate_periods_[index];
    const Time period_start_time = std::max(period.start_time, start_time);
    const Time period_end_time = rate_periods_[index + 1].start_time;
    if (period.rate < rate_ && period_start_time < std::min(period_end_time, accrual_time)) {
      accrual_time += from_seconds(to_seconds(period_end_time - period_start_time) *
                                   (1 - static_cast<double>(period.rate) / rate_));
    }
  }
  return accrual_time;
}

Time RateBudget::find_idle_time(double fraction) const {
  double suffix_fraction = 0;
  for (const Entry& entry : ledger_ | std::views::reverse) {
    suffix_fraction += entry.amount == 0 ? 0 : get_entry_fraction(entry);
    if (suffix_fraction > fraction * kFullFraction) {
      return entry.expiry;
    }
  }
  return Time{};
}

void RateBudget::expire_entries(Time now) {
  while (!ledger_.empty() && ledger_.front().expiry <= now) {
    used_fraction_ -= get_entry_fraction(ledger_.front());
    ledger_.pop_front();
  }
  if (ledger_.empty()) {
    used_fraction_ = 0;
  }
}

void RateBudget::append_charge(uint64_t amount, Time now) {
  const Time expiry = compute_expiry(now);
  if (ledger_.empty() || ledger_.back().expiry != expiry || ledger_.back().rate != rate_) {
    ledger_.push_back({.expiry = expiry, .rate = rate_});
  }
  ledger_.back().amount += amount;
  used_fraction_ += get_fraction(amount);
}

void RateBudget::record_rate(Time now) {
  if (rate_periods_.size() == kMaxRatePeriodCount) {
    // The two oldest periods merge at their mean rate.
    const auto [first_time, first_rate] = rate_periods_[0];
    const auto [second_time, second_rate] = rate_periods_[1];
    const double weight = to_seconds(second_time - first_time + 1ns) /
                          to_seconds(rate_periods_[2].start_time - first_time + 1ns);
    rate_periods_[0].rate = std::llround(std::lerp(second_rate, first_rate, weight));
    rate_periods_.erase(rate_periods_.begin() + 1);
  }
  rate_periods_.push_back({now, rate_});
}

void RateBudget::fill_history(Time now) {
  std::erase_if(ledger_,
                [now](const Entry& entry) { return entry.amount == 0 || entry.expiry <= now; });
  const auto fill_period = [&](Time start_time, Time end_time, uint64_t rate, Duration lead) {
    const double unowned_ratio = 1 - static_cast<double>(rate) / rate_;
    for (Time time = end_time; unowned_ratio > 0 && time > start_time; time -= kHistoryStep) {
      const Time expiry = compute_expiry(std::min(time + lead, end_time));
      if (expiry <= now) {
        return;
      }
      const double step_fraction =
          to_seconds(std::min(kHistoryStep, time - start_time)) / to_seconds(kLedgerWindow);
      ledger_.push_back({.expiry = expiry, .unowned_fraction = unowned_ratio * step_fraction});
    }
  };
  const Time restart_time = rate_periods_.front().start_time;
  fill_period(restart_time - kLedgerWindow, restart_time, 0, restart_lead_);
  for (size_t index = 0; index + 1 < rate_periods_.size(); ++index) {
    fill_period(rate_periods_[index].start_time, rate_periods_[index + 1].start_time,
                rate_periods_[index].rate, Duration::zero());
  }
  std::ranges::sort(ledger_, {}, &Entry::expiry);
  used_fraction_ = 0;
  for (const Entry& entry : ledger_) {
    used_fraction_ += get_entry_fraction(entry);
  }
}

}  // namespace flowdisk
