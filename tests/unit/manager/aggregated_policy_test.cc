#include "manager/rates/share_division.h"
#include "qos/allocator.h"
#include "qos/rate_budget.h"
#include "unit/manager/control_plane.h"

namespace flowdisk::sim {
namespace {

using testing::ElementsAre;

constexpr uint64_t kLimit = 1200;
const std::string kNames[] = {"a", "b", "c"};

/// Each host has one disk of the policy, named like the host. Shares exist only until the pool's
/// upgrade is finalized.
class AggregatedPolicy : public ControlPlaneTest {
 protected:
  explicit AggregatedPolicy(uint64_t seed = 1) : ControlPlaneTest(seed, kThirdPoolVersion) {
    send_request(
        "POST", "/v1/policies",
        {{"name", "tenant"}, {"type", "aggregated"}, {"reservation", 600}, {"limit", kLimit}});
    for (const std::string& name : kNames) {
      create_attached_disk(name, name, {{"policy", "tenant"}});
    }
  }

  const pb::FlowPolicy& get_share(const std::string& name) {
    return get_host(name).find_attachment(name)->policy();
  }

  /// Returns the sum of the limits that the hosts enforce now.
  double sum_limits() {
    double sum = 0;
    for (const std::string& name : kNames) {
      if (get_host(name).find_attachment(name) != nullptr) {
        sum += get_share(name).limit() == 0 ? kUnboundedDemand : get_share(name).limit();
      }
    }
    return sum;
  }

  void run_and_expect_limit(Duration duration) {
    EXPECT_FALSE(
        cluster.get_simulation().run_until([&] { return sum_limits() > kLimit; }, duration));
  }
};

TEST(ShareDivision, SatisfiesSmallDemandsFirst) {
  EXPECT_THAT(divide_by_demand(600, std::array{kUnboundedDemand, 90.0, 0.0}),
              ElementsAre(509, 90, 1));
  EXPECT_THAT(divide_by_demand(600, std::array{100.0, 200.0}), ElementsAre(250, 350));
  EXPECT_THAT(divide_by_demand(2, std::array{0.0, kUnboundedDemand}), ElementsAre(1, 1));
}

TEST_F(AggregatedPolicy, MovesTheSharesToTheDemandingDisks) {
  demands["a"] = {5000};
  run_and_expect_limit(1500ms);
  EXPECT_GE(get_share("a").limit(), 0.95 * kLimit);
  EXPECT_EQ(get_share("a").reservation(), 200U);
  EXPECT_EQ(get_host("a").find_attachment("a")->shared_reservation().reservation(), 600U);
  demands["b"] = {5000};
  run_and_expect_limit(1500ms);
  EXPECT_NEAR(get_share("b").limit(), 590, 10);
}

TEST_F(AggregatedPolicy, RaisesAShareOnlyAfterAnotherHostHasLoweredItsOwn) {
  demands["a"] = {5000};
  run_and_expect_limit(2s);
  get_host("a").set_updates_held(true);
  demands = {{"b", {5000}}};
  run_and_expect_limit(3s);
  cluster.find_leader()->crash();
  run_and_expect_limit(6s);
  EXPECT_LT(get_share("b").limit(), 100U);
  get_host("a").set_updates_held(false);
  run_and_expect_limit(1s);
  EXPECT_GE(get_share("b").limit(), 0.95 * kLimit);
}

TEST_F(AggregatedPolicy, RestoresAShareWhoseDecreaseIsUnconfirmed) {
  demands = {{"a", {5000}}, {"b", {5000}}};
  run_and_expect_limit(3s);
  get_host("a").set_updates_held(true);
  demands.erase("a");
  run_and_expect_limit(3s);
  demands["a"] = {5000};
  run_and_expect_limit(3s);
  // Without a leader, the host's confirmations cause no further step.
  cluster.find_leader()->crash();
  get_host("a").set_updates_held(false);
  run_and_expect_limit(10ms);
  EXPECT_NEAR(get_share("a").limit(), 590, 20);
}

TEST_F(AggregatedPolicy, GivesAFairShareToTheDrainingSourceOfAMigration) {
  demands["c"] = {5000};
  send_request("POST", "/v1/disks/a/attach", {{"host", "b"}, {"migrate", true}});
  run_and_expect_limit(2s);
  get_host("a").set_updates_held(true);
  pb::ControlMessage message;
  message.mutable_ownership_request()->set_disk(get_host("a").find_attachment("a")->disk());
  get_host("b").send_message(message);
  run_and_expect_limit(2s);
  get_host("a").set_updates_held(false);
  run_and_expect_limit(1ms);
  EXPECT_NEAR(get_share("a").limit(), 590, 20);
  run_and_expect_limit(2s);
  EXPECT_GE(get_share("c").limit(), 0.95 * kLimit);
}

TEST_F(AggregatedPolicy, EnforcesAChangeWithinASecond) {
  for (const uint64_t limit : {900, 0, 3000}) {
    EXPECT_EQ(send_request("PUT", "/v1/policies/tenant", {{"limit", limit}})["policy_state"],
              "pending");
    cluster.run_for(500ms);
    EXPECT_EQ(get_json("/v1/policies/tenant")["policy_state"], "enforced");
    EXPECT_EQ(sum_limits(), limit == 0 ? kUnboundedDemand : limit);
  }
  expect_refusal("PUT", "/v1/policies/tenant", {{"reservation", 0}, {"limit", 2}}, 409,
                 "each of 3 disks");
}

TEST_F(AggregatedPolicy, KeepsADiskUnlessItAsksToLeave) {
  for (const char* rate : {"reservation", "limit", "bandwidth", "weight"}) {
    expect_refusal("PUT", "/v1/disks/a/policy", {{rate, 200}}, 409, "--leave-policy");
  }
  expect_refusal("PUT", "/v1/disks/a/policy", {{"policy", "tenant"}, {"leave_policy", true}}, 400,
                 "excludes leave_policy");
  const Json disk = send_request("PUT", "/v1/disks/a/policy", {{"leave_policy", true}});
  EXPECT_TRUE(disk["policy"].is_null());
  EXPECT_EQ(disk["limit"], kLimit);
  EXPECT_THAT(get_json("/v1/events").dump(), testing::HasSubstr("instead of policy tenant"));
}

TEST_F(AggregatedPolicy, ReusesTheShareOfASilentHostOnlyAfterItsRevocation) {
  demands["a"] = {5000};
  cluster.run_for(2s);
  get_host_node("a").set_paused(true);
  demands["b"] = {5000};
  run_and_expect_limit(20s);
  const Duration start = cluster.get_simulation().get_elapsed();
  send_request("POST", "/v1/disks/a/detach", {{"force", true}});
  // The reply waits for the servers, and the share's delay counts from the commit.
  run_and_expect_limit(start + 9s - cluster.get_simulation().get_elapsed());
  cluster.run_for(4s);
  EXPECT_GE(get_share("b").limit(), 0.95 * kLimit);
}

TEST_F(AggregatedPolicy, ReusesTheShareOfADiskThatIsDeletedJustAfterItsRelease) {
  demands["a"] = {5000};
  cluster.run_for(2s);
  get_host("a").set_updates_held(true);
  demands["b"] = {5000};
  send_request("POST", "/v1/disks/a/detach", {{"force", true}});
  get_host("a").set_updates_held(false);
  send_request("DELETE", "/v1/disks/a", {{"purge", true}});
  run_and_expect_limit(2s);
  EXPECT_GE(get_share("b").limit(), 0.95 * kLimit);
}

TEST_F(AggregatedPolicy, KeepsServingAfterAChangeThatASilentHostMisses) {
  demands["a"] = {5000};
  cluster.run_for(2s);
  get_host_node("b").set_paused(true);
  send_request("PUT", "/v1/policies/tenant", {{"bandwidth", 90 * kMiB}});
  cluster.run_for(15s);
  EXPECT_GE(get_share("a").bandwidth_bytes(), 30 * kMiB);
  get_host_node("c").set_paused(true);
  cluster.run_for(15s);
  const uint64_t earlier_limit = get_share("a").limit();
  send_request("PUT", "/v1/policies/tenant", {{"reservation", 0}, {"limit", kLimit / 40}});
  run_and_expect_limit(15s);
  EXPECT_NEAR(get_share("a").limit(), earlier_limit / 40.0, 2);
  EXPECT_GE(get_share("a").bandwidth_bytes(), 30 * kMiB);
  EXPECT_EQ(get_json("/v1/policies/tenant")["policy_state"], "pending");
  get_host_node("b").set_paused(false);
  get_host_node("c").set_paused(false);
  cluster.run_for(5s);
  EXPECT_EQ(sum_limits(), kLimit / 40);
}

TEST_F(AggregatedPolicy, LetsAnAttachedDiskLeaveAndJoin) {
  send_request("PUT", "/v1/disks/a/policy", {{"limit", 0}, {"leave_policy", true}});
  cluster.run_for(500ms);
  EXPECT_EQ(get_share("a").limit(), 0U);
  EXPECT_EQ(get_share("b").limit() + get_share("c").limit(), kLimit * 2 / 3);
  cluster.run_for(kLedgerWindow + 100ms);
  EXPECT_EQ(get_share("b").limit() + get_share("c").limit(), kLimit);
  send_request("PUT", "/v1/disks/a/policy", {{"policy", "tenant"}});
  cluster.run_for(500ms);
  EXPECT_EQ(sum_limits(), kLimit);
}

TEST_F(AggregatedPolicy, GivesADiskThatReturnsItsDepartedShare) {
  send_request("PUT", "/v1/disks/a/policy", {{"limit", 0}, {"leave_policy", true}});
  cluster.run_for(500ms);
  send_request("PUT", "/v1/disks/a/policy", {{"policy", "tenant"}});
  cluster.run_for(500ms);
  EXPECT_EQ(sum_limits(), kLimit);
}

TEST_F(AggregatedPolicy, ScalesADepartedShareToALowerLimit) {
  send_request("PUT", "/v1/disks/a/policy", {{"limit", 0}, {"leave_policy", true}});
  send_request("PUT", "/v1/policies/tenant", {{"reservation", 0}, {"limit", 120}});
  cluster.run_for(2s);
  EXPECT_NEAR(get_share("b").limit() + get_share("c").limit(), 80, 1);
}

TEST_F(AggregatedPolicy, WritesNothingWhileTheDemandIsSteady) {
  demands = {{"a", {5000}}, {"b", {100}}};
  cluster.run_for(5s);
  const uint64_t revision = get_host("a").find_attachment("a")->revision();
  cluster.run_for(20s);
  EXPECT_EQ(get_host("a").find_attachment("a")->revision(), revision);
}

class AggregatedPolicyUnderFaults : public testing::WithParamInterface<int>,
                                    public AggregatedPolicy {
 protected:
  AggregatedPolicyUnderFaults() : AggregatedPolicy(GetParam()) {}
};

TEST_P(AggregatedPolicyUnderFaults, NeverHandsOutMoreThanTheLimit) {
  cluster.get_metadata().get_options().timeout_probability = 0.03;
  Random& random = cluster.get_simulation().get_random();
  for (int step = 0; step < 100; ++step) {
    demands[kNames[random.generate() % 3]] = {static_cast<double>(random.generate() % 4 * 400)};
    get_host(kNames[random.generate() % 3]).set_updates_held(random.generate() % 4 == 0);
    get_host_node(kNames[random.generate() % 3]).set_paused(random.generate() % 6 == 0);
    if (random.generate() % 10 == 0) {
      cluster.get_manager(random.generate() % 3).restart();
    }
    run_and_expect_limit(random.generate() % 1500 * 1ms);
  }
  cluster.get_metadata().get_options().timeout_probability = 0;
  for (const std::string& name : kNames) {
    get_host_node(name).set_paused(false);
    get_host(name).set_updates_held(false);
  }
  run_and_expect_limit(10s);
  EXPECT_GE(sum_limits(), 0.99 * kLimit);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AggregatedPolicyUnderFaults, testing::Range(1, 9));

}  // namespace
}  // namespace flowdisk::sim
