#include "qos/allocator.h"

#include <gtest/gtest.h>

#include <cmath>

#include "qos/reservation_clock.h"

namespace flowdisk {
namespace {

HostDemand make_host(std::vector<FlowDemand> flows) {
  return {.flows = std::move(flows), .shares = {{0, 0.5}, {1, 0.5}}};
}

/// Returns the level of one greedy flow of weight 1 that has `capacity` to itself.
double get_sole_level(double capacity) {
  return allocate_rates(std::vector{capacity / 2, capacity / 2}, 2,
                        std::vector{make_host({{.demand = kUnboundedDemand}})})
      .hosts[0]
      .surplus_per_weight;
}

TEST(Allocator, DividesWhatReservationsAndLightFlowsLeaveByWeight) {
  const std::vector hosts{make_host({{.reservation = 6000, .demand = 4000}, {.demand = 400}}),
                          make_host({{.demand = kUnboundedDemand, .weight = 3}}),
                          make_host({{.demand = kUnboundedDemand}})};
  const Allocation allocation = allocate_rates(std::vector{5000.0, 5000.0}, 2, hosts);
  EXPECT_EQ(allocation.reservation_scale, 1);
  EXPECT_NEAR(allocation.hosts[1].surplus_per_weight, get_sole_level(1400), 1);
  EXPECT_NEAR(allocation.hosts[2].surplus_per_weight, get_sole_level(1400), 1);
}

TEST(Allocator, GivesTheShareOfAHostBehindASlowCoordinatorToOthers) {
  std::vector hosts(2, make_host({{.demand = kUnboundedDemand}}));
  hosts[0].shares.push_back({2, 1});
  const Allocation allocation = allocate_rates(std::vector{5000.0, 5000.0, 1000.0}, 2, hosts);
  EXPECT_EQ(allocation.hosts[0].bottleneck_resource, 2);
  EXPECT_NEAR(allocation.hosts[0].surplus_per_weight, get_sole_level(1000), 1);
  EXPECT_NEAR(allocation.hosts[1].surplus_per_weight, get_sole_level(9000), 1);
}

TEST(Allocator, ScalesReservationsAndKeepsAGrantInOverload) {
  const std::vector hosts{make_host({{.reservation = 20'000, .demand = kUnboundedDemand}})};
  const Allocation allocation = allocate_rates(std::vector{5000.0, 5000.0}, 2, hosts);
  EXPECT_NEAR(allocation.reservation_scale, kMaxReservedFraction / kReservationMargin / 2, 1e-6);
  EXPECT_GT(allocation.hosts[0].surplus_per_weight, 0);
}

TEST(Allocator, UnknownCapacityGivesALargeFiniteGrant) {
  EXPECT_TRUE(std::isfinite(get_sole_level(0)));
  EXPECT_GT(get_sole_level(0), 1e8);
}

}  // namespace
}  // namespace flowdisk
