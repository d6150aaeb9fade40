// The approvals of stops, leaves and drains agree with what the reconciler then does.
#include "placement/server_stop.h"

#include <gmock/gmock.h>

#include <random>

#include "placement/machines.h"
#include "placement/map_transitions.h"
#include "unit/placement/single_transitions.h"

namespace flowdisk {
namespace {

constexpr uint32_t kLeaveTimeoutMs = 1000;

/// Server `index` is on the machine `machines[index]`.
pb::ClusterMap create_pool(std::string_view machines) {
  std::vector<ServerDescription> servers;
  for (const char machine : machines) {
    const size_t index = servers.size();
    servers.push_back(
        {fmt::format("server-{}", index), {fmt::format("{}:{}", machine, 7400 + index)}});
  }
  pb::ClusterMap map = create_cluster_map(1, {.group_count = 48}, servers).value();
  for (ServerId server = 0; server < servers.size(); ++server) {
    map = join_server(map, {server, 1, 1}).value();
  }
  return map;
}

pb::ClusterMap stop_servers(const pb::ClusterMap& map, const std::vector<ServerId>& servers) {
  MembershipChange change;
  for (const ServerId server : servers) {
    change.evictions.push_back({server, "stopped"});
  }
  return change_membership(map, change);
}

/// Returns the members that copy older data from a live member.
std::vector<MemberPromotion> list_copying_members(const pb::ClusterMap& map) {
  std::vector<MemberPromotion> members;
  for (GroupId index = 0; std::cmp_less(index, map.groups_size()); ++index) {
    const pb::Group& group = map.groups(static_cast<int>(index));
    for (const pb::Member& member : group.members()) {
      if (member.state() != pb::Member::COMPLETE && !is_copy_deferred(group, member) &&
          has_live_full_copy(map, group)) {
        members.push_back({member.server(), index});
      }
    }
  }
  return members;
}

pb::ClusterMap finish_copies(pb::ClusterMap map) {
  for (int round = 0; round < 10; ++round) {
    map = change_membership(map, {.promotions = list_copying_members(map)});
  }
  EXPECT_THAT(list_copying_members(map), testing::IsEmpty());
  return map;
}

/// Stops a server that the pool can spare, returns one across a partition, or copies some groups.
pb::ClusterMap apply_random_change(const pb::ClusterMap& map, std::mt19937& random) {
  const ServerId server = random() % map.servers_size();
  if (random() % 2 == 0) {
    std::vector<MemberPromotion> promotions = list_copying_members(map);
    promotions.resize(random() % 4 == 0 ? promotions.size() / 2 : promotions.size());
    return change_membership(map, {.promotions = std::move(promotions)});
  }
  if (map.servers(static_cast<int>(server)).is_up()) {
    return check_stop(map, {&server, 1}) ? stop_servers(map, {server}) : map;
  }
  JoinRequest request{server, 1, 1};
  for (ServerId peer = 0; std::cmp_less(peer, map.servers_size()); ++peer) {
    if (peer != server && random() % 3 == 0) {
      request.unreachable_servers.push_back(peer);
    }
  }
  return join_server(map, request).value();
}

TEST(ServerStop, IsApprovedExactlyIfEveryGroupStaysAvailable) {
  std::mt19937 random(1);
  for (const std::string_view machines : {"aaaaa", "abcde", "aaabbb", "aabbcc"}) {
    for (int run = 0; run < 20; ++run) {
      pb::ClusterMap map = create_pool(machines);
      for (int step = 0; step < 40; ++step) {
        map = apply_random_change(map, random);
        ASSERT_EQ(summarize_groups(map).unavailable_count, 0);
        bool survives_every_loss = true;
        for (const std::vector<ServerId>& servers : list_machine_losses(map)) {
          const bool is_available =
              summarize_groups(stop_servers(map, servers)).unavailable_count == 0;
          ASSERT_EQ(check_stop(map, servers).has_value(), is_available) << machines;
          survives_every_loss &= is_available;
        }
        ASSERT_EQ(can_stop_any_machine(map), survives_every_loss);
        for (ServerId server = 0; server < machines.size(); ++server) {
          if (check_planned_restart(map, server, {})) {
            const pb::ClusterMap next =
                change_membership(map, {.planned_restarts = {{server, kLeaveTimeoutMs}}});
            ASSERT_EQ(summarize_groups(next).unavailable_count, 0) << machines;
          }
        }
      }
    }
  }
}

TEST(ServerStop, GroupsSeparateUntilAReturnedMachineHasCaughtUp) {
  pb::ClusterMap map = finish_copies(stop_servers(create_pool("aaabbb"), {0, 1, 2}));
  map = change_membership(map, {.joins = {{0, 1, 2}, {1, 1, 2}, {2, 1, 2}}});
  EXPECT_EQ(summarize_groups(map).degraded_count, 0);
  EXPECT_EQ(count_separating_groups(map), map.groups_size());
  EXPECT_FALSE(can_stop_any_machine(map));
  map = finish_copies(map);
  EXPECT_EQ(count_separating_groups(map), 0);
  EXPECT_TRUE(can_stop_any_machine(map));
}

/// Calls `check` with each map in which one server has failed and is rebuilt, and each other
/// server.
void visit_rebuilt_pools(const std::function<void(const pb::ClusterMap&, ServerId)>& check) {
  for (const std::string_view machines : {"aaaa", "abcde", "aaabbb", "aabbcc"}) {
    for (ServerId failed = 0; failed < machines.size(); ++failed) {
      const pb::ClusterMap map = finish_copies(stop_servers(create_pool(machines), {failed}));
      for (ServerId server = 0; server < machines.size(); ++server) {
        if (server != failed) {
          SCOPED_TRACE(fmt::format("{}, failed {}, server {}", machines, failed, server));
          check(map, server);
        }
      }
    }
  }
}

pb::ClusterMap start_drain(const pb::ClusterMap& map, ServerId server) {
  return drain_server(map, map.servers(static_cast<int>(server)).name()).value();
}

TEST(FailedHomeServer, DelaysNoDrain) {
  visit_rebuilt_pools([](const pb::ClusterMap& rebuilt, ServerId server) {
    pb::ClusterMap map = start_drain(rebuilt, server);
    for (int round = 0; round < 4; ++round) {
      ASSERT_EQ(summarize_groups(map).degraded_count, 0);
      map = change_membership(map, {.promotions = list_copying_members(map)});
    }
    EXPECT_EQ(count_dependent_groups(map, server), 0);
    EXPECT_EQ(summarize_groups(map).moving_count, 0);
    EXPECT_EQ(count_groups_on_one_machine(map), count_groups_on_one_machine(rebuilt));
  });
}

TEST(FailedHomeServer, DelaysNoDrainOfBothSubstitutes) {
  pb::ClusterMap map = create_pool("abcdefg");
  for (const ServerId failed : {0, 1}) {
    map = finish_copies(stop_servers(map, {failed}));
  }
  for (ServerId first = 2; first < 7; ++first) {
    for (ServerId second = 2; second < first; ++second) {
      const pb::ClusterMap drained = finish_copies(start_drain(start_drain(map, first), second));
      EXPECT_EQ(count_memberships(drained, first) + count_memberships(drained, second), 0);
    }
  }
}

TEST(FailedHomeServer, MakesNoPlannedRestartCopyOlderData) {
  visit_rebuilt_pools([](const pb::ClusterMap& rebuilt, ServerId server) {
    ASSERT_TRUE(check_planned_restart(rebuilt, server, {}));
    pb::ClusterMap map =
        change_membership(rebuilt, {.planned_restarts = {{server, kLeaveTimeoutMs}}});
    EXPECT_THAT(list_copying_members(map), testing::IsEmpty());
    const pb::ClusterMap expired =
        change_membership(map, {.leave_times = {{server, kLeaveTimeoutMs}}});
    EXPECT_EQ(list_copying_members(expired).size(), count_memberships(rebuilt, server));

    map = join_server(map, {server, 1, 2}).value();
    EXPECT_THAT(list_copying_members(map),
                testing::Each(testing::Field(&MemberPromotion::server, server)));
    map = finish_copies(map);
    EXPECT_EQ(summarize_groups(map).degraded_count, 0);
    EXPECT_EQ(count_memberships(map, server), count_memberships(rebuilt, server));
  });
}

}  // namespace
}  // namespace flowdisk
