// No workload has a healthy server evicted. `--gtest_random_seed=N` selects other pools and
// workloads.
#include <gmock/gmock.h>

#include <set>

#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

constexpr ByteRange kWrittenRange{0, 2 * kMiB};
constexpr ByteRange kUnwrittenRange{8 * kMiB, 8 * kMiB};
constexpr ByteRange kHotRange{0, 64 * kKiB};

class TenantEviction : public testing::TestWithParam<uint64_t> {
 protected:
  TenantEviction() {
    cluster.on_map_change = [this](const pb::ClusterMap&) {
      for (const pb::ServerEntry& entry : cluster.get_map().servers()) {
        // A queue of over a second also delays the heartbeats, which is a matter of rate control.
        if (entry.down_reason().starts_with("its ")) {
          reasons.insert(entry.name() + ": " + entry.down_reason().substr(0, 24));
        }
      }
    };
  }

  SimDisk& add_written_disk(uint64_t reservation) {
    SimDisk& disk =
        cluster.add_disk({.host = cluster.get_disks().size() % 2, .reservation = reservation});
    EXPECT_TRUE(disk.write_range(kWrittenRange));
    return disk;
  }

  /// One machine has 62% of the others' speed.
  void limit_machines(bool limits_cpu, bool is_half_duplex) {
    for (ServerNode* server : cluster.get_servers()) {
      const bool is_slowest = server == cluster.get_servers().front();
      if (limits_cpu) {
        cluster.get_simulation().set_cpu_options(server->get_name(),
                                                 {.speed = 0.008,
                                                  .steal_fraction = is_slowest ? 0.38 : 0.05,
                                                  .steal_pause = {5ms, 50ms}});
      } else {
        cluster.get_network().get_link(server->get_name()).options = {
            .bytes_per_second = (is_slowest && is_half_duplex ? 372.0 : 600.0) * kUnitBytes,
            .is_half_duplex = is_half_duplex,
            .congestion_window_bytes = kMiB};
      }
    }
    // The servers forget what they have proved without the limits.
    cluster.run_for(61s);
  }

  WorkloadOptions choose_workload() {
    const std::vector sizes{kSectorBytes, 8 * kKiB, 64 * kKiB};
    const std::vector ranges{kWrittenRange, kWrittenRange, kUnwrittenRange, kHotRange};
    const std::vector write_shares{0.0, 0.3, 1.0};
    const ByteRange range = random.choose_element(ranges);
    return {.queue_depth = random.generate_bool(0.5) ? 16U : 64U,
            .write_share = range.offset > 0 ? 0 : random.choose_element(write_shares),
            .sizes = {{random.choose_element(sizes)}},
            .range = range,
            .alignment = kSectorBytes};
  }

  const uint64_t seed = GetParam() + 100 * static_cast<uint64_t>(GTEST_FLAG_GET(random_seed));
  Random random{seed};
  SimCluster cluster{{.seed = seed,
                      .server_count = 5,
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 3000}}}};
  std::set<std::string> reasons;
};

INSTANTIATE_TEST_SUITE_P(Slow, TenantEviction, testing::Range<uint64_t>(0, 4));

// Reads of unwritten sectors are units and requests that use no link.
TEST_P(TenantEviction, NotByAHotStripeBesideReadsOfUnwrittenSectors) {
  SimDisk& hot_disk = add_written_disk(2000);
  limit_machines(false, false);
  for (size_t host = 0; host < 2; ++host) {
    cluster.add_disk({.host = host})
        .start_workload({.queue_depth = 64, .write_share = 0, .sizes = {{16 * kKiB}}});
  }
  cluster.run_for(3s);
  hot_disk.start_workload(
      {.queue_depth = 64, .write_share = 0, .sizes = {{64 * kKiB}}, .range = kHotRange});
  EXPECT_GT(hot_disk.measure_period(cluster.run_period(8s)).max_latency, 200ms);
  EXPECT_THAT(reasons, testing::IsEmpty());
}

// The parameter also selects the bottleneck: devices, CPUs, or links of either kind.
TEST_P(TenantEviction, NotByRandomWorkloads) {
  for (int index = 0; index < 6; ++index) {
    add_written_disk(index < 4 ? random.generate_between(100, 1500) : 0);
  }
  if (GetParam() > 0) {
    limit_machines(GetParam() == 1, GetParam() == 2);
  }
  for (int phase = 0; phase < 5; ++phase) {
    const WorkloadOptions common_workload = choose_workload();
    for (const auto& disk : cluster.get_disks()) {
      disk->stop_workloads();
      if (random.generate_bool(0.7)) {
        disk->start_workload(random.generate_bool(0.5) ? common_workload : choose_workload());
      }
    }
    cluster.run_for(7s);
  }
  EXPECT_THAT(reasons, testing::IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
