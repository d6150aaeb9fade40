// QOS-58: the CPU time of trims above many snapshots does not put a healthy server on leave.
#include <gmock/gmock.h>

#include "placement/voluntary_eviction.h"
#include "sim/cluster/snapshot_model.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

constexpr ByteRange kStripe{0, kMaxFragmentBytes};

class LayerScanLeave : public testing::Test {
 protected:
  /// Rewrites each sector of `kStripe` before each snapshot, and then starts to trim it.
  void start_workloads(int snapshot_count) {
    SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
    for (int index = 0; index < snapshot_count; ++index) {
      for (uint64_t offset = 0; offset < kStripe.length; offset += kSectorBytes) {
        ASSERT_TRUE(disk.write_range({offset, kSectorBytes}));
      }
      model.take_snapshot(disk);
    }
    disk.start_workload({.rate = 20,
                         .write_share = 0,
                         .trim_share = 1,
                         .sizes = {{kStripe.length}},
                         .range = kStripe});
    cluster.add_disk({.size_bytes = 24 * kMiB, .reservation = 4000})
        .start_workload({.rate = 4000, .queue_depth = 256, .sizes = {{kSectorBytes}}});
    for (ServerId server = 0; server < cluster.get_servers().size(); ++server) {
      set_cpu_speed(server, 1);
    }
    cluster.run_for(2s);
  }

  /// The simulator has no cost for the index, so this charges each visited entry like a system
  /// call. Returns true if any server leaves a group.
  bool run_with_index_costs() {
    std::map<ServerNode*, uint64_t> charged_counts;
    for (ServerNode* server : cluster.get_servers()) {
      charged_counts[server] = server->get_role().get_store()->get_visited_entry_count();
    }
    const auto has_left = [](const pb::ServerEntry& entry) {
      return count_served_quarters(entry) < kAllQuarters;
    };
    Simulation& simulation = cluster.get_simulation();
    for (Duration time{}; time < 15s; time += 1ms) {
      cluster.run_for(1ms);
      for (auto& [server, charged_count] : charged_counts) {
        const uint64_t count = server->get_role().get_store()->get_visited_entry_count();
        simulation.get_cpu(server->get_name())
            .charge_transfer(simulation.now(), count - std::exchange(charged_count, count), 0, 0);
      }
      if (std::ranges::any_of(cluster.get_map().servers(), has_left)) {
        return true;
      }
    }
    return false;
  }

  void set_cpu_speed(ServerId server, double speed) {
    cluster.get_simulation().set_cpu_options(cluster.get_server(server).get_name(),
                                             {.speed = speed});
  }

  SimCluster cluster{{.server_count = 10, .layout = {.group_count = 160}}};
  SnapshotModel model{cluster};
};

TEST_F(LayerScanLeave, TrimsAboveManySnapshotsExplainALateEventLoop) {
  start_workloads(200);
  EXPECT_FALSE(run_with_index_costs());
}

TEST_F(LayerScanLeave, TrimsAboveOneSnapshotExplainNoSlowCpu) {
  start_workloads(1);
  set_cpu_speed(1, 0.003);
  EXPECT_TRUE(run_with_index_costs());
}

}  // namespace
}  // namespace flowdisk::sim
