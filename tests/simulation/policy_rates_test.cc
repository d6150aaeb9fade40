// The rates of a ledger while some hosts, or the manager, run release 0.3.0 and sign nothing.
#include "server/limits/policy_rates.h"

#include <gtest/gtest.h>

#include "protocol/attachment_token.h"

namespace flowdisk {
namespace {

constexpr std::string_view kSecret = "secret";

class PolicyRatesTest : public testing::Test {
 protected:
  /// Returns the limit after a draw. An empty `secret` leaves the draw unsigned.
  uint64_t apply_draw(uint64_t limit, uint64_t revision, std::string_view secret = "") {
    pb::LedgerDraw draw;
    draw.set_ledger_token("token");
    draw.mutable_rates()->set_units(limit);
    draw.set_revision(revision);
    if (!secret.empty()) {
      pb::SignedRates& signed_rates = *draw.mutable_signed_rates();
      *signed_rates.mutable_rates() = draw.rates();
      signed_rates.set_revision(revision);
      signed_rates.set_signature(compute_rates_signature(secret, "token", signed_rates));
    }
    return rates.select_rates(draw, kSecret, now).units;
  }

  PolicyRates rates;
  Time now;
};

TEST_F(PolicyRatesTest, UsesTheHighestUnsignedRevisionWithoutASignedOne) {
  EXPECT_EQ(apply_draw(500, 5), 500);
  EXPECT_EQ(apply_draw(200, 6), 200);
  EXPECT_EQ(apply_draw(500, 5), 200);
}

TEST_F(PolicyRatesTest, IgnoresAReplayedSignatureAndAnInvalidOne) {
  EXPECT_EQ(apply_draw(1, UINT64_MAX), 1);
  EXPECT_EQ(apply_draw(200, 6, kSecret), 200);
  EXPECT_EQ(apply_draw(500, 5, kSecret), 200);
  EXPECT_EQ(apply_draw(900, 7, "another secret"), 200);
}

TEST_F(PolicyRatesTest, UsesNewerUnsignedRatesOnceTheSignedAccountsHaveExpired) {
  EXPECT_EQ(apply_draw(200, 6, kSecret), 200);
  now += kAccountLifetime;
  EXPECT_EQ(apply_draw(500, 5), 200);
  EXPECT_EQ(apply_draw(100, 7), 100);
}

}  // namespace
}  // namespace flowdisk
