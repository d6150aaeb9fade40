// Overlapping writes that execute together (frontend/write_run.h).
#include "frontend/write_run.h"

#include "check/limits.h"
#include "simulation/host_support.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using enum check::RequestType;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr ByteRange kBlock = SingleGroupCluster::kBlock;
constexpr ByteRange kPartialOverlap{kBlock.length - kSectorBytes, 2 * kSectorBytes};

Duration drop_io_reply(const Identity& /*peer*/, const Frame& frame) {
  return frame.type == MessageType::kIoReply ? kDropFrame : kDeliverFrame;
}

/// The parameter is true for vhost-user.
class WriteRun : public testing::TestWithParam<bool> {
 protected:
  SimDisk& add_disk(DiskOptions options) {
    disk = &cluster.add_disk(std::move(options));
    if (GetParam()) {
      disk->use_vhost_user();
      disk->get_client().get_guest().use_single_queue();
    }
    EXPECT_TRUE(disk->write_range(kBlock));
    return *disk;
  }

  /// Returns the value of the write. Its reply appends that to `replies`.
  check::SectorValue submit_write(ByteRange range = kBlock) {
    const auto value = static_cast<check::SectorValue>(disk->get_record().requests.size() + 1);
    disk->get_client().submit_request(kWrite, range,
                                      [this, value](const auto&) { replies.push_back(value); });
    return value;
  }

  check::SectorValue read_value(const std::string& socket_path) {
    EXPECT_TRUE(disk->connect_reader(socket_path).execute_request(kRead, kBlock));
    return disk->get_record().observations.back().value;
  }

  /// Two writes take effect without a reply, and `interrupt` makes the agent repeat them. The limit
  /// separates the repetitions, and the writer crashes between them.
  void expect_no_return_to_first_write(absl::FunctionRef<void()> interrupt,
                                       ByteRange first_range = kBlock) {
    add_disk({.limit = 2});
    cluster.run_for(6s);
    cluster.get_host(0).frame_filter = drop_io_reply;
    const check::SectorValue first = submit_write(first_range);
    const check::SectorValue second = submit_write();
    cluster.run_for(600ms);
    ASSERT_THAT(replies, IsEmpty());
    interrupt();
    cluster.get_host(0).frame_filter = nullptr;
    ASSERT_TRUE(cluster.wait_until([&] { return !replies.empty(); }));
    ASSERT_THAT(replies, ElementsAre(first));
    disk->get_client().close();
    EXPECT_EQ(read_value(disk->get_client().get_socket_path()), second);
    EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
  }

  /// `filter` returns the delay of each write at each server.
  void filter_writes(Callback<Duration(const IoRequest&)> filter) {
    write_filter = std::move(filter);
    for (const auto& server : cluster.get_servers()) {
      server->frame_filter = [this](const Identity& /*peer*/, const Frame& frame) {
        const auto request =
            frame.type == MessageType::kIoRequest ? frame.decode<IoRequest>() : std::nullopt;
        return write_filter && request && request->operation == Operation::kWrite
                   ? write_filter(*request)
                   : kDeliverFrame;
      };
    }
  }

  /// The destination's read fences the source, which then asks for the disk again.
  void fence_source() {
    const std::string path = start_migration(cluster, disk->get_name(), 1);
    EXPECT_EQ(read_value(path), disk->get_record().requests.size() - 1);
  }

  Callback<Duration(const IoRequest&)> write_filter;
  SimCluster cluster{{.layout = {.group_count = 1}, .network = {.retains_streams = true}}};
  SimDisk* disk = nullptr;
  std::vector<check::SectorValue> replies;
};

INSTANTIATE_TEST_SUITE_P(FrontEnds, WriteRun, testing::Bool());

TEST_P(WriteRun, TakesOneRoundTripAndIsAnsweredInOrder) {
  add_disk({});
  // Each write reaches the server before all earlier ones.
  Duration delay = 100ms;
  cluster.get_server(0).frame_filter = [&](const Identity& /*peer*/, const Frame& frame) {
    return frame.type == MessageType::kIoRequest ? delay -= 5ms : kDeliverFrame;
  };
  std::vector<check::SectorValue> values(8);
  std::ranges::generate(values, [this] { return submit_write(); });
  cluster.run_for(120ms);
  cluster.get_server(0).frame_filter = nullptr;
  EXPECT_EQ(replies, values);
  EXPECT_EQ(read_value(disk->get_client().get_socket_path()), values.back());
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST_P(WriteRun, OfPartialOverlapsKeepsTheArrivalOrderAndWaitsForOneCommit) {
  constexpr uint64_t kSectorCount = 24;
  add_disk({.reservation = 2000});
  ASSERT_TRUE(disk->write_range({0, kSectorCount * kSectorBytes}));
  const check::DiskRecord& record = disk->get_record();
  std::vector values(kSectorCount, static_cast<check::SectorValue>(record.requests.size()));
  disk->get_client().set_queue_depth(64);
  Random random(1);
  filter_writes([&](const IoRequest& /*write*/) { return random.generate_duration({50ms, 80ms}); });
  std::map<uint32_t, std::vector<check::SectorValue>> expected_values;
  std::vector<frontend::Access> unanswered;
  for (size_t count = 0; count < 64; ++count) {
    const uint64_t first = random.generate_below(16);
    const uint64_t length = random.generate_between(1, 8);
    const ByteRange range{first * kSectorBytes, length * kSectorBytes};
    const bool is_write = count < 48;
    const auto index = static_cast<uint32_t>(record.requests.size());
    if (is_write) {
      std::ranges::fill(std::span(values).subspan(first, length), index + 1);
    } else {
      expected_values[index] = values;
    }
    unanswered.push_back({is_write ? Operation::kWrite : Operation::kRead, range});
    disk->get_client().submit_request(is_write ? kWrite : kRead, range, [&, count](const auto&) {
      const frontend::Access access = std::exchange(unanswered[count], {});
      for (const frontend::Access& earlier : std::span(unanswered).first(count)) {
        EXPECT_FALSE(earlier.conflicts_with(access)) << "request " << count;
      }
    });
  }
  cluster.run_for(160ms);
  ASSERT_TRUE(disk->get_client().is_idle());
  ASSERT_GE(record.observations.size(), expected_values.size());
  for (const check::Observation& observation : record.observations) {
    EXPECT_THAT(std::span(expected_values.at(observation.request_index))
                    .subspan(observation.first_sector, observation.sector_count),
                testing::Each(observation.value));
  }
  write_filter = nullptr;
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST_P(WriteRun, HeldRepliesPassTheLimit) {
  add_disk({.limit = 100});
  disk->start_workload({.queue_depth = 128, .write_share = 1, .range = kBlock});
  for (int round = 0; round < 3; ++round) {
    cluster.run_for(6s);
    bool is_first = true;
    cluster.get_host(0).frame_filter = [&](const Identity& /*peer*/, const Frame& frame) {
      return frame.type == MessageType::kIoReply && std::exchange(is_first, false) ? 200ms
                                                                                   : kDeliverFrame;
    };
    cluster.run_for(1s);
    cluster.get_host(0).frame_filter = nullptr;
  }
  cluster.run_for(6s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  EXPECT_GE(check::check_limits(disk->get_record()).peak_ratio, 0.95);
}

TEST_P(WriteRun, IsNotUndoneByItsRepetitionAfterACrash) {
  expect_no_return_to_first_write([this] { cluster.get_host(0).restart(); });
}

TEST_P(WriteRun, IsNotUndoneByItsRepetitionInTheNextSession) {
  expect_no_return_to_first_write([this] { fence_source(); });
}

TEST_P(WriteRun, IsNotUndoneByTheRepetitionOfAPartialOverlapAfterACrash) {
  expect_no_return_to_first_write([this] { cluster.get_host(0).restart(); }, kPartialOverlap);
}

TEST_P(WriteRun, IsNotUndoneByTheRepetitionOfAPartialOverlapInTheNextSession) {
  expect_no_return_to_first_write([this] { fence_source(); }, kPartialOverlap);
}

TEST_P(WriteRun, StaysLinearizableForReadersThroughCrashesAndLostReplies) {
  add_disk({});
  Random random(1);
  DiskClient& writer = disk->get_client();
  const std::string path = writer.get_socket_path();
  DiskClient& reader = disk->connect_reader(path);
  cluster.get_host(0).frame_filter = [&](const Identity& /*peer*/, const Frame& frame) {
    return frame.type == MessageType::kIoReply ? random.generate_duration({0ms, 5ms})
                                               : kDeliverFrame;
  };
  for (int round = 0; round < 120; ++round) {
    for (int count = 0; count < 12; ++count) {
      const ByteRange range{random.generate_below(2) * kSectorBytes, 2 * kSectorBytes};
      writer.submit_request(random.generate_bool(round < 60 ? 0.1 : 0.4) ? kRead : kWrite,
                            random.generate_bool(round < 60 ? 0.8 : 0.2) ? kBlock : range);
      reader.submit_request(kRead, range);
      cluster.run_for(random.generate_duration({0ms, 1ms}));
    }
    if (round % 2 == 0) {
      cluster.get_host(0).restart();
    }
    if (round % 6 != 0) {
      ASSERT_TRUE(cluster.wait_until([&] { return writer.is_idle() && reader.is_idle(); }));
    }
  }
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
