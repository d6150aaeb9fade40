#include "qos/allocator.h"

#include <gmock/gmock.h>

#include "qos/reservation_clock.h"

namespace flowdisk {
namespace {

using testing::DoubleNear;
using testing::Each;
using testing::ElementsAre;

HostDemand make_host(std::vector<FlowDemand> flows) {
  return {.flows = std::move(flows), .shares = {{0, 1}}};
}

TEST(Allocator, DividesWhatReservationsAndLightFlowsLeaveByWeight) {
  const std::vector hosts{make_host({{.reservation = 6000, .demand = 4000}, {.demand = 400}}),
                          make_host({{.demand = kUnboundedDemand, .weight = 3}}),
                          make_host({{.demand = kUnboundedDemand}})};
  EXPECT_THAT(divide_surplus(std::vector{10'000.0}, hosts), Each(DoubleNear(1400, 0.01)));
}

TEST(Allocator, SetsAsideTwiceTheRateOfAFlowThatCannotUseItsShare) {
  const std::vector hosts{make_host(
      {{.demand = estimate_congested_demand(100)}, {.demand = estimate_congested_demand(9900)}})};
  EXPECT_NEAR(divide_surplus(std::vector{10'000.0}, hosts)[0], 9800, 0.01);
}

TEST(Allocator, GivesTheShareOfAHostBehindASlowCoordinatorToOthers) {
  std::vector hosts(2, make_host({{.demand = kUnboundedDemand}}));
  hosts[0].shares.push_back({1, 1});
  EXPECT_THAT(divide_surplus(std::vector{10'000.0, 1000.0}, hosts),
              ElementsAre(DoubleNear(1000, 0.01), DoubleNear(9000, 0.01)));
}

TEST(Allocator, IgnoresACoordinatorWithRoomOrAnUnknownBudget) {
  std::vector hosts(2, make_host({{.demand = kUnboundedDemand}}));
  hosts[0].shares.push_back({1, 1});
  for (const double budget : {0.0, 6000.0}) {
    EXPECT_THAT(divide_surplus(std::vector{10'000.0, budget}, hosts), Each(DoubleNear(5000, 0.01)));
  }
}

TEST(Allocator, KeepsAGrantInOverload) {
  const std::vector hosts{make_host({{.reservation = 20'000, .demand = kUnboundedDemand}})};
  EXPECT_NEAR(divide_surplus(std::vector{10'000.0}, hosts)[0], (1 - kMaxReservedFraction) * 10'000,
              0.01);
}

TEST(Allocator, GrantsTheWholeBudgetWhileEveryDemandFits) {
  EXPECT_EQ(divide_surplus(std::vector{10'000.0}, std::vector{make_host({{.demand = 10}})})[0],
            10'000);
}

}  // namespace
}  // namespace flowdisk
