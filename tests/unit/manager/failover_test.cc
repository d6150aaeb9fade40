#include "unit/manager/control_plane.h"

namespace flowdisk::sim {
namespace {

class LeaderFailover : public testing::WithParamInterface<int>, public ControlPlaneTest {
 protected:
  LeaderFailover() : ControlPlaneTest(GetParam()) {
    create_attached_disk("d", "a", {{"reservation", 100}, {"limit", 700}});
    demands["d"] = {5000};
    cluster.run_for(1s + GetParam() * 130ms);
  }

  /// Expects a grant of a new leader within `timeout`, and an unchanged attachment.
  void expect_new_leader(Duration timeout) {
    const std::string attachment = get_host("a").find_attachment("d")->SerializeAsString();
    const uint64_t epoch = get_host("a").get_grant().leader_epoch();
    const double start_seconds = cluster.get_seconds();
    ASSERT_TRUE(
        cluster.wait_until([&] { return get_host("a").get_grant().leader_epoch() > epoch; }));
    RecordProperty("seconds", std::to_string(cluster.get_seconds() - start_seconds));
    EXPECT_LT(cluster.get_seconds() - start_seconds, to_seconds(timeout));
    EXPECT_EQ(get_host("a").find_attachment("d")->SerializeAsString(), attachment);
  }

  size_t count_leaders() {
    return std::ranges::count_if(cluster.get_managers(), [](const ManagerNode* node) {
      return node->is_running() && node->get_role().is_leader();
    });
  }

  /// Stores the response's status in `statuses`.
  void start_creation(ManagerNode& manager, const std::string& name) {
    manager.get_role().handle_request(
        {"POST", "/v1/disks", make_disk(name).dump()},
        [this, name](const ApiResponse& response) { statuses[name] = response.status; });
  }

  std::map<std::string, int> statuses;
};

TEST_P(LeaderFailover, ReplacesACrashedLeader) {
  cluster.find_leader()->crash();
  expect_new_leader(4s);
}

TEST_P(LeaderFailover, ReplacesAPausedLeaderWhichThenChangesNothing) {
  ManagerNode& leader = *cluster.find_leader();
  start_creation(leader, "late");
  leader.set_paused(true);
  expect_new_leader(6s);
  leader.set_paused(false);
  EXPECT_FALSE(leader.get_role().is_leader());
  cluster.run_for(3s);
  EXPECT_EQ(statuses["late"], 503);
  EXPECT_EQ(cluster.call_api("GET", "/v1/disks/late").status, 404);
  EXPECT_FALSE(cluster.get_metadata().find_entry("/flowdisk/disks/late"));
}

TEST_P(LeaderFailover, KeepsTheLeaderThroughAnEtcdElection) {
  const Json epoch = get_json("/v1/status")["leader_epoch"];
  cluster.get_metadata().set_available(false);
  start_creation(*cluster.find_leader(), "delayed");
  cluster.run_for(2500ms);
  cluster.get_metadata().set_available(true);
  cluster.run_for(3s);
  EXPECT_EQ(statuses["delayed"], 201);
  EXPECT_EQ(get_json("/v1/status")["leader_epoch"], epoch);
}

TEST_P(LeaderFailover, ElectsALeaderAfterALongEtcdOutage) {
  cluster.get_metadata().set_available(false);
  cluster.run_for(20s);
  EXPECT_EQ(count_leaders(), 0U);
  cluster.get_metadata().set_available(true);
  expect_new_leader(4s);
}

TEST_P(LeaderFailover, KeepsEveryConfirmedChangeAndNoRefusedOneUnderRandomFaults) {
  cluster.get_metadata().get_options().timeout_probability = 0.1;
  Random& random = cluster.get_simulation().get_random();
  for (int step = 0; step < 200; ++step) {
    ManagerNode& target = cluster.get_manager(random.generate() % 3);
    const uint64_t fault = random.generate() % 12;
    if (fault == 0) {
      target.restart();
    } else if (fault < 5) {
      target.set_paused(fault == 1);
    }
    for (ManagerNode* manager : cluster.get_managers()) {
      if (!manager->is_paused()) {
        start_creation(*manager, fmt::format("{}-{}", manager->get_name(), step));
      }
    }
    ASSERT_FALSE(cluster.get_simulation().run_until([&] { return count_leaders() > 1; },
                                                    random.generate() % 800 * 1ms));
  }
  cluster.get_metadata().get_options().timeout_probability = 0;
  for (ManagerNode* manager : cluster.get_managers()) {
    manager->set_paused(false);
  }
  cluster.run_for(10s);
  size_t confirmed_count = 0;
  for (const auto& [name, status] : statuses) {
    confirmed_count += status == 201 ? 1 : 0;
    const bool is_listed = cluster.call_api("GET", "/v1/disks/" + name).status == 200;
    EXPECT_EQ(is_listed, cluster.get_metadata().find_entry("/flowdisk/disks/" + name).has_value());
    EXPECT_THAT(status, testing::AnyOf(is_listed ? 201 : 421, 503)) << name;
  }
  EXPECT_GT(confirmed_count, 20U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaderFailover, testing::Range(1, 7));

}  // namespace
}  // namespace flowdisk::sim
