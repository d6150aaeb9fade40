// Applies random transitions to a map and to a model of the writes that each store holds.
#include <google/protobuf/unknown_field_set.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <bitset>

#include "placement/map_delta.h"
#include "placement/map_transitions.h"
#include "placement/merge.h"
#include "sim/runtime/random.h"
#include "unit/placement/single_transitions.h"

namespace flowdisk {
namespace {

constexpr size_t kStepCount = 140;
constexpr uint32_t kGroupCount = 6;

/// Bit `n` stands for the write of step `n`.
using WriteSet = std::bitset<kStepCount>;

ServerDescription describe_server(size_t index) {
  return {fmt::format("server-{}", index), {fmt::format("server-{}:1", index)}};
}

class PoolModel {
 public:
  explicit PoolModel(uint64_t seed) : random_(seed), stores_(random_.generate_between(3, 5)) {
    std::vector<ServerDescription> servers(stores_.size());
    std::ranges::generate(servers, [index = 0]() mutable { return describe_server(index++); });
    map_ = create_cluster_map(1, {.group_count = kGroupCount}, servers).value();
    for (ServerId server = 0; server < stores_.size(); ++server) {
      join(server);
    }
  }

  void apply_random_transition() {
    const auto server = static_cast<ServerId>(random_.generate_below(stores_.size()));
    const uint64_t choice = random_.generate_below(115);
    if (choice < 20) {
      adopt_map(evict_servers(map_, std::array{Eviction{server, "test"}}));
    } else if (choice < 50) {
      stores_[server].incarnation += random_.generate_below(2);
      join(server);
    } else if (choice < 92) {
      synchronize(server, 0.7);
    } else if (choice < 96 && summarize_groups(map_).degraded_count == 0) {
      stores_[server] = {stores_[server].id + 1, stores_[server].incarnation + 1};
      join(server);
    } else if (choice == 96 && stores_.size() < 7) {
      stores_.emplace_back();
      adopt_map(add_server(map_, describe_server(stores_.size() - 1)));
    } else if (choice == 97) {
      adopt_map(drain_server(map_, describe_server(server).name));
    } else if (choice == 98) {
      adopt_map(remove_server(map_, describe_server(server).name));
    } else if (choice >= 100) {
      leave_groups_while_up(server);
    }
  }

  /// Acknowledges one write in each group that can take it.
  void write_groups(size_t step) {
    for (GroupId index = 0; index < kGroupCount; ++index) {
      const auto& members = map_.groups(index).members();
      if (members.size() >= 2 &&
          std::ranges::all_of(members, [&](const auto& member) { return is_up(member); })) {
        acknowledged_[index].set(step);
        for (const pb::Member& member : members) {
          stores_[member.server()].writes[index].set(step);
        }
      }
    }
  }

  void expect_convergence() {
    for (int round = 0; round < 5; ++round) {
      for (ServerId server = 0; server < stores_.size(); ++server) {
        join(server);
        synchronize(server, 1);
      }
    }
    for (const pb::Group& group : map_.groups()) {
      EXPECT_EQ(count_live_copies(map_, group), 2);
      for (const pb::Member& member : group.members()) {
        EXPECT_TRUE(is_home_server(group, member.server())) << group.DebugString();
      }
    }
  }

 private:
  struct Store {
    uint64_t id = 1;
    uint64_t incarnation = 1;
    std::array<WriteSet, kGroupCount> writes;
  };

  bool is_up(const pb::Member& member) const { return map_.servers(member.server()).is_up(); }

  void join(ServerId server) {
    adopt_map(join_server(map_, {server, stores_[server].id, stores_[server].incarnation}));
  }

  /// Produces the maps of release d64d0fd, in which a server that is up leaves groups that have
  /// another complete member. A substitute may leave in turn.
  void leave_groups_while_up(ServerId server) {
    pb::ClusterMap next = advance_epoch(map_);
    for (pb::Group& group : *next.mutable_groups()) {
      auto& members = *group.mutable_members();
      const auto member = std::ranges::find(members, server, &pb::Member::server);
      const auto substitute = static_cast<ServerId>(random_.generate_below(stores_.size()));
      if (member == members.end() || find_member(group, substitute) != nullptr ||
          !map_.servers(substitute).is_up() ||
          count_live_copies(map_, group) <= (member->state() == pb::Member::COMPLETE ? 1 : 0)) {
        continue;
      }
      if (is_full_copy(*member)) {
        group.mutable_former_member()->set_server(server);
        group.mutable_former_member()->set_until_epoch(next.epoch());
      }
      member->set_server(substitute);
      member->set_state(pb::Member::BACKFILLING);
      member->set_join_epoch(next.epoch());
      group.set_epoch(next.epoch());
      group.set_revision(next.epoch());
      pb::Group::GetReflection()->MutableUnknownFields(&group)->AddVarint(10, server);
    }
    adopt_map(next);
  }

  /// Returns the servers from which the member `server` would copy before its promotion.
  std::vector<ServerId> list_sources(const pb::Group& group, const pb::Member& member) const {
    for (const pb::Member& source : group.members()) {
      if (source.state() == pb::Member::COMPLETE && is_up(source)) {
        return {source.server()};
      }
    }
    return can_serve_reads(map_, group, member) ? list_merged_servers(group)
                                                : std::vector<ServerId>{};
  }

  void synchronize(ServerId server, double probability) {
    std::vector<Promotion> promotions;
    std::vector<MergeStart> starts;
    for (GroupId index = 0; index < kGroupCount; ++index) {
      const pb::Group& group = map_.groups(index);
      const pb::Member* member = find_member(group, server);
      if (member == nullptr || !is_up(*member) || !random_.generate_bool(probability)) {
        continue;
      }
      if (const auto servers = plan_merge(map_, group); servers && servers->front() == server) {
        starts.push_back({index, group.epoch(), *servers, random_.generate_bool(0.3)});
      }
      for (const ServerId source : list_sources(group, *member)) {
        stores_[server].writes[index] |= stores_[source].writes[index];
        promotions.push_back({index, group.epoch()});
      }
    }
    adopt_map(promote_members(map_, server, promotions));
    adopt_map(start_merges(map_, starts));
  }

  void adopt_map(const Result<pb::ClusterMap>& next) {
    if (!next) {
      return;
    }
    ASSERT_TRUE(validate_cluster_map(*next));
    EXPECT_EQ(next->epoch(), map_.epoch() + 1);
    EXPECT_EQ(decode_map_reply(encode_map_reply(*next, map_.epoch()), &map_)->SerializeAsString(),
              next->SerializeAsString());
    for (GroupId index = 0; index < kGroupCount; ++index) {
      check_group(index, map_.groups(index), next->groups(index));
    }
    map_ = *next;
  }

  void check_group(GroupId index, const pb::Group& previous, const pb::Group& group) const {
    WriteSet merged_writes;
    for (const ServerId server : list_merged_servers(group)) {
      EXPECT_NE(find_member(group, server), nullptr) << group.DebugString();
      merged_writes |= stores_[server].writes[index];
    }
    EXPECT_FALSE(list_merged_servers(group).empty());
    EXPECT_EQ(merged_writes, acknowledged_[index]) << group.DebugString();
    EXPECT_GE(group.epoch(), previous.epoch());
    EXPECT_NE(group.home_servers(0), group.home_servers(1));
    for (ServerId server = 0; server < stores_.size(); ++server) {
      const pb::Member* member = find_member(group, server);
      if ((member == nullptr) != (find_member(previous, server) == nullptr)) {
        EXPECT_GT(group.epoch(), previous.epoch());
      }
      if (member != nullptr && is_full_copy(*member)) {
        EXPECT_EQ(stores_[server].writes[index], acknowledged_[index]) << group.DebugString();
      }
    }
  }

  sim::Random random_;
  std::vector<Store> stores_;
  pb::ClusterMap map_;
  std::array<WriteSet, kGroupCount> acknowledged_;
};

TEST(RandomTransitions, FullCopiesHoldEveryWriteAndGroupsReturnToTheirHomeServers) {
  for (uint64_t seed = 0; seed < 500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    PoolModel model(seed);
    for (size_t step = 0; step < kStepCount && !HasFailure(); ++step) {
      model.apply_random_transition();
      model.write_groups(step);
    }
    model.expect_convergence();
  }
}

}  // namespace
}  // namespace flowdisk
