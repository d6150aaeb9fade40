// A server that is slow only under load returns from its leave too early (QOS-33).
#include <gmock/gmock.h>

#include "placement/leave.h"
#include "sim/cluster/cluster.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

// The simulator's stolen time does not depend on the load, so the test applies it only while the
// server is in service. Only the first leave can be mistaken for a recovery.
TEST(SlowUnderLoad, SecondLeaveLastsTwentySeconds) {
  constexpr uint32_t kServerCount = 10;
  constexpr uint64_t kReservation = 100;
  constexpr ServerId kSlowServer = 3;
  SimCluster cluster({.server_count = kServerCount});
  for (size_t index = 0; index < kServerCount; ++index) {
    cluster.add_disk({.host = index % 2, .size_bytes = 20 * kMiB, .reservation = kReservation});
  }
  for (const auto& disk : cluster.get_disks()) {
    disk->start_workload({.rate = kReservation, .write_share = 0.5, .sizes = {{kSectorBytes}}});
  }
  cluster.run_for(2s);

  const std::string name = cluster.get_server(kSlowServer).get_name();
  const auto is_absent = [&] { return is_on_leave(cluster.get_map().servers(kSlowServer)); };
  const auto steal_time_until_leave = [&] {
    cluster.get_simulation().set_cpu_options(
        name, {.speed = 1, .steal_fraction = 0.5, .steal_pause = {100ms, 400ms}});
    cluster.record_failover("a machine loses time under load");
    const bool has_left = cluster.wait_until(is_absent, 15s);
    cluster.get_simulation().set_cpu_options(name, {});
    return has_left;
  };
  ASSERT_TRUE(steal_time_until_leave());
  ASSERT_TRUE(cluster.wait_until([&] { return !is_absent(); }, 60s));
  ASSERT_TRUE(steal_time_until_leave());

  Duration leave_time{};
  for (; leave_time < 20s && is_absent(); leave_time += 500ms) {
    cluster.run_for(500ms);
  }
  expect_unless_open_bug("QOS-33", to_seconds(leave_time), testing::Ge(20));
}

}  // namespace
}  // namespace flowdisk::sim
