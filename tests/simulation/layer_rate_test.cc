// What snapshots and clones cost their own disks and the reserved ones.
#include <gmock/gmock.h>

#include "base/byte_ranges.h"
#include "sim/cluster/dirty_bitmap_client.h"
#include "sim/cluster/snapshot_model.h"
#include "sim/cluster/stored_layers.h"
#include "simulation/open_bug.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;
using testing::IsEmpty;

/// Writes `count` random blocks at queue depth 16, and returns them.
std::vector<ByteRange> write_random_blocks(SimCluster& cluster, SimDisk& disk, uint64_t count) {
  std::vector<ByteRange> blocks;
  Random& random = cluster.get_simulation().get_random();
  for (; count > 0; --count) {
    blocks.push_back(
        {random.generate_below(disk.get_size() / kUnitBytes) * kUnitBytes, kUnitBytes});
    disk.get_client().submit_request(RequestType::kWrite, blocks.back());
  }
  EXPECT_TRUE(cluster.wait_until([&] { return disk.get_client().is_idle(); }));
  return blocks;
}

/// Returns the units per second of random reads and of random writes.
std::array<double, 2> measure_speeds(SimCluster& cluster, SimDisk& disk) {
  std::array<double, 2> speeds{};
  for (const int write_share : {0, 1}) {
    disk.start_workload({.write_share = static_cast<double>(write_share)});
    cluster.run_for(500ms);
    speeds.at(write_share) = disk.measure_period(cluster.run_period(1500ms)).units_per_second;
    EXPECT_TRUE(cluster.stop_workloads());
  }
  return speeds;
}

class SlowLayerSpeed : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(disk->write_range({0, disk->get_size()}));
    measure_speeds(cluster, *disk);
    plain_speeds_ = measure_speeds(cluster, *disk);
  }

  void TearDown() override {
    const auto [read_speed, write_speed] = measure_speeds(cluster, *disk);
    fmt::print("reads {:.3f}, writes {:.3f} of the plain speed\n", read_speed / plain_speeds_[0],
               write_speed / plain_speeds_[1]);
    EXPECT_GE(read_speed, 0.9 * plain_speeds_[0]);
    EXPECT_GE(write_speed, 0.9 * plain_speeds_[1]);
    EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
  }

  SimCluster cluster;
  SnapshotModel model{cluster};
  SimDisk* disk = &cluster.add_disk({.size_bytes = 16 * kMiB});

 private:
  std::array<double, 2> plain_speeds_{};
};

TEST_F(SlowLayerSpeed, HundredSnapshotsKeep90Percent) {
  for (int count = 0; count < 100; ++count) {
    write_random_blocks(cluster, *disk, 64);
    ASSERT_TRUE(model.take_snapshot(*disk).is_created());
  }
}

TEST_F(SlowLayerSpeed, TenGenerationsOfClonesKeep90Percent) {
  for (int count = 0; count < 10; ++count) {
    SimSnapshot& snapshot = model.take_snapshot(*disk);
    ASSERT_EQ(model.read_every_copy(snapshot), 0);
    disk = model.create_clone(snapshot);
    ASSERT_TRUE(disk != nullptr && cluster.attach_disk(*disk, 0));
    write_random_blocks(cluster, *disk, 128);
  }
}

TEST(SlowLayerRates, SnapshotsOfABusyDiskDelayNoRequest) {
  SimCluster cluster;
  SnapshotModel model(cluster);
  SimDisk& disk = cluster.add_disk({.size_bytes = 4 * kTiB, .reservation = 2000});
  disk.start_workload({.rate = 2000, .write_share = 0.5});
  cluster.run_for(1s);
  const Duration plain_latency = disk.measure_period(cluster.run_period(2s)).max_latency;
  const double start = cluster.get_seconds();
  Duration max_duration{};
  for (int count = 0; count < 20; ++count) {
    const SimSnapshot& snapshot = model.take_snapshot(disk);
    max_duration = std::max(max_duration, snapshot.completion_time - snapshot.issue_time);
    cluster.run_for(100ms);
  }
  const Duration latency = disk.measure_period({start, cluster.get_seconds()}).max_latency;
  fmt::print("slowest snapshot {} us; slowest request {} us, and {} us without snapshots\n",
             max_duration / 1us, latency / 1us, plain_latency / 1us);
  EXPECT_LT(max_duration, 100ms);
  EXPECT_LT(latency, 10ms);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(SlowLayerRates, ChangesOf100MiBScatteredOver4TiBAreListedAndReadInSeconds) {
  // The servers of the target profile.
  SimCluster cluster(
      {.layout = {}, .server = {.device_model = DeviceModelConfig{.units_per_second = 75'000}}});
  SnapshotModel model(cluster);
  SimDisk& disk = cluster.add_disk({.size_bytes = 4 * kTiB});
  disk.get_client().disable_stamps();
  write_random_blocks(cluster, disk, 12'800);
  const SimSnapshot& base = model.take_snapshot(disk);
  const std::vector<ByteRange> expected =
      merge_ranges(write_random_blocks(cluster, disk, 100 * kMiB / kUnitBytes));
  const std::string since = base.name.substr(base.name.find('@') + 1);
  SimDisk* reader = model.attach_snapshot(model.take_snapshot(disk), 1, {{"since", since}});
  ASSERT_NE(reader, nullptr);
  reader->get_client().disable_stamps();
  const double start = cluster.get_seconds();
  const auto changes = read_dirty_bitmap(cluster.get_client_environment(), *reader, since, 60s);
  const double list_seconds = cluster.get_seconds() - start;
  ASSERT_TRUE(changes && merge_ranges(*changes) == expected);
  for (const ByteRange range : expected) {
    reader->get_client().submit_request(RequestType::kRead, range);
  }
  ASSERT_TRUE(cluster.wait_until([&] { return reader->get_client().is_idle(); }));
  fmt::print("listed in {:.2f} s, and read by {:.2f} s\n", list_seconds,
             cluster.get_seconds() - start);
  EXPECT_LT(cluster.get_seconds() - start, 10);
  EXPECT_THAT(model.list_violations(), IsEmpty());
}

TEST(SlowLayerRates, DeletionDuringAStormFreesItsSpaceAndBreaksNoReservation) {
  StormCluster cluster;
  SnapshotModel model(cluster);
  std::vector<SimDisk*> disks;
  for (const auto& disk : cluster.get_disks()) {
    disks.push_back(disk.get());
  }
  std::vector<SimSnapshot*> snapshots;
  for (int count = 0; count < 3; ++count) {
    std::ranges::copy(model.take_snapshots(disks), std::back_inserter(snapshots));
    cluster.run_for(2s);
  }
  for (const SimSnapshot* snapshot : snapshots) {
    ASSERT_EQ(cluster.call_api("DELETE", "/v1/snapshots/" + snapshot->name).status, 200);
  }
  cluster.run_for(8s);
  uint64_t stored_bytes = 0;
  for (const ServerNode* server : cluster.get_servers()) {
    for (int group = 0; group < cluster.get_map().groups_size(); ++group) {
      stored_bytes += server->get_role().get_store()->get_group_bytes(group);
    }
  }
  uint64_t size_bytes = 0;
  for (const SimDisk* disk : disks) {
    size_bytes += disk->get_size();
  }
  // The latest overwrites are not collected yet.
  EXPECT_LT(stored_bytes, 2 * size_bytes * 21 / 20);
  cluster.expect_promises_held(2s);
  cluster.run_for(2s);
  for (const SimDisk* disk : disks) {
    EXPECT_EQ(describe_garbage(cluster, disk->get_id(), {kMaxLayer}), "");
  }
}

TEST(SlowLayerRates, BootOf500ClonesBreaksNoReservation) {
  constexpr size_t kCloneCount = 500;
  constexpr ByteRange kBootRange{0, 512 * kKiB};
  SimCluster cluster({.host_count = 4});
  SnapshotModel model(cluster);
  SimDisk& image = cluster.add_disk({.size_bytes = kBootRange.length});
  ASSERT_TRUE(image.write_range(kBootRange));
  SimSnapshot& snapshot = model.take_snapshot(image);
  ASSERT_EQ(model.read_every_copy(snapshot), 0);
  std::vector<SimDisk*> clones;
  for (size_t index = 0; index < kCloneCount; ++index) {
    clones.push_back(model.create_clone(snapshot));
    ASSERT_TRUE(clones.back() != nullptr && cluster.attach_disk(*clones.back(), index % 4));
  }
  // 65% of the pool's 8,000 device units per second.
  for (size_t host = 0; host < 4; ++host) {
    cluster.add_disk({.host = host, .size_bytes = 4 * kMiB, .reservation = 1000})
        .start_workload({.rate = 1000, .queue_depth = 64});
  }
  cluster.run_for(3s);
  for (SimDisk* clone : clones) {
    for (uint64_t offset = 0; offset < kBootRange.end(); offset += 32 * kKiB) {
      clone->get_client().submit_request(RequestType::kRead, {offset, 32 * kKiB});
    }
    clone->get_client().submit_request(RequestType::kWrite, {kUnitBytes, kUnitBytes});
  }
  EXPECT_TRUE(cluster.wait_until([&] {
    return std::ranges::all_of(clones,
                               [](SimDisk* clone) { return clone->get_client().is_idle(); });
  }));
  cluster.run_for(3s);
  fmt::print("booted by {:.1f} s\n", cluster.get_seconds());
  const std::vector<std::string> violations = cluster.finish_and_list_violations();
  EXPECT_THAT(violations, testing::Each(testing::HasSubstr("miss the reservation")));
  expect_unless_open_bug("SNAP-2", violations, IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
