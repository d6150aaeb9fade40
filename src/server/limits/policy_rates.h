// Selects the rates of an aggregated policy among those that the hosts' draws state.
#pragma once

#include <string_view>

#include "qos/ledger_tokens.h"

namespace flowdisk {

/// The highest revision that the manager has signed counts. Release 0.3.0 signs none, so unsigned
/// rates count too, but never while an account with signed ones can use a token.
class PolicyRates {
 public:
  /// Returns the rates that apply from `draw` on.
  RequestCost select_rates(const pb::LedgerDraw& draw, std::string_view secret, Time now);

 private:
  /// Returns true if `draw` has rates with a valid signature.
  bool adopt_signed_rates(const pb::LedgerDraw& draw, std::string_view secret);

  pb::SignedRates signed_rates_;
  /// The latest account with signed rates expires at this time.
  Time signed_end_time_ = Time::min();
  RequestCost unsigned_rates_;
  uint64_t unsigned_revision_ = 0;
};

}  // namespace flowdisk
