// Runs the planner to its fixed point for every state of the six links between four machines.
#include <gmock/gmock.h>

#include <array>
#include <cmath>

#include "placement/map_transitions.h"
#include "placement/merge.h"
#include "unit/failure_detection/planner_pool.h"

namespace flowdisk {
namespace {

constexpr int kMachineCount = 4;
constexpr int kLinkCount = kMachineCount * (kMachineCount - 1) / 2;
constexpr uint32_t kHostCount = 3;
constexpr int kMaxChangeCount = 12;

enum class LinkState : uint8_t { kWorking, kSilent, kLossy };
constexpr int kLinkStateCount = 3;

/// The running servers report what the matrix lets them see. Hosts reach a machine unless it is in
/// `isolated_machines`, and copies between servers that have a working link finish at once.
class MatrixPool : public PlannerPool {
 public:
  MatrixPool(const PlannerPool& initial, int matrix_index, unsigned isolated_machines)
      : PlannerPool(initial), isolated_machines_(isolated_machines) {
    for (int first = 0; first < kMachineCount; ++first) {
      for (int second = 0; second < first; ++second) {
        links_[first][second] = links_[second][first] =
            static_cast<LinkState>(matrix_index % kLinkStateCount);
        matrix_index /= kLinkStateCount;
      }
    }
  }

  /// A host also reaches a server through another one, so only a machine without links is isolated.
  bool is_consistent() const {
    for (int machine = 0; machine < kMachineCount; ++machine) {
      if (is_isolated(machine) && std::ranges::count(links_[machine], LinkState::kWorking) > 1) {
        return false;
      }
    }
    return true;
  }

  /// The committers act in turn, that of `first_machine` first. Returns false if the map keeps
  /// changing.
  bool run_to_fixed_point(int first_machine) {
    for (int count = 0; count < kMaxChangeCount; ++count) {
      create_reports();
      MembershipChange change;
      for (int step = 0; step < kMachineCount && change.is_empty(); ++step) {
        const int root = find_root((first_machine + step) % kMachineCount);
        unsigned remote_machines = 0;
        for (int machine = 0; machine < kMachineCount; ++machine) {
          remote_machines |= find_root(machine) != root ? 1U << machine : 0;
        }
        change = plan_change(/*is_settled=*/true, list_servers_of_machines(remote_machines));
      }
      if (!change.is_empty()) {
        apply_change(change);
      } else if (!finish_copies()) {
        return true;
      }
    }
    return false;
  }

  /// Returns true if machines that hosts reach, with working links between them, have two servers
  /// and a copy of every group of `initial`.
  bool has_sufficient_clique(const pb::ClusterMap& initial) const {
    for (unsigned machines = 1; machines < 1U << kMachineCount; ++machines) {
      const std::vector<ServerId> servers = list_servers_of_machines(machines);
      const auto has_copy = [&](const pb::Group& group) {
        return std::ranges::find_first_of(servers, group.home_servers()) != servers.end();
      };
      if ((machines & isolated_machines_) == 0 && servers.size() >= 2 &&
          are_linked(servers, LinkState::kWorking) &&
          std::ranges::all_of(initial.groups(), has_copy)) {
        return true;
      }
    }
    return false;
  }

  /// Writes need no large packet between the members.
  int count_unserved_groups() const {
    return static_cast<int>(std::ranges::count_if(map.groups(), [&](const pb::Group& group) {
      const std::vector<ServerId> servers = list_members(group);
      return !has_live_data(map, group) || servers.size() < 2 ||
             !are_linked(servers, LinkState::kLossy) ||
             std::ranges::any_of(
                 servers, [&](ServerId server) { return is_isolated(get_machine(server)); });
    }));
  }

 private:
  int get_machine(ServerId server) const { return server / (map.servers_size() / kMachineCount); }
  bool is_isolated(int machine) const { return (isolated_machines_ >> machine & 1) != 0; }
  LinkState get_link(ServerId first, ServerId second) const {
    return links_[get_machine(first)][get_machine(second)];
  }

  /// See `ServerTree`.
  int find_root(int machine) const {
    const auto& links = links_[machine];
    const auto parent =
        static_cast<int>(std::ranges::find(links, LinkState::kWorking) - links.begin());
    return parent == machine ? machine : find_root(parent);
  }

  /// Each link must work, or be in `tolerated_state`.
  bool are_linked(const std::vector<ServerId>& servers, LinkState tolerated_state) const {
    return std::ranges::all_of(servers, [&](ServerId first) {
      return std::ranges::all_of(servers, [&](ServerId second) {
        const LinkState state = get_link(first, second);
        return state == LinkState::kWorking || state == tolerated_state;
      });
    });
  }

  static std::vector<ServerId> list_members(const pb::Group& group) {
    std::vector<ServerId> servers;
    std::ranges::transform(group.members(), std::back_inserter(servers), &pb::Member::server);
    return servers;
  }

  std::vector<ServerId> list_servers_of_machines(unsigned machines) const {
    std::vector<ServerId> servers;
    for (ServerId server = 0; std::cmp_less(server, map.servers_size()); ++server) {
      if ((machines >> get_machine(server) & 1) != 0) {
        servers.push_back(server);
      }
    }
    return servers;
  }

  void create_reports() {
    reports.clear();
    for (ServerId server = 0; std::cmp_less(server, map.servers_size()); ++server) {
      if (is_isolated(get_machine(server))) {
        set_host_counts(server, kHostCount, 0);
        continue;
      }
      for (ServerId neighbor = 0; std::cmp_less(neighbor, map.servers_size()); ++neighbor) {
        if (const LinkState state = get_link(server, neighbor);
            state != LinkState::kWorking && map.servers(neighbor).is_up()) {
          break_link(server, neighbor,
                     state == LinkState::kSilent ? pb::BrokenLink::SILENT
                                                 : pb::BrokenLink::DROPS_LARGE_PACKETS)
              .set_is_reached_by_hosts(!is_isolated(get_machine(neighbor)));
          set_host_counts(server, kHostCount, kHostCount);
        }
      }
      if (!map.servers(server).is_up()) {
        offer_join(server,
                   is_needed_by_a_group(map, server) ? pb::JoinOffer::OVERDUE : pb::JoinOffer::DUE);
      }
    }
  }

  /// Returns true if the map has changed.
  bool finish_copies() {
    MembershipChange change;
    std::vector<MergeStart> starts;
    for (GroupId index = 0; std::cmp_less(index, map.groups_size()); ++index) {
      const pb::Group& group = map.groups(static_cast<int>(index));
      if (const auto servers = plan_merge(map, group);
          servers && are_linked(*servers, LinkState::kWorking)) {
        starts.push_back({index, group.epoch(), *servers});
      } else if (has_live_data(map, group) &&
                 are_linked(list_members(group), LinkState::kWorking)) {
        for (const pb::Member& member : group.members()) {
          if (member.state() != pb::Member::COMPLETE) {
            change.promotions.push_back({member.server(), index});
          }
        }
      }
    }
    if (!starts.empty()) {
      map = start_merges(map, starts);
    } else if (!change.is_empty()) {
      apply_change(change);
    }
    return !starts.empty() || !change.is_empty();
  }

  std::array<std::array<LinkState, kMachineCount>, kMachineCount> links_{};
  const unsigned isolated_machines_;
};

class LinkMatrices : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(LinkMatrices, ConvergeAndServeEveryGroupThatACliqueCanServe) {
  const auto [servers_per_machine, first_machine] = GetParam();
  std::vector<int> machines(kMachineCount * servers_per_machine);
  for (size_t server = 0; server < machines.size(); ++server) {
    machines[server] = static_cast<int>(server) / servers_per_machine;
  }
  const PlannerPool initial(machines, 3 * machines.size());
  const auto matrix_count = static_cast<int>(std::pow(kLinkStateCount, kLinkCount));
  int clique_count = 0;
  for (int matrix_index = 0; matrix_index < matrix_count; ++matrix_index) {
    for (unsigned isolated_machines = 0; isolated_machines < 1U << kMachineCount;
         ++isolated_machines) {
      MatrixPool pool(initial, matrix_index, isolated_machines);
      if (!pool.is_consistent()) {
        continue;
      }
      SCOPED_TRACE(
          fmt::format("matrix {}, isolated machines {:04b}", matrix_index, isolated_machines));
      const int initial_unserved_count = pool.count_unserved_groups();
      ASSERT_TRUE(pool.run_to_fixed_point(first_machine));
      ASSERT_LE(pool.count_unserved_groups(), initial_unserved_count);
      if (pool.has_sufficient_clique(initial.map)) {
        ++clique_count;
        ASSERT_EQ(pool.count_unserved_groups(), 0);
      }
      if (matrix_index == 0) {
        ASSERT_EQ(pool.map.epoch(), initial.map.epoch());
      }
    }
  }
  EXPECT_GT(clique_count, 100);
}

INSTANTIATE_TEST_SUITE_P(, LinkMatrices,
                         testing::Combine(testing::Values(1, 2), testing::Values(0, 3)));

}  // namespace
}  // namespace flowdisk
