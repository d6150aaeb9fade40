// A disk that pauses between its requests, in an aggregated reservation and a storm.
#include <gmock/gmock.h>

#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

constexpr uint64_t kReservation = 1000;
constexpr size_t kMemberCount = 30;

class PausingMember : public testing::Test {
 protected:
  PausingMember() {
    call_api_checked(cluster, "POST", "/v1/policies",
                     {{"name", "tenant"}, {"type", "aggregated"}, {"reservation", kReservation}});
    for (size_t index = 0; index < kMemberCount; ++index) {
      cluster.add_disk({.host = index % 2, .policy = "tenant"});
    }
    for (int index = 0; index < 120; ++index) {
      cluster.add_disk({.host = 1})
          .start_workload({.queue_depth = 8, .write_share = 0, .sizes = {{64 * kKiB}}});
    }
    cluster.run_for(8s);
  }

  /// Reads 1 MiB in `request_count` concurrent requests, and pauses, for `duration`. Returns the
  /// mean seconds that the reads of a round took.
  double run_rounds(uint64_t request_count, Duration pause, Duration duration) {
    DiskClient& client = cluster.get_disks()[0]->get_client();
    const uint64_t length = kMiB / request_count;
    double total_seconds = 0;
    int round_count = 0;
    for (const double end = cluster.get_seconds() + to_seconds(duration);
         cluster.get_seconds() < end; ++round_count) {
      const double start = cluster.get_seconds();
      for (uint64_t index = 0; index < request_count; ++index) {
        client.submit_request(check::RequestType::kRead,
                              {round_count % 16 * kMiB + index * length, length});
      }
      EXPECT_TRUE(cluster.get_simulation().run_until([&] { return client.is_idle(); }, 10s));
      total_seconds += cluster.get_seconds() - start;
      cluster.run_for(pause);
    }
    return total_seconds / round_count;
  }

  size_t count_unmet_events() {
    return call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet").at("items").size();
  }

  /// That of a device with the reserved rate.
  static constexpr double kServiceSeconds = 1.0 * count_units(kMiB) / kReservation;

  SimCluster cluster{{.server = {.device_model = DeviceModelConfig{.units_per_second = 1500}}}};
};

TEST_F(PausingMember, GetsTheReservationWithOneRequest) {
  EXPECT_LT(run_rounds(1, 120ms, 10s), 1.1 * kServiceSeconds);
  EXPECT_EQ(count_unmet_events(), 0);
}

TEST_F(PausingMember, GetsTheReservationAfterLongPauses) {
  EXPECT_LT(run_rounds(1, 6s, 15s), 1.1 * kServiceSeconds);
  EXPECT_EQ(count_unmet_events(), 0);
}

TEST_F(PausingMember, GetsTheReservationWithManyRequests) {
  EXPECT_LT(run_rounds(16, 120ms, 10s), 1.1 * kServiceSeconds);
  EXPECT_EQ(count_unmet_events(), 0);
}

TEST_F(PausingMember, GetsTheRemainderBesideNearlyIdleMembers) {
  for (size_t index = 1; index < kMemberCount; ++index) {
    cluster.get_disks()[index]->start_workload({.rate = 2, .is_poisson = true, .write_share = 0});
  }
  EXPECT_LT(run_rounds(1, 120ms, 10s), 1.25 * kServiceSeconds);
}

TEST_F(PausingMember, GetsHalfBesideABusyMember) {
  SimDisk& busy_disk = *cluster.get_disks()[1];
  busy_disk.start_workload({.queue_depth = 64, .write_share = 0});
  cluster.run_for(1s);
  const double start = cluster.get_seconds();
  EXPECT_LT(run_rounds(1, 120ms, 10s), 2.2 * kServiceSeconds);
  const check::Period period{start, cluster.get_seconds()};
  const double busy_rate = busy_disk.measure_period(period).units_per_second;
  EXPECT_THAT(busy_rate, testing::AllOf(testing::Gt(kReservation / 2), testing::Lt(kReservation)));
  EXPECT_GE(busy_rate + cluster.get_disks()[0]->measure_period(period).units_per_second,
            kReservation);
}

// host-0 misses the commands, and so keeps sending demands with the policy's token.
TEST_F(PausingMember, LosesNoShareToAFormerMember) {
  cluster.get_network().block_both_ways({"host-0", "manager-0"});
  for (size_t index = 0; index < kMemberCount; index += 2) {
    call_api_checked(cluster, "PUT", fmt::format("/v1/disks/disk-{}/policy", index),
                     {{"leave_policy", true}, {"reservation", 0}});
  }
  cluster.run_for(7s);
  for (const size_t index : {0, 1}) {
    cluster.get_disks()[index]->start_workload({.queue_depth = 64, .write_share = 0});
  }
  cluster.run_for(1s);
  EXPECT_GE(cluster.get_disks()[1]->measure_period(cluster.run_period(5s)).units_per_second,
            kReservation);
}

TEST_F(PausingMember, IsUnmetAboveItsEvenShare) {
  cluster.get_network().set_machine_conditions("host-0", {.latency = {150ms, 150ms}});
  EXPECT_GT(run_rounds(1, 120ms, 12s), 2.5 * kServiceSeconds);
  EXPECT_EQ(call_api_checked(cluster, "GET", "/v1/disks/disk-0/diagnosis").at("flow").at("status"),
            "unmet");
  EXPECT_GT(count_unmet_events(), 0);
}

}  // namespace
}  // namespace flowdisk::sim
