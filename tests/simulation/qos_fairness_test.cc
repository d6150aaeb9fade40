// No request size, queue depth or timing gains more than the weighted share of the surplus.
#include <numeric>

#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

class SlowQosFairness : public testing::TestWithParam<ManagerMode> {
 protected:
  /// Returns a greedy disk's device units above its reservation, per weight.
  static double get_surplus(SimDisk& disk, check::Period period) {
    const check::DiskInfo& info = disk.get_record().info;
    return (disk.measure_period(period).device_units_per_second -
            static_cast<double>(info.reservation)) /
           info.weight;
  }

  std::vector<double> list_relative_shares(check::Period period) {
    std::vector<double> shares;
    for (SimDisk* disk : pool.greedy_disks) {
      shares.push_back(get_surplus(*disk, period) / get_surplus(reference_disk, period));
      fmt::print("{:.3f} ", shares.back());
    }
    return shares;
  }

  void expect_equal_shares(Duration duration) {
    const check::Period period = pool.run_storm(duration);
    const std::vector<double> shares = list_relative_shares({period.start + 1, period.end});
    const double mean = std::accumulate(shares.begin(), shares.end(), 0.0) / shares.size();
    EXPECT_THAT(shares, testing::Each(testing::DoubleNear(mean, 0.1 * mean)));
    pool.expect_promises(period);
  }

  void add_varied_disks() {
    pool.add_greedy_disk({.queue_depth = 1024, .write_share = 0, .sizes = {{512}}});
    pool.add_greedy_disk({.queue_depth = 32, .write_share = 1, .sizes = {{512}}});
    pool.add_greedy_disk({.queue_depth = 128, .write_share = 1, .sizes = {{64 * kKiB}}});
    pool.add_greedy_disk({.queue_depth = 4, .write_share = 0, .sizes = {{kMiB}}});
    pool.add_greedy_disk({.queue_depth = 64}, {.weight = 300});
  }

  QosPool pool{{.manager_mode = GetParam(), .host_count = 4}};
  SimDisk& reference_disk = pool.add_greedy_disk({.queue_depth = 32});
};

INSTANTIATE_TEST_SUITE_P(Modes, SlowQosFairness,
                         testing::Values(ManagerMode::kLive, ManagerMode::kDead),
                         testing::PrintToStringParamName());

TEST_P(SlowQosFairness, SizesAndDepthsInASmallSurplus) {
  pool.add_reserved_disks({});
  add_varied_disks();
  // In a shorter time, the few writes of 64 KiB spread unevenly over the servers by chance.
  expect_equal_shares(30s);
}

TEST_P(SlowQosFairness, SizesAndDepthsInALargeSurplus) {
  pool.add_reserved_disks({.load = 0.1, .disk_count = 2});
  add_varied_disks();
  pool.add_greedy_disk({.queue_depth = 64, .write_share = 0}, {.reservation = 2000});
  pool.add_greedy_disk({.queue_depth = 2, .write_share = 0, .sizes = {{32 * kMiB}}});
  expect_equal_shares(30s);
}

TEST_P(SlowQosFairness, BurstsAndReconnectsGainNothing) {
  pool.add_reserved_disks({.load = 0.7});
  pool.add_greedy_disk({.queue_depth = 256, .on_time = 20ms, .off_time = 80ms});
  pool.add_greedy_disk({.queue_depth = 256, .on_time = 500ms, .off_time = 500ms});
  SimDisk& reconnecting_disk = pool.add_greedy_disk({.queue_depth = 64});
  const double start = pool.run_storm(1s).start;
  for (int count = 0; count < 60; ++count) {
    reconnecting_disk.get_client().reconnect();
    pool.run_for(100ms);
  }
  const check::Period period{start, pool.get_seconds()};
  EXPECT_THAT(list_relative_shares(period), testing::Each(testing::Le(1.1)));
  // The requests of closed connections must not make each reply miss its connection.
  EXPECT_LT(pool.get_longest_stall(), 1);
  pool.expect_promises(period);
}

TEST_P(SlowQosFairness, FlushTrimAndZeroFloodsTakeOneShareEach) {
  pool.add_reserved_disks({});
  pool.add_greedy_disk({.queue_depth = 64, .write_share = 0.05, .flush_share = 0.95});
  pool.add_greedy_disk({.queue_depth = 64, .write_share = 0, .trim_share = 1});
  pool.add_greedy_disk({.queue_depth = 8, .write_share = 0, .zero_share = 1, .sizes = {{kGiB}}});
  const check::Period period = pool.run_storm();
  constexpr double kShare = 0.11 / 4;
  EXPECT_GT(reference_disk.measure_period(period).device_units_per_second, 0.9 * kShare * 24'000);
  pool.expect_promises(period, 0.99 - 2 * kShare);
}

}  // namespace
}  // namespace flowdisk::sim
