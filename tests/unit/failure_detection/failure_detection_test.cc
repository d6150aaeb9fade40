#include "server/health/failure_detection.h"

#include <gmock/gmock.h>

namespace flowdisk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(FailureTimeout, GrowsWithTheTimerDelayUpToABound) {
  EXPECT_EQ(compute_failure_timeout(0s), 1100ms);
  EXPECT_EQ(compute_failure_timeout(3ms), 1400ms);
  EXPECT_EQ(compute_failure_timeout(1s), 1700ms);
}

TEST(DeviceDiagnosis, ASilentDeviceIsStuckAfterTheFailureTimeout) {
  EXPECT_FALSE(diagnose_device({.request_age = 1s, .silence_time = 60s}).is_stuck);
  const DeviceDiagnosis diagnosis = diagnose_device({.request_age = 1200ms, .silence_time = 60s});
  EXPECT_TRUE(diagnosis.is_stuck);
  EXPECT_THAT(diagnosis.problem, HasSubstr("1.2 s"));
  EXPECT_FALSE(
      diagnose_device({.request_age = 1200ms, .silence_time = 60s, .mean_timer_delay = 3ms})
          .is_stuck);
}

TEST(DeviceDiagnosis, ADeviceThatCompletesOtherJobsGetsTheLongestTimeout) {
  EXPECT_THAT(diagnose_device({.request_age = 1600ms}).problem, IsEmpty());
  EXPECT_TRUE(diagnose_device({.request_age = 1800ms}).is_stuck);
}

TEST(DeviceDiagnosis, ADroppedRequestCountsForAMinute) {
  const DeviceDiagnosis diagnosis = diagnose_device({.time_since_drop = 59s});
  EXPECT_THAT(diagnosis.problem, HasSubstr("dropped"));
  EXPECT_FALSE(diagnosis.is_stuck);
  EXPECT_THAT(diagnose_device({.time_since_drop = 61s}).problem, IsEmpty());
}

/// Server 0 observes servers 1 to 4.
class EvictionChoice : public testing::Test {
 protected:
  EvictionChoice() {
    std::vector<ServerDescription> servers;
    for (ServerId server = 0; server < 5; ++server) {
      servers.push_back({fmt::format("server-{}", server), {fmt::format("host-{}:7400", server)}});
      if (server > 0) {
        observation.peers.push_back({.server = server, .is_responsive = true});
      }
    }
    map = create_cluster_map(1, {}, servers).value();
  }

  PeerObservation& get_peer(ServerId server) { return observation.peers.at(server - 1); }
  void suspect_peer(ServerId server, Duration age) {
    get_peer(server).is_responsive = false;
    get_peer(server).suspicion_age = age;
  }
  /// The first copy of every group goes to server 1.
  void assign_second_copies(const std::vector<ServerId>& servers) {
    for (size_t index = 0; pb::Group & group : *map.mutable_groups()) {
      group.mutable_members(0)->set_server(1);
      group.mutable_members(1)->set_server(servers[index++ % servers.size()]);
    }
  }
  std::vector<ServerId> list_evicted_servers() const {
    std::vector<ServerId> servers;
    for (const Eviction& eviction : choose_evictions(map, observation)) {
      servers.push_back(eviction.server);
    }
    return servers;
  }

  pb::ClusterMap map;
  PoolObservation observation{.hosts = {.connected_count = 4, .reached_count = 4},
                              .contest_time = 2s};
};

TEST_F(EvictionChoice, ASilentServerNeedsAMajorityOfTheResponsiveOnes) {
  suspect_peer(1, 0s);
  get_peer(2).suspects = {1};
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
  get_peer(3).suspects = {1};
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1));
}

TEST_F(EvictionChoice, AnUnsharedSuspicionSufficesAfterTwoSeconds) {
  suspect_peer(1, 1900ms);
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
  suspect_peer(1, 2100ms);
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1));
}

TEST_F(EvictionChoice, AnObserverThatReachesAMinorityEvictsItselfIfItIsStillReached) {
  for (const ServerId server : {1, 2, 3}) {
    suspect_peer(server, 2100ms);
  }
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1, 2, 3));
  get_peer(2).reaches_observer = true;
  EXPECT_THAT(list_evicted_servers(), ElementsAre(0));
}

TEST_F(EvictionChoice, ADeviceProblemCountsUnlessTheObserverOrMostServersHaveOne) {
  get_peer(1).device = get_peer(2).device = {"timeout", true};
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1, 2));
  observation.oldest_job_age = 1s;
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
  observation.oldest_job_age = 0s;
  get_peer(3).device = {"timeout", true};
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
}

TEST_F(EvictionChoice, TheServersOfAMachineShareOneVote) {
  for (const ServerId server : {1, 2}) {
    map.mutable_servers(server)->set_addresses(0, fmt::format("host-0:{}", 7400 + server));
    get_peer(server).suspects = {3, 4};
  }
  suspect_peer(3, 0s);
  suspect_peer(4, 0s);
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
  suspect_peer(3, 2100ms);
  get_peer(3).reaches_observer = true;
  EXPECT_THAT(list_evicted_servers(), ElementsAre(0));
}

TEST_F(EvictionChoice, TheStuckDevicesOfOneLargeMachineAreAMinority) {
  for (const ServerId server : {1, 2, 3}) {
    map.mutable_servers(server)->set_addresses(0, fmt::format("host-1:{}", 7400 + server));
    get_peer(server).device = {"timeout", true};
  }
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1, 2, 3));
}

TEST_F(EvictionChoice, OnlyAStuckServerIsEvictedWithALastCopy) {
  const Eviction eviction{4};
  map = evict_servers(map, {&eviction, 1});
  observation.peers.pop_back();
  get_peer(1).device = {"dropped requests", false};
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
  get_peer(1).device.is_stuck = true;
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1));
}

TEST_F(EvictionChoice, AContestedEvictionWaitsByTheShareOfHostsThatAnswer) {
  for (const ServerId server : {1, 2, 3}) {
    suspect_peer(server, 60s);
  }
  for (const auto& [hosts, delay] : {std::pair(HostReach{4, 3}, 2s), {{4, 2}, 5s}, {{0, 0}, 8s}}) {
    observation.hosts = hosts;
    observation.contest_time = delay - 1ms;
    EXPECT_THAT(list_evicted_servers(), IsEmpty());
    observation.contest_time = delay;
    EXPECT_THAT(list_evicted_servers(), ElementsAre(1, 2, 3));
  }
  observation.hosts = {4, 0};
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
}

TEST_F(EvictionChoice, AMinorityWithACopyOfEveryGroupContestsItsEviction) {
  for (const ServerId server : {3, 4}) {
    suspect_peer(server, 0s);
  }
  EXPECT_FALSE(is_contested(map, observation));
  assign_second_copies({3, 4});
  EXPECT_TRUE(is_contested(map, observation));
}

TEST_F(EvictionChoice, StuckDevicesWithHalfOfTheVotesAreEvictedIfOtherServersHaveEveryGroup) {
  assign_second_copies({0, 4});
  for (const ServerId server : {1, 2, 3}) {
    get_peer(server).device = {"timeout", true};
  }
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
  for (const ServerId server : {1, 2, 3}) {
    get_peer(server).problem_age = 3s;
  }
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1, 2, 3));
  observation.has_device_problem = true;
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk
