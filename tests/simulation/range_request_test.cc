// The cost of trim, write-zeroes and block status, and their effect on other requests.
#include "base/byte_ranges.h"
#include "simulation/host_support.h"
#include "simulation/single_group_cluster.h"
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

uint64_t get_used_bytes(SimCluster& cluster) {
  uint64_t used_bytes = 0;
  for (const ServerNode* server : cluster.get_servers()) {
    used_bytes += server->get_role().get_store()->get_space_usage().used_bytes;
  }
  return used_bytes;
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
  std::vector<ByteRange> expected(kExtentCount);
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    expected[index] = {index * kKiB, kSectorBytes};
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
    ASSERT_TRUE(
        disk.get_client().execute_request(is_write ? RequestType::kWrite : RequestType::kTrim,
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

TEST(RangeRequests, AWriteThatOvertakesAZeroIsNoHole) {
  SimCluster cluster({.layout = {.group_count = 1}});
  SimDisk& disk = cluster.add_disk();
  ASSERT_TRUE(disk.read_range({0, kUnitBytes}));
  cluster.get_server(0).frame_filter = [](const Identity&, const Frame& frame) {
    return frame.type == MessageType::kIoRequest &&
                   frame.decode<IoRequest>()->operation == Operation::kZero
               ? 80ms
               : kDeliverFrame;
  };
  DiskClient& old_client = disk.get_client();
  old_client.submit_request(RequestType::kZero, {0, kUnitBytes});
  cluster.run_for(5ms);
  // Only the write of another connection can overtake.
  disk.connect_client("host-0", old_client.get_socket_path());
  ASSERT_TRUE(disk.write_range({0, kUnitBytes}));
  // The session starts to track the group while the zero is still in flight.
  ASSERT_TRUE(disk.get_client().execute_request(RequestType::kZero, {kMiB, kMiB}));
  ASSERT_FALSE(old_client.is_idle());
  ASSERT_TRUE(cluster.wait_until([&] { return old_client.is_idle(); }));
  ASSERT_TRUE(disk.get_client().execute_request(RequestType::kZero, {0, kMiB}));
  ASSERT_TRUE(disk.read_range({0, kUnitBytes}));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(RangeRequests, AZeroFollowsAnOlderConnectionsWriteThatWaitsForSpaceCredit) {
  SimCluster cluster({.layout = {.group_count = 1},
                      .device_bytes = 16 * kMiB,
                      .server = {.has_rebuild_reserve = false}});
  SimDisk& disk = cluster.add_disk({.size_bytes = 64 * kMiB});
  constexpr ByteRange kHole{32 * kMiB, kMiB};
  const BlockStore& store = *cluster.get_server(0).get_role().get_store();
  ASSERT_TRUE(disk.write_range({0, store.get_space_usage().capacity_bytes / kMiB * 900 * kKiB}));
  ASSERT_TRUE(disk.get_client().execute_request(RequestType::kZero, kHole));
  cluster.get_server(0).frame_filter = [](const Identity&, const Frame& frame) {
    return frame.type == MessageType::kIoRequest &&
                   frame.decode<IoRequest>()->operation == Operation::kWrite
               ? 80ms
               : kDeliverFrame;
  };
  // The first write takes all the credit of the nearly full store.
  disk.get_client().submit_request(RequestType::kWrite, {0, 192 * kKiB});
  cluster.run_for(10ms);
  disk.get_client().submit_request(RequestType::kWrite, {kHole.offset, kUnitBytes});
  cluster.run_for(20ms);
  const std::string socket_path = disk.get_client().get_socket_path();
  disk.get_client().close();
  disk.connect_client("host-0", socket_path);
  ASSERT_TRUE(disk.get_client().execute_request(RequestType::kZero, kHole));
  cluster.run_for(1s);
  ASSERT_TRUE(disk.read_range(kHole));
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(RangeRequests, ATrimFreesTheOtherGroupsWhileItsFirstGroupWaitsForAnInDoubtRepair) {
  SimCluster cluster({.layout = {.group_count = 8}});
  SimDisk& disk = cluster.add_disk({.size_bytes = 16 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  cluster.run_for(2s);
  // The owner crashes before it sends a watermark, and no server takes the repair.
  ASSERT_TRUE(disk.write_range({0, kUnitBytes}));
  cluster.get_host(0).crash();
  for (ServerNode* server : cluster.get_servers()) {
    SingleGroupCluster::delay_messages(*server, &Message::is_write);
  }
  cluster.get_host(0).start();
  cluster.run_for(3s);
  const uint64_t used_bytes = get_used_bytes(cluster);
  disk.get_client().submit_request(RequestType::kTrim, {0, disk.get_size()});
  cluster.run_for(3s);
  EXPECT_FALSE(disk.get_client().is_idle());
  EXPECT_LT(get_used_bytes(cluster), used_bytes / 4);
}

constexpr ByteRange kTrimmedRange{0, 64 * kMiB};
/// One stripe in each of 8 groups.
constexpr uint64_t kStripeRowBytes = 8 * 64 * kKiB;

/// Delays the requests with `operation` to servers 0 and 2 by `delay`. It drops audits, which
/// would overtake those requests and report them as lost.
void delay_requests(SimCluster& cluster, Operation operation, Duration delay) {
  for (const int server : {0, 2}) {
    cluster.get_server(server).frame_filter = [=](const Identity&, const Frame& frame) {
      if (pb::ClientMessage message;
          frame.type == MessageType::kClient && frame.parse(message) && message.has_audit()) {
        return kDropFrame;
      }
      const auto request = frame.decode<IoRequest>();
      return frame.type == MessageType::kIoRequest && request->operation == operation
                 ? delay
                 : kDeliverFrame;
    };
  }
}

/// Adds a disk, writes `kTrimmedRange` and restarts the agent. With `has_partial_trim`, a trim of
/// that range has reached only server 1 before the restart.
SimDisk& add_disk_and_restart_agent(SimCluster& cluster, bool has_partial_trim) {
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  EXPECT_TRUE(disk.write_range(kTrimmedRange));
  cluster.run_for(2s);
  if (has_partial_trim) {
    delay_requests(cluster, Operation::kZero, kDropFrame);
    disk.get_client().submit_request(RequestType::kTrim, kTrimmedRange);
    cluster.run_for(50ms);
  }
  const std::string socket_path = disk.get_client().get_socket_path();
  disk.get_client().mark_deposed();
  disk.get_client().close();
  cluster.get_host(0).restart();
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = nullptr;
  }
  disk.connect_client("host-0", socket_path);
  return disk;
}

/// Returns the time from a restart of the agent until the disk has answered a read in each group,
/// both inside and outside `kTrimmedRange`.
double measure_restart_seconds(bool has_partial_trim) {
  SimCluster cluster({.layout = {.group_count = 8}});
  SimDisk& disk = add_disk_and_restart_agent(cluster, has_partial_trim);
  const double start_seconds = cluster.get_seconds();
  EXPECT_TRUE(disk.read_range({kTrimmedRange.end(), kStripeRowBytes}));
  // Only this read waits for the in-doubt repair. The copies must agree as soon as it completes.
  EXPECT_TRUE(disk.read_range({kTrimmedRange.offset, kStripeRowBytes}));
  const double seconds = cluster.get_seconds() - start_seconds;
  expect_intact_copies(cluster);
  return seconds;
}

TEST(RangeRequests, ATrimThatReachedOneMemberDoesNotDelayARestart) {
  EXPECT_LT(measure_restart_seconds(true), measure_restart_seconds(false) + 0.1);
}

TEST(RangeRequests, ReadsOfATrimInDoubtWaitForItsRepair) {
  for (const Operation repair_step : {Operation::kBlockStatus, Operation::kZero}) {
    SCOPED_TRACE(static_cast<int>(repair_step));
    SimCluster cluster({.layout = {.group_count = 8}});
    SimDisk& disk = add_disk_and_restart_agent(cluster, /*has_partial_trim=*/true);
    delay_requests(cluster, repair_step, 500ms);
    EXPECT_TRUE(disk.read_range({kTrimmedRange.end(), kStripeRowBytes}));
    EXPECT_FALSE(disk.read_range({kTrimmedRange.offset, kStripeRowBytes}, 100ms));
    EXPECT_TRUE(disk.read_range(kTrimmedRange));
    EXPECT_TRUE(std::ranges::all_of(cluster.get_map().servers(), &pb::ServerEntry::is_up));
    expect_intact_copies(cluster);
  }
}

TEST(RangeRequests, DuplicateTrimsOfEmptySectorsTakeNoSpace) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk();
  ASSERT_TRUE(disk.read_range({0, kMiB}));
  const uint64_t initial_bytes = get_used_bytes(cluster);
  for (uint64_t offset = 0; offset < kMiB; offset += kKiB) {
    disk.get_client().submit_request(RequestType::kTrim, {offset, kSectorBytes});
    disk.get_client().submit_request(RequestType::kTrim, {offset, kSectorBytes});
  }
  measure_seconds_until_idle(cluster, disk);
  EXPECT_EQ(get_used_bytes(cluster), initial_bytes);
}

TEST(RangeRequests, TombstonesOfScatteredTrimsAreMerged) {
  SimCluster cluster({.layout = {.group_count = 4}});
  SimDisk& disk = cluster.add_disk({.size_bytes = 64 * kMiB});
  constexpr uint64_t kBlockCount = 4096;
  // Ascending, descending and scattered order.
  for (const uint64_t step : {uint64_t{1}, kBlockCount - 1, uint64_t{1531}}) {
    for (const RequestType type : {RequestType::kWrite, RequestType::kTrim}) {
      for (uint64_t index = 0; index < kBlockCount; ++index) {
        disk.get_client().submit_request(type,
                                         {index * step % kBlockCount * 4 * kKiB, kSectorBytes});
      }
      measure_seconds_until_idle(cluster, disk);
    }
    // A tombstone takes 168 bytes on each of two servers.
    EXPECT_LT(get_used_bytes(cluster), 2 * 168 * kBlockCount / 16) << step;
  }
  expect_intact_copies(cluster);
}

}  // namespace
}  // namespace flowdisk::sim
