#include "server/limits/policy_rates.h"

#include "protocol/attachment_token.h"

namespace flowdisk {

RequestCost PolicyRates::select_rates(const pb::LedgerDraw& draw, std::string_view secret,
                                      Time now) {
  if (adopt_signed_rates(draw, secret)) {
    signed_end_time_ = now + kAccountLifetime;
  } else if (draw.revision() >= unsigned_revision_) {
    unsigned_revision_ = draw.revision();
    unsigned_rates_ = decode_tokens(draw.rates());
  }
  return now < signed_end_time_ || signed_rates_.revision() > unsigned_revision_
             ? decode_tokens(signed_rates_.rates())
             : unsigned_rates_;
}

bool PolicyRates::adopt_signed_rates(const pb::LedgerDraw& draw, std::string_view secret) {
  const pb::SignedRates& rates = draw.signed_rates();
  if (rates.signature().empty()) {
    return false;
  }
  // Only a signature that raises the revision is worth its CPU time. Any other draw that claims one
  // merely prolongs rates that the manager has signed.
  if (!signed_rates_.signature().empty() && rates.revision() <= signed_rates_.revision()) {
    return true;
  }
  if (!are_tokens_equal(rates.signature(),
                        compute_rates_signature(secret, draw.ledger_token(), rates))) {
    return false;
  }
  signed_rates_ = rates;
  signed_rates_.DiscardUnknownFields();
  return true;
}

}  // namespace flowdisk
