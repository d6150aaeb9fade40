// A rebuild on an idle pool reaches 80% of the devices' limit.
#include <gmock/gmock.h>

#include "sim/cluster/prefill.h"

namespace flowdisk::sim {
namespace {

struct RebuildCase {
  const char* name;
  PrefillOptions prefill;
};

void PrintTo(const RebuildCase& value, std::ostream* stream) { *stream << value.name; }

class RebuildSpeed : public testing::TestWithParam<RebuildCase> {
 protected:
  static constexpr double kUnitsPerSecond = 80'000;

  /// Loses server 0, and returns the units per second that the others copy together.
  static double measure_rebuild_rate(uint32_t group_count) {
    const PrefillOptions& prefill = GetParam().prefill;
    SimCluster cluster(
        {.server_count = 4,
         .layout = {.group_count = group_count},
         .device_bytes = 16 * kGiB,
         .server = {.device_model = DeviceModelConfig{.units_per_second = kUnitsPerSecond}},
         .device = {.read_latency = {80us, 120us}, .write_latency = {1200us, 2000us}},
         .network = {.latency = {80us, 120us}}});
    const SimDisk& disk =
        cluster.add_disk({.size_bytes = prefill.extent_count * prefill.stride_bytes});
    prefill_disk(cluster, disk, prefill);
    cluster.run_for(3s);
    const auto count_stored_bytes = [&](ServerId server) {
      uint64_t byte_count = 0;
      for (GroupId group = 0; group < group_count; ++group) {
        byte_count += cluster.get_server(server).get_role().get_store()->get_group_bytes(group);
      }
      return byte_count;
    };
    const auto lost_bytes = static_cast<double>(count_stored_bytes(0));
    cluster.get_server(0).crash();
    EXPECT_TRUE(cluster.wait_until([&] { return !cluster.get_map().servers(0).is_up(); }));
    const double start = cluster.get_seconds();
    EXPECT_TRUE(cluster.wait_until([&] {
      return count_stored_bytes(1) + count_stored_bytes(2) + count_stored_bytes(3) ==
             2 * prefill.extent_count * prefill.extent_bytes;
    }));
    const uint64_t unit_bytes =
        prefill.stride_bytes == prefill.extent_bytes ? kUnitBytes : prefill.extent_bytes;
    return lost_bytes / static_cast<double>(unit_bytes) / (cluster.get_seconds() - start);
  }

  static void expect_share(double share) {
    fmt::print("{}: {:.1f}% of the devices' limit\n", GetParam().name, 100 * share);
    EXPECT_GE(share, 0.8);
  }
};

INSTANTIATE_TEST_SUITE_P(Slow, RebuildSpeed,
                         testing::Values(RebuildCase{"Scattered4KiB",
                                                     {200'000, 4 * kKiB, 16 * kKiB}},
                                         RebuildCase{"Adjacent4KiB", {400'000, 4 * kKiB, 4 * kKiB}},
                                         RebuildCase{"Sequential", {75'000, 64 * kKiB, 64 * kKiB}}),
                         testing::PrintToStringParamName());

TEST_P(RebuildSpeed, OfManyGroups) {
  // Each of three servers reads and writes.
  expect_share(measure_rebuild_rate(48) / (3 * kUnitsPerSecond / 2));
}

/// In a large pool, a substitute gets at most one group of a failed drive.
TEST_P(RebuildSpeed, OfOneGroup) { expect_share(measure_rebuild_rate(1) / kUnitsPerSecond); }

}  // namespace
}  // namespace flowdisk::sim
