// Storms whose disks are all on one host, so that they share its connections to each server.
#include "simulation/host_support.h"
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

struct HostStorm {
  std::string name;
  int disk_count = 0;
  WorkloadOptions workload;
};

void PrintTo(const HostStorm& storm, std::ostream* stream) { *stream << storm.name; }

class SlowHostStorm : public testing::TestWithParam<HostStorm> {};

INSTANTIATE_TEST_SUITE_P(
    Disks, SlowHostStorm,
    testing::Values(
        HostStorm{"LightReads", 400, {.queue_depth = 8, .write_share = 0, .sizes = {{64 * kKiB}}}},
        HostStorm{"LightWrites", 300, {.queue_depth = 8, .write_share = 1, .sizes = {{64 * kKiB}}}},
        HostStorm{"SmallReads", 1200, {.queue_depth = 8, .write_share = 0}},
        HostStorm{
            "DeepReads", 1500, {.queue_depth = 16, .write_share = 0, .sizes = {{64 * kKiB}}}}),
    testing::PrintToStringParamName());

TEST_P(SlowHostStorm, KeepsTheReservationOfItsHostAndStallsNoDisk) {
  QosPool pool({.server_count = 4, .server_capacity = 1500, .host_count = 1});
  pool.add_reserved_disks({.load = 0.17,
                           .disk_count = 1,
                           .demand = 0.9,
                           .workload = {.queue_depth = 16, .write_share = 0}});
  for (int index = 0; index < GetParam().disk_count; ++index) {
    pool.add_greedy_disk(GetParam().workload).get_client().disable_stamps();
  }
  const QosResult result = pool.measure_result(pool.run_storm(25s));
  EXPECT_GT(result.window_count, 0);
  EXPECT_EQ(result.missed_count, 0);
  EXPECT_LT(result.longest_stall_seconds, 10);
  EXPECT_GE(result.utilization, 0.95);
  EXPECT_THAT(call_api_checked(pool, "GET", "/v1/events?type=reservation_unmet").at("items"),
              testing::IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
