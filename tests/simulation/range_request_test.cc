// The cost of trim, write-zeroes and block status, and their effect on other requests.
#include "base/byte_ranges.h"
#include "simulation/host_support.h"
#include "simulation/status_client.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;
using testing::IsEmpty;

const ClusterOptions kDefaultLayout{.layout = {}};

/// Counts the I/O requests that the servers receive.
class RequestCounter {
 public:
  explicit RequestCounter(SimCluster& cluster) {
    for (ServerNode* server : cluster.get_servers()) {
      server->frame_filter = [counts = counts_](const Identity&, const Frame& frame) {
        if (const auto request = frame.decode<IoRequest>(); frame.type == MessageType::kIoRequest) {
          ++(*counts)[request->disk];
        }
        return kDeliverFrame;
      };
    }
  }

  uint64_t take_count(const SimDisk& disk) { return std::exchange((*counts_)[disk.get_id()], 0); }

 private:
  std::shared_ptr<std::map<DiskId, uint64_t>> counts_ =
      std::make_shared<std::map<DiskId, uint64_t>>();
};

void submit_requests(SimDisk& disk, RequestType type, ByteRange range, uint64_t request_bytes,
                     uint64_t stride_bytes = 0) {
  for (uint64_t offset = range.offset; offset < range.end();
       offset += std::max(request_bytes, stride_bytes)) {
    disk.get_client().submit_request(type, {offset, request_bytes});
  }
}

double measure_seconds_until_idle(SimCluster& cluster, const SimDisk& disk) {
  const double start_seconds = cluster.get_seconds();
  EXPECT_TRUE(cluster.wait_until([&] { return disk.get_client().is_idle(); }, 300s));
  return cluster.get_seconds() - start_seconds;
}

TEST(RangeRequests, EmptyRangesCostOneUnitPerRequest) {
  SimCluster cluster(kDefaultLayout);
  SimDisk& disk = cluster.add_disk({.size_bytes = 500 * kGiB, .limit = 1000});
  submit_requests(disk, RequestType::kTrim, {0, disk.get_size()}, 2 * kGiB);
  EXPECT_LT(measure_seconds_until_idle(cluster, disk), 1.5);
  submit_requests(disk, RequestType::kZero, {0, 32 * kGiB}, 32 * kMiB);
  EXPECT_LT(measure_seconds_until_idle(cluster, disk), 1.5);
}

TEST(RangeRequests, ABackupFindsSparseBlocksInSeconds) {
  SimCluster cluster(kDefaultLayout);
  SimDisk& disk = cluster.add_disk({.size_bytes = 500 * kGiB, .limit = 1000});
  std::vector<ByteRange> expected;
  for (uint64_t index = 0; index < 50; ++index) {
    ASSERT_TRUE(disk.write_range(expected.emplace_back(index * 40 * kMiB, 4 * kKiB)));
  }
  const double start_seconds = cluster.get_seconds();
  EXPECT_EQ(StatusClient(cluster, disk)
                .list_allocated_ranges({0, disk.get_size()}, nbd::kCommandRequestOne),
            expected);
  EXPECT_LT(cluster.get_seconds() - start_seconds, 2);
}

TEST(RangeRequests, TheMapOfAFragmentedDiskIsExactAndLinear) {
  SimCluster cluster({.layout = {.group_count = 8},
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 50'000}}});
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  constexpr uint64_t kExtentCount = 16'384;
  submit_requests(disk, RequestType::kWrite, {0, kExtentCount * kKiB}, kSectorBytes, kKiB);
  measure_seconds_until_idle(cluster, disk);
  std::vector<ByteRange> expected;
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    expected.push_back({index * kKiB, kSectorBytes});
  }
  RequestCounter counter(cluster);
  EXPECT_EQ(StatusClient(cluster, disk).list_allocated_ranges({0, disk.get_size()}), expected);
  // No server examines more than `kMaxPartialStatusExtents` for one unit.
  EXPECT_THAT(counter.take_count(disk),
              testing::AllOf(testing::Ge(kExtentCount / kMaxPartialStatusExtents),
                             testing::Le(3 * kExtentCount / kMaxPartialStatusExtents)));
}

TEST(RangeRequests, TheMapFollowsRandomWritesAndTrims) {
  SimCluster cluster({.layout = {.group_count = 3, .stripe_bytes = 8 * kKiB}});
  SimDisk& disk = cluster.add_disk({.size_bytes = 4 * kMiB});
  StatusClient client(cluster, disk);
  Random random(1);
  std::vector<bool> is_written(disk.get_size() / kSectorBytes);
  for (int index = 1; index <= 4000; ++index) {
    const bool is_write = random.generate_bool(0.9);
    const uint64_t count = random.generate_between(1, is_write ? 2 : 60);
    const uint64_t first = random.generate_below(is_written.size() - count);
    ASSERT_TRUE(disk.get_client().execute_request(is_write ? RequestType::kWrite : RequestType::kTrim,
                                                  {first * kSectorBytes, count * kSectorBytes}));
    std::fill_n(is_written.begin() + first, count, is_write);
    if (index % 200 == 0) {
      std::vector<ByteRange> expected;
      for (uint64_t sector = 0; sector < is_written.size(); ++sector) {
        if (is_written[sector]) {
          expected.push_back({sector * kSectorBytes, kSectorBytes});
        }
      }
      ASSERT_EQ(client.list_allocated_ranges({0, disk.get_size()}), merge_ranges(expected));
    }
  }
  expect_intact_copies(cluster);
}

TEST(RangeRequests, TrimsOfDataPayForEachStepAndDelayNoRead) {
  SimCluster cluster(kDefaultLayout);
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB, .limit = 200});
  constexpr ByteRange kData{0, 64 * kMiB};
  submit_requests(disk, RequestType::kWrite, kData, kSectorBytes, 64 * kKiB);
  measure_seconds_until_idle(cluster, disk);
  RequestCounter counter(cluster);
  const double start_seconds = cluster.get_seconds();
  submit_requests(disk, RequestType::kTrim, kData, 8 * kMiB);
  cluster.run_for(1s);
  EXPECT_TRUE(disk.read_range({kGiB - kUnitBytes, kUnitBytes}, 250ms));
  measure_seconds_until_idle(cluster, disk);
  // A unit is at most one request to each of two servers.
  EXPECT_LT(counter.take_count(disk), 2 * 200 * (cluster.get_seconds() - start_seconds));
  EXPECT_THAT(StatusClient(cluster, disk).list_allocated_ranges(kData), IsEmpty());
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(RangeRequests, AFloodGainsNothing) {
  SimCluster cluster;
  const WorkloadOptions flood{.queue_depth = 64,
                              .write_share = 0.2,
                              .trim_share = 0.4,
                              .zero_share = 0.4,
                              .sizes = {{kSectorBytes, 20}, {kMiB, 1}}};
  SimDisk& limited = cluster.add_disk({.limit = 300});
  SimDisk& unlimited = cluster.add_disk();
  SimDisk& writer = cluster.add_disk();
  limited.start_workload(flood);
  unlimited.start_workload(
      {.queue_depth = 256, .write_share = 0, .trim_share = 1, .sizes = {{128 * kKiB}, {kMiB}}});
  writer.start_workload({.queue_depth = 64, .write_share = 1, .sizes = {{kSectorBytes}}});
  cluster.add_disk({.reservation = 2000}).start_workload({.rate = 1900, .sizes = {{kSectorBytes}}});
  cluster.run_for(2s);
  RequestCounter counter(cluster);
  cluster.run_for(6s);
  EXPECT_LT(counter.take_count(limited), 2 * 300 * 6);
  EXPECT_LT(counter.take_count(unlimited), 1.1 * counter.take_count(writer));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(RangeRequests, ADeposedHostAcknowledgesNoZeroFromItsAllocationMap) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk();
  constexpr ByteRange kRange{kMiB, kMiB};
  DiskClient& deposed = disk.get_client();
  ASSERT_TRUE(deposed.execute_request(RequestType::kZero, kRange));
  cluster.get_network().block_both_ways({"host-0", "manager-0"});
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  ASSERT_TRUE(disk.write_range(kRange));
  EXPECT_FALSE(deposed.execute_request(RequestType::kZero, kRange, 5s));
}

}  // namespace
}  // namespace flowdisk::sim
