#include "load/scenario.h"

#include <gmock/gmock.h>

#include "config/failure.h"
#include "load/request_source.h"

namespace flowdisk::load {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Scenario load_dunvale(const std::vector<std::string>& overrides = {}) {
  return load_scenario(SCENARIO_DIRECTORY "/dunvale.toml", overrides);
}

double get_reserved_share(const Scenario& scenario) {
  double device_units = 0;
  for (const DiskGroup& group : scenario.groups) {
    device_units += static_cast<double>(group.disk_count * group.info.reservation) *
                    (1 + group.phases[0].write_share);
  }
  return device_units / scenario.plan.capacity;
}

TEST(ScenarioTest, EveryCommittedScenarioHasReservedDisksOfDepth16WithUnalignedRequests) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SCENARIO_DIRECTORY)) {
    if (entry.path().extension() == ".toml") {
      const Scenario scenario = load_scenario(entry.path(), {});
      EXPECT_TRUE(std::ranges::any_of(plan_disks(scenario), [](const DiskPlan& disk) {
        return disk.info.reservation > 0 && disk.info.queue_depth == 16 &&
               disk.group->phases[0].unaligned_share > 0;
      })) << entry.path();
    }
  }
}

TEST(ScenarioTest, DunvaleScalesWithTheCluster) {
  const Scenario full = load_dunvale();
  EXPECT_EQ(plan_disks(full).size(), 12'000U);
  EXPECT_NEAR(get_reserved_share(full), 0.888, 0.002);
  const Scenario wide =
      load_dunvale({"cluster.servers=40", "cluster.hosts=950", "cluster.server_iops=10000"});
  EXPECT_EQ(plan_disks(wide).size(), 28'500U);
  EXPECT_NEAR(get_reserved_share(wide), 0.885, 0.005);
}

TEST(ScenarioTest, OverrideAddsAGroup) {
  const Scenario scenario = load_dunvale({"group.extra={count=3, reservation=7}"});
  EXPECT_EQ(scenario.groups.size(), load_dunvale().groups.size() + 1);
  EXPECT_EQ(plan_disks(scenario).back().info.name, "extra-2");
}

TEST(ScenarioTest, GroupOverridesTheDefaultProtocol) {
  EXPECT_EQ(load_dunvale().groups.front().protocol, "nbd");
  const Scenario scenario = load_dunvale({"protocol=vhost-user", "group.backup.protocol=nbd"});
  for (const DiskGroup& group : scenario.groups) {
    EXPECT_EQ(group.protocol, group.info.group == "backup" ? "nbd" : "vhost-user");
  }
}

TEST(ScenarioTest, ErrorNamesTheKey) {
  for (const auto& [assignment, expected] :
       {std::pair("cluster.server=3", "server"), std::pair("group.backup.sizes=1000", "sizes"),
        std::pair("cluster.pinned_nodes=manager-leader", "pinned_nodes"),
        std::pair("group.backup.protocol=iscsi", "vhost-user"),
        std::pair("group.copy={count=1, snapshot_of='missing'}", "snapshot_of"),
        std::pair("group.copy={count=1, snapshot_of='backup', write_share=1}", "reads only"),
        std::pair("unaligned_share=2", "unaligned_share"),
        std::pair("group.missing.count=1", "group.missing.count"),
        std::pair("group.backup.working_set=64K", "working_set"),
        std::pair("fault=[{action='kill', nodes='server-16'}]", "server-16"),
        std::pair("fault=[{action='cut-path', nodes='server-0'}]", "expected a host"),
        std::pair("fault=[{action='cut-path', nodes='host', path=0}]", "path = 0"),
        std::pair("fault=[{action='slow', nodes='server-0'}]", "speed"),
        std::pair("fault=[{action='move', nodes='host-0', destination='host-400'}]", "host-400"),
        std::pair("group.backup.hosts=manager", "override: group.hosts"),
        std::pair("expect=['utilization > 1']", "expect"), std::pair("duration=5", "idle")}) {
    EXPECT_THAT([&] { load_dunvale({assignment}); },
                testing::ThrowsMessage<Failure>(HasSubstr(expected)));
  }
}

TEST(ScenarioTest, ErrorInTheBaseNamesThatFile) {
  EXPECT_THAT([] { load_scenario(SCENARIO_DIRECTORY "/storm-unreserved.toml", {"duration=2"}); },
              testing::ThrowsMessage<Failure>(testing::ContainsRegex("/storm.toml:[0-9]+: idle")));
}

TEST(FaultStepTest, ExemptsOnlyTheDisksThatLoseAPathOrReplica) {
  const Scenario scenario = load_dunvale({R"(fault=[
      {time=1, action='kill', nodes='manager'},
      {time=2, action='cut-path', nodes='host-{0..1}'},
      {time=3, action='kill', nodes='coordinator-0'},
      {time=4, action='restore-path', nodes='host-{0..1}'},
      {time=5, action='kill', nodes='coordinator-1'},
      {time=6, action='pause', nodes='server-{0,1}', outage=true},
      {time=7, action='resume', nodes='server-0'},
      {time=8, action='slow', nodes='server-0', speed=0.2}])"});
  const std::vector<check::Fault> faults = derive_faults(scenario.cluster, scenario.steps);
  std::vector<bool> failovers;
  std::vector<double> capacity_changes;
  for (const check::Fault& fault : faults) {
    failovers.push_back(fault.is_failover);
    capacity_changes.push_back(std::round(fault.capacity_change));
  }
  EXPECT_THAT(failovers, ElementsAre(false, true, true, false, false, true, false, false));
  EXPECT_THAT(capacity_changes, ElementsAre(0, 0, 0, 0, 0, -150'000, 75'000, -60'000));
  EXPECT_THAT(faults[2].hosts, ElementsAre("host-0", "host-1"));
  EXPECT_EQ(faults[5].outage_end, 7);
}

TEST(RequestSourceTest, RequestsFollowTheMixAndRate) {
  const Scenario scenario = load_dunvale();
  const DiskPlan disk = plan_disks(scenario).back();
  const Phase& phase = disk.group->phases[0];
  RequestSource source(disk);
  constexpr int kRequestCount = 200'000;
  double seconds = 0;
  double units = 0;
  double write_count = 0;
  for (int index = 0; index < kRequestCount; ++index) {
    const check::Request request = source.draw_request(phase, 0s);
    ASSERT_GE(request.offset, disk.working_set.offset);
    ASSERT_LE(request.offset + request.length, disk.working_set.end());
    ASSERT_EQ(request.offset % kSectorBytes, 0U);
    seconds += to_seconds(source.draw_interval(phase, request));
    units += static_cast<double>(request.get_units());
    write_count += request.is_mutation() ? 1 : 0;
  }
  EXPECT_NEAR(units / seconds / (phase.rate * disk.rate_factor), 1, 0.03);
  EXPECT_NEAR(write_count / kRequestCount, phase.write_share, 0.01);
}

TEST(RequestSourceTest, UnalignedShareStartsInsideABlockAndStaysInTheWorkingSet) {
  constexpr int kRequestCount = 100'000;
  const DiskPlan disk{.seed = 1, .working_set = {kMiB, 128 * kKiB}};
  for (const bool is_sequential : {false, true}) {
    RequestSource source(disk);
    const Phase phase{.is_sequential = is_sequential, .unaligned_share = 0.25};
    double unaligned_count = 0;
    for (int index = 0; index < kRequestCount; ++index) {
      const check::Request request = source.draw_request(phase, 0s);
      ASSERT_GE(request.offset, disk.working_set.offset);
      ASSERT_LE(request.offset + request.length, disk.working_set.end());
      ASSERT_EQ(request.offset % kSectorBytes, 0U);
      unaligned_count += request.offset % (4 * kKiB) != 0 ? 1 : 0;
    }
    EXPECT_NEAR(unaligned_count / kRequestCount, 0.25, 0.03) << is_sequential;
  }
}

TEST(RequestSourceTest, BurstShorterThanTheMeanIntervalHasTheNominalRate) {
  constexpr int kBurstCount = 400'000;
  const DiskPlan disk{.seed = 1, .working_set = {0, kMiB}};
  RequestSource source(disk);
  for (const bool is_poisson : {false, true}) {
    const Phase phase{.rate = 1, .is_poisson = is_poisson, .sizes = {{512, 9}, {256 * kKiB, 1}}};
    double units = 0;
    for (int burst = 0; burst < kBurstCount; ++burst) {
      for (Duration time = source.draw_first_interval(phase); time < 2s;) {
        const check::Request request = source.draw_request(phase, time);
        units += static_cast<double>(request.get_units());
        time += source.draw_interval(phase, request);
      }
    }
    EXPECT_NEAR(units / kBurstCount / 2, phase.rate, 0.03) << "is_poisson " << is_poisson;
  }
}

TEST(RequestSourceTest, BurstsAlternateWithinThePhase) {
  const DiskGroup group{.phases = {{.period = {10, 17}, .on_seconds = 2, .off_seconds = 1}}};
  const DiskPlan disk{.group = &group};
  const RequestSource source(disk);
  std::vector<int64_t> boundaries;
  for (Burst burst = source.find_burst(0s); burst.phase != nullptr;
       burst = source.find_burst(burst.end)) {
    boundaries.insert(boundaries.end(), {burst.start / 1s, burst.end / 1s});
  }
  EXPECT_THAT(boundaries, ElementsAre(10, 12, 13, 15, 16, 17));
}

}  // namespace
}  // namespace flowdisk::load
