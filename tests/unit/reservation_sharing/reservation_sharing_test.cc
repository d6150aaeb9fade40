#include <gtest/gtest.h>

#include "qos/allocator.h"
#include "qos/reservation_division.h"
#include "server/device/policy_demand_table.h"
#include "sim/runtime/process.h"

namespace flowdisk {
namespace {

TEST(ReservationDivision, SatisfiesSmallDemandsFirstAndSpreadsTheRest) {
  EXPECT_EQ(divide_reservation(600, {kUnboundedDemand, 90}, {10, 1, 2}).fair_share, 250);
  EXPECT_EQ(divide_reservation(600, {100}, {200, 0, 1}).spare_share, 150);
}

TEST(ReservationDivision, GivesANewDiskItsShareBeforeAnotherHostHasYielded) {
  const ReservationDivision first = divide_reservation(600, {kUnboundedDemand}, {590, 0, 1});
  EXPECT_EQ(first.fair_share, 300);
  EXPECT_EQ(divide_reservation(600, {590}, first.summary).fair_share, 300);
}

class PolicyDemandTableTest : public testing::Test {
 protected:
  /// Returns the other hosts' rate, unless the table omits the policy.
  std::optional<uint64_t> exchange_rate(const std::string& host, const std::string& token,
                                        uint64_t rate) {
    pb::PolicyDemands demands;
    pb::PolicyDemand& demand = *demands.add_policies();
    demand.set_policy_token(token);
    demand.set_satisfied_rate(rate);
    const pb::PolicyDemands reply = table.exchange_demands(host, demands);
    return reply.policies().empty() ? std::nullopt
                                    : std::optional(reply.policies(0).satisfied_rate());
  }

  sim::Simulation simulation;
  sim::SimProcess process{simulation, "server"};
  PolicyDemandTable table{process};
};

TEST_F(PolicyDemandTableTest, SumsTheLatestDemandsOfOtherHostsUntilTheyExpire) {
  EXPECT_EQ(exchange_rate("a", "gold", 100), 0);
  EXPECT_EQ(exchange_rate("a", "gold", 10), 0);
  EXPECT_EQ(exchange_rate("b", "gold", 20), 10);
  EXPECT_EQ(exchange_rate("b", "silver", 7), 0);
  EXPECT_EQ(exchange_rate("c", "gold", 5), 30);
  simulation.run_for(500ms);
  EXPECT_EQ(exchange_rate("c", "gold", 5), 0);
}

TEST_F(PolicyDemandTableTest, BoundsTheEntriesOfEachHost) {
  EXPECT_EQ(exchange_rate("a", std::string(33, 'x'), 1), std::nullopt);
  for (size_t index = 0; index < PolicyDemandTable::kMaxPolicyCount; ++index) {
    ASSERT_EQ(exchange_rate("a", std::to_string(index), 1), 0);
  }
  EXPECT_EQ(exchange_rate("a", "gold", 1), std::nullopt);
  EXPECT_EQ(exchange_rate("b", "gold", 1), 0);
}

}  // namespace
}  // namespace flowdisk
