// A server on which the hottest stripes of several disks coincide serves their reservations first.
#include "placement/cluster_map.h"
#include "placement/striping.h"
#include "qos_pool.h"

namespace flowdisk::sim {
namespace {

/// Returns the first offset of `disk` whose group has the members `first` and `second`.
uint64_t find_stripe_offset(const pb::ClusterMap& map, const SimDisk& disk, ServerId first,
                            ServerId second) {
  const Striping striping(disk.get_placement_seed(), map.groups_size(), map.stripe_bytes());
  for (uint64_t offset = 0;; offset += map.stripe_bytes()) {
    const pb::Group& group =
        map.groups(static_cast<int>(striping.locate_fragment({offset, kUnitBytes}).group));
    if (find_member(group, first) != nullptr && find_member(group, second) != nullptr) {
      return offset;
    }
  }
}

// The disks of scenarios/qos/zipf-two-slow.toml on its ten remaining servers. A quarter of each
// disk's requests go to its first stripe. Server 0 holds ten of these, where 4.4 is the mean.
TEST(SlowSkew, SurplusOfOtherReservedDisksDoesNotFillTheServerOfTheHotStripes) {
  constexpr uint32_t kServerCount = 10;
  constexpr uint32_t kDiskCount = 22;
  constexpr uint32_t kCoincidingCount = 10;
  constexpr uint32_t kOtherCount = kServerCount - 1;
  QosPool pool({.server_count = kServerCount, .server_capacity = 1500, .host_count = 4});
  for (uint32_t index = 0; index < kDiskCount; ++index) {
    pool.reserved_disks.push_back(&pool.add_disk({.name = fmt::format("reserved-{}", index),
                                                  .host = index % 4,
                                                  .size_bytes = 64 * kMiB,
                                                  .reservation = 335}));
  }
  for (int index = 0; index < 6; ++index) {
    pool.add_greedy_disk(
        {.queue_depth = 4, .write_share = 0.5, .sizes = {{256 * kKiB}}, .is_sequential = true});
  }
  for (uint32_t index = 0; index < kDiskCount; ++index) {
    SimDisk& disk = *pool.reserved_disks[index];
    const ServerId partner = index < kCoincidingCount ? 0 : 1 + (index + 4) % kOtherCount;
    const uint64_t offset =
        find_stripe_offset(pool.get_map(), disk, 1 + index % kOtherCount, partner);
    disk.start_workload({.write_share = 0.7, .range = {offset, 8 * kMiB}, .zipf_exponent = 0.9});
  }
  pool.run_for(1s);
  pool.start_greedy_disks();
  const QosResult result = pool.measure_result(pool.run_period(12s));
  EXPECT_GT(result.window_count, 0U);
  // Single windows still miss (QOS-9), while a disk's hot stripe yields to a burst of other jobs.
  EXPECT_LT(result.missed_count, result.window_count / 50);
  EXPECT_LT(result.longest_stall_seconds, 10);
}

}  // namespace
}  // namespace flowdisk::sim
