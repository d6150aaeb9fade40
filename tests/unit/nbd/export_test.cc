#include "nbd/export.h"

#include <gmock/gmock.h>

#include <cerrno>
#include <deque>

#include "sim/runtime/write_access_store.h"
#include "unit/nbd/raw_client.h"

namespace flowdisk::nbd {
namespace {

using frontend::kMaxConnectionRequestCount;
using frontend::Request;
using testing::ElementsAre;
using testing::Pair;

constexpr uint64_t kExportBytes = 1 * kGiB;

struct RecordingBackend final : frontend::Backend {
  void submit(Request request) override { requests.push_back(std::move(request)); }
  void discard_requests(uint64_t client_id, bool only_writes) override {
    discards.emplace_back(client_id, only_writes);
  }

  void complete_requests() {
    for (const Request& request : std::exchange(requests, {})) {
      std::vector<Buffer> data;
      if (request.operation == Operation::kRead) {
        data.push_back(Buffer::allocate_zeroed(request.range.length));
      }
      request.client->send_success(request, data);
    }
  }

  std::vector<Request> requests;
  std::vector<std::pair<uint64_t, bool>> discards;
};

class ExportTest : public testing::Test {
 protected:
  ExportTest() { EXPECT_TRUE(server.listen(*interface, "/disk.sock")); }

  RawClient& connect_client() {
    return clients.emplace_back(simulation, interface->connect_unix("/disk.sock"));
  }

  RawClient& connect_negotiated_client() {
    RawClient& client = connect_client();
    EXPECT_EQ(client.negotiate_export(), kExportBytes);
    return client;
  }

  /// Connects a client that requests `byte_count` bytes `request_count` times and reads nothing.
  RawClient& connect_client_that_never_reads(uint64_t byte_count, uint64_t request_count = 4) {
    RawClient& client = connect_negotiated_client();
    client.connection->set_reading(false);
    for (uint64_t cookie = 0; cookie < request_count; ++cookie) {
      client.send_request(Command::kRead, cookie, {0, byte_count});
    }
    return client;
  }

  /// Returns the bytes of the requests that the backend has completed.
  uint64_t complete_requests_for(Duration duration) {
    uint64_t byte_count = 0;
    for (const Time end_time = process.now() + duration; process.now() < end_time;) {
      simulation.run_for(10ms);
      for (const Request& request : backend.requests) {
        byte_count += request.range.length;
      }
      backend.complete_requests();
    }
    return byte_count;
  }

  /// Returns the type of the option's final reply.
  static OptionReply execute_option(RawClient& client, Option option, const Encoder& data) {
    client.send_option(option, data);
    while (true) {
      const std::vector<std::byte> header = client.receive_bytes(20);
      Decoder decoder(header);
      EXPECT_EQ(decoder.read<uint64_t>(), kOptionReplyMagic);
      EXPECT_EQ(Option{decoder.read<uint32_t>()}, option);
      const OptionReply type{decoder.read<uint32_t>()};
      client.receive_bytes(decoder.read<uint32_t>());
      if (type != OptionReply::kInfo && type != OptionReply::kMetaContext) {
        return type;
      }
    }
  }

  sim::Simulation simulation;
  sim::SimNetwork network{simulation};
  sim::SimProcess process{simulation};
  std::unique_ptr<sim::SimNetworkInterface> interface = network.attach(process, {});
  RecordingBackend backend;
  sim::MemoryWriteAccessStore store;
  frontend::ClientRegistry registry{process, backend, store};
  frontend::MemoryBudget memory{frontend::kMaxBorrowedProcessBytes};
  Export server{process, registry, {"disk", kExportBytes}, memory};
  std::deque<RawClient> clients;
};

TEST_F(ExportTest, ContinuesTheHandshakeAfterRefusedOptions) {
  RawClient& client = connect_client();
  client.exchange_greeting();
  const auto encode_name = [](std::string_view name) {
    return Encoder(static_cast<uint32_t>(name.size()), name, uint16_t{0});
  };
  EXPECT_EQ(execute_option(client, Option{99}, Encoder(1U)), OptionReply::kErrorUnsupported);
  EXPECT_EQ(execute_option(client, Option::kList, Encoder(1U)), OptionReply::kErrorInvalid);
  EXPECT_EQ(execute_option(client, Option::kGo, Encoder(~0U)), OptionReply::kErrorInvalid);
  EXPECT_EQ(execute_option(client, Option::kSetMetaContext, Encoder(0U, 0U)),
            OptionReply::kErrorInvalid);
  EXPECT_EQ(execute_option(client, Option::kGo, encode_name("other")), OptionReply::kErrorUnknown);
  EXPECT_EQ(execute_option(client, Option::kGo, encode_name("disk")), OptionReply::kAck);
  client.send_request(Command::kFlush, 1, {});
  EXPECT_EQ(client.receive_reply(), (SimpleReply{1, 0}));
}

TEST_F(ExportTest, ReadOnlyExportRefusesChanges) {
  Export snapshot(process, registry, {"disk@a", kExportBytes, true}, memory);
  ASSERT_TRUE(snapshot.listen(*interface, "/snapshot.sock"));
  RawClient client(simulation, interface->connect_unix("/snapshot.sock"));
  client.negotiate_export();
  for (const Command command : {Command::kWrite, Command::kTrim, Command::kWriteZeroes}) {
    client.send_request(command, 1, {0, 512});
    EXPECT_EQ(client.receive_reply(), (SimpleReply{1, EPERM}));
  }
  EXPECT_TRUE(backend.requests.empty());
}

TEST_F(ExportTest, AnswersABlockStatusWithOneChunkForEachContext) {
  Export snapshot(process, registry, {"disk@b", kExportBytes, true, "a"}, memory);
  ASSERT_TRUE(snapshot.listen(*interface, "/snapshot.sock"));
  RawClient client(simulation, interface->connect_unix("/snapshot.sock"));
  client.exchange_greeting();
  execute_option(client, Option::kStructuredReply, Encoder());
  const std::string_view bitmap = "qemu:dirty-bitmap:a";
  execute_option(client, Option::kSetMetaContext,
                 Encoder(0U, 2U, static_cast<uint32_t>(bitmap.size()), bitmap,
                         static_cast<uint32_t>(kAllocationContext.size()), kAllocationContext));
  execute_option(client, Option::kGo, Encoder(0U, uint16_t{0}));
  client.send_request(Command::kBlockStatus, 7, {0, 1024});
  simulation.run_for(1ms);
  ASSERT_EQ(backend.requests.size(), 2);
  for (const Request& request : backend.requests) {
    request.client->send_block_status(request, std::vector{ByteRange{512, 512}});
  }
  const Encoder expected(kStructuredReplyMagic, uint16_t{0}, ChunkType::kBlockStatus, uint64_t{7},
                         20U, kAllocationContextId, 512U, 3U, 512U, 0U,  //
                         kStructuredReplyMagic, kChunkDone, ChunkType::kBlockStatus, uint64_t{7},
                         20U, kDirtyBitmapContextId, 512U, 0U, 512U, 1U);
  EXPECT_THAT(client.receive_bytes(80), testing::ElementsAreArray(expected.get_bytes()));
}

TEST_F(ExportTest, RefusesInvalidRequestsAndKeepsTheConnection) {
  struct Case {
    Command command;
    ByteRange range;
    uint32_t expected_error = EINVAL;
    uint16_t flags = 0;
  };
  RawClient& client = connect_negotiated_client();
  uint64_t cookie = 0;
  for (const Case& input : std::initializer_list<Case>{
           {Command::kRead, {1, 512}},
           {Command::kWrite, {0, 100}},
           {Command::kTrim, {0, 0}},
           {Command::kRead, {kExportBytes, 512}},
           {Command::kRead, {~uint64_t{511}, 1024}},
           {Command::kWrite, {kExportBytes, 512}, ENOSPC},
           {Command::kWriteZeroes, {512, kExportBytes}, ENOSPC},
           {Command::kWrite, {0, kMaxRequestBytes + 512}},
           {Command::kBlockStatus, {0, 512}},
           {Command::kRead, {0, 512}, EINVAL, kCommandNoHole},
           {Command{77}, {0, 512}},
       }) {
    client.send_request(input.command, ++cookie, input.range, input.flags);
    EXPECT_EQ(client.receive_reply(), (SimpleReply{cookie, input.expected_error})) << cookie;
  }
  EXPECT_TRUE(backend.requests.empty());
}

TEST_F(ExportTest, ClosesTheConnectionAfterAWrongMagicNumber) {
  RawClient& client = connect_negotiated_client();
  client.connection->send(Buffer::allocate_zeroed(kRequestHeaderBytes));
  simulation.run_for(1s);
  EXPECT_TRUE(client.is_closed);
  EXPECT_EQ(server.get_connection_count(), 0);
}

TEST_F(ExportTest, FirstWriteOfANewerConnectionRevokesTheOlderOne) {
  RawClient& old_client = connect_negotiated_client();
  old_client.send_request(Command::kWrite, 1, {0, 512});
  connect_negotiated_client().send_request(Command::kWrite, 1, {0, 512});
  simulation.run_for(1s);
  EXPECT_THAT(backend.discards, ElementsAre(Pair(1, true)));
  old_client.send_request(Command::kTrim, 2, {0, 512});
  EXPECT_EQ(old_client.receive_reply(), (SimpleReply{2, EPERM}));
  EXPECT_EQ(backend.requests.size(), 2);
}

TEST_F(ExportTest, NewerReaderDoesNotRevokeTheWriter) {
  RawClient& writer = connect_negotiated_client();
  RawClient& reader = connect_negotiated_client();
  reader.send_request(Command::kRead, 1, {0, 512});
  reader.send_request(Command::kFlush, 2, {});
  simulation.run_for(1s);
  writer.send_request(Command::kWrite, 1, {0, 512});
  simulation.run_for(1s);
  EXPECT_EQ(backend.requests.size(), 2);
  EXPECT_TRUE(backend.discards.empty());
}

TEST_F(ExportTest, AnswersEarlierRequestsBeforeADisconnect) {
  RawClient& client = connect_negotiated_client();
  client.send_request(Command::kWrite, 1, {0, 512});
  client.send_request(Command::kDisconnect, 2, {});
  simulation.run_for(1s);
  backend.complete_requests();
  simulation.run_for(1s);
  EXPECT_EQ(client.receive_reply(), (SimpleReply{1, 0}));
  EXPECT_TRUE(client.is_closed);
  EXPECT_TRUE(backend.discards.empty());
}

TEST_F(ExportTest, BoundsTheRequestCount) {
  RawClient& client = connect_negotiated_client();
  for (uint64_t cookie = 0; cookie < kMaxConnectionRequestCount + 10; ++cookie) {
    client.send_request(Command::kTrim, cookie, {cookie * 512, 512});
  }
  simulation.run_for(1s);
  EXPECT_EQ(backend.requests.size(), kMaxConnectionRequestCount);
  backend.complete_requests();
  simulation.run_for(1s);
  EXPECT_EQ(backend.requests.size(), 10);
}

TEST_F(ExportTest, BoundsTheCountOfOverlappingRequests) {
  constexpr uint64_t kExcessCount = 10;
  RawClient& client = connect_negotiated_client();
  for (uint64_t cookie = 0; cookie < kMaxConnectionRequestCount + kExcessCount; ++cookie) {
    client.send_request(Command::kTrim, cookie, {0, 512});
  }
  // Overlaps no trim, so it reaches the backend as soon as the export has read it.
  client.send_request(Command::kRead, UINT64_MAX, {kMiB, 512});
  for (uint64_t completed_count = 0; completed_count <= kExcessCount; ++completed_count) {
    simulation.run_for(1s);
    ASSERT_EQ(backend.requests.size(), 1) << completed_count;
    backend.complete_requests();
  }
  simulation.run_for(1s);
  EXPECT_EQ(std::ranges::count(backend.requests, Operation::kRead, &Request::operation), 1);
}

TEST_F(ExportTest, BoundsTheMemoryOfAClientThatDoesNotRead) {
  RawClient& client = connect_negotiated_client();
  client.connection->set_reading(false);
  for (uint64_t cookie = 0; cookie < 100; ++cookie) {
    client.send_request(Command::kRead, cookie, {0, 4 * kMiB});
  }
  for (int round = 0; round < 5; ++round) {
    simulation.run_for(1s);
    backend.complete_requests();
  }
  EXPECT_GT(memory.get_usage(), 0);
  EXPECT_LE(memory.get_usage(), frontend::kMaxConnectionBytes);
  client.connection.reset();
  simulation.run_for(1s);
  EXPECT_EQ(memory.get_usage(), 0);
}

TEST_F(ExportTest, AdmitsRequestsWhileOtherExportsHoldTheProcessPool) {
  memory.set_usage(frontend::kMaxBorrowedProcessBytes);
  connect_negotiated_client().send_request(Command::kRead, 1, {0, kMaxRequestBytes});
  simulation.run_for(1s);
  EXPECT_EQ(backend.requests.size(), 1);
}

TEST_F(ExportTest, BoundsTheMemoryOfManyClientsThatDoNotRead) {
  for (size_t index = 0; index < kMaxExportConnectionCount; ++index) {
    connect_client_that_never_reads(kMaxRequestBytes);
  }
  EXPECT_EQ(complete_requests_for(kStallTimeout / 2), frontend::kMaxExportBytes);
}

TEST_F(ExportTest, GivesAnExportOneLargestRequestWhileOthersHoldTheProcessPool) {
  memory.set_usage(frontend::kMaxBorrowedProcessBytes);
  for (int index = 0; index < 4; ++index) {
    connect_client_that_never_reads(kMaxRequestBytes);
  }
  EXPECT_EQ(complete_requests_for(kStallTimeout / 2), kMaxRequestBytes);
  RawClient& client = connect_negotiated_client();
  client.send_request(Command::kWrite, 1, {0, 64 * kKiB});
  complete_requests_for(20ms);
  EXPECT_EQ(client.receive_reply(10ms), (SimpleReply{1, 0}));
}

TEST_F(ExportTest, ClosesAStalledConnectionOnlyIfAnotherNeedsItsMemory) {
  memory.set_usage(frontend::kMaxBorrowedProcessBytes);
  connect_client_that_never_reads(kMaxRequestBytes);
  complete_requests_for(3 * kStallTimeout);
  EXPECT_EQ(server.get_connection_count(), 1);

  // This one takes the memory, and never completes its payload.
  connect_negotiated_client().send_fields(kRequestMagic, uint16_t{0}, Command::kWrite, uint64_t{1},
                                          uint64_t{0}, uint32_t{kMaxRequestBytes});
  complete_requests_for(1s);
  RawClient& client = connect_negotiated_client();
  client.send_request(Command::kWrite, 1, {0, kMiB});
  complete_requests_for(kStallTimeout);
  EXPECT_EQ(client.receive_reply(10ms), (SimpleReply{1, 0}));
  EXPECT_EQ(server.get_connection_count(), 1);
}

TEST_F(ExportTest, KeepsAStalledWriterThatWouldResendAWriteAndServesTheOthers) {
  memory.set_usage(frontend::kMaxBorrowedProcessBytes);
  RawClient& writer = connect_negotiated_client();
  writer.connection->set_reading(false);
  writer.send_request(Command::kWrite, 1, {0, 512});
  writer.send_request(Command::kRead, 2, {kMiB, kMaxRequestBytes});
  writer.send_request(Command::kRead, 3, {kMiB, kMaxRequestBytes});
  EXPECT_EQ(complete_requests_for(1s), 512 + kMaxRequestBytes);
  RawClient& reader = connect_negotiated_client();
  reader.send_request(Command::kRead, 1, {0, 4 * kMiB});
  EXPECT_EQ(complete_requests_for(3 * kStallTimeout), 4 * kMiB);
  EXPECT_EQ(reader.receive_reply(10ms), (SimpleReply{1, 0}));
  ASSERT_EQ(server.get_connection_count(), 2);
  // Nor does the limit close it.
  const_cast<frontend::Client*>(registry.get_writer())->recall_replies();
  writer.connection->set_reading(true);
  complete_requests_for(1s);
  EXPECT_EQ(writer.receive_reply(), (SimpleReply{1, 0}));
  for (const uint64_t cookie : {2, 3}) {
    EXPECT_EQ(writer.receive_reply(), (SimpleReply{cookie, 0}));
    EXPECT_EQ(writer.receive_bytes(kMaxRequestBytes).size(), kMaxRequestBytes);
  }
}

TEST_F(ExportTest, BusyConnectionDoesNotStarveALargeRequest) {
  memory.set_usage(frontend::kMaxBorrowedProcessBytes);
  RawClient& busy_client = connect_negotiated_client();
  RawClient& client = connect_negotiated_client();
  for (uint64_t cookie = 0; cookie < 100; ++cookie) {
    busy_client.send_request(Command::kWrite, cookie, {kMaxRequestBytes + cookie * kMiB, kMiB});
  }
  simulation.run_for(1s);
  client.send_request(Command::kRead, 1, {0, kMaxRequestBytes});
  simulation.run_for(1s);
  backend.complete_requests();
  simulation.run_for(1s);
  EXPECT_TRUE(std::ranges::any_of(backend.requests, [](const Request& request) {
    return request.operation == Operation::kRead;
  }));
}

TEST_F(ExportTest, OverlappingWritesAreBoundedAndDoNotStarveALargeRequest) {
  constexpr uint64_t kWriteCount = 100;
  constexpr uint64_t kAdmittedCount = frontend::kGuaranteedExportBytes / kMiB;
  memory.set_usage(frontend::kMaxBorrowedProcessBytes);
  RawClient& busy_client = connect_negotiated_client();
  RawClient& client = connect_negotiated_client();
  for (uint64_t cookie = 0; cookie < kWriteCount; ++cookie) {
    busy_client.send_request(Command::kWrite, cookie, {kMaxRequestBytes, kMiB});
  }
  simulation.run_for(1s);
  ASSERT_EQ(memory.get_usage(), frontend::kMaxBorrowedProcessBytes);

  // The read waits at most for the writes that the export has already admitted.
  client.send_request(Command::kRead, 1, {0, kMaxRequestBytes});
  simulation.run_for(1s);
  const auto count_reads = [&] {
    return std::ranges::count(backend.requests, Operation::kRead, &Request::operation);
  };
  for (uint64_t count = 0; count < kAdmittedCount && count_reads() == 0; ++count) {
    backend.complete_requests();
    simulation.run_for(1s);
  }
  EXPECT_EQ(count_reads(), 1);
}

TEST_F(ExportTest, EvictsAnUnfinishedHandshakeAtTheConnectionLimit) {
  for (size_t index = 0; index < kMaxExportConnectionCount; ++index) {
    connect_client().exchange_greeting();
  }
  connect_negotiated_client();
  EXPECT_EQ(server.get_connection_count(), kMaxExportConnectionCount);
  EXPECT_TRUE(clients.front().is_closed);
}

TEST_F(ExportTest, ClosedConnectionsWithRequestsDoNotCountTowardsTheLimit) {
  for (size_t index = 0; index <= kMaxExportConnectionCount; ++index) {
    RawClient& client = connect_negotiated_client();
    client.send_request(Command::kRead, 1, {0, 512});
    simulation.run_for(10ms);
    client.connection.reset();
    simulation.run_for(10ms);
  }
  EXPECT_EQ(backend.requests.size(), kMaxExportConnectionCount + 1);
}

TEST_F(ExportTest, RunsOverlappingWritesInArrivalOrder) {
  RawClient& client = connect_negotiated_client();
  uint64_t cookie = 0;
  using enum Command;
  for (const Command command : {kRead, kWrite, kTrim, kWrite}) {
    client.send_request(command, ++cookie, {0, 512});
  }
  client.send_request(kWrite, ++cookie, {512, 512});
  for (const size_t expected_count : {2, 1, 1, 1, 0}) {
    simulation.run_for(10ms);
    EXPECT_EQ(backend.requests.size(), expected_count);
    backend.complete_requests();
  }
}

TEST_F(ExportTest, RunsNoReadTogetherWithAnOverlappingWrite) {
  RawClient& client = connect_negotiated_client();
  uint64_t cookie = 0;
  using enum Command;
  for (const Command command : {kRead, kRead, kWrite, kRead, kRead, kRead}) {
    client.send_request(command, ++cookie, {0, 512});
  }
  for (const size_t expected_count : {2, 1, 3, 0}) {
    simulation.run_for(10ms);
    EXPECT_EQ(backend.requests.size(), expected_count);
    backend.complete_requests();
  }
}

/// Calls the front ends' common code without a protocol.
struct DirectClient final : frontend::Client {
  DirectClient(EventLoop& loop, frontend::ClientRegistry& registry) : Client(loop, registry, {}) {}
  using Client::submit_to_backend;

  void deliver_success(const Request& /*request*/, std::span<Buffer> /*data*/) override {}
  void deliver_error(const Request& /*request*/, const Error& /*error*/) override {}
  void deliver_block_status(const Request& request, std::span<const ByteRange> ranges) override {
    for (const Extent& extent : list_extents(request, ranges)) {
      extents.emplace_back(extent.length, extent.is_allocated);
    }
  }

  std::vector<std::pair<uint32_t, bool>> extents;
};

TEST_F(ExportTest, BlockStatusRunsBesideWritesAndReportsNoHoleInThem) {
  DirectClient client(process, registry);
  client.submit_to_backend({.client = &client, .operation = Operation::kZero, .range = {512, 512}});
  client.submit_to_backend(
      {.client = &client, .operation = Operation::kBlockStatus, .range = {0, 4096}});
  client.submit_to_backend(
      {.client = &client, .operation = Operation::kZero, .range = {1024, 512}});
  ASSERT_EQ(backend.requests.size(), 3);
  client.send_block_status(backend.requests[1], {});
  EXPECT_THAT(client.extents, ElementsAre(Pair(512, false), Pair(1024, true), Pair(2560, false)));
}

TEST_F(ExportTest, WaitingWriteNeverStartsAfterACloseOrANewerWrite) {
  for (const bool is_closed : {false, true}) {
    RawClient& client = connect_negotiated_client();
    client.send_request(Command::kWrite, 1, {0, 512});
    client.send_request(Command::kWrite, 2, {0, 512});
    simulation.run_for(10ms);
    if (is_closed) {
      client.connection.reset();
    } else {
      connect_negotiated_client().send_request(Command::kWrite, 1, {4096, 4096});
    }
    EXPECT_EQ(complete_requests_for(1s), is_closed ? 512 : 512 + 4096);
  }
}

TEST_F(ExportTest, WriteZeroesWithNoHoleWritesNoData) {
  connect_negotiated_client().send_request(Command::kWriteZeroes, 1, {0, kGiB}, kCommandNoHole);
  simulation.run_for(10ms);
  ASSERT_EQ(backend.requests.size(), 1);
  EXPECT_EQ(backend.requests[0].operation, Operation::kZero);
  EXPECT_EQ(backend.requests[0].range.length, kGiB);
}

TEST_F(ExportTest, OnlyTheWriterKeepsItsRequestsAfterADisconnectAndAClose) {
  for (const Command command : {Command::kRead, Command::kWrite, Command::kWrite}) {
    RawClient& client = connect_negotiated_client();
    client.send_request(command, 1, {0, 512});
    client.send_request(Command::kDisconnect, 2, {});
    simulation.run_for(10ms);
    client.connection.reset();
    simulation.run_for(10ms);
  }
  EXPECT_THAT(backend.discards, ElementsAre(Pair(1, false), Pair(2, false)));
}

TEST_F(ExportTest, SmallUnreadRepliesCountWithTheirAllocations) {
  connect_client_that_never_reads(512, frontend::kMaxConnectionBytes / 512);
  EXPECT_LT(complete_requests_for(5s), 0.75 * frontend::kMaxConnectionBytes);
}

TEST(BlockStatus, MergesAdjacentRangesAndClipsToTheRequest) {
  const std::vector<ByteRange> allocated{{1024, 512}, {1536, 512}, {3584, 4096}};
  const auto list_lengths = [&](uint16_t flags) {
    std::vector<std::pair<uint32_t, bool>> lengths;
    for (const Extent& extent : list_extents({.flags = flags, .range = {512, 3584}}, allocated)) {
      lengths.emplace_back(extent.length, extent.is_allocated);
    }
    return lengths;
  };
  EXPECT_THAT(list_lengths(0),
              ElementsAre(Pair(512, false), Pair(1024, true), Pair(1536, false), Pair(512, true)));
  EXPECT_THAT(list_lengths(kCommandRequestOne), ElementsAre(Pair(512, false)));
}

}  // namespace
}  // namespace flowdisk::nbd
